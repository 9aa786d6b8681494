# Bug 773: one registrar took all memory that a site lends

**Found by** a model that wrote none of the code, by reading.

**Cause.** A site has 32 loans of 8 MiB for verdicts that a long path has not taken yet, and 32 of 4 MiB for updates that wait for earlier ones. Any connection that had brought a genuine update could take one. So one registrar with 32 connections slowed all others' large loads.

**Fix.** Each verdict tells the connection its registrar. A registrar gets a further loan only while it has less than a quarter of those that are free. So one gets 7, and it takes twelve registrars to use them up.
A fixed share would be a twelfth of a loan among 400 registrars, which is no use to any. Connections that have had no verdict yet count as one registrar.

**Test.** `no_few_registrars_take_all_loans`. `only_so_many_connections_hold_more_than_a_little` now gives each connection another registrar. It was not run on real processes.

**Cost.** A registrar's eighth busy connection to one site has only its own small buffer. A site that sees a registrar's updates first can bring them to another as a client, and so use that registrar's loans there.

## The other things that registrars share

This is by reading only.

| What | Bound for one key |
|---|---|
| The mempool and its fair queue | 3.5 s of its rate, and an equal share once that is crowded |
| The names for Rule 3.6, and replies that wait | A table for each key. Overtaken outcomes are bounded by what the cluster executes, and fill nothing that another needs |
| The cache of answered updates | None. A miss costs one signature check |
| A sequencer's kept names, unchecked updates and open updates | For each connection |
| Connections | For each source address. The search for its idlest, among up to 512, now serves up to 32 more calls. Counting a source's busy connections is still linear |
| The pool behind the default quotas | [An equal share](bug-32-pool-of-quotas.md#equal-shares) |
| The history | None: [bug K7](bug-k7-flood-shortens-the-history.md) |
| The rewriting of another owner's neighbour in the NSEC3 chain, and a look-alike's hold | None. Charging the sender would let one registrar's large delegations use up another's allowance, and charging the owner would do the same the other way round |
