# Bug 1332: a new replica filled its log under a warden of 0.1.0

**Found by** a model that tested upgrades.

**How it showed.** The replica warned twice a second that "the warden is of another release".

**Cause.** That warden keeps sending an order about its witness which the replica no longer knows.

**Fix.** A process warns only of its first unknown order, and says what to do. That one warning stays, since votes do not wait for the witness under such a warden.

**Test.** replica: `orders_of_another_release_cause_one_warning` fails without the fix.

**Reproducer.** Under the real warden of 0.1.0, a pinned replica logged 59 such lines in about 25 s before the fix, and one after it.
