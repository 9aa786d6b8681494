# Bug H3: one failed flush of a witness made a sound disk look restored

**Found by** a model that wrote none of the code, on the real programs.

**How it showed.** One `fdatasync` of the witness gave EIO, or its helper was killed during one. The site then held itself to have lost votes, and wrote that into its witness. With four of four sites hit, updates and answers stopped for good.

**Cause.** After the error the warden read the file, found the record that it had just written, and compared that with the one before. Later votes than it knew meant a restore with the memory.
The same code had the opposite mistake: any error cleared the flag on which that comparison depended. So a real restore was missed if the first read after it failed.

**Fix.** The helper announces each write once it has found the expected record, and before it touches the file. The warden keeps the last record that was announced. Only votes beyond both that and the last read show a restore, whatever has failed in between. A write that was not confirmed is repeated, even if no vote waits.
A starting warden and the commands make a request three times if it fails at once, so that one bad read does not pass for an empty witness. A helper that dies is no longer taken for an unfit volume.

**What was rejected.** Remembering every record that the warden *asked* to write is too much. A restored replica can flush another vote in the place of the lost one, and its record is then the same as the file's, byte for byte. If the read fails just then, the lost vote passes for the warden's own. A random number in each slot does not help, since a restored process draws the same one again.

**Cost.** One byte on a pipe for each vote, which nothing waits for.

**Tests.** `warden/src/witness/aimed_search.rs` runs the real writer and helper. Each read, write and flush fails alone and with up to three steps after it: plainly, with a torn slot, and with the helper's death. Votes must go on, and a restore must still be noticed. The simulator's own aimed search could not have found this, since its witness is a model without that code.
