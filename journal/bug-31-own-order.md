# Bug 31: updates on one connection passed each other

**How it showed.** On 11 of 80 new connections, a pipelined update was executed after the one behind it, and was refused for good. And a hostile site could reverse any two updates that were under way together:
as a leader in its own block, and otherwise by handing the leader the later one first.

**The cause among honest sites.** A connection's first saved update made its address familiar, and its later updates then joined another queue than the one in which the earlier still waited.
A site could also pass an update on while it held an earlier one back, or turn one away whose prerequisite was not true yet ([bug 56](bug-56-race-losers-had-no-verdict.md)).
Now a connection has one queue, and an update that is passed on takes along its registrar's earlier ones.

**The cause with a hostile site.** Nothing in a signed update says what came before it, and the site had both.

**The fix.** It does not get both. An update is shown to no site that may be hostile until the earlier ones that it *overlaps* have their outcomes. Two updates overlap if a name in one is at or below a name in the other, prerequisites included.
One module, `server/src/sequencer.rs`, applies that rule at each place that the sender can trust:

- **The client library**, for all updates of one `Client`. `septet update` has always waited for each outcome.
- **A guard**, for each TCP connection. That covers stock clients with SIG(0), with TSIG or with neither.
- **A site**, for each TCP connection, unless the update asks for a signed verdict and so says that it goes to all sites. A client that sends to one honest site is so safe from the other six.

If the earlier update ends without an outcome, one that is waiting for it is not sent, and gets SERVFAIL too. A signed sequence number would cost less time, but stock clients cannot add one, and a guard cannot add one to their SIG(0).

**What cannot be had.** A sender that itself hands a hostile site two open updates, whose bytes carry no order, cannot be protected. Let it send A and then B to all sites, and let site 7 have them first. Site 7 passes on only B.
The other sites now see exactly what they would if site 7 were honest, and a stock client had sent it B alone. That B must be saved, and nothing bounds how late A reaches them. So voters that refused what contradicts the order they saw would not help either.
Such a sender must wait for the first outcome, or go through a guard. `known_bug_31_a_hostile_leader_can_reverse_two_updates_that_are_under_way_together` and `known_bug_31_a_hostile_site_need_not_lead_to_reverse_two_updates` show it.

**What else is left.** Updates that do not overlap can still change places. They then give the same zone and the same verdicts, unless one makes room for the other in a full quota or among a delegation's 52 glue records.
Closing that would allow a connection one update in each round of ordering. `known_bug_31_an_update_that_needs_the_room_of_another_name_does_not_wait_for_it` shows it.
And an update that was answered SERVFAIL has lost its place: those that were not yet waiting for it can pass it.

**The tests.** For honest sites: `a_connections_updates_keep_their_order_when_its_first_is_saved` and `gossip_lets_no_update_pass_an_earlier_one_of_its_registrar`.
For hostile ones: `no_peer_is_shown_an_update_while_...` in the server, and `no_site_is_shown_an_update_while_...` for the client and for the guard. Each failed without its fix.

**The cost.** Updates that overlap take one round of ordering each, which is 20 to 30 ms between near sites and about 150 ms at 25 ms. The 2 s count from an update's turn. At a site the rest of the connection waits behind it.
`own-order.py` sends chains of 1,000 such updates, and each now takes a minute on a busy machine. Three of its 120 rounds were run, and kept their order. No format has changed.
