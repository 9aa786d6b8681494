# Bug 2224: a step of the clocks ate the margin of `sync --lag`

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** An update was saved while the clocks were an hour behind. They were set right, and `sync` with a dump that lagged by 5 s deleted the name.

**Cause.** The margin was the stamp's date less the lag. The chain has only dates, and no steady time.

**Fix.** At level 10 the books list the last 256 blocks at which the date moved over 10 s against the steady time. The proof of the chain covers them. `sync` walks back over those, and takes the earliest date that the log had within the lag.

**Not chosen.** The steady time in each link would change the format of the chain. The list of pauses has no directions, and would take every outage for a step.

**Cost.** 24 bytes in the books for each step, and a stall makes two. After a step, `sync` may skip more names than it must, for one lag.

**Test.** `no_step_of_the_clocks_shortens_the_lag`.
