# Bug 110: a connection that a thief left behind stopped its warden

**How it showed.** A replica that was broken into peeked at a connection that waited for it, set `SO_LINGER` to a day, and wrote until the buffer was full. The client was its accomplice, and read nothing.
When the warden next ended that replica, its one deciding thread hung, and `septet site stop` got no answer. The site stayed down. A thief that also closes its end of the hatch should hang the warden before it is killed, and so stay. That variant was only read.

**Cause.** The fix of [bug 50](bug-50-full-disk-turn.md) made the warden keep the replica's end of the hatch. So the warden became the last to close the connections in it, and such a close waits until the data is taken. A process that ends does not wait.
The thread that passes connections on could be caught in the same way, by a race.

**Fix.** The sandbox refuses `SO_LINGER`, and `TCP_ULP`, since the kernel's TLS also sends when it closes. A correct replica used the first only to reset its peers' connections. Those that it accepts now inherit that from their listener,
which is made before the sandbox, and it disconnects the links and transfers that it has dialled. Its other calls are short, and the site that is called resets them.

**Tests.** septet: `a_connection_that_a_replica_leaves_in_its_hatch_does_not_hold_its_warden_up` and `a_replica_makes_no_call_that_outlasts_it_...` were seen to fail while `SO_LINGER` was allowed. The first runs only as root.
replica: `a_connection_that_either_end_closes_is_reset` holds the behaviour that was to stay.

**Cost.** A dialled connection takes two descriptors, and is closed without a reset if its process is killed. A pinned release from before this fix brings its own filter, and so has the hole.

## An attempt to break it

On real processes, a reviewer set each option that changes what a hatch delivers (credentials, labels, time stamps, process descriptors, no descriptors), and also shut a hatch and filled one, before the replica was killed.
Each time the next process answered, and nothing could be sent back. Over eleven such kills and four recoveries, neither the warden nor a peer kept one more socket or pipe. The UDP sockets had [a hole of the same kind](bug-155-locked-socket.md).
