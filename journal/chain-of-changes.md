# The chain of changes

## The problem

Below level 9 an update changed 1.55 leaves of the zone and up to six entries of the books: its outcome, a page of history, that page's place in a queue, and later the deletion of each.
A throwaway patch that left them out took `execution-costs` from 50 to 27 µs an update. The history also served its readers badly. It had no records, could not be asked by registrar or time, and
held 250,000 names, so that `sync` proved nothing behind that many changes, and by default only listed differences above 800 changes a second.

## The design

Each version that changes a name adds one *link* to a hash chain. About 4 MiB of links make a *volume*. The books keep the last links (the tail), the last digests (the window), and the hashes of 20,000 volumes.
Each site's warden keeps the volumes in `data/archive`. A version's outcomes go into one page for each second of expiry. `ledger/src/chain/mod.rs` has the table.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the part lies that execution reads | In the books, as a few large entries with neighbouring keys | A third table beside the two tries. Images, steps, leaps, chunks, patches, the rescue and the estate's id would each need a third case. The cost was never the trie, but its many scattered entries |
| Outcomes | Pages by expiry and height, outside the chain | In each version's link, dropped whole by age. One update that is signed for a day would keep its whole link, and after a power cut outcomes are forgotten for each registrar apart. Pages keep those rules unchanged, and refusals stay out of the archive, where a race for a name would fill it |
| Finding an outcome or a name | Sorted runs that never change, merged as in a log-structured tree, and made from the books alone | One hash table that all forks share: it needs a lock, and must keep what any old version may still ask for. A persistent map: a path of copies for each update. Runs inside the books: each merge would be written to the journal |
| Where the archive's bytes come from | The tail of any stored version | The steps as they pass. A power cut at all sites would lose the unflushed end everywhere, and so would a cluster whose sites all leapt. The tail makes the archive need no flush before an acknowledgment, and no code in recoveries |
| Verifying an old volume | Its hashes in the books | Walking the chain back from the seal: one volume that nobody has would end all proof of those before it, and a day from last month would cost the whole month |
| What `sync` fetches | Digests, with 16 bytes for each name in a volume | Links, which are 12 times as large |
| Who writes the archive | The warden, unread, and never over an existing file | The replica, in a shared folder: one thief would erase 30 days, and could leave anything for its successors. Hard links as for segments: 20,000 of them in each recovery |
| Its bound | 20,000 files, 96 GiB, and half of what the disk can spare | A setting. A wrong default either fills small disks or wastes large ones. An age: a quiet registry's history reached back years, and still does |
| Records in an entry | The RRsets that differ, whole | All records before and after. A hoster's one new DS would repeat thousands of addresses. Single records: an undo could not tell whether another key has changed that RRset since |
| Deletions of free names | As before, 64 for each registrar | In the chain. They cost no quota, so any registrar could move the window on within seconds |
| The raise | Old outcomes and pages stay, are read behind the new ones, and drain | Converting them. That is up to 16 million deletions in one step, and readers need the old form anyway until a cluster is raised |

**The window counts different names in each volume, not changes.** A registrar that changes the same hundred names for ever so pushes out no others, as before.

**`sync` moves its count on while it sends.** Its updates require `untouched-since`, which execution can judge only within the window: 50 s at 10,000 changes a second. Every 10 s it fetches a new proof, and an update
whose names that shows untouched takes the new count. So a run has no limit of size or length.

**A release of a hold was bound to the history** (bug 981). That is now one entry for each held name, which goes with the hold.

## Figures

`execution-costs 1000000`, in the `quick` profile, on four cores of a machine with a load average of 80 to 150. Old and new ran side by side, three times. Both ended with the same root of the zone.
The times are the executing thread's CPU time, which leaves out the assembly of the largest blocks. The bytes are those of the steps.

| | Before, µs | After, µs | Before, bytes | After, bytes |
|---|--:|--:|--:|--:|
| An update in a block of 2,000 | 26.1, 33.1, 25.7 | 19.6, 20.2, 21.8 | 632 | 668 |
| Of 400 | 56.4, 53.4, 48.2 | 40.1, 49.8, 35.8 | 757 | 785 |
| Of 30 | 80.0, 108.3, 70.7 | 60.0, 80.7, 57.1 | 1,060 | 963 |
| A whole block of 3 | 576, 417, 525 | 401, 386, 401 | 3,957 | 4,401 |
| The books | 504,769 entries, 26.9 MB | 9,777 entries, 25.4 MB | | |
| Minutes 3 to 6 at 10,000 a second, once | 37 to 40, and 1.27 GB | 27 to 28, and 1.21 GB | 710 | 735 |

**That is 0.75 of the time, and the patch that kept nothing had 0.54.** In a profile of all sizes, looking for a replay takes 2.6%, making entries 1.8% and forgetting 1.7%. Hashing the links and pages comes on top, and was not told apart.
Outcomes and history were not timed one without the other. The patch gave history two thirds of its gain.

**The disk is written no less.** Four real sites with 100,000 names, at 3,000 updates a second, wrote 3.6 and 3.7 kB an update with release 0.2.0, and 4.0 kB twice now. A step has fewer entries, but now has the old and new records,
and the archive takes 205 bytes more. Most of the rest is probably images, since one is written whenever the journal has a quarter of the state's size.

| On four real sites | Result |
|---|---|
| 165,000 updates in 110 s, with a recovery of each site every 30 s, a cold one, and a kill | Every site had all seven volumes. `log --json` listed 165,000 changes in 4.5 s, and applied to the first export they gave exactly the last |
| `sync` of 141,441 names, while three other keys made 1.07 million changes | All were saved, in one run of 69 s |

## What went wrong

- The guess was that fewer entries would mean fewer bytes on disk. The records that `log` needs take all that is saved.
- The first tail was bounded only by bytes. A registrar that replaced many large delegations could then move 16 MiB through it between two glances of the archiver, and so keep the changes before them out of every site's archive.
  The first cure kept each volume for 10 s, up to 256 MiB of tail. That was in nobody's quota, and [let one registrar stop all updates](check-of-the-chain-and-proofs.md).
  The tail is bounded by bytes again, and the store hands the archiver each version that closes a volume.

## What remains

- A site that was away never filled its gaps by itself. [Now it does.](bug-h22-lost-history.md)
- If all sites lose power within a burst of over 12 MiB of links, before any has archived its start, those changes are in no archive. `log` reports the gap.
- The archive is bounded by size, so a flood of changes shortens it: at 10,000 a second it holds twelve hours.
- `log NAME` without `--since` fetches every digest, up to 5 GB. A Merkle tree over each digest would make that about 10 MB.
- The simulator has no archive. The lab's test and the warden's cover it.
