# Bug 634: with a long serial period, a healthy cluster could not be exported

**Found by** a model that followed leads from reading the code.

**How it showed.** With a period of 150 s, the export gave each site up after 15 s, and failed. A guard's AXFR got SERVFAIL.

**Cause.** A site sends nothing before the next tick, and the client took 15 s of silence for a failure.

**Fix.** The client adds the period to its timeouts. It takes the third longest that the sites report, so two liars cannot stretch it. A period can outlast a replica, so for two periods
it also asks again if a site has held a request and then dropped it.

**Cost.** A site that takes the request and falls silent delays the export by a period.

**Test.** `an_export_waits_for_a_tick_of_the_serial_that_is_far_off`.
