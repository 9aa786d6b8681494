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

**An attempt to break it.** A reviewer who had not written the fix got two receipts for the same bytes again. Whoever has a registrar's past key can sign its new update with that, and keep the key tag, so that
both have one id. Those bytes were refused until the genuine update was saved, and were then told "saved", since one of the registrar's keys had signed them. A key that was admitted later did the same.
An outcome now records which of the registrar's keys it is for, and is told to no other's signature. That takes four more bytes for each outcome, and changes the stored format, and so the digest in `a_whole_history_is_pinned`.
`bytes_that_were_refused_are_never_told_the_outcome_of_another_keys_signature` and `an_update_that_waits_under_an_old_key_is_not_told_the_outcome_of_the_new_keys_signature` failed without it.

A second reviewer read that mend as a registrar with past, present and future keys, with keys that return, and with updates that enclose others. The same bytes got two verdicts in only one way, which needs the log's date to be taken back:
a refusal of an unknown key under a date that was ahead, and that key's admission afterwards. That is bug 98.
