# Cheaper P-256 signatures, and what blocks may hold

## The problem

A P-256 signature cost a site 78 µs, and an Ed25519 one 8 to 13. For an update to cost at most half as much again, it had to fall to about 40.
About 60% was public arithmetic in the `p256` crate: some 75 additions of points for each signature, in the parity checks, the interpolation and the fold.

## Options

Only the last was built. The others were rejected by counting operations.

| | Verdict |
|---|---|
| Better algorithms on the same crate | Inversions were shared already, and only the combined signatures were checked. Pippenger's method would save a sixth of the additions, and only in large batches |
| No curve check if all seven rows agree | It waits for the slowest site, and one liar or one dead site takes the gain away |
| AWS-LC or ring for the public points | Neither has a safe interface for adding points |
| Nonce points in lanes of our own | It would save a quarter more, and put secrets into new code |
| **Public points in SIMD lanes** | Chosen |

## What was built

One Montgomery field is compiled for five limbs of 52 bits with IFMA, and for nine of 29 bits with AVX2. One complete formula adds and doubles, so a liar has no rare case to aim at.
R is interpolated twice, from different rows, and tested to be on the curve before any answer is sent. If the first quorum has a liar, the crate decodes as before.
A table for the base point and the key replaces 256 doublings in each equation, which is most of what liars in round 2 cost.

The first product moved its columns down by one after each step. The compiler made that a call of `memmove`, and AVX2 gained only 15%.

## Results

Microseconds for each signature at one site of seven, by the `costs` example, at opt-level 3 with 256 code units, on an EPYC with IFMA.
Its 32 cores had a load of over 100, so all times are about half as long again as those above. One run of each, back to back.

| Batch | 1 | 32 | 1,024 | 1, with two liars in round 2 |
|---|--:|--:|--:|--:|
| Before | 393 | 137 | 120 | 4,923 |
| After | 167 | 47 | 49 | 668 |

The least of many batches of 32 was 39.5 µs with IFMA and 74 with `SEPTET_SIMD=avx2`, where Ed25519 took 37. The lanes and the table were not timed apart.
Of what is left with IFMA, AWS-LC takes about a third, the hashes for nonces and masks a fifth, and the lanes a sixth. Taking 64 bytes from each BLAKE3 compression would save about 8%, and was not built.

`septet-lab bench --registrars 400 --size 50000 --updates 3000 --qps 100 --seconds 8`, with seven sites and the load on 10 cores of that machine, in alternating runs:

| Algorithm | CPU for an update, µs | p99, ms |
|---|--:|--:|
| 15 | 320, 319, 319 | 286, 328, 295 |
| 13 | 371, 363, 419 | 732, 753, 1,628 |

That is 1.14 to 1.31 times the CPU. The cores were nearly full, and the larger blocks of algorithm 13 flatter it. An earlier, quieter set had 302 for 15, 407 for 13, and 468 for 13 without the lanes.
With the map's delays and two sites killed, on the same 10 cores, the slowest update took 1.61 s with algorithm 15 and 2.08 s with 13, in one run each. So 13 needs more cores for the 2 s.

## Block prices

An update's price assumes 28 µs for each signature, and signatures are up to two thirds of it. So keys whose signatures cost s in all make a block take up to 0.33 + s / 42 times its price.

| Option | |
|---|---|
| Price each update by the keys | The price follows from an update's bytes alone, and clients, queues and quotas all use it |
| Divide the capacity by that factor | On the map a rollover to P-256 would allow 7,000 updates a second for a week, which is below the target, also with no attacker and with cores to spare |
| **Halve only the room that near sites have beyond a round trip's work** | Chosen. They keep 29,000 a second. Far sites keep their rate, and docs/latency.md gives the factor |

These rates are calculated from the capacity, and were not measured.
