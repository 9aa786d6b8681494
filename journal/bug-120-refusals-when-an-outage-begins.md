# Bug 120: the survivors refuse all queries for 2 s when an outage begins

**Open.** It came with [the fix of bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md), and breaks B16 of [the list of promises](../docs/promise-list.md). No answer is wrong.

**How it showed.** In the scenarios `still` and `split` of [the promise check](promise-check.md), three sites failed at once, and the others refused every query from 0.15 s to 2.1 s later.
The simulator gives the same, or up to 2.4 s after a partition (`known_bug_120_the_survivors_refuse_no_query_when_an_outage_begins`).

**Cause.** A site counts as absent only once it has been asked for 2 s in vain. Until then five pledges are needed, and four survivors have only four.

**Why it stays.** For those 2 s a survivor hears just what a site does whose links to the honest sites have stalled, while two hostile ones save updates with those and pledge that nothing has changed.
To answer in both runs gives stale answers with two faults, which is the worse bug. With three pledges enough, `two_hostile_sites_feign_no_outage_while_the_answers_of_the_honest_ones_are_late` fails.
To hold the queries until it knows would break the promise that none waits for over 500 ms. A shorter time than 2 s would let a shorter stall deceive it.

**Refused connections.** A site whose process has ended refuses them, which no delay can feign. But a reset bears no signature. Whoever can put packets on the path can forge one, and a firewall that is being reloaded may send one.
The asker hears the same whether four sites have died or those resets are false. In the second run the four go on saving updates with two hostile sites, whose pledges and its own would be enough at once.
So a moment of false resets would do what now takes a cut of 2 s. That would trade refusals for stale answers, and it was not built.

## What resolvers make of it

BIND and PowerDNS Recursor ask each server once, and fail the lookup when all have refused. So what counts is whether the survivors' waits add up to the 2.16 s of darkness.
A site that was cut off used to hold a query for only 300 ms, which was meant for the busy seconds after an outage. It now holds it for the full 500 ms, until it has served in the outage.
[docs/serving.md](../docs/serving.md#the-first-seconds-of-an-outage) has the figures. With four sites left and closed ports, `9c93cd50` failed 147 of 250 lookups with each of the two, many of them for [bug 176](bug-176-denials-without-soa.md). The longer wait was not measured by itself.

**The aim of under 2% is missed where the lost sites' ports are closed and sites are 25 ms apart.** Four waits come to 2.1 s, and three to 1.6 s. These were not built:

| Option | Against it |
|---|---|
| Hold for 750 ms | It breaks the promise of 500 ms, and the waiting room holds 0.9 s of full load |
| Send the resolver to TCP after the wait, to wait again | The same, in disguise |
| Count a site's absence from its last renewal of a lease, not from the first question for a pledge | It would gain 160 ms, which is enough for four survivors. It changes the rule that keeps two hostile sites from feigning an outage, so it needs the models first |
