# Bug 36, in part: status called honest sites liars at a stranger's wish

**How it showed.** A listener with no key answered at the idle transfer ports of three honest sites. After twelve replies of 15 bytes,
`septet status` said CRITICAL, said that the three were caught lying, and advised to recover or replace them (`framed.py`).

**Cause.** Connections to transfer ports are not authenticated, but a false reply was counted as a lie of the site that had been dialled.
A flood on a link was counted in the same way, though the path can hold an honest site's messages back and then deliver them at once. That
sibling was found by reading.

**Fix.** A lie is now only what a site's key has vouched for, on a link or in the log. False transfers and floods are counted as
`suspicions`. If three sites report one, status warns that the site *or someone on the path* has sent it, and counts no fault. The alert
`SeptetSiteSuspected` is a warning, and `SeptetSiteLying` no longer fires for these. What a replica does about a false source is unchanged.

**Tests.** `signatures_expire_by_the_highest_genuine_seal_that_a_peer_has_shown` now checks that a forged seal makes no liar, which fails without the fix.
`bad_chunks_and_steps_are_named_and_spoil_no_recovery` checks the same on processes.
`false_data_from_three_sites_addresses_is_a_warning_and_makes_none_a_liar_or_a_fault` checks the verdict.
With `framed.py`, status now gives that warning after 105 false replies, and calls no site a liar.

**Cost.** A hostile site that lies only at its transfer port is no longer counted as a fault. To tell it from its path, transfers would
have to be signed. `/status` and `/metrics` each have one more field.

**An attempt to break it.** An independent reviewer found no way to have an honest site called a liar, but one to have it suspected and shunned: [bug 73](bug-73-backlog-on-two-connections.md).
The fix also left `a_flood_in_every_lane_and_at_every_transfer_port_is_borne` failing in most runs. It waited for the flooders to be called liars, which a flood no longer does, and their oversized messages seldom
get through while they are shunned. It now waits for them to be liars or suspects, which together are what it counted before. Its limits and its flood are unchanged.
