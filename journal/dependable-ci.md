# A test run that fails only for a reason

## The problem

Two submissions were refused, and not every failure could be explained. A review found five causes. No limit was to be widened, and nothing retried.

| Cause | Choice | Not chosen |
|---|---|---|
| Eight seeds were drawn afresh in each run. About 1 seed in 1,000 fails, so a run could fail for an old bug, and a second run hid it | They follow from a hash of the files in `crates/` and of `Cargo.lock` | Git's hash of the tree, which a copy without `.git` lacks, and which misses uncommitted edits. Fixed seeds alone, which try nothing new |
| Fixed seeds had to reach rare branches, which any change of timing moves | `expect_events` goes on through further seeds in a fixed order, checks them as strictly, and fails at a cap | Choosing new seeds after each change. A scripted scene for each of over 40 events, which is better, and was too much work |
| Fault tests returned early if they could not mount or were not root. The review counted nine, and there were over twenty. `./test` did not install btrfs-progs | `septet_testing::needs` fails with `CI=true`, and elsewhere names what is missing | Failing everywhere, which would force contributors to be root |
| The lab could hang at its end | [Bug H50](bug-h50-lab-hangs-as-it-ends-a-cluster.md) | A timeout in nextest, which would hide the cause |
| A failure left 25 lines of each log, and no sign of the machine's load | The harnesses copy whole logs. One process beside nextest times sleeps of 5 ms, and matches the late ones with each failed test | Keeping whole folders, which can hold gigabytes and mounts. A thread in each test's process, which would disturb the tests of confinement |

The tests of attacks on real processes already waited for deeds that only a leader can do. The one with `misdate` did not, and now does. The simulated slow leaders must now show a delayed proposal.

## What it does not solve

- A change to any crate draws other seeds, so a run can still meet an old bug. It then does so every time, and before the change is handed in.
- Keys, nonces, the edge values of a few arithmetic tests and the pauses of tests in real time are still random. Tests in real time cannot be replayed anyway.
- The sleeping process sees a paused machine, or one whose cores are all busy. It does not see one busy core: at a load of 110, mostly of low priority, it was 4 ms late at most.
  So the line also has the kernel's count of the time in which tasks waited for a core or a disk.

## Seeds that had failed

Of the three of bug H35, 982001183 with mirrors passes now, and is a fixed seed. Nothing was mended for it, so it may only have drifted.
The other two still fail, and each has a test named `known_bug_h35_...`. [Their causes](bug-h35-long-waits-after-faults.md) were traced later:

- With 983000986, updates wait 7 s after a long outage. Disks had failed at three of four sites, whose replicas come back one after another.
- With 983000891, an update waits 10 s beside a sound quorum. All clocks had been 26 hours behind for half a second, and one of four sites plays `false-time`. The honest chair draws complaints every 5 s.
  We first took this seed for mended, from one run of another build. After [a change of timing](timetable.md) it showed with 23 and 24 ms between the sites, and not with 22 or 25 to 28, so its test now tries sixteen delays.

## A lower limit that depended on luck

After [that change of timing](timetable.md), `nor_does_that_registrar_make_denials_wait` failed because no denial had waited, where it wants 1 to 30 in a thousand.
The run asks all sites together every 50 ms, and the serial rises about twice, with a fence of 25 ms. So only up to three rounds of queries wait, and a run can miss every fence.
Of seeds 1 to 32, two had no wait before the change and ten after it, and none had over 25 in a thousand. The test now runs seeds 1 to 4. Each must keep the upper limit, and one must show a wait.

## A copy of a running site's secrets

`a_volume_is_given_up_by_moving_its_files_and_an_older_copy_is_not_taken_for_that` failed once as it set its scene. Its `cp -a` had listed the file in which the replica prepares a secret, and the replica then renamed that.
The race was the test's. It now pauses the warden and the replica for the copy, and its steps and assertions are the same.
