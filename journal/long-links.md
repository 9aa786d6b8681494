# Filling long links in a state transfer

## The problem

On seven machines placed as in [deploy/world.csv](../deploy/world.csv), a cold recovery in Sydney took 89 s for 4 million
delegations, at 13 MB/s. Five plain TCP streams carried 67 MB/s on the same paths. Each connection had one request under
way, so it carried one chunk of about 150 kB in a round trip, and above 1 GiB most requests are for outlines.

## The options

| Option | |
|---|---|
| More connections, each with one request | 67 MB/s needs about 50 to each source, with a thread at each end. Not built. |
| Larger chunks | A damaged or old disk is reused less, and a slow source holds more. Not built. |
| A fixed number of requests under way | It is too few for a long link, or too many under `transfer_mb_per_s`. Not built. |
| **As many requests under way as the connection has lately had replies** | Chosen. |

Each of three connections to a source keeps up to 64 requests under way: one more than it had replies in the last two round
trips and 250 ms (`sync/window.rs`). The window doubles in each round trip until the link, the source or a rate limit holds
the replies back, so it needs no setting. Requests and replies wait in the kernel's socket buffers, and each end holds one
chunk for each connection. Socket buffers are left to Linux, whose default of 4 MiB gives one connection about 13 MB/s at 230 ms.

A source can earn a large window and then drip. So when no part is idle, a connection also asks for the parts that were
ordered before one that it has already received. Only a connection with nothing to do asks for any part.

A source serves parts from one thread of low priority for each connection, where it started a thread for each chunk. A source
counts as slow only if it is slow for its distance too.

## The measurements

`septet-lab up --delays deploy/world.csv --hostile 1=bad-chunks --hostile 5=drip`, and then `septet site recover 6 --cold`.
The zone had 1.25 GB in 60,000 very large delegations, which is quick to sign and cheaper to check than 4 million small ones.
There were no queries or updates, but other work kept the machine's load at 90 to 125 on 26 cores, against which the transfer's
threads ran at their low priority.

| | Fetching | Useful MB/s | Received | Whole recovery |
|---|--:|--:|--:|--:|
| Ten connections a source, one request each | 82.6 s | 15 | 1,254 MB | 91.4 s |
| Windows, and every connection helps with any part at the end | 12.0, 13.6 s | 104, 92 | 1,509, 1,664 MB | 22.4, 23.1 s |
| **Windows, and help only with overtaken parts** | 10.9, 12.8 s | 115, 98 | 1,335, 1,481 MB | 21.4, 24.5 s |
| The same for Sao Paulo | 9.0 s | 140 | 1,454 MB | 19.9 s |

Writing and loading the image takes 4 to 6 s of the rest, and the ticket and the handover 3 to 4 s.

**These are not figures of real TCP.** The kernel had no `netem`, so the delay was the lab's proxy, which lets each connection
have 3 MiB under way in a round trip, and has no slow start, bottleneck or loss. By that limit five plain streams to Sydney would
carry 84 MB/s. The first row does come close to what the separate machines showed. Separate machines have since [moved 6 GB in 44 s](separate-machines.md#a-cold-recovery-of-6-gb-in-sydney).

The steps after the transfer needed no change. With all sites 330 ms apart by round trip, 300 updates a second and two hostile
sources, a transfer was held to 29 s. The candidate then caught up in 3.1 s, and the whole recovery took 40.7 s:

    septet-lab recovery --size 100000 --delay-ms 165 --site 5 --qps 2000 --hostile 6=bad-chunks --hostile 7=drip \
        --setting 'transfer_mb_per_s = 1' --slots cold:70

## What remains

A transfer now fills a narrow link, and votes on the same link queue behind it. `transfer_mb_per_s` is the only remedy.
In a first run, begun while the sites were still signing the zone on the overloaded machine, three of six peers offered no
version in time, and the attempt went on with the other three. A peer that is late for the survey is not asked again until the next attempt.
