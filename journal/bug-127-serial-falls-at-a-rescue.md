# Bug 127: the serial fell at survivors that had withdrawn for a rescue

**Both cases that showed are fixed, and so is that of a survivor which misses a renewal. One that is not told of later data remains.**

**How it showed.** In two of three runs of `rescue` in [the promise check](promise-check.md), where four sites are lost under load.

- At 6e26486, with seed 9440131, all three survivors had shown serial 105, unmarked, just before the loss. From their withdrawal until their renewal, 13 s later, all three showed 104.
  So a client that matches three sites saw the serial fall. They refused 66 queries meanwhile, and none of 945 answers about changed names lacked an acknowledged update.
- At 6e44414, with seed 9440117, the survivors took up the renewed zone up to 150 ms apart. One showed 107, 6 ms after another had shown 109.

The answers were marked, but 319 denials without EDNS could not be. That breaks D4 of [the list of promises](../docs/promise-list.md), and Rule 3, with four faults.

**Cause.** A site that has withdrawn always serves, and showed its serial without the pledges that an outage needs for that. The testimonies in the first case held a seal at serial 104, and blocks up to 106.
So version 105 had been served before it was stored, and the restart for the withdrawal lost its seal. This is from the record and the commands' output, and was not followed into the code.

**The fix.** The serial belongs to the estate. A renewal changes no record, and so keeps it. A survivor shows a serial only if it is that of the estate which it has last settled, and the old cluster has shown none above that.
Otherwise it treats its serial as in doubt, as [in an outage](bug-09-stale-answers-from-sites-that-are-cut-off.md): it refuses what shows the version, and a denial goes without its SOA.

The first fix gave each renewal a new serial, and had its signers withhold the old one a second before they sealed. That left out a survivor that did not sign, and a signer that was paused.
And a hostile signer that broke off at the last step left the honest ones without a serial until another renewal, which with three survivors it could refuse. Nothing needed the new serial, since no survivor feeds a secondary.

**The tests,** on real processes. Each was seen to fail with the first fix.

- `a_survivor_shows_no_serial_until_it_has_that_of_the_estate`
- `a_survivor_that_misses_a_second_renewal_shows_the_same_serial_as_the_others`, which was the expected failure
- `a_signer_whose_renewal_fails_at_its_last_step_shows_the_same_serial_as_the_others`
- `a_survivor_that_has_settled_a_later_estate_shows_no_serial_of_the_earlier_one`

The two runs of the promise check were not repeated. Attempts on the second fix found bugs [200](bug-200-lost-version-with-the-estates-serial.md), [201](bug-201-damaged-estate.md) and [202](bug-202-later-renewal-is-ignored.md), all by running.

**The cost.** From its withdrawal until it has settled, a survivor refuses queries for the SOA and `_seal`, and resolvers cannot cache its denials. If its version lacks anything of the estate, that lasts until the first renewal.
[Some resolvers reject those denials](bug-176-denials-without-soa.md). The file `rescue/estate` has a longer head, so a rescue that an earlier commit began must settle again. No protocol has changed.

**Attempts on the first fix** found that, and bugs [177](bug-177-copied-version.md), [178](bug-178-survivor-beside-its-successor.md) and [179](bug-179-survivor-denies-saved-updates.md), all by running.
By reading, a note of the coming serial that the disk had damaged counted as none. Now an estate that cannot be read withholds the serial.

**What remains.** The serial rises when the others take in a late testimony, and when they found a cluster. A survivor that is not told goes on showing its own
(`known_bug_127_a_survivor_that_is_not_told_of_a_later_estate_shows_the_earlier_serial`). It is told by `rescue settle` and by `rescue erase`.

No rule at that survivor can close this. Any three others can go on without it, and if it is cut off it sees just what it would if they had done nothing. So it must show its serial in both cases, or never.
Never would leave every unsigned delegation dark for BIND throughout a rescue. Asking the others would shorten the time for a survivor that is in reach, and has not been tried.
