# Bug 1121: one old site that heard nobody denied saved names after a founding

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** Three of four survivors withdrew while they ran. The fourth was then paused or cut off, and a new cluster saved an update. The fourth denied it.

**Cause.** It kept their three pledges "for good". Those show that the old log has ended, but nothing of a successor.

**Fix.** Such a pledge counts for the minute in which its giver cannot have dealt, from when it was first asked for. After that it counts only while the giver's site says that it has withdrawn and knows of no successor.

**Test.** `a_pledge_for_good_ends_before_its_giver_can_have_dealt_unless_its_site_renews_it`.

**Cost.** If one of three survivors takes over a minute from its withdrawal to its restart, the other two refuse meanwhile (promise D9).

## Sites of 0.1.0

Such a site still kept the pledges for ever. It now gets only plain ones from a later release, whose own questions begin their nonce with four fixed bytes.
A new protocol number would have said the same, but in every handshake.

**Test.** `a_site_of_release_0_1_0_gets_no_pledge_for_good` was seen to fail.

**Cost.** One of three survivors that runs 0.1.0 refuses from another's withdrawal until its own (D62). The nonce has 96 random bits.

## What has no fix

If the two givers run 0.1.0 too, no later code takes part.

Two survivors that have not heard the third for a minute hear just what they would if it had dealt with two sites out of their reach. It may have named those as lost, but lost sites do turn up.
So they refuse, as `known_bug_1121_a_survivor_serves_beside_withdrawn_ones_that_are_slow_to_restart` shows.
