# Eight curve operations at once

## The problem

In a profile of 0b12a65, checking an update's SIG(0) cost each replica 61 µs, and its 1.54 threshold signatures 103 µs. Both are many independent
operations on one curve, and dalek does them one at a time.

## The options

Microseconds for one signature check, on an AMD EPYC (Zen 4).

| Option | | |
|---|--:|---|
| dalek's `verify_strict` | 42 to 47 | What all processors without AVX-512 IFMA still use |
| dalek's own AVX-512 backend | 29 | It needs a compiler flag that a packager's `RUSTFLAGS` would silently replace |
| Batch verification (ZIP-215) | 10 to 24 | It accepts more than `verify_strict`, and one forgery fails the whole batch, so a stranger could force the slow path |
| The crate `ed25519-simd` | 10 | It chooses its instructions at compile time, and has nothing for threshold signing |
| Eight lanes, with a table of 66 kB for each key | 5 | 26 MB for 400 registrars, and a cache that 2,000 of them would thrash |
| **Eight lanes, with no tables** | **9.3** | Chosen. It has no state, and one equation for each signature |

Two signatures at once cost 34 each, and four 17. A single one goes to dalek. The figures for tables, batches and the crate are from a prototype.

`crates/simd` has about 400 lines of arithmetic. The same code decodes the peers' nonce points in round 1 of signing, tests that five lie on one polynomial,
interpolates R and folds the batch's check. A site's own nonce points and shares are secret, so they stayed with dalek, and were then over half of a signature's cost.
[The nonces have moved since](signing-cost.md).

## What a mistake would cost

A wrong verdict splits the replicas. A wrong R at one honest site gives two liars the key, and a liar chooses the points that go into that arithmetic.

- `compare.rs` holds every operation against dalek, on keys and points with torsion, unreduced encodings and flipped bits. It runs at each start, where a
  difference switches SIMD off, in the tests on 4,000 cases, and in the fuzzer.
- A unit test builds the largest limbs that the bounds allow, which no input from outside can be made to reach.
- R is interpolated twice, from the first three rows and from the last three. The two share one row and no intermediate value, and no share is sent unless
  they agree. That replaces the second calculation that guarded against a flipped bit. Decoding the shared row, and the test of the polynomial, are done once.

`SEPTET_SIMD=off` in a site's environment switches it off.

## The slow path

If a site of the first quorum has lied anywhere in its row, dalek decodes the batch as before, and names the liar. Its rows are then tried last, so a liar
forces the slow path once for each run of a replica, unless its row is needed because an honest one is late.
