# Bug 11: a saved update got a valid receipt that said "refused"

**How it showed.** A registrar's key was changed while the clocks were ten minutes back. Three honest sites then signed NOTAUTH for an update that
they had saved and forgotten (`refusal-of-saved-update.py`). A leader that dated the order's block 9 s back could do the same.

**The cause.** The replay floor is the only trace of a forgotten outcome, and a change of key lowered it to the log's date.

**The fix.** Each registrar has a floor for all its keys, which never goes down, beside that of its present key. No update that an earlier key
has signed is refused below that floor. The present key's floor comes down only to the
[settled date](bug-27-expired-takes-effect.md#the-rule), and not at all for a key that the registrar has had before.

**The tests.** `a_key_that_is_changed_under_a_wrong_date_turns_no_saved_update_into_a_refusal` in the mempool, which also changes the key after
`take-date-back`, and `a_leader_that_backdates_a_change_of_key_by_nine_seconds_leaves_a_trace_of_each_saved_update` in the ledger. Both failed without the fix.
`refusal-of-saved-update.py` now ends with "the saved update has no receipt of a refusal", once its wait for "expired" is changed to expect SERVFAIL.

**The cost.** The floors have another format. An update below a floor gets SERVFAIL.

## An attempt to break it

An independent reviewer read the floors against keys that are changed and changed back, steps both ways, and `take-date-back`, and found no second verdict and no second execution. A second one found that a saved update which had been forgotten was in the end refused as expired. [That refusal is gone](bug-26-valid-update-refused.md).
The opposite, a refused update that is saved later, was [bug 98](bug-98-refused-under-a-date-ahead.md).
