# Bug 222: a cold recovery waited for good on a seal that could not be read

**How it showed.** In an attack on [the fix of bug 206](bug-206-rollback-overtakes-a-cold-recovery.md), which had caused it, on real processes. One seal of a stopped site gives an I/O error, and its peers are sound.
`site recover --cold` neither healed the site nor ended. No message or runbook said that it takes `--erase-fork`.

**Cause.** The warden must wait, since that seal may be the newest. It gave the reason only in its log.

**Fix.** The command fails, names the file, and says what to add. The recovery goes on waiting, in case the error passes.

**Test.** lab: `a_cold_recovery_says_what_to_do_about_a_seal_that_cannot_be_read`. Without the fix the command had not ended after two minutes. The test also heals the site with `--erase-fork`, and needs the right to mount.

**Cost.** A passing error fails the command too. Such a site still needs an operator, unless its replica runs and replaces the file.

**Tried against the fix, by running.** On real processes, both seals gave errors and the order was given twice: it failed both times, erased nothing, and went on when the errors had passed. Two other scenes found [bug 257](bug-257-unreadable-seal-lowers-the-bar.md) and [bug 259](bug-259-warm-recovery-hangs-on-an-unreadable-seal.md).
