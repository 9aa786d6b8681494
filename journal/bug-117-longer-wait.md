# Bug 117: routes that had grown a little let queries wait 1.2 s

**Fixed.** The stretched leases of [bug 53](bug-53-addresses.md) caused it.

**How it showed.** With a table of 25 ms and routes of 45 ms, `septet-lab sim --seed 1 --measure --route-ms 45` gave a query wait of 1,200 ms in place of 500.
Two hostile sites need only one honest route that is 31 ms longer than the table to bring that about.

**Cause.** Any stretch counted as a network that is far slower than its setting.

**Fix.** The usual wait is four round trips, so it grows by four times the stretch, up to 1.2 s. There is no cost.

**Test.** `routes_that_have_grown_a_little_let_queries_wait_only_a_little_longer` plays that scene, and requires less than 700 ms. It was seen to fail with the old rule, which gave 1,200 ms.
