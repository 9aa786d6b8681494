# An import that streams

## The problem

An import held the whole zone on the heap, and parsed it on one thread. 8 million delegations took 2.6 GB and 59 s on 1.6 of 8 cores, so 160 million would have taken 49 GB and 19 minutes.
The owners file was a hash table of names, which alone would have taken over 10 GB. [streaming.md](streaming.md) has the earlier step, which only kept the zone from being there twice.

## What the import gives

| Option | Why, or why not |
|---|---|
| A stream of parts | The checks of holds, undelegated names and look-alikes look names up all over the zone. Each would have needed a second form, and so would `sync` and all tests |
| **A trie whose entries lie packed in mapped scratch files** | Every caller stays as it is. The heap has only the branches: 12 bytes a name at 160 million. `Trie::scan` over `Trie::parts` is the sorted stream |

The price is the trap of [packed segments](packed-segments.md#lending-a-leaf-that-is-not-there): a loop over a whole trie keeps every leaf that it unpacks. So `Draft::read_in_parts` now unpacks 8,192 leaves at a time, and its results cannot borrow from them.
The first block's passes use it too. Its census listed one key for each use of a host, which would have been 8 GB, and now counts within each part first.

## Parsing on all cores

A line's meaning depends on `$ORIGIN`, `$TTL`, the last TTL, the last owner and open parentheses.

| Option | Why, or why not |
|---|---|
| One thread finds the tokens, and the others read them | Exact, but the tokens of 350 million lines would cross between threads |
| Guess that each piece begins as the last checked one ended | BIND's dumps change `$ORIGIN` at each delegation with glue, so many guesses would fail |
| **Guess from the lines that start with `$`, check the guess in order, and parse again if it was wrong** | A wrong guess costs only time, so the guess need not be exact. A piece with a fault is always parsed again, so messages come from the true context |

The frame's count and checksum still see each line in order, on the reading thread. A test cuts awkward files at every size from 1 to 59 bytes, and one in eight of all other tests' texts is read again in pieces.
Two rules depended on where a piece ended, and were changed. The record just after an export's opening line now counts as part of the export. And a fifth set of NSEC3 parameters is refused at its first record, not at the next.

## Sorting

Records go into 1,024 parts by the label just below the apex, so a delegation meets its glue. Leaves then go into 1,024 parts by their hash. Both are spilled in runs of 128 MB.

- One spill would do for plain delegations, if the first went by the NSEC3 hash. But names further down can belong in any part, so that needs two paths. The second spill and its LZ4 cost under a tenth of the CPU.
- A file for each part would hit the usual limit on open files. A mapping for each block would hit `vm.max_map_count`. So there is one file for each run.
- zstd is in the build already, but without optimization. LZ4 in safe Rust halves the runs.
- A part's last leaf links to the next part's first. It is packed without that link, and the 1,024 links are put in afterwards.
- The owners have the same parts as the records, so a thread's lookups stay within 5 MB. A name with two owners now shows only after the sort, and is still reported before any later fault.

## Figures

By `experiments/founding/measure.py`, with 5% DS, an owners file, and both files from pipes. Three cores were shared with the generator and with other work, so only the CPU time counts. Each figure is from one run.

| Delegations | CPU s, before; now | Heap in MB, before; now | Scratch, MB |
|--:|--:|--:|--:|
| 160,000 | 0.9; 0.9 | 78; 135 | 0 |
| 1.6 million | 10.8; 10.4 | 563; 445 | 101 |
| 16 million | not run; 125 | not run; 546 | 1,666 |
| 160 million, projected | 1,250, or 2.6 minutes on 8 cores | 49,000; about 3,000 | 17,000 |

Both releases give the same digest at the two sizes at which both ran. The projected heap is 1.9 GB of branches, and 1 GB for ten times larger parts on eight cores.
The scratch files are mapped, so they count as resident while the system has room for them: the whole process had 1.9 GB at 16 million.

The reading thread took a twelfth of the CPU at 3 million names, and the later stages cannot overlap with it. So expect about 4 minutes at 160 million, and not 2.6.

The profile is flat. Copying takes 10%, SHA-1 9% and LZ4 6%. Nothing was gained in CPU time, and none was sought.

## What still grows

All names below one label are one table, so a zone like `co.uk` has that table in memory. A foreign NSEC3 chain without opt-out takes 70 bytes a link, which would be 11 GB at 160 million.
`--bundle` copies the text, and so is of no use at that size.
