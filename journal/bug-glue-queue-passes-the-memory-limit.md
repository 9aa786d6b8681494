# Bug: the queue of glue filled the zone beyond `memory_mb`

**Found by** a model that wrote none of the code, in the [fix of H2](bug-h2-holds-of-look-alikes.md).

**How it showed.** One update held 100 look-alikes with deep hosts. The zone then grew by 0.45 MiB a second, to 193% of `memory_mb`.

**Cause.** A full site stops growth by not voting for updates. Every block served the queue, empty ones too.

**Fix.** Only two kinds of block serve the queue: one that holds a look-alike, and one that orders a batch (`sign_more`) which no renewal or rollover wants.
A leader orders such a batch every 250 ms. A full site neither proposes it nor votes for it, and still votes for the batches that keep signatures valid.

| Option | Why not |
|---|---|
| Serve only in blocks with updates | A quiet cluster would never empty the queue |
| A full site refuses all batches | Its signatures could expire |
| A new field in the block | Stored blocks fix the encoding |

**Cost.** Queued glue waits at the memory limit, also glue that is to leave the zone. It also waits during an urgent renewal and while a rollover signs the zone.
An operator's order or a deletion that holds a look-alike still adds up to 512 labels at the limit.

**Test.** `blocks_that_a_full_site_votes_for_serve_no_queued_glue` and `a_full_site_orders_batches_for_signatures_and_none_for_glue`.
