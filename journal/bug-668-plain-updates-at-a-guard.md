# Bug 668: a guard without TSIG signed for every local user, and signed old updates

**Found by** two models, of which one tested the clients and one followed leads from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| `nobody` redirected a name | `--key` alone signed all that came from loopback | That takes `--plain-updates`. Without it the guard still starts, so that an upgrade costs no resolver its answers |
| A retry over TCP from the same port undid a later update | A connection was known by its address | Each has a number of its own |
| So did a datagram that was sent again after 125 s | Its hash was kept for two minutes | It is kept for an hour, also across restarts |
| So did an update that had waited 135 s at a paused guard | It was dated when it was read | It is dated by the earliest time at which it can have arrived |

That time comes from a heartbeat of the worker, and on a connection from counting the bytes that wait. The kernel's timestamps were rejected, since TCP merges segments and keeps the later one.

**Cost** (D32). Clients without TSIG need the new option. A plain update's two minutes begin about 3 s early, and some 10 s more on a connection that has idled. `nsupdate` draws one of 65,536 IDs, so a change that was
already made *n* times in the last hour gets SERVFAIL with a chance of *n* in 65,536. That is why the window is not a day.

**Tests.** `stock_nsupdate_goes_through_unsigned_with_tsig_and_with_sig0`, `a_new_connection_from_the_same_port_has_had_no_verdict`,
`a_message_is_not_signed_again_once_its_update_has_expired` and `a_paused_guard_dates_a_plain_update_by_its_arrival`. The last three cases above were run again with `--plain-updates` added.
