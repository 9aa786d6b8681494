# Bug 1013: a survivor whose replica was kept down darkens an outage (open)

**Found by** a model that tested the fixes of the warden.

**How it showed.** A warden kept its replica down, since the disk was too small for a recovery. Over a minute later four sites crashed, and the other three refused all queries until `site confirm-disk`.

**Cause.** The fixes of 41 and 647 meet. A replica judges its site's absence by its own file (`process/presence.rs`), which stands still while it is kept down.

**Fix.** None yet. The warden knows since when it has been awake.

**Test.** None yet.
