# Bug 1776: a hostile site counted as absent while its pledge counted too

**Fixed. Found by** a model that traced every path to an older SOA for [bug 776](bug-776-older-soa-with-two-sites-down.md).

**How it showed.** In the simulator, two hostile sites made an honest site deny a saved name, in a marked answer with an older SOA. No honest site was absent. The victim lacked the leases of one, and its links to all four stalled once for 1.7 s.
It logged `gone=[6, 7, 6, 7]`. Release 0.2.0 has the same code.

**Cause.** A pledge for good counts for a minute, and a site is absent after 2 s without an answer. The end of each question, even by a timeout, cleared the debt of a site that had pledged for good, so the two states seemed to exclude each other.
But a proof of a handover does not end the question, which is put again. A site that sends a false proof after 1.7 s, and then dawdles again, owes one answer for 3.4 s. For the last 1.4 s it was absent, which lowered the quota from five pledges to three.
Its own pledge was one of those three. It also counted twice among the sites that are gone, so two hostile sites were enough for an older SOA.

| Option | |
|---|---|
| Clear the debt when a proof comes | It closes this path only. The timeout of a question and the absence also fall on the same instant, and a pledge that crossed a slow link stays recent for over 2 s |
| Drop the pledge of a site that is absent | Three survivors rely on the pledges of those that have withdrawn and fallen silent |
| A site whose pledge counts is present | Chosen. It is one rule in `Tally::absent_within`, for every kind of pledge. It can only raise a quota |

**Cost.** A survivor that dies just after a pledge, over a round trip of more than 1.3 s, is absent up to 1 s later.

**Wrong guesses.** The first scene failed to show the bug, since a site dials a silent peer anew every second or so at first, and that cuts its questions short. The attack must wait 9 s, or keep its links alive.
The second took the victim's lease away with a round trip of 600 ms, but leases stretch that far.

**Tests.** Both fail without the fix. `a_site_that_has_pledged_for_good_and_owes_an_answer_counts_once` has the tally alone, and `two_hostile_sites_feign_no_outage_by_being_absent_while_their_pledges_count` plays the attack. It was not played on real processes.

**A second double count, found by a review and fixed.** A serial is sure only once as many sites as the quota have had it for longer than any grant lasts. That count included absent sites, whose absence had lowered the quota.
So two hostile sites could claim the victim's serial and fall silent. The victim then showed that serial as soon as two honest sites had sealed it, while another site could still show a lower one under their grants.
`Tally::is_settled` now leaves absent sites out. `an_absent_site_does_not_help_to_settle_a_serial` fails without that. It has the tally alone, and the attack was not played in the simulator.
