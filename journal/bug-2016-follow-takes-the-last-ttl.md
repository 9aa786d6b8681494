# Bug 2016: of unequal TTLs in an RRset, `follow` took the last

**Found by** a model that wrote none of the code.

**How it showed.** NSD serves an RRset with the unequal TTLs of its zone file. The import gives such an RRset the lowest, and `follow` then changes it to the last in the transfer.

**Cause.** `Row::add` gave the whole RRset the TTL of each new record, as an update does.

**Fix.** The copy keeps each record's own TTL, and gives the lowest of its RRset when it is compared or sent. So the TTL also rises when the lowest record goes.

That needs an IXFR to repeat every record whose TTL has changed. BIND 9.18.49 and Knot 3.2.6 did so when an update added a record with a longer TTL, and NSD 4.6.1 when its file changed one TTL or all.
With a primary that does not, the lower TTL stays until the daily AXFR.

**Cost.** None.

**Test.** `an_rrset_with_unequal_ttls_has_the_lowest_that_is_left` replaces the expected failure.
