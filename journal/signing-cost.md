# Cheaper threshold signatures

## The problem

In a profile of 9c93cd50 at 2,500 updates a second, threshold signing was the largest stage, at 21% of a replica's CPU. It is also most of the first signing.
Over half of it was the site's own nonce (30 hashes, 15 reductions and 15 products) and its point, which as secrets had stayed with dalek.

## Secrets in our own code

Two small files take secrets: `nonce.rs` sums the hashes as integers and reduces once, and `avx512/comb.rs` multiplies a fixed point.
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

Valgrind has no AVX-512, and a portable twin would not be the code that runs. So `constant_time.rs` sets the trap flag and hashes the registers after each
instruction of the real code. The multiplication, the inversion and the hashes have the same general registers and flags at every step for any secret, so no branch or address
depends on one. The sum, its reduction by dalek and the comparison have secrets or results in general registers, and there only the instructions' addresses are compared.
The test shows that it catches a planted branch and a planted look-up. It would miss a gather, whose addresses are in vector registers, and an instruction whose own time depends on its operands.
