# Attacks at an epoch's end

Figures are the slowest update in ms, from `septet-lab sim --seed 1 --plan`, in virtual time. The map is `deploy/world.csv`, with registrars in Washington.

## The problem

[The worst known plans](check-of-links-and-the-chair.md#the-searching-attacker) took just over 2 s on the map. We read their logs to see what they exploit, under one condition: an honest chair must get no less time for any step.

| What the plan exploits | The rule now | Before | After |
|---|---|--:|--:|
| The first two chairs are hostile. The second one's empty blocks end the first one's probation, which then hides its fences behind a new lease | A failure renews each probation whose time is not up | 2,003 | 1,909 |
| A chair that goes on into the next epoch was sent every update anew, and got a gap between blocks for it | It still owes what it was sent, in its first block. That block's deadline is unchanged | 2,010 | 1,973 |
| The same, if it also censors just before it ends the epoch | | 2,233 | 2,191 |
| **Both leaders fail, and lead again** | A quit outlasts the epoch | **3,396** | 2,340 |
| The same between sites that are 100 ms apart | | **2,936** | 2,053 |

## Failed leaders led twice

The old plan censored only after the handover, and by calculation a chair should gain more by beginning before. So we wrote three plans with other starting times by hand, and one took 3,396 ms. 477 runs of the search had not found it.

The chair censors, and meanwhile proposes the block that ends the epoch. That block is notarized, but the sites quit before it is final. The deputy fails too. The third leader's block then makes the chair's final, and is itself void.
The log learns of a failed term only from the next block's view, so it never learned of these two, and seated both again. Neither was benched. That broke the documented bound of 19 D, and the 2 s from about 65 ms one way, by calculation.

The log cannot know better: sites see different finalizations of one block, so execution must not depend on them. Each site now remembers whom it quit after that block and before it knew the block to be final, and quits them at once in the next epoch (`pacemaker/quits.rs`).
Within an epoch such a quit would stand as well. The first block of the new epoch then benches the chair as usual.

| The longest case, by calculation | Delays | And, in ms |
|---|--:|--:|
| The hostile chair | 6 | 120 |
| The hostile deputy, whose void block makes the epoch's last one final just in time | 4 | 60 |
| The chair is quit again | 1 | |
| The deputy's second term | 5 | 60 |
| An honest block, and signing | 4 | 120 |
| One delay between the sites' starts of the epoch | 1 | |
| **In all** | **21** | **360** |

So the documents now promise the 2 s at a handover up to 78 ms, and not 84. No plan that we ran exceeds the old 19 D + 400, which the search still claims.

## Options that lost

- **The chair that ends an epoch always comes late in the next.** Every recovery would move the chair, and the first two chairs together would still get about 2,400 ms, by calculation.
- **Deadlines for the proposal and the notarization, before that for the finalization.** An attacker shows its block to three sites, and two early quits move nobody. Only the scripted plans would have got shorter.
- **Count a new chair's deadline from the notarization of the deputy's block.** It would gain about 110 ms at São Paulo. But it takes the time of a flush and a vote from a new chair on a busy machine, which is where terms once failed in a row.
- **Quit a chair at once if its epoch's last block lacks an overdue update.** That would remove the case of 2,191 ms. It judges one proposal by half the slack, so a busy chair would fall at handovers.

## Not reached

**The targets of 1,800 ms, and of 2,000 at a handover, are missed.** The worst known plans take about 1,910 ms, and 2,420 at a handover. Only 30 runs of the search followed the first two rules, and none the third. A hop between the farthest sites takes 164 ms, and deadlines must allow for it while two sites may abstain.
What is left needs fewer hops, as by [nullify ahead](nullify-ahead.md), or an epoch's end that voids no block. The p99 over a minute was not measured again, and nothing here ran on real processes.
