# Bug 176: BIND and PowerDNS reject denials that have no SOA

**Fixed for most outages that leave four sites. For three, and early in a rescue, no fix exists.** No answer is wrong. It is the price of a serial that never falls.

**How it showed.** A site or guard whose serial is in doubt leaves the SOA out of its denials: in most outages under load ([bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)), and in a rescue
([bug 127](bug-127-serial-falls-at-a-rescue.md)). Only Unbound had been tried with that. These validating resolvers were put in front of a survivor, with a root and a child zone of their own:

| | An address below an unsigned delegation | Its DS | A name that does not exist |
|---|---|---|---|
| Unbound 1.17 | Resolved | Denied | Denied |
| BIND 9.18 | **SERVFAIL** | **SERVFAIL** | Denied |
| PowerDNS Recursor 4.8 | Resolved | **SERVFAIL** | **SERVFAIL** |

With the SOA, all three gave all three answers.

**Cause.** BIND calls a NOERROR reply with NSEC3 records and no SOA an "invalid response". It needs that denial of the DS before it takes anything from an unsigned child. PowerDNS takes no denial without an SOA for one.

**What was tried,** through a proxy that rewrote the denials.

| In place of the SOA | |
|---|---|
| The apex's NS records | No change |
| Only the SOA's signature | No better, and Unbound fails too |
| An empty authority section, with the proof in the additional one | No better, and Unbound fails too |
| An unsigned SOA with a higher serial | BIND resolves, and Unbound and PowerDNS reject every denial |

So it takes a signed SOA, and the sealed one may have a lower serial than a client has seen.

## The fix

A seal takes five sites. But round 1 for a version's records runs beside the votes on its block, and round 2 takes only three. So the survivors nearly always have the signed SOA of the last version
that they have executed. They only did not know that it is the last, since each has voted for a block that may be final.

A site has *halted* at a version if it has executed none above it, and fenced it longer ago than any grant or pledge lasts. Its pledge now says so.
**Denials show the serial of a version at which four sites have halted, and as many as the outage needs.** Any five sites include one of them, so nothing higher has been
released or sealed, and no lease yields anything lower. With two sites hostile or absent, three of those pledges are honest, as for any fact.
Any other four include one too, but that could be a hostile one. So it takes [five unless two sites are absent](bug-226-two-majorities-of-halts.md).
`replica/src/outage/halt.rs` has the table. Like every pledge, one of a halt is worked out a moment before it is given, and the wait covers that.

- The denial itself still comes from the sealed version. All that has changed since is in doubt and refused, so it is that of the later version to the byte.
- A query for the SOA or the seal is answered if the sealed version has that serial, and is refused otherwise.
- A restarted replica knows neither what it had executed nor the signature, and in a long outage the warden restarts every one. So the halt is noted on disk, and the note is removed before a later version is fenced or signed.
  At first it was noted only where the serial had been in doubt. The simulator showed that a restart alone raises doubts, since all blocks in the journal then count.
- With 250 ms between sites the SOA at first came and went, since queries wait for three pledges and the fourth had often just run out. A pledge now counts towards the four for a second longer,
  and a site waits that much longer before it says that it has halted (`a_halt_outlasts_the_fourth_pledge_for_a_moment`).
- A site sends the SOA with its proofs. A guard takes one that three sites give alike, and raises its floor to that version.

## Why three sites cannot

Split the sites into three and four. The three cannot tell that from the loss of the four, so suppose that both sides always give denials an SOA. A client can ask them in turn, so both must show the same serial.
Now take a run in which an update is saved and its serial shown, and cut the links between the sides earlier and earlier, by one message at a time. Each step changes what only one side has heard.
The other side shows the same serial as before, and therefore so do both. In the end the cut comes before the update was sent, and both show a serial that does not exist yet.

That is the problem of the two generals, and needs no hostile site. So in some moment of every update's life one side must do without, whatever is stored or signed beforehand, and only a side with three can be chosen in every split.
Under load some update is always at that moment. A survivor in a rescue that has not settled knows still less.

| Also considered | |
|---|---|
| Show no serial until five sites have stored its SOA | Any three then have an SOA that is high enough, but the two sides can have different ones. And under load every denial would wait about five delays |
| A serial that moves seldom | One serial would stand for several zones, and lack saved updates |

## What remains

- Three survivors (`known_bug_176_three_survivors_give_denials_an_soa`), and a rescue (`known_bug_176_bind_cannot_resolve_an_unsigned_delegation_while_the_serial_is_in_doubt`).
- Four that got the lost sites' votes for a block, and none of their nonce points (`known_bug_176_four_survivors_that_cannot_sign_their_last_version_give_denials_an_soa`). Hostile sites can aim for that.
  They could sign with FROST, or sites could release only what they have signed, which would add a delay to every update. Neither was built.
- Four of which one was restarted before it had noted the halt, as after a power cut everywhere (`known_bug_176_four_survivors_of_which_one_was_restarted_early_give_denials_an_soa`),
  or has a failed disk, or is hostile (`known_bug_176_four_survivors_of_which_one_is_hostile_give_denials_an_soa`). The SOA is also missing while one of just four restarts, and while a handover is unsealed.
- As with every fact, [three faults](bug-09-stale-answers-from-sites-that-are-cut-off.md#what-remains) of which one is a hostile site can feign a halt.
  So a hostile site on both sides of a split into three and three can make the serial fall, which is [bug 229](bug-229-halts-across-a-split.md). Without halts, sites that had voted for the later version showed none.

`serve_stale` shows the sealed serial in all these cases, which can then fall. A guard has no such switch.

## Tests

- `bind_resolves_unsigned_delegations_from_four_survivors_and_their_guard_also_after_restarts` uses `delv`, which has BIND's resolver, on real processes.
- In the simulator, with its check of the serial unchanged: `four_survivors_give_denials_the_soa_of_a_version_that_was_never_sealed`, and
  `four_sites_give_denials_an_soa_whenever_an_outage_begins_and_after_restarts`, which also asks both sides of a split.
- `a_denial_has_the_later_soa_that_three_sites_give_and_no_lower_one_afterwards`, for a guard beside two liars.
- The model of outages has halts in all its scenes, two of them with liars. `a_halt_needs_a_majority_that_knows_what_it_has_released` catches two mutants: three sites suffice, and a restarted one counts at once.
- `the_note_of_a_halt_outlasts_restarts_until_a_later_version_is_executed`.
- For the switch: `bind_resolves_an_unsigned_delegation_from_a_survivor_that_is_told_to_serve` and `a_site_that_is_told_to_serve_shows_a_serial_that_is_in_doubt`.

The test with `delv` was seen to fail with the programs from before the fix, and the simulator's with restarts with the first rule for the note. The others were not run without the fix.

Three of seven real sites were also killed at random moments under load, thirty times, with 0 and 25 ms between sites. `delv` validated the denial of a DS every time, and all four showed the same serial.
In 24 of those outages the serial was in doubt by the old rule, and in 14 it was that of a version without a seal. PowerDNS was not tried again.

## An attempt to break it

An independent reviewer found three bugs, all fixed: [226](bug-226-two-majorities-of-halts.md) in the simulator, where the serial fell with two faults, [227](bug-227-noted-halt-beside-a-handover.md) in a unit test,
and [228](bug-228-stray-beside-a-halt.md) on real processes. The following was only read, and nothing was found in it.

| Tried | Why it fails |
|---|---|
| An SOA of a version that is not final, or a leaked share | Nothing new is signed. The SOA comes from round 2, which follows execution |
| A power cut between the note's removal and the next version | The removal is flushed first, and its failure ends the replica |
| A lower serial under an early grant (bug 161) | The grantor has executed a block from after its start, and so the version of the halt |
| A borrowed block (bug 132) | It only adds doubts. A site that borrows has executed nothing more |
| A forged SOA, or a stale denial under a true one, at a guard | Three sites must give the SOA alike. The denial is borne out as before, and reads the apex, so a changed SOA is in doubt |
| A lower serial in a following rescue | The version is final, so one of any three honest survivors brings it into the estate |
| An old note on a restored disk | That site is one of the faults, and the five that signed a later seal have no note |

The test with `delv` stopped its three sites so late that the seal won in four runs of four. It now stops them a delay earlier, and showed a serial above the sealed one in five runs of five, on busy cores.

Not examined: a note that an operator leaves in place while five sites are rolled back to before it, and a hostile site beside a replaced replica that goes on running.

## Cost

Pledges and the replies to a guard have a new field, which is part of format 6. Updates and queries outside an outage wait for nothing new. The first version after an outage waits for one file to be removed.
