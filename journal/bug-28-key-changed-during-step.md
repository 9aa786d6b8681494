# Bug 28: a key that was changed during a step forward was refused for hours

**How it showed.** `change-key` was executed while the clocks were 12 hours ahead. The new key's updates then got a final NOTAUTH for 12 hours (`key-during-step.py`).

**The cause.** A new key started 10 s after the later of the log's date and the expected date.

**The fix.** It starts 10 s after the [settled date](bug-27-expired-takes-effect.md#the-rule). One function gives both that start and the limit below which
the replicas refuse an unknown key. The expected date would not do, since it gains 225 s in each hour of a step.

**The test.** `a_key_that_is_changed_during_a_step_forward_works_as_soon_as_any`. It failed without the fix. `key-during-step.py` now ends with "the new key works".

**The cost.** For a week after a power cut, a wrong key gets SERVFAIL and no refusal, since an order could still admit it. Before, that lasted sixteen times the cut.

## An attempt to break it

An independent reviewer read the fix, and found that the start of a new key and the limit for refusing unknown ones cannot part. But both follow the reckoned date, which two leaders could put
ahead ([bug 65](bug-65-time-counted-twice.md), fixed). A second one found that a key which is changed under a confirmed date that is ahead still had valid updates refused as older than it. They now get SERVFAIL
(`a_key_that_is_changed_under_a_date_ahead_has_no_valid_update_refused`). The start and the limit did part at `take-date-back`, which was [bug 98](bug-98-refused-under-a-date-ahead.md).
