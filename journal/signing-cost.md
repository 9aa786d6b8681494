# Cheaper threshold signatures

[Later work](signing-without-waste.md) has replaced the second product for each nonce, the comb and the field for AVX2.

## The problem

In a profile of 9c93cd50 at 2,500 updates a second, threshold signing was the largest stage, at 21% of a replica's CPU. It is also most of the first signing.
Over half of it was the site's own nonce (30 hashes, 15 reductions and 15 products) and its point, which as secrets had stayed with dalek.

## The result

Microseconds for each signature at one site of seven, from its nonces to the verified signatures, on a Zen 5. The program was the `costs` example with a fixed seed, taking the least
time of many batches. Each figure is the least of five alternating runs. The machine was overloaded, and the same run took up to 1.5 times as long at other moments.
The caches were warm, which flatters small batches. A hash of all packets of both rounds was the same before and after, also for four and ten sites, and with liars.

| Batch | 1 | 2 | 3 | 4 | 12 | 32 | 1,024 |
|---|--:|--:|--:|--:|--:|--:|--:|
| AVX-512 IFMA, before | 103 | 88 | 65 | 53 | 34 | 27.4 | 26.2 |
| **after** | 53 | 28 | 23 | 18 | 13 | 9.8 | 8.3 |
| Without IFMA, before | 100 | 85 | 74 | 67 | 55 | 50 | 48 |
| **after, with AVX2** (`SEPTET_SIMD=avx2`) | 90 | 83 | 71 | 53 | 44 | 32 | 28 |
| after, with neither (`SEPTET_SIMD=off`) | 93 | 81 | 73 | 66 | 54 | 52 | 51 |

With neither, deriving each nonce twice takes back what the single reduction gains. No processor that really lacks AVX-512 was tried.

Each change with IFMA, on top of the one before, as the least of three alternating runs:

| Batch | 1 | 2 | 4 | 32 | 1,024 |
|---|--:|--:|--:|--:|--:|
| Before | 105 | 89 | 55 | 29.5 | 26.5 |
| Nonces and their points in lanes, twice. Short rows share their square roots, and the last check has a table for the key. These were not timed apart | 65 | 45 | 26 | 12.0 | 10.8 |
| 19 x by rotations, since the compiler made two multiplications of the shifts | 62 | 44 | 25 | 11.7 | 10.4 |
| A few scalars spread over the free lanes, and up to eight signatures verified without folding | 56 | 31 | 20 | 11.8 | 10.4 |
| Folds and interpolation reduced once | 56 | 30 | 20 | 11.4 | 10.1 |
| Nonce inputs hashed in lanes | 55 | 30 | 19 | 10.1 | 9.8 |
| Points changed in place | 53 | 29 | 19 | 10.3 | 8.8 |

Steps under 5% are within the noise. A prototype had put the floor at 11.4, with no second calculations. A signature now takes about 2,000 field products and 1,000 squares, counted from the formulas.
That is 130,000 IFMA instructions for eight, and at two a cycle about 2.3 µs. The curve takes about 4.5, dalek's scalars 1.1, SHA-512 0.7 and the nonce's hashes 0.6.
A batch of one is bound by latency: three inversions, a square root and four products follow each other.

Liars in round 1 still send a batch to dalek: 44 µs a signature at 1,024, against 72 before.

## Secrets in our own code

Two small files take secrets: `nonce.rs` sums the hashes as integers and reduces once, and `curve/comb.rs` multiplies a fixed point.
They rest on the field, the addition and the BLAKE3 rounds that were there already.

The comb has unsigned digits of four bits. A table row of sixteen entries is two registers for each limb, and `vpermi2q` picks from them. So there is no recoding, no
sign, no case for zero, and no address that depends on a digit. Sixteen rows cost 12 doublings more than 64 rows would, and take 30 kB and not 123.

### Checking each point

Nonces are deterministic, and one wrong point from an honest site gives two liars the key. Only the last option was built. The others' costs are estimates.

| Check | |
|---|---|
| The same calculation again | Misses a flaw in the arithmetic, and a damaged table |
| (r + k) B - k B from the same table | Both can use the same damaged entry, and then agree |
| A random combination, against one multiplication by dalek | Independent code, but about 30 µs for each batch, and most batches are small |
| **(r / m)(m B) from a second table, with r derived again** | Chosen. No table, digit or intermediate value is shared, and there is no cost for the batch |

The second product is not encoded, which would take an inversion. It is compared with the first, and the bytes are decoded and compared with that.
One inversion for both would not do: a fault in it would scale both alike.
The hashes and their sum are the same code both times, so there the repeat finds only passing faults. Neither has a rare case, and both are fuzzed.

### Constant time

Valgrind has no AVX-512, and a portable twin would not be the code that runs. So `single_step.rs` sets the trap flag and hashes the registers after each
instruction of the real code. The multiplication, the inversion and the hashes have the same general registers and flags at every step for any secret, so no branch or address
depends on one. The sum, its reduction by dalek and the comparison have secrets or results in general registers, and there only the instructions' addresses are compared.
The test shows that it catches a planted branch and a planted look-up. It would miss a gather, whose addresses are in vector registers, and an instruction whose own time depends on its operands.

### What a review found

A second model read the first version, and planted faults in it.

- Both derivations read the same seeds, which lie in memory for minutes. A share now has two copies, and the nonce is derived twice without SIMD too.
- The batch's name was hashed before the nonces were derived, so a bit that flipped in an input gave a wrong point under a valid tag. It is now hashed afterwards.
- A branch planted in `times_each` passed, because the test stepped only through its parts that do not allocate. The test now has an allocator that repeats itself, and steps through the whole.

## AVX2

The code for points is compiled a second time, on a field of ten limbs. The guess was that it would more than double the speed. It gains 1.7 times, since a product is little faster than dalek's,
and each point is made twice. For checking SIG(0) it gained nothing (45 to 54 µs), as dalek uses AVX2 there itself, and a batch of one took 190 µs. So both stay with dalek, as do batches of two and three.

The compiler spilled the sums of a product to the stack, and made 64-bit multiplications of 19 x. Keeping the sums in registers and the factors in memory cut a product
from about 450 instructions to 350, and gained about 10%. Passing the factors by reference gained nothing.

## A second profile

In a first signing of 300,000 names the batches' threads took 60% of the CPU, of which the curves, scalars and their hashes were 40. At 300 updates a second all of that arithmetic was only 7%,
checking SIG(0) included, so signing is not what makes a small block costly.

Microseconds for each signature with IFMA, as the least of many batches in two sets of four alternating runs, on an overloaded machine. Each change is on top of the one before.

| Batch | 1 | 64 |
|---|--:|--:|
| Before | 67, 72 | 12.5, 13.3 |
| Plain loops in place of `array::map`, which was not inlined into the SIMD code | 60, 65 | 10.7, 11.2 |
| A nonce's carry is folded in as an integer, which saves a product of scalars | 60, 63 | 9.9, 10.6 |
| The peers' public shares stay bytes, and are only compared with the order | 60, 65 | 9.9, 10.0 |

These builds have 256 code units. A release build has one, and may have inlined the maps already. A whole `bench` that founds 200,000 names took 84 and 90 CPU-seconds, against 93 before, and 133 for a release build of 9c93cd50.
So half of that commit's cost is not shown.

Not built: SHA-512 in lanes, and combs without doublings, each about 5% of a signature. Five agreeing rows of round 2 would make the check on the curve needless, which is about 13%,
but a site would wait for two more peers, and expose signatures that it has not verified.
