# Bug 2267: a test set its scene only by luck

**The test was wrong.** After a change of timing, `the_fifth_site_ends_the_long_timeouts_that_its_slow_transfer_has_caused` failed with "another view has not come within 20s".

## The cause

In its scene two sites are cut off, and a third returns whose transfer is held back. That site is to give views up with the other four, so that their timeouts grow. The test then ends the transfer, and expects an update in time.

This time the cut fell between the notarization and the finalization of views 547 and 548. The four stood in view 549. The fifth was sent all certificates, but a site that is far behind its seals certifies no block.
So it stayed in view 547, and no view was given up. That breaks no promise, since only four sites are sound until the transfer ends. The test failed while it set its scene, and never ended the transfer.

## The change

For 100 ms before the cut, the two sites' votes to finalize arrive, and their other votes and certificates do not. So no block is left that is only notarized. The seed, the load, the time of the cut and all limits are the same.

A model that did not write the change agreed that the test was wrong. It also noted that the state in which it failed has never been played on to the end of the transfer, after which an update is promised.

## A wrong guess

We suspected `consensus/stragglers.rs`, which was new and sends a returning site those certificates. But it is the fifth site's wait for seals that holds it, however it learns of the blocks.
