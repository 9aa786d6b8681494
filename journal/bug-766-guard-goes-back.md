# Bug 766: a guard can go back behind what it has shown (open)

**Found by** a model that compared the manual and the journal with the list of bugs.

| How it shows | Cause | A fix that has not been tried |
|---|---|---|
| In an outage, a marked answer lacks an unsaved change that an earlier referral showed | An answer without a serial raises the floors only to what three sites have exposed | Raise them to the proof's height. Two liars could then [end the guard's answers](bug-64-early-seal-raises-a-guards-floor.md) for the outage |
| In an outage, the serial falls after the state folder was lost | The guard cannot tell that from its first start | A new guard shows no serial until it has had an unmarked one |
| Killed within a second of a new roster, it trusts the old keys again | [The seal is saved once a second](bug-162-restart-forgets-the-roster.md) | Save a roster before using it |

**Tests.** `known_bug_766_a_referral_does_not_go_back` and `known_bug_766_the_serial_does_not_fall_if_the_state_is_lost`. The third row has none.
