# Bug 162: a guard that was restarted trusted an earlier roster again

**How it showed.** It is the scene of [bug 152](bug-152-old-keys-outvote-a-later-roster.md), with the guard restarted after it had seen the later roster. It gave a stale answer, marked, where it had refused before the restart.

**Cause.** The guard's file has the newest seal, which names its roster. But after a start the guard took the first roster of that history that it was shown.

**Fix.** It takes no roster from a seal below the remembered one, unless both name the same. With `--serve-stale`, which allows stale answers, it still does.

**Test.** client: `a_restart_does_not_bring_an_earlier_roster_back`, which was seen to fail without the fix.

**Cost.** A plain restart no longer ends the refusals of [bug 151](bug-151-early-roster.md). The file is written once a second, so a guard that is killed can still forget a roster that it has known for less.

**An attempt to break it.** A second guard could set the file back: [bug 187](bug-187-shared-seal-set-back.md). By reading, a roster is also not remembered if only a connection without a key in it has shown it. An attacker gains no more by that than by keeping the roster from the guard.
