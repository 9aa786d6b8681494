# Roles, holds, locks and the brake

**The problem.** Tried as a registry with one back end, Septet saved every update and was still not usable. A transfer took two operators, a name that
was taken out of the DNS was free for others, and one wrong script deleted 30,000 names in 14 s while the status said OK.

## Where a held name's records lie

| Option | Verdict |
|---|---|
| A flag on its leaf | Every leaf is a link of the NSEC3 chain. Answers, proofs, transfers, renewal and rollover would each have to skip such leaves, and released guards would misread them. Not built. |
| In the books, beside the entries for names without a delegation | Chosen. The leaf format is unchanged, a re-founding carries the books anyway, and a lock costs no signature and no serial. |

## Which glue stays

Glue without a delegation above it is signed, authoritative data. So the choice matters for a hold against abuse.

| Option | Verdict |
|---|---|
| All of it | Needs no index. But `www.evil. A`, added as glue, would begin to resolve because of the hold, and a name with its own servers would never give NXDOMAIN. |
| What others use, by a scan of the zone | Seconds for each hold. |
| What others use when the held name is written, by a count of users for each host | Built first. The result depended on the order of two updates that do not overlap, and glue lingered after its last user. It needed two passes, and a flag for who may serve more. |
| What others use at any time | Chosen, after a review had asked about users that come and go. It is one invariant, and the code got shorter. |

The counts take one pass over the zone, in the first block or when the level is raised. Only name servers inside the zone and outside their own
delegation are counted. A zone with 1.5 million different ones started normally.

A few bytes can now cost signatures at other names: 52 hosts of 120 labels each. The update's bytes do not show that, so it is charged to the token
bucket for large delegations, at 512 bytes for each label. An order has a limit of its own.

## The form in an update

A record at a name such as `_hold.NAME` would not overlap an update of the name's glue, and could pass it. Stock `nsupdate` cannot send an EDNS option, and a private type only in hexadecimal.
A TXT record at the name itself was always refused, so no script depends on it, and it needs no new rule for overlaps.
Its one trap is `update delete NAME`, which scripts use to replace a delegation. That must not lift a hold, so these records are commands and are not stored.

## The brake

A token bucket of 10,000 that fills in an hour lets 20,000 through in the first hour, so it is a sliding window. Rewriting 61 counters for each of 400
registrars in each block would add about 200 kB to a version. So a running total rides in the entry that each update rewrites anyway, and is copied to a log once a minute.

The alarm is "refused in the last hour", and not "at its limit". A back end keeps creating names, and each creation would end the latter.
A refusal is final. With SERVFAIL, a wrong script's deletions would take effect by themselves once the window had moved.

## Lists

A mandate has at most 16 kB, and its encoding is released. One approval of a Merkle root, with parts that prove themselves, would need a new kind of entry in blocks, and would still not be atomic.
So a file holds ordinary mandates of 256 names, and `approve` signs each.

**A wrong guess:** that the limit of four mandates in a block bounds the delay for updates. Consensus runs ahead of execution, so all parts that have been sent queue up in front of them.
The figures are for four sites on three busy cores, and 100,000 names with ten name servers each, all different and inside the zone:

| Parts at a time | `move` | `hold` | `reserve` | Slowest `septet update` beside them |
|---|--:|--:|--:|--:|
| 24 | 21 s | 89 s | 12 s | 6.9 s |
| 4 | 26 s | 90 s | 20 s | 2.8 s |
| 2, and the first check for a decision after 20 ms in place of 100 (chosen) | 28 s | 81 s | 23 s | 1.4 s |

Each row is one run. The first was built at opt-level 3, and the others at 1. The earlier check was not timed by itself.

## What an ordinary update pays

It reads one more entry of the books, and writes none. `execution-costs 1000000` on a busy machine, three alternating runs, in µs for an update in a block of 400:

| | Execution | All stages |
|---|--:|--:|
| Before | 20.1, 22.1, 23.1 | 56.7, 54.8, 57.8 |
| After | 19.9, 20.9, 22.6 | 52.9, 50.2, 58.0 |

That zone has no sibling name servers. Each one that an update adds or drops costs one more write, which was not timed.

## What the tests missed

The first test of a backup held two names: one with glue in use, and one of the registry's. The ordinary held name was neither, and its backup did not import.
A run with real processes showed it. The test now takes every combination of owner, marks, glue and parent.
