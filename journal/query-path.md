# The query path: build each answer from a compact leaf

**Problem.** Answers per CPU-second should be twice Knot's, from a zone that changes a hundred
times a second, and a guard must later build the same answers from a few proven leaves.

**Options.** Only the chosen one was built, so the others have no numbers.

- *Whole replies, precomputed.* A denial holds up to three NSEC3 records and the SOA, and the SOA
  changes with every version. Only referrals could be kept, and each would repeat its leaf.
- *Leaves with compression pointers in them.* They would be smaller, but signing, export and the
  guard would all have to undo the pointers, and so would the writer when the question shares an
  ending with a server's name.
- *Leaves in canonical wire form, compressed while they are copied.* Chosen. The bytes that are
  signed, hashed and served are the same bytes. The writer remembers 16 names, and looks no further.

The walk goes down from the apex, so a referral or a denial just below it costs one SHA-1 and one
descent of the trie. The snapshot keeps the apex and the leaf that covers its wildcard at hand.

UDP calls `recvmmsg` and `sendmmsg` through libc. The design named `nix` for that, but its
`sendmmsg` puts the same control message on a whole batch, and on a wildcard address each reply
needs its own source.

**Measured** on a shared 32-core virtual machine that was busy with other work (load 15 to 28):
500,000 delegations, 60% referrals and 30% NXDOMAIN by Zipf's law, all with DO, one worker each,
dnsperf on loopback, five alternating runs of 4 seconds. Medians, and ranges:

| | Septet's server alone | Knot 3.2.6 |
|---|---|---|
| Answers per CPU-second | 170k (135-218) | 101k (89-110) |
| User time for an answer | 1.7 µs (1.5-2.0) | 5.4 µs (5.0-6.1) |
| System time for an answer | 4.0 µs (3.1-5.4) | 4.5 µs (4.1-5.5) |
| Mean size of an answer | 409 bytes | 408 bytes |

Without sockets an answer takes 1.2 µs, and 0.5 µs when its leaves are in the cache.

**What fell short.** That is 1.7 times Knot, not 2. The kernel takes 70% of the time. In a profile
the trie's descent and the first read of the leaf take another 18%, more than half of our own share;
the timings above suggest cache misses. Overlapping the lookups of a batch came next: see
[query-speed.md](query-speed.md).
A leaf was meant to take about 250 bytes, and takes 292 on average, of which signatures are 117.

**Against Knot's answers.** Of 4,410 questions to a zone with many types, 4,400 got the same flags
and records. In the other ten we keep our answer: Knot repeats glue when two MX records name one
host, answers ANY with signatures alone when all types at the name are above 46, and adds the
target's NSEC3 to SVCB and HTTPS answers. A truncated reply of ours has no records.
