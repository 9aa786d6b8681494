# What a site spends while it is behind

## The problem

On seven machines at 10,000 updates and 120,000 queries a second, a site on a slow host fell behind, and then spent more than before. Its mempool's thread went from 0.18 to 0.36 cores, and it did not catch up during the peak.

## The profile

One replica of four was profiled at 6,000 updates a second from 3,000 registrars, 50 ms apart, on a very busy machine with AVX-512 IFMA. An update cost it 188 µs. **No function had over 4%.**

| Share, % | Keeping up | Pinned to one core, and behind |
|---|--:|--:|
| Connections, their system calls and SIG(0) | 18 | 21 |
| Execution | 14 | 16 |
| Threshold signing | 10 | 10 |
| Assembly | 10 | 9 |
| Acknowledgments | 8 | 8 |
| The mempool | 7 | 10 |
| Of that, watching the chair | 2.7 | 4.3 |
| Links, with their system calls | 6 | 7 |
| Wake-ups | 5 | 5 |

## What was changed

1. **[Execution and assembly keep their share of the cores](yields.md).** That was the largest effect, and it is in the scheduler, where no profile shows it.
2. **A replica watches the chair less often when over 512 registrars have updates waiting.** Each look takes several steps for each registrar, and one for each update that is final and not yet executed. It came every 10 ms.
   It now comes every 50 ms and after each finalization, which is at most 45 times a second at 25 blocks. While the chair leaves updates out it still comes at every tick, since one message holds only so many.
   So at such a load an update may be passed on 40 ms later. Beyond 1,600 updates a second most wait for a turnaround anyway.
   **The gain is small.** With four sites 110 ms apart at 3,500 updates a second, a voter's mempool thread took 0.93 to 1.15 s in 11 s, and 1.10 to 1.35 before. Those were four alternating runs, and the chair's took 0.7 to 0.8 in both.
   In six more pairs no site quit the chair's term under load, and the medians were 504 to 657 ms against 513 to 782. It was not timed at a site that is far behind.
3. **BLAKE3 has eight lanes with AVX2.** Without AVX-512 each leaf and fork was hashed alone, which was 9.5% of a replica with `SEPTET_SIMD=avx2`.
   Among 256 messages, one of 65 bytes now takes 59 ns and not 230, and one of 330 bytes 147 and not 577. Three messages already gain a third. No processor that really lacks AVX-512 was tried.

## What was not built

| Idea | Why not |
|---|---|
| A site that is behind turns its clients' updates away unread | It would save about a fifth. But execution then checks the signatures, outlines fail, and the site cannot hold the chair to anything. If three sites did so at once, no chair could be deposed for censoring |
| One seal for several versions | It needs [a new format for steps](own-links.md), and gains nothing for large blocks |
| Not forwarding a notarized block to the far sites, whose votes are only late | That is about 6 of the 22 MB that a site sends in a second. But [the bound](../docs/latency.md) rests on it |
| A leader that does not forward its own block, which it has sent to all already | It would save about 7 of the chair's 41 MB a second, by calculation. But the chair was no longer the busiest site. `experiments/block-transport/leader-forwards-nothing.patch` has it, and has not been through the simulator |
| Compressing blocks on the links | It would take nearly half off the chair's 20 MB a second of blocks, for about 1.5 µs an update on the thread that votes |

## Small blocks

At 300 updates a second on the map, with 36 blocks and 1,000 queries a second, a replica took 0.60 cores. The queries and their clock took 0.14, votes and links 0.21, the publisher 0.07, execution 0.05, flushes 0.04 and connections 0.03.
The kernel's wake-ups were 18% of all. **We found nothing to remove that an update does not wait for,** so the aim of 0.3 cores is still missed.

## Wrong guesses

- The thread named `pipeline` more than doubles at a site that is behind. That is mostly execution which moves there from `rehearse`, since the block is final before it is rehearsed.
- We expected the idle workers' spinning to cost CPU. It was 1%.
