# Bug 42: what a thief leaves outlasts it

It has four parts, which were found by reading. Two are fixed.

**Folders with a forged stamp: fixed.** A warden that restarted before it had deleted a replica's folders took them for an administrator's backup if the stamp named another number. The replica writes that stamp. The warden now gives each data folder
its number as an extended attribute, which the sandbox lets no replica set. A folder that was moved aside has another name than that, and is still kept.
septet: `a_forged_stamp_does_not_keep_a_replicas_folders_across_a_restart_of_its_warden` fails at `91a8ce8`.

**A foreign ticket while the warden is down: fixed.** A new warden had to assume that its predecessor had signed any ticket under a candidate's number. Before a ticket leaves, the warden now notes its identity in an extended attribute of the candidate's
secrets, and flushes it. septet: `a_foreign_ticket_under_the_number_of_an_earlier_wardens_candidate_raises_the_alarm` fails at `91a8ce8`.

The cost is two more flushes in each recovery. On a file system without extended attributes both parts remain.

**A lock on a network token: not reached.** A replica can call any TCP port. Landlock could limit that to the peers' ports, but those change while it runs, when a site moves. A token that asks for a client certificate is safe.
`known_bug_42_a_replica_can_call_a_token_on_the_network` shows it.

**The key to a share that was dealt to a cancelled machine that is down: cannot be fixed.** A machine that is down erases nothing, and the dealings are on the log. The share is of a resharing that never came into force.
`known_bug_42_a_cancelled_machine_that_is_down_can_open_what_was_dealt_to_it` shows it.

## An attempt to break it

An independent reviewer looked, by reading, for a way to set or shed the attributes from inside the sandbox. It has no call that sets one, and a replica cannot make its own folder anew.
