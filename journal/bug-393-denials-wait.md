# Bug 393: denials waited with no update at all

**How it showed.** On `deploy/world.csv`, 6% of denials took over 5 ms in an idle zone. With signatures renewed as fast as in a zone of
160 million names, 31 to 64% did.

**Causes.** Since [bug 7](bug-07-serial-falls-in-denials.md) a denial waited for every fenced version, also for the idle seal, which changes nothing.
And every version renewed the leaves that were due, so in a large zone each had a new serial.

**First fix: the serial is a fact.** A fenced version brings its serial along, and a denial waits only if one of those differs from the served one.
A variant of `Fact` was the first plan. A flag in `Fences` won, because it can be *fenced* by default: a maker that forgets it costs time, and no promise.

**Second fix: renewal.** A new serial holds denials up for about 160 ms on the map. For under 2%, it may come once in 8 s at most.

| Option | Why, or why not |
|---|---|
| Renew without a new serial | One serial would have two sets of signatures. An IXFR between primaries would then leave a secondary with the wrong ones. Not built. |
| Gather the leaves, and fence that version like any other | The fence stands while it is signed. At 265 leaves a second and 117 µs each, that alone is 3% of the time, whatever the batch. Not built. |
| Sign ahead into the books, and swap the signatures in | It writes each twice, and execution would have to see signatures. Not built. |
| Gather for 12 s, and fence once the version is signed | Chosen. |

A version that changes only the serial is also published before its seal now, as one with updates is. The first attempt did that for any version with
signatures, and so served the zone before its first whole seal. The simulator and a review both caught it.

**Result**, with real processes on a very busy machine, on the map:

| | Before | After |
|---|--:|--:|
| Idle, 30,000 names | 6% | 0.05%, as for referrals |
| Renewal as for 160 million | 31 to 64% | 1.3% (1.9, 1.3, 0.1 and 1.8% in four spans of 10 s) |

The figures before are from the report of the bug. The two fixes were not measured apart.

**Cost.** A signature is renewed up to 14 s later. In a very large zone that has had no update for 12 s, the next one may find 5,400 signatures ahead of it.
That delay was not measured. Above about 250 million names, and while renewal catches up after a stop, it goes in small steps as before, and denials wait for those.
Level 6 gets only the first fix.

With a lifetime of a minute, leaves were gathered for a sixth of a lap, and so expired in five lumps. On a busy machine one lump grew to over a quarter, and the test of an even spread failed. The limit is now a tenth of a lap, which changes nothing for lifetimes of four minutes or more.

Far sites now have [a period by default](ticking-serial.md#a-period-by-default), which `by_default_most_denials_between_far_sites_are_answered_at_once` checks.
