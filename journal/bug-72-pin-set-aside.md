# Bug 72: a taken port set the pinned executable aside

**How it showed.** The lab's test `an_upgrade_is_a_new_pin_...` failed once on busy cores. A warden was killed and started again, and its site then ran the warden's own executable
in place of the pinned one, with the problem `release-rejected`. So a crash could undo an upgrade.

**Cause.** The killed warden's replica still held its peer ports, and the new replica ended before its first report. A warden takes that for an executable that cannot read its settings.

**Fix.** A replica that cannot bind its ports reports first that it has read its settings. It is then restarted like any other that has failed.

**Test.** septet: `a_peer_port_that_is_still_taken_does_not_set_the_pinned_executable_aside` fails without the fix.

**Cost.** None.

## An attempt to break it

A reviewer who had not written the fix read all that a replica does before its first report, for something that a thief's leftovers could make fail: its sockets, its limits, and the sandbox's rules for the other data folders. None was found.
A missing `images` or `steps`, or a plain file in its place, is passed over, and the thief's threads and descriptors end with its warden.
