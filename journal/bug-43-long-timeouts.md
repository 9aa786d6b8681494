# Bug 43: long timeouts and pauses outlasted their cause

**Partly fixed.** They now end when any absent site returns, however it was absent. They still run their course if no site was absent.

## How it showed

- In `septet-lab sim --seed 133295`, a one-way cut healed, and a third site whose vote was needed sat out a timeout of over 5 s.
- One site's disk hung for 20 to 35 s beside two hostile sites. When it was well again, no update was saved for up to 5 s more.

## The cause

Only a site's return took the back-off back, and a return was read from lease messages. A site sends those also while its disk hangs,
and while it hears nobody.

## The fix

Votes now count too (`consensus/attendance.rs`).

- A site that votes in a current view, after a whole lap of views without such a vote, has returned. The limit of four returns for each
  site between finalizations holds as before. Votes in old views do not count: a site that catches up casts those, and at first they hid its absence.
- Nothing is added to the timeout of a view that f + 1 sites have given up, since it cannot be finalized.

## The tests

Seed 133295 is among the fixed seeds, and `a_disk_that_is_well_again_ends_the_long_timeouts_that_its_hang_has_caused` plays six hangs. In three of them
the hostile sites also stop voting to give views up, so that only the first rule can help. Both tests were seen to fail without the two rules, the second in all six hangs.

## What is still open

- **A pause runs its course, up to ten minutes,** if views were not finalized for a long time and no site was absent, or if one has returned four times
  in vain. That takes more than two faults at first. Only another view can show that the cause has gone, and Simplex keeps each view in memory until one is
  finalized, so [time and memory cannot both be bounded](unfinalized-views.md) unless it learns to drop views. Restarting the sites ends a pause.
  `known_bug_43_a_pause_outlasts_an_attack_in_which_no_site_was_away` shows it.
- **One view can last 12 s** just after three sites were slow, but not absent, if its leader is hostile or dies after naming its block. Nothing in that view
  shows that the slowness is over. Sites could report the times of their flushes, which was not tried.
  `known_bug_43_a_leader_can_use_up_a_long_timeout_whose_cause_has_gone` shows it.

## The cost

None was measured. No format or message has changed.

## An attempt to break it

An independent reviewer tried the two rules by reading, and both held. Simplex reports only votes of the next few views, from their own signers, so no vote far ahead can hide another site's absence.
Two hostile sites that give every view up lack the third, and a view that an honest site gives up beside them could not have been finalized without them. It still counts as overrun, so timeouts still grow.
