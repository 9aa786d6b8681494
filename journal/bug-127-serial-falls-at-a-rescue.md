# Bug 127: the serial fell at survivors that had withdrawn for a rescue

**Both cases that showed are fixed, and a third is open.** No delegation was wrong or stale.

**How it showed.** In two of three runs of `rescue` in [the promise check](promise-check.md), where four sites are lost under load.

- At 6e26486, with seed 9440131, all three survivors had shown serial 105, unmarked, just before the loss. From their withdrawal until their renewal, 13 s later, all three showed 104.
  So a client that matches three sites saw the serial fall. They refused 66 queries meanwhile, and none of 945 answers about changed names lacked an acknowledged update.
- At 6e44414, with seed 9440117, the survivors took up the renewed zone up to 150 ms apart. One showed 107, 6 ms after another had shown 109.

The answers were marked, but 319 denials without EDNS could not be. That breaks D4 of [the list of promises](../docs/promise-list.md), and Rule 3, with four faults.

**Cause.** A site that has withdrawn always serves, and showed its serial without the pledges that an outage needs for that. The testimonies in the first case held a seal at serial 104, and blocks up to 106.
So version 105 had been served before it was stored, and the restart for the withdrawal lost its seal. This is from the record and the commands' output, and was not followed into the code.

**The fix.** A survivor shows only the serial of a renewal. Until it has one, it treats its serial as in doubt, as [in an outage](bug-09-stale-answers-from-sites-that-are-cut-off.md): it refuses what shows the version, and a denial goes without its SOA.
For the renewals after the first, each signer writes the new serial to `rescue/coming-serial.json`, and waits for a second before it signs the seal. Its server then withholds the old serial, also after a restart, until it has the new version.

**The tests.** On real processes, `a_survivor_shows_no_serial_until_it_has_a_renewed_version`, and `no_signer_shows_the_old_serial_once_another_has_shown_the_renewed_one`, in which one signer cannot store the result.
Both were seen to fail if the serial is never withheld. In both, a stock Unbound validates names and a denial from a survivor that withholds it. The two runs of the promise check were not repeated.

**The cost.** From its withdrawal until its first renewal, which can be days, a survivor refuses queries for the SOA and `_seal`, and resolvers cannot cache its denials.
The same holds for a second or more at each later renewal, and until the next attempt if one fails at its last step. A renewal takes a second longer. No protocol has changed.

**What remains.** Survivors do not talk to each other while they serve. So one that has a renewed version, and does not sign the next, shows the older serial until it is given a copy
(`known_bug_127_a_survivor_that_misses_a_second_renewal_goes_on_showing_the_first`). So does one that still runs beside a cluster that was founded again, and for a moment a signer's server that was paused for that whole second.
