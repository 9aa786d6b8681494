# The warden checks seals, and sends a scout

The promise is that with five correct sites in reach an exposure ends within a period and a recovery, whatever the thief does. We had
written down several ways around it as limits. Most had one cause: all that the warden knew of the log came from the two processes
that it was meant to replace.

## A report of the roster needs a proof

A hostile candidate that wrote one word to its pipe, `active`, had the warden end the true replica and overwrite its secrets. We had
argued that [a liar gains nothing](warden-machine.md) by that. But a candidate holds no share, and so the word made a break-in at the
lesser process cost the site its vote. Reading the machine again showed a second way: `out-of-range` erased every later incarnation.

| Option | |
|---|---|
| Wait until the old replica agrees | A hostile old replica then puts off its replacement |
| A confined process checks the seal | One more process in each handover, for a parser that the warden already has |
| **The warden checks the roster's Merkle path and seal** | It already did so for moved sites and foreign tickets. One report takes the place of five |

The price is that a warden must understand the roster of the release that it starts. A proof may be old. That is safe, since numbers only
rise: an old roster has only those incarnations erased that were needless even then. A machine that leaves the cluster and returns may
use a number twice, so the warden also compares the identity with the one for which it signed. After its own restart it cannot.

No liar can raise the numbers any more, so the two rules that limited that are gone.

## Telling a hostile candidate from a lack of quorum

A restart does not help against a process that is broken into again by its own files. It must give way to a clean candidate, but in an
outage none should: each would keep a copy of the zone, and one may have the only copy.

| Option | |
|---|---|
| Restart it with nothing but its secrets | It deletes versions and votes that may be needed, and the secrets are its own files too |
| A new candidate each time that a recovery is overdue | A long outage fills the disk, and a site with one copy of the zone can lose it |
| Ask the old replica whether the log moves | The thief most likely holds that too |
| **A scout: a new process that opens no file, and asks the peers for their seals** | An outage goes exactly as before. The machine gains one event and no state |

These were weighed by argument. We first had the scout ask at the HTTP ports, which the guide opens only to operators. It now uses the transfer ports.

If the log moves for 20 s while a recovery is overdue, the candidate is parked and the old replica is suspended. A recovery that a turn has asked for
is now overdue after a quarter of a period, and at least a minute. So a replica that makes candidates hang gains 150 s and the scout's 30 s by
default, where it had gained 600 s for each. With both processes hostile, the test on real processes is done after about 90 s at a period of 60 s.

That test also found what the model had not. Each warm candidate first showed the old roster on the site's disk, and then the new one, and the warden followed
both, through five candidates. It now follows only the highest number that it has been shown in a recovery.

An innocent cause that no candidate mends, such as a forked history or a firewall, now costs a suspension in each period, and the site is silent
while the new candidate loads. That is why only two candidates are parked, and why a warden without its site key ignores its scout.

## The time limit grows with the zone

A limit of 150 s takes an honest cold recovery of 6 GB for a hostile one. We saw that on real processes, with 79 MB
at 1 MB/s against the shortest limit, 60 s: the healthy replica was restarted in the middle of the transfer.

| Option | |
|---|---|
| The successor inherits what was fetched | The healthy replica is still restarted and suspended in each period. A cold candidate may read nothing on this disk |
| The limit grows while the candidate reports progress | A liar then puts off its replacement |
| The size of the replica's images sets the limit | A hostile replica chooses that size, and a lost disk has none |
| **A scout asks the other sites for the size, and takes the (f + 1)-th highest** | No hostile site or replica can raise it. It costs one request and one event |

The same recovery now ends after 81 s, with one transfer and no restart.
We chose 25 MB/s from our aims for 6 GB, which are 33 MB/s cold and about 85 MB/s
warm, and have not run a zone of that size against the limit. A site that is slower still, and does not say so, loses its progress once it is overdue.

The 20 s after a ticket still run on through an outage. From the warden's side an outage looks exactly like an old replica that withholds the fifth vote, and
the scout cannot tell them apart either. So the restart may come just as the quorum returns. It comes once in a recovery, and costs the retirement, under
1 s, and the time to load the zone. The model checks that timers add no more than 10 s.

## Smaller things

- **The reserve** served once, since the old replica took what was left when it returned. The warden now takes that back first, and keeps the files of
  a discarded candidate open. So on a disk that is full for an innocent reason, the old replica no longer gets room to vote.
- **UDP.** A socket leaves its `SO_REUSEPORT` group when it is connected and disconnected at the wildcard address, and later sockets then join it and not
  the group. A test does that. The sandbox now refuses the option, which leaves only the old sockets, and those come first only in IPv6. Stopping the old process during
  the binding would delay every honest handover, so the warden checks afterwards: a program that is given to the first socket must be there at each other.
- **Out of memory.** The signal does not say who sent it. The warden compares `oom_kill` in `/proc/vmstat`, which counts a cgroup's kills too. A
  supervisor in user space, such as earlyoom, still passes for an operator. Its own kills the warden no longer takes for an operator's.
- **Grant keys** are now in the search of a replica's memory, which found none that had been erased. TLS session keys are not: the test would need each session's secrets.

## What is left

A candidate with a ticket keeps its folders, and so also the room that it was given. The reserve therefore has three shares, one for each candidate
that a recovery may keep. That ends the hold of one or two hostile candidates, at the price of three more copies of the zone on a roomy disk. Three
still hold a recovery up. No fixed reserve cures that, so room has to come back from incarnations that have tickets.

| Option | Why it is not built |
|---|---|
| Park any number of candidates | A thief who has three can also fill the disk, and an innocent cause would add a copy of the zone in each period |
| Delete a parked candidate's versions on the scout's word | Two hostile sites can replay old seals to a site that hears nobody else. That may cost a suspension, but not its newest version. Also, five other sites bring a hostile candidate into force unasked, and it can hide its bulk among its votes or secrets |
| Delete them when the next candidate has stored its own ticket | That is safe, but a hostile candidate never says so |
| Sign a ticket only when a share is whole again | This should work, and is the next step. The candidate must show before its ticket that it has flushed a version as new as any on this disk, say by asking five sites for their finalized heights. Its predecessors' versions can then go, and their votes and secrets need bounds that no correct replica exceeds |
