# Bug 181: full sites stopped the log again if blocks were a little late

**How it showed.** In the simulator, in an attack on [the fix of bug 143](bug-143-updates-starve-on-thin-links.md), which caused it. It is the scene of [bug 104](bug-104-full-sites-stop-the-log.md): two sites are short of memory and one is lost.
With each block of updates 250 ms under way, no version was made in the 10 s that the test allows, and nothing would have ended that. Late blocks are likely there, since the waiting updates make the blocks large.

**Cause.** A leader leaves the updates out only if a site has given a view up before its time. That time was the table's, without what the back-off adds. A site can refuse a block only once it has it, so the refusal of a late block never counted.

**Fix.** A refusal counts until half of the added time has passed. A site that merely lacks time waits for about all of it.

**Test.** lab: `nor_do_those_three_stop_the_log_if_blocks_with_updates_are_late`, which was seen to fail without the fix. The tests of bugs 104 and 143 pass unchanged.

**Cost.** A site whose timeouts are under half of the others', as after its restart, can cause one needless empty block. No format has changed.

**Open.** The back-off adds at most 12 s, so blocks that take over 6 s are still refused too late. Such links [carry less than the load needs](bug-22-packet-loss.md).
`known_bug_181_those_three_stop_the_log_if_blocks_with_updates_take_eight_seconds` shows it: no version is made in two minutes.
By reading, counting later refusals would also count sites that only lack time, which was bug 143. A vote that says why it gives a view up would tell them apart, but is a change of the protocol.

**An attempt to break it,** by another model and by reading only, found nothing. A hostile site could already give a view up early, so the longer time gives it nothing new. A refusal still counts only in a view that has failed.

**The end.** With [a stable leader](stable-leader.md) every site has a seat, so the full sites lead too, and their empty blocks keep the log going. The test is now `nor_do_those_three_stop_the_log_if_blocks_with_updates_take_eight_seconds`.
