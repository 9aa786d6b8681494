# Bug 774: a slow recovery begins anew, and recoveries cut transfers off (open)

**Found by** a model that read the manual for limits that no list named.

**How it shows.** A site that fetches at under 25 MB/s, and has no `transfer_mb_per_s`, can start an overdue recovery again from nothing. An AXFR that lasts longer than the time between two recoveries never ends. Only the second was played on real processes.

**Cause.** The warden cannot tell a slow candidate from [one that an intruder holds](bug-779-thief-in-a-slow-candidate.md), and restarts both. A restart alone keeps the transfer's checkpoint. But if the log moves, a clean candidate takes its place, and the folder is deleted. An AXFR ends with the process that sends it.

**A fix that failed.** We built one, and undid it. It spared a cold candidate that was still loading, until the time limit had doubled three times. Such a candidate reads nothing that the old replica has left, and the rule trusts no report of progress.
The slow transfer then kept its folder. But the warden's model broke the promise that a liar is ended: one break-in at the cold candidate leaves files that break into each of its next processes.
At a period of 60 s, those files were deleted after 440 s and not 80 s, and the old replica kept its share for as long. That is worse than a transfer that is repeated.

| Not built | Against it |
|---|---|
| The next candidate takes the checkpoint as one more untrusted source | The same files would break into that one, and it would no longer be cold |
| A scout measures the site's rate, and sets the limit by that | A thief shares the link, and could so choose its own limit |
| The old replica stays until its transfers end | A thief would keep one open |

**A second look at the AXFR,** once a mirror's transfers outlasted recoveries. No simple design keeps both rules: an old replica loses all that it holds, and no thief chooses when it ends.

| Not built | Against it |
|---|---|
| The old replica wipes its secrets, and stays for at most an hour | A thief wipes nothing, and the warden cannot take sockets, mappings or TSIG secrets from a process that runs. A thief that renews its transfer would be on the machine for six periods and not one, beside up to six such processes. |
| The replica forks a sender that has no secrets | It is the child of a process that may be broken into, so the same holds. |
| The warden passes the connection on, as it does for an open update | The successor needs the transfer's version, which may be an hour old. It would take an hour's undo log and replaced segments from its predecessor, rebuild and check that version, and go on within a message and a running TSIG digest. The old replica has 0.9 s to hand that over, and a secondary waits only some seconds for the next byte. It is sound, but it is a second [journal of a mirror](mirror-primaries.md), and a new input to every clean replica. |
| The successor goes on with its own, newer version | The secondary would have a zone that no serial names, with a broken NSEC3 chain. |
| The replica writes the whole transfer to a file, which the warden sends | That is 55 GB on the disk for each transfer of the largest zone, still has to end within one period, and lets a thief's bytes flow on after it has gone. |
| The warden starts a clean sender that has no share, and follows the replica | That is a mirror. |

So a zone whose AXFR takes longer than a few minutes needs a mirror as its primary.

**Tests.** warden: `known_bug_774_a_slow_transfer_outlasts_the_period` shows the deletion. lab: `known_bug_774_an_axfr_outlasts_a_recovery`.
