# Bug 97: a start right after a crash found its own port in use

**How it showed.** On very busy cores, `any_five_that_return_from_a_total_crash_hold_every_saved_update` failed once: `septet site start` said "Address already in use", just after that site's replica had been killed. The site stayed down.

**Cause.** This comes from reading. While no replica is coming, the warden closes its listeners. The threads that accept connections have copies, and it waits only 50 ms for them to end.

**Fix.** For 2 s after it has closed its listeners, the warden repeats a bind that fails. That costs nothing otherwise.

**Test.** warden: `a_listener_that_a_slow_thread_still_holds_does_not_fail_a_start` failed without the repeats. It plays the slow thread. The first failure has not been seen again, with or without the fix.

## An attempt to break it

Another model killed a real replica and started it again 89 times, with its warden on one core beside twelve busy loops. In half of the rounds 700 connections waited for the replica,
and in a fifth the warden was paused for 2.1 s just after the kill. Every start worked. That run was not repeated without the fix.
