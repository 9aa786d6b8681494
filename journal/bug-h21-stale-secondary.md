# H21: a guard calls a stale secondary up to date

**Found by** a model that wrote none of the code. With a serial period of 30 s, a secondary took the zone from a guard, a name was saved, and its IXFR got the SOA alone. That was so in 15 of 15 rounds.

**Cause.** The guard compared only serials. Between two ticks a serial stands for several zones. This [had been seen and kept](guard-ixfr.md), since a site's IXFR may trail too, but a guard promises more.

**Fix.** A client is up to date only if the version that f + 1 sites vouch for is exact. Otherwise it gets the zone as for an AXFR, which waits for the tick.
Over UDP the SOA alone would say "up to date", and there is no higher serial to show yet. So that reply has the TC bit and no records.

**Cost.** While changes are pending, such an IXFR lasts until the next tick, and then carries the whole zone, as the client's next poll would have.

**Test.** client: `no_ixfr_client_is_called_up_to_date_between_two_ticks`.
