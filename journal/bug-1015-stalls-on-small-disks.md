# Bug 1015: updates stall if every disk is too small for a recovery (open)

**Found by** a model that tested the fixes of the warden.

**How it showed.** They stalled for 5 to 8 s again and again, in three runs of three. Before those fixes the longest stall was 2.7 s.

**Cause.** Not traced. The fix of 41 keeps a replica down whose recoveries keep failing, which may happen at several sites at once.

**Fix.** None yet.

**Test.** None yet.
