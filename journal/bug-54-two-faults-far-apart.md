# Bug 54: between continents, two faults took updates to 2.9 s

**Fixed for two sites that are down. Open for the worst attack.**

## How it showed

The scenario `world-far` of the promise check kills sites 1 and 2 on the map of `deploy/world.csv`, with real TCP. 271 of 17,761 updates took over 2 s,
and the slowest 2.89 s. The simulator gave 1.5 s.

## The cause

With two sites down, every view needs every remaining site's vote, and a timeout allowed only 60 ms beyond the delays. TCP's congestion control
[holds a block back](congestion-control.md) for longer than that, now and then. An honest leader's view then failed beside the two dead leaders' views.

## The fix

Timeouts are short only because a leader may be hostile. While two other sites are silent or behind, they are the two faults, and the leader is honest.
So its view gets eight more delays and 200 ms, which covers two lost packets (rule 7 in `consensus/timer.rs`). That holds also if a lost packet makes the leader itself seem to be behind.
It gets three delays and 50 ms if more sites are away, if one has given the view up, or in a replica's first view. The bound under attack stays as it was: a hostile leader gets that time
only beside two other faults. Since [bug 22](bug-22-packet-loss.md), votes also no longer wait behind a block.

## The tests

`beside_two_silent_sites_a_leader_is_given_more_time` in `timer.rs` was seen to fail without the rule. In one run of `world-far` with its first seed, on busy cores,
the slowest update beside two dead sites took 1.83 s. In that run the rule covered only silent sites, and 79 updates took up to 2.26 s just as the two came
back, heard but not yet voting. The rule now covers those too, and `world-late` has since taken 1.78 s.
`beside_two_silent_sites_a_leader_whose_packet_is_lost_is_waited_for` fails without that part of the rule. The [rough seed](rough-seeds.md) 35000000001, from which it came, no longer does.

## What is still open

Two hostile sites can cost an update [16 delays and 395 ms](../docs/latency.md), which is over 2 s if the farthest sites are more than 100 ms apart one way.
Each hostile leader must be waited for as long as an honest one can need, and two can follow each other, so no timeout mends that.
It would take a protocol without leaders. `known_bug_54_two_hostile_leaders_break_the_two_seconds_between_continents` shows it, and
`known_bug_54_the_worst_plans_break_the_two_seconds_between_continents` replays the searching attacker's plans on the map. The plans that once took 2,651 ms were not kept, and a search of 100 s found only 2,268 ms.

## The cost

With three sites down, a view lasts three delays and 50 ms longer, which can delay the first update after the outage by as much.

## An attempt to break it

An independent reviewer looked, by reading, for a hostile leader that gets the longer time. It needs two *other* sites to be away, so one of them must be honest, which is a third fault.
