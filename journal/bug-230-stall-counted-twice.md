# Bug 230: two leaders could have a witnessed stall counted twice

**How it showed.** In the random search of [bug 215](bug-215-stall-before-a-cut-is-believed.md), in about one run of 30,000. The steady time ran ahead by up to the length of a stall, and with it the earliest date.
Timeouts of the ledger would have ended early. A signature would have started too late only with clocks that are over a day ahead as well.

**The cause.** A witness had only a date. Its leader's steady time was taken to be the log's, plus as much as the reckoned date lacked. Two liars could have the steady time take a stall in, and keep it out of the reckoned date.

**The fix.** A witness carries the steady time on too, which costs 8 bytes.

**The test.** `no_mix_of_steps_stalls_restarts_and_power_cuts_revives_anything` was seen to fail without the fix, with "a signature starts late". It plays the log's clock, and not whole replicas.
