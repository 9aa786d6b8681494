# Bug 352: three old disks never rejoin while a handover has no seal

**Open.** No answer was wrong, and the zone is served, marked. Updates stop until a [rescue](../docs/runbooks/refound.md), which was not run for this case.

**How it showed.** In one of 200 simulated runs that attacked the fix of [bug 295](bug-295-needless-rejoin.md). Three sites lost their votes while a fourth was handing over.
One of them [rejoined](bug-24-three-old-disks.md), and its votes made the handover's block final. That block was from before the view of its rejoin, so it ended, as it must. Nothing was sealed in the next 140 s, though all three were restarted.

**Cause.** The four sound sites have executed the handover, and stand in the next epoch. They cannot seal it alone. A replica that waits to rejoin executes no block and follows only sealed versions, so it stays in the earlier epoch.
It does not know the newcomer's key there, and rejoins only in its own epoch. The fix of bug 295 has no part in this.

**Test.** `known_bug_352_three_old_disks_rejoin_while_a_handover_has_no_seal` restores three sites when the handover's block is final. Without the restore the same scene heals.

**No fix was tried.** The waiting replica already learns that the handover is final, for its pledge. It would have to execute the blocks up to there without a vote, and then ask the new roster where it stands.
[The model](../docs/models.md#the-rejoin) should check that first, since a mistake here can fork the log.
