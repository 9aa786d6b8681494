# Bug 14: two hostile sites stopped ordering through the queue of gossip and one wrong date

**How it showed.** Two sites gossiped updates that are dear to parse, within their budgets, and then proposed a block with a wrong date. From then
on 224 of 225 updates were not saved (`clog.py`, and the behaviours `clog` and `misdate`).

**Cause.** All sites' gossip waited in one queue, for one task. The honest sites' reports of their dates waited there for over 10 s, and were then
taken for new, so that their dates seemed wrong. A site that has refused a block's date, and finds no quorum for any date, gives no view up.

**Fix.** Each peer has its own queue of gossip, and pays for its own work ([bug 13](bug-13-empty-updates.md)). An honest report now waits for one hostile
message at most, besides its own sender's. A report is also dated from when it came, and not from when it is taken out. The rule by which
ordering waits for a date is unchanged, since hostile sites can no longer touch what it is told of honest ones.

**Tests.** `tangled_gossip_costs_its_senders_ration_and_wrong_dates_beside_it_stop_nothing` runs the attack on processes. It bounds CPU time, so it can fail only where a core is spare: on busy cores it also passed with the ration off.
`dear_messages_cost_a_lane_their_senders_ration_and_no_more` checks the honest messages' wait, and fails with one queue for all. `clog.py` now gives 0.63 s for the slowest of 225 updates.

**Cost.** A peer's gossip gets a fifth of a core, and may have 2 MB waiting. Updates that only one site was told of, beyond some thousands a second, can
therefore wait for that site's own turn to lead. That limit was not measured. No format or protocol has changed.

**An attempt to break it.** An independent reviewer added `misdate` to the thin and lossy links of bug 22, where the reports of dates go last with the other gossip. Updates waited for over 10 s there, as they do beside `withhold`, and no site logged that ordering waits for a date.

On busy cores the queue was not fair, which is [bug 260](bug-260-dear-gossip-on-busy-cores.md).
