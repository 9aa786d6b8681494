# What added up across key periods

**The problem.** Shares were refreshed, but three other things outlived a key period, and an attacker who never held more
than two sites at once could collect them. Each was shown by a working attack.

| What lasted | What it gave | Now |
|---|---|---|
| An erased one-time key, in the buffer of the random generator | A third share of an old period, from a later theft of memory | Secrets come from the kernel, and the stack is cleaned |
| The one-time keys of an abandoned resharing, which the next one used again | Its public dealings opened to thefts from two periods | A key serves one resharing |
| Identities, which signed the votes | False finalizations for a site that was cut off. It dealt its share, or signed uncommitted records | Votes have a key of one period |

## Voting keys

| Option | Against it |
|---|---|
| Deal only on sealed state | It stops the dealing, but not round 2 of signing, which has to come before the seal |
| New identities at every resharing | Every link and every client's pinned roster would change seven times in ten minutes |
| A voting key derived from the share | Its public half needs another round on the log, and a site that was away could not vote |
| A voting key logged and pinned with the one-time key | It needs a certificate scheme of our own, since commonware's signs with the link key |

We took the last, and the first as well. A replica also acknowledges a dealing by its digest, and trusts a roster only for a
minute after a seal. So the key does not rest on the voting keys alone.

## What else identities vouched for

A second attack robbed a running cluster two sites at a time. It never had three shares of one period, but it had three
identities of every roster, and six of the founders'. With them it made a valid receipt, and a charter for a key of its own. The
same three identities were a quorum for a guard, for 30 s. All three now rest on voting keys, which the seal names in place of
the identities. `septet cluster-file` took the key from unsigned status pages, and now takes it from the charter.

For a guard the key alone is not enough, since a TLS session that outlives its period can be stolen in the next.

| Option | |
|---|---|
| Identities, and a signed nonce in each probe | It shortens the 30 s to about two, and closes nothing |
| A new connection before the old one ends | No pause, but the old session can be stolen for as long as they overlap |
| A tag on each reply, under a key agreed with the voting key | No pause and no overlap, but a second authentication inside TLS |
| **The site ends its connections with the period, and the guard asks again** | Chosen. Queries wait about three round trips at each handover |

A site that is cut off now shows an old key for as long as that lasts, so a guard no longer calls that a lie.

## Leases

Grants and releases were authenticated only by the link, and so by an identity. Both gave stale answers to an attacker who moves.

**Grants.** A site that hears of no new version believes its roster for a minute. In `sim/impostors.rs` the attacker keeps the
identities of two replaced incarnations, takes two more sites, and has that site answer unmarked without a saved update.

| Option | |
|---|---|
| A MAC under the share's link key | A successor has no share before its handover, and its grants must count at once after it |
| A signature under the voting key | By estimate, 2% of a core at each replica |
| One such signature for each holder, repeated in every grant | Free, but it is a bearer token, and copies of it would stay in the links' buffers |
| A MAC under a key that the two voting keys agree on | A replaced holder has erased its own, and still needs leases for its last queries |
| **A MAC under a key that the grantor's voting key and the holder's identity agree on** | Chosen. Whoever has the holder's identity has that site already |

The grantor tags each grant under every voting key that it has, which is about five, and so needs to know nothing of the holder's period.
The holder looks for the key that its newest fence names. A grant that it has accepted stays good across a handover, since a stolen
key of the last period under an identity that is still in force means that the site is still exposed.

**Releases.** A replaced incarnation keeps its links for a moment, and its peers counted its releases of any version. With two sites
that were taken just after a handover, that made four. Now each peer applies the rule that only the sender had applied: an incarnation
releases the handover that replaces it, and nothing later. Releases need no MAC, because the sites whose grants a holder counts have
not erased their keys, and so are either honest or exposed in the holder's period.

A grant outlives its key by up to one lease. So for freshness, a site counts as exposed from one lease before the break-in.

## Keys in advance

A site used to log its next key after the last one had been used. An abandoned resharing is followed by another in the same
block, which leaves no time for that. So each incarnation, a candidate too, keeps three unused pairs on the log. The number
was chosen, not measured. More would not protect a site that is away, since it holds them all until it returns.

A site with none left is dealt to under its last pair, and reports `keys-reused`. Dealing it nothing would be safer for the key,
but if it returned as the fifth site, nothing could be signed again.

A candidate erases nothing until it is in force. Its ticket names its first pair, and it may have to ask for another ticket.

Whether the keys that the log names are among the secrets is now checked by the task that erases them. Another task used to
read the roster and then the keys, and so could declare a sound replica unfit.

## Each share is calculated twice

One bit that flipped in a message between the rounds made a site answer another challenge with the same nonce. That gave two
passive sites the key. Round 2 now interpolates R again from round 1's points, takes the key from a second copy, and hashes the
messages again. The nonce is not derived again: a flip there shows one bit of it, and changes no challenge.

Microseconds for a signature at one of seven sites, the best of three runs of the `costs` example on a busy machine:

| Batch | Before | With the second calculation and the cleaning of the stack |
|--:|--:|--:|
| 1 | 107 | 126 |
| 32 | 55 | 61 |
| 1,024 | 51 | 57 |

## How we know that the tests can fail

With each fix switched off in turn: the search of a replica's memory found its first one-time key and voting key three periods
later, the site that was cut off executed false blocks, and it dealt its share on them. We did not try whether the search finds
anything without the cleaning of the stack.
