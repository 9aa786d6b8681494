# Bug 122: a registrar's updates waited behind one that it had sent again

**How it showed.** In the promise check, on the map with two sites down: 19 of 17,718 updates took 2.0 to 2.5 s. About 400 were passed by later ones, in runs of one registrar. At `53f28cc` that happened only around one moment of the run.
It also brought [bug 56](bug-56-race-losers-had-no-verdict.md) back: in a race of 48 registrars, attempts took up to 17 s, and the racers' other updates 16 s.

**Cause.** [Bug 31](bug-31-own-order.md)'s fix was to leave out updates that ask for signed verdicts. But the server wraps the replica, and the wrapper kept the default of the method that says so.
So all updates were held back by their names. An old one that was sent again waited for the newest of its name, and the rest of the connection waited behind it.

**Fix.** The wrapper passes the question on, and a lint makes it implement every method. An update that has its outcome is not held back either, since it can pass nothing.

**Tests.** `an_update_that_is_decided_or_sent_to_all_sites_waits_for_none_and_holds_none_up` goes through the whole server, and failed with the wrapper's default.
`only_an_open_update_that_comes_to_this_site_alone_may_be_held_back` is for the replica's answer.

A smaller race on real processes, of eight registrars at 25 ms on three cores, was run once on each side of the fix. Its slowest attempt took 16.3 s before and 1.0 s after, when all of the check's promises held.
The two cases that showed it were then run again, once each on a new seed. The slowest of 89,400 attempts took 0.57 s. On the map no update was passed, and the slowest took 1.97 s. That run had refused queries, which this fix does not explain.

**Cost.** None.
