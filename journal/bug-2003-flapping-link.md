# Bug 2003: a link that flapped beside two dead sites was relayed after 5 s

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** Two sites were dead, and one link between the others failed seven times for 6 s, with 3 s between. One end refused the newest saved name for 0, 0.7, 1.2, 2.3, 4.3, 5.3 and 5.2 s. Updates stayed under 0.8 s.

**Cause.** A link's patience doubles each time that it runs out, and is reset only after 30 s without that (`net/watchdog.rs`). A relay was asked for only once the direct connection was closed.

**Fix.** [Spare connections](spare-connections.md) are dialled while the old one is open, and relayed ones stand ready after a cut. In the same scene no query is refused, and the slowest update takes 0.48 s.

**Test.** `a_link_that_flaps_beside_two_dead_sites_is_relayed_as_soon_as_at_first`, in the simulator.
