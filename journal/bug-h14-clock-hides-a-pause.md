# Bug H14: a coarse or stepped timekeeper hid a pause

**Found by** a model that wrote none of the code.

**How it showed.** With a timekeeper that counts whole seconds, a site denied a saved name after 9 of 10 pauses. With one that was stepped back by 50 ms more or less than the pause, it did so after 58 of 60.

**Cause.** The site took the difference between the two clocks for the length of the pause, and subtracted it from the lease. But that difference is the pause less any error of the outside clock.

**Fix.** An outside clock may confirm a lease, and nothing more.

- Each reading bounds the offset between the clocks. `Readings` keeps the intersection of those bounds, and widens it by 2% of the time that passes, at most 3 ms between two readings. If a reading misses it by over 2 ms, no lease that was asked for earlier is ever confirmed again. Smaller differences are still subtracted.
- A server's stated precision is added to that bound. A reply whose time has not moved is no reading. A server that states over 2 ms, or stands still for so long, is not used. Its first eight replies are asked for 2 ms apart, so that an idle site finds this out too.
- A reply that takes over 50 ms is no reading.
- The host's clock is used only with `timekeeper = "host"`, since no real hypervisor has run it.

| Option, by reasoning | Verdict |
|---|---|
| A tolerance between the reading before the ask and the latest | A clock that parts and comes back revives the lease, as a coarse one does at each tick |
| A tolerance between neighbouring readings | Under load they are 0.2 ms apart, so a slew of 8% passes |
| A tolerance of 2% of the whole lease | 20 ms for a pledge of a second |
| **The intersection of all bounds** | Finds all three. A thread that is held up only makes one bound wide, which was the objection to the [first design](outside-clock.md#the-rule) |

**What no single clock can show.** If the clock is set back by the length of the pause, every reading is the same as with no pause and no step. No rule on those readings can refuse the one and accept the other.
The same holds for a timekeeper that is paused with the site. NTP's reference timestamp was considered as a sign of a step. It moves at each ordinary update too, and need not move when another program sets the clock.
A second clock would narrow the case, and asking the peers ends it. The window is now 5 ms and the readings' round trips, where it was a whole lease.

**Cost.** A step, or a pause of over about 4 ms, costs one round trip to the peers. While a time daemon slews the outside clock by over 2%, answers wait for the peers. So they do with a timekeeper that is coarse, states no precision, or is over 50 ms away,
and at a KVM or VMware guest whose settings name no clock. A reading takes a few more comparisons, and no further round trip.
In three alternating runs of `septet-lab bench --clock timekeeper --sites 4 --delay-ms 25 --qps 500`, with the `quick` profile on a crowded machine, a referral's median was 0.41, 0.46 and 0.50 ms before, and 0.38, 0.50 and 0.50 ms after.

**Tests.** server: `a_lease_ends_for_good_once_the_clocks_part_by_a_few_milliseconds`, `a_slewed_clock_confirms_no_lease_however_often_it_is_read`, `a_coarse_clock_is_left_alone_whatever_precision_it_states`,
and `after_a_pause_or_a_step_and_without_a_true_reply_a_query_waits_for_the_peers`, which now has steps far shorter than its lease.
