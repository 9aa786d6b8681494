# Bug 1777: a slow leader keeps its turns for over 20 s

**Fixed.** No promise was broken in the runs that showed it.

**How it showed.** `slow_leaders_lose_their_turns_at_the_default_timeouts` plays seed 1, with two hostile leaders that delay their blocks until 15 ms before the timeouts. It expects both to be benched within 20 s.
That run, and the same with `--clock peers`, passed or failed with changes that have nothing to do with leaders.

**Cause.** A view in which no update was known to wait cost only what it took beyond the *idle* wait of 100 ms. But in a busy cluster a leader may wait only for the pace of 25 ms, and the timeouts count from that.
The test's three registrars keep the cluster busy, and yet leave many views without an update. So the rule was wrong in two ways:

- A slow view of 140 ms without an update cost 40 ms, less than an honest view with one.
- An honest view cost either nothing or about 50 ms. That pulls the median down, so ordinary views can count as waste, and three times the common waste is forgiven all, the slow leaders too.

**The fix.** A view costs at least what it took beyond the wait that its own timer allowed. An honest view now costs 25 to 60 ms, with or without updates, and a slow one about 115 ms.
No tolerance or limit changed. Sites that are 88 ms or more apart have one wait for both cases, so nothing changes for them.
The leader of a cluster's first view is also [no longer charged a year](pacemaker.md#a-bug-that-the-move-found). We did not measure the two changes apart.

**Measured.** The table has the simulated second at which each of the two leaders was benched. The attack begins after about 1 s and lasts for 20 s. A dash means never.

    septet-lab sim --seed 1 --clock shared --hostile 6=slow-leader --hostile 7=slow-leader \
        --log septet=info,septet_protocol::pacemaker::reputation=trace

| Seed | Clock | Before (`a0682017`) | After |
|--:|---|--:|--:|
| 1 | shared | 19.9, - | 6.4, 10.5 |
| 1 | peers | 14.8, 21.1 | 9.3, 13.1 |
| 2 | shared | 12.6, - | 8.7, 11.9 |
| 2 | peers | 11.6, - | 6.5, 13.4 |
| 3 | shared | 13.3, 19.5 | 7.1, 10.5 |
| 3 | peers | 13.3, 20.0 | 8.5, 10.6 |
| 4 | shared | 15.4, - | 6.6, 14.9 |
| 4 | peers | 11.7, - | 11.3, 14.8 |

Site 7 takes longer because its attack delays only about half of its blocks. Each that it does delay adds about 70 ms to a debt whose limit is 540 ms.
When the load begins, the median is still that of an idle cluster, and all leaders gain a credit of 100 to 200 ms. That is two or three slow turns, and we left it.

**Wrong guesses.** We suspected the clock, the cliff at the tolerance, and the clearing of accusations when the first leader is benched. None needed a change: the voters keep their debts, and accuse again in their next blocks.

**Tests.** The two runs above with seed 1, with their timing and limits unchanged, and `a_light_load_hides_no_slow_leader`.
