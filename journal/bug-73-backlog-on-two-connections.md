# Bug 73: one backlog on a link's two connections had an honest site shunned

**How it showed.** It was found by reading the fix of [bug 22](bug-22-packet-loss.md), and then in the test below. It was not seen on processes.

**Cause.** A link that is held back by its budget for a second is closed, and its backlog goes with it. Only a peer that does so again is shunned. But only the
connection that read the last message was closed. What had piled up on the other then passed for a relapse, so an honest site behind a slow path could be
suspected, and not read for 10 s. Beside two hostile sites that stops updates for as long.

**Fix.** When one connection is closed for its budget, the other ends before its next read, unless it was made since (`metered.rs`).

**Test.** `a_backlog_on_both_connections_costs_one_link_and_no_suspicion_and_a_second_one_does` fails without the fix.

**Cost.** Both connections are then dialled again. No format or protocol has changed.
