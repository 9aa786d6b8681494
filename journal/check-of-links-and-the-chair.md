# A check of the links and the chair

A language model that wrote none of the code did this check, in half an hour on five cores of a busy machine. The programs were those of 5e4c074d and 0bf7283b, and a simulator of 3020a113.

**Nothing lost a saved update, gave a wrong answer or caused a panic.** Two defences had gaps, which are closed. The three targets for attacks on the map are missed, and one bug was taken for fixed that is not.

## The links and the sandbox

| Finding | Now |
|---|---|
| A connection's queue counted messages and not bytes. A hostile site may ask for 8 MB of blocks a second, and can read them slowly. By calculation it could so keep 1,024 blocks of up to 2.6 MB in an honest replica's memory. A unit test queued 1,000 MiB | Each of its two queues holds 64 MiB at most |
| The sandbox had begun to allow `sched_setattr`, and the limit on real-time priority does not hold root. A confined thread of root's did get `SCHED_FIFO`, with which it could have starved its warden. The packaged units were not affected | The sandbox gives up `CAP_SYS_NICE` |

Reading found nothing else in these places:

- **Frames.** All bytes after the handshake pass commonware's cipher, with a key for each direction. A frame's length is authenticated and checked before anything is allocated, and a handshake's messages have fixed sizes. A peer is known by its incarnation's key, which is looked up again after the handshake.
- **The two limits that were dropped.** That for a subnet was 32,768 handshakes a second, and the gate admits only 32 a second from all strangers. The sender's rates were those that the receiver still enforces.
- **LZ4.** No link carries it. A stored record's length is checked first, and must be under 16 MiB and under four times its own. An import reads only what it has written.
- **The allocator's `unsafe`, and the client's link.**

A cluster of four with one silent site needs every honest link. Its peer ports got junk, or connections that stayed idle, from one site's address, from 1,000 strangers, from both, and from 250 addresses that count as listed.
That was 5,500 to 22,000 connections in each 9 s, while each honest replica was killed in turn. The next update took 0.70 to 0.99 s, and 0.72 to 0.88 s without those connections.

## The searching attacker

Four searches on the map made 477 runs in 40 core-minutes, from the tests' plans. **That is a small search, and it was still climbing.**

| | Target, ms | Worst, ms | How |
|---|--:|--:|---|
| The slowest update | 1,800 | **2,011** | The first two chairs censor and abstain, and one of them delays its votes |
| At a handover that the gang times | 2,000 | **2,035** | The chair censors after its deputy's recovery, and the deputy's block stays one vote short |
| The p99 over a minute | 1,200 | **1,435** | One replay of the first plan's core, at 40 updates a second |

The first two are from 5e4c074d. On 3020a113 they took 2,003 and 2,016, and three of eight replays with four seeds exceeded 2,000. They are in `lab/tests/plans/beyond.txt`, and a test of bug 54 expects them to be late.
The documents promise the 2 s under attack only up to 100 ms one way, so no promise is broken.

## What a hostile chair gains from crowds

A plan can now meet many registrars. These were written by hand, with `--seed 1 --delays deploy/world.csv --window-kib 4000 --registrars 3000`, and the chair and its deputy as the gang. Each figure is the slowest update of one run, in ms.

| The chair | 300 a second | 10,000 a second |
|---|--:|--:|
| Is honest | Not run | 650 |
| Censors, abstains and hides its fences | 1,804 | 2,019 |
| Holds every update back, for 1.5 s at the lower rate and 1 s at the higher | 1,418 | 1,787 |
| Leaves out one update in two, or in twenty | Not run | 2,101 and 1,835 |
| Holds updates back by 200 ms more in each half second | 1,256 | **2,519** |
| The same, while the gang abstains and at last censors | Not run | **2,558** |

At 300 a second no crowd forms, so the chair gains nothing. At 10,000 it makes its own crowd, and gains about 750 ms. It did not keep that up: over 18 s the median was 393 ms and the p99 2,156.
A gentler slope may come nearer to the 1.5 s that the documents allow. Such a run takes minutes, so no search was made, and no test has it.

## The store in a peak

Four real sites on ext4 took updates of ten names as fast as they could, with 30,000 names at first and again with 300,000 in segments. Only the second run had compression.
They were struck while journals had up to 73 MB: by 10 power cuts of all sites, two of one site, three kills of all, three full disks, and six recoveries, of which two were cut short. All 88,622 saved updates were in the last exports, and no other was there in part.
On those two cores a warm recovery in a peak took 10 to 41 s.

With `peak_journal_bytes` at 72 KiB, seeds 0 to 17 of the simulator passed, and so did 105 of the 1,253 aimed cases for images and segments. Nothing counted how often the rule applied there. **The tests still set that limit to zero.**

## The tests that changed

| Test | Is its successor as strict? |
|---|---|
| `updates_are_on_time_with_one_percent_loss_beside_two_hostile_sites` | **No.** It was a known bug, and passed because sites 3 and 4 no longer lead. With the first two chairs, 4 of 18 runs were late, by up to 2,414 ms. That scene is a test of bug 22 again |
| `with_one_percent_loss_a_light_load_is_saved_in_time` | Yes. The seeds 11 to 50 that it has dropped took 1,796 ms at most |
| `hostile::*` | Yes, by reading. The counts of deeds are back, and each leader's deed is demanded of both sites |
| `worst.txt`, `late.txt` | The bounds are stricter, and those plans that the searches began from have a gang that leads |
| `no_mix_of_faults_...`, the paused sites, bug 272, the transfers and exports | Yes, by reading |
| `leaders_that_stuff_...`, `a_registrar_that_keeps_changing_...` | Their limits are still wider, for [the reasons given](chair-keeps-its-seat.md#the-tests-that-had-become-weaker). The added checks cover what they are about |
| `an_update_that_waits_for_room_...` | Its upper limit is stricter. It no longer shows that any of the fifty had a permit |
| `copies_of_saved_updates_prove_no_sender_...` | **In part.** It no longer sends its copies at once. By reading, a burst now joins batches until its verdicts are read, and no test bounds that |
| `septet-check` | It waits for a wiped site's repair before the next fault, so it no longer tries a fault beside an unrepaired disk |
| The simulator's random seeds | **Weaker, though unchanged.** They draw hostile sites at random. Each once led in its turn, and now leads only if the chair comes to it |

## Left out

Two hostile sites on real processes, a peer that really reads slowly, fuzzing of the frames, and the tests of the pacemaker, the schedule, the mempool and `sim/unfinalized.rs`.
