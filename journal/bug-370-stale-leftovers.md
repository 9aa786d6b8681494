# Bugs 370 and 371: what was left of a rescue denied saved updates

**Fixed for sites that are in reach of one that knows better.** Both gave wrong answers, marked, with nobody hostile.

**How they showed.** In 370 one site withdrew, the lost sites came back, and six went on saving. The seventh denied those names for as long as it ran.
In 371 three lost sites came back after a re-founding, pledged to each other, and served the old zone beside survivors that knew of the new one.

**Cause.** Four pieces of code built a view without a lease, and each listened to different peers. A replica heeded only a far seal of its own cluster, and only if a transfer happened to show one.
A stand-in heeded none. A withdrawn site spoke a protocol of its own, on another port, with survivors only.

## The fix

- `protocol/src/outage/stale.rs` is the one rule, and [docs/serving.md](../docs/serving.md#stale-data) has its table. `outage/view.rs` is the one constructor of such views.
- Any transfer port answers `Request::Seals`, whatever the caller's cluster, with its own seal and the latest that it has heard of each kind.
- The stand-in and the withdrawn site are one type, `follower::Standby`, which runs the follower in memory. The simulator runs it too.
- A re-founded site keeps its predecessor's addresses. It asks them in an outage, and shows them its seal until their signatures have expired.

| Question | Options | Choice |
|---|---|---|
| What does a seal prove that is a little ahead? | Refusing all is safe, but one hostile site that alone has the last seal could then darken every outage. Ignoring it was the old rule for replicas. | It proves the serial stale. The version proves the rest, so the site fetches it. |
| How is a successor known? | By a proof of its charter, which is exact. Or by its serial, which leads by 2²⁴. | By the serial. The deployment guide's firewall closes new sites' peer ports to old ones, and a DNS answer has only the bare seal. The serial alone [was not enough](bug-420-replayed-and-unheard-seals.md). |
| How is a lost history known? | By its date, which [gave wrong answers](bug-360-early-date-hides-a-later-estate.md). Or by its pauses. | By its pauses, compared anew at each use. It counts only if three sites show it as their own, since this site may then be the one that was lost. |
| How is a renewal known? | It has to be: its height is made up, so no replica may fetch it, and fetching it would take as long as the whole zone. | Its validity is not the one that its block's clock gives. No format had to change. |
| Which seal is kept? | The highest, as before. A liar could then hide a useful seal behind a useless one. | The latest of each kind. |
| Who tells lost sites, once the survivors are ended? | The survivors could be left running. Or the new sites call the old addresses. | The new sites call, since the runbook ends the survivors. It advises leaving one if firewalls are in the way. |

**Wrong guesses,** all found by reading. A renewal cannot stand for a survivor's history: it claims heights that the log may have used for other blocks, so a later estate looked like a fork.
A withdrawn site cannot use the rule for `serve_stale`, under which two liars among three pledges choose what it refuses. And the follower's fetcher waits 5 s for the offers of three sites, of which a survivor has two, so a standby's does not wait.

## Tests

The simulator's scenes are in `lab/src/sim/rescue`, and are run by `leftovers::`. They use real replicas, standbys, a renewal and a re-founded cluster. Sites return after one, two and three withdrawals, and after a founding,
where they learn of it from a relay, from new sites at old addresses, or from the new sites' calls. The rescue's files are not simulated.
With the rule switched off, all of them fail but the one in which a stand-in only follows and serves. `known_bug_371_sites_that_stay_cut_off_after_a_founding_refuse` is what remains.
`outage::stale::tests` has the rule alone. `a_lost_history_darkens_nothing_and_hides_no_seal_of_the_present_one` replaces the expected failure `known_bug_127_a_survivor_believes_a_lost_history`.

## Cost

- A site without a lease opens up to twelve short connections a second to each site. One with a lease opens none.
- A re-founded site opens four a second to each old site, for one signature lifetime.
- A survivor keeps its testimony's version in memory beside a renewal, which doubles its memory.
- A survivor that starts beside a withheld version waits 3 s before it answers, and otherwise 1 s as before.
- Once survivors have fetched a late survivor's version, they withhold their serial until they settle with it, even if that one then runs `--drop-own`. `serve_stale` ends that.

## What remains

A site that is cut off from all that know cannot tell this from an outage. An update that was saved and never sealed has no seal to prove it, so a survivor that lacks its block denies it until it settles.
Survivors could exchange blocks and certificates too, which was not built. Nothing that a site has heard outlasts its restart. A site with a token may call only its own cluster's peer ports.

## A seal that outruns its version

A survivor passes a seal on before it has fetched the version. One that asked it for the version at that moment got an old offer, and then waited 5.4 s for the silent sites, giving stale answers.
`survivors_that_are_behind` took about 6 s in three seeds of eight, but its test ran only two. The survey is now repeated meanwhile, and a standby looks for a later seal every 25 ms, in place of 250. The test runs eight seeds.

## Attempts to break it

A review by a model that had not written it found [four bugs, which are fixed](bug-420-replayed-and-unheard-seals.md). That entry also lists the attempts that failed.
