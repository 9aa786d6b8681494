# Bug 660: an outage shortened the wait of `retire-key`

**Who found it.** A model that tested suspected faults.

**How it showed.** With `--ds-ttl 20s`, submitted as an outage ended, the old key left the DNSKEY set after 2 s. With a serial period, the serial ticked twice.

**Cause.** The steady time leaps only once f + 1 leaders have shown the stall. A wait that began just before was used up by the leap.

**Fix,** from level 8 on. These are all the waits on the steady time:

| Wait | Now |
|---|---|
| A rollover's three | A stopwatch (`keys/stopwatch.rs`) starts with the wait. f + 1 sites must each have measured all of it. A stall in the first 256 blocks counts for 30 s at most, since the step may not have been served yet |
| The serial period | At a leap of over a second, the last tick moves along as far as the dates show that it came after the stall. A stopwatch takes a lap to start, which is too long for a period of 100 ms |
| The brake's hour | An outage of an hour let a key delete its limit twice. The last minute's deletions now move along with a leap |
| A remembered outcome | Unchanged. The date must have passed too, and the replay floor covers it afterwards |
| A resharing's timeout, a leader's bench, the rates of tickets and of rewriting | Unchanged. An early end costs one retry or one burst |

A first draft held the wait until all but f sites had led again. But a rebooted leader shows no stall, and two liars can confirm one at any later time.

**Tests.** `an_outage_before_the_order_is_no_part_of_the_wait_for_the_ds`, `two_false_uptimes_end_no_wait`, `an_outage_in_which_a_step_may_lack_its_seal_is_no_part_of_its_wait`,
`an_outage_before_a_tick_is_no_part_of_its_period` and `an_outage_before_a_deletion_is_no_part_of_its_hour`.

**Cost.** A wait lasts a lap of leaders longer, and somewhat more for each recovery (D88). Deletions just before an outage count for an hour after it.

`known_bug_660_nor_at_level_7` shows what remains below level 8.
