# Bug 670: `--parallel` sent new updates after Ctrl-C

**Found by** a model that tested leads from reading.

**How it showed.** In an overload, 1,100 updates first left the client after SIGINT, for up to 36 s. All were saved.

**Cause.** An update looked at the stop when its turn came, and then waited for room at the sites. The stop after an unknown outcome had the same gap.

**Fix.** The stop ends that wait, and the update counts as not sent.

**Test.** `an_update_that_waits_for_room_at_the_sites_is_not_sent_after_a_stop`.
