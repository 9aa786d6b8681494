# Bug 766: a guard can go back behind what it has shown (open)

**Found by** a model that compared the manual and the journal with the list of bugs.

| How it shows | Cause | A fix that has not been tried |
|---|---|---|
| In an outage, a marked answer lacks an unsaved change that an earlier referral showed | An answer without a serial raises the floors only to what three sites have exposed | Raise them to the proof's height. Two liars could then [end the guard's answers](bug-64-early-seal-raises-a-guards-floor.md) for the outage |
| In an outage, the serial falls after the state folder was lost | The guard cannot tell that from its first start | A new guard shows no serial until it has had an unmarked one |

**Fixed.** Killed within a second of a new roster, a guard trusted the old keys again, since [the seal was saved once a second](bug-162-restart-forgets-the-roster.md).
It now saves a new roster before its next answer. That costs the answers one flush at each recovery of a site, and at most 200 ms. A disk that takes longer leaves the old gap.

**Tests.** `a_roster_is_saved_before_the_first_answer_under_it`, `known_bug_766_a_referral_does_not_go_back` and `known_bug_766_the_serial_does_not_fall_if_the_state_is_lost`.
