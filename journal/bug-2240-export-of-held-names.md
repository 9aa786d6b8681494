# Bug 2240: with many names on hold, one export aborted every site

**Found by** a model that wrote none of the code, on real processes. Registrars held 55,000 delegations of 13 kB under `memory_mb = 1500`. `septet export` then went from site to site, and aborted all four within 0.1 s.

**Cause.** A site streamed the zone, but built the proof of all held, locked, reserved and undelegated names in one vector, and then encoded a copy of that. `sync` and a guard's AXFR fetch the same reply, so they did the same. The command refused such a proof above 2 GiB, which the default quotas allow. A rescue's export made the proof too, and verified it twice.

**Fix.** The site sends the hashes beside that part of the books, and then an image of it, in chunks of 256 kB. The command checks the image's table against the seal, and each chunk as it comes, so it needs no limit on the size. It still reads the one piece that sites of 0.3.0 send. A rescue's export reads its books directly.

**Another option.** The site could have streamed the old form. That keeps a length of 32 bits, and a liar could make the command hold 2 GiB before anything is checked.

**Cost.** The reply has a new form, which 0.3.0 cannot read. It could not read the packed zone before it either. The command still holds all these names in memory, in 1.4 GB for 500 MB of them, and a site that breaks off among them has sent them in vain.

**Tests.** `an_export_copies_and_checks_them_piece_by_piece`, and `it_proves_every_prefix_and_no_entry_can_be_left_out` for liars and for the old form.
