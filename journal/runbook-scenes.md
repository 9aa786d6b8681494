# Every serial, and scenes from the runbooks

At 9c93cd50 the [check](the-check-in-full.md) passed on every new seed, while scripts that followed the runbooks found four wrong answers (bugs 370 to 373).
Each came from sites that returned at some step. The judge also skipped marked answers and the SOA of a denial, so it could not have judged [older SOAs](older-soas.md).
Both changes here were made from the documents, by a model that wrote none of the product's code.

## Serials

Every serial that a stock client can see now counts, and the recorder also asks for a missing name without EDNS, whose denial cannot be marked.
One honest site's serial is held to all that any honest site has shown, which is more than matching needs. The exception for a marked denial goes by the list of faults, and not by what the site says.
A marked proof was left out, since it is documented as possibly stale and only a guard reads it. [That has changed](stricter-check.md). The guard's own answers have no exception.
With this judge, 9c93cd50 broke no check of serials under the usual faults (5005, 5006).

## Scenes

- **One history for all clusters.** The recorder asks the successors' addresses from the start, so a serial or an update is followed from one cluster into the next.
- **Cuts by group id.** The lab's partitions are proxies inside `septet-lab up`, which the runbooks' commands do not pass through. Here each site has a group id, and nftables drops its calls.
  This kernel has no netem, so scenes have no delay. A higher `--updates` is then the way to leave a version unsealed.
- **A site that is left over has 2 s.** Nothing waits for it, so it can only learn afterwards. Judged again with `--news-ms 0`, six passing runs (5040 to 5043, 5045, 5046) had 18 stale answers, all in one run, and 44 older serials, in three.

What was wrong in the check itself, and was changed after a run had failed for it. No second reader has reviewed these changes.

| Run | Wrong guess | Change |
|---|---|---|
| 5008 | SIGSTOP makes a machine absent. Its kernel still accepts calls, so `rescue withdraw` rightly refused. | A paused site's ports are silent too. |
| 5015 | One serial has one hash of the zone. A rescue renews the signatures under the estate's serial. | In a scene, marked proofs are compared by height. Names are still compared by serial. |
| 5068, 5069 | A site that runs is not absent. One of another release is, and a restored one can be. | The list of faults says so. In 5069 the logs show that for one restored site, and were not conclusive for the others. |

## What the runs found

| Runs | What | Since |
|---|---|---|
| 5001 to 5004, 5007, 5009 | At 9c93cd50 the scenes show bugs 370, 371, 372, 373, 366 and 380. Survivors were then stopped before they withdrew, as that runbook said. | Fixed, 373 with witnesses. |
| 5013, 5015 | Bug 371 also strikes the sites of an abandoned founding, and beside new sites at the survivors' ports. | Fixed. |
| 5029 | Three rebooted sites without witnesses refused beside four restored ones, although all seven ran. 9c93cd50 served. | Fixed. They still refuse while only one to three of the restored sites are back. |
| 5044 | Four restored sites without witnesses served the survivors' sealed version, which lacked an update that was saved and not sealed. | Fixed as bug 427. The moment of the loss decides whether a run meets this case. Six runs at ce5b4e1e passed, and in four of them the restored sites refused all. |
| 5022 | Two restored sites without witnesses, beside two that had been off, give stale answers. | [A limit](../docs/witness.md#what-it-changes). |
| 5061, 5069 | Denials have no SOA once four lost sites have returned during a rescue, and while seven sites run without a quorum. | The first did not show after the fix of bug 428 (5086). The second is documented. |
| 5034, 5064 | Beside two hostile sites, answers were marked 5 to 7 s after an outage had ended, where 5 s are allowed. The recorder itself stood still for up to 0.3 and 1 s. | Not diagnosed. It resembles [bug 124](bug-124-late-answers-when-an-outage-ends.md). |
| 5006 | At 9c93cd50, 18 late answers after failed writes, while the recorder stood still for up to 1.2 s. | Not diagnosed. |
| 5090 | One answer was 18 ms late, 3 s after an outage had ended. | Not diagnosed. |
| 5091 | Twelve refusals, 2 to 3 s after four disks had filled, of names that no update under way explains. | [Bug 434](bug-434-denials-on-a-full-disk.md). |
| 5092 | **The last run failed a check of safety.** Five sites had been paused for 27 s. From 5.1 s after they woke, where 5 s are allowed, five marked denials still had an older SOA, while updates were being saved again. No three agreed, and no name was stale. There were also 88 marks and 11 gaps. The logs show that links were still silent then. | [Two causes were found](slow-links-after-a-pause.md). Runs 5034 and 5090 also failed just after long pauses. It was not compared with 9c93cd50. |
| 5065 | The map was judged by the limits for 25 ms, so only its safety counts. | |

`stampede`, of [the other check](../experiments/promise-check/README.md), needs ten cores, and kept these six 95% busy. It found no wrong answer or verdict.
At 9c93cd50, 41% of 92,419 attempts were late, and at 0682f383, 68% of 115,243 (seed 5070). Both lost, delayed and refused some queries.

## Every run

All ran on six cores, two or three at a time unless the table says "alone", while builds and tests kept the machine's other cores and its disk busy.
So only the runs that were alone say much about time. The whole test suite ran beside the last. Scenes keep the sites on a tmpfs. Three runs that were started on a wrong build were ended after some seconds, and are not listed.

| Commit | Seed | Options | Saved | Violations |
|---|--:|---|--:|---|
| 9c93cd50 | 5001 | `--scene rescue --absence lost --after first-withdrawal --count 4` | 624 | stale 1,661 |
| 9c93cd50 | 5003 | `--scene restore --absence lost --after outage --count 1` | 969 | stale 952 |
| 9c93cd50 | 5002 | `--scene rescue --absence cut-off --after serve --count 3 --guard` | 824 | stale 915; dark 1 |
| 9c93cd50 | 5004 | `--scene restore --absence paused --after outage --count 3` | 4,955 | other safety 8,908; stale 110,588; lost 585; matching serial fell 680; older serial 3,682; no evidence 1 |
| 9c93cd50 | 5005 | `--guard -- --refresh 40s --delay-ms 25` | 5,142 | none |
| 9c93cd50 | 5006 | `--guard --disasters` | 6,645 | late answers 18 |
| 9c93cd50 | 5007 | `--scene second-founding --absence lost --after serve` | 896 | other safety 4,596; stale 56,017; lost 1,316 |
| 9c93cd50 | 5009 | `--scene rescue --absence restored --after settle --count 4` | 849 | stale 10,269 |
| 9c93cd50 | 5010 | `--scene reboot --absence paused --after start` | 1,098 | none |
| 9c93cd50 | 5008 | `--scene rescue-in-place --absence paused --after serve` | 117 | lost 117; dark 1; no evidence 2 |
| 90836b4b | 5012 | `--scene upgrade --old-binaries OLD --guard --absence lost --after start-four` | 1,480 | none |
| 90836b4b | 5011 | `--scene second-founding --absence lost --after deal --count 1` | 759 | none |
| 90836b4b | 5014 | `--scene upgrade --old-binaries OLD --guard --absence paused --after raise-level` | 1,926 | none |
| 90836b4b | 5015 | `--scene rescue-in-place --absence paused --after serve` | 878 | other safety 4; stale 17,599; matching serial fell 3,167; older serial 6,220; dark 1 |
| 90836b4b | 5013 | `--scene second-founding --absence paused --after serve --count 1` | 911 | stale 8,572 |
| 90836b4b | 5016 | `--scene upgrade --old-binaries OLD --guard --absence restored --after stop-four` | 1,630 | none |
| 0ad5ba0f | 5021 | `--scene restore --absence lost --after outage --count 3 --witnesses` | 819 | none |
| 0ad5ba0f | 5022 | `--scene restore --absence paused --after outage --count 2` | 846 | stale 1,810 |
| 0ad5ba0f | 5020 | `--scene restore --absence lost --after outage --count 1` | 974 | none |
| 0ad5ba0f | 5023 | `--scene restore --absence cut-off --after outage --count 2 --witnesses --guard` | 999 | none |
| 0ad5ba0f | 5024 | `--scene reboot --absence lost --after outage --witnesses` | 830 | none |
| 0ad5ba0f | 5025 | `--scene reboot --absence paused --after outage` | 877 | none |
| 0ad5ba0f | 5026 | `--scene restore --count 5 --witnesses` | 635 | none |
| 0ad5ba0f | 5027 | `--scene restore --count 7 --witnesses` | 666 | none |
| 0ad5ba0f | 5028 | `--scene restore --absence paused --after start --count 4 --witnesses` | 703 | none |
| 0ad5ba0f | 5030 | `--scene restore --absence cut-off --after restore --count 3` | 1,028 | none |
| 0ad5ba0f | 5029 | `--scene reboot --absence restored --after start` | 651 | dark 1 |
| 0ad5ba0f | 5031 | `--scene upgrade --old-binaries OLD --guard --absence cut-off --after start-all --witnesses` | 1,311 | none |
| 9c93cd50 | 5029 | `--scene reboot --absence restored --after start`, alone | 718 | none |
| 0ad5ba0f | 5032 | `--guard --disasters`, alone | 6,147 | none |
| 0ad5ba0f | 5033 | `--guard -- --refresh 40s --delay-ms 25`, alone | 5,771 | none |
| 0ad5ba0f | 5034 | `--guard --hostile 6=replay,false-ack --hostile 7=withhold,slow-fence -- --refresh 40s`, alone | 5,457 | marks 46 |
| febcda80 | 5040 | `--scene rescue --absence lost --after first-withdrawal --count 4 --guard` | 654 | none |
| febcda80 | 5042 | `--scene rescue-in-place --absence paused --after serve --count 4` | 595 | none |
| febcda80 | 5041 | `--scene rescue --absence cut-off --after serve --count 3 --guard` | 533 | none |
| febcda80 | 5043 | `--scene second-founding --absence lost --after serve --count 1 --witnesses` | 790 | none |
| febcda80 | 5045 | `--scene rescue --absence paused --after second-withdrawal --count 4 --witnesses` | 606 | none |
| febcda80 | 5044 | `--scene rescue --absence restored --after settle --count 4` | 680 | stale 2,023; older serial 1,476 |
| febcda80 | 5046 | `--scene rescue --absence lost --after erase --count 3 --witnesses` | 813 | none |
| febcda80 | 5048 | `--scene rescue --absence restored --after first-withdrawal --count 4` | 675 | none |
| febcda80 | 5029 | `--scene reboot --absence restored --after start` | 675 | none |
| febcda80 | 5047 | `--scene rescue --absence paused --after last-withdrawal` | 606 | none |
| febcda80 | 5049 | `--scene rescue --absence lost --after renew --count 4 --guard` | 601 | none |
| febcda80 | 5050 | `--scene rescue --absence cut-off --after join --witnesses` | 876 | none |
| 73e10dcc | 5061 | `--scene rescue --absence lost --after settle --count 4 --guard --updates 100 --questions 50` | 652 | none |
| 73e10dcc | 5062 | `--scene rescue --absence cut-off --after first-withdrawal --count 4 --guard --updates 100 --questions 50` | 1,025 | none |
| 73e10dcc | 5063 | `--scene reboot --guard --updates 100 --questions 50 --witnesses` | 1,492 | none |
| 73e10dcc | 5060 | `--guard -- --refresh 40s --delay-ms 25` | 5,306 | none |
| 73e10dcc | 5065 | `--guard --timing-advisory --kinds split,outage,kill-all,isolate --passes 2 -- --refresh 40s --delays deploy/world.csv` | 2,256 | late updates 154; late answers 5,218; long waits 934; marks 10 |
| 73e10dcc | 5064 | `--guard --hostile 6=replay,false-ack --hostile 7=withhold,slow-fence -- --refresh 40s` | 4,345 | marks 12 |
| 73e10dcc | 5066 | `--scene rescue --absence restored --after last-withdrawal --count 4 --updates 200 --questions 50` | 1,871 | none |
| 73e10dcc | 5067 | `--scene rescue --absence restored --after last-withdrawal --count 4 --updates 200 --questions 50 --witnesses` | 2,156 | none |
| 73e10dcc | 5068 | `--scene upgrade --old-binaries OLD --guard --absence lost --after start-four --updates 200 --questions 50` | 4,259 | stale 122; older serial 244 |
| 73e10dcc | 5069 | `--scene reboot --absence restored --after start --updates 200 --questions 50` | 1,972 | stale 11; older serial 11 |
| 0682f383 | 5068 | `--scene upgrade --old-binaries OLD --guard --absence lost --after start-four --updates 200 --questions 50` | 3,963 | none |
| 0682f383 | 5069 | `--scene reboot --absence restored --after start --updates 200 --questions 50` | 1,814 | none |
| 0682f383 | 5071 | `--scene second-founding --absence restored --after join --updates 200 --questions 50` | 2,625 | none |
| 0682f383 | 5073 | `--scene restore --count 1 --absence cut-off --after outage --updates 200 --questions 50 --guard` | 1,910 | none |
| 0682f383 | 5072 | `--scene second-founding --absence cut-off --after renew --updates 100 --questions 50 --guard` | 834 | none |
| 0682f383 | 5074 | `--scene rescue-in-place --absence lost --after deal --count 4 --updates 200 --questions 50 --witnesses` | 1,144 | none |
| 0682f383 | 5075 | `--scene rescue --absence lost --after second-withdrawal --count 4 --updates 200 --questions 50` | 1,590 | none |
| ce5b4e1e | 5044 | `--scene rescue --absence restored --after settle --count 4` | 531 | none |
| ce5b4e1e | 5080 | `--scene rescue --absence restored --after settle --count 4 --updates 100` | 761 | none |
| ce5b4e1e | 5081 | `--scene rescue --absence restored --after last-withdrawal --count 4 --updates 100` | 720 | none |
| ce5b4e1e | 5083 | `--scene rescue --absence restored --after last-withdrawal --count 4 --updates 100` | 725 | none |
| ce5b4e1e | 5084 | `--scene rescue --absence restored --after settle --count 4 --updates 100` | 604 | none |
| ce5b4e1e | 5082 | `--scene rescue --absence restored --after second-withdrawal --count 4 --updates 100` | 907 | none |
| ce5b4e1e | 5090 | `--guard --hostile 6=bad-shares,torsion --hostile 7=one-position,uncommitted -- --refresh 40s --delay-ms 25`, alone | 4,211 | late answers 1 |
| ce5b4e1e | 5091 | `--guard --disasters`, alone | 6,483 | other safety 12 |
| 3fd3900b | 5087 | `--scene restore --count 3 --after outage --witnesses --guard` | 725 | none |
| 3fd3900b | 5085 | `--scene upgrade --old-binaries OLD --guard --updates 100 --witnesses` | 2,133 | none |
| 3fd3900b | 5086 | `--scene rescue --absence lost --after settle --count 4 --guard --updates 100` | 511 | none |
| 3fd3900b | 5076 | `--scene restore --count 1 --after outage` | 798 | none |
| 3fd3900b | 5088 | `--scene second-founding --absence lost --after erase --witnesses` | 772 | none |
| 3fd3900b | 5089 | `--scene reboot --after outage` | 693 | none |
| 3fd3900b | 5078 | `--scene rescue --absence paused --after first-withdrawal --count 4` | 646 | none |
| 3fd3900b | 5079 | `--scene rescue --absence lost --after deal --count 3 --witnesses` | 611 | none |
| 3fd3900b | 5077 | `--scene rescue-in-place --absence lost --after join --guard` | 715 | none |
| 7eed6bd1 | 5092 | `--guard -- --refresh 40s --delay-ms 25`, alone | 5,475 | stale 5; older serial 5; late answers 11; marks 88 |
