# Faults aimed at every step of the disk

Two outages in a row once made all seven wardens erase the zone and the key. 10,010 seeds of
[the simulation](simulation.md) had passed on that code, for three reasons. The simulator ran a
second, simpler warden, which never gave up a candidate. Its vault was a map in memory. And its
faults came at random times, while the windows that matter are milliseconds wide.

    septet-lab sim --aim                                       # every case, on all cores
    septet-lab sim --aim image --only five/ --round 3          # some, with other delays and keys
    septet-lab sim --case image/five/power-loss/0/lost-disks   # one again, with its log

Add `--log septet=info,septet_lab::disk=trace` to see each step of each disk.

## How it works

Each site has one simulated disk. Every create, write, truncate, flush, rename and delete on it is a
*step*. File contents and directory entries are durable only once they are flushed. The real store,
vote journal, vault and stamp check run on it, under the warden's real state machine.

A run without faults lists the steps of site 1 in a scenario. A case repeats that run and strikes at one:

| Part of a case | Values |
|---|---|
| Scenario | A founding, a handover of one site, of a quorum, a resharing seen from another site, an image, a rotation of the journals, an update that is acknowledged and not yet sealed |
| Victims | One of four; five of seven or all four, each when it comes to that step; all four in the same instant |
| Fault | Power loss, kill, full disk, failed flush. A failed flush keeps its data dirty, drops it, or leaves it readable but never writes it, as ext4 does |
| Sequel | None; a second fault at a step of the recovery; a blackout in which f disks are lost or damaged; an outage of 9 to 63 s and then a second fault |

All checkers of the random runs apply, and these were added to both:

- At each deletion the replica's own loader reads what every crash would leave. The site must still
  hold its newest version, a ticketed incarnation must be superseded before it loses secrets or votes,
  and a share may go only after a seal of a later period, and must be gone 3 s later.
- At each honest acknowledgment the update is in a finalized block, and five sites have flushed that block or a version that covers it.
  Hostile and damaged sites count among the five, as they do among the two that may be lost.
- Once the faults of five sites have ended, updates are saved within 10 s, whatever those sites do.
- A fault that passes never makes a replica unfit, since it could strike all sites at once.

## Choices

| Question | Options | Chosen |
|---|---|---|
| "Five sites at one step" | In the same instant, or each at its own copy of the step | Each at its own, named by operation, folder and count. In the same instant the sites are at different steps, so none of the five need be in the window. The same instant is kept for all four. |
| Second faults | Every pair of steps, or one drawn for each first fault | One drawn. A recovery has hundreds of steps, so all pairs would be millions of runs. `--round` draws others. After a kill before a directory's flush, each of the next twelve steps is tried. |
| Steps of votes and blocks | Every sequel, or a sample | Every step gets each fault. One in eleven also gets the sequels, except in the rotation, where all do. These steps repeat in each view. With seven sites, one step in five of the long scenarios gets the sequels, and each `--round` takes others. |
| What counts as stored | What the replica reports, or what its loader finds | The loader, on a copy of the durable part of the disk. A replica that is wrong about its flushes would otherwise excuse itself. |
| New random faults | Into the old list, or with dice of their own | Their own, so that each seed that once showed a bug keeps its faults. |

## Does it find the known bugs?

| Bug | Planted from outside, in the tests |
|---|---|
| The zone is erased for a candidate that was emptied | The driver deletes what the old warden deleted. The check on deletions fails at that step |
| A fetch stalls while only two sites are ahead | Sources drop out while they are few. The 10 s limit fails |
| A ticketed candidate is not started again | The driver swallows its start. The 10 s limit fails |

Three more planted bugs show that the other checks on deletion can fail: an erased candidate, a share
that goes too early, and one that stays.

The search first missed the real stalled fetch, while that was still in the code, although it found
the planted one. It reached the very state, with five sites behind an image that two had written. But
the small zone fitted one chunk, which arrived before any source had dropped out. With chunks of 2 kB,
and lost disks drawn mostly among the victims, two of the four cases at that step found it.

When the timing of ordering changed, the search lost the planted one. Each of five victims waits for its own step, and two now came to
it a version later. So the search for an image also strikes five sites as soon as the first of them comes to the step.

## What it found

| Case | Bug | Fix |
|---|---|---|
| `founding/one/kill/6/second-fault/8` | A replica that was killed just after its stamp's rename found the stamp at its next start, and noted that it had run. A loss of power then took the stamp, and left it unfit. Reading the steps suggested this; the enumerated second faults were added to show it | The folder is flushed before that note |
| Seed 126, an outage of 65 s | Voters stop at 256 unsealed blocks. The views that failed meanwhile made the ordering timeouts eight times as long, so after the outage one hostile leader held updates up for over 2 s | Such views do not count |

## Its size

| Scenario | Steps, 4 sites | Steps, 7 sites | Cases |
|---|--:|--:|--:|
| Founding | 312 | 280 | 3,275 |
| Handover | 560 | 491 | 6,531 |
| Handovers of a quorum | 625 | 555 | 7,179 |
| Resharing | 350 | 250 | 3,210 |
| Image | 55 | 57 | 811 |
| Rotation | 50 | 70 | 1,163 |

Those are the 22,169 cases of round 0. They move with the code, and `--aim --every 0` counts them. Every
23rd case of round 1, 947 in all, took 1.1 CPU-seconds each on a busy machine, and none failed. In a profile
of handover cases, most of the time was Curve25519.

At bc3e640 the whole search had 25,432 cases, and none failed. At dbf4f22 none of 24,204 did, in 7 core-hours, and at cc62793 none of 23,769.

## Not covered

- The warden's driver: real processes, sockets and its removal of folders. `site_dir.rs` imitates the steps.
- The runtime's storage below its contract, such as a torn header of a new file. Read errors.
- A disk fills only for a time, and never by what is written, so deleting frees nothing.
- Wardens that stop the old replica first, and turns that come by the schedule.
- Loading takes no simulated time, so the 10 s say nothing about the time to load a large zone.
