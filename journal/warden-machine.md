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

## The warden's measures in full

A recovery needs five sites, like any update, and waits for them however long that takes. But an intruder in the old replica might hold it up on purpose, so the warden can take these measures:

| Measure | Meaning |
|---|---|
| Send a *scout* | A confined process that reads no file watches whether the other sites seal new versions. It logs as `[0]`. |
| *Suspend* the old replica | It stays down for a while, so that it cannot take memory, threads or disk. The candidate gets a share of the warden's [reserve on the disk](../docs/site.md#the-sandbox). |
| *Park* a candidate | It is stopped, and keeps its files, since the cluster may still admit it. |

A recovery is *overdue* when it has taken a period, or a quarter of one since the site's turn (1 to 10 minutes), plus [the time to load the zone](../docs/recovery.md#large-zones).
**Until then, the warden takes no vote from a cluster that has none to spare.** It suspends the old replica only when five other sites show new seals.
It restarts it only then, or when just four other sites have answered for 10 s and sealed nothing. An overdue recovery goes ahead regardless, since two hostile sites can look like two that are down.
If they really are down, updates then wait twice in each period, for about one load of the zone. The last three sites of an outage refuse queries at each of their restarts, for one load and up to 3 s more.

Each restart or suspension below first [waits for the site's turn](../docs/recovery.md#when-it-does-not-go-through).

| What happens | What the warden does |
|---|---|
| There is no handover 20 s after the ticket, or 5 s if the old replica has ended as unfit | It restarts the old replica if the rule above allows, in case that is withholding its vote. The candidate answers meanwhile, and is then restarted too. |
| The recovery is overdue | It does the same, and again after each period. The status shows `recovery-overdue`. If a process was still loading, the time doubles, up to eight periods, and a warm candidate gives way to a cold one. While five other sites seal, both are still restarted after each period, and a transfer goes on from its last checkpoint. |
| It is overdue, although three other sites have shown new seals for 20 s | It starts a clean candidate, and suspends the old replica. It parks up to two candidates that have tickets, if the disk has room. It waits while there is [no room](../docs/recovery.md#when-it-does-not-go-through). |
| That has happened three times while five other sites sealed | The old replica stays down, and so does a candidate that cannot be parked. Clean candidates go on. Both run again when the log stands still, or on `septet site start`. |
| The scout hears fewer than five sites, and cannot tell whether the log moves | It pauses both processes for up to 1 s while the scout asks again, in case they are the cause. It does not while two other sites stand still, as in an outage. |
| It is overdue, and the scout finds no local port or memory, or is silent for 15 s | It begins a *quarantine*: both processes stay down until a scout has seen the log move for 20 s or stand still for 5 s, and for 120 s at most. An outage or a cut never causes this. |
| The site's next turn comes meanwhile | Another recovery follows this one at once. |
| An operator asks for a cold recovery before a warm candidate has asked for its ticket | It begins a cold candidate instead. If that is overdue, no peer has a version and a candidate is parked, it reads the disk only to learn which incarnation is in force. |
| A candidate fails before it has a ticket | It begins another, which is cold if the last one failed while reading the disk. After three it suspends the old replica. |
| A candidate fails after that | It restarts the candidate. After ten failures, or if its secrets are lost, it parks it and begins another. |
| A candidate finds no room on the disk | It suspends the old replica. The candidate *stands in*: it writes nothing, and answers from memory in an [outage](../docs/serving.md#outages). |
| The cluster admits a parked candidate | It runs that one again. If the recovery is overdue, it also begins that one's successor. |

A suspended replica returns as soon as the candidate fails, or the scout has seen no new seal for 5 s. Otherwise it returns 5 s after the candidate has loaded the zone or got its ticket.
The warden allows a quarter of a period (15 to 150 s) for the loading, more for a large zone, and only 5 s for a transfer that is too slow to end in time.
It then takes back what is left of the reserve, and suspends again only when the recovery is overdue, or up to three times for a candidate that has thereby lost its room. While a candidate loads during a suspension, the site answers SERVFAIL. Outside an outage, so it does during any restart or suspension if the candidate has no ticket.

One cause, such as an outage or full disks, can hold up all sites' recoveries at once. So a warden restarts or suspends a replica that has loaded the zone only while its scout sees room for that:

| | There is no room while |
|---|---|
| In an outage | Only two other replicas run, or fewer, and those that are away for their recoveries would make three. Or two have gone in the last 5 s. |
| Otherwise | Two other sites show that their replicas are down, and at least one of them for its recovery. A refused connection shows that, and silence does not. |

There must be room for 3 s without a break at site 1, and for 1.5 s longer at each next site. For the last 3 s the replica shows itself to the other scouts as gone already, so two wardens cannot take the same room.

An overdue restart waits for room for at most a quarter of a period (at least a minute), plus [the time to load the zone](../docs/recovery.md#large-zones). An intruder can cause that wait only beside two other faults.
