# Bug 7: the serial fell for a client that matched three sites, with no fault

**How it showed.** Under a steady load of updates, a client asked all sites for names that do not exist, and took a serial
only if three sites gave it alike. The serial that it took fell now and then (`denial-serial.py`).

**Cause.** A denial carries the SOA. A query for the SOA waited for the versions that its site had fenced, but a denial did
not, unless the operator had set `hold_negative`. So three sites that were a delay behind agreed on the old serial after
three others had shown the new one.

**Fix.** A denial always waits like any other answer that shows the serial. The setting `hold_negative` and the option
`--hold-negative` are gone.

**Tests.** `only_what_a_fenced_version_changes_waits` (server) now requires that a denial waits. The simulator's checker of
P3 now reads the serial of every answer, and not only of those that ask for it.

**The reproducers.** `denial-serial.py` now finds no fall in 10,587 answers, and `serial-falls-without-faults.py` none in 3,652 pairs.

**Cost.** While updates flow, a denial waits for up to one version. That costs updates nothing, and doubles or triples the
p99 of all queries: from 1.6 to 5 ms on one machine, and from 36 to 82 ms with 25 ms between sites ([leases](leases.md)).
In the simulator, with a version every 50 ms and 25 ms between sites, 43% of the denials wait. The [deferred fences](deferred-nsec3-fences.md)
now spare only referrals.
A `site.toml` that names `hold_negative` is refused until that line is taken out.

## An attempt to break it

An independent reviewer took the fix out, and saw `only_what_a_fenced_version_changes_waits` fail at its first denial. The simulator's checker has not been run without the fix.
Reading found no other answer that shows the serial without waiting, and no way for it to fall in an outage after crashes alone. Beside two liars it could ([bug 87](bug-87-three-pledges-outvote-four-sites.md)).

The test of a registrar that keeps changing others' NSEC3 records now lets 50% of the denials wait, where it let 1%. That is weaker, and follows from the fix: 43% do wait. Its limit for referrals is unchanged.
