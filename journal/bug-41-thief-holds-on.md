# Bug 41: a thief holds up its own replacement

It has five parts, which were found by reading. One is fixed, one is narrowed, and three are open.

**A disk of the advised size had no reserve: fixed.** A share was taken only if eight times as much was free, and docs/deploy.md advises five times the state. So one break-in could fill the disk for good. The first share is
now taken if twice as much is free. septet: `a_replica_that_fills_a_disk_of_100_mb_is_replaced_all_the_same` fails at `91a8ce8`. The cost is that on a small disk up to half of the free room is set aside. ZFS still sets none aside.

**Spinning threads: narrowed.** The shipped unit now has `TasksMax=8192`, so a replica gets about 2,000 threads. That is half of [what we have measured](blind-scouts.md#what-is-left). No test runs the unit. Without it there is still no bound:
`known_bug_41_a_replica_may_spin_in_any_number_of_threads`. We weighed having the warden end a replica with too many threads, and did not, since a peer that could raise the count would end all sites at once.

**Three hostile candidates: not reached.** [The cure](scouts.md#what-is-left) must void a ticket that was never presented, which needs a new statement on the log.
`known_bug_41_three_hostile_candidates_with_tickets_hold_a_recovery_up` shows it.

**A blinded scout: no fix found.** From the site, a thief that keeps the scout from its peers looks like an outage, in which the replica must stay. The fix of [bug 49](bug-49-fifth-vote.md) made this easier, which [bug 69](bug-69-silent-sites.md) took back.
`known_bug_41_a_replica_that_blinds_the_scout_keeps_its_candidate_out` shows it.

**Eight periods for a process that never loads: not reached.** It matters only while no scout sees the log move. `known_bug_41_a_process_that_never_loads_is_restarted_only_after_eight_periods` shows it.

**The test of the filled share** passed with one share in place of three. Its candidate now gets a ticket that it does not present, and takes every byte of its share. It fails with one share.

**Two more tests were mended.** The search of a replica's memory was repeated until it passed. SECURITY.md now gives erasure 10 s, and the test searches once after that. The test of a withdrawal
has its attack by hard links on the site key again.

## An attempt to break it

An independent reviewer kept a replica in place with two silent sites, which is [bug 69](bug-69-silent-sites.md). A thief that hides all peers from the scout and fills the disk is
no longer suspended, but it could always hide them from the candidate instead, so it has gained nothing.

The reviewer also read the mended tests. The filled share is now taken to its last byte by a candidate with a ticket. The search of the memory runs once, after the stated 10 s,
and still requires the secrets in use to be found. The withdrawal has both attacks, and compares the site key afterwards. Each is as strict as before, or stricter.
