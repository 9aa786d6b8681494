# Bug 173: in an outage, a site refused a query as its old replica was restarted

**Open.** It takes more than two faults, and no answer is wrong. It breaks D9 and D41 of [the list of promises](../docs/promise-list.md), and Rule 4 of [the promise check](promise-check.md).

**How it showed.** In `septet-check run --disasters --guard --seed 9440312` at e660ed6, writes failed at all seven sites, just after six had begun a recovery. Twenty seconds later five wardens restarted their old replicas within about a second, since the recoveries were held up.
Site 5 refused a query 0.26 s after its own restart, with "this site cannot tell whether its data is current". The other six and the guard answered it. That was the only violation in the run, among 31,262 queries in outages.
In that fifth of a second site 5 refused three or four queries more than each of the others, and in the 2.6 s that followed just as many as they. The cores were shared with other work.

**Cause.** It was not established. The candidate stands in while the old replica restarts, and may have had no pledges yet, as [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md) says of a process that begins to stand in. The peers whose pledges it needed were restarting too.
The run was before the fix of [bug 172](bug-172-dark-handover-on-full-disks.md), and nothing shows whether that fix covers it.

**Test.** Only that run has shown it. It has no expected failure yet, and no fix was tried.
