# Bugs 755, 771 and 366: a rescue lost saved updates in silence, or could not use a sound site's

**Found by** a model that compared the journal with the list of known issues.

**How they showed.** A survivor with a damaged or old disk testified like any other, and the estate lacked what only it had had (755). Where a witness noticed, the site was kept out altogether.
So five old disks left no rescue, although a sound site had all the data (771). Dealers that had missed a founding dealt a second one with no word about lost updates (366).

**Cause.** One testimony stood for two things: that a site has left, and that its disk has lost nothing.

**Fix.** A testimony now says whether its disk is sound, lacking or unconfirmed. That comes from the witness, the mark beside the secrets, damage in the journals, and a last vote whose block is missing.
`rescue settle` needs three sound ones and no missing final block. Otherwise it refuses until the operators state `--not-restored` or `--accept-loss`. `rescue withdraw --old-disk` lets a restored site add its share.
Every dealer of a second founding needs `--abandon`. Dates alone no longer choose between two histories (`a_founding_that_was_given_up_does_not_win_by_its_height`).

**Cost.** One more option for survivors without witnesses, and for testimonies of 0.1.0 (D52).

**What remains.** A hostile survivor can call its disk sound and leave blocks out. If the two others had missed those, nothing in three testimonies differs from a cluster that never saved them (`known_bug_755_a_rescue_notices_a_survivor_that_hides_saved_updates`).
Updates that a late survivor brings after the new cluster has saved others must be sent again, since their prerequisites may no longer hold.

**Tests.** lab: `harmed_survivors.rs`, and `a_later_founding_keeps_what_one_site_or_one_folder_of_a_lost_one_has`.
