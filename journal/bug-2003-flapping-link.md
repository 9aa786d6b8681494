# Bug 2003: a link that flaps beside two dead sites is relayed after 5 s

**Open.** A model that wrote none of the code found it on real processes.

**How it showed.** Two sites were dead, and one link between the others failed seven times for 6 s, with 3 s between. One end refused the newest saved name for 0, 0.7, 1.2, 2.3, 4.3, 5.3 and 5.2 s. Updates stayed under 0.8 s.

**Cause.** A link's patience doubles each time that it runs out, and is reset only after 30 s without that (`net/watchdog.rs`). A relay is asked for only once the direct connection is closed.

**Fix to try.** Ask for a relay after the shortest patience, whether or not the connection is then closed.

**Test.** `known_bug_2003_a_link_that_flaps_beside_two_dead_sites_is_relayed_as_soon_as_at_first`, in the simulator.
