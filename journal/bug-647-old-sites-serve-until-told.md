# Bugs 647, 127, 179, 371, 756, 757 and 782: old sites served until somebody told them to stop

**Found by** a model that followed the runbooks (647), and by earlier checks of the rescue.

**How they showed.** A survivor that had missed another's move called the old address, and denied saved names (647). So did one that was cut off (127), had not settled (179) or had been restarted (756), and lost sites that returned after a founding (371, 757).

**Cause.** Silence counted as leave to serve. [Bug 646](bug-646-old-sites-are-not-told.md) mended three of the routes by which word arrives, and left that.

**Fix.** Three rules turn it round.

- A withdrawn site answers only while two others back it. A backer is a replica that pledges, or a survivor that has said within 2 s that it holds nothing which this one lacks. One of any three has each saved update, and a part in each renewal and founding.
- A replica that was away for a minute, or cannot tell, pledges as one whose disk is not confirmed. A lease, the pledges of five sites or `site confirm-disk` ends that. Voting does not depend on it. A survivor that starts after it has dealt needs that command too.
- `rescue deal` waits until a minute has passed since the site withdrew, and so found the lost sites silent.

No message has changed. A longer time than a minute would spare most reboots, but every founding would wait for as long.

Once the operators have accepted a loss, a seal that is far ahead of the estate no longer darkens a survivor (782).
`rescue erase` now also takes the genesis file of a successor's successor. It had refused that, which left the old shares on their disks (bug 930).

**Cost.** Three or four survivors of a power cut of over a minute refuse all queries until their administrators confirm, even with witnesses (D9). Five need nobody.
One or two withdrawn sites refuse, as replicas do (D53). Until `rescue settle`, so does a survivor that lacks another's unsealed updates (D62). Each replica flushes one small file every 5 s.

**What remains.** Three old sites that keep running, cut off from all that know better (371). Lost sites of 0.1.0 do not know the second rule. The simulator's replicas do not carry an absence over a restart.

**Tests.** lab: `no_old_site_that_starts_after_a_founding_answers_without_its_administrators_word`, `a_survivor_that_missed_a_move_denies_no_saved_name`, `a_survivor_that_is_cut_off_from_a_later_estate_does_not_show_the_earlier_serial`,
`a_share_is_erased_after_its_successor_has_been_rescued_too`. protocol: `outage::withdrawn::tests`.

## What a later seal makes a site refuse

A site that answers without leases asks every other site for its newest seal, four times a second, and passes on what it has heard. A seal with a later serial proves that its own data is stale, whatever the pledges say:

| The seal is | The site refuses, within 2 s |
|---|---|
| Of a cluster that was [founded again](../docs/runbooks/refound.md), or of a rescue in which this site has not taken part | All queries |
| Over 512 blocks above the site's version | All queries. A replica answers again once it has caught up |
| Less far ahead | The serial, and at a replica all queries until it has that block or version. It also fetches that version, and then no longer gives what has changed in it. If the version is withheld, it goes on answering |
| Of another history, after a [rollback](../docs/runbooks/rollback.md) | Nothing, since a hostile site may have kept it. All queries if three sites hold such a history |

An update can be saved and never sealed. So a site also refuses all queries if three withdrawn sites hold later updates than it knows of.
The log says why a site refuses all. `serve_stale` overrides this table. A replica remembers the seal of a cluster that was founded again across its restarts.
