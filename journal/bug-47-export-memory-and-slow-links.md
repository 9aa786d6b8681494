# Bug 47: one hostile site ended the export, and a slow export always failed

**How it showed.** A reply of 63 MB from one site took over 2 GB of the client's memory, and ended it. A download that took longer than a refresh period failed at all seven sites.

**The causes.** The client decoded chunks of any length, and compared the root with the seal only at the end. It read the whole zone from one incarnation, and began anew after each failure.

**The fix.** The client checks the table of chunks against the seal first, refuses a chunk of over 256 kB, and checks each before it reads the next. It keeps what has passed.
The sites take turns of 20 s, which double from round to round. Each is sent a short hash for every few names that the client has, and sends only the parts of its own version that differ.
So a handover, or a liar that sends slowly, costs one turn. The export gives up when a whole round brings nothing.

**The tests.** `export_reads_no_chunk_that_is_oversized_or_not_under_the_seal` and `an_export_ends_though_every_download_breaks_off_and_the_zone_keeps_changing`.
The first failed without the check of the table, and the second when nothing was resumed. In `export-memory.py` the export now takes 82 MB and goes on to an honest site.
In `slow-export.py` it ends after 24 s. With four new names a second, and a link that needs 30 s for the zone, it ended after ten turns and 37 s.

**What is left.** A changed name is sent again together with its neighbours: two to four up to 8 million names, and more beyond. So the link must be some times faster than the zone changes.
On one that is not, the export logs each turn, and fails after 100 rounds, which can take days. It has not been tried with a zone of 6 GB.

**The cost.** Chunks are checked on one thread. Each turn after the first sends up to 16 MB to a site, as the body or the query of `/zone`.

**An attempt to break it.** A reviewer who had not written the fix found no way to a torn zone, since the root is compared at the end, nor to unbounded memory: by reading, the longest table takes about 400 MB.
But while no honest site served the zone, a liar could keep the export going for ever by sending the same genuine chunk in each turn. The export now fails after 100 rounds.
`a_liar_that_sends_one_genuine_chunk_again_and_again_does_not_keep_the_export_going` failed without that. One hostile site could also still end every export, in another way: [bug 77](bug-77-places-for-exports.md).
