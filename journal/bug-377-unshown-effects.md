# Bugs 377 and 387: orders with effects that nobody meant, and orders that could have none

**Fixed.** `set-records` without `--ttl` reset a TTL to 3600. `replace-site` for a site that does not exist was refused only after five approvals.

**Cause.** `propose` knew nothing of the state, and an order nothing of what it replaced.

| Order | What was silent | Now |
|---|---|---|
| `set-records` | The TTL was reset. Records that were set meanwhile were dropped. | It keeps the TTL, and is bound to the RRset, less the SOA's serial. |
| `set-quota` | One option reset the other. A named quota no longer follows the default. | It keeps the other, says so, and is bound to the quota. |
| `move` | It took the name from whoever had it by then. A file written by hand could disguise the name with escapes. | It is bound to the owner, and shows the name as parsed. |
| The three changes of a key | An old order undid a newer one. | Bound to the old key. |
| `replace-site` | The card also sets the administrator and the ports. | They are shown, and it is bound to the old machine and administrator. |
| `cancel-replacement` | It ended a later replacement. | Bound to the pending machine. |
| A founding | New addresses reset the table of delays. | That is shown. |
| The others | Nothing: each sets just what it names. | |

**Options.** An order that says "keep the TTL" would show approvers no number, and would not help at level 6. Checks written again in the command would drift from execution.
So each site runs the order on a copy of its state, and `propose` believes what f + 1 say alike. The replies are not signed. A forged one can refuse a proposal, or put a wrong TTL before the approvers.
At level 7 the order then fails, since it carries what it replaces. That is a typed value and not the text shown, since text may differ between releases. The decoder refuses a condition inside a condition, which could overflow its stack.

A move is not bound to the name's records. A registrar could otherwise dodge a seizure by changing them.

**Tests.** `ledger/tests/main/previews.rs`, and `a_proposal_keeps_what_it_leaves_out_and_is_refused_if_it_could_not_take_effect`.

**Cost.** `propose` waits 3 s for a silent site, twice if it keeps an option. Without sites it needs `--ttl`. An order that depends on one that is not submitted yet needs `--unchecked`, and is bound to nothing, like every order at level 6.

## Attempts to break the fix

They were made by someone who did not write it.

- Without `--ttl`, the SOA and an address whose name was typed in upper case kept their TTLs.
- A proposal with unloadable data was shown as one that the log would refuse, without its records, and level 6 would have signed them. See [bug 375](bug-375-unloadable-records.md).
- Only the deletion of NS records said that the name stays the registry's. Now every deletion does.
- For bug 387: a move to an unknown registrar, a card that is in use, a TTL of 4,000,000,000 and an unknown level are refused at `propose`. `raise-level` to the present level is refused only at `submit`, and changes nothing.
