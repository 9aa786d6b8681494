# Bug 383: glue for other delegations kept a zone from being imported

**Fixed** up to 120,000 bytes below one delegation, which is about 1,500 hosts with two addresses each. The limit was about 250.

**Cause.** All glue below a cut is in that delegation's leaf, and [a proof has room for 19,000 bytes of a leaf](bug-35-large-proofs.md).

| Option | Verdict |
|---|---|
| Drop the glue that does not fit | It loses the registry's data |
| Raise the limit | Guards could then not prove the denials that the leaf covers |
| Leaves of their own for glue | It has no limit, but every reader takes each leaf for a link of the NSEC3 chain |
| Show only the start of the leaf | Chosen |

A leaf's hash is BLAKE3, whose first 16 KiB are a subtree. So a proof can show those, and at most three hashes for the rest, and the trie does not change.
A leaf beyond the old limit has a flag, and puts the glue of its own name servers first. No stored leaf is that large, so none changes.
An update cannot make a leaf large, only keep it so. Execution on any zone that an earlier release could import is therefore as it was.

The flag is in the hashed part, so a hostile site cannot abridge another leaf. The guard finds the end of a leaf's own glue from its NS records, and the limit of 14,000 bytes keeps that end within what is shown.

**Tests.** `a_delegation_with_much_glue_for_others_is_proven_without_that` also changes and cuts the abridged leaf.
`the_most_glue_of_its_own_is_within_what_a_proof_shows_of_a_large_delegation`, `a_delegation_with_the_most_glue_for_others_can_be_changed`.

**Cost.** A guard's referral lacks the optional addresses that lie in such a leaf. The sites' own answers have them. Guards of earlier releases reject these proofs.
The whole leaf is rewritten when it or its NSEC3 link changes, and its glue is searched linearly. Those costs were not measured. Like any delegation with over 52 addresses, it can lose glue by an update but gain none.

## Attempts to break the fix

They were made by someone who did not write it.

None succeeded.

| How | Attempt | Result |
|---|---|---|
| Reading | A hostile site shows other bytes, a shorter start, or hashes that read as glue | BLAKE3's chunk counters fix the place of the shown part, and its length is a constant. The leaf's own records and one more take under 15,800 of its 16,364 bytes, so the guard never reads on into the hashes. |
| Reading | It shows a large leaf whole, or abridges a small one, to choose what glue the guard gives | The hashed flag decides the form, so each leaf has one. |
| Running | A registrar grows a delegation past 19,000 bytes, so that a guard of `9c93cd50` cannot prove it | The update is refused, and that guard goes on answering. |
| Running | A large delegation adopts a host from the hidden part as its name server | The guard gives its addresses. |
| Running | A guard of `9c93cd50` on a zone that was imported with a large leaf | SERVFAIL for that delegation and for those that use its hosts, and answers for others. The changelog says that such a zone needs new guards. |
