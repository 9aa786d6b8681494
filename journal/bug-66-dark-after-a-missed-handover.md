# Bug 66: a site that had missed an unsealed handover was dark in an outage

It came with [the fix of bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md). It takes more than two faults, and gives no wrong answer.

**How it showed.** In one schedule of the simulator's seed 95, an outage began between a handover's block and its seal. Two replicas that were restarted then
did not learn of that block, and refused every query, while three other sites served.

**Cause.** A pledge does not bind its giver's successor, so a site used none from a later epoch than its own. That was more than safety needs: only the pledge of the incarnation that was replaced is void.

**Fix.** A pledge names the roster that its giver knows. Pledges count together if none of their givers knows another to be replaced. Where they differ on the roster, each roster gives a set,
and a fact is served if any set clears it, so a liar that invents a handover takes nothing away. The new incarnation answers in its predecessor's place, and its pledge counts at a site that has its ticket,
in its state or in a block of its journal.

**Tests.** `a_site_that_has_missed_an_unsealed_handover_serves_in_an_outage`, whose first case failed without the fix, `a_pledge_does_not_count_with_one_whose_giver_knows_it_to_be_replaced`, and
`a_successor_pledges_for_its_site_to_one_that_has_seen_its_ticket`. The simulator's demand that three sites in reach serve has no exception for epochs any more.

**Cost.** A question has 8 bytes more, and a list of doubts 228.

## A site that had missed the ticket too

It could not check the new incarnation's pledge, and was dark if it needed that one and could fetch no version. The successor could show its ticket, but that was rejected: every identity that was ever stolen
since would then count at a site that is cut off, which trades a refusal for a wrong answer.

**Fix.** That of [bug 210](bug-210-restart-in-an-unsealed-handover.md). A peer shows it the finalization that ended its epoch, it fetches the blocks, and those name the successor. That takes five votes of the roster that it knows, so a stolen ticket is of no use.

**Test.** `a_site_that_has_missed_a_whole_recovery_counts_the_successors_pledge`, in the simulator. Site 1 is cut off for the whole recovery and can fetch no version. Of the 16 combinations of restarts, 14 failed without the fix, and as many while an absence did not outlast the handover.
It replaces an expected failure which required that an unknown key count. That such a key must not count is now part of `a_successor_pledges_for_its_site_to_one_that_has_seen_its_ticket`.

Another model's attempt to break this fix is recorded [with bug 210](bug-210-restart-in-an-unsealed-handover.md#an-attempt-to-break-it).
