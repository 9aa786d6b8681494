# Bug 59: failures that nobody has diagnosed

**Open, and not reached.** None of them lost data or gave a wrong answer.

**How they showed.**

- Three runs of `septet-lab larkspur --seconds 240` at `91a8ce8`, on a shared host, lost 0.01%, 0.02% and 1.9% of the queries. The full load has not passed since the
  [update path was rewritten](update-batches.md).
- A guard had gaps as two sites went deaf (seed 8329442 of [the independent check](independent-check.md)). [Bug 34](bug-34-guard-at-handover.md) may have been the cause, but that seed was not run again.
- A storm of updates had 5,947 late outcomes, recoveries of `grind` sites never reached `done`, two proofs took 1.8 s during a transfer, and a replica grew from 81 to 106 MB.
- The searching attacker's move `inflate 2000` took [9.9 GB in the simulator](searching-attacker.md), and nobody found out whose memory that was.

**Cause, fix and test.** None is known. No test shows them, since none has been made to happen twice.
