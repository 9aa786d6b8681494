# Bug H15: a missed pause was forgotten on a full disk

**Found by** a model that wrote none of the code, by reading, and then shown on the real programs.

**How it showed.** A site learned that its clock had missed a pause while its disk was full. Its next replica trusted the same clock, and denied a saved name after the next pause in 10 of 10 rounds.

**Cause.** The replica reported the pause once, and the warden only logged the failed write. A note that could not be read counted as absent. Each of the warden's other notes had a reader and a writer of its own, with the same mistakes.

**Fix.** `warden/src/notes.rs` is the one type for them. A read gives present, absent or unknown. A write that fails stays owed: reads give what it would have stored, and the warden repeats it four times a second.

| Note | While it is unknown |
|---|---|
| `missed-pause` | The next replica asks its peers |
| `forked`, `fork-shown` | No candidate is cold, unless an operator orders that |
| `displaced`, `rescue-steps`, `founded-with` | The command fails, and names the file |
| The marks of volumes, `witness-volume` | The volume counts as away |
| `first-seal` | The site's slot moves |

The warden tells each new replica of the pause itself, and also a candidate that already runs, which would have taken over with the same clock. `missed-pause` is now empty, so that it needs no block. A mirror's warden keeps its own in the same way.
The zone key, the roster, the last good settings and `token.toml` also passed for absent after an error, and no longer do.

**Cost.** The file no longer explains itself. The status and the manual do.

**What is left.** A disk that takes not even an empty file until the warden has ended keeps no note. The next warden then trusts the clock until it misses another pause.

**Tests.** `a_missed_pause_that_cannot_be_noted_binds_the_next_replica_and_is_noted_later`. A search in `notes.rs` fails each read, write and flush, alone and with up to four after it. It found that the first version read an absent note again, and could then call it unknown.
