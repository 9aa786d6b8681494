# Bug 272: an update that is open at its only site's handover gets SERVFAIL

**Open.** No verdict is wrong, since SERVFAIL says that the outcome is unknown. For a sender that asks one site and does not send again, it breaks B11 and B18 of [the list of promises](../docs/promise-list.md).

**How it showed.** In the scenario `stock` of [the promise check](promise-check.md), with seed 9440524, 25 ms between the sites and no fault, a stock `nsupdate` got SERVFAIL from site 1.
That site handed over within 0.1 s of it. The update had taken effect. The other 34 got NOERROR.

**Cause.** This is from the timing and from reading, since `nsupdate` does not show the reason. A replica that retires gives open updates 80 ms (`UPDATE_GRACE`), and then answers SERVFAIL, on the ground that their senders have other sites.
An update takes longer than that between distant sites. `septet update`, the client library and a guard ask all sites, and send again. `nsupdate` does neither, and running it again signs a second update.

No fix was tried, and there is no test yet. A longer grace would keep the old replica's process alive for longer, and its successor waits for it to end.
