# Bug 2272: `undo --since` missed a step of the clocks that ended with a volume

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A theft under clocks that were an hour behind was the last change of its volume. `undo` left it, and exited with 0.

**Cause.** It read an earlier volume only if the first change of the later one was behind.

**Fix.** `undo` and `log` share one rule, `Chain::first_since`: go back to the last change that is dated before `--since` and is not behind an earlier one. Nothing before that can be meant.

**Cost.** `undo` reads the links of one volume twice, and at a volume's start it needs the volume before.

**Limit.** A step back that is shorter than the pause since the last change leaves the dates in order, so they do not show it.

**Test.** `a_date_covers_the_changes_before_it_whose_clocks_were_behind`.
