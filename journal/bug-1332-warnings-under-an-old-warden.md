# Bug 1332: a new replica fills its log under a warden of 0.1.0

**Open. Found by** a model that tested upgrades.

**How it shows.** The replica warns twice a second that "the warden is of another release".

**Cause.** That warden keeps sending an order about its witness which the replica no longer knows.

**Fix.** None was tried, and there is no test. The replica should warn once.
