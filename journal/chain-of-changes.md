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
| What `sync` fetches | Digests, with 16 bytes for each name in a volume | Links, which are 14 times as large |
| Who writes the archive | The warden, unread, and never over an existing file | The replica, in a shared folder: one thief would erase 30 days, and could leave anything for its successors. Hard links as for segments: 20,000 of them in each recovery |
| Its bound | 20,000 files, 96 GiB, and half of what the disk can spare | A setting. A wrong default either fills small disks or wastes large ones. An age: a quiet registry's history reached back years, and still does |
| Records in an entry | The RRsets that differ, whole | All records before and after. A hoster's one new DS would repeat thousands of addresses. Single records: an undo could not tell whether another key has changed that RRset since |
| Deletions of free names | As before, 64 for each registrar | In the chain. They cost no quota, so any registrar could move the window on within seconds |
| The raise | Old outcomes and pages stay, are read behind the new ones, and drain | Converting them. That is up to 16 million deletions in one step, and readers need the old form anyway until a cluster is raised |

**The window counts different names in each volume, not changes.** A registrar that changes the same hundred names for ever so pushes out no others, as before.

**`sync` moves its count on while it sends.** Its updates require `untouched-since`, which execution can judge only within the window: 50 s at 10,000 changes a second. Every 10 s it fetches a new proof, and an update
whose names that shows untouched takes the new count. So a run has no limit of size or length.

**A release of a hold was bound to the history** (bug 981). That is now one entry for each held name, which goes with the hold.

## What went wrong

- The first tail was bounded only by bytes. A registrar that replaced many large delegations could then move 16 MiB through it between two glances of the archiver, and so keep the changes before them out of every site's archive.
  A volume now stays for 10 s after its end, up to 256 MiB of tail.

## What remains

- A site that was away never fills its gaps by itself. If all seven disks are replaced within 30 days and nobody copies the files, those changes are gone.
- The archive is bounded by size, so a flood of changes shortens it: at 10,000 a second it holds ten hours.
- `log NAME` without `--since` fetches every digest, up to 5 GB. A Merkle tree over each digest would make that about 10 MB.
- The simulator has no archive. The lab's test and the warden's cover it.
