# Bug 132: one hostile site can darken an outage that follows a power cut

**Open.** It came with the rule that [a restored quorum gives no pledge](bug-23-restored-quorum.md). No answer is wrong.

**How it showed.** An attack on that rule found it, and `known_bug_132_a_withheld_seal_does_not_darken_an_outage_after_a_power_cut` shows it. It was not played on real processes.
All sites restart, and two stay down. A hostile site shows a seal that the four honest ones had not stored, and withholds its version. Only two of them have its block.
None of the four then votes or pledges, and the zone is dark until a fifth honest site returns or [they are told to serve](../docs/runbooks/last-sites.md). That takes three faults, one of them hostile.

**Cause.** A site that lacks the block hears just what a restored one does, beside a sound site that is slow to hand its version over and two liars that claim to have the block. There a pledge would give stale answers.

**Why the rule stays.** Those stale answers are the worse bug. A cure would have each survivor fetch the block from one that has it, and list it in its pledge. For that a peer must prove which block its seal is of, which changes the protocol. It was not built.
