# Bug 210: a site that restarts during its unsealed handover can refuse in an outage

**Open.** It takes more than f faults, and no answer is wrong.

**How it showed.** `new_seeds_keep_every_promise` drew the seed 3086339572, which has four sites. Site 4's handover was final and not sealed when a partition left it only site 1 in reach. Both served marked answers for 16 s.
Then its warden restarted the old replica, since the recovery was held up, and after that the candidate. From then on site 4 refused, until the check ended the run 3 s later.

**Cause.** By the log, neither process voted or reached the new epoch again. The rest is by reading. A replica starts its engine only when a quorum has answered its mark, so neither learns again that the handover is final.
Site 1 knows of it, so its pledge does not count with that of the old incarnation ([bug 66](bug-66-dark-after-a-missed-handover.md)). The new one gives none, since by its own state it is not in force. Site 4 then lacks one pledge.

**Test.** `known_bug_210_a_site_that_restarts_during_its_unsealed_handover_serves_in_an_outage` replays that seed, and so depends on its schedule. No fix was tried.
Until there is one, `new_seeds_keep_every_promise` can draw such a seed again. How often was not measured.
