# What makes the tail of the updates

## The problem

Beside a mover or a crowd, the others' p99 was 2.4 to 4 times the usual ([fairness.md](fairness.md)), and the means of
the stages did not say why. So a replica now logs when each version ended each stage:

    SEPTET_LOG=warn,septet_replica::meter=trace septet-lab bench --size 20000 --seconds 10 --bulk 100000

Figures are from 32-core virtual machines (AMD EPYC) that ran all seven sites and the load, on 20,000 delegations.

## What the slowest versions showed

One run each. The slow versions were not spread over a run. They came together.

| Load | When | What grew | Cause |
|---|---|---|---|
| A mover | For 0.3 s in every 6 | Ordering, from 11 ms to 40 or 60, and storing, from 2 to 10 or 20 | The disk. On tmpfs the bursts were gone. We put them down to images, which all seven wrote at one height |
| A crowd | In the first 0.6 s | Every stage | 14,000 new connections, and then the backlog that they left |
| 20,000 a second | Throughout | The wait for execution, to 1 s | Ordering ran on for 225 ms before blocks were made light |

We had guessed at signature checks on the voters' threads, and at each version's walk over the whole pool. Mending both
took a replica from 1.92 to 1.73 cores beside the mover, and the p99 only from 117 to 114 ms. Beside the crowd it went from
157 to 150. One thread for votes and links, in place of four, saved 0.08 of 0.60 cores, and was not kept.

## What changed

- Images are written with rests ([freeing.md](freeing.md)).
- A process makes its table of open files large at its start, since Linux holds up all who open a file while it doubles
  that. The load's processes do too, so some of the gain in the maximum is their own lag. Connections share the buffer
  for replies.
- TCP clients have their own threads, and a version settles only the updates that it decided.
- At most 1,280 names are ordered and not yet executed. The client's resends queue for their turn, where they polled.
- The vote journal's next file, which costs three flushes, was made while nobody waits, until [views came to share a file](vote-journal.md). The mean
  time to order went from 7 ms to 5, between two machines and with other changes.

## The pace

At `bd3f788`, with `pace` in `timing.rs` changed, seeds 1, 2 and 3 in turn. The host was busy: around the three rounds
the cores waited 18, 48 and 66 s for it.

    septet-lab bench --size 20000 --seconds 8 --seed S [--qps 120000]

| Pace, ms | Queries a replica | p50, ms | p99, ms | Cores a replica | Query p99, ms | Queries lost, % |
|--:|--:|--:|--:|--:|--:|--:|
| 25 | 1,000 | 26, 27, 25 | 40, 41, 39 | 0.64, 0.62, 0.59 | 1.0, 0.9, 0.8 | 0 |
| 15 | 1,000 | 21, 21, 19 | 29, 30, 29 | 0.86, 0.88, 0.80 | 0.9 | 0 |
| 10 | 1,000 | 18, 21, 17 | 26, 30, 23 | 1.07, 1.14, 1.01 | 0.9, 0.9, 0.8 | 0 |
| 25 | 120,000 | 29, 35, 31 | 44, 54, 47 | 1.68, 1.80, 1.73 | 2.2, 10.7, 3.5 | 0 |
| 15 | 120,000 | 28, 28, 30 | 84, 52, 54 | 1.99, 2.02, 2.01 | 149, 156, 162 | 0.5, 0.6, 1.1 |
| 10 | 120,000 | 26, 37, 62 | 44, 73, 118 | 2.16, 2.03, 1.82 | 153, 208, 331 | 0.9, 3.8, 11.8 |

**It stays at 25 ms**, and `experiments/shorter-pace/run` compares it with 15. A shorter one is better on an idle machine, but beside the queries it gains nothing and loses
some of them. With a machine for each site the choice may well be another.

**A block costs no less than before.** Half of a replica's profile at 300 updates a second is the kernel, most of all
wake-ups. On 8 cores a replica took 0.38 cores with its files on tmpfs and 0.51 on a disk, so the next thing to try is one
file for many views. We left the repeated certificates and the gossip: catching up and the charge of censorship rest on them.

## Fairness and overload

From the same rounds, with waits for the host of 23, 41 and 119 s. **These ran at a pace of 15 ms**, which we had expected
to choose, so their usual p99 is 29 ms. They were not repeated at 25.

| Added to `bench --size 20000 --seed S` | p50, ms | p99, ms | To usual | p99 before, at 25 ms |
|---|--:|--:|--:|--:|
| `--seconds 10 --bulk 100000` | 30, 33, 41 | 45, 52, 86 | 1.6, 1.7, 3.0 | 117 |
| The same, `--bulk-per-update 50` | 24, 25, 26 | 54, 40, 43 | 1.9, 1.3, 1.5 | 99 |
| `--seconds 12 --storm 10000` | 53, 252, 352 | 135, 732, 1,230 | 4.7, 24, 42 | 157 |

The mover got about 3,800 and 3,100 names a second, so 10 s move only a part of its 100,000. Each figure from before is
one run on a quieter host.

The target is met beside a mover in five runs of six. **Beside the crowd it is missed.** Its start is no longer the
slowest part, but it takes 25 of the 32 cores, mostly for signatures, and when the host took some away the cluster fell
behind. No rule for sharing helps there: each of the crowd sends less than the others do. To see whether the changes to the
replica had made it worse, we ran `--storm 1500 --seconds 8` on 8 cores at 25 ms, without and with them in turn. The p99
was 375, 399 and 450 ms without, and 311, 391 and 447 with.

**Overload is not mended.** Of 20,000 a second (`--seconds 10 --updates 20000 --registrar-processes 10`), 3,902, 4,250
and 3,482 were saved. The mean wait for execution fell from 244 ms to between 72 and 110. On a quieter host, without the
bound, one run saved 4,340, and one with blocks of at most 400 and the clients' threads at a low priority 4,854.
