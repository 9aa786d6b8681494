# Operator actions: final refusals, and where history lives

## A new key must not undo a refusal

Replicas refuse an update from an unknown key at once, without the log, or strangers could fill the books.
Three such refusals are final. Once operators can add a key, the same bytes could take effect after all.

| Option | |
|---|---|
| Log and remember these refusals | Anyone could grow the replicated state. |
| Call them not final | Breaks the rule that every code but SERVFAIL is. |
| A new key waits until all refused updates have expired | A day. |
| **A new key takes only signatures whose inception is later than its admission** | It waits as long as clients backdate, and 10 s: 70 s for `septet update`, 310 s for `nsupdate`. |

The other half is that a replica refuses an unknown key for good only if the inception is within 10 s of
its own version's time, and otherwise says SERVFAIL.

The same rule solves a second problem. Execution stops at a block's first forged update, and one that was
pending under a key that has just changed would look forged. It dates from before the new key, so it is
skipped unchecked. Refusals for a freeze or a suspension have a verified signature, and go through the log
like any other outcome.

## History

A file at each replica would be lost at every recovery, every ten minutes, so history is in the books.

We first kept a ring of the last 250,000 changes, and called that flat because it is bounded. The test of
flat disk use disagreed: under steady updates to 128 names a replica's images grew from 1.8 to 5.6 MB, and
would have gone on until the ring was full. It also let one busy name push out all the others.

Now each name has a page of its last 16 changes, and a queue drops the page that has been quiet longest. In
the same test the images went from 0.8 to 1.0 MB. A change now writes up to three entries of the books in
place of one; we have not measured what that costs in updates a second.

## Mandates are not gossiped

An operator needs f + 1 sites to answer in any case, so one honest leader has the mandate. The answer is
the decision with its Merkle path and the seal, so the HTTP port need not be authenticated.
