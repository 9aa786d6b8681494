# Threshold ECDSA on P-256

## The problem

Three of 1,352 signed top-level zones use Ed25519, and 321 use algorithm 13. A signed registry can move to Septet only with the algorithm that it has.
ECDSA divides by its nonce, so shares of a signature do not simply add up, as Schnorr's do.

## Options

| | Verdict |
|---|---|
| Masked products, with every polynomial derived from the seeds | Chosen. Two rounds as for Ed25519, nothing stored, and the same bytes at every site. Five sites must sign, where Ed25519 needs three in its second round |
| Signatures prepared in advance (Damgård and others, ePrint 2020/501) | They are state, which a restored disk would use twice, and one liar aborts them |
| Groth and Shoup, ePrint 2022/506 | Robust, but each signature needs several dealings on the log |
| CGGMP or DKLs | Three sites could sign, but a liar aborts them, and they need Paillier or oblivious transfer |

Only the first was built. The others were rejected by reasoning. US patent 11,757,657 describes the second, with a check of w that we do not make. No lawyer has looked at this.

## One resharing for both curves

Dealing, shares, seeds, tags, the batch and round 1 take the curve as a type parameter. Ed25519's encodings and derivations are unchanged, which its
second implementation in the tests and the fixtures of format 6 show. Two things are new:

- A new P-256 key is shifted by a hash of its dealings. For Ed25519 the shift has the type `()`, and takes no bytes.
- The point at infinity needs an encoding. A dealer knows its own summands of the other dealings, so it can make its own share zero. A decoder that
  refused that point would refuse the whole sharing, and no key period could begin.

## The search in round 2

Seven points of degree four cannot correct two errors, so quorums are tried in turn. A first design found telling positions by linear algebra in a plane,
which works only for two liars. The one that was built halves the batch until it has one position at which the failed quorum is wrong, and asks each later
quorum to be right there first. That works for any f, in fewer lines. It costs at most f more passes, each with one search by halves, and one short equation
for each quorum: 3, 15 or 84 of them with 4, 7 or 10 sites.

## What the tests show

Each rule was taken out of the code in turn.

| Taken out | What the test then does |
|---|---|
| The shift (Rule 7) | The last dealer forges a signature on a message of its choice |
| The key's number in the digest (8) | A dealing for one key passes for another |
| r in the masks (9) | Two listeners get the key from one answer under a wrong r |
| The third term of each zero, with ten sites (10) | Three listeners get the key from one honest run |
| The second calculation (11) | An answer with one flipped bit is sent, and gives the key |
| The low s (12), or the probes | A high s comes out, or the bound on multiplications is passed |

A model that had not written it read the code. It found that both calculations of Rule 11 took the site's number from one place, which is mended.
No outside cryptographer has reviewed any of it.

## Costs

`cargo run --release -p septet-threshold --example costs`, here at opt-level 3 with 256 code units, on an EPYC with IFMA under a load of over 50. One run.
Microseconds for each signature at one site of seven:

| Batch | 1 | 1,024 |
|---|--:|--:|
| Ed25519 | 77 | 13 |
| P-256 | 328 | 78 |
| P-256, two liars in round 2 | 4,012 | 132 |

About 60% is public arithmetic in the `p256` crate: the two parity checks, the interpolation and the fold. Its field operations are not inlined.
AWS-LC's safe interface multiplies each nonce twice, as a check of its own, and takes about 15%.

An update has 1.55 signatures. For algorithm 13 to cost at most half as much again as algorithm 15, a signature had to fall to about 40 µs. [It has since](p256-speed.md).
