# Bug 600: a name of 256 octets aborted every replica

**Found by** a model that read the code and then tried its leads on the real programs.

**How it showed.** `propose add-registrar` with such a key aborted all replicas. Submitted, the order aborted them at every start. A reserved name of that length aborted each export.

**Cause.** The library's parser of names takes one octet too many, and `account_key` had a buffer for 255.

**Fix.** `account_key` and the folding of case take any length, so the block that aborted now adds the registrar, as it did in commit 9c93cd50. `names::parse` refuses such names in the commands and in `check_form`, which execution runs from level 8. Exports pass over such a reservation, and the raise deletes it. A preview that panics now costs its request only (`contained.rs`).

**Test.** `a_signer_of_256_octets_stops_no_level_and_is_proposed_at_none`. The reservation and the contained preview have none yet.
