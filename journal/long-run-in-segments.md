# A zone in segments under 20 minutes of updates

[Bug 603](bug-603-old-versions-fill-the-disk.md) had filled a disk of the advised size in three minutes. A model that had not written its fix made this one run, at `c257fba3`.

**Disk and memory stayed level, apart from the growth of the state itself. A site with an empty disk fetched the zone afterwards.**

## Method

- Four sites with `--workers 1` and `--refresh 4m`, on three shared cores. Small clusters of other tests ran on them too.
- 300,000 delegations, 60% with a DS: 85 MB of state.
- Each `data/` was a tmpfs of its own, so flushes cost nothing. Sites 1 and 2 had 1,650 MB, and sites 3 and 4 had 550 MB. That is 15 and 5 times a state of 110 MB, as in [sizing.md](../docs/sizing.md).
- 300 updates a second through `septet update --stream --parallel`: a third each of creations, deletions and changes of NS.
- A mirror of site 1 (`--refresh 4m`, `ixfr_mb = 100`) fed Knot. Sites 2 and 3 fed NSD and BIND, with NOTIFY. A guard ran, and `export --backup` every 100 s.
- Disk is `du` of the site's folder, and the minute's peak of `df`, sampled five times a second. Only `df` counts the warden's reserve and deleted files that are still open. Memory is the PSS of the warden and its children.

## Figures, in MB, for sites 1 / 2 / 3 / 4

| Minute | State | du | Peak of df | Memory | Mirror | Guard |
|--:|--:|---|---|---|--:|--:|
| 0 | 85 | 86 / 86 / 86 / 86 | 517 / 517 / 229 / 229 | 216 / 224 / 220 / 216 | 153 | 16 |
| 1 | 87 | 92 / 92 / 92 / 92 | 577 / 606 / 314 / 296 | 296 / 441 / 436 / 286 | 189 | 18 |
| 2 | 89 | 94 / 94 / 134 / 129 | 615 / 636 / 358 / 325 | 341 / 332 / 496 / 368 | 243 | 17 |
| 3 | 91 | 95 / 95 / 96 / 120 | 617 / 649 / 358 / 326 | 361 / 494 / 338 / 350 | 222 | 17 |
| 4 | 92 | 122 / 96 / 96 / 97 | 618 / 654 / 360 / 328 | 401 / 548 / 494 / 299 | 241 | 17 |
| 5 | 94 | 100 / 101 / 122 / 97 | 621 / 656 / 366 / 334 | 291 / 510 / 518 / 354 | 271 | 17 |
| 6 | 95 | 99 / 101 / 102 / 102 | 641 / 657 / 367 / 336 | 339 / 308 / 488 / 366 | 302 | 17 |
| 7 | 96 | 100 / 101 / 101 / 103 | 643 / 660 / 381 / 337 | 370 / 475 / 393 / 367 | 251 | 17 |
| 8 | 98 | 101 / 103 / 102 / 104 | 650 / 662 / 384 / 339 | 388 / 527 / 498 / 295 | 277 | 17 |
| 9 | 99 | 104 / 104 / 103 / 105 | 648 / 666 / 372 / 344 | 307 / 519 / 533 / 332 | 303 | 17 |
| 10 | 100 | 105 / 105 / 105 / 106 | 652 / 687 / 377 / 346 | 343 / 391 / 537 / 352 | 336 | 16 |
| 11 | 102 | 106 / 156 / 106 / 106 | 656 / 688 / 378 / 352 | 397 / 535 / 403 / 386 | 302 | 16 |
| 12 | 103 | 110 / 109 / 109 / 108 | 670 / 703 / 395 / 360 | 404 / 538 / 485 / 317 | 317 | 16 |
| 13 | 105 | 109 / 112 / 145 / 111 | 668 / 705 / 397 / 364 | 323 / 550 / 563 / 375 | 337 | 17 |
| 14 | 106 | 110 / 110 / 110 / 113 | 676 / 705 / 397 / 366 | 388 / 402 / 585 / 401 | 365 | 17 |
| 15 | 107 | 113 / 111 / 111 / 137 | 676 / 704 / 393 / 372 | 392 / 491 / 426 / 434 | 294 | 17 |
| 16 | 109 | 114 / 114 / 113 / 147 | 682 / 716 / 398 / 373 | 406 / 534 / 512 / 393 | 313 | 17 |
| 17 | 110 | 160 / 119 / 119 / 117 | 683 / 684 / 382 / 377 | 391 / 547 / 530 / 413 | 337 | 17 |
| 18 | 111 | 119 / 115 / 117 / 116 | 691 / 701 / 385 / 383 | 418 / 384 / 582 / 448 | 358 | 17 |
| 19 | 113 | 118 / 121 / 176 / 121 | 691 / 692 / 382 / 385 | 438 / 520 / 456 / 446 | 300 | 17 |
| 20 | 114 | 124 / 120 / 123 / 120 | 695 / 695 / 385 / 386 | 446 / 545 / 511 / 325 | 317 | 17 |

## Results

- All 360,050 updates with an outcome were saved. Every export exited with 0. The sites did 5 recoveries each, and the mirror 5 replacements. `septet status` was OK each minute.
- The state grew by 1.4 MB a minute with a steady number of names, about 80 bytes for each update, presumably for outcomes and history. The run is too short to show that this ends.
- Memory rises between recoveries and falls at each. It was 3 to 4 times the state, and up to 6 times at the two sites with `notify`. That is within the advised 3.5 states and 2 GB. The mirror's rose while its 100 MB for IXFR filled.
- The disks of five times the state were at most 72% full. Their wardens logged 33 and 15 times that the reserve did not fit.
- One of 31,242 queries was refused, while other tests loaded the cores.
- At the end the site, the mirror and the three secondaries each had 1,569,010 records, without `_seal`. The site's and the mirror's were equal, and so were the secondaries'. The two groups differed in the SOA and 7 signatures, since renewal went on between the transfers. No secondary needed a second AXFR.
- Site 4 was then killed and its `data/` emptied. It served again after 1.2 s, and had no problem after 1.7 s. Its zone differed only in the SOA and renewed signatures.

## Why the sites with `notify` took six states

They keep the versions of the last 30 s for IXFR, and that cost does not grow with the zone. Two further runs had 300 updates a second, and NSD behind two of four sites. These are the replicas' resident MB after 75 s:

| State | Anonymous, without `notify` | With it | Mapped files, without | With it |
|--:|---|---|--:|--:|
| 88 | 242, 233 | 314, 281 | 110 | 131 |
| 258 | 226, 230 | 319, 293 | 276 | 276 |

So it is no bug, and the advised 2 GB cover it. Neither run lasted for a whole rewriting of the segments.
