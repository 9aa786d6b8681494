# Bug 436: three old sites matched on a lower serial than their successor had shown

**Fixed.** It showed for 0.2 s in [one run of the check](stricter-check.md#bugs), with nobody hostile. The judge was then loosened for it, which was wrong, and is strict again.

**Cause.** Old sites stop answering when they see a successor's seal of the whole zone. The successor began to serve at the moment at which that seal came to exist.

**Fix.** A founding incarnation publishes no version until each old address has been called with such a seal, or has left a call unanswered for 1.5 s. It then waits for one more of the old sites' rounds of questions,
425 ms at the default delays, in which they pass the seal on to those that a firewall keeps from the new sites. Its queries wait meanwhile, and no update is acknowledged.

| Option | Outcome |
|---|---|
| Always wait for 2 s | The survivors refuse from the first call on, so the zone would be dark for 1.5 s at every founding |
| Hold back only the answers that show the serial | Denials show it too. It needs a new state in every view, also at mirrors |
| Old sites doubt their serial from the successor's first partial seal | That lasts for the whole signing, and for good if the founding is given up |
| **Wait for the calls, which begin before there is a seal** | Chosen. Silent addresses are known by the time a large zone is signed, and the rest is shorter than a query may wait |

**Cost.** If old addresses are silent and the zone is signed in under 1.5 s, queries can be refused for the difference. A founding incarnation that is restarted waits again. Later incarnations do not wait.

**Test.** `old_sites_in_reach_refuse_before_the_successor_first_serves`, in the simulator. Its first form passed without the fix too, since a call is quicker than a release. It now lets only one old site hear the calls, and fails without the fix.
