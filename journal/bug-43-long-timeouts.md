# Bug 43: long timeouts and pauses outlasted their cause

**Partly fixed.** A long timeout now ends when an absent site returns, or when a slow disk or link is well again. A pause leaves time for the 2 s during the first
quarter of an hour of an attack.

## How it showed

- In `septet-lab sim --seed 133295`, a one-way cut healed, and a third site whose vote was needed sat out a timeout of over 5 s.
- One site's disk hung or was slow beside two hostile sites. When it was well again, no update was saved for up to 12 s more.
- After a minute in which no view was finalized and no site was away, ordering stayed paused for seconds, and after hours for ten minutes.

## The cause

Only a site's return took the back-off back, and a return was read from lease messages. A site sends those also while its disk hangs or is slow, and while it hears nobody.
A view whose leader is hostile shows nothing about the others. And the [pauses](unfinalized-views.md) began to grow after a few seconds, although a few thousand views take little memory.

## The fix

- **Votes count as presence** (`consensus/attendance.rs`). A site that votes in a current view, after a whole lap without such a vote, has returned. Nothing is added to the timeout of a view that f + 1 sites have given up.
- **Slowness is measured beside the views** (`consensus/slowness.rs`). Leases give the round trips. While its timeouts are lengthened, a replica times a small write ten times a second, and says in its lease messages
  whether that is slow. When a site that was slow [for 0.9 s](bug-246-five-sites-with-slow-disks.md) has been well for 300 ms, and so has a quorum, the back-off is taken back. As with returns, that counts four times for each site between finalizations.
- **A pause is the 2 s less the bound for an update** (`consensus/throttle.rs`), about 1 s at the default delays, and comes in every fourth view. It grows only after 4,096 views.
- **A stalled transfer connection is made anew with its link** (`sync/client.rs`). It used to be waited for until its limit of 5 s, and a site that had missed a seal refused queries meanwhile.
- **A replica does not wait for steps that f + 1 sources lack** (`sync/deltas.rs`), but fetches a whole version. Between continents it waited for over 5 s.

## The tests

| Test | Seen to fail without the fix |
|---|---|
| Seed 133295, among the fixed seeds, and `a_disk_that_is_well_again_ends_the_long_timeouts_that_its_hang_has_caused` | Yes |
| `no_leader_can_use_up_the_long_timeouts_of_a_slowness_that_has_ended` | Yes, with the slow disk. Its scene with slow links passes without the fix too |
| `no_pause_outlasts_an_attack_in_which_no_site_was_away` | Yes, as an expected failure |
| `a_connection_that_has_stalled_with_its_link_is_made_anew_with_it` | Yes. The [rough seed](rough-seeds.md) 35000000038, which is said to have shown it, now passes without the fix too |

The shorter wait for steps is in `a_follower_fetches_the_version_at_once_when_f_plus_one_sites_lack_its_step`.

## What is still open

- **After about twenty minutes of an attack with more than two faults, pauses grow again,** up to ten minutes, and run their course if no site was absent or if one has returned four times in vain. Restarting the sites ends a pause.
  No timer can mend that. An attacker who controls the network can leave every probe alone and spoil only real views, so nothing but a view shows that it has gone. The 2 s would need a view every second for as long as the attack lasts,
  and Simplex keeps each until one is finalized. It would take an engine that can drop views. `known_bug_43_a_pause_outlasts_an_attack_of_an_hour_in_which_no_site_was_away` shows it.
- **One view can last 12 s** after a slowness that neither round trips nor disks show for 0.9 s, such as links too thin for the blocks, if its leader is hostile or dies after naming its block. The same holds if one site has been slow and well four times
  with no finalization. Probes of bandwidth were not tried. `known_bug_43_a_leader_can_use_up_a_long_timeout_whose_unseen_cause_has_gone` shows it.

## Attempts at the rest

Both were tried in the simulator, and neither was kept.

| Cure | Result |
|---|---|
| Pauses never grow | An hour's attack would leave about 14,000 views. With the pauses taken out, the views from 184 to 1,191 added 250 MB to the seven simulated sites. Most of their time then went into listing those blocks for pledges, and the run was given up. So the cure would put an outage's answers at risk, to save updates sooner after it |
| The back-off adds at most 0.5 s, so that no view lasts long | `updates_are_saved_on_links_that_take_seconds_for_each_block_of_them` fails: no update is saved in 40 s |

A shorter wait for only the leader's first message would gain nothing. A hostile leader can name its block at once, and then send it as slowly as a thin link would.

## The cost

A lease message has one more byte. A day without a finalization leaves about 5,000 views in place of 2,000, and a site that returns then has that many more blocks to fetch.
Both figures are arithmetic. The longest attack that [was played](bug-116-dark-without-finalizations.md) left 3,859 views, in the simulator. A replica whose timeouts are lengthened makes and removes a small file ten times a second.

## An attempt to break it

An independent reviewer tried the rules about votes by reading, and they held. Simplex reports only votes of the next few views, from their own signers, so no vote far ahead can hide another site's absence.
Two hostile sites that give every view up lack the third, and a view that an honest site gives up beside them could not have been finalized without them. It still counts as overrun, so timeouts still grow.

A second reviewer attacked the rest. The shorter pauses brought [bug 116](bug-116-dark-without-finalizations.md) on sooner. A feigned slowness ends no pause. It does take the back-off back four times for each hostile site,
beside their four returns. So a cluster that is slower than its settings may have to lengthen its timeouts sixteen times for one finalization, where it was eight. That is by reading.
