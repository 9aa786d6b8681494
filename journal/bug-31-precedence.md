# Bugs 31 and 102, continued: an update can say what it follows and reserves

**Found by** models that wrote none of the code. [Bug 31](bug-31-own-order.md) left a hostile site the choice of which open update a limit refuses, and its fix cost [a round for each overlapping update](bug-102-one-name-one-round.md).

**Cause.** An update's signed bytes said nothing of the sender's other open ones.

**Fix.** From level 10, EDNS option 65304 names up to eight updates that must have had their turn, and an amount that must be left at each limit. Otherwise the update is refused as *out of turn*.
A `Pipeline` names the open updates that it overlaps, and reserves the claims of all from its oldest open one on. It signs a refused update again, and its caller sees only the last outcome.

- After two refusals an update waits for those that it overlaps, as before. So a hostile chair gains two rounds for a chain, and wastes two tries of each update.
- After a refusal for its reserve, it waits until half of the earlier updates have ended.
- Older sites ignore the option, and would silently lose the order. So before it first follows an update, a pipeline sends an empty one that follows an impossible one, and requires a signed refusal.

| Option | Why not |
|---|---|
| Give an early update no outcome, and keep it in the mempool | The same bytes would stay good. But a registrar could leave updates there that never end, and each would reset the chair's overdue reports. A signature that has been shown also cannot be renewed while it waits |
| Let each update follow the one before, whatever its names | That alone is complete near a limit. But one update that is turned away gets thousands refused, and a hostile chair could hold any bulk load to one update a round |

**Result.** On four real sites on one busy machine, `septet update --parallel` took 0.44 s for 1,000 updates of one name, each with the last one as its prerequisite. It took 10.9 s before. That is one run each. Hostile sites were played only in the tests.

**Cost.** An update in a bulk load is 16 bytes longer, and 19 more for each that it follows. One that follows another is signed twice. Each refusal takes an outcome of the registrar's quota.
A load of 20,000 unrelated updates took 4.9 and 4.7 s, against 4.3 and 4.5 s before, in builds for tests on a busy machine. A back end reserved about 13 kB for each open update, so its loads for an owner with little room needed several tries.

**Tests.** ledger: `precedence.rs`. client: `attempts_on_one_name_go_together`, `updates_of_one_name_keep_their_order_at_sites_that_reverse_each_block` and `the_first_updates_get_the_last_room_at_sites_that_reverse_each_block`.

## What remains

A pipeline [no longer reserves bytes](bug-2262-reserved-bytes-slow-a-load.md).
Nobody can add the option to bytes that are signed already, and a guard must make the same bytes of one TSIG message. So stock clients and `Client::submit` are as before, and the expected failures of 31 and 102 stay, since they sign without it.
If a later update passes while there is room for both, and another sender then takes that room, the earlier one is refused. A deletion that passes a creation can make room for it, and a creation that passes a deletion can be refused for the room that this frees. Near its own quota a pipeline still sends one update a round.
