# Bug 59: failures that nobody has diagnosed

**Partly open.** None of them lost data or gave a wrong answer. Nothing was changed for them. Three are gone, three are explained, and two are open.
The leak went with [commonware's network](own-links.md), and `nothing_is_kept_of_a_replaced_peer` passes. What is gone or explained leaves nothing to show, and the other open rows say why they have no test.

| How it showed | What is known now |
|---|---|
| Three runs of `septet-lab larkspur --seconds 240` at `91a8ce8`, on a shared host, lost 0.01%, 0.02% and 1.9% of the queries | **Gone: not seen again.** Three runs at `112871e` lost none, while three of `91a8ce8` between them lost 0.005%, 0.049% and none ([the figures](earlier-figures.md#a-registrys-full-load)). Which fix ended it, if any, is not known. A run of twenty minutes at `46861b7` lost none either |
| The searching attacker's move `inflate 2000` took [9.9 GB in the simulator](searching-attacker.md), and cost honest leaders views | **Gone: not seen again**, though the plan itself is lost. At `44bc4b9`, two sites that inflate every block to 2 MB take the seven simulated sites and their disks from 0.35 GB to 1.27, 1.32 and 1.44 GB in 4, 8 and 16 s. No view is lost, at 25 or 100 ms, and the slowest update takes as long as without the move |
| A guard had gaps as two sites went deaf (seed 8329442 of [the independent check](independent-check.md)) | **Gone: not seen again.** That seed passed at `cf62b47`, with no gap in 194,357 answers. [Bug 34](bug-34-guard-at-handover.md) may have been the cause |
| A storm of updates had [5,947 late outcomes](failing-disks.md#a-fifth-site-that-is-heard-but-far-behind) | **Explained, but not proven.** The checker had not been told of the storm's faults, which took up to seven sites, so it counted the updates that had to wait. Whether that accounts for all of them was not counted |
| Of 23 recoveries at two sites that always played `grind`, only four reached `done`, and one took 127 s (seed 207 of [the independent check](independent-check.md)) | **Explained, by reading.** A recovery is done when a block holds the successor's nonce. A `grind` replica sends its gossip only to its accomplice, and both lose their turns as leaders, for 60 s, then 120 s, and so on. So the hostile successor held up its own confirmation. Its handover was on time, so no promise was broken |
| Two proofs from Sydney took 1.8 s, where 1.7 are allowed, during [a transfer of 6 GB](separate-machines.md) | **Open, and cannot be shown in a test.** It needs seven machines and that zone, and was not repeated. The simulator charges nothing for the computing of a transfer, and has no congestion control |
| A replica that was never replaced grew from 81 to 106 MB in 480 epochs | **Explained, and fixed.** With three of four sites recovered in turn, the fourth grew by 0.25 MB for each of 300 epochs. A build that sampled its live allocations gave three causes. Two thirds are the cached tables of replaced keys (`simd/src/key_tables.rs`), which end at 1,024 keys. A sixth are the steps that are kept for peers, which have a limit too. About 10 kB for each epoch were commonware's counters for each peer's identity, which it never removed. A replica that is replaced every ten minutes sees about seven epochs |
| In `stranger` of [the promise check](promise-check.md), with seed 9440638 at `e6f5600`, both flooded sites left the same query over TCP without a reply. They were the only two lost among 10 million | **Open, and seen once.** The client's address was listed, and its five standing connections stayed open. That both were lost in one instant points to the client's side, which shares its network with the flooder, but no packets were captured. There is no test, since nothing is known to repeat it |
