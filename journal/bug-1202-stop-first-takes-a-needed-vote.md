# Bugs 1202 and 1203: `stop_first` took a replica that the cluster needed

**Found by** a model that checked a record of clients' requests.

**How it showed.** Beside two sites that were down, updates stopped for 7 s at each other site's turn. Three survivors went dark for as long (1202).
An outage that began during a long cold recovery left the zone dark until `site confirm-disk` (1203).

**Cause.** To stop first is to suspend the replica, but it followed neither rule of a suspension. It asked no scout, and did not end when the log stood still. After a minute down, the replica counted as having been away.

**Fix.** A routine turn begins its candidate only when the vote is spare or missed, or once the overdue replica has been restarted. The old replica returns when the log stands still. A scout watches from the start.

The model then found a hostile candidate that stayed for two periods, since [a turn that falls into a recovery is left out](bug-612-sites-stop-together.md). If the recovery is overdue, such a turn now restarts a candidate that has the zone.

**Cost.** A turn takes about 2 s longer. A thief that starves the scout, or has two silent sites beside it, stays until the recovery is overdue, as it does without `stop_first` (B18).
After a standstill both processes run, as after any setback, and the machine may lack the memory. An operator's `site recover` still takes the vote at once.

**Tests.** warden: `without_memory_for_two_a_turn_takes_no_needed_vote_until_it_is_overdue` and `without_memory_for_two_the_old_replica_returns_when_the_log_stands_still`.

This fix at first brought bug 612 back, as [bug 1330](bug-1330-waiting-turns-stop-together.md).
