# Hostile replicas, and what they found

## The problem

The promises are about two sites that hold real keys and do their worst. A test needs such sites,
and `septet` must contain nothing hostile.

## Options

- **A second replica, written to misbehave.** It would have to follow every change of the real one,
  and would be wrong in ways that make attacks fail for no good reason.
- **A proxy that rewrites traffic.** The links are encrypted, and it could not sign.
- **The real replica behind hostile edges.** Chosen. `Conduct` sees each outgoing message, proposal,
  batch, transfer reply and view, and `Inside` gives it the keys and the runtime's clock. An honest
  replica pays one virtual call for each. It cannot see incoming messages: no attack has needed to.

Accomplices need no channel of their own. A second block follows from the first, and a forged
digest from the real one.

## What broke

Found by reading, and then closed: a leader could hide waiting updates behind a forgery, or a
notice behind a decoy with its signature, so that honest leaders took them for proposed. A hostile
warden could copy a candidate's identity into its own ticket, and the honest site would have retired
its replica. Links were limited in messages but not in bytes, and one site could fill the queue of a
batch. `SECURITY.md` has the defences.

Found by running, on a shared 32-core machine with a load average near 100, with `septet-lab bench`
at 25 ms between sites, 2,000 names and 300 updates a second, sites 6 and 7 hostile, one run each:

| | Slowest update before | After |
|---|---|---|
| `flood` | 1,592 ms | 765 ms |
| `withhold,flood` | 2,325 ms | 1,640 ms |

I took the flood's cost for CPU, and that was wrong. Its asks each name a new run, which was meant
only to churn a table. But a grantor honours what it promised to earlier runs, and it merged the
oldest fence with the newest expiry. So one holder held a release up for 1.09 s where the budget
allows for one lease of 400 ms. A grant now depends on the least that any of a holder's runs has
fenced.

The first `censor` proposed its empty block at once, and with no delay between sites was not put
out: no update was old enough for a voter to be sure that the leader had it, and it delayed none by
more than a turn. It now idles first, as a leader with nothing to propose does.
