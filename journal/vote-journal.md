# One file for all views

**The problem.** Simplex keeps a file and an open descriptor for each view until a later one is finalized. A
[week without a finalization](unfinalized-views.md) used up the descriptors, and a replica could then not start. In ordinary
running every block also made one file and removed another.

| Option | Against it |
|---|---|
| Close idle files | The files, and the work for each block, stay |
| Patch Simplex to put many views in a file | A fork of the code that safety rests on |
| Log each of its writes, with the offset | A crash could show it half a write, and replay needs every record |
| **Keep its files in memory, and append the whole of one at each flush** | A view's 1 kB is written about five times |

We took the last (`consensus/vote_journal`). It reuses the store's checksummed records, and the number of flushes before a vote is
still one. A new file begins with a copy of all live views, every second or 64 kB, and at each start.

**Damage is easier to tell from a crash.** Simplex cuts off what it cannot read, so we had counted its cuts, called three of them damage, and
stored that verdict with the secrets. Now nothing is cut off. A sound record behind a bad one is damage, and so is a journal that ends
before its mark. Both show at every start, before any vote. The price is that a flipped bit in a view that was already pruned
also costs the site a recovery.

**What we got wrong.** A file first lasted for 512 kB, which is 25 s in an idle cluster. Two fault tests failed. A backup of that age that was unpacked over
every site overwrote the live file, so all lost their votes. And a replica whose folder was deleted went on writing to the open file for that long.

**Checked** by 342 cases of [the aimed search](aimed-faults.md) before that change, of which 152 strike while a file is replaced, and by 89 after it. None failed.

**Measured** once, on an idle cluster of seven on a busy machine: a view cost one replica 8.1 ms of CPU time and 36 kB of disk writes, against 9.2 ms and 54 kB.
The rate under load was not measured.
