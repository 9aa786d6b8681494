# Bug 491, and the rest of 384

These two were noticed during other work. Neither has a fix or a test yet.

- **384.** At level 7 the serial goes from 4294967295 to 1. The leap that a rescue adds in `ledger/src/rescue/estate.rs` does not go through that rule, so one serial in 2^32 leads to 0.
- **491.** A held name's records are exported in the owners file, and the import checks them by today's rules. A cluster that was founded at level 6 can have a DS record that those rules refuse. It was not reproduced.
