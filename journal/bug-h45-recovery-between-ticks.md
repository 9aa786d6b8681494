# H45: a recovery between two ticks sent secondaries the whole zone

**Found by** a model that wrote none of the code, which ran BIND and Knot behind a cluster with a serial period of 60 s.

**How it showed.** After a recovery 40 s past a tick, a secondary with the present serial got the next one as a whole zone.

**Cause.** A running replica ages a serial from when the next one began. A starting one, which replays its journal, aged it from its own tick, and kept none of over 30 s.

**Fix.** The replay uses the running replica's rule. It holds the last tick and the steps after it back, until the next tick or the journal's end shows whether that one is wanted.

**What lost.** Verifying the state at every old tick would have given up the batches that make a start fast. Adding the period to the 30 s would have missed an idle zone.

**Cost.** At a site with `notify`, a start verifies one more state, and one more for each old serial that lasted for over 8,192 changes.

**Test.** `a_start_keeps_the_last_serial_whatever_its_age`.

## What remains

Bug 2251: a tick from before the site's last image is in no journal, so a new replica cannot have its version. This is known from the code.
