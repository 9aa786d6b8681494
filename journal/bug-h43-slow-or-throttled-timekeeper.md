# Bug H43: a slow or throttled timekeeper escaped its alert

**Found by** a model that wrote none of the code.

**How it showed.** With chronyd's `ratelimit`, `septet_clock_failing` fell to 0 every 18 s, so the alert never fired. A server that replied after 400 ms was called sound by the status, silent by `site check`, and throttled by the log.

**Cause.** One reply cleared the trouble. A late reply counted as a reading, or as none if its request had been forgotten.

**Fix.** After any trouble the clock counts as failing until it has done well for as long as its last rest. One good tally was tried first, and a server that answers a quarter of the requests passed one by chance within 90 s.
A reply that takes over 50 ms is no reading, and has a diagnosis of its own. The message for silence names the rate limit too, since ntpsec drops requests without a word.

**Cost.** The status calls a timekeeper failing for up to 18 s after it has come back, although the site uses it already. `site check` waits a second for a silent one.

**Left.** A timekeeper that is under 50 ms away is used even if the peers are nearer. The status shows what it adds.

**Tests.** server: `a_server_is_suspect_from_any_trouble_until_it_is_judged_well` and `a_server_that_replies_late_gives_no_reading_and_is_called_slow`.
