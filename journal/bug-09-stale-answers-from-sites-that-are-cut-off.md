# Bug 9: a site that was cut off gave stale answers that validated

This file has the design that also mends [bug 6](bug-06-acknowledged-then-denied.md) and [bug 8](bug-08-answers-from-an-old-disk.md).

**How it showed.** With two sites cut off, the other five saved updates, and the two went on denying the new names with valid signatures.
Their answers were marked, which no stock resolver reads. And in an outage a query without EDNS got no answer at all, since it cannot be marked.

**Cause.** A site without a lease did not ask whether the others had one. It served its stored version in either case.

## The fix

A query that no lease covers gets SERVFAIL with Extended DNS Error 14. So does one whose wait has run out, or that finds the
waiting room full. The exception is an *outage*, which `replica::outage` finds out.

- A site whose lease has not grown for its own length, or whose versions stand still, asks all others on their transfer ports. Those ports have
  connections of their own, and stay open when a disk fails. A process that stands in can call them too.
- One that cannot vouch either answers with a signed *pledge*. It executes, on a copy, the blocks above its seal that it has executed or voted to finalize,
  and lists the facts that they change. It promises to release no later block for one lease. It gives none while three others say that they can vouch.
- A site is *absent* once it has been asked for 2 s in vain. Only time in which the asker ran counts. A site that cannot pledge and knows that it is faulty,
  by its disk or because it has just been restarted, keeps silent.
- **A fact is served, marked and also without EDNS, if the site does not doubt it itself, and if three pledges leave it in no doubt, and those of all but two of the sites that are not absent.**
- A replica whose disk has failed keeps up with its peers' versions in memory, so that it has the zone when an outage comes.
- `serve_stale` lets a site do without pledges ([the runbook](../docs/runbooks/last-sites.md)). `refuse_stale` is gone.

With *a* sites absent, the rule asks for 5 − *a* pledges. If the absent and the hostile sites are at most two, three of those pledges are honest. One of the three is among the five sites
that a saved update needs, and so lists it or holds it back. That argument uses no timing but the length of a pledge.

| Choice | Why |
|---|---|
| Whatever is not a pledge counts against an outage | The first rule counted objections instead, and [was deceived](#a-feigned-outage) |
| A refused connection is no sooner an absence than silence is | A firewall, a handover or a lack of descriptors at the asker can look the same |
| A site goes on asking the absent ones while it has a lease | Hostile sites could otherwise grant one now and then, and have it wait 2 s each time |
| Nothing is remembered of a site that has become absent | It then counts as a fault, and beyond two faults the liars can hide a later update just as well |
| A pledge lasts as long as a lease, and queries wait for the next | It then holds up a release no longer than a dead holder's grant does, and a restarted replica's silence covers it. Jitter costs time, and no refusal |
| A pledge allows the release of all that it lists | "I release nothing more" would keep three stalled sites stalled for good |
| Blocks are executed, and not only read for names | A registrar could otherwise darken any name in the next outage, by sending updates for it that are refused. Each is executed once, and one with a date that no voter could accept is passed over |
| While the serial is in doubt, a denial goes without its SOA | The old serial would break P3, and under load the serial is in doubt in almost every outage. Refusing would fail the DS query of every unsigned delegation. [Some resolvers reject such a denial](bug-176-denials-without-soa.md) |
| The serial is shown once as many pledges have had it sealed [for half a second](bug-90-serial-falls-after-an-outage-shows-it.md) | One of any five sites has then fenced it, and its earlier grants have run out, so no lease yields a lower one. Whether it was released is forgotten in a crash |

## A feigned outage

The first rule served on three pledges unless three sites objected, and waited 210 ms for the objections ([bug 87](bug-87-three-pledges-outvote-four-sites.md)).
In the simulator's scene `split`, with two hostile sites and lost lease messages, site 5 gave a stale answer although all six others answered it within 50 ms. A trace of its tally shows why.
It had its own pledge, those of the two hostile sites, and one from site 1, which was behind too. Of the other three, sites 2 and 3 vouched, which was one objection too few. Site 4 *abstained*,
which counted for nothing and held no release back. A late answer counted for nothing too, so two hostile sites also won whenever the honest answers took over 210 ms.

## An attempt to break it

An independent reviewer read the first rule with two hostile sites in mind, and with crashes at any number of sites. That found [bug 87](bug-87-three-pledges-outvote-four-sites.md) and [bug 88](bug-88-long-lists-of-doubts.md),
and that a backlog was executed again for each new block (`each_unsealed_block_is_executed_once_and_changes_what_it_did_in_the_log`, which counted 215 executions of 26 blocks before).
Nothing was found in pledges across a restart or a handover, in the serial after crashes, or in the memory that a liar can take, which is a few lists of 4 MB for each site.

Another reviewer read the present rule, as two hostile sites that also control timing and as a failing disk. That found [bug 90](bug-90-serial-falls-after-an-outage-shows-it.md) and
[bug 91](bug-91-pledge-of-a-replaced-machine.md), and a measurement found [bug 92](bug-92-refusals-at-the-end-of-an-outage.md). Reading found nothing in a site that keeps up in memory, nor in stretched leases: a pledge is never stretched,
and a restarted replica is silent for the longest grant.

## Tests

- The model `outages.rs` runs the real leases, pledges and tally, and has twelve mutants. In its scene `Feigned` two sites lie, and the honest ones abstain, lose their leases and answer as late as they may.
  It catches the two mistakes of the first rule, as `AbstentionIsSilence` and `HalfThePatience`.
- In the simulator, `two_hostile_sites_feign_no_outage_to_one_that_has_lost_its_lease` plays the scene above. One seed of it failed under the first rule, but it depends on timing, and passes
  if three pledges are again made enough. `two_hostile_sites_feign_no_outage_while_the_answers_of_the_honest_ones_are_late` has hostile sites that pledge falsely, and was seen to fail then. No checker of the lab excuses a marked answer any more.
  The simulator requires three honest sites in reach to serve within 3 s, also if their disks have failed, and catches four planted bugs: `marks-when-cut-off`, `no-doubts`, `sure-serial` and `dark-outage`.
- On real processes: `unbound_gets_no_stale_answer_from_two_sites_that_are_cut_off_or_come_back`, `unbound_resolves_from_four_sites_or_three_and_from_two_only_once_they_are_told_to_serve`,
  `sites_whose_disks_have_failed_serve_in_an_outage`, and `a_site_whose_disk_failed_before_the_last_update_serves_in_an_outage`, which was seen to fail if such a site does not keep up.

## Cost

[docs/performance.md](../docs/performance.md) has the measurements of speed.

- **When three or more sites fail at once, the others refuse all queries for a little over 2 s**, and fail `/healthz` meanwhile. With the first rule that was about 0.3 s. The same follows the failure of a further site whose pledge was needed.
  A replica that is restarted in an outage takes the queries back from its candidate only after that time, but a process that begins to stand in refuses for as long. The promise check therefore allows refusals for 3 s after each fault beyond the second. That is [bug 120](bug-120-refusals-when-an-outage-begins.md).
- One or two sites that hear nobody refuse all queries, even if they are the last. No rule can serve those and keep P2 for sites that are cut off.
- A site with a failing disk, a process that stands in, and a site that is short of cores refuse where they gave marked answers. If all are so short of cores that leases and pledges
  both come too late, all queries are refused ([bug 70](bug-70-dark-under-overload.md)).
- In an outage the names in doubt are refused, and often the SOA. Resolvers cannot cache the denials, and so ask more.
- A site without a lease sends each peer up to twenty small requests a second, and executes its unsealed blocks a second time. It goes on sending ten to a peer that has not answered.
- The transfer protocol has a new request, which names the asker's epoch, and a reply, which has the giver's roster. The status has a field `is_in_outage`. A `site.toml` that names `refuse_stale` is refused.

## What remains

**Three faults can still feign an outage**, if one of them is a hostile site. The plainest case is a site that is cut off together with two hostile ones
(`limit_09_two_hostile_sites_feign_an_outage_to_one_that_is_cut_off`). No rule prevents that and lets three true survivors serve, since the site hears exactly what one of those would.
Two stolen identities that it last knew do as well as two hostile sites.
One hostile site does the same to two that are cut off with it, while it helps the other four to save updates (`limit_09_one_hostile_site_feigns_an_outage_to_two_that_are_cut_off`).
All of 16 seeds gave a stale answer, and in two the first was an old serial. In either case three sites can say the same, so a client that takes marked answers from three is deceived too.

The third fault can also be a crash, while a second honest site is behind too (`limit_09_two_liars_and_a_crash_deceive_two_sites_that_are_behind`). Two honest sites then do object, but four survivors beside two liars
would hear the same. Heeding a single objection would let one hostile site keep the zone dark through every outage, as long as an objection is only a word.
A seal cannot be invented, so [a site that has seen one far above its own refuses](bug-93-stale-answers-while-catching-up.md). It cannot wait for the version of every seal, since a liar may withhold a recent one.
Nor would that end the bug: the two objections can be up to 2 s late, and so be from before the update.
One liar is enough if two sites have crashed (`limit_09_one_liar_and_two_crashes_deceive_two_sites_that_are_behind`). The simulator showed that in 8 of 20 seeds, in one of them 1.7 s after the link to a site that was ahead had come back.

Two fixes were tried later.

- **Heeding every seal was kept.** A replica now refuses all while it has seen a later seal and has neither its version nor its block. A liar can withhold the version, but one of any three honest sites has the block, and the others fetch that.
  The test is `no_pledges_make_a_replica_serve_that_lacks_the_block_of_a_seal_that_it_has_seen`. Liars must now hide their own seals, and the simulator's had to learn that. The cost (D9): a survivor that is behind refuses until it has the block. The time before a seal arrives is left, and so is a process that only stands in.
- **A pledge from every site that is not absent was rejected**, since it breaks "still served" (B16). With it, `a_withheld_seal_does_not_darken_an_outage_after_a_power_cut` failed: two sites are down, one hostile site takes no part in ordering, and the honest survivors refuse.

No rule ends it and keeps the promise that survivors serve. Take a site that hears four pledges, nothing from a fifth site, and from the last two only answers that are a second old and show no newer seal.
In one run two of the pledges are lies, and their givers have just saved an update with the other three. In the other run the four are honest, the fifth is dead, and the last two are hostile, and can go on like that for good.
The site hears the same in both, and each has three faults. So to refuse in the first is to let two hostile sites keep the second dark. The promises ask for answers with three faults, and for fresh ones only with two.

An old disk that [nothing finds out](../docs/recovery.md) can pledge without the block that matters, and so counts as a hostile site here. A journal of blocks whose end is damaged was [bug 131](bug-131-pledge-from-a-bad-disk.md).

**A process that stands in gives no pledge**, nor does a replica that fails before it has opened its journal of blocks. With fewer than three other replicas the zone is dark until the switch is set
(`known_bug_09_a_site_that_only_stands_in_counts_for_an_outage`). In general it has to be so: the journal that it cannot read may hold a saved update which the other two survivors have missed.
One that has since seen a newer version could pledge, but it has no key, and an unsigned pledge could be forged by whoever cuts a site off. Having the warden sign for it was not tried.
