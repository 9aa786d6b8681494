# Packed segments

## The problem

With 5% of DS, a delegation took 230 to 250 bytes in a segment, of which only the signature's 64 cannot be spared. 160 million would take 39 GB.
A first trial held them in 96 bytes each. But it had 5,000 sets of name servers in one table for the whole zone, and did not say how the code that borrows leaves would get them.

## The lab's zone

`--ds-percent` now gives the shape of a real registry. There is a hoster for every 100 names, drawn by Zipf's law with exponent 1.2, and three in five of those have their glue in the zone.
8% of the names get four servers from a cloud's pools, 2% have hosts of their own elsewhere, and 1% have their own glue. These shares are an estimate, and come from no zone file.
The old shape stays the default, so that tests and earlier figures keep their workload.

## The format

A leaf is split along its own grammar into a *shape* (flags, parent, types, TTLs, lifetime), its *servers*, and what is its own. Shapes and servers go into two sorted tables.

| Question | Chosen | Against |
|---|---|---|
| One table for the zone, or one in each segment | Each segment. It can then be written, sent and checked alone, in the order of hashes | One for the zone would spare the sets that many segments repeat, but any change would touch all segments |
| Sets that are used once | In the table too | "Only those that occur twice" is a rule about the whole segment. Now each rule of the one layout is checked record by record, but for "each is used" |
| Hosts in a set | Each shares its end with the one before, and the first with the leaf's name | In full, a pair takes about twice as much, and `ns1` below the cut would be a new set for each name |
| Keys | Four bytes. The key and the link are SHA-1 of this name and of the next | Whole keys would spare two hashes a lookup, for 16 bytes a name |
| Which leaves | Signed delegations up to 1 KiB. All else is stored as it is | A hoster's leaf is read for many referrals, and would be unpacked for each |

A candidate unpacks each record, splits it again, compares the pieces and hashes the leaf. So given leaves still have one layout, and the seal covers every byte.
Only a salted zone is packed. The raise has all segments written again anyway, and its passes over an old zone borrow leaves where they lie.

## Lending a leaf that is not there

`Trie::get` lends a slice, and all of execution is written on that.

| Option | Why not, or why |
|---|---|
| Return owned values | It changes every reader of the books too, which are never packed |
| Cache unpacked buckets | Strangers' queries would unpack the whole zone |
| **Each `Trie` value keeps what it has unpacked, and a clone starts empty** | Execution already works on a fresh clone for each block, so it did not change |

The weak side is a trap: reading much from one long-lived value makes it grow. So a query has an arena of its own, transfers and exports use `scan`, and `diff` gives owned values.
A test checks that answers, proofs and an export leave no copy.

## Figures

From `septet-lab zone NAMES --ds-percent 5 | leaf-costs`, as in [private-proofs.md](private-proofs.md#figures), and as noisy. Times are microseconds on one core.
A bucket has about 15 names in a zone of 1 million, 4 in one of 4 million, and would have 10 at 160 million.

| Segments of level 8; salted and packed | 1 million names | 4 million |
|---|--:|--:|
| **Bytes a name** | **230; 108** | **231; 110** |
| A referral, without the socket | 1.6; 2.3 | 2.4; 2.7 |
| A denial | 1.2; 1.5 | 1.2; 2.5 |
| A changed leaf | 8.1; 18.8 | 5.5; 9.9 |
| A site's proof of a referral | 15; 42 | 15; 39 |
| A site's proof of a denial | 10; 22 | 7; 15 |
| Writing a name | 0.27; 0.35 | 0.45; 0.69 |
| Checking a name | 0.37; 1.39 | 0.80; 1.25 |

**Lookups are not as fast as before.** They take 0.3 to 1.3 µs more, where a whole answer with its socket takes about 14. The first trial had found them level, with cold caches and one lookup at a time.
Here lookups are prefetched in batches, which hides the misses that packing saves, and leaves its two hashes and its copy.

A change or a proof hashes all leaves of its bucket, and must now unpack them too. A change does so twice. For an update, which changes 1.55 leaves, that is 7 to 17 µs more, on top of 165 to 200.
Keeping the leaves' hashes would end it, at 32 bytes a name. Four hashes for each bucket would be a middle way, and were not tried.

A check first unpacked each leaf twice, once for the layout and once for the hashes. It now hashes in the first pass. The gain was lost in the noise: 1.3 to 2.1 µs before, and 1.4 to 2.4 after.
At that rate a start with 160 million names would take about 28 s on eight cores, which misses the target of 10.

`state_bytes`, the checks for room on the disk, and the chunks of a transfer still counted and carried unpacked leaves then. [That has changed since](streaming.md).

A cluster of 0.2.0 with 400,000 delegations and seven mirrors was started with the new program. 25 s after it served, each of site 1's segments had been replaced, and they took 34 MB in place of 67.
