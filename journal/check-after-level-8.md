# The scenarios that failed or were left out at 0.1.0, run again

[The last check of 0.1.0](last-check.md) failed 19 of 63 runs, and left 13 scenarios out. A model that had written none of the fixes ran those 13 and most of the failures at `c257fba3`, with seed 1100.

**No saved update was lost, and no verdict was wrong. It found one new bug, 1100:** beside two sites that are down, one cut link stopped the seals but not the updates, so each updated name was refused.
Up to three clusters shared eight cores, so lateness proves little. All but `bridges`, `still` and `five-slow` ran as `-light`, at 40 updates a second, and none had the load of `dnsperf`.

## The promise check

| Scenarios | Result, and its bug |
|---|---|
| `world-hostile`, `slow-leaders`, `together`, `settings`, `restarted-beside-liars`, `status`, `loss`, `unplug`, `five-slow` | Passed |
| `split`, `stock`, `strict`, `power`, `power-far`, `flooders`, `three-old` | **Failed** only by refusals as an outage begins ([120](bug-120-refusals-when-an-outage-begins.md)) |
| `blackhole`, `one-way` | **Failed:** 120, and 402 and 97 refusals later in an outage (1100). The 132 late updates of 0.1.0 did not recur at this load |
| `bridges` | **Failed:** 120, 69 refusals (1100), and 30 late answers as a cut ends ([124](bug-124-late-answers-when-an-outage-ends.md)) |
| `world` | **Failed:** 6 answers of a guard took 2.1 s beside two faults, probably by [340](bug-340-far-guard-waits-longer.md). The 10 late updates of 0.1.0 did not recur at this load |
| `many` | **Failed:** 120, and 3 refusals after up to 0.65 s, probably by 124 |
| `three-left`, `long-outage` | **Failed:** 120, and late or refused answers as the outage ends (124, [70](bug-70-dark-under-overload.md)) |
| `five-old`, `six-old` | **Failed** as before ([24](bug-24-three-old-disks.md), 71) |
| `handover-clocks` | **Failed:** 5 refusals at a site that handed over. See below |
| `still` | **Failed:** it asked for the SOA from an address that may transfer, which [is now refused in an outage](../docs/secondaries.md). The guards' refusals were [bug 1094](bug-1094-guard-taken-for-a-secondary.md) |
| `rescue` | **Failed:** `settle` now needs `--not-restored`. With that: 120, and 13 refusals within one second at one site, which were not diagnosed |

The last two were then ported, with the same faults and limits: transfers come from another address than queries, and `settle` gets its flag. At `de4a4e49` both failed only by 120, and `smoke` passed.

**Not run:** `stampede` and `long-step`, which had failed at 0.1.0, and `world-cubic`, which the kernel refuses. Nor were the controls `control` and `doctor`, or `two`, `liars`, `forgers`, `race`, `large`, `thief`, `robbery`, `full-disk`, `old-disk`, `clocks`, `rollback`, `orders`,
`replace`, `renewal`, `world-far`, `world-restart`, `restarted-candidate`, `guard-handover`, `guard-pause`, `short-signature`, `slow-votes`, `slow-votes-hostile`, `stranger` and `registrars`.

## `septet-check`, at 20 updates a second

| Runs | Result |
|---|---|
| `restore`, `reboot`, `upgrade`, `rescue-in-place`, `orders`, `registry`, six disasters | Passed |
| `rollover`, `cancelled-rollover` | **Failed** on busy cores ([1090](bug-1090-expired-in-the-first-seconds.md)), and passed with more processor time |
| `rescue` | **Failed:** no answer for 3.2 s, while the recorder too was held up for 6.9 s. Probably 70 |
| `second-founding` | **Failed** likewise, and by one old serial from a site that was still cut off ([limit 371](../docs/limits.md)) |
| `sync` | **Failed** for lack of evidence. The recorder stood still for 9 s as it began |
| All kinds of fault, with mirrors | **Failed:** one late update and five late proofs, on cores that were 88% busy. Not diagnosed |
| `failed-writes` | Not run, since the machine refuses `prlimit` |

## The tester's own recorder

Eleven runs had 31,907 updates, 639,495 queries and 309 faults, with failing witnesses, hostile sites between continents, ten sites, and upgrades. No answer was stale, and nothing saved was lost.
One run with two hostile sites stalled for 16 s, and one with ten sites never healed. Neither did so with the same seed and more processor time, and neither was diagnosed.
Three sites that were restored twice stopped the updates (24), and showed [bug 1091](bug-1091-rejoined-site-seems-sound.md).

## Refusals at handovers

Both kinds were seen only on busy cores, and count under bug 70. Nothing was changed for them.

- One query for the SOA was refused after its wait of 0.5 s. The site's log shows a change of epoch at that time, and the successor in force 1.3 s after its ticket was logged.
- The five of `handover-clocks` were refused at once, and that run's logs are gone. Another run's log shows the likely cause: a predecessor's lease ran out 27 ms before its successor was ready for the ports.
  In a second run, on four cores, no site refused a query at eight handovers. But 30 answers were late, and a guard refused 3.
