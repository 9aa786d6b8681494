# Bug 31: updates on one connection passed each other

**How it showed.** On 11 of 80 new connections, a pipelined update was executed after the one behind it, and was refused for good.

**The cause.** A connection's first saved update made its address familiar. Its later updates then joined the queue for familiar senders, which takes turns with the
queue in which the earlier ones still waited.

There were two more ways. A site could pass a registrar's update on to its peers while it held an earlier one back, and a peer proposes them in the order in which it learns of them.
And an update could be turned away because its prerequisite was not true yet, while a later one got in ([bug 56](bug-56-race-losers-had-no-verdict.md)).

**The fix.** A connection has one queue. An update that is passed on takes along its registrar's earlier ones that have not been.

**The tests.** `a_connections_updates_keep_their_order_when_its_first_is_saved` and `gossip_lets_no_update_pass_an_earlier_one_of_its_registrar`.
Each failed without its fix. `own-order.py` now says "all updates kept their order".

**What is left.** Nothing in a signed update says which came before it. So a hostile leader can order its block as it likes, and an update that is answered SERVFAIL and sent
again comes after those that got in meanwhile. docs/updates.md now says so. Closing that would take a sequence number in each update, which RFC 2136 does not have, and was not tried.
`known_bug_31_a_hostile_leader_can_reverse_two_updates_that_are_under_way_together` shows it.

**The cost.** A few more updates are passed on between the sites.

**An attempt to break it.** A reviewer who had not written the fix found no way for honest sites to change the order. But a hostile site need not lead: it can pass a later update on before the
earlier one has reached the leader, which cannot know that one is missing. That too would take a sequence number. `known_bug_31_a_hostile_site_need_not_lead_to_reverse_two_updates` shows it.
