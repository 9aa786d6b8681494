# Bug 12: a guard acknowledged an update that it never passed on

**How it showed.** A client on one TCP connection created a delegation, deleted it, and created it again under the same message ID. All three got NOERROR, and the name did not exist.

**Cause.** For two minutes the guard took the same bytes from the same port for a retransmission, whatever had happened in between.

**Fix.** A TCP connection that has brought the verdict has no retransmission to come, so the message is then forgotten. A port that has used the ID for another message is done with the first.
What remains cannot be told apart: a repeated message, one of whose names a later update through this guard has named. That gets SERVFAIL with the reason, and is neither signed nor acknowledged.

A datagram with the same bytes, ID and port is still a retransmission if this guard has signed nothing for those names since, even if they were changed in another way. A guard that restarts still takes
the retransmission of an unsigned update for a new one. TSIG and SIG(0) have no such gap.

**Tests.** client: `a_message_id_that_is_used_again_makes_a_new_update` and `a_datagram_that_may_be_a_retransmission_or_not_is_neither_signed_nor_acknowledged`. Both failed before the fix.

**Reproducer.** In `guard-repeat.py` all sites now answer NOERROR for the name.

**Cost.** A true retransmission gets SERVFAIL, and not its outcome, if a later update has overtaken it at one of its names.
