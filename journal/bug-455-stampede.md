# Bug 455: a large race for names made verdicts late

**Much smaller, and still open.** In `stampede` of [the promise check](promise-check.md), 400 registrars make 5,000 attempts a second while two sites are paused and then two are killed, with a recovery every 6 s.
[An eighth of all updates was late](stricter-check.md), and queries were lost.

## The causes

A profile showed a quarter of the machine in the connections' threads, much of it in single signatures. The check's own client took a third, and verified many single signatures too.

1. **The copy of a refused update ended its connection's batching.** A sender asks again when fewer than three sites have answered in time. Only copies of *saved* updates left a connection proven,
   and in a race nearly all are refused. Each further copy was then checked alone, flushed everyone else's batch, and got a signature of its own, which its sender had to verify. That made more verdicts late, which brought more copies.
2. **A race looked like an overload.** The queue was cut to twice what had lately been *saved*, which in a race is the floor of about 1,600 attempts. The rest were turned away, and came again.
3. An executed refusal counted in full against the work in flight, though it has nothing to sign.

## The fix

Any final verdict but that on a forgery keeps a connection proven, for 64 copies after each new update. The queue also holds two seconds of the highest recent rate of refusals. An executed refusal counts for a quarter.
Refusals still do not widen the window, or cheap ones could open it for costly work.

A first version went by the present rate of refusals. That falls to nothing at a handover, and thousands were turned away just then.
We also suspected the limit of 512 connections for one address, since all of the check's clients share one. That was not examined.

## Measured

    experiments/promise-check/check BIN DIR 5300 stampede 6117

Seven sites, two guards and the check shared ten virtual cores of a busy machine. These are all the runs, and the changes have no figures of their own. In those with a star, compilers at idle priority used the same cores.

| Build | Late attempts | The slowest verdict, s | Queries that sites lost |
|---|--:|--:|--:|
| `9c93cd50` | 66,482 of 143,410 | | 2 |
| `dc4adf3e` | 45,636 of 162,226 | 12.9 | 835 |
| The fix, with one second of the present rate | 249 of 204,918 | 2.7 | 3 |
| With two seconds of it, and [short time slices](bug-392-saturation.md)\* | 21,666 of 183,587 | 6.1 | 3 |
| As chosen\* | 3,765 of 209,391 | 6.6 | 71 |
| The same, seed 7301\* | 3,952 of 212,561 | 8.2 | 530 |

No check of safety failed in any run.

## What is left

The cores were 89 to 95% busy, and the runs differ more by their neighbours than by their code. Late verdicts gather in the seconds after failed sites return.
A paused site then reads 40,000 attempts that were decided long ago, and checks and answers each. Whether it also proposes them was not examined.
There is no run with cores to spare. Computing takes no time in the simulator, so `known_bug_455_paused_sites_return_to_a_race_in_time_without_spare_cores` pauses the sites in turn instead.

About 100 keys whose costly-looking updates are cheaply refused can lengthen the queue, up to their own rates.
