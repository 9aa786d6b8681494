# The rejoin, when votes run ahead

## The problem

A replica that has lost its votes [rejoins](bug-24-three-old-disks.md) when all sites that still have theirs have given up one view. The argument was that the lost votes
lie in that view and the next, so the replica abstained for two views. Under a stable leader a site votes up to a window of views ahead, and a nullification takes it to the next term, a million views on.

Two things break. The model finds the first in the mutant `abstains-for-two-views`: the lost site alone saw the nullification, voted in the next term, and votes there again.
The second stops the rejoin altogether. A site said that it stood still only if its journal ended in the view that it had given up, and with votes ahead it never does.

## Options

| Rule after a rejoin in view v | Verdict |
|---|---|
| Abstain for two views | Unsafe |
| Abstain as far as lost votes can reach: two windows past v, and one window into the next term | Unsafe, which we did not expect. A lost vote to nullify the next term's first view forbids finalizing *any* later view of that term. The mutant is `abstains-for-a-window` |
| The same, and finalize again once a finalization of that term has been seen | Not built. It gains nothing where the replica's vote is needed, since that finalization cannot come without it |
| **Only nullify, from v to the end of the next term** | Chosen. With terms of one view it is the old rule, and it does not depend on the window |

It would be convenient to let the sites stand in different views of one term, since each of those votes ends the term. That is unsafe (`takes-any-view-of-term`): a site's earlier vote is healed by a finalization, and it may then finalize the later view.
Nor may the replica nullify the term's earlier views (`nullifies-whole-term`), which may be final. So the sites must reach the same view, which they do because each repeats the certificate by which it entered its own.

The window matters in two places. A site stands still while its journal ends within one window of the view that it has given up.
And a mark of the replica's own that lies beyond two windows, or beyond one in the next term or epoch, shows that a quorum went on without the others. Both are as tight as before if the window is zero.

The price is one more leader's term, since the next term fails too if the replica's vote is needed. A replica that rejoins later than others, and is not needed, abstains until a term fails or the epoch ends.

## The model

It now follows two terms in place of two views, and calls the product's `Standstill`. With rotating leaders it has 402,834 states. With terms of two views and a window of one it has 24.6 million, and takes 84 s on four cores,
so the tests check single views. Longer terms rest on the argument in `protocol/src/rejoin.rs`, in which neither length appears.

## What else counts views

| Place | Finding |
|---|---|
| Marks, and the watermark's round | They only compare the journal's last view with an earlier one, which still never falls. The witness also has the place of the last record, so it notices a lost vote for a lower view |
| The floor, and `is_undone` | They compare a parent's view with a finalized one |
| Notarizations that are kept for a pledge | Room for 512 |
| The journal's sections | One for each open view, in memory. A file begins with a copy of all, about 1 kB each |
| "The log moves" after 32 sealed blocks | It counts blocks. Nothing is sealed without a quorum of signers |
