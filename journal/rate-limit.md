# The rate limit's table

It is on the path of every UDP reply, must have a fixed size, and faces someone who forges addresses.
The choices were made by reasoning, and no alternative was built.

- **Shared, not one for each thread.** The kernel picks the thread by source port, which the forger
  chooses, so the limit would be multiplied by the number of threads. The cost is one atomic addition.
- **No keys in the slots.** With keys a collision evicts, and a flood from other addresses resets the
  victim's count. Without, a collision shares an allowance: it errs towards limiting, and slip keeps
  the bystander served. The hash has a secret multiplier.
- **No names in the key.** A registry has millions of signed referrals to rotate through. Since a
  network's whole traffic then counts together, the default is a generous 1,000 a second.
- **Judged after answering**, because only the answer tells its class. It saves the victim's
  bandwidth, not our processor.

## What it costs

`crates/server/examples/query-costs.rs` served a million delegations to `dnsperf`, with DO and a fifth of
the names denied. Three servers ran at once, for five rounds of 5 s. For this the limiter counted
loopback, with a limit that was never reached. The 32-core machine was shared, with a load average
above 120. These are microseconds of processor time for a query, the median and the range:

| Server | In user mode | In all |
|---|---|---|
| Before the limiter, cookies and counters | 2.13 (1.94 to 2.20) | 4.38 (3.85 to 4.97) |
| With them | 2.21 (2.08 to 2.63) | 3.92 (3.73 to 5.21) |
| And a cookie made for each query | 2.19 (2.02 to 2.20) | 4.12 (3.62 to 4.20) |

The difference is within the noise. There was one client network, so many threads and many slots
are not measured.

## A large resolver

Of 5,000 distinct referrals a second from one address, release 0.2.0 dropped 37% and truncated 37%, and neither the status nor an alert said so. Leaving names out of the key had been right for forgers and wrong for resolvers.
The bytes below are calculated, for one site and one victim's network, with referrals of 1,232 bytes as a forger would choose them.

| Option | Such a resolver | Referrals to a victim, MB a second: one name; a list of names |
|---|---|--:|
| 1,000 of each class, as before | Is limited | 1.2; 1.2 |
| 10,000 of each class | Passes | 12; 12, and ten times the denials too |
| A limit for each name alone, as in BIND | Passes | Under 0.1; no limit |
| More for a network that has come over TCP or with a cookie | Passes only if it does that, and anyone's own network qualifies | 1.2; 1.2, but for networks with a resolver |
| 1,000, and beyond that 4 MB for distinct names (chosen) | Passes | 1.2; 5.2 |

The second allowance counts bytes, so that it gives a resolver many small referrals and a forger few large ones. A referral counts for its delegation and not for its question, which a forger can vary for free.
Below the first limit nothing is hashed or parsed, so the usual path is as before. A site that answers a forger with a list of names sends 4 MB a second more, and no further.

The table of names has fingerprints, unlike the table of counts. Without them about 3% of 4,000 names would meet in a slot and pass for repeats. With them a flood can evict a name, which then passes for new, but only within the 4 MB.

A status is public, so it has only a count. The address goes to the log, once a minute.
