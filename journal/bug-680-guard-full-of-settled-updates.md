# Bug 680: after 100,000 updates an idle guard refused all others

**Found by** a model that tested the clients.

**How it showed.** After a bulk change with TSIG, every update got "too many updates are waiting", though none was.

**Cause.** Settled updates kept their part of the guard's 128 MiB until they expired.

**Fix.** A guard whose memory is full forgets the older half. A copy of a forgotten message is treated as after a restart: with TSIG it makes the same update, and without it gets SERVFAIL.

**Test.** `settled_updates_make_room_for_new_ones_and_are_still_not_repeated`.
