# Bug 142: on busy machines honest leaders lost their turns

**How it showed.** `honest_leaders_cannot_be_framed` failed on overloaded cores. It failed again beside processes that took its cores in bursts of about 0.3 s, with every turn logged.
The site that was benched followed no hostile leader, and was never taken for a censor. Its turns had been stalled, like those of all others.

**Cause.** A turn that took much longer than the median leader's was a debt, and a quick one paid nothing back. A stall of the machine falls on whoever leads, so all leaders' debts grew, far faster than they are forgiven.
The first to reach the limit was accused by honest sites. A network that is slow for all accused nobody only if it was steadily slow.

**Fix.** Whenever the median leader has wasted more, every leader is forgiven three times as much. A leader keeps what it does not need as a credit, up to the limit, since stalls do not fall evenly. While most leaders waste nothing, the rule is as before.
We drew 300 runs of the test's length from the logged turns. An honest leader was accused in 65 under the old rule, and in none under the new. With all times doubled it was 295 and 2.

**Test.** replica: `stalls_that_fall_on_all_leaders_accuse_none_and_hide_no_slow_one`. It failed without the fix. The test that showed the bug is unchanged.
With all its processes stopped at random for about 0.25 s, and running for 0.15 s in between, it failed in three runs of three before the fix, and in none of three after it. Milder stalls failed neither.

`updates_hidden_behind_a_forgery_…_though_an_honest_leader_is_benched` relied on its attackers to frame a leader within 20 s, which they no longer manage. It still plays that run, and now also one in which the same site is benched beforehand.

**What is left.** A leader on whom three stalls of a whole timeout fall, while most others have none, looks like a hostile one, and loses its turns for a minute. So a machine that stalls for seconds can still fail that test.

**Cost.** A hostile leader can waste three times what the median leader does without being accused. On those logged turns, accusing two that waste 270 ms a turn took 76 views in place of 54. The bound on an update's time does not depend on accusations. No format has changed.

**Tried against the fix.** In the simulator, two slow leaders also framed their followers, so that the median leader's waste would rise. They lost their turns after 10 s in place of 6 to 7 s, with or without 1% loss, and no update took over 0.5 s.
By reading, two hostile leaders can spend what two honest ones once wasted, but only once.
