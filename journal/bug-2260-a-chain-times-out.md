# Bug 2260: a chain of updates to a large delegation timed out

**Found by** a model that wrote none of the code. The [fix of bug 102](bug-31-precedence.md) caused it, and no release has it.

**How it showed.** On a healthy cluster, `septet update --parallel` made 200 changes to four hosts of a provider that has 4,000. It ended with 105 saved, 83 unknown and 12 not sent. Of 2,400 changes to 20 delegations of 13 kB, 849 were unknown.

**Cause.** A pipeline sent up to 256 overlapping updates at once, so their timeouts ran together. The ledger takes 5.6 of that provider's a second, by its token bucket for large delegations. The pipeline's window counts only an update's own cost, which says nothing of the delegation's size.

**Fix.** A name's first chain has one update. The next may be twice as long if the last outcome was prompt by the window's measure, and is half as long if it was late. Each update inherits the smallest limit of those that it overlaps, so quick updates of one name earn nothing for another.

| Option | Why not |
|---|---|
| Count a timeout from the end of those that the update follows | A window of 2,500 such updates takes 450 s, and a signature lasts 120 s. Unrelated updates would also wait behind them, with their timeouts running |
| One limit for the whole pipeline | A run of cheap updates would raise it for the provider's |

**Result.** All 200 are saved in 34 s, and all 2,400 in 29 s. Before updates could follow each other, that took 35 and 31 s. These are single runs.

**Cost.** A chain reaches 256 in its ninth round. So 40 attempts on one name take six rounds.

**What remains.** An update that touches both a quick name and a slow one passes the quick one's limit on, if no update of the slow one is open.

**Test.** client: `the_chains_of_each_name_grow_only_while_their_outcomes_are_prompt`.
