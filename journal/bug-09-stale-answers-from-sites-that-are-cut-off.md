# Bug 9: a site that was cut off gave stale answers that validated

This file has the design that also mends [bug 6](bug-06-acknowledged-then-denied.md) and [bug 8](bug-08-answers-from-an-old-disk.md).

**How it showed.** With two sites cut off, the other five saved updates, and the two went on denying the new names with valid signatures.
Their answers were marked, which no stock resolver reads. And in an outage a query without EDNS got no answer at all, since it cannot be marked.

**Cause.** A site without a lease did not ask whether the others had one. It served its stored version in either case.

**Fix.** A query that no lease covers gets SERVFAIL with Extended DNS Error 14. So does one whose wait has run out, or that finds the
waiting room full. The exception is an *outage*, which `replica::outage` finds out.

- A site whose lease has not grown for its own length, or whose versions stand still, asks all others on their transfer ports. Those ports have
  connections of their own, and stay open when a disk fails. A process that stands in can call them too.
- One that cannot vouch either answers with a signed *pledge*. It executes, on a copy, the blocks above its seal that it has executed or voted to finalize,
  and lists the facts that they change. It promises to release no later block for one lease. It gives none while three others say that they can vouch.
- With three pledges, and no three sites that vouch, the site serves its sealed version, marked and also without EDNS, and passes `/healthz`. It refuses each
  fact that fewer than three pledges leave in no doubt, and each that it doubts itself.
- `serve_stale` lets a site do without pledges ([the runbook](../docs/runbooks/last-sites.md)). `refuse_stale` is gone.

| Choice | Why |
|---|---|
| A pledge lasts as long as a lease, and queries wait for the next | It then holds up a release no longer than a dead holder's grant does, and a restarted replica's silence covers it. Jitter costs time, and no refusal |
| A pledge allows the release of all that it lists | "I release nothing more" would keep three stalled sites stalled for good |
| Blocks are executed, and not only read for names | A registrar could otherwise darken any name in the next outage, by sending updates for it that are refused |
| While the serial is in doubt, a denial goes without its SOA | The old serial would break P3, and under load the serial is in doubt in almost every outage. Refusing would fail the DS query of every unsigned delegation |
| The serial is shown once three pledges have it sealed | One of any five sites has then fenced it, so no lease yields a lower one. Whether it was released is forgotten in a crash |

**Tests.** The model `outages.rs` runs the real leases, pledges and tally, and has ten mutants. The simulator now holds marked answers to P2 and P3 like any
others, requires three sound sites in reach to serve within 3 s, and catches four planted bugs: `marks-when-cut-off`, which is the old behaviour, `no-doubts`,
`sure-serial` and `dark-outage`. On real processes: `unbound_gets_no_stale_answer_from_two_sites_that_are_cut_off_or_come_back`,
`unbound_resolves_from_four_sites_or_three_and_from_two_only_once_they_are_told_to_serve` and `sites_whose_disks_have_failed_serve_in_an_outage`.

The first version of this fix panicked in seed 9000062: a restarted `false-time` site executed its own proposal, whose date overflowed. Blocks that no voter
could accept are now passed over (`a_proposal_with_a_date_that_no_quorum_accepts_is_not_executed`).

`septet up` at first took a marked answer for a sign that the cluster is ready, and so never said that a date needs confirming. It now waits for unmarked ones
(`up_resumes_after_a_short_stop_and_asks_after_a_long_one`, which failed).

**Cost.** [docs/performance.md](../docs/performance.md) has the measurements.

- One or two sites that hear nobody refuse all queries, even if they are the last. No rule can serve those and keep P2 for sites that are cut off.
- A site with a failing disk, a process that stands in, and a site that is short of cores refuse where they gave marked answers. If all sites are
  overloaded, the names that are changing and all denials are refused, and not only late. If they are so short of cores that leases and pledges
  both come too late, all queries are: the independent check saw that for 2 s at a time on a saturated machine.
- In an outage the names in doubt are refused, and often the SOA. Resolvers cannot cache the denials, and so ask more.
- A site without a lease sends each peer up to twenty small requests a second, and executes its unsealed blocks a second time.
- The transfer protocol has a new request and reply, and the status a field `is_in_outage`. A `site.toml` that names `refuse_stale` is refused.

**What remains.**

- Two hostile sites can feign an outage to a third that is cut off, which is three faults. So can two stolen identities of that site's last roster.
- A process that stands in has no key, and a replica that fails before it has opened its journal of blocks knows too little, so neither pledges. With
  fewer than three other replicas the zone is dark until the switch is set (`known_bug_09_a_site_that_only_stands_in_counts_for_an_outage`).
- A site with a failed disk follows no versions, so it serves in an outage only if it has the newest zone
  (`known_bug_09_a_site_whose_disk_failed_before_the_last_update_serves_in_an_outage`). No fix was tried for either.
- An old disk that [nothing finds out](../docs/recovery.md) can pledge without the block that matters.

## An attempt to break it

An independent reviewer read the rule with two hostile sites in mind, and with crashes at any number of sites.

- **It did not hold** against three pledges from sites that lie or lag, which outvoted four that knew better ([bug 87](bug-87-three-pledges-outvote-four-sites.md)),
  nor against a liar's long list of doubts ([bug 88](bug-88-long-lists-of-doubts.md)).
- **The backlog was executed again for each new block.** A replica that could not vouch executed *all* its unsealed blocks, with the check of each update's
  signature, whenever one was added or sealed. That took up to half a core from a site that lacked cores, and its questions for pledges stood still meanwhile.
  It now keeps what each block has come to, which costs the memory of those results. `each_unsealed_block_is_executed_once_and_changes_what_it_did_in_the_log`
  counts 26 executions of 26 blocks, and was seen to fail with 215 without that. Whether that ends the refusals of bug 70 has not been measured.
- **Nothing was found**, by reading alone, in pledges across a restart or a handover, in the serial after crashes, or in the memory that a liar can take, which is a few lists of 4 MB for each site.

| Changed test | Verdict |
|---|---|
| `Cluster::query` asks again after SERVFAIL | As strict about what an answer says, since it took a marked one before. But it had made one assertion empty, that a site stays unmarked in `candidates_whose_writes_fail_…`. That looks at the first reply again |
| The simulator's limit on refusals binds only ready quorums | Weaker, as it must be: a site outside one now has to refuse. `expect_light` covers outages, but not sites with failed disks |
| The checker excuses some SERVFAILs | Weaker. Within two faults it excuses only the faulty sites. Beyond, it excuses a site with a failed disk always, which is more than the rule needs and hides the shortfall above |
| `recovery::rolling` was not changed | It still let a marked answer be stale. It no longer does |

## A feigned outage in the simulator

`two_incarnations_that_grant_to_different_sides_make_no_answer_stale` has two hostile sites, and loses the renewals of leases between the honest ones. At `a829c26` a site that had
lost its lease there found an outage, and gave a marked answer without an update that was already shown elsewhere. By its log, though not by a trace of the pledges, that is the feigned outage:
its own pledge and two hostile ones are three. Asking for a fourth would leave three true survivors dark. So that test again judges only unmarked answers, as it did at `91a8ce8`, and
`known_bug_09_two_hostile_sites_feign_an_outage_to_one_that_has_lost_its_lease` plays the same scene and judges marked ones too.

A second reader found that test as strict as at `91a8ce8`, and could not exclude the same with only two faults. The honest sites were in reach on their transfer ports, and did not contradict the
pledges in time: a site that abstains neither objects nor holds its releases back. The pledges of that run should be traced first. Counting an abstention as an objection is a cure to try.
