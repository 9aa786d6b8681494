# The same bytes always get the same outcome

This ends bugs [860](bug-860-repeated-nsupdate-is-dropped.md) and [1541](bug-1541-guard-doubts-its-own-repeat.md), and is Rule 3.6.
[H49](bug-h49-waits-add-up.md) has since moved the wait to the sender's socket, and [H27](bug-h27-last-replies.md) has ended the wait in advance.

## The problem

`nsupdate` signs with a resolution of one second, draws a 16-bit message ID, and adds no nonce. If it adds a name, deletes it and adds it again within a second, then once in 65,536 times the third
update has the bytes of the first. It gets the stored NOERROR, and the name stays deleted (860). A retransmission of the first update has those bytes too, and must get that NOERROR.

Release 0.2.0 guessed which of the two a copy was, from the order of arrival, and gave SERVFAIL for 15 s. Guards set a spare header bit so that the sites would guess for them too.
Each guess was wrong one way or the other. With no fault at all, and a guard whose messages to three of four sites took 500 ms longer, 40 to 42 of about 200 saved updates were reported as failed.
The text told their senders to sign them again, which undoes the later update (1541). The test of 1541 passed meanwhile: its mock sites all signed at the first request, which is the one case that the patch covered.

## The options

| Option | Result |
|---|---|
| Guess better | Three patches did. The two cases are the same bytes, so every rule is wrong for one of them |
| Delete the guess, and cite Rule 3.3 | Ends 1541. A tight `nsupdate` loop again loses a change in every 560 to 2,520, with no fault |
| Hold every reply to `nsupdate` until its second is over | Needs no table, but every script falls to one update a second. Not built |
| Hold a reply behind any update with the same key and dates | Needs no names, but a script that changes many names falls to two a second. Not built |
| **Hold a reply behind an overlapping update with the same key and dates** | Kept. It was the first option in the file of 860, and was turned down there for its delay |

The client's next update is then signed in another second, and has other bytes. A site that is unsure costs a delay, and never a verdict.

## How it works

- `nsupdate`'s form is a validity of 600 s and an original TTL of 0. That is under the signature, so no relay has to mark anything. The client library always sets the original TTL and adds a nonce. A guard signs a plain update for 180 s, under an ID of its own. The simulator's registrars sign for 900 s.
- Each replica notes the names of such updates as it executes them, refused ones too, since a stored refusal can be just as stale. Overlap is that of [the order of updates](../docs/updates.md#their-order).
  The old table went by the label just below the zone, which would have made all names under one suffix wait for each other.
- A site cannot answer the second update without having executed or fetched the first. After a start or a fetch it knows no names, so every such reply waits. So it does while the table is full.
- A guard needs f + 1 signatures, of which one is from an honest site that has waited.
- An update was signed before it came. So no reply waits beyond 1.05 s after the update was first asked for or executed here, and asking again adds nothing.
- Only genuine updates are noted. A forgery could otherwise set an early time of arrival for bytes that it has guessed.

## What the first design missed

**A replica that has handed over fetches versions.** It no longer executes blocks, and stays for only 8 D + 300 ms. "After a fetch every reply waits" would have held its open updates until it ended, and so brought
[bug 272](bug-272-update-open-at-a-handover.md) back for every `nsupdate -v`. This was found by reading, and the plain form was not run. The lease decides it: whatever was acknowledged before an update came is in a version that a site with a lease had fenced by then.
If the replica had executed all that it had fenced, a later fetch cannot hide that update's predecessor, and the update does not wait.

**The guard had a further guess.** On one TCP connection it gave SERVFAIL to the copy of an open update if any other had come in between. That now applies only to plain messages, of which each signing makes a new update.

**Updates that a guard signs can be made twice.** The design took it that they cannot. But a guard must make the same update from the same TSIG message, or a replay would take effect twice, and `nsupdate` makes the same TSIG message twice as readily as the same SIG(0).
The guard had the same guess for those, with the same two faults. A delay in the guard would have missed a client that uses two guards, and needed a second table. So the sites also delay the form that a guard gives these updates, a validity of 360 s with an original TTL of 0. Their bytes have not changed.

**The first update with given dates is not the one to count from.** That looked simpler, and faster for a pipeline. But two hosts can share a key, and their clocks can differ. The first of them would then start the count too early for the second. So the count is from the last overlapping update.

## Results

On four cores of a machine that was overloaded by other work. Each row is one run. The figures of 0.2.0 in the first and third rows are from earlier runs of its release build.

| Scene: 16 connections change four names through a guard | 0.2.0: saved, but reported as failed | Now | Slowest reply now |
|---|---|---|---|
| Three of four sites 500 ms further away, dates unlike `nsupdate`'s | 40 to 42 of 185 to 203 | 0 of 556 | |
| The same in the lab's test, half of them in `nsupdate`'s form | 23 of 96 | 0 of 96 | |
| `nsupdate`'s form, one site of four down, handovers | 17 of 22,213 | 0 of 979, in 16 handovers | 1.31 s |
| `nsupdate`'s form, seven sites between continents, two down, 5 handovers | 0 of 1,222, slowest 1.48 s | 0 of 735 | 1.86 s |

The last scene took 1.97 s before a block counted as an arrival. Clients with one fixed message ID, which add and delete through random sites and guards, and resend until they have an outcome, lose changes on 0.2.0. They now lose none, across kills and recoveries.

**The cost** is in the third row: an `nsupdate` script, or any tool that uses TSIG through a guard, changes one name twice a second at most. Other programs lose the 15 s of SERVFAIL, and must vary their message IDs.

## A handover cut delayed replies short

A reply may wait for 1.05 s, and a replica that retires stays for 8 D + 300 ms, which is 0.5 s by default. So `nsupdate -v` got SERVFAIL for a saved update.
Two loops that each changed one name at one site failed 2 of 148 updates in 10 handovers, where 0.2.0 failed none of 905. This was first listed as a cost of the design, and then fixed by a tester who had not written it.

| Option | Result |
|---|---|
| Tell the outcome when the replica ends | Opens bug 860 at each handover. Not built |
| Stay until the reply is due | Keeps an old replica, and so a thief, beyond the promised 0.9 s. Not built |
| Pass the connection and its reply to the warden or the successor | Gives a thief a way to speak to a clean process, and does not work under TLS. Not built |
| Let the warden accept no connection for 0.6 s before the handover | Delays every query over TCP. Not built |
| **Spend a part of the wait on the first reply, where it can be given up** | Kept |

From its successor's ticket on, a replica delays each reply to `nsupdate` that need not wait by 1.15 s less its grace, which is 0.65 s by default. The sender's next update then comes so late that its own wait fits into the grace.
When the replica is told to retire it sends those replies at once, since the next update goes to the successor. Guards ask again, so their replies are not delayed. Between continents the grace is long enough, and nothing is.

The first plan had the warden announce the handover, and the candidate wait 0.6 s with its ticket, for the pairs that began just before. The logs showed that this is not needed: no dealing is acknowledged for 12 D + 200 ms after a ticket,
so the old replica ends over 1.0 s after it, plus the blocks of the resharing. From the ticket's block to the handover took 0.66 to 0.73 s in four recoveries.

| Four sites on a busy machine, one run each | Before | After |
|---|---|---|
| Six loops of `nsupdate -v` that each change one name at one site | 4 of 125 failed, in 4 handovers | 0 of 614, in 20 |
| With `never_paused = false`, 18 handovers of that site and 6 of another: `nsupdate` over UDP and TCP, with SIG(0) and TSIG, at the site and through guards, and fixed message IDs at that site or with TSIG | Not run | 0 of 1,318 |
| In the same run: fixed message IDs, each update to a random site or guard | Not run | 1 of 236 |

No change was lost, and the slowest reply took 1.05 s. **The cost** is that an `nsupdate` script is slower for about 0.7 s of each recovery of its site.

The last row is [bug 272](bug-272-update-open-at-a-handover.md)'s true "unknown". Its likely cause, which was not traced, is that another site told the first outcome at once. To end that, every site would have to delay its replies at every other's handover.
By reading, it also remains with a `--site-delay` below 25 ms, where the resharing and the grace may together be shorter than 1.05 s, and if a handover comes over 10 s after its ticket.

## What stays

- Another key or program can undo a change between two identical runs of `nsupdate` in one second. That is Rule 3.3.
- A handover can still cut a delayed reply short if the first of the two updates went to another site or through a guard. [The section above](#a-handover-cut-delayed-replies-short) has the numbers.
- A client that signs several updates before it has the first reply must vary its message IDs, as RFC 7766 asks anyway.
- A plain update, which a guard signs only with `--plain-updates`, has no time in it. Its copy still gets "outcome unknown".

## Tests

`replica/src/mempool/tests/repeats.rs` has the rule. The two tests in `lab/tests/main/interop/repeats.rs` play the scenes, and both fail on the programs of 0.2.0.
`a_reply_that_is_delayed_for_nsupdate_is_not_cut_short_by_a_handover` plays ten handovers beside six `nsupdate`s, and fails without the wait in advance.
