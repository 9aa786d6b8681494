# Bug 352: three old disks never rejoin while a handover has no seal

No answer was wrong. Updates stopped until a [rescue](../docs/runbooks/refound.md), which was not run for this case.

**How it showed.** In one of 200 simulated runs that attacked the fix of [bug 295](bug-295-needless-rejoin.md). Three sites lost their votes while a fourth was handing over.
One of them [rejoined](bug-24-three-old-disks.md), and its votes made the handover's block final. That block was from before the view of its rejoin, so it ended, as it must. Nothing was sealed in the next 140 s, though all three were restarted.

**Cause.** The four sound sites have executed the handover, and stand in the next epoch. They cannot seal it alone. A replica that waits to rejoin executes no block and follows only sealed versions, so it stays in the earlier epoch.
It does not know the newcomer's key there, and rejoins only in its own epoch. The fix of bug 295 has no part in this.

**Fix.** If a peer stands in a later epoch, the waiting replica executes the blocks up to the newest finalization that it can verify. It casts no vote for that, just as a candidate does.
It then asks the new roster where it stands. What the replaced incarnation has said no longer counts, or the newcomer could be passed over in silence.

The rules of the rejoin are the same, one epoch later. [The model](models-in-full.md#the-rejoin) was given that rejoin only after the fix. It finds no fork, unless the replaced incarnation's word counts (`heeds-replaced-incarnation`) or the replica at once votes for a block (`votes-after-handover`).

A first version of that check was taken back, since one search missed a situation that it was meant to reach. Its first epoch had one view, and a replica votes on into the next epoch only if there are two. Each test now names the situations that its search must reach.

**Test.** `three_old_disks_rejoin_while_a_handover_has_no_seal` restores three sites when the handover's block is final. It was an expected failure before the fix.

**Cost.** None.
