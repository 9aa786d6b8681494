# Bug 1092: a rescue took a disk as sound on a witness that showed nothing of it

**Found by** a model that read the rescue's check of a disk.

**How it showed.** Two of four sites were restored to before the last saved update, with still older witnesses. `rescue settle` counted both as having lost nothing, and made an estate without that update and without a warning.

**Cause.** `rescue withdraw` had its own copy of the replica's rule, which took any confirmed watermark under the incarnation's number. That could be from a volume which had long been out of use, from another incarnation with the same number, or from another history.
It also ignored the votes of a successor that no seal had shown in force yet.

**Fix.** `Watermark::confirms` is the one rule for both. A disk that lacks a successor's votes is old.

**Cost.** In those cases `settle` needs `--not-restored`, or `withdraw` needs `--old-disk`.

**Test.** `a_disk_is_sound_only_by_a_current_watermark_of_its_own_incarnation`. On real processes, the case above now ends with a refusal.
