# Bug 688: scraped mirrors raised a false alert, and silenced the brake's

**Found by** two models, which tested the mirrors and leads from reading.

**How it showed.** With mirrors under another job, `SeptetNoQuorum` fired in a sound cluster, and `SeptetDeletionBrake` stayed silent. A mirror's `/status` said level 6, no serial period and no pending version.

**Cause.** The rules named the job only for `up`. The status had defaults for all that a mirror does not know.

**Fix.** Every selector names the job. A mirror gives its pending versions, and leaves out the level, the period and four other figures from the books, which it lacks. Sending those would take a message that mirrors of 0.1.0 reject.

**Tests.** The last case in `deploy/alerts.test.yml`, and the end of `a_candidate_asks_for_its_ticket_only_when_a_far_mirror_has_its_version`.
