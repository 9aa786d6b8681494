# Bug 151: an early roster ends a guard's answers for the rest of an outage

**This is open.** It is a refusal, and its fix gave a wrong answer.

**How it shows.** It was found in an attempt to break the fix of [bug 64](bug-64-early-seal-raises-a-guards-floor.md), and shown on servers with set views. An outage begins just as a key period ends, and only a hostile site
has the version with the next roster. It shows that to a guard, which then refuses every query, though three honest sites serve the version before.

**Cause.** The guard counts only keys of the newest roster that it has seen, and the survivors still have their old ones.

**What was tried.** While fewer than f + 1 sites in reach had keys of the newest roster, the guard went by an earlier one that f + 1 had, for marked answers only. That was [bug 152](bug-152-old-keys-outvote-a-later-roster.md), and it was undone.
A narrower rule would not do. A guard that hears a later roster from two sites, and an outage from three with earlier keys, cannot tell whether the two are hostile, or whether the three are a thief and a site that is cut off.
The survivors would have to take up their next keys, and that was not tried.

**Test.** client: `known_bug_151_an_early_roster_does_not_end_the_answers_in_an_outage`.

**What protects you.** The sites themselves go on serving. A guard that is restarted with `--serve-stale` [forgets the roster](bug-162-restart-forgets-the-roster.md), until a site shows it again.
