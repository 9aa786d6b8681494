# Bug 1090: signatures that had just expired were sent, and the check blamed good ones too

**Found by** a model that ran `septet-check` on busy cores. Both rollover scenes, whose signatures last 30 s, reported 1 and 16 that were "outside their time", just after an outage.

**Cause.** There are two. The records of those runs are gone, and one further run of `cancelled-rollover` on busy cores passed.

- The judge dated all copies of a reply by when the recorder had read the first server's. That server could be slow, and the recorder was held up for up to 5 s.
  Each of the three questions that the reports name was also answered by a guard, which goes by its own clock. So the guard's signatures were still good when it was asked, and this is the likely cause.
- A site went by its newest seal alone until that was 10 s old ([bug 60](bug-60-expired-signatures-after-a-stop.md)). So when seals stopped, it could send a signature for up to 10 s after its end, which breaks D11. Validators reject such an answer.
  It takes a renewal that is overdue. On real processes, an outage that a few seals broke 6 s before the signatures' end gave 294 such answers, up to 7.3 s late.

**Fix.** Within those 10 s a site goes by its clock, which cannot be wrong by more. It also counts one second ahead, since a view is used until the next is published. The judge dates each server's copy by its own arrival, without the recorder's delays.

**Cost** (B16). A site whose clock is ahead refuses a signature up to 11 s before its end.

**Tests.** `signatures_expire_in_the_first_seconds_after_the_last_seal_too`, and the judge's `a_signature_that_had_expired_when_it_arrived_from_that_server`. Both fail without their fix. No test shows the added second.
