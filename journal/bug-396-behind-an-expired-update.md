# Bug 396: an update without a verdict held up its whole connection

**How it showed.** A registrar sent an expired update, a valid one of the same name, and one of another name. The second was failed behind the first, and the site closed the connection at once, as [bug 103](bug-103-passed-after-servfail.md)'s fix demanded.
The third was never read, on any try. Likewise an update that only waited for an earlier one stopped its connection ([bug 102](bug-102-one-name-one-round.md)).

**Causes.** The clerk had room for one waiting update. And the connection had to be closed, because an update that came again took its place behind those that had been failed for it.

## The fix

1. Updates that must wait are set aside (`intake/held.rs`). A connection has 48 KiB for them. One that has brought a registrar's update may borrow 4 MiB, and 32 can do so at a time.
2. An update that comes again has its first place in the order. The connection is closed only if the earlier update stays away for 2 s after a refusal. That still frees a sender who has given it up.
3. An update below its registrar's replay floor, or from before its key, can never take effect. It holds nothing back.
4. An update that has expired by the settled date gives up its names, once its connection brings a valid update whose inception is later than that expiry.

## Options for the expired update

| Option | Why not |
|---|---|
| Let others pass whatever is outside its time | One that is not valid yet is then executed last. So is one that has expired only by a step of the clocks |
| Let others pass, and have the site remember never to take it | A recovery forgets that every ten minutes |
| Only the replay floor (3) | Wholly safe, but a registrar with no recent outcomes stays barred |
| Have execution raise the floor to each saved update's inception | Wholly safe, but a new rule of execution, and a write for each registrar in each block. [Built at level 8](#the-floor-at-level-8) |

With (4), a reversal takes a wrong clock at the registrar and at the cluster alike, an operators' order that takes the date back, and a sender who then still sends the old update. A guard does not know the log's date, and has only (2).

## What setting updates aside would have broken

- A connection had one account for all its signers' quotas, which was right only while one update waited. Another signer's room would have let held updates go. Each signer now has its own.
- The room was learned when an update entered. With all entered at the start they would have gone one at a time, so the clerk now asks again after each verdict.
- A review by another model found that a small update which names the apex looks at every open name. With 120,000 names held back, 1,900 such updates would have cost a minute and 1.9 GB. The names and that list now count towards the connection's memory.

**Tests.** `an_update_that_is_held_back_holds_up_no_other_of_its_connection`, `updates_that_come_again_have_their_old_order_and_keep_the_connection`, `an_expired_update_gives_up_its_names_...`,
and the random `however_updates_come_again_none_is_shown_before_an_earlier_one_has_its_outcome`. The reproducer's unrelated update is now saved.

**Cost.** Up to 128 MiB at a site. A sender who signs anew after SERVFAIL waits 2 s longer for its connection to be closed.

## An update that is not valid yet

It still bars its names. A site could let a later update pass and refuse the earlier one from then on, but any other site would take it once it is valid, and so would this one after its next recovery.
The two would then be reversed. Only a verdict on the log could prevent that, and no update is refused for its time.

## The floor at level 8

**Who found it.** A model that read the limits for fixes that were left.

**How it showed.** A registrar's clock was ahead with the sites'. It gave an update up as expired, and saved another of the same name. When the date had gone back, the first took effect.

**Cause.** Expiry was judged only by dates, which can go back.

**Fix.** A saved update raises its registrar's replay floor to just below its inception. That compares two readings of the registrar's own clock, so it also holds under limits 27, 100 and 410.
There an expired update can still take effect, but no longer after one that was signed after its expiry.

**Tests.** `no_update_takes_effect_after_one_that_was_signed_after_its_expiry` and `a_registrar_that_shared_a_step_is_served_at_once_under_a_new_key`.

**Cost.** One write a second for each busy registrar. A registrar that saves an update under a step forward gets SERVFAIL afterwards, until the step is made up for or it has a new key (B11).
Its new updates look just like those that it gave up. The tests that demand service there now run at level 7.

`known_bug_396_nor_at_level_7` shows what remains below level 8.
