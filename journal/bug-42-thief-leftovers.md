# Bug 42: what a thief leaves outlasts it

It has four parts, which were found by reading. Three are fixed, and one cannot be.

**Folders with a forged stamp: fixed.** A warden that restarted before it had deleted a replica's folders took them for an administrator's backup if the stamp named another number. The replica writes that stamp. The warden now gives each data folder
its number as an extended attribute, which the sandbox lets no replica set. A folder that was moved aside has another name than that, and is still kept.
septet: `a_forged_stamp_does_not_keep_a_replicas_folders_across_a_restart_of_its_warden` fails at `91a8ce8`.

**A foreign ticket while the warden is down: fixed.** A new warden had to assume that its predecessor had signed any ticket under a candidate's number. Before a ticket leaves, the warden now notes its identity in an extended attribute of the candidate's
secrets, and flushes it. septet: `a_foreign_ticket_under_the_number_of_an_earlier_wardens_candidate_raises_the_alarm` fails at `91a8ce8`.

The cost is two more flushes in each recovery. On a file system without extended attributes both parts remain.

**A lock on a network token: fixed.** A replica could call any TCP port, and so lock a token with wrong PINs. At a site that has a token, Landlock now lets it call only the peer ports of the sites, and a scout is limited so everywhere.
On some kernels TCP Fast Open connects without asking Landlock, so the filter of system calls refuses `MSG_FASTOPEN`. A sandbox cannot be widened. So a replica now shows its warden a pending machine too, and if that has new ports, the warden begins a recovery.
warden: `a_replica_cannot_call_a_token_on_the_network` failed as a known bug at `53f28cc`. On Linux 7.3 it also passes without the filter of `MSG_FASTOPEN`, so septet's `a_replica_makes_no_call_...` tests that filter itself. lab: `a_site_with_a_token_lets_its_replica_call_only_peers_and_follows_one_that_moves`.

The cost is one recovery at each such site when a peer moves to other ports, and the move may wait for it. Those recoveries come at once, so sites with `stop_first` are down together. `septet replica` has the new option `--calls`, so such a site can pin no older release. Landlock knows no addresses, so a token must not listen on a peer port's number.

**The key to a share that was dealt to a cancelled machine that is down: cannot be fixed.** A new machine must be able to open its dealings from the log and its own disk alone, or it could not take over after a crash. A cancellation changes neither: the
dealings are public, and a machine that is down erases nothing. Refusing to cancel once dealings are out would not help, since a resharing also times out, and leaves the same dealings.
The share is of a resharing that never came into force, so it combines with no share of any key period, and the machine counts as its site only in that resharing.
`known_bug_42_a_cancelled_machine_that_is_down_can_open_what_was_dealt_to_it` shows it.

## An attempt to break it

An independent reviewer looked, by reading, for a way to set or shed the attributes from inside the sandbox. It has no call that sets one, and a replica cannot make its own folder anew.
Another read the limit on calls, and found no way round it. A thief that shows old rosters opens only ports that the operators had approved. The calls back for [gateways](bug-53-addresses.md) go to transfer ports on cards, which are allowed.
