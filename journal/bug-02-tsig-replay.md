# Bug 2: a copy of a TSIG update was applied again

**How it showed.** A stranger sent a guard the copy of a TSIG update in the last microseconds of its TSIG. The guard signed it anew, and a deleted delegation came back.
A restart of the guard, a step of its clock, or a second guard with the same keys would have done the same, with no need for timing.

**Cause.** Each signing made a new update, so only the guard's memory stood between a copy and the zone. That memory and the TSIG ended by two readings of the clock.

**Fix.** We did not mend the race, but took the memory out of the argument. The guard signs a TSIG message with the client's own ID, and with dates that follow from the time in the TSIG.
Ed25519 is deterministic, so every copy becomes the same update, at any guard and at any time, and the cluster applies an update once.

**Test.** client: `a_copy_of_a_tsig_message_is_the_same_update_at_a_guard_that_has_forgotten_it`. It failed before the fix.

**Reproducer.** `guard-last-moment.py` ends with "no copy was applied".

**Cost.** The clock of a client with TSIG must be less than a minute ahead of the cluster's, where five were allowed. Its update can take effect for five minutes after the time in the TSIG,
and not for two after it came, and its outcome is remembered as long.

## An attempt to break it

An independent reviewer looked, by reading, for a way to change the signed bytes under one TSIG: the ID in the header, a second TSIG, the case of the key's name, and a time far ahead.
None makes a second update. The argument needs the same `--key`, as docs/guard.md says: give a guard a new TSIG key when you give it a new registrar's key.
