# Bug 2016: of unequal TTLs in an RRset, `follow` takes the last

**Open.** Found by a model that wrote none of the code.

**How it showed.** NSD serves an RRset with the unequal TTLs of its zone file. The import gives such an RRset the lowest, and `follow` then changes it to the last in the transfer.

**Cause.** `Row::add` gives the whole RRset the TTL of each new record, as an update does.

**Why it is open.** Keeping each record's own TTL would cure it, but only if every primary's IXFR repeats all records of an RRset whose TTL has changed. That has not been checked, and otherwise a raised TTL would be missed.

**Test.** `known_bug_2016_an_rrset_with_unequal_ttls_takes_the_last`.
