# Bug 155: a thief that kept its socket locked stopped its warden

**How it showed.** A replica that was broken into made its UDP socket's send buffer small, and filled it with datagrams for a neighbour that does not answer. It then sent with `MSG_MORE`, and so slept with the socket's lock.
At the next handover the warden hung. The thief was never ended and kept the site's port. A candidate could do the same to the sockets that it was about to get.

The kernel drops such datagrams after 3 s, but more threads can wait to fill the buffer again. With 300 threads and the kernel's default settings, a script held a `setsockopt` of another process up for 29 s, which was until it ended by itself.

**Cause.** The warden steers and binds sockets that a running replica has too, on its one deciding thread. Each of those calls waits for the socket's lock. The hole is as old as [those sockets](sockets.md).

**Fix.** If the calls take 5 s, another thread kills the old replica, which was about to be ended anyway. After 5 s more it kills the new one, which is then started again with new sockets. That does not depend on how the lock is held.

**Tests.** septet: `a_replica_that_keeps_its_socket_locked_does_not_hold_its_warden_up` and `a_candidate_that_...` were seen to fail without the fix. They run only as root, and use a kernel that waits long for a neighbour in place of the many threads.

**Cost.** Two short-lived threads at each handover. A thief can still delay one by 5 s, or by 10 s from the candidate.

**An attempt to break it.** A shortage of threads defeated it: [bug 188](bug-188-no-thread-to-watch.md). Reading found no call on a shared socket outside the watched ones that takes its lock, and no way to keep the lock after being killed.
