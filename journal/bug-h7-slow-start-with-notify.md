# Bug H7: with `notify`, a start took a minute

**Found by** a model that wrote none of the code.

**How it showed.** After 600,000 updates, a killed site was silent for 68 s. Without `notify` it took 1.5 s.

**Cause.** For the secondaries, the loader verifies each version of the last 30 s. Each check built the whole index of outcomes and changes, which no transfer reads.

**Fix.** The loader verifies without the index, and builds that once, for the version that it ends with. It costs nothing.

**Test.** `a_step_costs_a_start_no_more_behind_many_outcomes` counts allocated bytes, and checks that the loaded version knows every outcome.
