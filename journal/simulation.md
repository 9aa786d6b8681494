# The seeded simulation

Tests of real processes meet a few dozen faults in a minute, and cannot repeat the instant at which
one struck. The bugs that remain need several faults at the right instants. `septet-lab sim` runs
the real replicas of a whole cluster in one thread, on simulated time, and a seed decides everything.

    septet-lab sim --seeds 0..1000                    # on all cores, with what the runs reached
    septet-lab sim --seed 30 --log septet=debug       # one run again, with its log
    septet-lab sim --seed 1 --measure --log off --delays deploy/world.csv --kill 6@3   # times a steady load

The [rough seeds](rough-seeds.md) add distance, lossy links, orders and more hostile behaviours.

## What is real

| Real | Simulated |
|---|---|
| All of `septet_replica::Replica`: Simplex, the encrypted links, signing, resharing, store, leases, transfer | Connections, disks, clocks |
| The server's decision on each query, `View::respond` | Its sockets and its waiting room |
| The lab's hostile behaviours, with real keys | |
| The warden's state machine, the vault and the stamp check | The warden's processes and its work on folders |

A run has 4 or 7 sites, three registrars that update without pause, one intruder, and queries to all
sites, also in the very instant of each first acknowledgment. It draws some of thirteen kinds of
fault, strikes for 4 to 12 s, and then requires every honest site to serve a new update. A quarter go on to
[a long outage](long-outages.md). Half also have full disks, failed flushes, killed wardens or damaged
files. [The aimed search](aimed-faults.md) strikes at each step of the disks instead.

The seeds from 26,000,000,000 on play instead [long steps of the clocks, power cuts of hours and orders](bug-26-valid-update-refused.md#the-tests).

Not covered: anything that costs CPU time, since computing takes no simulated time (so no floods);
the guard; most mandates, and rescues; twins of one site; and ten sites.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Network | commonware's simulated p2p, or connections under the real p2p | Connections. The worst bug below was in how we had set up the real p2p. |
| Disk | The runtime's own, which crashes only as a whole, or one for each site | Our own: one site must lose power while the others run. |
| Planted bugs | Switches in the product, hooks outside it, or a patched copy | Hooks in the tests, and a patched copy in `experiments/planted-bugs`. |
| Rare branches | Counters in the product, or counting its log messages | Log messages. They are there anyway. |

The product needed no change to be deterministic. A test compares a hash of every byte sent, its
instant and the order of all tasks between two processes.

That test later found a seed whose fingerprint changed from run to run. The runs parted where a replica met a full disk
between two epochs and ended its tasks. With `getrandom` replaced by a constant, three traces were the same, which
pointed to hash maps. Commonware's multiplexer and peer tracker keep channels in a `HashMap`. Dropping one wakes the
receivers in the map's order, and the runtime's seeded shuffle starts from that order. A patched library would have
to be maintained, and a constant `getrandom` does not belong in a program that also makes keys for real processes. So
the simulator sorts the wakes that each task causes (`sim/machine/wakes.rs`), which covers any such map.

## What it found

No run broke P1, P2 or P3, or gave the attacker a share too many. All findings were stalls or stops.

| Seeds | Bug | Fix |
|---|---|---|
| 30, 1358 | Links pinged every second. A reader takes one ping in half that time and holds up all that is behind the next, so a stall lasted half as long again after it had healed. | Ping once a minute. Lease messages keep links busy. |
| 3051 | After a slow spell the ordering timeouts stayed four times too long for 10 s. One more fault then cost over 2 s. Views that were skipped or heard of late also counted as timeouts. | They return after two swift blocks, and such views do not count. |
| 3501 | A replica whose stored epoch jumped by two removed the journal of an engine that had not yet ended. Simplex panicked. | Each engine has its own alarm, dropped with it. |
| 8, 9 | A wall clock set back by some time left the replica silent for that time: the links' rate limits and Simplex's deadlines run on it. | Above 1.5 s the replica stops, and its warden restarts it. |
| 224 | That first fix looked at the clock four times a second, and missed a jump ahead and back. | It looks every 25 ms. |
| 33, 49 | A clock set back also made a replica accuse honest peers of a flood, and cut them off for 10 s. | Rations begin anew. |
| 632 | The lab's own `equivocate` overflowed on the times of `false-time`. | It wraps. |

Some failures changed the simulation as well. The limit of the P5 checker is still 2 s.

- Seed 1365 put back a vote journal that was 0.1 s old. That is not found out (`fitness.rs`), so the
  replica voted twice and its peers cut it off. Such a site now counts as faulty until it is replaced.
- A site whose clock is set back counts as faulty for as long as the step, and 1.5 s at most.
- A clock that is wrong is not set again until it is right. One that jumps ahead and back within
  25 ms would still silence its replica.

The last two limits, and the restart, are gone since [no timer runs on the wall clock](clocks.md).

## Planted bugs

| Bug | From outside, in the tests | In a patched copy |
|---|---|---|
| Publish a sealed version before the flush | A disk that leaves the last write out: P2 | P2, seed 47 |
| Vote for a block that is not flushed | A disk that never flushes blocks: P2 | |
| A quorum of 2f for leases | One liar more than f: P2 | P2, seed 32 |
| No fence | A hook that strips the fences: P2 | P2, seed 5 |
| An unchecked chunk | A hook that spoils a leaf: P1 | A panic on the spoiled leaf, seed 10 |

The hook for the chunk only shows that the checker sees the effect. The patch has to remove two
checks, since the root of a fetched version is checked again.

`crates/replica/tests/main/freshness.rs` plays the lease rule alone against a harsher world. In 500
seeds it gave 1,165,931 answers and none was stale. Each of its nine mutants was caught within 17 seeds.

## The runs

### With the real warden, bad disks and bad clocks

| Commit | Seeds | Failed | |
|---|---|--:|---|
| bc3e640 | 100,000 to 109,999 | 8 | Seven missed the 2 s just after an outage. In six, a view failed as a site returned, and cost the long timeout that the outage had called for: a site's return now shortens it. In 104027 the check on deletions was wrong. In 103439 the check was wrong: it took two sites for correct that had lost their disks and were not yet handed over, and with two others down only three could vote |
| 6a3051f | 110,000 to 119,999 | 4 | 111623 and 112009 missed the 2 s, because [a site's return](view-timer.md#a-sites-return) did not count. 119090 is as 103439. In 117146 every date is 23.8 hours ahead, and a valid update is refused for good with NOTAUTH |
| dbf4f22 | 120,000 to 129,999 | 0 | They simulated 60 hours, in 16 core-hours. [The aimed search](aimed-faults.md) had no failure either |
| cc62793 | 130,000 to 139,999 | 1 | 133295 missed the 2 s after an outage, and is [since fixed](bug-43-long-timeouts.md). They simulated 60 hours, in 16 core-hours. None of the aimed search's 23,769 cases failed |
| ff039a3 and just before | 370, from 3,000,000,000, 3,100,000,000 and 3,200,000,000 | 1 | In 3000000118 all clocks are 19 hours ahead for half a second, beside two sites with `false-time`, just after two others have lost power. Ordering then goes on, but no update is saved for over 10 s. That was [bug 158](bug-158-benched-sites-cannot-refute.md) |
| Four builds, from just before 5326ad1 to 62f97db | 268 random ordinary ones, a third with `--plain`, and 23 from 26,000,000,000. The last build had 66 | 1 | 2481966741 met bug 100 [through a benched site](bug-158-benched-sites-cannot-refute.md), and the simulator's operators gave no order. They now do |

A run ends at its first failure, so it does not show how late those updates are. No run lost a saved update or gave a stale answer.

Seed 133295 has four sites, of which site 3 is hostile and silent. For 16 s the link between sites 1 and 2 is cut in one direction, while site 4 reaches both, and the view timeout keeps doubling.
When the link heals, sites 1 and 2 have voted to nullify the current view within 0.2 s. But site 4 never lost either of them, so it sees no [return](view-timer.md#a-sites-return), and its vote waits for a timeout of
more than 5 s. That is read from the debug log. The seed fails with `--plain` as well.

### Earlier

Seeds 0 to 3,999, before the first three fixes above, had 8 failures. After all fixes, at commit
489d3b6, seeds 0 to 10,079 had none. They simulated 30 hours, and took 2.2 CPU-seconds each on twelve
virtual machines of 8 cores. The tests run 36 fixed seeds and 8 new ones. With the planted bugs they
took 125 CPU-seconds on a shared, busy machine. At cb05c7b, the 9,000 new seeds from 108,000 had no failure either,
though [long outages](long-outages.md) then found what they could not. At f29949c the 10,010 from 200,000 had none, with 2,441 such outages.

| Reached in those 10,080 runs | Times | Runs |
|---|--:|--:|
| An update is saved | 548,183 | 10,080 |
| An unmarked answer is checked | 15,021,549 | 10,080 |
| A marked answer | 2,258,958 | 9,282 |
| A handover | 15,215 | 6,786 |
| An attacker takes a site | 4,268 | 3,057 |
| An attacker is put out by a recovery | 2,956 | 2,245 |
| A whole version is fetched | 11,059 | 5,703 |
| A false chunk is caught | 152 | 121 |
| A leader loses its turns | 8,422 | 6,520 |
| A finalized block is void, as its epoch has ended | 1,779 | 341 |
| Power is lost at all sites | 8,526 | 3,243 |
| A write is torn | 3,756 | 2,476 |
| A replica finds that its disk has gone back | 1,242 | 1,094 |
| The ordering timeouts change | 1,087 | 214 |

Each deed of the hostile behaviours was done in at least 278 runs.
