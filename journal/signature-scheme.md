# The signature scheme

**Chosen:** Ed25519, signed in two deterministic rounds after Arctic (Komlo and Goldberg,
ePrint 2024/466), in batches. The code is `crates/threshold`.

## The problem

Any 3 of 7 sites must be able to sign, and no 2. Stock resolvers must accept the result. Every
replica signs every changed RRset, and a zone of a million delegations needs over a million
signatures before it can be served, so the cost of one signature at one replica sets the pace.
Signatures are also part of a version's root: all replicas must get the same bytes.

## The options

These figures are the signing spike's, in CPU microseconds a signature a replica, at n = 7. The
spike is kept in `experiments/signature-schemes`, with its runs in `results/`.

| Scheme | Batch of 1 | Batch of 1,024 | Same bytes everywhere? | Other costs |
|---|---|---|---|---|
| Shoup's threshold RSA-2048 | 2,880 | 2,880 | yes | Needs a dealer. A proof of a share costs 5,150 more to make and 5,500 to check. |
| FROST | 603 | 615 | no | Signers must be agreed first, one that stalls forces a restart, and a reused nonce gives a share away. |
| Arctic, round 2 ends when 5 shares agree | 83 | 49 | yes | Waits for the fifth-fastest site in both rounds. |
| Arctic, round 2 ends with 3 verified shares | 226 | 55 | yes | |

Arctic costs a tenth of FROST, needs no second agreement on who signs, and has no nonce state for a
crash or a restored disk to repeat. Of its two endings we took the second: a round trip to a
slower site costs more than any of these figures.

The price is a sharp edge. Round 1 needs 2f+1 sites, and one wrong nonce point from a third site,
even an honest one, gives two liars the key. Six rules guard against that. They are listed in
`crates/threshold/src/lib.rs`. With only f+1 sites left, `threshold::frost` signs on the same
shares.

## What this code costs

From `cargo run --release -p septet-threshold --example costs`: medians of wall time on one core of
a 32-core Xeon that was shared and busy (load average 14). One run, with no network or disk. The
figure is all that one site does, from its nonces to the verified signatures and its outgoing
packets, in microseconds a signature. The f liars arrive first, and each lies once, late in the
batch.

| n | Batch | No liars | f liars in round 1 | f liars in round 2 |
|---|---|---|---|---|
| 4 | 1 | 77 | 98 | 220 |
| 4 | 32 | 36 | 36 | 41 |
| 4 | 1,024 | 31 | 31 | 32 |
| 7 | 1 | 102 | 210 | 287 |
| 7 | 32 | 55 | 58 | 68 |
| 7 | 1,024 | 55 | 53 | 54 |
| 10 | 1 | 181 | 990 | 435 |
| 10 | 32 | 108 | 113 | 129 |
| 10 | 1,024 | 98 | 99 | 102 |

A packet is 37 bytes and 32 for each message. Resharing, in milliseconds and bytes:

| n | deal | admit | check | combine | receive | load | Dealing | Sharing | Stored summands |
|---|---|---|---|---|---|---|---|---|---|
| 4 | 1.4 | 0.4 | 1.5 | 1.1 | 1.1 | 0.3 | 1,140 | 339 | 193 |
| 7 | 10.3 | 1.2 | 9.3 | 5.0 | 7.0 | 1.0 | 9,192 | 532 | 1,441 |
| 10 | 84.6 | 6.0 | 71.1 | 37.4 | 56.3 | 5.5 | 71,556 | 725 | 10,753 |

There is one summand and one seed for each set of f sites: 4, 21, 120, and at n = 13 it would be
715. That is why groups stop at 10.

## Against FROST with ROAST, on the same traffic

The spike timed FROST alone. `experiments/frost-roast` builds what a cluster would need around it:
ROAST's coordinator over `frost-ed25519`, nonces made in advance, and agreement on the result. It
runs that and `crates/threshold` through the same versions: one every 15 ms, or every 50 ms at
25 ms between sites, with 3 signatures an update and then a seal.

The cryptography is real and the clock is simulated. A step lasts as long as the CPU time that it
used, each batch is one task, and each site has 8 cores. The CPU times are those of rented AMD EPYC
machines of 8 virtual cores, six runs at a time. At 300 updates a second each figure is the median
of three runs (1,000 or 300 versions), and at 5,000 it is from one (300 or 100). All are in
`results.txt`. Latency runs from a block's finalization to the third honest site with its seal.

Each cell is CPU µs a signature at an honest site, then p50 / p99 in ms. "One session" is FROST at
its cheapest, which tries other signers only after a bad share, and so needs a timeout for silence.

| Updates/s | One-way delay | Liars | Deterministic | ROAST | FROST, one session |
|---|---|---|---|---|---|
| 300 | 0 | 0 | 79: 1.2 / 2.4 | 691: 13 / 30 | 285: 9.6 / 21 |
| 300 | 0 | 2 | 103: 1.6 / 2.8 | 1,215: 29 / 71 | 746: 26 / 58 |
| 300 | 25 ms | 0 | 70: 103 / 105 | 666: 237 / 267 | 261: 227 / 245 |
| 300 | 25 ms | 2 | 76: 103 / 105 | 1,151: 377 / 538 | 747: 476 / 535 |
| 5,000 | 0 | 0 | 51: 11 / 17 | 598: needs 9 cores | 242: 127 / 179 |
| 5,000 | 0 | 2 | 53: 12 / 18 | 1,141: needs 17 cores | 643: needs 10 cores |
| 5,000 | 25 ms | 0 | 56: 138 / 158 | 567: needs 8.4 cores | 219: 563 / 691 |
| 5,000 | 25 ms | 2 | 62: 146 / 155 | 1,195: needs 18 cores | 611: needs 9 cores |

Where a site needs more than its 8 cores, latency only measures the length of the run. The
deterministic signer needs less than one.

- **CPU.** ROAST costs 9 to 12 times as much clean, and 12 to 22 times with liars. It needs no
  timeout because it starts a session whenever three signers are idle, and among seven it so runs
  several where one would do. Against one session the clean factor is only 4 to 5, since four
  sites then merely verify.
- **The extra agreement.** A coordinator can get several valid sets of signatures, and three sites
  can seal, so two liars and one honest site each could seal two roots at one height. The
  signatures must be sent to all, verified, and agreed in two rounds of votes. So a version takes
  8 one-way delays: a session (2), the signatures (1), votes (2), and the seal's session and
  signature (3). The deterministic signer takes 4, and the replica overlaps the first of those with
  the finalizing votes, which is not modelled here. Each failed session adds 2 more.
- **In FROST's favour, the model leaves out** a coordinator that lies or stalls, which would need
  a timeout and a change of view; keeping nonces safe across a crash; and signed votes.
- **Against FROST,** it is the library's, one message at a time, checking each point for torsion,
  while our signer folds a batch's checks into one. A FROST written for batches would be cheaper,
  though no shorter in delays. And neither scheme remembers liars from one batch to the next. A
  coordinator that did would soon be back near its clean figures.

The choice stands.

## Where the code departs from the spike

- **Round 2 verifies the signatures, not each share.** Every version has a seal, which is a batch
  of one, and there the spike spent most of its 226 µs on checking shares. This code interpolates
  from the first f+1 rows and verifies the result with one folded equation. Only if that fails
  does it look for a position where the rows disagree, and verify each share at that one position.
  A batch of one takes 102 µs, and large batches cost what they did. In return, a liar is named only
  once a further row has come, which the batch has to wait for anyway.
- **Blame is never inferred from a good signature.** It would be cheaper to try sets of rows until
  one verifies, and blame whoever is off that polynomial. But two liars can make their errors
  cancel at zero, and then the honest sites are the ones that are off it.
- **Any n.** The spike cleared Lagrange denominators with 360, which suits only 7 sites. (n-1)!
  suits any, and at n = 10 keeps every coefficient below 2^29.
- **No seed commitments.** Seeds are hashes of the summands that a site received, so checking the
  summands checks the seeds. A sharing keeps one hash for each site, over the logged points of its
  summands, in place of the points themselves (15 KB at n = 10). Checking the share alone would
  not do: swapping two dealers' summands can leave the share right and a seed wrong.
- **Tags are made in advance,** so a finished batch repeats its rows without keeping the share of
  an old key period alive.

## How it is tested

`tests/main/attacks.rs` goes around each rule and recovers the key (for rule 6, a signature), and
then shows the real code refusing. The attacker there has its own implementation of the seed,
nonce and tag derivations, which also pins them. We removed or weakened 45 checks and bindings,
one at a time, with the test of pinned encodings switched off. Each time some test failed.

## What is not shown

- Arctic's proof covers static corruption, honestly dealt seeds and a group of prime order. It
  does not cover the cofactor, one tag for a batch, link keys made from seeds, the decoder, refresh
  against a moving attacker, or sharing a key with FROST. No outside cryptographer has reviewed
  this composition.
- The test of the moving attacker rules out linear attacks on the real stolen values. It takes
  encryption and discrete logarithms to be hard.
- Key generation lets the last dealer bias the public key, though not learn or choose it.
- Arithmetic on shares uses only the constant-time operations of `curve25519-dalek`. That was
  checked by reading, not by measuring. Nonces have [code and tests of their own](signing-cost.md).
- Secrets are wiped where they are kept. Copies that the compiler or a library leaves on the stack
  are not. Ending the process at each recovery is what removes those.
- A change to how nonces are derived must also change the hash domain of the batch, in
  `src/hash.rs`. Otherwise, during an upgrade, honest sites would send each other authentic wrong
  points.
