# Bug 238: the sites whose disks filled up first were a second late for the outage

**Fixed.** It takes more than two faults, and no answer was wrong. It broke Rule 4 of [the promise check](promise-check.md).

**How it showed.** In `septet-check run --guard --disasters full-disks --seed 9440324`, site 1 refused two queries 1.5 s after all disks were filled.
A site notices a full disk only when a write needs a new page. Sites 3, 1 and 2 began to refuse 0.25 s, 0.37 s and 0.55 s after the filling, and the log stopped with the third.
Site 2 served again after 0.5 s. Sites 3 and 1 took 1.1 s and 1.2 s.

**Cause.** Those two had missed the last versions, and a site refuses while three others are ahead of it. A replica whose disk has failed fetches versions into memory.
But it asked for them at the pace of one that votes and so makes them itself: every eight pauses, which is 1 s with 25 ms between sites.

**Fix.** It now asks at the pace of a replica that does not vote, after each pause that has brought no version.

**Test.** simulation: `the_sites_whose_disks_fill_up_first_serve_within_a_second`. Without the fix one of its six seeds had a refusal after 1.14 s. With it, none has one after 0.43 s.

**Cost.** While its disk fails and the log stands still, a replica asks each peer eight times a second, and no longer once.

**The first case, again.** It was run twice with the fix, on three cores that were shared with other work. Both runs failed on promises of time, and neither had a wrong answer.
In the first, builds starved it. The log went on for 1.5 s after the filling, the sites took up to 2 s more to find the outage, five queries were refused, and much was late.
In the second no refusal counted against it: the three sites that failed first served again within 0.05 s of each other, and before the rest. It failed by two marked answers 14 s after the disks had room again.
The recorder itself was held up for up to 2.1 s in that run, whose record was not kept. A third run, at e6f5600 and on ten cores, passed.

**The two marked answers,** by reading. A site marks an answer only on the pledges of sites that cannot vouch, or a proof for which it has got no lease or version in time (`View::unvouched`).
Either follows when sites wait for a core as long as that recorder did. The checker counts a mark from 10 s after a disaster, as the documents promise, and excuses no lack of cores.
So the checker was right, and the sites broke D7. The likely cause is [bug 70](bug-70-dark-under-overload.md), which cannot be proven without the record.

**What the check still assumes.** It takes the outage to have begun 1 s after the filling. But the log goes on until three sites have needed room, which has taken up to 4 s.
Until then there is no outage, and a site whose disk has failed is right to refuse. The check counts those refusals all the same. It was not changed.

**An attempt to break it,** by reading only, found nothing. The fix changes only how often a replica asks, and not which versions it takes or when it serves.
