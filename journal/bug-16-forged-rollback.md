# Bug 16: one hostile site, or the path, put a guard out of service, or made status report a rollback

**How it showed.** A hostile site answered a question about another zone with a genuine seal and invented pauses. The guard remembered those, found that all honest sites disagreed, reported a rollback,
and answered SERVFAIL for good. Someone on the path got the same report, from a guard or from `septet status`, by replaying old seals at five addresses.

**Cause.** Only a leaf's path ties the root of the books to the seal, and such a question reads no leaf. And both programs counted a seal for a site without knowing who was speaking.

**Fix.** A verified proof gives that root only if it has a leaf, and the guard refuses questions about other zones and classes itself. A seal counts for a site only under that site's key in the seal's
own roster. A guard has that from its TLS connection. For `septet status` the site signs its seal together with a new nonce. We went through all else that the guard takes in, and closed three more ways:

- An attacker who moves has old keys of five sites, each with a seal of its period. Sites now count together only under one roster.
- The seal in an acknowledgment set the roster by which answers were judged, though nothing shows its history. A site that had kept a lost history could so end all answers. Updates now keep a roster of their own.
- A lie was held against a site whoever had told it at that address. See [bug 36](bug-36-guard-accusations.md).

`site recover --cold` reads the same seals before it erases a disk, so the path can no longer speak for the peers there either. See also [bug 108](bug-108-own-replica-counted-as-a-peer.md).

**Tests.** client: `one_site_cannot_feign_a_rollback_by_a_proof_without_leaves`, `strangers_at_the_sites_addresses_cannot_feign_a_rollback`, `keys_of_different_periods_do_not_add_up_to_a_rollback`,
`a_seal_in_an_acknowledgment_does_not_decide_whose_answers_count` and `someone_on_the_path_cannot_make_status_report_a_rollback`. All failed before the fix, the last with seals that bore no signature.
The lab has the behaviour `forge-pauses`.

**Reproducer.** `forged-pauses.py` can no longer set its scene, and exits with 2: the guard refuses all 600 questions itself, so the hostile site is never asked. It reports no rollback.

**Cost.** A rollback is reported only once enough sites show it under one roster. `/seal?NONCE` is new, and costs a site one signature. A site that has lost the key of its stored version shows status no seal.
The rest of what status reads is not signed, so someone on its path can still show it sites that are down or unwell.

## An attempt to break it

An independent reviewer looked for other questions whose proof has no leaf, and for a choice of leaves by which a liar could give an honest digest the look of a false one. There were none.
Two hostile sites could still feign a rollback in an outage, which is [bug 63](bug-63-unstored-version-counted-as-stored.md).
The tests that now run the guard with `--serve-stale` are as strict as before: a marked answer still shows that the liar's word was not counted.
