# Bug 469: a replica kept the version of its last outage

Halfway through a rollover of a million names, three replicas of four still had 14 deleted segments mapped, which took about 150 MB. The fourth had none.
The first guesses were the resharing that had made the key, and the versions kept for IXFR. Both were wrong. The logs showed that just those three had been through an outage of a fraction of a second.

`Inquiry` remembers the last outage so that it need not work it out for each tick, and that holds the version that was served. The inquiry lives until the epoch ends.
A kept version costs the memory of all that has changed since, which in a rollover or a bulk move is up to the whole zone. Rolling recovery hid that, since each handover ends an epoch.

The outage is now forgotten when the site can vouch again. The rest of the inquiry stays, since it remembers which sites were absent.
The first test passed without the fix, since it watched only the first of the outage's versions. It now watches all of them.
