# Bug 30: two receipts for the same bytes, hidden changes, and verdicts with no signature

**How it showed.** A copy of an update with a damaged signature got a receipt for "refused", and later one for "saved". `septet receipt verify` showed none of
the changes of an update that also deleted a DS of one byte. At a handover, about 1% of the verdicts lacked the signature that was asked for.

**The causes.** Outcomes are kept under an id that leaves the signature out. If a registrar's key had ever changed, a message whose signature failed was told the outcome
under its id, in case an earlier key had signed it. The command dropped the whole list of changes if it could not parse one. A replica whose key was no longer in force
sent its verdicts unsigned.

**The fixes.** An account keeps its earlier keys, and an outcome is told only to bytes that one of its keys has signed. The command prints data that it cannot parse in
the generic form of RFC 3597, and says so if a refused message is malformed. A replica that cannot sign says SERVFAIL to a sender who asks for a signature.

**The tests.** `a_damaged_copy_of_a_saved_update_is_refused_under_every_key`, `data_that_cannot_be_parsed_hides_no_change` and
`a_replica_that_cannot_sign_gives_no_verdict_to_a_sender_who_asks_for_a_signature`.
Each failed without its fix. `two-receipts.py` now says "the refusal was final", `receipt-hides-changes.py` shows both changes, and `unsigned-verdicts` finds none.

**The cost.** The stored format of an account has changed, and grows by 32 bytes with each change of key. A damaged copy of a decided update costs one more check of
a signature for each earlier key.
