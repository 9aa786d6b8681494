# Bug 143: on thin links no update was saved any more

**How it showed.** In the simulator, in an attack on [bug 104](bug-104-full-sites-stop-the-log.md)'s fix. Each block with updates took 3 s to send, all other messages were on time, and no site was hostile. No update was saved in 40 s.

**Cause.** After a lap of failed views a leader proposed a block without updates. That one was on time, which made the timeouts short again. In one lap they grow to only about 2 s, so they never became long enough.

**Fix.** A leader leaves the updates out only if they were refused, and did not merely lack time. After three failed views, a site that has no memory for a block's updates gives the view up at once.
A site that has accepted those updates, and sees such a vote before the view's time is up, takes them for refused.

**Test.** lab: `updates_are_saved_on_links_that_take_seconds_for_each_block_of_them`. It failed without the fix. The simulator's links have no bandwidth, so it holds such blocks back instead. Bug 104's test passes unchanged.

**What is left.** A hostile site can still keep the timeouts short on such links, by that vote or by an empty block of its own. That is part of [bug 22](bug-22-packet-loss.md): the links carry less than the load needs.

**Cost.** None that we know of. No format has changed.

**Tried against the fix.** Full sites together with late blocks stopped the log, which is [bug 181](bug-181-late-refusals.md).
