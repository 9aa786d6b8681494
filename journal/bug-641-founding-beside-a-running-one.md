# Bug 641: a second founding went ahead while the first ran

**Found by** a model that followed the runbooks behind the manual's firewall.

**How it showed.** `propose-founding` and `deal --abandon` gave no warning. Two clusters then served under one key, and denied each other's saved names.

**Cause.** The commands called only the peer and HTTP ports, which the firewall closes to the survivors, and took silence for loss.

**Fix.** They also ask each DNS port for its seal. They refuse if more than f serve a successor's seal unmarked, or if any serves a later version than was salvaged.
A survivor that has dealt, and finds nothing, needs the operators' statement: `--above-serial` or `--never-served`. It also refuses the proposal of a survivor that knows of no earlier founding.

**Cost.** A founding that is repeated after a bad dealing takes one more option (D63). Silent DNS ports delay each command by up to 5 s.

**What remains.** Operators who state that a cluster is lost, while it runs with every port out of reach, still get two.

**Test.** lab: `closed_ports_do_not_show_that_an_earlier_founding_is_lost`.
