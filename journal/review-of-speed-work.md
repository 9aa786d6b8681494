# A review of three changes for speed

A model that wrote none of this code reviewed it, mostly by reading. It ran only unit tests of `simd` and `threshold`, in the `quick` profile on a processor with AVX-512 IFMA.
It ran no cluster, simulation, fuzzer or benchmark.

## Nonces in lanes

These are commits `bc2476c1`, `ce5b4e1e` and `233c72c4` ([signing-cost](signing-cost.md)). The last one answers four findings in the first.

| Finding | Fix |
|---|---|
| The batch's id was hashed before the nonces were derived. A bit that flipped in an input between the two reached both derivations, and a wrong point went out under a valid tag | The id is hashed last. No test covers that order |
| Both derivations read one copy of the seeds, which lies in memory for minutes | Two copies, also without SIMD |
| The test of constant time stepped through the multiplication, but not through the function that callers use | It steps through both |
| Without IFMA our own sum of hashes ran too, and was never compared with dalek's | A test that runs on any processor |

Four faults were planted to see whether the tests notice.

| Planted | At `bc2476c1` | At `233c72c4` |
|---|---|---|
| A look-up by a secret digit in the comb | Caught | Not repeated |
| A branch on the carry of a nonce's sum | Caught | Not repeated |
| A copy of the nonce's multiple left on the heap | Caught | Not repeated |
| A branch on a nonce's bit just outside the comb | **Missed** | Caught, for both instruction sets |

Reading found no fault in the bounds on limbs and carries of either field, or in the blanking of lanes that hold partial products. The search of memory for nonces passes with
`SEPTET_SIMD` at its default, `avx2` and `off`. These limits remain:

- A point that dalek makes is calculated once. With AVX2 that includes every batch of under four.
- A bit can still flip in an encoded point between its check and its tag.
- The test of constant time speaks only for the build that runs it, and passes without a word for instructions that the processor lacks.

## The backlog

These are commits `b1fe6094` and `2f6a428f` ([bug 392](bug-392-backlog.md)). Each changed function was compared with the one that it replaced.

- A leader chooses the same updates, since room only shrinks while a block fills. The test for censors and the sample for forgeries give the same verdicts.
- A voter can find that a leader has had work for less long, or had none, if the leader passed over a registrar's first update. An empty block already gained a leader as much.
- Every update with a waiting sender has one deadline, which leaves with it. Updates that arrive while the backlog is judged are judged under the lock.
- The new indices are bounded by the pool or by the number of registrars. Copies of saved updates cannot make a stranger proven.
- In an overload, an update that asks for a signed verdict and reaches only one site may wait for that site's turn. That was already so with a thousand updates due.

Two findings were fixed before the change landed. A connection in a rush would have waited there with its queries and pings, and the voting thread would have parsed the start of every block again.
Fairness and the 2 s were not measured under load.

## Parallel scripts

This is commit `60147f7b` ([pipelined-scripts](pipelined-scripts.md)). No fault was found. A piped script is still checked whole, sent one update at a time, and stopped at an unknown outcome, with the same exit statuses.
With `--parallel`, updates that overlap keep their order, and one is signed anew only if no site has seen it. At a terminal, a script with a mistake is now sent in part, as the changelog says.
That also holds for a program that runs the command on a pseudo-terminal, as `ssh -tt` does.
