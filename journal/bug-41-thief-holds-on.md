# Bug 41: a thief holds up its own replacement

It has six parts, which were found by reading. Five are fixed, and one is [narrowed](#the-bar).

**A disk of the advised size had no reserve: fixed.** A share was taken only if eight times as much was free, and docs/deploy.md advises five times the state. So one break-in could fill the disk for good. The first share is
now taken if twice as much is free. septet: `a_replica_that_fills_a_disk_of_100_mb_is_replaced_all_the_same` fails at `91a8ce8`. The cost is that on a small disk up to half of the free room is set aside. ZFS still sets none aside.

**A blinded scout: fixed.** A thief that used up the machine's local ports or its memory made the site look cut off, and a site that is cut off keeps its replica. But the two can be told apart. In an outage a scout runs, and
its calls leave the machine and get no answer. Under such a thief it does not run, or its calls fail at once with `EADDRNOTAVAIL` or `ENOBUFS`. So the burden of proof is now on the site: if its recovery is overdue and no scout can work, both processes
stay down until one has seen the log move or stand still. That *quarantine* lasts 120 s at most, since the ports of a dead process come free within a minute.
While its calls fail, a scout reports a standstill only if two sites have shown the same seal at every call for 5 s. A thief cannot feign that by hiding sites, and the survivors of an outage have their replica back after those 5 s.

warden: `a_replica_that_blinds_the_scout_is_kept_down` failed as a known bug at `53f28cc`. `neither_process_runs_until_...` and septet's `a_scout_tells_a_machine_without_local_ports_from_a_site_that_is_cut_off` are new.
On four sites with a period of 60 s, we took all local ports away while the first incarnation ran and for a minute after. At `53f28cc` it was still there after 300 s, and now it is replaced after 160 s, in one run each.
The model has such a thief, and finds the mutant `tolerates-blind-scout`. The cost is that a machine which lacks ports or memory for an innocent reason is silent for up to 120 s, and a load of the zone, each time that its recovery is overdue.
A flood from outside cuts the site off, and no warden can mend that.

**Spinning threads: fixed.** They slow the warden by their number for each core, and only the shipped unit bounded that. A replica can now start 512 for each core, or 2,048 if that is more, whatever the machine allows. A correct one has about 40.
[We have measured](blind-scouts.md#what-is-left) 4,000 on one core. warden: `a_replica_cannot_spin_in_any_number_of_threads` failed as a known bug at `53f28cc`. The kernel counts all threads of the user against that limit, so a site should have a user
of its own. It does not bind root, of which `site check` warns.

**A token that times out: fixed.** A warden ignored its scout while its token failed, since no other candidate would get a ticket either. But a thief that takes all cores can make the token time out. Only a token that fails within a second is now an excuse.
This was not played on processes. warden: `a_token_that_times_out_keeps_no_replica_in_place` tests the rule alone. The cost is one suspension in each period at a site whose token hangs.

**Eight periods for a process that never loads: fixed.** The time limit doubles so that a slow transfer can end, and the old replica gained as much. It is now restarted after each period while five other sites show new seals. warden:
`a_replica_that_never_loads_is_restarted_after_each_period` failed as a known bug at `53f28cc`. A clean candidate that is broken into, and never loads, still gets up to eight periods. It holds no share, and SECURITY.md states that bound.

**Hostile candidates with tickets: narrowed.** Each keeps the room that it was lent, so the reserve runs out after three, or after one on a disk of the advised size.
We worked through three cures, and built none.

| Cure | Why it fails |
|---|---|
| Park any number, and delete the data of the oldest | That would pass the test. But a candidate can free its room while the old replica runs, which then takes it, or it can hide it among its secrets |
| Have the scout present the ticket, so that all earlier incarnations become needless | The thief first moves all room into the newest one, which is then in force |
| Delete whatever exceeds the size of a correct incarnation, or the last candidate as a whole | That works, but on a wrong bound or a scout's word it deletes the votes or the share of an incarnation that may be in force. With a common cause it would do so at all sites |

The last trades a hole for lost data, and the hole needs a thief who can break into each clean process anyway. A quota of the file system for each incarnation would close it, but needs root.

## An attempt to break it

An independent reviewer kept a replica in place with two silent sites, which is [bug 69](bug-69-silent-sites.md). The reviewer also found three mended tests as strict as before: that of the filled share, the search of a replica's memory,
and that of a withdrawal. A second reviewer played the scene without local ports again, and the replica was replaced after 157 s. That reviewer read the quarantine and the three fixes after it,
and found no way for a peer to begin a quarantine. But one peer could mislead the scouts in other ways, which is [bug 113](bug-113-scouts-believed-one-site.md).

## The bar

A model that reviewed the open bugs saw that all three cures try to make the recovery end. But a warden that must not delete a folder need not run it.

When a recovery has been overdue three times while five other sites sealed, the old replica stays down. So does a candidate that cannot be parked. Clean candidates go on, and the bar is lifted when the log stands still, or by `site start`.
The rule asks for no cause. One that went by `warden/forked` or by the reserve would depend on what the thief reports or frees. So it also covers [bug 111](bug-111-replayed-fork.md), [bug 236](bug-236-thief-in-a-candidate-feigns-a-fork.md) and a full disk on ZFS.

warden: `a_thief_in_three_candidates_with_tickets_keeps_no_process` and `a_replica_whose_folder_holds_up_every_candidate_runs_only_when_the_log_stands`. Two more test its end and its limit. No thief was played on processes, and neither the model nor the simulator has the bar yet.

**Cost.** A site whose recoveries keep failing for an innocent cause, such as a small disk or a closed port, stops serving after about 25 minutes. It returns unaided when the cause ends, unless three candidates have had tickets. If its vote is needed meanwhile, updates wait 5 s and a load of the zone.

**What remains.** The thief keeps its replica for those three rounds, and the site stays a fault until its administrator acts, as `known_bug_41_three_hostile_candidates_with_tickets_hold_a_recovery_up` shows. A restart of the warden begins the count anew.
