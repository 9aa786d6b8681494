# Bug 151: an early roster ends a guard's answers for the rest of an outage

**This is partly open.** It is a refusal, and its first fix gave a wrong answer.

**How it shows.** It was found in an attempt to break the fix of [bug 64](bug-64-early-seal-raises-a-guards-floor.md), and shown on servers with set views. An outage begins just as a key period ends, and only a hostile site
has the version with the next roster. It shows that to a guard, which then refuses every query, though three honest sites serve the version before.

**Cause.** The guard counts only keys of the newest roster that it has seen, and the survivors still have their old ones.

**What was tried.** While fewer than f + 1 sites in reach had keys of the newest roster, the guard went by an earlier one that f + 1 had, for marked answers only. That was [bug 152](bug-152-old-keys-outvote-a-later-roster.md), and it was undone.
A narrower rule would not do. A guard that hears a later roster from two sites, and an outage from three with earlier keys, cannot tell whether the two are hostile, or whether the three are a thief and a site that is cut off.

**Fix.** Each site logs its next keys in advance, so the survivors hold those of the early roster already. A guard names the key that it expects, as the server's name in TLS, and a site in an outage proves that one if it is among its upcoming keys.
The guard's rule is unchanged, so old keys count for nothing. A site of 0.1.0 ignores the name.

**Cost.** A site that was cut off just before a change of keys now counts at a guard as one that was cut off just after it. Beside two hostile sites, that is [limit 9](bug-09-stale-answers-from-sites-that-are-cut-off.md).

**What remains.** A survivor that the early roster replaces never had its successor's key.
No rule of the guard can end that. It hears two keys of the newest roster and one of the roster before. So it does from one hostile site, one that is cut off, and a key that was stolen in the last period, which are only two faults.
The survivor's candidate has the key, but must not sign for the replica that it replaces. Nothing was built.

**Tests.** client: `an_early_roster_does_not_end_the_answers_in_an_outage`, which was an expected failure, and `known_bug_151_an_early_roster_that_replaces_a_survivor_does_not_end_the_answers`. `a_site_proves_its_next_key_only_in_an_outage` has real sites, but no guard.

**What protects you.** The sites themselves go on serving. A guard that is restarted with `--serve-stale` [forgets the roster](bug-162-restart-forgets-the-roster.md), until a site shows it again.
