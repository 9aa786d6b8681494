# Bug 1060: a client can bar another of the same key whose clock is behind

**Found by** a model that read the fix of [bug 980](bug-980-backdated-signatures.md).

**How it shows.** Only in a test of the ledger. At level 8, two clients share a key, and their clocks differ by more than a signature's lifetime. While the faster one saves updates, those of the slower get no outcome.

**Cause.** They look just like updates that the faster client has given up as expired. Before that fix, the clocks had to differ by a minute more (B11).

**No fix exists** that keeps that of bug 980. The slower client's update has just the bytes of one that the faster has given up, and that must not take effect. So it is among the limits, and the changelog has its step.
To cap the floor at the log's date would help only against a fast client, and let an expired update undo a later one while the sites' clocks are behind. A floor for each client would not keep an update from undoing the one that another machine has signed in its place.

**Test.** `known_bug_1060_two_clients_of_one_key_whose_clocks_differ_are_both_served`.
