# Bug 2265: a rebooted site's first uptime came too late to refute a step

**Fixed.** The test `a_date_that_is_taken_back_beside_two_hostile_sites_breaks_no_promise` found it, when other changes had moved seed 8200000538 by half a second. An update was held for good, though all clocks were right again.

## The cause

It takes three sites whose uptimes run through a step of the clocks to refute it. Two sites lied, and two lost power during the step. So site 3 was needed, which had been rebooted 331 ms before the step.

It signed its [report](uptime-reports.md) at once. But the leader carries reports once in 250 ms, and had just done so. A build that logged this showed the report in a block 29 ms after the step.
The log then had no earlier uptime of that boot, and had to take the step for time that had passed. The fault is as old as the reports.

## The fix

A leader puts the first report of a new boot into its next block (`dates/uptimes.rs`). In that run it is now there 217 ms before the step. While a jump is in question, reports still go together.

**Cost.** A site that feigns reboots can have a report in every block, which is one more signature to check.

**What is left.** A step that comes before that block still finds the site without an uptime. That is the open part of [bug H35](bug-h35-long-waits-after-faults.md).

## A wrong guess

We first suspected the new deadlines of [bug H34](bug-h34-late-after-faults.md). They had only changed the timing.
