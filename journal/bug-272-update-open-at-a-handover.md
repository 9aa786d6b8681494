# Bug 272: an update that is open at its only site's handover gets SERVFAIL

**Fixed** for plain TCP and UDP: [the successor replies](#the-successor-replies). No verdict was wrong, since SERVFAIL says that the outcome is unknown. For a sender that asks one site and does not send again, it broke B11 and B18 of [the list of promises](../crates/check/promise-list.md).

**How it showed.** In the scenario `stock` of [the promise check](promise-check.md), with seed 9440524, 25 ms between the sites and no fault, a stock `nsupdate` got SERVFAIL from site 1.
That site handed over within 0.1 s of it. The update had taken effect. The other 34 got NOERROR.

**Cause.** A replica that retired gave open updates 80 ms (`UPDATE_GRACE`), and then answered SERVFAIL, on the ground that their senders have other sites.
An update takes longer than that between distant sites. `septet update`, the client library and a guard ask all sites, and send again. `nsupdate` does neither, and running it again signs a second update.

**Fix.** A replica that knows of its successor gives open updates as long as it gives queries: 8 D + 300 ms. It goes on following the sealed versions, and acknowledges by the usual rule.
The warden's limit has not changed, so a thief stays no longer. The replica erases its shares and period keys by itself when it has stored the handover, and does not wait for its end to do so.
One that has no successor keeps the 80 ms, since its site may be answering nothing meanwhile.

**Test.** lab: `updates_that_are_sent_to_one_site_have_their_outcomes_at_its_handover` keeps six `nsupdate`s going at one site, over UDP and TCP, while it hands over. Without the fix all six got SERVFAIL, in both of two runs at 50 ms between sites. With it the test passed 13 times there, and 12 times on overloaded cores at the 100 ms that it now has.
`stock` was run again with seed 9440524, and all 35 `nsupdate`s worked. That run had three cores, 99% busy, and broke promises of time and of service in its outages, but none of safety.

**Cost.** Under load the old process ends when its updates have their outcomes, up to 0.42 s later at the default settings. If it has failed to erase its shares, the warden does so that much later.
It holds its leases for as long. In the simulator, with every old replica staying for the whole time, the slowest update at a handover took up to 16 ms longer at 25 ms between sites, and 160 ms longer at 100 ms beside two hostile sites. No answer was marked.

**Tried against the fix,** by running. An update that asks for a signed verdict still gets SERVFAIL from the old replica, whose key is no longer in force. That is as designed: its sender asks all sites.

**A second attack,** by someone who did not write the fix.

- By running: an old replica that was paused from 0.5 s after the ticket until its successor was in force had not executed the handover when it was told to retire. It kept the 80 ms, and an update got SERVFAIL. A lag of a few delays could so have failed the test above by chance.
  **Now the successor's ticket is enough,** which comes a whole resharing earlier. `a_replica_that_has_executed_only_the_ticket_knows_of_its_successor` fails without that. The paused scene failed in two of seven runs before, and in none of six after. The test above then passed ten times.
  The cost is that a replica that is stopped or restarted while a ticket is open can take up to 0.42 s longer to end, at the default settings. The warden's limit is the same.
- By running, with the default slack and three busy cores: no update failed in four handovers at 25 ms between sites. At 100 ms, all six open ones failed in one of four, with no fault. They had taken 1.2 s.
  With the test's slack the slowest of about 50 took 1.4 s, and a site waits 4 s for an outcome. So the test needs a stall of over 2 s to fail.
- By running: a client that keeps an idle connection open holds the old replica for 0.16 s. By reading: one that sends slowly or does not read can now keep it until the warden's limit, so that its leases run out and are not given back. A thief could do that before.
- By reading: a replica that retires reads no new query, and those that wait have no more time than before. It acknowledges only what a quorum has released, and the warden ends it and erases its secrets within the same limit.

## Over UDP

`nsupdate` gives up at a SERVFAIL, but after 3 s of silence it sends the same bytes again. So a replica with a successor no longer answers the updates over UDP that it cuts short, and the successor gives the outcome.
Four sites were 150 ms apart under a table of 25 ms, and `nsupdate`s ran through four handovers, once each:

| Failed | Over UDP | Over TCP |
|---|---|---|
| Before | 19 of 195 | 7 of 63 |
| After | 0 of 160 | 8 of 63 |

Such an update takes 3.1 s, which is still late. A client that would have sent again after the SERVFAIL now waits for its own timeout.
`an_update_over_udp_that_outlasts_a_handover_gets_its_outcome_from_the_heir` failed without the change.

## What remained after that

Over TCP, an update that takes longer than a query may, as beside two hostile leaders (16 D + 395 ms), is still cut short. That happens on busy machines that are far apart too, and at a replica that lags so far that it has not heard of the ticket.
To wait for those, the warden would have to let every old replica stay longer, and so every thief. The old replica could instead pass its open updates and their connections to its successor, which was not tried: it would give a thief a way to speak to the clean process.
`known_bug_272_a_slow_update_over_tcp_has_its_outcome_at_a_handover` shows it with six `nsupdate`s, on four sites that are 150 ms apart under a setting of 25 ms. None may fail before the handover, and the one that gets SERVFAIL must then be in the zone.
Its forerunner only compared two constants, and would have gone on failing after any fix but a longer wait.

**The longer wait was then tried.** The old replica waited for 16 D + 545 ms at the default settings, and its warden for 100 ms more. Four sites were 100 ms apart under a table of 25 ms, and six `nsupdate`s ran through four handovers.
Without it 22 of 239 failed, and with it 2 of 242, in one run each. But the old replica could then stay for 1.05 s, where D37 of the promises allows 0.9 s. So it was not kept.

## The successor replies

**How it came up again.** Under [the stable leader](stable-leader.md), `a_reply_that_is_delayed_for_nsupdate_is_not_cut_short_by_a_handover` failed now and then. We suspected the chair, and were wrong.
In the failing runs the old replica had stayed for its whole 0.5 s, on starved cores. The test has a margin of 100 ms, and also needs 0.55 s between the ticket and the handover, where we saw 0.6 to 1.2 s.
Three patches had each widened the time that an update gets. But updates have no bound that is as short as a thief's stay should be, so no such patch can end the bug.

**The rule.** A replica that retires hands a connection with one open update back to its warden, with that update's bytes (`server/src/handback.rs`). The warden passes both to the successor, which replies and closes the connection.
The successor has followed the blocks since its ticket, so it knows the outcome or waits for it, and applies Rule 3.6 itself.

| Option | Why not |
|---|---|
| The old replica stays until its updates have outcomes | Up to 4 s, where promise D37 allows 0.9 |
| The candidate gets all new connections from its ticket on | It cannot sign verdicts or attest proofs yet, so the site would be a fault for a second at each recovery |
| A channel straight from the old replica to the new | The thief shares the socket's flags, and could make the successor block on it. It could also park its UDP sockets in the successor's queue, and keep the port |
| The warden relays the update over a connection of its own | The successor would take the thief's bytes for the site's own, and the warden would connect to an address that the thief names |
| All open updates of a connection | The server keeps only a stub of each, on purpose. A client that pipelines must be able to send again anyway, as when a site crashes |

We had rejected passing connections because it lets a thief speak to the clean process. It now can only as a client can, with one message on a connection to the DNS port.
The warden looks at the channel once the old process is dead, checks each socket's protocol and local address, and closes all the rest before the UDP port changes hands. The sandbox already forbade `SO_LINGER`, so no close can hang.
The successor reads nothing from such a connection, so whatever the thief did to it ends with that reply.

**Tests.** `known_bug_272_...` is now `a_slow_update_over_tcp_has_its_outcome_at_a_handover`, with the same scene and eight handovers, in which no `nsupdate` may fail.
`only_connections_to_the_dns_port_reach_the_successor_and_all_else_is_closed` plays the thief, and `spoil-sockets` now hands all its sockets back too.

**What stayed.** A connection with TLS or with several open updates got SERVFAIL, which is true. So does any beyond about 250 at one handover. If the site is stopped while a ticket is open, a connection that was handed back is closed with no reply.
The delay in advance stays, since over UDP a reply that is cut short costs `nsupdate` 3 s.

## Several updates on one connection

A back end that pipelines still got SERVFAIL for updates that were saved. A connection now keeps copies of its open updates, up to the 64 KiB that one message to the warden holds, and hands them all back in their order (`server/src/tcp/bequest.rs`).
That includes those that were held back behind another. The successor's sequencer puts them in order again.

The successor knows nothing of an update that has got SERVFAIL from its predecessor, and could let a later one pass it. So no update is handed back that came after such a one, unless that has had its outcome since.
The old rule for a lone update lacked this condition. We weighed a longer stay for the old replica again, and it would have given every thief 4 s.

On real sites that were 150 ms apart under a table of 25 ms, four back ends kept six updates open each through four handovers. Before, 36 of 690 got SERVFAIL. Afterwards none of 654 did.
The successor then closes the connection, so the back end connects again for its next updates.

**Cost.** One copy of each update that is sent to only one site, and up to 64 KiB for each connection. The warden's limit has not changed.

**Tests.** server: `known_bug_272_so_are_several` is now `so_are_several`. `the_heir_gets_the_open_updates_in_the_order_in_which_they_came` and `the_heir_gets_no_update_that_could_pass_one_whose_outcome_is_unknown` test the order.

**What stays.** Open updates beyond those 64 KiB get SERVFAIL (`known_bug_272_so_are_thousands`). So does an update on TLS (`known_bug_272_an_update_on_tls_is_left_to_the_heir`), unless its connection has ended first, as all do at every change of keys.
A session must not outlast its key, and its secrets must not pass from a thief to the clean process. None of Septet's programs sends updates on TLS, and the manual offers it only for proofs.
