# Bug 64, in part: an early seal ends a guard's answers for the rest of an outage

**How it showed.** It was found by reading, and then shown on servers with set views. Two hostile sites have a seal that no honest survivor has. While the guard hears only one honest site, it passes on
the serial of that version, marked. It then refuses every query, though three honest sites serve the version before.

**Cause.** The guard's floor is a height, and holds for all answers. The guard cannot tell two liars with an early seal from two sites that lag.

**Fix.** If the guard has an earlier version with the same serial in hand, the floor rises only to that. This covers the seals of an idle zone.

**Test.** client: `an_early_seal_with_the_same_serial_does_not_end_the_answers_in_an_outage`, which fails without the fix.

**Still open.** If the early seal has a higher serial, the guard must not show a lower one, but it also refuses the answers that show none. To exempt those was considered and not tried: the floor also keeps
a guard from passing on the data of a cluster that has been restored from a snapshot.
No answer is wrong, and the guard answers again when the outage ends. `known_bug_64_an_early_serial_ends_a_guards_answers_for_the_outage` shows it.

**Cost.** None.
