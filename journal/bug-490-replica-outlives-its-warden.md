# Bug 490: a replica that is paused as it starts outlives its warden

One whole run of the tests failed after two minutes in `a_foreign_ticket_under_the_number_of_an_earlier_wardens_candidate_raises_the_alarm`, which had passed in all runs before.
On twelve busy cores it hung in 7 of 186 runs.

The first guess was that a report got lost: the test stops a replica and writes in its name, and a line might have been cut in two. But the logs of all seven showed both reports.
The test had passed, and was waiting for its processes to end.

**Cause.** A replica asked the kernel to kill it with its parent as the first thing in `main`. The test had stopped it before that. It then survived its warden, and kept the site's sockets.
The warden pauses replicas too, for a scout, so this could happen outside a test. Under systemd the unit's `KillMode` would have ended it.

**Fix.** The request is now also made between `fork` and `exec`. It costs one system call. The new test holds a replica in the dynamic loader, so it needs no luck.
