# A restarted replica voted while its witness was missing

**Found by** a model that wrote none of the code, in a site's log and by reading.

**How it showed.** A new incarnation was restarted while the witness's volume was away, and then wrote votes to its journal. It sent none. But a power cut would have left those votes beside a witness without a record of that incarnation, and the site would have reported `witness-empty`.

**Cause.** The warden told the second process that the witness knew it, although only its own memory did.

**Fix.** The warden also says whether the file has been flushed with a record of the incarnation. If not, the replica waits for that before its first vote, as a new one does.

**What was rejected.** Calling such an incarnation unknown would undo `site confirm-disk` at each restart of the replica. Letting every process wait would slow each restart beside a witness that is away.

**Cost.** One flush of the witness in such a start.

**Tests.** `nothing_is_voted_while_only_the_wardens_memory_knows_the_incarnation` and `an_incarnation_that_is_heard_while_the_volume_is_away_is_yet_to_be_written`.
