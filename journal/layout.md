# Three crates in place of one `Shared`

**Problem.** The update path is to be redesigned, and could not be as the code stood. Of the replica's 40 modules, 29
imported each other in a circle, around a struct `Shared` with 48 public fields that any of them could write. Code that
only follows seals needed a whole voter, so the stand-in had a transfer client of its own.

**Choice.** `protocol` has the messages and pure state machines, `follower` stores, fetches and serves versions, and
`replica` votes and signs. [ARCHITECTURE.md](../ARCHITECTURE.md#inside-a-replica) says who writes each value. The fields
kept their names, so that work in progress could be rebased.

## Showing that nothing changed

A simulated run's fingerprint covered the bytes between sites and the order in which tasks ran. A wrong answer or a
changed file would not have shown, so commit 4a75099c added every reply, verdict and disk step. Each later step was
compared with its own parent, and only then rebased on the fixes that had landed meanwhile.

| Step | Parent | Random seeds | Aimed crashes | Scripted runs | Different |
|---|---|--:|--:|--:|--:|
| `protocol`, and the replica's folders (65395d0b) | 4a75099c | 48 | 25 | 0 | 0 |
| `follower`, and no `Shared` (4cac51f9) | b1929b44 | 68 | 25 | 26 | 0 |
| The last import cycles, and new names for types | 4cac51f9 | 12 | 0 | 0 | 0 |

The aimed crashes are every thousandth case. The scripted runs are six plans with two hostile sites, three scenes with
stepped clocks and power cuts, and the 17 runs of ten tests about outages, handovers and stolen keys. Three things were
not compared: the other tests' scenes, `process/`, which the simulator hardly runs,
and what was merged in each rebase. The second step had conflicts in twelve files.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a stage is given | Its own list of owners, such as `node`, `chain` and `dates` | One context with all owners would be `Shared` again. A `Reader` for each field would give consensus some twenty arguments |
| Who writes the head | The holder of the `Tip`: the loader, the pipeline or the follower in memory, in turn | Moving it into the pipeline. A failing disk aborts that task, and the writer would be dropped with it. So the wiring keeps the turns, and not the compiler |
| Where the vote journal goes | `votes`, below both consensus and the gate | In `consensus` it makes a cycle: the gate reads the journal, and consensus waits for the gate |
| Where the secrets go | `secrets`, near the bottom | In `signing` they make a cycle: the mempool signs acknowledgments, and resharing posts notices to the mempool |
| The lab's hooks | Three traits, each extending the last | One trait names the type that shows the lab all stages, and all stages call that trait |
| Which cycles count | Those between the children of any module | A test of top-level modules alone passed at once, and would have missed the cycles inside six folders |

## What did not work out

- **The replica is still compiled twice,** for the real runtime and for the simulator's. A type-erased runtime would
  compile it once. But commonware's `spawn` must return its own `Handle<T>`, and in a handle built outside that crate
  `abort` only ends the waiting, and not the task. We abort engines at the end of each epoch. This was read in
  commonware's source, and not built.
- **`VoteGate` answers the question in one place, but consensus still asks at four points:** at its start, at each
  epoch, and twice for each vote. One wait would change when tasks wake, and so could not be checked by fingerprints.
- **Some coined names remain,** among them `View`, `Step`, `Notice`, `Mandate`, `Affairs`, `Mark` and `Conduct`. They
  run through many crates and the documents, and other work was changing those files.
