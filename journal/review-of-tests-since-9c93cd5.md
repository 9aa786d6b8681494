# The tests that changed since 9c93cd50

A model that wrote none of the product's code read the changes to tests, to the simulator and to `./test`, and asked of each whether its successor is as strict.
It read them, and did not run them against planted faults. For the split of the replica, a script compared each test's assertions, constants and operators before and after,
and only the tests in which those differ were read. The shared helpers of those unit tests were not read.

## Objections

| Change | Objection | Outcome |
|---|---|---|
| Both `known_bug_366_` tests gave way to `a_second_founding_begins_above_any_serial_that_is_named` | The successor is handed the serial. Dealers that missed the first founding, and name nothing, still let it fall. | The first test is back, with a row in the limits. |
| The simulator's check of serials excepts a marked denial while more than f sites are absent | A site that had just restarted counted itself as absent, and a wrong clock or a slow disk counted too. No planted bug showed that this clause can fire. | Both are mended: only a site that may be mute counts, and `EagerSoa` is planted. |

## As strict as before, or as the new promise

| Change | Why |
|---|---|
| The same check, for matching | An excepted serial binds once two sites have given it, where the promise needs only three. One that a single site has given no longer binds the others. `septet-check` still holds them to it. |
| `Genuine` takes an older SOA in a marked denial | It must still validate, and the check of serials judges when it may be given. |
| Seven `known_bug_176_` tests are ordinary tests | Six first give the zone seven serials, which is an easier case. The young zone stays as a `known_bug_176_` test. One now requires an SOA of every site. |
| `assert_shows_no_serial`, `serves_without_serial` | They allow only a marked SOA whose serial is the site's own modulo n. A query for the SOA must still fail. |
| The simulator requires service of three confirmed disks, or of any four | It is looser, exactly as the promise is since bug 372. |
| `forks.rs` and `estates.rs` take the witness away before a restore | They test what they tested before: a restore that nothing on the site reveals. |
| `three_survivors_renew_…` | The same two refusals to deal, later in the scene, and a refusal to propose as well. |
| `known_bug_127_a_survivor_believes_a_lost_history`, `a_testimony_that_is_dated_ahead_…` | Their successors in `outage::stale::tests` have the same cases with real histories, and the first must now pass. |
| `a_survivor_believes_no_later_seal_…` | It forges on the port that is now asked, and forges a seal that would darken the site. |
| `signatures_expire_by_the_highest_genuine_seal_…`, split in two | The forged seal is in `the_highest_genuine_seal_that_a_peer_has_shown_is_noted`, and the expiry in the test of the old name. Both go through the same value. |
| `only_the_offers_of_f_plus_one_sites_…` asserts `is_catching_up` | That is the condition from which the vote gate derives the old assertion. |
| `a_whole_history_is_pinned` runs at level 6 | Its digest is unchanged. Nothing pins level 7, which may change until the release. |
| Test helpers call `import_with_flaw` | They keep the zones that an earlier release could have imported. |
| `check_leaves` allows hosts that are not listed | Only below a name of the registry's, and only those that were there when it lost its records. |
| An export with records only appended is taken, and two SVCB rows have invalid values | Both inputs are valid now. Each row still tests a refusal. |
| `suspend nobody` has `--unchecked`, and `approvers_see_…` first adds addresses | The assertions are the same. |
| `./test` uses nextest | The two filters are each other's negation. Doc tests, models and lints still run and set the exit status. |
| Some cluster tests get two cores in place of four | Their limits are unchanged. |
| `sources_that_drip_…` and others send the new greeting | Nothing else in them changed. |
| `a_lost_disk_is_a_fault_…` loses the witness with the disk | The assertions are the same, and the scene needs the number to be used again. |
| `under_two_percent_of_lookups_fail_…` | It is new. Its limit was raised from none to 2% before it landed, which is the target that was set for bug 120. |
