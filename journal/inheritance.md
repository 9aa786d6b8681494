# Inheriting a version by reading

## The problem

The warden copied the old incarnation's images and journal into the new one's folder, names and all, and the store took heights
and order from those names. A broken-into replica could leave an empty segment numbered just below 2^64. It survived every reboot,
and the replica crashed once its own numbers overflowed. A renamed image also survived, and hid all steps after it.

The copy was also the only way for a version to pass between folders. A candidate that had been emptied could not get it back.

## The options

| Option | |
|---|---|
| Check the names while copying | Leaves every other property of a file to be thought of. The warden would have to parse what a replica wrote in order to check contents. |
| Always fetch from the peers | Moves the whole zone every ten minutes, and fails when this site holds the only copy. |
| **The candidate reads the other folders as untrusted sources, and writes its own image** | Chosen. Only the verified tries and their seal cross over. |

A recovery of one site with 200,000 delegations (61 MB) took 2.7 to 4.0 s with the copy, and 3.3 to 4.2 s by reading. These are four
runs each, side by side on a machine with a load above 100, so the difference says little. The image is flushed every 4 MB, as the
copy was. We did not measure the running replica's flushes again.

Inherited steps are not offered to peers. Only their result is verified, so a padded step could get an honest site blamed. A peer that
is behind asks another site, or fetches the chunks that differ.

At first a replica read its sources only if it had no sealed version at all. That can stall a cluster: the predecessor stores the seal
that hands over, and is ended before its successor has that seal. So a replica reads them until its own roster names it.

## Names mean nothing

An image's height is that of the seal in its last record. Segments are merged by the heights in their steps, so they may overlap and
have any number. A new file takes a free number, and no file is ever overwritten. The loader goes on past a gap or a bad image, and
keeps the newest state that verified on the way.

## When a file may be deleted

We checked every deletion against the Rule that a site keeps its newest sealed version, and found five that could break it.

| It deleted | Now |
|---|---|
| At start, all images but the newest finished one, before that was verified | Only once a version has been loaded from it, and nothing is missing |
| During a transfer, all images, for a checkpoint without a seal | Only earlier checkpoints |
| After a transfer, all segments, whatever their heights | Only those with nothing newer |
| A file with a damaged header, on opening it | It is reported, and goes with the next image |
| An image of the same height, before writing its replacement | The new one takes another number |

All of this is now one function in `store/prune.rs`. An error in reading the replica's own folder ends the run before anything is deleted.
