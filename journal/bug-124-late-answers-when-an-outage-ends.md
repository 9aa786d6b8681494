# Bug 124: when an outage ends, a few answers come late

**Open.** It costs time, and never a right answer.

**How it showed.** In [the promise check](promise-check.md), D8 allows an answer 500 ms, and 100 ms for the way. In the first two seconds after an outage under load, some took up to 0.9 s:
83 of 178,056 in `many` (9440025), 65 of 64,991 in `three-left` (9440101), 62 of 186,364 in `bridges` (9440104) and 6 of 143,840 in `liars` (9440018). Some were answers, and some SERVFAIL. A later run of `many` had 217, of up to 1.1 s (9440050).

**Cause.** The sites lack cores at that moment, as in [bug 70](bug-70-dark-under-overload.md): each works off about a thousand updates that have waited.
Seven real sites on three cores, at 150 updates a second, showed it after four had been down for 10 s: 5 of 55,029 replies were late. The two that the check lists took 0.62 and 0.67 s.
Those sites logged their limit on a query's wait. It was 300 ms throughout, so the backlog had not passed for a slow network, which would have lengthened it.
The rest of the time was thus spent waiting for a core: before the query was read, after its wait, or in the recorder, which shared the cores. A query's wait counts only from when it is read.

**Not fixed.** These cures were weighed, and none was built.

| Option | Against it |
|---|---|
| Count from the kernel's timestamp of the datagram | That is on the date, which Septet's timers never use. It would not help a thread that is late after the wait |
| A still shorter limit after an outage | More refusals, and no bound either |
| A lower priority for signing | It would prolong the backlog, and not help against other processes |

**Test.** `known_bug_124_the_time_for_which_a_query_lay_unread_counts_towards_its_wait` holds the server's thread up for 400 ms. The query then still gets all of its 300 ms.
The simulator does not show it, since computing is free there. In eight runs at 300 updates a second, with three sites paused or cut off for 4 to 9 s, no query waited for over 512 ms.
