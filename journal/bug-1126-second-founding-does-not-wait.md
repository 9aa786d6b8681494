# Bug 1126: a second founding did not wait out the lost sites

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** Sites of the lost cluster came back after 55 s, behind their firewalls, and denied what the next one had saved.

**Cause.** The minute was counted from the dealer's withdrawal, long before.

**Fix.** It also counts from when the proposal's file was written, which is after the proposer found the lost cluster silent.

**Test.** `a_later_founding_waits_out_the_lost_one_and_takes_no_earlier_remains_for_its`.
