# Bugs 510 and 511: a snapshot from before a restart got past the witness

**510 is fixed, and 511 is narrowed.** Both gave wrong answers, marked, with sound witnesses and nobody hostile.

**How they showed.** The scenes of bugs 372 and 373 were played on real processes with random choices: four or seven sites, how many are restored, whether whole or only `data/`, the algorithm, the serial's period,
the kind of update, and a second reboot. Those scenes had waited 3 s between the last update and the power cut. With no wait, 3 of 24 runs denied the update, one of them with a single restored site.

## Bug 510

**Cause.** A vote [waits for the witness](witness.md#votes-that-wait) unless its file has a round that was first flushed under a second ago. A replica that starts flushes its vote journal again, and that counted as a first flush.
So for a second after a restart no vote waited, while the file still vouched for every snapshot of the stopped site. A stopped site is just what people take snapshots of.

**Fix.** What a journal holds when it is opened is never recent. The warden also tells a new replica what the file holds before its writing thread has had a turn.
The first vote after a restart now waits for one write. The first vote of a new epoch does not, since that journal is empty.

**Test.** `the_first_vote_after_a_restart_waits_and_that_of_a_new_epoch_does_not`. The simulator could not find this, because no vote waits there.

## Bug 511

With that fix, 2 of 10 runs still denied the update. A slow witness was the first guess, and was wrong: all five restored sites had been found out.

**Cause.** Sites that have lost votes [pledge](bug-71-dark-after-a-restored-quorum.md) once they have every peer's version, and the one that their witness names. But an update is saved before it is sealed,
so a witness can show lost votes and no lost version. The five then pledged beside two sites that had missed the update.

| Option | Verdict |
|---|---|
| A site that its witness has found out never pledges | Five such sites beside two sound ones would leave the zone dark, which is bug 71 |
| **It pledges only with a later version than its witness names, or once a sound peer has given up a view as late as the witness's** | Chosen |
| The same, but that view must be later | A warden's memory trails by only 100 ms, so in an idle cluster sound peers often stand in just that view |
| Each vote waits in the first second after a pause | A slow witness would then hold up several views after each timeout, and the second's lag would remain at other times |

**Test.** `a_replica_that_its_witness_has_found_out_pledges_only_after_a_lease`.

**What remains.** All five sites that have an update are restored, so it is lost in any case. If the other two went down within the last second of voting, they pass for sites that got as far, and the answers deny the update in place of refusing.
After the fix that happened in 2 of the 4 runs in which all seven had been stopped together and five were restored. The other 12 runs refused, among them all 8 with one restored site.
A reviewing model added that one hostile site can claim any view. Only a witness that each vote waits for would close both.

## Attempts to break the fixes

These were made by the model that wrote them, on real processes, each with no wait between the update and the fault. None gave a wrong answer.

- Five restored sites beside two sound ones served the update, in both runs. So the new Rule did not darken that outage.
- Six runs restored one site whose only witness was its running warden, and nine more restored one to four sites in other ways. All refused.
- Twice, the power failed everywhere just after an update, and a rescue was made by one site that had it and two that had missed it. The new cluster had the update.
  Four lost sites that then returned, with no survivor left to tell them, refused from their first answer on.
