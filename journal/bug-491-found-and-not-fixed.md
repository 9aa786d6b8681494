# Bugs 491 and 492, and the rest of 384

These three were noticed during other work. None has a fix or a test yet.

- **384.** At level 7 the serial goes from 4294967295 to 1. The leap that a rescue adds in `ledger/src/rescue/estate.rs` does not go through that rule, so one serial in 2^32 leads to 0.
- **491.** A held name's records are exported in the owners file, and the import checks them by today's rules. A cluster that was founded at level 6 can have a DS record that those rules refuse. It was not reproduced.
- **492.** The guard now reads all queries from [one socket](guard-speed.md), to share system calls. In an overload on a busy machine it lost 2 to 3% of them, and an earlier build once 16%. The guard before that change lost none in the same runs.
