# Bug 127: the serial fell at survivors that had withdrawn for a rescue

**Both cases that showed are fixed, and so are those of a survivor which misses a renewal or is not told of later data. One that is also cut off [now refuses](bug-647-old-sites-serve-until-told.md).**

**How it showed.** In two of three runs of `rescue` in [the promise check](promise-check.md), where four sites are lost under load.

- At 6e26486, with seed 9440131, all three survivors had shown serial 105, unmarked, just before the loss. From their withdrawal until their renewal, 13 s later, all three showed 104.
  So a client that matches three sites saw the serial fall. They refused 66 queries meanwhile, and none of 945 answers about changed names lacked an acknowledged update.
- At 6e44414, with seed 9440117, the survivors took up the renewed zone up to 150 ms apart. One showed 107, 6 ms after another had shown 109.

The answers were marked, but 319 denials without EDNS could not be. That breaks D4 of [the list of promises](../crates/check/promise-list.md), and Rule 3, with four faults.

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

**A survivor that is not told.** The serial rises when the others take in a late testimony, and when they found a cluster. A survivor at which neither `rescue settle` nor `rescue erase` was run went on showing its own serial and data.

Now it asks (`septet/src/rescue/news.rs`). Each survivor offers the latest seal that it knows of on its third peer port, and asks the others five times a second. One that has dealt also asks the new sites.
It believes only the zone key's signature, [whatever the seal's date](bug-360-early-date-hides-a-later-estate.md). While it knows of a serial above its estate's and its renewal's, it refuses all queries.
A survivor offers a seal for a second before it shows that serial, and asks for as long after its start. So one in reach has stopped before another shows the later estate. A new cluster does not wait, which leaves 200 ms and a round trip, or twice that for a survivor that has not dealt.

`a_survivor_that_is_not_told_of_a_later_estate_does_not_show_the_earlier_serial` was the expected failure. It and `three_survivors_renew_the_signatures_and_found_the_cluster_again` were seen to fail when survivors ignored what they heard,
and `a_survivor_believes_no_later_seal_that_the_zone_key_has_not_signed` when they checked no signature. All run on real processes.

That costs a second at each start and at each later estate. The survivors stop as soon as the new cluster serves, so its addresses must be at the parent by then.
And whoever holds the seal of saved updates that the rescue has lost, or of a successor that was given up, can make all survivors refuse. `serve_stale` ends those refusals.

**Attempts on the asking** found [bug 280](bug-280-dropped-testimony-hides-later-estates.md), by running. By reading, a stranger has no seal to offer but at a site's address, and a site that stalls ties up ten connections at most.
Two more ways to refusals were found, also by reading. A survivor believes the seals of a history that was rolled back (`known_bug_127_a_survivor_believes_a_lost_history`). And survivors pass on what they have heard, so restarting them in turn does not make them forget a seal.

**What remains.** A survivor that hears no honest site which knows goes on as before (`known_bug_127_a_survivor_that_is_cut_off_from_a_later_estate_shows_the_earlier_serial`). It forgets what it has heard at a restart, since its process may write no file.

No rule at a survivor that is cut off can close this. Any three others can go on without it, and it sees just what it would if they had done nothing. So it must show its serial in both cases, or never.
Never would leave every unsigned delegation dark for BIND throughout a rescue.

**The refusals for a lost history,** by reading. A survivor could also ignore seals that were made before its estate's. But if the estate's seal is dated ahead, a new cluster's seals look the same, and the survivor would go on showing older data.
That would trade a refusal for a wrong answer, and was not built.

**Later.** [One rule](bug-370-stale-leftovers.md) has replaced `news.rs`. It tells a lost history by its pauses, and has a survivor that has not settled fetch the others' versions.
