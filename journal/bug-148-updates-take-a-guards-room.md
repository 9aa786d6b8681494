# Bug 148: a stranger's updates ended a guard's answers, and took ever more connections

**How it showed.** It was found in an attempt to break the fix of [bug 45](bug-45-strangers-at-a-guard.md), and shown on servers with set views. The stranger replays one genuine update, so that its address gets connections of its own.

- It then sends 512 large updates that get no verdict, as one does that is dated ahead. For 8 s the guard gave SERVFAIL to every query over UDP. A registrar could do the same with genuine updates while none are saved.
- Or it sends one such update, a forgery, and the replay again. Each round left one more connection open to every site, for 8 s. They come from the address of the guard's queries, and count against its share.

**Cause.** Updates wait for seconds, in the places that queries need. An address's own connections bounded the number of its updates, and not their size. A forgery took those connections from the address while they were still in use, and they no longer counted.

**Fix.** Updates have places of their own. An address can keep 256 KiB waiting on its connections and a registrar 2 MiB, so strangers can fill only three eighths of those places. Connections count for as long as they are in use.

**Tests.** client: `updates_that_wait_take_no_room_from_queries_or_from_another_address` and `a_stranger_cannot_make_a_guard_open_ever_more_connections`. Both were seen to fail without the fix.

**Cost.** Up to 16 MiB more of messages for each worker. A sender of large updates has fewer under way at a guard: 128 of 16 kB, or 16 if the guard lacks its key.
