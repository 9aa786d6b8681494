# Bug: plain hosts were denied behind the queue of glue, even after a saved change

**Found by** a model that wrote none of the code, in the [fix of H2](bug-h2-holds-of-look-alikes.md).

**How it showed.** 20 look-alikes with deep hosts filled the queue. Ten plain ones were held later, and an update of their hosts' addresses was saved. 5 s later all ten hosts got NXDOMAIN.

**Cause.** The queue was in hash order, and had used up the one allowance. An update left a queued host out of the zone even if it changed that host, and had paid for it.

**Fix.** A write that changes a queued host's addresses serves that host in the same version. The queue sorts by the number of labels.
Batches no longer draw on the allowance, so a later hold finds it full, and spends it on the plainest hosts.

**Cost.** None measured.

**What remains.** A host in use that is still queued is denied until its turn. That takes holds of more than 512 labels within 250 ms, or a queue of hosts that are no deeper than it.
`known_bug_the_hosts_of_a_costly_hold_are_denied_until_their_turn` shows it.

**Test.** `a_plain_host_does_not_wait_behind_deep_ones` and `a_saved_change_of_a_queued_host_is_served_at_once`.
