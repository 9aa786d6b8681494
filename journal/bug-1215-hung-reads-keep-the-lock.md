# Bug 1215: a witness whose reads hang kept a killed warden's lock

**Found by** a model that tested the witness on a FUSE volume which withheld its replies.

**How it showed.** After `kill -9`, every new warden said "is in use" until the volume returned.

**Cause.** The fix of [bug 692](bug-692-hung-witness.md) moved only the exchange of records to a helper process. The warden's own threads still checked the folder's place before each write, and looked for [left-over slots](bug-1162-left-over-slots.md) at the start.

**Fix.** All that is done on the volume is now one list of requests, in `witness/place.rs`, and only a helper carries them out. The threads that were left behind after 3 s are gone. A helper that is too slow for a start or a command is killed.

**Test.** lab: `neither_a_starting_warden_nor_a_withdrawal_reads_its_witness_itself`, which failed before the fix.
