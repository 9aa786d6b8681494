# Bug 188: a thief that took all threads could again stop its warden

**How it showed.** It was found in an attempt to break the fix of [bug 155](bug-155-locked-socket.md), and shown on that fix's function alone, with a filter that refuses new threads. Nothing bounds the threads of a replica at a site that runs as root.
If it has taken them all at a handover, and keeps its socket locked, the warden waits for good and the thief stays.

**Cause.** The warden made its calls even if the thread that watches them could not be started.

**Fix.** It then kills both replicas before it makes the calls. The new one is started again.

**Test.** warden: `a_replica_that_has_taken_all_threads_does_not_hold_its_warden_up`, which was seen to fail without the fix.

**Cost.** A handover on a machine that is out of threads restarts the new replica. It did before, since the warden also needs threads to pass connections on.

**An attempt to break it,** by reading only, found nothing.

**Tried against the fix, by running.** On real processes, `strace` refused a warden all threads from the first, the second and so on up to the twelfth that it asked for in a recovery. It never hung, and in seven runs it killed the replicas as above.
But in eleven it then ended with a panic, at another thread that it could not start. Its replicas end with it, which frees their threads, and the site served again each time that the warden was restarted, as the service does after 2 s.
That is left as it is: it takes a site that runs as root, and it ends the thief's process. A warden that went on without those threads could start no candidate, and the thief would stay.
