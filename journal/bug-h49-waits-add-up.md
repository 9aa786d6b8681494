# H49: the waits of one name's updates add up

**Found by** a model that wrote none of the code. A registrar that signs as `nsupdate` does asked for one name five times a second, on one connection, and waited for over 4 s with no fault.
In a race of 60 registrars, saved updates took 8.8 s and refusals 25 s.

**Cause.** [Rule 3.6](same-bytes-same-outcome.md) delays a reply by up to 1.05 s, and the mempool did that by keeping the outcome back. The connection's sequencer learnt of the outcome only with the reply,
so the next update of the name was not submitted until then, and its own wait counted from its submission. Refusals waited too. A guard's sequencer had the same fault, since the sites kept their signatures back.

**Fix.** The wait is now spent at the sender's socket.

- The mempool gives each outcome at once, with the time that its reply must wait (`Verdict::wait`). The server frees the update's place, and keeps only the reply (`intake/withheld.rs`), until 1.05 s after it read the update at most.
- A guard and the client library ask for the outcome at once, with EDNS option 65303, and the site signs whether the sender must wait. They free the place, and wait unless f + 1 sites have signed that they need not. Whoever does not send the option still gets the late reply.
- A refusal, or an update with only prerequisites, has changed nothing and does not wait. It is still noted, since a later change can make its stored outcome stale.
- Whether an update must wait is settled when it is executed, by the updates before it in the log. So the table of arrivals, which kept later updates from lengthening the wait of a copy, is deleted.

| Option for guards | Why not |
|---|---|
| Tell the sites how long the update has been at the guard | The wait still holds up the next update once. Whoever is on the path could also change the number, and so waive the wait |
| Let sites never delay a signed reply | A guard of 0.3.0 would then lose changes, which is [H11](bug-h11-guard-at-older-sites.md) the other way round |
| Count from the first update of each second | Two hosts that share a key may have different clocks |

At first the guard went by the first f + 1 signatures, so one quick hostile site could make every NOERROR wait. If those disagree, it now reads on until f + 1 agree, or for 0.75 s at most (`two_hostile_sites_cannot_make_a_reply_wait`).

**Cost.** Outcomes for which a guard asks so share a signature in groups of 256 or 128, and not 512.
Whoever is on the path of a guard of 0.3.0 can add the option, and so take its protection away. A saved update that changes no record, such as the deletion of a free name, still waits: only execution knows that.

**Result.** The slowest of the 15 attempts took 0.88 s, which was the winner's. The refusals took 0.03 to 0.09 s.

**Tests.** server: `a_reply_that_waits_holds_up_no_later_update_of_its_name` and `a_wait_counts_from_when_its_update_was_read`. replica: `an_update_that_has_changed_nothing_does_not_wait`.
client: `a_reply_that_waits_holds_up_no_later_update_of_its_connection`.

## K4 stays open

The last option below [was built later](bug-k4-overtaken-outcome.md), with an answer to its objections.

Another key or program can undo a change between two identical runs of `nsupdate` in one second, and the second run then gets the first one's NOERROR. Neither cure was built:

| Option | Why not |
|---|---|
| Delay the reply to whoever undoes the change | The undoing is visible at once. A script that sees it in a query, and runs `nsupdate` again, still loses its change. It would also delay `septet update` and the operators |
| Delay every NOERROR to `nsupdate` | It is complete, but every script falls from about 20 updates a second to one, which is the harm of [H28](bug-h28-one-key-fills-the-table.md) for everybody |

There is no third way while the same bytes get the same outcome. When a site gives the first reply, it cannot know whether the change will be undone. If it replies within the second, the client can make those bytes again, and nothing tells them from a retransmission.

A site could also withhold the stored outcome, and answer SERVFAIL to a copy that comes within seconds if another program has changed its names since. That is [the guess of 0.2.0](same-bytes-same-outcome.md) with a narrower trigger.
A guard asks again until it has an outcome, and would so get the stale one after all. If it gave up instead, the winner of a race for a name would be told that it had failed whenever its copies reached some sites late, which is bug 1541.
A second run that is delayed on its way would still pass. So this is no cure either.
