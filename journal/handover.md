# The handover

Every replica is replaced each ten minutes, also while two other sites are hostile. All figures are
from one 32-core virtual machine that was shared and very busy (load 90 to 230), a few runs each.
Trust their ratios, not their digits. [recovery-speed.md](recovery-speed.md) has the figures at full size.

## Make before break, or stop and fetch

Seven sites, the sample zone, sites 6 and 7 paused, one client that saves one update after another.
Site 1 is recovered. The loser stays in the product as `stop_first` in `site.toml`.

| | The recovery took | Longest time between two saved updates |
|---|---|---|
| Make before break | 1.7, 4.9, 4.2 s | 0.61, 0.61, 0.48 s |
| Stop first | 22.5 s | 21.2 s |

Stopping first is worse than it looks. With four voters left, the ticket cannot get onto the log at
all. The 21 s are the warden's patience, after which it runs the old replica again. Making first costs
the memory and disk for two replicas. The gap that remains is about one lease time, for which a new
incarnation releases nothing. The longer recoveries wait 3 s for the paused sites' one-time keys.

The test that replaces each of the five asks the site about 2,000 times a second meanwhile. On two
cores, of 25,613 queries none was lost, marked or stale: both replicas read the same sockets for a moment.
Each incarnation now has [sockets of its own](sockets.md).

## Warm or cold

400,000 delegations (84 MB), four sites, no load, no delay.

| | Fetched in chunks | `site recover` took |
|---|---|---|
| Warm | nothing | 1.16, 1.03, 0.98 s |
| Cold | 86, 88, 86 MB | 1.32, 1.36, 1.16 s |

On loopback the two hardly differ, as most of a second is the resharing. Warm is for the network's
sake: it takes only the steps since the copy. The copy is a real one, since through a link a hostile
old replica could change a file after it was checked.

## Chunk size

The same zone, cold, 25 ms each way between sites. The time is that of the transfer alone. To repeat
it, change `CHUNK_BYTES` and `CONNECTIONS_PER_SOURCE` in `crates/replica/src/transfer`.

| Chunks of at most | Connections to each source | |
|---|---|---|
| 32 KiB | 3 | 25.3, 25.3 s |
| 256 KiB | 3 | 3.5, 3.4 s |
| 2 MiB | 3 | 1.7, 1.7 s |
| 256 KiB | 10 | 1.0, 1.0 s |

The first choice, three connections, was too few: what counts is the bytes under way. We got them
from more connections and not from larger chunks, because one changed leaf spoils a whole chunk of an
old disk, and because a bandwidth limit can only be as fine as a chunk.

## A transfer that converges

When a pinned version has arrived it is old, and the steps since may be gone from its sources.
Fetching the difference is no cure: keys are hashes, so a few thousand updates touch nearly every
chunk. So a replica that is catching up asks its peers to keep their steps, up to the size of the zone.
The test of a cold recovery at 1 MB/s under heavy updates takes 31 to 38 s. With that request ignored
it had not ended after 100 s.

## Finding out an old disk

An old vote journal is as well-formed as the current one.

| Option | Fails when |
|---|---|
| A new incarnation at every restart | three or more sites restart at once: nobody is left to order the tickets |
| A count of runs, kept with the secrets | the copy was taken during the last run |
| A mark of the journal's reach, kept with the secrets | both folders go back together |
| That mark, signed and left with the peers too | all peers have restarted as well |

We use the last. A false alarm at three sites would stop the cluster, so the mark trails the journal
by a view, and a replica that finds itself unfit loses nothing until its successor is in force.

We expected Simplex to panic on a damaged journal, and meant to go by that. The test showed a damaged
header reported as a full disk, and its source shows that a damaged page is cut off with only a warning.
Now a bad header makes the replica unfit, and so do more torn files than crashes can leave.

## Whose word the warden takes

The running replica can only bring a recovery forward. A candidate tells the warden which numbers the
log has used, which is how a warden that was rolled back gets ahead again. The warden believes no
number above the Unix time in seconds, so a liar cannot use them all up.

## The binary

Hashing a file and then running it by name leaves a moment to swap it. Running the open file leaves a
moment to write to it. A pinned binary is read once, hashed, and run from a sealed copy in memory. With
no pin the warden runs its own executable through `/proc/self/exe`, to which Linux allows no write.
