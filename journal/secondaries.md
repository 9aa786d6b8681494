# Which versions an IXFR can start from

An IXFR must delete exactly the records that the secondary has. But `_seal` changes with every
version, and many versions have the same serial, so a serial does not name a set of records.

| Option | Why not |
|---|---|
| Leave the seal out of transfers | Its NSEC3 record lists TXT, so the copy would not verify. |
| Give each serial the seal of the version that began it | The same at all sites, but a replica may never expose that version. The seal would have to be carried in the replicated state. |
| Keep a journal of every version's changes | Work for each update at every site, with or without a secondary, and it does not settle the seal. |

Chosen: the first version transferred under a serial stands for it, and is kept. Versions share their
memory, and two are compared by hash, in time that follows the difference. A site without secondaries
pays nothing. What a kept version costs depends on how much has changed since, not on its age, so
that is the bound.

The price is one AXFR after each recovery of the primary. If that hurts a large zone, the second
option is the way out: an IXFR could then start from the stored versions of any replica.
