# Bug 778: previews, histories and the status could be forged on the path (partly open)

**Found by** a model that read the code and the manual.

**How it showed.** By reading, and with fake sites. Someone on the path could invent a name's history, have an order written without its condition, call a decided order void, or have the level raised before the sites knew it.

**Cause.** These replies were plain HTTP.

**Fix.** A request with a nonce in the header `septet-nonce` gets a signature in `septet-signature`. It covers the nonce, the path, the status and both bodies, under the site's voting key.
One layer signs for all the operators' routes and the status, and `client/src/signed.rs` checks them all. The client first learns the roster from f + 1 sites' newest seals, so old stolen keys do not add up.

Sites of 0.1.0 sign nothing, and a forger could pose as one. So unsigned replies count only if that seal shows a level below 8. A claim to know level 8 must be signed at every level.

Merkle proofs would need no site's word. But a preview is the result of running an order, and a site's release is in no trie.

**Tests.** `a_history_counts_only_if_its_sites_have_signed_it_for_this_request` was seen to fail without the check. `nobody_on_the_path_can_say_that_a_site_knows_level_8` has the raise.

**Cost.** One more round trip for each question. A site that replies without a signature is asked again for a second. `raise-level` takes a site without a key in force for silent.

## The status

`septet status` at first went on believing unsigned reports, since it matters most for sites that have no key: those that load, stand in or have withdrawn.
It now shows such a report, and counts its site as faulty. A forger could have that by dropping the reply, so it cannot improve the verdict.
The cluster's serial, dates and accusations come only from signed reports, if there are f + 1. Otherwise the verdict is critical, it says why, and no keys are shown, so that no forged DS reaches the parent.
`cluster-file` takes `query_wait_ms` only from signed reports.

**Test.** `a_forged_report_shows_only_as_a_fault_of_its_site` has real sites behind proxies. It takes the place of an expected failure that demanded that no unsigned report be shown at all.

**Cost.** Behind a proxy that drops the headers, or with a wrong key in the cluster file, all sites show as `unsigned`. The status then takes 3 s longer.

**What remains.** A forger chooses which fault a site seems to have, and what the status says of a cluster in a rescue. Only a key that the site key vouches for could sign those reports, and that was not built.
Below level 8 it can pose as sites of 0.1.0 (`known_bug_778_nor_is_a_status_believed_unsigned_at_level_7`).

**Since [one protocol](one-protocol.md),** no unsigned reply is believed at any level. `no_status_is_believed_unsigned_even_at_an_old_level` tests that.
