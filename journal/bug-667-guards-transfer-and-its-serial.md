# Bug 667: a guard's serial fell after its AXFR, and one serial had two zones

**Found by** two models, of which one tested the clients and one followed leads from reading the code.

**How it showed.** A transfer had serial 79, and the guard's denials in the outage after it had serial 1. With a serial period, a transfer that waited while the cluster stopped had one name more than an earlier one with its serial.

**Cause.** Transfers went round the code for answers. They read the lower of the two floors, raised neither, and took the version from between two ticks that an export settles for.

**Fix.** A transfer needs an exact version at or above the floor. Before its first message it raises both floors, flushes, and notes its SOA for later denials. It is also compared with the history that the guard remembers.

**Cost** (D76). A transfer gets SERVFAIL if the cluster stops before the next tick.

**Test.** `a_transfer_raises_the_floor_and_is_never_from_between_two_ticks`.
