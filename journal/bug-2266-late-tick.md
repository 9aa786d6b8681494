# Bug 2266: the serial ticked over 400 ms late

**Fixed.** The test `orders_turn_the_period_on_and_off_and_its_rules_hold` found it after a change of timing. With a period of 3 s, two ticks were 3.404 s apart, though blocks came every 100 ms at most.

## The cause

A tick goes by the steady time, which moves only when the leader carries the sites' [reports](uptime-reports.md). A site signs one every 250 ms, and the leader carried them in its first block after another 250 ms.
So a tick could wait for both periods and for a block, which is up to 600 ms. The fault is as old as the reports.

## The fix

From 750 ms of steady time before a tick, a leader puts each report into its next block (`dates/uptimes.rs`). That leaves one period and a block. While a jump of the date is in question, reports still go together.

**Cost.** A leader looks the ticker up for each block. No site signs more reports.

The test fails with the new rule switched off, and passes with it.
