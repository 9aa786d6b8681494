# Bug 461: survivors that restarted just after a handover stayed dark

**Narrowed.** No answer was wrong. Case 63 of `a_handover_is_proven_in_a_later_epoch_too` failed, and then passed after unrelated changes. One of 16 other seeds with the same faults still failed.

**Cause,** from that seed's log and by reading. A replica notes a handover's roster on disk as soon as it has executed the block, and pledges under no earlier one. The block's finalization
[waited for the next vote's flush](vote-journal.md). Survivors that were killed in between could not prove the handover, so neither incarnation of that site pledged, and two pledges are too few.
Two wrong guesses came first: a freed cache of the last outage, and a call that hung after a cut.

**Fix.** No certificate's flush is put off while a resharing is open. That costs about two more flushes for each block in those seconds.

**What remains.** This does not order the two writes. The journal goes by the last executed block, so it still puts the flush off if execution lags behind the opening of the resharing, or has ended it before the certificate is written.
