# Bug 31: updates on one connection passed each other

**How it showed.** On 11 of 80 new connections, a pipelined update was executed after the one behind it, and was refused for good. And a hostile site could reverse any two updates that were under way together:
as a leader in its own block, and otherwise by handing the leader the later one first.

**The cause among honest sites.** A connection's first saved update made its address familiar, and its later updates then joined another queue than the one in which the earlier still waited.
A site could also pass an update on while it held an earlier one back, or turn one away whose prerequisite was not true yet ([bug 56](bug-56-race-losers-had-no-verdict.md)).
Now a connection has one queue, and an update that is passed on takes along its registrar's earlier ones.

**The cause with a hostile site.** Nothing in a signed update says what came before it, and the site had both.

**The fix.** It does not get both. An update is shown to no site that may be hostile until the earlier ones that it *overlaps* have their outcomes. Two updates overlap if a name in one is at or below a name in the other, prerequisites included.
An address that is added overlaps its whole delegation, since that has room for only 52. And an update that may not fit its registrar's quota, beside the sender's other open ones, waits for all of those.
One module, `server/src/sequencer.rs`, applies that rule at each place that the sender can trust:

- **The client library**, for all updates of one `Client`. `septet update` has always waited for each outcome.
- **A guard**, for each TCP connection. That covers stock clients with SIG(0), with TSIG or with neither.
- **A site**, for each TCP connection, unless the update asks for a signed verdict and so says that it goes to all sites. A client that sends to one honest site is so safe from the other six.

If the earlier update ends without an outcome, one that overlaps it is not sent, and gets SERVFAIL too ([bug 103](bug-103-passed-after-servfail.md)). A signed sequence number would cost less time, but stock clients cannot add one, and a guard cannot add one to their SIG(0).

**What cannot be had.** A sender that itself hands a hostile site two open updates, whose bytes carry no order, cannot be protected. Let it send A and then B to all sites, and let site 7 have them first. Site 7 passes on only B.
The other sites now see exactly what they would if site 7 were honest, and a stock client had sent it B alone. That B must be saved, and nothing bounds how late A reaches them. So voters that refused what contradicts the order they saw would not help either.
An update that asks for a signed verdict says that it goes to all, so voters could demand that three sites have had it from its sender, with nothing open before it. But a connection does not show who has signed what it brings.
Site 7 connects to the others as a client and sends B, before the sender's own messages arrive. They see exactly what they would if the sender had sent B alone to all, and that must be saved too.
Such a sender must wait for the first outcome, or go through a guard. `known_bug_31_a_hostile_leader_can_reverse_two_updates_that_are_under_way_together` and `known_bug_31_a_hostile_site_need_not_lead_to_reverse_two_updates` show it, as does `known_bug_31_a_hostile_site_can_pose_as_a_sender_that_asks_for_signed_verdicts`.

**What else is left.** Updates that do not overlap can still change places, and one can take effect while an earlier one has no outcome. They give the same zone and the same verdicts in any order, with two exceptions.
One is the quota, below. And an update that reads 256 kB of large delegations can be refused or not for a few bytes of another's.

**The quota.** No knowledge of it is enough, even at a site. Let A and B be open together, with room for both when they were sent. Then another connection of the registrar, or an order of the operators, leaves room for one.
A hostile site shows only B, which the others cannot tell from a B that was sent alone, and so B takes the room. Only holding all updates back prevents that, which allows a connection seven a second at 25 ms, where 2,000 are promised.
`known_bug_31_a_hostile_leader_chooses_the_update_that_fits_a_quota_which_has_just_filled` shows it.

We tried giving no verdict at a full quota, as when the [pool](bug-32-pool-of-quotas.md) is used up. B still took the room in that test, and a registrar lost the final refusal that it is promised, so that was dropped.

**The quota at a guard and in the client library.** They did not know how full a quota is, so a hostile site chose which update it refused even if nothing else changed it.
Now each site [signs the room that is left](../docs/receipts.md#the-room-in-the-quota) with each outcome, rounded down to a power of two, and an outcome takes f + 1 sites that agree on that too. So hostile sites can make the room seem neither larger nor smaller.
The sender counts against it all that was open or yet to come when that update was sent. Before the first outcome nothing is known to fit. `server/src/quota_order.rs` has the rule, for the sites too.
They had stopped counting an update once it had SERVFAIL, though it could still take effect. Now it counts until it has an outcome, and in a `Client` at most until it expires.

These tests failed with the rule switched off: `an_update_that_needs_the_quota_of_another_name_waits_for_it`, which was the expected failure, `updates_that_are_shown_together_all_fit_in_any_order`, which plays random schedules,
and `no_site_is_shown_two_open_updates_...` for the client and for the guard. `an_update_that_may_not_fit_beside_those_without_an_outcome_does_not_pass_them` failed with the sites' old count,
`a_hostile_site_cannot_make_a_quota_seem_full` when sites did not have to agree on the room, and `each_outcome_tells_the_room_in_its_registrars_quota`, on real processes, when they signed none.
On real and honest sites, a guard was sent 600 updates together against a quota of 1 MiB. The first 437 were saved and the rest refused, in 17 s on a busy machine. One more round of `own-order.py` kept its order.

It costs a registrar's first updates on a connection one more round, and near the quota each takes a round. If the first has no outcome, those behind it get none either. Sites that are at different versions can disagree on a room of under 128 MiB,
and the outcome then waits for further sites, or 750 ms for a second asking. A reply is 32 bytes longer, and one signature covers 512 outcomes, and not 1,024. Receipts keep their format. Whoever has a copy of an update learns the rounded room.

**An update that is sent again** could get its outcome from two hostile sites and one that lags, with the room of that time. The sender cannot know what was sent before its connection, and has no height to compare with.
So a site now tells the room as it answers a query: only if its lease covers the time at which it was asked, and from its newest version. Without a lease it tells the outcome alone.
`a_replica_that_lags_does_not_tell_the_room_of_its_time_with_an_old_outcome` and, on real processes, `sites_without_a_lease_tell_an_old_outcome_but_no_room` were seen to fail without that.
They replace the expected failure, which handed the sender a room that no honest site signs any more.

An outcome without a room leaves the sender with what it knew, so a new connection goes on one update at a time. And sites that differ in having a lease do not agree, as if their rooms differed.

**Attempts on the signed room.** By running: eight senders kept a room crossing a power of two, with seven sites and then with two paused. All 3,038 updates were saved and had a room, the slowest in 0.3 s.
By reading: a room cannot be added to an honest site's path or taken from it, a stranger's signers leave nothing behind at a guard but names that are counted, and no update waits for a later one. Nothing was found.
Another reader tried the rule of the lease, by reading only: the room is noted before each of the two fences, the lease after them, and both are read under one lock. A replica that has just started tells none. Nothing was found.

**The tests.** For honest sites: `a_connections_updates_keep_their_order_when_its_first_is_saved` and `gossip_lets_no_update_pass_an_earlier_one_of_its_registrar`.
For hostile ones: `no_peer_is_shown_an_update_while_...` in the server, and `no_site_is_shown_an_update_while_...` for the client and for the guard. Each failed without its fix, and a reviewer has seen those three fail again.
`an_update_that_adds_glue_keeps_its_order_with_all_others_of_its_delegation` and `an_update_that_may_not_fit_its_quota_keeps_its_order_with_those_of_all_names` failed without their rules too.

**The cost.** Updates that overlap take one round of ordering each, which is 20 to 30 ms between near sites and about 150 ms at 25 ms. The 2 s count from an update's turn, which is [bug 102](bug-102-one-name-one-round.md). At a site the rest of the connection waits behind it.
A site allows some 13 kB of the quota for each ordinary update that is open, so a connection slows to one update a round as its quota fills. Below a label such as `co`, glue that is added without its NS waits for all others below that label.
`own-order.py` sends chains of 1,000 such updates, and each now takes a minute on a busy machine. Three of its 120 rounds were run, and kept their order, as they did again after the review.

**A further attempt,** by running, executed 4,000 random pairs of updates that the sequencer lets go together, in both orders, on delegations at the limit for glue. No verdict and no growth differed, and no growth exceeded its claim. The rule of the lease was again only read, and nothing was found.

## The brake

**How it showed.** By reading. Senders knew nothing of the brake, so a hostile site chose which of their open deletions it refused.

**The fix** is the quota's rule with a second number. Each update claims the most delegations that it can remove or hold, and sites sign what the brake still admits beside the room in the quota.
Counting deletions as bytes would have needed no new entry, but a braked key would then have had to send all its updates one at a time.

**The tests.** `deletions_that_may_not_all_pass_the_brake_keep_their_order` was seen to fail without the rule. `each_outcome_tells_the_room_in_its_registrars_quota` has real sites.

**The cost.** A sender has at most 8,192 deletions open. Near the brake a reply is 32 bytes longer, each deletion takes a round, and the updates behind it wait. Sites of 0.1.0 do not tell of their brake, so their signatures do not count together with those of new sites there.

**What remains.** The brake's room also shrinks as creations leave its window. A back end's update is charged to owners that only execution finds, and to count the fullest of all quotas would slow a back end to one update a round whenever any registrar is full.
A digest of the previous update under each SIG(0) would end all these cases for our own clients, and nothing less can.
The proof under *The quota* uses only that B's signed bytes are those of a B that was sent alone. So any cure must either hold B back, at one update a round, or add to what B signs.
The second is a new kind of prerequisite. Every site would look up one more outcome for each update, and would have to keep B undecided until A is executed or has expired, so that one lost update stalls all behind it.
It would not help a stock client, whose SIG(0) no guard can extend. That is a new feature, and was not built then. [A form that stalls nothing](bug-31-precedence.md) was built later.
