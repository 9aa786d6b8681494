# Bug 59: failures that nobody has diagnosed

**Partly open.** None of them lost data or gave a wrong answer. Nothing was changed for them, and no test shows them, since none has been made to happen twice.

| How it showed | What is known now |
|---|---|
| Three runs of `septet-lab larkspur --seconds 240` at `91a8ce8`, on a shared host, lost 0.01%, 0.02% and 1.9% of the queries | **Not seen again.** Three runs at `112871e` lost none, while three of `91a8ce8` between them lost 0.005%, 0.049% and none ([the figures](../docs/performance.md#what-the-fixes-of-known-bugs-cost)). Which fix ended it, if any, is not known. The run of twenty minutes was not repeated |
| The searching attacker's move `inflate 2000` took [9.9 GB in the simulator](searching-attacker.md), and cost honest leaders views | **Not seen again**, though the plan itself is lost. At `44bc4b9`, two sites that inflate every block to 2 MB take the seven simulated sites and their disks from 0.35 GB to 1.27, 1.32 and 1.44 GB in 4, 8 and 16 s. No view is lost, at 25 or 100 ms, and the slowest update takes as long as without the move |
| A guard had gaps as two sites went deaf (seed 8329442 of [the independent check](independent-check.md)) | **Not seen again.** That seed passed at `cf62b47`, with no gap in 194,357 answers. [Bug 34](bug-34-guard-at-handover.md) may have been the cause |
| A storm of updates had [5,947 late outcomes](failing-disks.md#a-fifth-site-that-is-heard-but-far-behind) | The checker had not been told of the storm's faults, which took up to seven sites, so it counted the updates that had to wait. It is not proven that this explains all |
| Of 23 recoveries at two sites that always played `grind`, only four reached `done`, and one took 127 s (seed 207 of [the independent check](independent-check.md)) | **Explained, by reading.** A recovery is done when a block holds the successor's nonce. A `grind` replica sends its gossip only to its accomplice, and both lose their turns as leaders, for 60 s, then 120 s, and so on. So the hostile successor held up its own confirmation. Its handover was on time |
| Two proofs from Sydney took 1.8 s, where 1.7 are allowed, during [a transfer of 6 GB](separate-machines.md) | Not diagnosed. That run needs seven machines, and was not repeated |
| A replica that was never replaced grew from 81 to 106 MB in 480 epochs | Not diagnosed, and not run again. That is 52 kB for each epoch. A replica that is replaced every ten minutes sees about seven epochs |
