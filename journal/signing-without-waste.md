# Signing without square roots, second products or needless wake-ups

## The problem

At 5,000 to 8,000 updates a second on the map, the threads that sign took 30.5 µs of a replica's CPU for each update (1.55 signatures) with Ed25519, and 98 µs with algorithm 13.
Without IFMA, an Ed25519 signature took three times as long. The aim was 18 µs an update. Signatures are part of a version's root, so they had to stay the same bytes, and they did: the pins of both curves show it.

## The floor

Counted from the formulas, in products of field elements for one Ed25519 signature at one site of seven, with a square as 0.8:

| | Before | After |
|---|--:|--:|
| The site's own point | 540 | 390 |
| Its check | 540 | 25 |
| Decoding four peers' points | 885 | 300 |
| Two parities, and R twice | 470 | 380 |
| Verifying | 440 | 290 |
| **In all** | **2,900** | **1,400** |

This processor starts one IFMA instruction or shift a cycle, and a product of eight takes 61 of them. So the curve needs 3.6 µs at 3 GHz. Four BLAKE3 compressions of sixteen lanes for the two derivations of the nonce
need 0.7, and SHA-512 0.7. That makes a floor of 5 µs a signature, or 8 an update, on a core that nothing shares.

## The result

Microseconds a signature by the `costs` example, as the least of a second's batches, on a Xeon whose load was over 100. Old and new ran at the same time.

The figures are the median of three such runs. The worst was within 5% of it, but for one old run of 83.8.

| Batch | 1 | 10 | 40 | 300 |
|---|--:|--:|--:|--:|
| Ed25519, IFMA | 74 to 70 | 22.0 to 18.7 | 13.7 to 10.1 | 12.2 to **7.9** |
| Ed25519, `SEPTET_SIMD=avx2` | 117 to 119 | 77 to 41 | 47 to 21 | 44.3 to **16.4** |
| P-256, IFMA | 135 to 128 | 56 to 35 | 42 to 19 | 40.8 to **15.3** |
| P-256, `SEPTET_SIMD=avx2` | 213 to 173 | 86 to 57 | 67 to 37 | 62.6 to **32.7** |

No processor that really lacks AVX-512 was tried.

On seven real sites with the map's delays, at 5,000 updates a second, the threads that sign take these µs for each update. Each is one run, on cores that compilers shared.

| | Before | After |
|---|--:|--:|
| Ed25519, IFMA | 30.5, at 8,000 a second | 19 to 20 |
| Ed25519, `SEPTET_SIMD=avx2` | 90 | 35 to 37 |
| P-256, IFMA | 80 by the threads' clocks and 98 by the profile, in a starved run | 34 |

Seals and small batches take about 3 more on other threads. So the aim of 18 is missed.

## What each change gained

The first table is from profiles of real clusters, in µs an update with IFMA. The changes of one curve were made together, but each has a part of the profile to itself.

| Change | Part of the profile | Before | After |
|---|---|--:|--:|
| Ed25519: a checksum confirms the site's points | The second product | 3.2 | under 0.4 |
| Ed25519: the peers' points follow from their polynomial | Decoding | 4.7 | 2.5 |
| Ed25519: one equation for each lane | The weighted sum | 3.6 | 2.4 |
| Ed25519: a comb with five teeth | The first product | 3.4 | 2.8 |
| Both: a batch wakes only if a round can end | Waiting, and wake-ups a second | 1.9, 1,000 | 1.0, 550 |
| P-256: nonce points in lanes | AWS-LC, and now the comb with its check | about 45 | 4.4 |
| P-256: 64 bytes from each compression for masks, and one reduction for each zero | Both calculations of the answer | 17.7 | 10.0 |
| P-256: one equation for each lane | The weighted sum | 9.7 | 4.2 |
| P-256: a formula of its own for doubling | Parities and R | 8.6 | 6.3 |

The rest were timed one after another by `costs`, in µs a signature in batches of 300:

| Change | Ed25519, IFMA | AVX2 | P-256, IFMA | AVX2 |
|---|--:|--:|--:|--:|
| The changes above, but for the comb and the zeros | 8.9 | 31.7 | 17.9 | 38.4 |
| BLAKE3's rounds unrolled, and the hashes summed by hand in lanes | 9.0 | no gain | no gain | 38.1 |
| The comb with five teeth | 8.6 | 29.7 | | |
| The product of ten limbs without copies | | 28.0 | | |
| No sort in the plan, and no doublings for a parity that is exactly zero | 8.4 | | | |
| IFMA: low halves added onto the doubled high ones, and one shift less in 19 x | 8.2 | 27.6 | | |
| **AVX2: limbs of 51 bits, multiplied as doubles** | | **17.2** | | |
| The zeros reduced once, and the masks' names hashed in lanes | | | 16.4 | 36.9 |
| The basis with the smallest coefficients, and ECDSA's rows interpolated as integers | 7.9 | 16.4 | 15.1 | 35.0 |
| P-256 on the same doubles | | | | 32.5 |

## Points without square roots

A row has y for each point, and x took a square root of 265 steps. But five points of a polynomial of degree 2 are not free. The site's own point and any three others satisfy a relation with small coefficients,
and the addition law then gives each x as a fraction of the ys (`curve/related.rs`). All fractions of a batch share one inversion.

| Option | |
|---|---|
| Send x too | It saves all 885 products, and costs half as many bytes again. A first signing already sends 600 Mbit/s |
| Compare only the ys of the two witnesses | **Unsafe.** Two liars can lay their polynomial through the negative of an honest point |
| Predict the witnesses from the basis | It saves half, and only where a witness's coefficient is 1 |
| **Solve for all four** | Chosen. No byte more |

The fraction is only a guess. It passes the test that a square root passed, which also sets its sign, and the parities are then tested as before. So a flaw in the new algebra, or a liar who aims at one, can only send
the batch back to square roots. Groups of four and ten sites, and rows of up to four points, still take those.

## The checksum, in place of a second product for each nonce

[signing-cost.md](signing-cost.md) chose to make each point twice, from two tables and two derivations of the nonce. Both derivations and both tables are still there, and each point's bytes are still decoded and compared.
But the second table now multiplies only one scalar for each lane: the second nonces, summed with the weights 1, 3, 9 and so on. The same sum of the points must equal that.

The check is against faults. No liar has a part in the points, and none knows the nonces, so the weights can be public. With e_i for the error of point i in a lane, it misses a fault only if the sum of 3^i e_i is zero.

- One wrong point is always found, whatever its error, since 3^i is prime to the number of points of the curve. That covers any one flipped bit, and a flaw in the arithmetic that a rare input meets.
- One error that recurs, as from a damaged entry of the table or a stuck bit, is always found, with any signs: the lowest power of 3 cannot cancel, and a batch's sum is far below the order. (Errors of small order can cancel, and the cofactor clears those.)
- Two flipped bits of nonces are always found, since 2^a 3^i is not ±2^b 3^j, also modulo either order, which a search over all those exponents confirmed. The old check missed the same bit in both derivations, as this one does.
- Swapped points are found, since all weights in a lane differ and lanes are compared apart. A plain sum would miss them.
- A damaged seed gives errors that are as good as random, and cancel with a chance of 2^-252.

What the old check found and this one can miss takes two or more wrong points in one lane, with different errors that happen to cancel under those weights.

For P-256, AWS-LC made each point and checked it by a second product. The comb of 43 additions has the same checksum, taken from the bytes to be sent. The lanes' sums are joined with powers of 5, and AWS-LC multiplies the one scalar,
so the second calculation shares no code with the first. There one error that recurs with both signs, in several lanes, could cancel too. A model that wrote none of the code found four such errors of nonces, so the two derivations are also compared directly. Batches of up to three stay with AWS-LC. The tests of constant time step through the comb, the inversion and the encoding, for both sets of instructions.

## One equation for each lane

The weights of 128 bits differed from lane to lane, so each addition first picked among eight multiples. Now the positions that lie side by side share a weight, and each lane has its own equation.
Errors in different lanes never meet, and those in one lane have different secret weights, so the chance stays 2^-128. All lanes follow one plan of additions, with a digit in every fifth place.

| Not built | |
|---|---|
| Weights of 64 bits | It would halve the sum, and lower a stated protection |
| Bos and Coster's method | A simulation gave 29.5 additions for each of 32 points, against 29.6 |
| Buckets, with a window in each lane | By count, the gathers and scatters cost as much as they save |
| No equation when five rows agree | An update would wait for two more peers |

## ECDSA's masks

Masks leave no mark on a signature, so they may be derived otherwise, and now take one compression in place of two. The domain of the batch's name changed with them, so that an old row passes for nothing.
A site may answer for one message under both derivations, before and after its upgrade. Each answer is masked apart, as under two views of round 1 (Rule 9).

Keeping the nonces between the rounds would save 7% more. It was built and taken out again: a test says that an ECDSA batch holds no secret while it waits.

## Doubles for AVX2

The product of ten limbs took about 300 vector operations for four lanes. Two fused multiply-adds give both halves of a product of 51 bits, which makes 190. The guess was a gain of 1.5 in the field. The whole signature gained 1.6,
because the old product also spilled its factors. AVX2 is now used only together with FMA, and from two messages on.

For P-256 the first try miscalculated, and the test at the start switched SIMD off, as it should: 2^104 + 3 · 2^51 is no double. With the low bias negative, the sum is one.
The gain is small there, since limbs of 29 bits suited the old multiplier. Reducing by shifts, to shorten the chain of latencies, gained nothing (`experiments/signing-arithmetic`).

## What stands in the way

- The protections are a quarter of what is left for Ed25519: the second derivation, the second interpolation, and the second challenge by the `sha2` crate.
- R is 5,760 times the interpolated point, which takes twelve doublings, twice. Another factor would change the signatures.
- dalek's scalars take a tenth. Faster ones would put the share into our own code.
- For P-256, BLAKE3 takes a quarter, at close to its known speed.
- At 300 updates a second, signing takes 126 µs an update where it took 146, which is 0.04 cores. A small batch costs three times what `costs` shows, because its code and tables are cold, and three or four inversions follow each other. Only fewer batches would help.

## A test that rested on one seed

`known_bug_54_two_chairs_with_a_registrars_key_...` expects an update to be late, and ran one seed. Fewer wake-ups change the order of the simulator's tasks, and that seed then kept the 2 s.
The bug is as it was: four of seeds 1 to 6 are late before the change (2,335, 2,212, 2,245 and 2,420 ms), and four after it (2,255, 2,304, 2,241 and 2,447 ms). The test now holds each of eight seeds to the 2 s.
