# An NSEC3 record that keeps changing delays acknowledgments, and not queries

D is the longest one-way delay between sites.

## The problem

A signed denial carries the NSEC3 records of the apex and of the wildcard's cover, and a referral without a DS carries the delegation's own. A registrar
that swaps ground names 23 times a second changed those records in every version, and each change [was fenced](fenced-facts.md) for one delay.

A site learns of a version at time T, and has its signatures at T + D. If no query may wait, it must give the old record until then. No other site
can know that it has stopped before T + 2D, one delay after the usual acknowledgment. So either the queries or the update must wait for that delay.

## The options

| | |
|---|---|
| Give the new record, or the narrower of the two, while the version is fenced | Its signature arrives just when the fence ends anyway. And when the wildcard's cover gets a new owner, neither record is true of both versions |
| Let a registrar change one record only so often | A p99 allows one change in some 10 s. An honest registrar that adds and deletes one name would wait far beyond the 2 s |
| Sign records that cover one hash only, and so never change | They belong to no chain that a secondary could be given, and each unsigned delegation needs one more signature |
| Always acknowledge after the holders have published | The simplest rule, but nearly every version changes the chain, so all updates take 7 D |
| **Do that only for a version whose records keep changing** | Chosen |

Only the last was built. The cost of the fourth is that of the last under attack.

## The rule

Fences, floors and releases have two heights (`leases/heights.rs`), and the lease rule holds for each. A quorum's release of the first, for the names'
own records, publishes a version. Its release of the second, for NSEC3 records, lets the version be acknowledged. Usually the two move together.

For a *contended* version a site defers its second fence until it has published the version, when that fence holds nothing up. It also ends the
deferral at a handover, before its first grant after a restart, and when its lease has half the slack left. That last case is what the
[first attempt](fenced-facts.md) lacked: a site that cannot publish now fences, or loses its lease, before anything is acknowledged.

- **P2 holds whenever a site defers**, because deferring is only fencing late, which the lease rule allows. So sites need not agree on what is contended.
- **P3 is untouched.** The serial, and the records of the name that was asked for, wait for the first fence as before.
- **The bound of P5 stays.** A grant's second floor trails its first by no more than that lease is shorter than the longest. So every grant that lacks
  the second fence ends within the longest lease from the first.
- **What is given up:** between a version's publication and its acknowledgment, one site may show a new name while another's NSEC3 record, in an answer
  for a different name, still covers it. No rule without waiting can avoid that.

A version is contended if a name comes, goes or changes its types in a range of hashes whose token bucket is empty (`publication/contention.rs`). There are about
as many ranges as names, and 2^20 at most. A bucket holds four tokens and gains one in 400 D + 2 s.

We first charged the range of each changed record's *owner*. A record that spans a wide gap is often changed by honest names, and in a model of a
zone of 20,000 with 300 new names a second 32% of the versions were contended. Charging the new name's own range makes that 0.03%. The price is that an
attacker has a bucket for each range that the record spans, each worth a fifth of a percent of waiting. That is one or two in a zone of 4 million, and
two or three in a small one, but ten for its widest gaps.

## Measured

    septet-lab sim --seed 1 --measure --updates 10 --seconds 20 --delay-ms 25 --neighbour 23

That registrar swaps names after the apex, before the wildcard, and after one unsigned delegation. One run each. "Before" is this code with no version contended.

| | That delegation's referrals that waited: before | After | Denials: before | After | Others' updates, p99 in ms: no attack | Attack |
|---|--:|--:|--:|--:|--:|--:|
| D = 25 | 42% | 0.5% | 42% | 0.5% | 179 | 203 |
| D = 100 | 39% | 1.0% | 39% | 1.5% | 626 | 727 |
| `deploy/world.csv` | 50% | 2.1% | 50% | 2.1% | 771 | 927 |
| D = 100, two sites `grind,slow-fence` | | 7.1% | | 7.1% | 1,702 | 1,653 |
| D = 25, the same, and three handovers | | 8.4% | | 8.4% | | 616 |
| The map, two sites killed | | 3.8% | | 4.4% | | 1,116 |

On the map all that waited did so for the first changes, before the bucket was empty, and none did in the 18 s after that. Those runs are short: an attacker
who pauses to let it fill gets four fences in 270 s. Nothing was marked. For "before" the attack began with the load, and for "after" a second or two earlier.

On real processes 25 ms apart, with 20,000 delegations, four senders swapped names at all three places, and 1,000 queries a second asked for the unsigned
delegation and for names that do not exist. One run each of 7.5 s, on eight cores of a busy machine. Times are in ms.

| Median and p99 of denials; referrals are alike | No ground names | Before | After |
|---|--:|--:|--:|
| At a site | 0.16, 2.1 | 0.45, 29 | 0.17, 2.4 |
| Through a guard | 0.59, 5.4 | 54, 163 | 49, 88 |

With the first way of charging ranges, the last column was 0.15, 1.9 and 30, 94. Each sender waits for its acknowledgment, so they saved 29 updates a second
before and 22 after.

The model in `replica/tests/main/freshness.rs` defers at random, stalls sites' signing, and has four more mutants. The simulator now checks every NSEC3
record of every unmarked answer against all acknowledged names, and a quarter of its seeds have the hostile registrar. When sites
acknowledge at publication, as `trailing-nsec3` in `experiments/planted-bugs` makes them, that check fails within seconds on the map. The model also fails if a
handover does not end a deferral. It does not notice the same after a restart, which has only the argument and a unit test.

## What remains

- **A guard's queries still wait.** A proof needs the seal, which comes at T + 3D, after the acknowledgment. To free them too, a contended version would have to be
  acknowledged at T + 4D, and its grants would have to last two delays longer, which the 16 D of P5 have no room for.
- Everybody's updates take the extra delay while one registrar contends, also an honest one that keeps adding and deleting one name. Outcomes do not say which
  update changed which record, so a version waits as a whole.
- If a version takes more than half the slack longer than usual to publish, as when a hostile site holds up its release, the deferral ends and queries wait for the rest.
