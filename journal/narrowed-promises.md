# The promises that were narrowed, and which are restored

Before 91a8ce8 the documents narrowed several promises after runs had failed. This says what has become of each, by a reading of the bugs' files. Whatever is not restored is a bug, and not a limit.

| The promise was narrowed to | Restored? |
|---|---|
| The 2 s hold only on links that lose nothing, and up to 100 or 84 ms | **In part.** A light load keeps them with 1% loss at 100 ms, and two dead sites on the map mostly do. Loss beside two hostile sites, thin links ([22](bug-22-packet-loss.md)) and the worst attack beyond 100 ms ([54](bug-54-two-faults-far-apart.md)) do not. |
| An acknowledged version need not be on that site's disk | **In effect.** Its block is on five disks, and no site denies what it has acknowledged, however many have crashed. |
| The 10 s hold unless hundreds of views have passed | **In part.** It now takes thousands, or about twenty minutes of more than two faults ([43](bug-43-long-timeouts.md)). |
| The 2 s are for registrars within their share | No. Finite cores need such a limit. An update beyond the share is put off, and never refused. |
| Shares assume cores to spare | No. A leader's cost is now bounded, but [57](bug-57-costly-blocks.md) is open. |
| A race adds a second and 7 D, and its losers get no receipt | In part. Each attempt gets a final verdict ([56](bug-56-race-losers-had-no-verdict.md)), but one sender's attempts on one name can take a round each ([102](bug-102-one-name-one-round.md)). |
| A default quota is sure only to 1/128 | No ([32](bug-32-pool-of-quotas.md)). An update beyond that is no longer refused for good. |
| NSEC3 records may lack unacknowledged updates, and guards may wait | No. They hold every saved update, which is all that P2 asks. A guard's wait is part of [57](bug-57-costly-blocks.md). |
| An exposure reaches back, and cutting a site off prolongs it | No. The README now speaks of key periods, as SECURITY.md does. |
| Any stall of a day needs a confirmation | **Yes.** Only sites that have stopped need one ([51](bug-51-dates-stop-the-log.md)). |
| The check excuses a restart just after a disk works again, and seals' times that fall after a step | No. Both excuses remain. |
| A lost disk needs nothing done only at up to two sites | **In part.** Three can rejoin if they have their keys ([24](bug-24-three-old-disks.md)). |
| Updates may take over 2 s during a renewal | **Yes,** given the cores: they wait behind two batches at most. |
| The 10 s can be a period, and an exposure eight | **In part.** A cold recovery of all sites now settles ([53](bug-53-addresses.md)). A process that never loads still gains up to eight periods. |
| A thief can hold up its replacement for a while, and by known bugs for good | No ([41](bug-41-thief-holds-on.md)). |
| No saved update was seen lost, in place of no promise seen broken | No. That is a record, and the known issues list what is still wrong. |
| Four failures were only written down | Seed 133295 and the race are mended. The README's known issues have what is left of the others. |
| DESIGN.md claimed to be from before any code | It now says that its Rules have been revised. |
