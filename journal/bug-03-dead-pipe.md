# Bug 3: the pipe of a dead replica spoke for a clean candidate

**How it showed.** A confined replica filled its pipe with requests for a ticket for a thief's keys, and ended. After its restart it steered the
kernel's next process id to that of its dead run. The clean candidate got that id, the warden signed a ticket for the thief's keys, and
the candidate presented it. A second dead pipe spoke for the scout.

**Cause.** The warden knew the sender of a report by its process id, and went on reading the pipe of a process that had ended.

**Fix.** Each process that a warden starts gets a number that is never used again, and its reports bear that number. Its pipe is closed when the
warden drops it. A candidate presents only a ticket for its own identity.

We then went through every report. One more decided something lasting on a bare word: any process could have settings on trial kept as the last good ones, by
reporting `established`. Now only the incarnation that the warden takes to be in force can. These words remain unproven, and are taken only
about the speaker's own site, which is one of the faults if they are false: that it has flushed a version, that it is unfit, and that the first seal exists, which only
brings a turn forward. For the others see [bug 4](bug-04-forged-size.md) and [bug 5](bug-05-old-roster.md).

**Test.** septet: `the_pipe_of_a_dead_replica_does_not_speak_for_a_candidate_with_its_process_id`. Without the fix it fails, because the ticket is signed. The two
smaller changes have no test of their own.

**Reproducer.** `dead-pipe.py` still gives the candidate a dead run's id, and now ends with "the thief's keys did not come into force".

**Cost.** None.

## An attempt to break it

An independent reviewer followed each report from the pipe to the ticket, by reading: a run that ends while its ticket is being signed, a report that waits in the queue
while its run is replaced, and a replica that speaks as either scout. All held. A ticket leaves only if the present run has asked for those very keys.
