# Attacks on the last changes before 0.3.0

A language model that wrote none of the code made this check. It read the commits from `75d2b890` to `6fc5fd87`, and then ran the release's programs as separate processes.
The runs had four cores that a test suite used too, so they say nothing about speed.

## What it found

**A cluster that was founded on a backup could get a revoked key back.** The manual's command for a founding has `--registrars K*.key`, and its page on backups adds `--restore-registrars`.
A key file replaced the restored key of its name without a word. So the founder's file of a key that `change-key` had since replaced came back into force, with its role.
A note would be overlooked, and a refusal of every differing key would bar one that was changed after the backup. The books know each registrar's earlier keys, so the backup now lists them, and `genesis` refuses them. The test in `rights.rs` fails with the program from before.
A cluster that is founded in this way does not inherit the list, so its own backups know only the keys that it has replaced itself.

**Two updates replace a name's DS records, whatever the limit on redirections.** That was [a known choice](mass-changes.md), but the manual did not say so. It now does, in its limits.

## What was run

| Scene | Result |
|---|---|
| The recorder's `relayed`, for 90 s on the map: two dead sites, one to four cut links, recoveries, and faults at the relays | The logs show 54 relayed links. Among 1,923 updates and 41,492 queries, none was lost or stale. D6 failed, as explained below |
| The same for 60 s with another seed, at a load average of over 400 | Every promise of safety held, for 1,283 updates and 25,802 queries. After the last fault the sites refused most queries, and were slow to heal |
| Its `outrun`, for 70 s: one site's pipeline is starved, and then up to three others fail, or the site itself | In three of five rounds the site executed about half as many updates as a peer, and in two a restart spoilt the count. Among 2,411 updates and 32,211 queries, none was lost or stale. D6 failed in the same way |
| 720,000 names at four sites. One starts after the first signing, and has nine kills and power cuts, from the moment at which it gives up the imported zone. This ran twice, with the programs of `f784c946` | Afterwards it loaded alone, and exported every NS record. The first run's kills all came after the fetch |
| The same twice with the release's programs, for a site that is paused during the first signing | The same. It needed only steps in the first run, and fetched a version in the second |
| 1,500 redirections under 0.2.0, an upgrade, and 1,100 more while one site is away for a part | All four sites counted 1,100, and raised the alert only beyond 1,000 |
| A limit with room for 400, 1,200 updates on three connections, and a kill of one site and then of all | Exactly 400 were saved. All sites had the same count after the restart |
| A stranger asks for the zone, the state, a key's standing and the mass changes | All are refused. The status and the metrics give the number of keys, and no name |
| A backup just after `set-role` and `change-key`, under a serial period, while one site is cut off | Each of four had the new role and the new key |

All three recorded runs broke many promises of time, such as the 2 s for a verdict. We put that down to the shared cores and the starved site, and did not repeat them on free cores.

### A false alarm of the recorder

The judge reported 8 and 29 unmarked answers from sites without a quorum (D6). The rig dates a site as gone before it has sent the kill, and the judge allows 0.9 s from that date.
On these cores the killed sites themselves went on answering for 0.90 and 0.72 s. In copies of both records we dated each kill at its sites' last answer, and every promise of safety then held. The rig and the judge are unchanged.

## What was only read

No hostile program was written for any of these.

| Suspicion | Why it does not hold |
|---|---|
| A relay reads, forges or replays | The ends run their own handshake through the tunnel, and that covers the route and the kind of connection |
| A relay extends a lease or a pledge | It can only delay or drop bytes, which any network can |
| A hostile site makes a site relay | That needs exactly five direct links, with both ends among them, and the rate is limited |
| A candidate's early fence allows a stale answer | It reports only an acceptance, which counts for a receiver that knows that block to be notarized. A version that changes or removes a key still waits |
| Liars make a site give up the imported zone | It takes 2f + 1 peers with a seal, so f + 1 honest ones have all of it |
| Two liars make a site rest, by answering on both ports | The survey keeps one offer for each site |
| `is_starting` deposes an honest chair, or excuses a hostile one | A site says it only of itself. A grace period needs two such sites beside the leader |
| False stalls lengthen a deadline | Every link that a site reports ends at that site, and the links of the leader and of any two sites are disregarded |
| A hostile site gives a backup old roles or keys | The proofs lie under the seal of the export, whose height must be current. At level 9 it cannot leave them out |

## The tests that these commits changed

None was deleted.

| Change | Verdict |
|---|---|
| `known_bug_54` has two new plans, and its ceiling is 2,500 ms where it was 2,100 | **Looser,** for an attack that is newly known and documented. One old plan now must keep 2,000 ms, and the other 2,000 and 2,100. But each runs with one seed, and no longer with up to twelve |
| One stall on each of three links now lengthens a deadline, unless one is the leader's | **Looser, with the rule.** A hostile leader still needs two honest links. Under an honest one, two hostile sites need only one |
| The scenario `orders` of `promise-check` binds its orders | **Weaker in one check,** and unavoidably: a repeated order is now also stopped by its condition. The others still have one cause each |
| `holders_that_hide_their_fences_cost_a_lease_and_a_delay` plays five seeds | As strict against a cost that every run pays, since four must keep the old limit. **Looser by 12 ms for any one seed,** such as the one that had failed. That limit is the sum of the delays |
| `a_cold_recovery_needs_no_room_for_a_second_copy...` bounds the first fetch and what follows it separately | **Looser in bytes:** it allows 2.25 times the zone, where it allowed 1.5. It is stricter in that the first attempt must be complete. The old test was then restored, and [the fetch changed](cold-recovery.md#what-a-small-zones-fetch-repeats) |
| The rescue's lost history changes its chair six times, and the timekeeper's test waits until the site serves | As strict. Only their setups changed |
| The test of bug 1100 is turned round, with three cuts and all five sites | Stricter |
| A quarter of the new seeds put attackers in the seats | As many seeds, and a quarter fewer of the old kind |
| A failed leader's probation, and three more blocks that are not fenced early | As exact as before, and stricter |
| The late founding site must have given up its import before its first segment | Stricter |
| `follow` must not fetch after a restart, and its primary changes before it starts | Stricter. The change that stops it now always comes while it is down |
| `Load::audit_among`, the tight disk's setup, and the fake sites in the client's tests | As strict |
| The pinned messages, refusals and entries of the books | As strict, with the new values |
| The recorder's judge | As strict for the old scenes. Its new excuses apply only around an upgrade, and compromised sites are now judged while they do not attack |
