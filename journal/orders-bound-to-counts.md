# Every order is bound to a count

This is the rule of level 9. [Bug H18](bug-h18-older-orders.md) has since added subjects, and bound `freeze` and `thaw`.

## The problem

An approved order can be submitted for up to a week, by anyone who has its file. Release 0.2.0 bound most orders to the *value* that they replace, and a value can come back.
A script showed it on four real sites, with no fault: `set-role r2 backend` is approved and put aside, a second order does the same, a third takes it back, and the first is then carried out.
The same held for `move` and `set-records`. A `thaw` that was proposed while the sites were down ended any later freeze, and an order with `--unchecked` undid anything.

This was the third attempt. [664](bug-664-older-order-undoes-a-newer.md) gave counts only to the orders that have no value. [777](bug-777-unbound-orders.md) tried to keep unbound orders safe, with a
mark in the nonce, a week's deadline after the raise and an exception for `thaw`. Its own entry shows that this cannot work: the bytes of an unchecked order do not say which state it was meant for.

## The rule

The books count the orders that were carried out on each subject (`ledger/src/operators/counts.rs`). A condition is `Prior::Counted`: a digest of those counts, and the value.
Execution refuses an order that lacks one. `--unchecked`, the mark, the deadline and the offline `thaw` are gone, and no digest hides in `Prior::Records` any more.

| Option | Why not |
|---|---|
| One count for all orders | Each order would void all others that await approval. A list of 5 million names has 20,000 parts, which would void each other. |
| The name's page in the history | Its registrar could void a `move` for ever by touching the name. |
| Counts of the opposite order only, as at level 8 | Values have no opposite, so it needs two rules. What it allows more is a second `hold` of a name that is held already. |
| Counts without values | Updates change owners and holds too, and approvers want to see what is replaced. |
| One subject for each name | `set-records` for A and for AAAA could not await approval together, nor could `hold` and `lock`. |
| A new kind of `Action` for the condition | It avoids a recursive type, but each match on actions would get a second wrapper. The decoder refuses nesting instead, as it does for actions. |

It costs one entry of 24 bytes in the books for each subject that an order has touched. An order that depends on another is proposed after that one is done.

## What the first design missed

- **Orders of different kinds undo each other.** Beyond `move` with `disown`, and `set-quota` with the brake, reading each order's writes gave two more. `disown` ends a lock, so it counts as an order on the lock.
  `set-records` makes a free name the registry's, so it is bound to the owner's count of its name and of each name above. It does not add to those, or two RRsets of one name would void each other.
- **A kept option was read from one preview, and the condition from the next.** An order between the two would have been undone in part: its TTL or quota. Both now come from the first.
- **A cluster whose raise is barred** still runs orders at level 7. No stored block meets such a bar, so those orders need their counts too. Their previews go by level 7, since level 9 would refuse the very `release` that mends the zone.

## What stays unbound

A `freeze` is kept for emergencies and undoes no data. `take-date-back` is proposed while the log stands still and no site gives a preview, and the odometer ages it. `raise-level` now changes nothing.

A `thaw` that is proposed with no freeze in force still ends the next one, and only that. Strictly that is an older order which undoes a newer. But it is documented, its approvers are told so, and it names one freeze by its number.

Files of older releases can be read, and get the objection `Unbound`, which says to propose again. Taking those that have a value was rejected, since that is the very bug.

## The old rules

They are in `ledger/src/legacy/orders.rs`. A first version copied all that touches names, about 130 lines, because one difference lies deep: below level 8 a name without records took no quota. Three one-line questions to that module replaced the copy.

Release 0.2.0 then recorded 30,000 random orders at levels 6, 7 and 8, some with stale conditions (`experiments/old-orders/record.rs`). This code gave the same root after each. 750 of them are kept as a test.

## Tests

`an_order_of_any_kind_is_refused_once_another_has_done_and_undone_the_same` has a match without a wildcard, and a second test checks that its samples have every tag.
`an_order_that_was_put_aside_undoes_no_newer_one_...` is the script, on real sites.
Files that the programs of 0.2.0 had proposed and approved were submitted after an upgrade of four real sites. A `move`, a `hold`, an unchecked `unlock` and a `thaw` were refused. A `freeze` and a `take-date-back` were done, and an earlier decision was still told.

A tester who had not written this put 31 orders aside on real sites, with other spellings of names and types, lists, glue of locked names, keys, quotas, the brake, rollovers, foreign keys, operators and sites. None undid a newer one.
Four were carried out after a newer order on a related subject, and left its effect in place: deleting a delegation's NS records after a `lock` or after new glue, and `move --to-nobody` after `set-records` at or below that name.

## The subjects in full

The sites count the orders that they have carried out on each *subject*. A proposal names those counts and the value that it replaces, which approvers see
after "provided that". If either has changed by the time of submission, the order is refused and must be proposed again, even if the old value has come back.
So submit an order before you propose the next one on the same subject. Orders on different subjects can await approval together.

| Subject | Orders |
|---|---|
| A registrar's key | `add-registrar`, `change-key` |
| A registrar's suspension | `suspend`, `reinstate` |
| A registrar's role | `set-role` |
| A registrar's limits, or the default ones | `set-quota` |
| A name's owner | `move` |
| A name's holds | `hold`, `release`. A `release` is also refused if an update has set or lifted a hold since. |
| A name's lock | `lock`, `unlock`, and `move --to-nobody`, which ends a lock |
| A name's reservation | `reserve`, `unreserve` |
| An RRset | `set-records`. It is also refused after a `move` of its name, or of a name above it. |
| A site | `replace-site`, `cancel-replacement`, `change-administrator` |
| An operator | `change-operator` |
| The zone's keys | `roll-key`, `retire-key`, `set-foreign-keys` |
| The delays, the serial period, and the serial | `set-delays`, `set-serial-period` and `raise-serial`, each by itself |

A `freeze` is bound to nothing, so that it can be kept ready for an emergency. A `thaw` ends only the freeze that was in force when it was proposed, or else the next one.
`take-date-back` is bound to [how far the log had come](../docs/runbooks/wrong-date.md#take-a-wrong-date-back), and `raise-level` changes nothing.

An order that release 0.2.0 or an earlier one has proposed has no counts, so `approve` and the sites refuse it, unless it is a `freeze`, a `take-date-back` or a `raise-level`.
Propose it again. If it was decided before the upgrade, `submit` still tells that decision.
