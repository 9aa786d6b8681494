# Bug 2072: a stream of callers used up a replica's descriptors

**Found by** a model that measured overloads.

**How it showed.** Four sites with one core each were offered 38,000 updates a second by 3,000 registrars. A replica logged "Too many open files", although it may have only 6,500 connections and 10,000 files. In three of four such runs a replica stopped or no longer listened. Its log was not kept in those, so the missing descriptors are only the likely cause of that.

**Cause.** A client dials again when a site has been silent for 1.5 s, and a site that is so far behind is silent on all connections. Each call then closed another connection, but only by asking the runtime to drop its task. Nothing made the accepting wait for that, so closed connections kept their descriptors by the thousand.

**Fix.** Nothing is accepted while 32 connections are yet to be dropped (`listener/mod.rs`). After a time-out a client also gives its next connection 4 s for a first sign of life (`client/src/link.rs`).

**Cost.** If that next connection is dead too, it is given up after 4 s and not 1.5 s.

**Test.** server: `callers_wait_while_many_connections_are_yet_to_be_closed`. The same load then ran with no such warning, and all replicas stayed up. The client's pause has no test and no figure of its own.
