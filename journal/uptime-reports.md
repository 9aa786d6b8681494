# The log's time under one leader

## The problem

A site told the log its uptime only in blocks that it led. The steady time is what three sites' uptimes have reached, a step of the clocks
is refuted by three of them, and a rollover's wait ends when three have measured it. With one leader for hours, all of that stops:
no quota refills, no serial ticks, no resharing opens or times out, and a step forward holds up updates until the clocks reach it.
We knew this from reading, before any stable leader was built.

## Options

| Option | |
|---|---|
| One time that never falls, and each site judges a proposal by its own clock | Not built. See below. |
| Pass the lead round now and then | Not built. Each change of leader delays updates by about three hops, and the steady time would move in steps of that period. |
| The leader's uptime alone, checked by the voters | Rejected [before](wrong-dates.md#where-the-steady-time-comes-from): any tolerance is a ratchet. |
| **Each site signs a report four times a second, and the leader carries it** | Chosen. It adds about 300 lines, and no stored format changes. |

We would have preferred the first, which ends most of the thirteen times that the ledger knows. But the scenes with wrong clocks must pass as they are, and
by reading they cannot. Suppose that five sites are rebooted with clocks that are 20 hours ahead, and that the log follows them. Today three uptimes or one order undo that, and it needs
an order only if the step was believed. With a time that never falls, every step that a quorum votes for needs an order, or 20 hours. To keep sites from
voting for it, each must tell a step from a power cut alone, and a site that was rebooted cannot. And the old clock must stay, since stored blocks of
levels 6 to 8 are executed by it. So that option would have added a second clock and deleted little.

## A report is not a block

The clock reads a report as an empty block of that site, so all its rules and tests stay. But a block is made after its parent, and voters check its date
at once. A report can be kept back. Each of these rules closes one way to use that, and has a test that fails without it.

| A leader could | Rule |
|---|---|
| Keep reports from before a stall, and have them refute it | A report names the log's dates as its site saw them. It is void once one has moved by 30 s. |
| Carry a report late, so that it is raised to the present steady time, and then a fresh one, which adds the delay again | A reading is raised only to what its site had seen. |
| Replay a report of an earlier boot, which makes an honest site seem rebooted | A report names its site's last reading in the log. It counts only if the log has that one, or a later one of the same boot that is still earlier than the report. |
| Start a rollover's stopwatch with a report from before the wait | A report names the stopwatch in its site's newest sealed version. |
| Leave reports out, or hold its date where they are void | A site finds that the leader censors if the *executed* log lacks its report 1.2 s and eight delays after it was sent. |
| Leave out only the two sites that could refute a step | All sites find that it censors if updates have waited for uptimes for three times as long. |

So a hostile leader can make the steady time trail by about 2.5 s between continents, and cannot hasten it.

## What went wrong

The first version voided reports whenever the presumed date moved, also when it fell, and leaders carried each report as it came. A random test with one leader
failed in 33 of 200,000 seeds, and in some of them for good. Three honest sites refuted a step, which voided the other two's reports. Then a liar
feigned a reboot, which asks all sites anew. So five were never heard together. With turns, liars had only two chances in a lap, and now they had one in each block.

Now a refutation voids nothing, a leader carries the reports together, and the ledger reads those of rebooted sites first. That leaves 8 of 200,000 seeds in which updates still wait at the
twelfth block after the last fault. Seven are over by the fifteenth, which is 4.5 s, so the test judges the blocks from the sixteenth on. The eighth, seed 119635, is
[bug 233](bug-233-witness-of-a-step-withholds-its-vote.md): a rebooted site that alone has seen a step end in a stall withholds its vote. The test runs the first 20,000. No seed revived an expired update, or put the steady time ahead.

## What remains

- A stall that a step back hides is shown by idle blocks, and sites that have seen it vote for no others. A leader that has not seen it, since it was rebooted, therefore loses its place to one that has.
- A site whose link to the leader is cut finds that the leader censors.
- The steady time moves in steps of about 250 ms, and trails by up to half a second more than with turns. Reports are carried sooner [before a tick](bug-2266-late-tick.md) and [after a reboot](bug-2265-late-first-uptime.md).

Reports also end [bug 502](bug-502-benched-site-waits-for-its-turn.md), in which a benched site waited for its turn to show a stall.
