# The warden as a state machine that keeps no record

## The problem

With nothing but `kill -9` and restarts, two outages in a row made all seven wardens erase the zone and the key. The first
outage gave every site a ticket. In the second, each warden gave its candidate up for taking too long, and freed that
candidate's copy of the zone. Then the log named those candidates, and each warden erased everything else in their favour.

Three more faults had the same root. One second of full disks during a handover stopped updates for ten minutes, because a
candidate that had failed once was given up, and the timer that would have revived it was put off. A backup that was
unpacked over the sites took one number in `warden/incarnation` back, and stalled the cluster with all its data there. And a
long outage restarted the surviving replicas, which then did not answer.

We had not found them because none of that code had ever run in a test of more than one site. The failure paths had no unit
test, and the simulator had a second, simpler warden that "never gives up a candidate, since no run lasts that long".

## The options

| Option | For | Against |
|---|---|---|
| Patch the three paths: move the versions to a revived candidate, and revive it at once | About 40 lines | Deletion stays in four places, and the second patch alone makes the loss likelier |
| Never give up a candidate that has a ticket | Two incarnations at most, and no revival | A candidate that crashes on its own files, beside an old replica that has lost its disk, blocks the site for good. The warden cannot tell that from a full disk |
| The warden verifies seals, and so knows whom the roster names | No report has to be believed | It needs the number behind each identity, and so a durable record of tickets, which a backup can take back. A liar gains nothing by lying that it does not have already. [That was wrong](scouts.md) |
| **Park a failing candidate with all its files, and delete only as a function of what is flushed** | One invariant, and nothing to restore wrongly | A parked candidate keeps a copy of the zone until the next handover |

We chose the last, and wrote it as `Machine::step(event) -> actions`. The real warden, the [simulator](simulation.md) and a model
checker drive the same machine.

## The rules

- **No record.** A warden starts from the folders that it finds. It treats every candidate that it did not begin itself as having
  a ticket, so it needs no file that says so. One empty file, `active-N`, says what to start first. The highest counts, so an
  unpacked backup cannot lower it, and nothing is ever deleted on its word.
- **Secrets go** when a later incarnation says that it has flushed a seal that names it.
- **Data goes** when that incarnation has also flushed all versions up to a block that holds its start-up nonce. The nonce is
  drawn after the old process has ended, so those versions include all that the old one stored. The leases already needed that
  nonce. Comparing heights would have needed the old replica's word, which may be late or false.
- **A lack of quorum gives up nothing.** An overdue recovery restarts both processes from the checked binary, one after the other,
  and whichever has the zone answers. The roll call, with which a candidate used to put off that restart, is gone.
- **Timers count down.** The machine holds no point in time, so its states are finite and can be searched.

One Rule is weaker than "a site deletes its newest version only when it holds one as new". A candidate that this warden began and
never gave a ticket is deleted whole when it fails, even if it had fetched the site's newest version. It has acknowledged nothing
and holds no share, so nothing rests on its copy, and keeping each failed attempt would fill the disk that may have made it fail.

## Settings and releases

A misspelt setting, saved at all sites, silenced all seven within a period: each candidate read the file anew and failed, and
after three failures the warden restarted the serving replica, which read it too. A file that root had left unreadable did the
same, and one flipped bit in `zone.key` made a site accuse all others for good.

Replicas now read none of those files. The warden hands them over, tries a change on the next candidate only, and keeps the last
set that worked on its disk under a checksum. We first meant only to add a checksum to each file. But an error that names the file
still leaves the site silent, and a second copy that is known to have worked serves as both checksum and repair.

`septet site recover` used to succeed with the old executable when a pin's hash was wrong. It now fails, since an operator who has
just changed the pin would otherwise take the upgrade for done. Routine recoveries go on with the old executable.

## What we guessed wrong

- We had rejected "the candidate answers while the old replica restarts", because sockets cannot be handed back to a running
  process. They need not be: the process that loses them is ended, and an overdue candidate must be restarted anyway.
- An old replica that had crashed twice first got its sockets back only after 10 s of running. A candidate cannot acknowledge
  updates, so after a full disk that used up all of the 10 s within which updates must resume. It is now 3 s from its loading.
- The first machine passed its unit tests, and the model checker found faults in it within minutes. [models](models.md) lists them.
