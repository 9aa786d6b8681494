# Nullify ahead: the rules, before it is built

## The problem

Simplex lets a site vote to nullify only the view that it is in. A hostile leader can show one site a notarization at the last moment, so that the sites quit its term in different views, and the term lasts a hop longer.
If a site that quits in view u also signed votes to nullify the next views, five of them would share a view at once. The engine has no call for that, so the votes would be signed beside it.
Its proof of safety then no longer covers them. `septet-model nullify-ahead` is the model that must hold first. The product does not cast these votes yet.

## The rules

1. The signer keeps its latest vote to finalize, and its highest vote ahead, under one lock.
2. It signs ahead only for views after that vote to finalize. The engine may have gone on since the site quit.
3. It signs no vote to finalize in that term until it has seen a finalization at or above its highest vote ahead.
4. That highest view is on disk, and with the witness, before the votes leave. After a restart both numbers are read back before anything is signed.
5. The engine is given a nullification only for a view that it has reached, or once f + 1 peers have left the term.

| Mutant | What goes wrong |
|---|---|
| `leaves-it-to-the-engine` | The engine finalizes again as soon as view u is final, in a view that the site has voted to nullify |
| `skips-only-those-views` | A nullification covers the rest of its term, so it also conflicts with a finalization beyond the votes ahead |
| `signs-without-the-lock`, `forgets-last-finalize` | The site nullifies a view that it has voted to finalize |
| `sends-before-saving` | As the first, after a restart |
| `leaves-by-any-nullification` | Sites leave by the nullification of a view whose parent is not notarized. They never nullify the views between, so no later leader has a parent |

The last mutant survived our first model. It took each certificate to exist once enough honest sites had voted, and there is always a low enough nullification of that kind.
But it needs the hostile site's vote, which that site withholds. For liveness only the certificates count that an engine was given.

## What it will cost

By rule 3 a false quit keeps a site from finalizing until the others have finalized past its votes ahead. For 65 views that is 0.8 s under load, and much longer in an idle cluster.
Beside two absent sites it ends the term, as any quit then does.

The [rejoin](rejoin-in-terms.md) should need no change, as long as a site's standing names only its engine's vote. A replica that has rejoined finalizes nothing in the terms where it may have lost votes ahead. The two models were not joined.

## The search

One term, one hostile and three honest sites. With three views and one vote ahead it has 560,939 states, which the tests visit. Four views have 17.7 million, and 15.0 million with two votes ahead. Seven sites have 1.1 million with two views. It leaves out the blocks, the next term, and how many hops are saved.
