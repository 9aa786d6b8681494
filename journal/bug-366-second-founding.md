# Bug 366: a second founding goes back behind a first one that has served

**Fixed**, in three rounds. The first made the serial leap further. [The second](#the-second-fix-salvage) keeps the updates, and lets the operators name a serial. [The third](#the-third-fix) ends the silent cases.

**How it showed.** By reading, after the fix of [bug 361](bug-361-late-survivor-overlooks-its-successor.md). [The runbook](../docs/runbooks/refound.md) allows `--abandon` for a successor that is lost for good, which may have served.
`rescue deal` refuses only while five of its sites answer, and not at all at a survivor that has not dealt to it. The second successor starts from the old estate.
So it lacks what the first has saved, and its first serial was higher than the first's only by the difference of their steps, which is mostly one. Its answers are not marked.
This is not [bug 127](bug-127-serial-falls-at-a-rescue.md), which is about what the survivors show.

**Cause.** The old survivors have none of the successor's data, and each founding added the same lead to the estate's serial.

**First fix.** A founding adds the lead of 2²⁴ once for each step, up to 16 times. That keeps one leap within the bounds of RFC 1982.

**Test.** `a_second_founding_begins_above_the_serials_of_the_first` was seen to fail without the fix.

**Cost.** The serial leaps further after renewals. The first state of such a cluster has changed, which is part of format 6.

## What the first fix left

Updates whose every copy is lost cannot be saved. The serial still falls if the first successor had over 16 million versions, or was founded after 15 renewals
(`known_bug_366_a_second_founding_begins_above_a_first_that_has_served_for_long`). No fixed lead is enough, since serials wrap and the old survivors do not know how far it got. The operators could name a serial in the proposal, which was not built.

Two more cases were found by the attempts below.

- **Two foundings with the same step.** The step is one more than the proposing survivor's last. If the second founding's dealers all missed the first, which takes six survivors of seven, it can have the same step and so the same first serial. The fix neither causes this nor helps, and dealers cannot lead a founding that they know nothing of (`known_bug_366_a_second_founding_by_other_survivors_begins_above_the_first`).
- **Long leaps in a row.** The limit was at first 64 leads. Two such foundings added up to over 2³¹, so a restarted survivor of the first cluster overlooked the third, and gave wrong answers, which were marked.
  With 16 that takes eight rescues in a row, each after 15 renewals, and a survivor that was never ended, against the runbook. Serials wrap, so any lead has such a number: it was 128 before.
  `a_survivor_does_not_overlook_the_seventh_cluster_after_its_own` was seen to fail with 64. Nobody else has tried the lower limit, and the runs below were made with 64.

## Attempts to break the first fix

They were made by someone who did not write it. The runs were on real processes, with four sites, once each.

| How | Attempt | Result |
|---|---|---|
| Running | The first case: a successor saves three updates and is given up with `--abandon`. The second one's serial passes 2³². | The serial rose from 4294967291 to 16777209. The three updates were lost, as described above. |
| Running | Two rescues in a row, each with a renewal and a founding, from 2³¹ − 8, from 2³² − 6, and from a serial that the first founding takes to 1. | No serial fell, every saved update was served, and the survivors refused once their successor served. |
| Running | Sites 1 and 2 found one cluster, which saves three updates and is stopped. Sites 3 and 4 found another. | **The serial fell** from 16777222 to 16777219, and `--abandon` was not needed. |
| Running | Two rescues in a row with both foundings at step 64, set by editing the proposer's `used.json`. The third cluster takes two of the second's addresses. The first one's survivors are then restarted. | The serials were 4, 1073741892 and 2147483782. The survivors refused until the restart, and then **denied a saved name**, with the mark. With both at step 63 they went on refusing. By reading, so they would have before the fix. |
| Reading | Overflow, a step of 0, and the highest step. | One leap is at least 2²⁴ and at most 2³⁰ + 2²⁰. |
| Reading | Renewals, guards and joining sites. | A renewal keeps the estate's serial. Heights have not changed, and a guard goes by those. A joining site works the serial out with the dealers' function. |

## The second fix: salvage

A second founding takes the key from the old survivors and the data from the lost successor. Both clusters seal with one key, so one copy of the successor's state is
enough, from anywhere. The estate that is dealt has the survivors' roster and key period, and the successor's zone, books and operators. No stored format changes, and
`rescue join` is as it was. The proposer and each dealer search for themselves, so a proposer that overlooks a site is stopped by any dealer that does not.

| Option | Why not |
|---|---|
| Refuse `--abandon` while any site of the successor answers | Two sites cannot rescue their own cluster, so the updates would be lost all the same. |
| Found from `septet export` of the last site | It lacks the outcomes that make replays void, the registrars' changed keys, and the history. |
| Fetch at the transfer port | That takes the successor's genesis file, which a survivor has never been given. `/state` on the HTTP port takes only the addresses, which it has. |
| Take only sealed versions | An update is acknowledged before it is sealed. A folder's certified blocks are executed too, by the code that settles testimonies. |
| A serial in the genesis file | It would change a stored format. The named serial is put into the estate, and the order shows it. |

A seal alone does not show that a version is a successor's: a hostile site could hand over one of a history that was rolled back. So the charter in the sealed books must
differ from the survivor's own, and the height must be above its testimony's. Serials are not compared, since they wrap after 165 days at 150 versions a second.

**Test.** `a_later_founding_keeps_what_one_site_or_one_folder_of_a_lost_one_has` founds three clusters in a row on real processes. With the programs of `9c93cd50` it fails, since a saved name is lost.
`a_second_founding_begins_above_any_serial_that_is_named` replaces the test of a first founding that has served for long.

**Cost.** A proposal and a dealing each wait up to 6 s for sites that do not answer. A survivor stores one more copy of the state.

**What has no fix.** Updates of which no copy is left or named are lost. Survivors that all missed a founding find it only if they are given its genesis file or a folder.
If the successor was founded without a late survivor's last updates, the two histories cannot be merged: the successor's is kept, with a warning.

## Attempts to break the salvage: bugs 423 to 426

A model that had not written it found these. The tests are in `septet/src/rescue/salvage/tests.rs`, and those of the first three bugs were seen to fail. Bug 426 was found by reading, and its test does not go through a folder.

| Bug | What happened | Fix |
|--:|---|---|
| 423 | No seal covers the charter in a summary. A liar that changed it ended the whole search, with an error that named no site. | It counts as that site's failure. Each site is named before its download, which a liar can drag out for an hour. |
| 424 | **Lost data.** `--without 3`, as advised against a lying old site 3, also left out the successor's honest site 3. | The option takes an address. |
| 425 | **Lost data.** The highest version won. A founding that was given up could thus beat the later one, and even pass for its successor in an ordinary rescue. One hostile site was enough. | Heights decide only within one history, as the pauses show it. Between histories the dates do. Serials would not tell a rollback from what it lost. |
| 426 | A folder's `rescue/version` was not read, though a renewal may hold the updates of a survivor that has since been lost. | It is taken if its serial is later than the blocks in hand reach. |

The sites in each fetched roster are now asked too. A liar cannot set the search back by an older version, by a low height in its status, or by blocks without certificates.

## A second attempt: bugs 430 to 433

Another model that had not written the code found these.

| Bug | What happened | Fix |
|--:|---|---|
| 430 | **Lost data.** Five sites of a founding were only cut off, and went on sealing their idle zone. By its later date it beat the founding that had replaced it. | One history wins only if it began later and also ran until later. Otherwise the command refuses, and the operators choose. |
| 431 | **Stale answers, with nobody hostile.** A second founding called only the original cluster's sites. Four sites of the abandoned founding returned after the survivors had ended, and denied saved names 6,759 times. | An estate's file ends with the sites of every cluster that its survivor has dealt to, has come across, or was itself founded on. |
| 432 | **Lost data.** A site that did not hand over its version was ignored if its serial had leapt by 2³¹ or more. | Any other serial at a greater height counts. |
| 433 | Whoever had three of a predecessor's addresses counted as three sites, and could make the successor refuse all queries in an outage. Found by reading. Its test is `those_who_have_a_predecessors_addresses_do_not_count_as_sites`. | Only the seals that predecessors pass on count. |

Bug 430 was the second fault in the choice between histories, after 425. Heights, dates and serials each fail alone: a history that was given up can be longer, can run
until later, and can have saved more. So no single sign now chooses. A history began later if its serial leads by half a founding's leap, or else if it has the longer
pause where the two part. A hostile site with an old history can now cause a refusal, which `--without` ends.

The list for 431 is outside the estate's id, because dealers know of different foundings and must still agree on that id. So a new site calls only what the survivor
knew whose file it was given, and at most 256 sites.

## The third fix

Three cases still lost updates or let the serial fall, with no word to the operators.

| Case | Fix |
|---|---|
| A running site handed over only what it had sealed. | Its HTTP port now has `/unsealed`, with its genesis file, last blocks and certificates. If a site of a later cluster answers and keeps those back, the command refuses until it is stopped or named with `--without`. |
| Survivors that had all missed a founding took theirs for the first. | Every proposal needs `--first`, `--never-served` or `--above-serial`. |
| The copy that was found could be a backup from more than a founding's lead ago. | `--above-serial` is needed also if a copy is found. |

A restarted replica now reads its notarizations back too. One of those may be its only certificate for a saved block.

**What has no fix.** Three survivors that missed a founding hold the same files, and hear the same silence, as if there had been none. So they cannot tell that `--first` is false.
No fixed or dated lead keeps the serial above one that is unknown, since serials wrap.

**Cost.** One more option in every founding, which scripts for 0.1.0 must add. A site of 0.1.0 that is left of the lost cluster must be stopped, and its folder given (D63).

**Tests.** `a_later_founding_keeps_the_updates_that_a_running_site_has_not_sealed` and `survivors_that_have_missed_a_founding_propose_no_second_in_silence` run real processes, and were seen to fail.
`known_bug_366_a_founding_that_is_wrongly_called_the_first_keeps_the_earlier_ones_updates` shows the loss that remains.
