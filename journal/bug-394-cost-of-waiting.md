# Bug 394: waiting cost a flooded site a third of its answers

**How it showed.** Under a flood of random names, a site on two cores gave 214,000 answers a second while updates flowed, and 328,000 with none.
On `deploy/world.csv` up to 2.5% got SERVFAIL, because the room was full.

**Causes.** A denial that waited was written three times: to find that it was a denial, to see whether it fitted UDP, and at last without a prefetch.
Each had an allocation, a semaphore's permit and a count on the socket's `Arc`, and crossed to another thread. Every view scanned all of them. And the
readers, who had the cheaper half of the work, outran the threads that answered.

**Fix.**

- A denial that is sure to wait and sure to fit is not written. Its name is hashed once, where it was hashed four times.
- The queries of one batch wait as one parcel.
- The threads that read also empty the room, in turns of one batch each. The kernel then drops what a site cannot answer. A socket pair wakes a thread
  in `poll` for a new view, which [the first design](waiting-room.md) had a second thread for.
- The room holds 80,000 queries for each thread, and drops further ones without a reply.
- Each version's facts are sorted once. A new set of fences only refills the Bloom filter. It used to sort all fenced facts again, twice for each event.
  That gain was reasoned, and not measured.

**Measurements.** The machine had a load average of 90 to 170 on 32 cores, and the flooded site seldom got its two cores. Answers a second varied threefold
between like runs. So the table has CPU time for each reply, from the best runs, at 600,000 offered a second on the map:

| | In user mode | In the kernel | Other threads | Replies a second | For each core |
|---|--:|--:|--:|--:|--:|
| No updates | 2.0 µs | 6.1 µs | 0.9 µs | 240,000 | 111,000 |
| 300 updates a second | 2.7 µs | 5.4 µs | 2.0 µs | 196,000 | 99,000 |

That is 89% for each core, where the aim was 90% of the answers. A more disturbed run gave 58%. The code before gave 62%, in a disturbed run too.
What is left is mostly the updates' own work on the same two cores. No run had a SERVFAIL. In the least disturbed run beyond capacity, denials took 262 ms
at the median and 386 ms at the p99, and 76 ms of that was the socket's buffer. **These need repeating on a quiet machine.**

**Not built.** Keeping the written denial, and patching its SOA at the release, would spare the second lookup. It needs five times the memory, and a second way to make an
answer. Dropping due queries by their age would lose replies on a stalled machine, where a late one still helps.

**A second look.** Answers a second still varied by a quarter between like runs, so the measure was `perf`: the time in user mode for each 100 that the query threads spend in the kernel, which follows the replies.

| | No updates | 300 a second |
|---|--:|--:|
| Before | 31 | 48 |
| A denial that will wait reads only its bucket's keys, and no leaf | 34 | 46 |

In adjacent runs the site gave 231,000 answers a second without updates and 191,000 with them, or 83%. Another pair gave 66%. So the change is too small to show there.
About 7 of the 17 points are the updates' own work on the same two cores, and 8 are the first look at each query. Reaching 90% on two cores would take
parking queries unseen, which would make referrals wait with the denials.

**The roofline.** In a calmer sitting, a release build of `f608172a` gave 263,000, 257,000 and 284,000 answers a second without updates, and 250,000, 236,000 and 221,000 with them, or 88%.
Two pairs at a load of 100 gave 77 and 79%. In the calm one, `perf` put the query threads at 93% of the two cores without updates, and at 85% with them. So even if waiting were free, a site on two cores would give 91%.
Waiting itself costs about 4 points. More cores would spread the updates' share, which was not measured.
