# Bug 259: a warm recovery waited in silence on a seal that could not be read

**How it showed.** In an attack on [the fix of bug 222](bug-222-cold-recovery-hangs-on-an-unreadable-seal.md), on real processes. One seal of a stopped site gives an I/O error.
`site recover` had not ended after 25 s, the site stayed out, and status advised waiting for the handover.

**Cause.** The warden gave its reason only to a command for a cold recovery.

**Fix.** It gives it to every command that waits. The recovery goes on when the error passes.

**Test.** lab: `a_warm_recovery_says_that_it_waits_for_a_seal_that_cannot_be_read`. It plays the case that first showed it, but only that case was run without the fix.

**Cost.** A passing error fails a warm command too. A recovery that no command waits for gives the reason only in `site.log`, and is reported once it is overdue.

**Tried against the fix,** by running. A thief could not make the read fail, and so could not fail an operator's command: see [bug 257](bug-257-unreadable-seal-lowers-the-bar.md).
