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

## What we got wrong

That cost one AXFR after each recovery of the primary: for a registry, gigabytes every ten minutes. And the
objection to the second option was mistaken. A replica may never *expose* the version that began a serial,
but it seals or follows it, or replays it from its journal, and the zone in it is that of the exposed one.

So a site that notifies secondaries now also keeps the first version of each serial of the last 30 s
(`server/src/secondaries/serials.rs`), and that one stands for the serial. A successor makes them again from the
steps on its disk, and checks each against its seal, so it need not trust its predecessor about what was sent.
We rejected a note left by the predecessor for that reason, and a candidate that waits 30 s before it takes over
because that would put off a recovery. The 30 s are six times what Knot takes to change a zone of 4 million. The
memory that they cost at that size was not measured; `ixfr_leaves` bounds it.
