# A review of the key handling

An adversarial reading of signing, resharing, erasure, handover and rescue against each Rule of the
design, by someone who wrote none of it. The attacker has the network and two sites at a time, and moves.
This is an internal review by reading and testing, and no substitute for a cryptographer's.

It found no way to the key, to its signature on uncommitted data, or to two honest shares under different
challenges. It found one way to lose the key and the zone, which is fixed.

## Findings

### 1. Founding keys, stolen one after another, forged a charter (serious; fixed)

A replica believed any version under a key that five founding identities had signed. The
[charter](charter.md) took five so that stolen keys would not add up. But they do: sites are replaced in
turn, so an attacker who enters each founder just before its turn has all seven after one period, and was
never in two at once. Those keys never expire, so it can use them years later.

One hostile site then sufficed. It offers a version of great height under its own key. When no honest peer
has a newer one at that moment, or the network hides them, `fetch::newer_than` takes it from that one
source. Neither that nor `Pipeline::install` compared the key with the one that the replica had. A running
replica would serve the false zone and, seeing a later key period, erase its summands. A candidate would
report itself in force, and its warden would erase the honest replica. Resolvers would refuse the false
key, so this forges nothing. It destroys the cluster.

| Option | |
|---|---|
| Ask f + 1 peers | A candidate's links are not authenticated, so the network can answer for all. |
| Wardens sign the charter | They would sign on their replicas' word, and a site key can be stolen and replaced as well. |
| The warden keeps the key that its first replica names | A hostile founder names a false one, and no successor ever starts. |
| **The warden keeps the key of the first charter that verifies** | At the founding nobody can have five keys yet. |

`Cluster::pin` makes every later check of a charter refuse another key. A replica pins the key of its first
stored version, and shows the charter to its warden, which verifies it and writes `zone.key`. Every later
replica starts with that pinned. A re-founded cluster has the key in its genesis file.

`all_founding_keys_together_cannot_change_a_key_that_is_known` shows the forgery accepted, and then refused.
`a_site_keeps_the_zone_key_and_believes_no_charter_for_another` shows with real processes that the pin
reaches a candidate. The way from an accepted forgery to the erasure was traced in the code, and not run.

What remains is a site with no `zone.key`: a replacement, for which the runbook now says to copy it, and a
site that was away or hostile from the founding on.

### 2. A withdrawn site's server ran unconfined (fixed)

After `rescue withdraw`, `site run` parses strangers' queries in the very process that could read the site
key and the share, for weeks, with no refresh. It now reads its identity alone, and then confines itself to
reading `rescue/`: `a_withdrawn_sites_server_cannot_read_its_share`. The price is that it cannot rotate
`site.log`, and so stops adding to a full one. Warnings still reach standard error.

### 3. A panic could dump the share (fixed)

Every panic aborts, and only the systemd unit forbade the dump. That left out `septet up`, the rescue
commands and the operators' keys, and a limit does not bind a dump that is piped to a program. Each process
now sets the limit and an empty dump filter itself: `no_process_leaves_its_memory_in_a_core_dump`. Making
processes undumpable would also have shut operators out of their entries in `/proc`.

### Limits, now stated in [SECURITY.md](../SECURITY.md)

4. **Damage to the sockets outlives a recovery.** They are one kernel object in the warden and all replicas.
   A two-process experiment confirmed that a child's `shutdown` ends the parent's listener. A moving attacker
   can so silence every site, though it can change no answer. A filter cannot tell these sockets from the
   replica's others once they are duplicated, and new sockets at each handover would drop queries. Since [fixed](sockets.md).
5. **A one-time key is not used one time by a site that is down.** It stays pinned, so that withholding one
   blocks nobody, and opens that site's share of every period meanwhile. The site is one of the two faults in
   each of them, so P4 holds. The documents had named only the one period.
6. **Under `--no-restart` a replica puts off its replacement by exiting**, since a site with no replica skips
   its turns. With the default it cannot. Filling the disk and taking ports were known.
7. **A founding that is given up** leaves folders whose one-time keys open the survivors' dealings. And
   `rescue erase` refuses a site that has not withdrawn. The runbook now says both.
8. **Key generation can be biased**, because the last dealer sees the others' points. Its summands are
   checked, so it cannot choose a key whose secret it knows.

## The Rules

Paths are under `crates/`.

| Rule | Kept in | Shown by |
|---|---|---|
| Quorums count sites | `ledger/affairs.rs`: sets of sites, and no identity for two; `replica/sign.rs` `hear` | `twins_of_one_site_are_one_voice`, `a_hostile_warden_cannot_claim_another_sites_candidate` |
| 1. Clear the cofactor | `threshold/poly.rs` `Cleared` | `rule_1_...` |
| 2. Authenticate each row, under keys of the period | `threshold/sign/packet.rs`, `share.rs` `derive_link_keys` | the three `rule_2_...` |
| 3. Check summands at every load, and share points against the key | `Share::load`, `Sharing::points` | both `rule_3_...`, `damaged_summands_are_refused_at_every_load` |
| 4. Sharing and message go into the nonce | `Share::nonce_input` | `rule_4_...` |
| 5. New seeds in each period | `share.rs` `derive_seeds` | `rule_5_...`, `an_attacker_who_moves_from_site_to_site_never_gets_the_key` |
| 6. Round 2 only for finalized blocks | `Signer::commit`, which only an `Executed` or `Unsealed` reaches | `rule_6_...`, `rounds_on_uncommitted_data_are_ignored` |
| A height fixes its key period | `Ledger::run` takes the one before the block | `a_blocks_height_fixes_its_key_period` |
| Both rounds are repeated until a seal is stored | `replica/sign.rs` `Rounds::run`, `Routes::retire` | `a_finished_batch_lets_go_of_the_share_and_still_repeats_both_rounds`; the replica's half only by the simulation |
| Nothing unverified is exposed | `Combiner::signatures`, `Version::verify`, `State::follow` | `wrong_shares_never_become_signatures_...`, `a_step_that_was_tampered_with_is_refused`; finding 1 |
| One-time keys are valid, and pinned at opening | `OneTimeKey::is_valid`, `Affairs::tick` | `only_canonical_keys_...`, `a_resharing_pins_keys_and_tickets_when_it_opens` |
| Five checkers make a dealing good, and three sites deal | `Resharing::check`, `Affairs::take` | `one_bad_ciphertext_is_noticed_by_all_five_holders`, `the_dealers_are_the_first_three_...` |
| Received summands are stored, and dealt ones never | `Keyring::share`, `Seat::deal` | `only_received_summands_are_stored_and_never_dealt_ones` |
| Private halves reach the disk first | `secrets::create_in`, `one_time_key_after`, `SiteKey::create` | `no_public_key_is_given_out_before_its_private_half_is_stored`; no test for the site key |
| Summands and one-time keys are erased in time, and no sooner | `Keyring::erase_old`, `Folder::erase`, `warden/inheritance.rs` | `summands_go_when_...`, both `a_one_time_key_stays_...`, `secrets_are_overwritten_and_nothing_else_is`; findings 3 and 5 |
| No replica puts off or forges its replacement | `warden/schedule.rs`, `Child::retire`, `grant_ticket`, `confine.rs` | `the_clock_replaces_every_replica_...`, `forged_and_endless_tickets_put_off_no_recovery`; findings 4 and 6 |
| A ticket's secrets stay until a seal supersedes them | `Warden::commit`, `end_attempt` | `everything_is_killed`, `a_candidate_that_was_given_up_is_run_again_if_the_roster_names_it` |
| A replica without its votes is a new incarnation | `replica/fitness.rs`, `process/disk.rs` | `an_old_disk`, `an_empty_or_corrupt_disk` |
| A FROST nonce is used once | `frost::Nonces` cannot be stored or cloned, and `sign` consumes it | its type; no test attacks it |
| A site testifies only after it has left | `rescue/testimony.rs` `withdraw` | `three_survivors_renew_the_signatures_and_found_the_cluster_again` |

## Attacks that led nowhere

- **Round 1 on a rehearsal, round 2 on another block.** A batch is named by its block's digest, which fixes
  the messages, and the tag covers the messages anyway. `adopt` checks the digest and the parent.
- **An acknowledgment moved to another dealing.** It names no digest, but the log holds one dealing for each
  dealer and resharing, and replicas acknowledge only finalized ones.
- **An old roster's identities, against a replica that slept.** They could finalize false blocks for it. But
  round 2 needs five rows under that period's link keys. It could be made to deal its own share, and it
  counts as one of that period's faults already.
- **Copying another site's one-time key.** A ciphertext is bound to its recipient, so this gives away only
  the copier's share.
- **Tampering with the rescue's plain TCP.** Each signer derives its own messages, and FROST binds each
  response to all commitments.

## Not examined

Simplex and the peer links; the freshness rule; the guard; the server and its TLS; the store; transfer,
beyond what finding 1 needed; the libraries. Timing and cache side channels. A running process's memory was
not searched for old secrets. That deterministic HPKE is safe on random summands, beside their public
points, was argued in the random oracle model and not proved. Groups of 4 and 10 were read, not attacked.
