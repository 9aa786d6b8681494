# Bug 864: `septet history` left out a saved change

This bug is open, and has no test yet.

**Who found it.** A model that tested the clients.

**How it showed.** With four HTTP ports in reach, one of those sites down and one cut off, it omitted the change and exited with 0.

**Cause.** By reading, it drops each change that fewer than f + 1 sites tell, even if only f + 1 have answered.

**Fixes.** None was tried.
