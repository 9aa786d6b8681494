# Bug 864: `septet history` left out a saved change

**Found by** a model that tested the clients.

**How it showed.** With four HTTP ports in reach, one of those sites down and one cut off, it omitted the change and exited with 0.

**Cause.** It dropped each change that fewer than f + 1 sites told, and took a stale site's silence for a denial.

**Fix.** Only a site that is [up to date](bug-669-false-verdicts.md) can deny a change. Unless f + 1 such sites answer, and deny each change that is left out, the command warns and exits with 2.

**Cost.** Three more small requests to each site. In an outage the status is always 2.

**Test.** `a_names_history_has_every_saved_change_or_says_that_it_may_not`.
