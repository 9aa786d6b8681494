# Bug 12: a guard acknowledged an update that it never passed on

**How it showed.** A client on one TCP connection created a delegation, deleted it, and created it again under the same message ID. All three got NOERROR, and the name did not exist.

**Cause.** For two minutes the guard took the same bytes from the same port for a retransmission, whatever had happened in between.

**Fix.** A TCP connection that has brought the verdict has no retransmission to come, so the message is then forgotten. A port that has used the ID for another message is done with the first.
What remains cannot be told apart: a repeated message, one of whose names a later update through this guard has named. That gets SERVFAIL with the reason, and is neither signed nor acknowledged.

**Tests.** client: `a_message_id_that_is_used_again_makes_a_new_update` and `a_datagram_that_may_be_a_retransmission_or_not_is_neither_signed_nor_acknowledged`. Both failed before the fix.

**Reproducer.** In `guard-repeat.py` all sites now answer NOERROR for the name.

**Cost.** A true retransmission gets SERVFAIL, and not its outcome, if a later update has overtaken it at one of its names.

## An attempt to break it

An independent reviewer broke it in three ways, all for messages with neither TSIG nor SIG(0). A repeated datagram got the old NOERROR though its name had been changed in another way.
A second try from another port was signed again if the first had been settled meanwhile. So was a retransmission to a guard that had restarted.

The rule is now simpler. A repeated message shares an outcome only while that is open. It is signed again only for a port that has shown that it is done with the first, and otherwise gets SERVFAIL.
The guard writes each hash to a file before it sends the update, and reads those of the last minutes when it starts.

The tests are `a_second_try_from_another_port_is_not_a_second_update`, `a_retransmission_to_a_guard_that_has_restarted_is_not_a_second_update` and the third row of
`a_datagram_that_may_be_a_retransmission_or_not_is_neither_signed_nor_acknowledged`, which all fail without the change. That row and the lab's `a_retransmission_is_not_a_second_update` pinned the false NOERROR.
Both still check that nothing is applied twice, and `a_retransmission_shares_an_outcome_that_is_still_open` checks that a true retransmission gets its verdict.

It costs a SERVFAIL where a verdict was lost on loopback, and where a client sends the same bytes under the same ID again within two minutes, as `nsupdate` does by a chance of one in 65,536 for each pair.
A guard that cannot write to its state folder signs no such message.
