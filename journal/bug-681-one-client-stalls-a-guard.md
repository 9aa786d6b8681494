# Bug 681: one client of a guard stalled the others

**Found by** a model that followed leads from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| Beside TCP clients that had stopped reading, a query took 9.9 s | Nothing polls a connection's queries while a write blocks, and one of them held the lock for flushing the floor | The flush has a task of its own |
| After an abandoned AXFR, the next took two serial periods | Transfers took turns, and each waited for a tick | Those that wait together share one fetch, if it is current for each |

Ending the abandoned transfer was rejected: until the guard writes, it cannot tell a client that has left from one that has only closed its half.

**Test.** `transfers_that_wait_together_share_one_fetch`. The first row has no test in the repository.
