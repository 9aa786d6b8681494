# Noticing a mass change

**The problem.** In a trial as a registry, a wrong script removed about 20,000 DS sets and gave 30,000 names a misspelt name server. All of it was live in 8.5 s, and the status said OK.
[The brake](holds-and-the-brake.md) counts only names that leave the DNS.

## What counts

| Option | Verdict |
|---|---|
| Every changed name | A new TTL or a key rollover at a large hoster would raise the alert, and neither sends a resolver elsewhere. |
| A further name server or address, or the loss of all DS records | The first design. A script that deletes a name in one update and creates it in the next passes it, and passes the brake too, since the creation gives the deletion back. |
| That, and a creation of a name that was deleted within the hour | Exact, but each creation would read the history, and each plan would depend on one more entry. |
| **That, and every deletion** | Chosen. It needs only the two sides of the edit. Ordinary expiry counts too, so the threshold has to lie above a day's drop. |

A hold does not count, since the brake has it. A change during a hold does, or a hold and a release would hide it.
A key that adds a wrong DS, and removes the right one in a second update, is not counted: a rollover looks the same. That breaks validation, and redirects nothing.

## Where it is counted

| Option | Verdict |
|---|---|
| In each replica's metrics, with a rate in the alert rule | No change of the state. But `septet status` would not know, a replica forgets its window every ten minutes, and a limit needs an agreed count anyway. |
| **In the books, as a second tally of the brake** | Chosen. The total rides in the entry that each update rewrites, and is copied to a log once a minute. |

The count is part of a plan, so it is made on the planning threads. The one thread that applies plans judges it, so the result is that of the serial executor, and the test that compares them has such a limit.
A change of name servers is the commonest update. So the limit, the log and the zone's size are read once for a key in a block, and not for each update. The cost was not timed.

## The default

It raises an alert and refuses nothing. A refusal by default would stop a hoster's move half-way, and programs that worked with 0.2.0 would fail. For the same reason an upgraded cluster gets the alert at once, although it did not get the brake.

The brake's 10,000 would miss the loss of every DS set in a zone of 90,000 names with 10% signed. So the threshold is 1% of the zone, from 1,000 to 10,000, and 0.1% beyond ten million names. These figures are a judgment: no registry's traffic was at hand.
The alert stays for an hour, and an order that changes the limit ends it. A key that stays just below the threshold, or several keys together, raise none.

## Order near the limit

Near the brake, a connection's deletions go one at a time, so that a hostile site cannot choose which is refused. We did not do the same here.
A message does not show whether it creates a name or redirects one. So a key at its limit would send all its creations at one for each round trip, for an hour, which is [bug 1190](bug-1190-braked-key-transfers-slowly.md) again.
