# A check of early fences, the outside clock and group commit together

[Early fences](early-fences.md), [the outside clock](outside-clock.md) and [group commit](group-commit.md) were each written without the others. A model that wrote none of them read them side by side,
ran the scenes below, and judged the tests that had changed since `ea2d1fd9`. No person has checked this. It also made the fix below, which nobody else has reviewed.

**No run showed a stale or wrong answer, a falling serial, a lost update or a second vote.** Reading found one hole, and the simulator found refusals under packet loss.

## What was found

**A lease had the wrong date beside a moving site.** The outside clock charges a lease with the time that was lost since its grants were asked for. A moving site counts only if both its machines grant,
but the date came from the one whose grant ended first. If the other had answered an ask from before a pause, that pause was not charged. A stale answer would also take two hostile sites and a partition during the move, and was not played.
The date is now the older of the two. The test `a_lease_dates_from_the_older_ask_that_either_machine_of_a_moving_site_has_answered` failed before.

**Early fences get queries refused beside two dead sites and 1% loss. This is not fixed.** It is part of [bug 22](bug-22-packet-loss.md). The scene is
`septet-lab sim --seed N --delays deploy/world.csv --measure --denials --updates 40 --kill 1@1 --kill 2@1 --loss 1 --clock C`, with bystanders, and with a throwaway switch for `Haste`.
Each cell has the seeds that refused a query, the queries refused in all, and the range of the longest waits in ms. The limit is 1,612.

| | A timekeeper, seeds 1 to 8 | The shared clock, seeds 1 to 5 |
|---|--:|--:|
| No early fences | 0, 0, 1,085 to 1,491 | 0, 0, 820 to 1,421 |
| As in the product | 3, 32, 1,334 to 1,621 | 1, 1, 959 to 1,605 |
| Early fences, and never an early release | | 1, 1, 1,107 to 1,599 |
| No early fence unless five sites have been prompt for 5 s | 1, 22, 1,170 to 1,620 | 1, 13, 889 to 1,638 (four seeds) |

The last row was our attempt at a fix. It shortens most waits, but leaves refusals, and fails the existing test, so it is not in the product. We suspect the fences that are already up when the sites die, and did not confirm that.
`lost_packets_beside_two_dead_sites_get_no_query_refused` failed at `f62ef85f`, with 1,625 ms. Its scene gives 1,124 since bystanders, **by the luck of its seed**: seed 4 refuses a query.
That test is unchanged, and `known_bug_22_nor_do_they_with_any_seed_at_sites_that_have_a_timekeeper` shows the bug. The simulator stalls a link for two round trips at each loss. Real TCP was not tried.

## The scenes

The programs were those of `f62ef85f`, which has neither bystanders nor the mirrors' subleases, unless a row says otherwise. Those two were also read, and no fault was found in them.

| Scene | Result |
|---|---|
| Seven real sites on `deploy/world.csv`, with three mirrors and two guards, for 90 s. There were 68 faults, drawn from kills, SIGSTOPs, cuts, slow links and cold recoveries, at two sites at a time and at the mirrors and guards, and a refresh every 25 s. Every few seconds each site's timekeeper turned dead, slow, lossy, rate-limiting, stepped or frozen, or replayed old replies | 2,613 updates and 54,002 queries broke no promise. No sound site refused a query or took over 8 D + 400 ms |
| The same for 60 s at `a0682017`, with 36 faults, a period of 5 s, and such timekeepers at the mirrors too | 1,946 updates and 41,630 queries. Only the old form of promise D75 broke: the serial ticked about every 3 s, as it now does while transfers ask |
| The first record with one answer, or one SOA, replaced by one from 35 s before | The checker caught both. It had passed a replacement from a second before, whose content was not compared |
| `sim --measure` on the map, with a timekeeper and with the peers: pairs of sites that are killed, paused, cut off or restarted, handovers every second, and two slow disks with slow witnesses | In 16 runs no query was refused. The longest wait was 858 ms, and 791 before early fences |
| The same with two sites dead and a stalled link, which is a third fault | No query was refused. With the peers an update took 2.7 s, as it did before early fences |
| The simulator's seeds 100 to 109 on the small map, with mirrors, half with a timekeeper and half with the peers | All promises held |

SIGSTOP does not stop a clock, so no real run here tested a machine that is paused with its clocks. No real run had a hostile site or a power cut, and the attacker's search was not run.

## Are the changed tests as strict?

These verdicts are by reading, and cover the changes up to `f62ef85f`.

| Test | Verdict |
|---|---|
| A link that stalls beside two hostile sites now has no serial period | As strict, since that is the cluster which it always had. The same two runs with the default period gave 1,007 and 996 ms, inside its window, so it could do without that now |
| The period of 3 s runs for 48 s on the map, where it failed with 12 | Its workload was changed after it had failed. That is justified: the old one failed for other seeds before the change too, and the limit and the seed are the same. It has little to spare, with 57 against 60 |
| `sim --measure` starts after the founding's ticks | As strict for what it measured before. No test bounds the waits during that burst of ticks |
| The outage after a tick asks for its tick, and the export between two ticks waits for the burst | As strict. Each still asserts that its scene was set |
| Refusals of sizes | Ported. The old limit is checked at level 8, and the new one at its edge. That a held name with 599 hosts cannot gain one is gone, since it now may |
| Refusals of names that look like hashes | The import and the operators now take them, so those cases are gone. A name that is too long takes their place where any refusal would do, and `look_alikes.rs` has the new rules and the old levels |
| `known_bug_502` | Its successor asserts the outcome, that the stall is known, with the same trigger. It carries the report to the leader by hand, so it does not test the gossip |
| `known_bug_393` | **It was lost.** Its successor is stricter, but only for new clusters. The bug remains without a period, as after an upgrade, so the test is back |
| A query for the SOA waits for the seal | Reversed on purpose. ZONEVERSION and proofs still have the old assertions |
| A certificate reaches the disk with a later view | **Gone**, with that behaviour. The next vote, a seal or a standstill still flushes it |
| A certificate that may end a resharing is flushed at once | **A little weaker.** Its successor covers only finalizations, and looks for a file where the old one counted its bytes. It does check the order of flush and report |
| The clients of old releases read proofs and exports | **Weaker on purpose.** They must now refuse salted leaves, which narrows promise D68 |
| The eviction of the quietest name from the old history | **Gone**, though the code remains for the old levels |
| The raise from level 8 changes at most 4 entries of the books | Now 9, for the salt and its blinds |
| Three tests of the rate limit turn the allowance for distinct names off | As strict for the old rule. The new default has only a unit test |
| The rejoin's views, the journal's places, the encodings, the proofs and the model of freshness | As strict or stricter |
