# The memory of imports, exports and transfers

An import took twice the memory of the zone that it made. The packed records stayed until the last leaf was encoded, since leaves were made in the order of their hashes, all over the table.

Now the records go into 256 tables by their top label. Each is turned into leaves and freed. The leaves wait in 256 buckets by their hashes, and each of those is freed as it goes into the trie.

Peak resident memory of `septet genesis` with a million delegations, whose trie takes about 260 MB:

| | MB |
|---|--:|
| Before (commit `9c93cd50`) | 537 |
| Tables, and buckets in pieces of 32 kB | 540 |
| The same, with mimalloc's purge delay at zero | 440 |
| One vector for each bucket | about 570 |
| Tables and buckets in anonymous mappings (chosen) | 322 |

So the new order alone gained nothing: memory rose by the whole trie while the buckets were being freed, and fell only afterwards. The first guess, that pieces of different buckets shared pages, was wrong.
The allocator seems not to make small objects of large ones that were just freed. A mapping goes back to the kernel at once.

It costs time. On a loaded machine the import took 9.3 and 10.1 s of CPU, against 6.7 and 7.0 s for the old release. That also includes the checks that were added since, and a less optimized build. Page faults are about 8% of the profile.
A zone with nearly all names below one label, as in `co.uk`, has one large table, and gains little. An owners file and another signer's NSEC chain still take memory of their own.

The others streamed already, apart from the owners file of an export, which was built in memory. By `experiments/sync/run`, for a signed zone of 316 MB:

| | Peak | Time |
|---|--:|--:|
| `export --owners` | 483 MB | 3.0 s |
| `export --zonemd` | 535 MB | 6.5 s |
| An AXFR, at the site | no more than before it | 4.4 s |

An export of 4 million names took 1,593 MB. It holds the zone once, since it writes nothing before all of it is verified.

With 2.5 million delegations and an owners file, `genesis` and `site join` each took 970 MB, which is 1.22 times the signed zone. Of a zone of 942 MB, `export --owners` took 1.32 times as much, `export --zonemd` 1.41 times, and an AXFR nothing.
The commands showed their progress. An AXFR showed none at the site, and now logs a line for each ten million records.
