# Bug K90: a hostile chair starved a registrar

**How it showed.** `leaders_that_stuff_their_blocks_with_a_registrars_updates_lose_nothing_for_others` failed now and then: the writers saved nothing for 180 s. A model that wrote none of the code named the cause by reading.

**Cause.** The test has one registrar, so the chair holds its victim's key. Each stuffed block was charged to that registrar, and both the deadline and the backstop of 5 s counted from when its rate had covered that charge.
The simulator confirmed it. With one registrar and no other client, none of 240 updates was saved. Our first twin passed on the broken code, since the simulator's other clients had deadlines of their own, which deposed the chair.

The same review named four more ways to move that backstop: signers that are behind, a gap between finalizations, a change of chair, and an update that a block has once put off.

**Fix.** The backstop is gone, with its three clocks for each registrar. In its place the sites judge the chair's order, which it alone controls. [latency.md](../docs/latency.md#overdue-updates) has the rule, and `mempool/overdue` the code.
The deadline with its excuses stays as the quick way to depose a chair. It is no longer what bounds the wait.

| Way | Why it fails now |
|---|---|
| Charges to the victim | The time at which an update is overdue is fixed, and an honest chair takes it whatever the rate |
| Slow signers | They excuse only a block without room, by the voters' own limit. Keeping that full takes more than six runs of one key |
| Gaps | The rule counts blocks, and no time |
| A new chair | It gets the report at once |
| An update that was put off | It is overdue again after a second |

These are the slowest updates in ms, from one simulated run each, with 40 updates a second and both the first chairs hostile.

| Attack | One way | Without the rule | With it |
|---|--:|--:|--:|
| `stuff`, one registrar | 1 ms | None saved | 444 |
| | 25 ms | None saved | 995 |
| `smother`, two registrars | 1 ms | 154 of 240 not saved | 393 |
| | 25 ms | 154 of 240 not saved | 1,059 |

"Without the rule" had no backstop either. Both tests also fail on the code with the backstop.

**Options that lost,** all by reasoning.

| Option | Why not |
|---|---|
| Count the deadline from the arrival, and keep the rest | A registrar could frame an honest chair with a backlog that only the chair has |
| Start to count blocks a round trip after the report, with no confirmation | On thin links or full cores an honest chair's earlier blocks arrive later than that. A missed confirmation is an ordinary deadline, which grows with the back-off |
| Report each registrar's oldest update at once | Fifty registrars with large updates would put 4 s of work ahead of every newcomer. So an update is overdue only after a fair round |
| One update in a run | A chair that serves only what is reported would hold a registrar to one update in a round trip |
| Count a block as full by its bytes | Replays would fill it for free |

Our first version let nothing pass an overdue update, which caused [bug 2034](bug-2034-overdue-updates-hold-up-all.md).

**Costs.** Two new messages, in protocol 10. A chair at its capacity now has one deadline that it did not have, for the confirmation.
Two hostile sites can move a third of a registrar's rate to the front of an honest chair's blocks. An overdue update can pass earlier ones of its registrar that only the chair has, which [the rule on order](../docs/updates.md#their-order) allows.

**What remains.**

- On the map, two such chairs in a row still hold an update for 2.3 s. `known_bug_54_two_chairs_with_a_registrars_key_break_the_two_seconds_between_continents` shows it.
- The rule bounds the wait of a registrar's oldest updates. A hostile chair that keeps an excuse alive can still hold a registrar to a dozen updates in each round of reports.
- Whoever has a registrar's key can use up its budget in the ledger, under any chair.
- A gap between finalizations still restarts the count of reminders for a ticket or an order.

**Tests.** `leaders_with_the_only_registrars_key_do_not_starve_it` and `leaders_with_one_of_two_registrars_keys_do_not_starve_it_while_they_serve_the_other` in the simulator, and `mempool/tests/overdue.rs` for each way and for an honest chair that is slow and overloaded. The test on real processes is unchanged.
Three tests of the backstop went with it, and have successors in that file.
