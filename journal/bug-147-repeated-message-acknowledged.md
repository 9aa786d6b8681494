# Bug 147: a guard acknowledged an update that it did not make

**How it showed.** It was found in an attempt to break the fix of [bug 31](bug-31-own-order.md), which caused it. A local client that uses one message ID sends, on one TCP connection and without waiting,
an addition, the deletion of that record, and the addition again. All three got NOERROR, and the record was gone.

**Cause.** A repeated message shares the first one's outcome unless the guard has since signed another update of its names. The deletion was held back, and so was not yet signed.

**Fix.** A message that repeats an open one gets SERVFAIL if another update has come between them on that connection.

**Test.** client: `a_repeated_message_does_not_share_the_outcome_of_one_from_before_a_held_update`, which was seen to fail without the fix.

**Cost.** A client that retransmits on a TCP connection, behind later updates, gets SERVFAIL for the copy. The original still gets its outcome.
