# Fuzzing

A panic ends a replica, and every replica executes the same bytes, so one bad message could stop
all seven. `fuzz/README.md` lists the targets and what each checks.

## Choices

- **Targets sign their input.** Otherwise every mutation dies at a signature, and the code that a
  hostile registrar or site can reach is never run. The zone's own signatures are replaced by a
  hash of what they would cover, which shows a stale one as well.
- **libFuzzer on stable Rust, without `cargo fuzz`.** Only our crates and `domain` report coverage,
  so curve arithmetic runs at full speed. There is no address sanitizer: our unsafe code is only
  system calls and a prefetch. Overflow checks are on, as in the product, and debug assertions too.
- **Seeds are code, and not files.** Formats changed often, and stored seeds would have gone on
  passing while being refused at the first byte. The test requires that some seed gets through.

## The run

Each target ran for 20 minutes in three processes that shared a corpus, one of them with value
profiles, on a rented machine of its own. Edges are libFuzzer's count, and include `domain` and the
target's own set-up. They show growth, and not a share of the code.

| Target | Executions, millions | Edges from the seeds | Edges at the end |
|---|---|---|---|
| `query` | 168.9 | 4,989 | 5,386 |
| `proof` | 140.8 | 1,028 | 1,334 |
| `update` | 6.0 | 3,648 | 4,194 |
| `zonefile` | 21.2 | 3,091 | 5,048 |
| `block` | 1.8 | 6,435 | 7,621 |
| `mandate` | 8.2 | 4,035 | 6,152 |
| `peer` | 59.9 | 1,915 | 3,486 |
| `chunk` | 99.0 | 520 | 674 |
| `signing` | 9.5 | 959 | 989 |
| `dealing` | 6.3 | 905 | 969 |
| `leases` | 4.2 | 583 | 739 |
| `receipt` | 259.5 | 794 | 1,803 |

Nothing failed in those runs. The one finding came in the trial of 15 seconds before them:

- **The reply to a TSIG query bore the wrong ID** if a forwarder had changed it. Checking the MAC
  puts the signed ID back into the message, and the reply copied that. The test is
  `a_signed_query_whose_id_a_forwarder_changed_is_answered_under_the_new_id`.

At f29949c, after the peers' messages and the leases had changed, `peer`, `leases`, `block` and `query` ran for 20 minutes more, on one
core each: 11.8, 1.0, 0.7 and 49.7 million executions, and no failure.

At 0f9596c all thirteen targets ran for 20 minutes, but together on two busy cores, and with a limit of 60 s for one input in place of 10 s. That made 36 million executions,
from 79,000 for `leases` to 12.8 million for `receipt`, and no failure.

## Would they find anything?

So few findings are a reason to doubt the targets. We planted eleven bugs in one build, one for
each target but `query`, and ran for a minute.

| Target | Planted | Caught |
|---|---|---|
| `proof` | The nearest leaf in hand counts as a denial | yes |
| `zonefile` | The export leaves a backslash unescaped, in strings of three bytes | yes |
| `block` | A ticket may name another site's identity | yes |
| `mandate` | The negative TTL may change | yes, in a build of its own: a seed first met the bug meant for `update` |
| `peer` | A step's root is not checked | yes |
| `chunk` | A key may repeat | yes |
| `signing` | A packet's tag is not checked | yes |
| `dealing` | The others' ciphertexts are not checked | yes |
| `leases` | A grant counts before its floor is fenced | yes |
| `update` | An empty non-terminal goes while it has children | **no** |
| `receipt` | Two signatures are enough | **no** |

Both misses needed a large step that no coverage rewards: two siblings under one empty name, and a
whole entry cut from JSON. Each now has such seeds, and then fails within 30 s. Those seeds came
after the run above, so both targets ran again, for 18 minutes on one core of a shared machine:
1.2 and 49 million executions, and no failure.

## Running replicas

The targets stop at the edge of a replica's tasks. The lab's `garble` goes further, without
guidance: a hostile site sends a damaged copy of each message, and damages its blocks and its
transfer requests and replies. One test runs it against real processes.

We also ran 2,000 seeds of the simulation with `sim/faults.rs` changed for the occasion, so that
half of all faults were attackers and each of them garbled. No replica panicked, and no safety
promise broke. Two seeds ended with a site that lagged for good, through a fault of the simulated
warden: when a candidate came into force and stopped for its clock within one tick, it was never
restarted. The real warden polls the process itself. With that mended, both seeds pass.

## Not reached

- TCP framing, TLS, HTTP, the guard's front and the messages of a rescue have no target.
- Simplex's and the links' own parsers get only `garble`'s rare damage.
- A mutated TSIG query is not signed again. What lies behind the MAC is reached from loopback,
  which needs no key. An IXFR always falls back to the whole zone.
- Mutation cannot make a dealing or a nonce point that is wrong and yet consistent. Those attacks
  are written by hand, in `crates/threshold/tests`.
- `leases` restarts no honest site. The simulation does.
- Inputs have at most 5 KB, or 31 KB for `block` and `peer`, so limits on size are rarely met.
