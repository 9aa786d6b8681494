# Bug 60: expired signatures are sent after a stop that outlasts them

**This bug is open.**

**How it showed.** In the check of the promises, scenario `renewal`, all sites were stopped for longer than their signatures last. Once started, sites and guards sent expired RRSIGs, marked, for about
2.5 s, until the first new seal. If no quorum returns, they go on doing so. That breaks the promise that no expired signature is sent. Validators reject those answers, so none believes wrong data.

**The cause.** A site judges expiry by the newest seal that it knows, [and not by its clock](long-stops.md).

**Why it is not fixed.** A site that has been switched off cannot tell a long stop from clocks that have come back too far ahead. In the second case the same signatures are good. To withhold them would
let a wrong date take the zone down for every validator, which breaks the stronger promise that answers validate at the true time. In the first case a validator fails whether they are sent or not.

Two narrower cures were not tried: to count the uptime since the newest seal while a site keeps running, and to go by the date once the site's administrator has confirmed it. Neither covers the case that showed the bug.

**The test.** `known_bug_60_after_a_stop_that_outlasts_the_signatures_they_are_sent_until_the_next_seal` shows the time by which a replica then judges.
The server's `no_signature_is_sent_that_has_expired_by_the_newest_seal` shows that it sends whatever is valid by that time.
