# Bugs 755, 771 and 366: a rescue lost saved updates in silence, or could not use a sound site's

**Found by** a model that compared the journal with the list of known issues.

**How they showed.** A survivor with a damaged or old disk testified like any other, and the estate lacked what only it had had (755). Where a witness noticed, the site was kept out altogether.
So five old disks left no rescue, although a sound site had all the data (771). Dealers that had missed a founding dealt a second one with no word about lost updates (366).

**Cause.** One testimony stood for two things: that a site has left, and that its disk has lost nothing.

**Fix.** A testimony now says whether its disk is sound, lacking or unconfirmed. That comes from the witness, the mark beside the secrets, damage in the journals, and a last vote whose block is missing.
`rescue settle` needs three sound ones and no missing final block. Otherwise it refuses until the operators state `--not-restored` or `--accept-loss`. `rescue withdraw --old-disk` lets a restored site add its share.
Every dealer of a second founding needs `--abandon`. Dates alone no longer choose between two histories (`a_founding_that_was_given_up_does_not_win_by_its_height`).

**Cost.** One more option for survivors without witnesses, and for testimonies of 0.1.0 (D52).

**What remains.** Updates that a late survivor brings after the new cluster has saved others must be sent again, since their prerequisites may no longer hold.

**Tests.** lab: `harmed_survivors.rs`, and `a_later_founding_keeps_what_one_site_or_one_folder_of_a_lost_one_has`.

## A hostile survivor

The first fix took a survivor for honest unless it was named as hostile. So one that called its disk sound and left blocks out still lost updates in silence, if the two others had missed them.

**No rescue can notice that.** Five sites have a saved block, of which two may be hostile, and two more may have missed it. So only five testimonies are sure to have it, and a rescue has at most four.
The liar hands in what it held just before the block. All testimonies are then those of a cluster that was lost at that moment.

**Fix.** Two of the sites that the operators do not name with `--honest` no longer count. So every rescue says that it cannot show that it has every update, until the operators name three honest sites or accept the loss.

**Cost.** One more option in every rescue, which scripts for 0.1.0 must add (D52).

**Tests.** `no_estate_is_settled_in_silence_with_a_survivor_that_may_hide_saved_updates` was seen to fail. `known_bug_755_a_rescue_notices_a_liar_that_the_operators_call_honest` shows the limit.
