# Bug 2215: a restart beside two dead sites and a relayed link stops all updates

**Open.** A model that wrote none of the code found it on real processes, with and without [spare connections](spare-connections.md). No answer was wrong.

**How it shows.** Two sites are down, and a third site relays the link between two others. If a replica at either end restarts, it never votes, and no update is saved until the link is repaired.
A recovery at either end does not finish, so a cut of 10 to 20 minutes is enough.

**Cause.** Only links are relayed, and marks go by the transfer port. A replica that starts votes only when a quorum has answered its mark, and it makes no link to a peer that has not.

**Left to try.** Carrying the exchange of marks through the relay's tunnel. That exchange guards against restored disks, so it needs its own tests under restores.

**Test.** `known_bug_2215_a_site_recovers_beside_two_dead_sites_and_a_relayed_link` shows the recovery.
