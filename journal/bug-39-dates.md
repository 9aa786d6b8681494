# Bug 39: untruths about dates and keys

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| With clocks at +7 s, 0 and -7 s, status promised two more faults, and one stopped all updates (`skew-status.py`) | Each clock was compared with the median alone | Status counts the fewest failures that leave no leader for whose date five sites vote | `clocks_that_are_each_near_the_median_and_far_from_each_other_leave_fewer_faults_to_spare` |
| Status said OK of sites that signed with another key than the cluster file's (`status-other-key.py`) | Seals that did not verify were passed over | It is critical if three sites report another key | `sites_that_sign_with_another_key_than_the_files_are_critical_and_two_liars_cannot_feign_it` |
| After an outage a site blamed its sound clock for a second | Blocks that came late were taken for new | A clock that five sites share is not blamed | `a_clock_that_a_quorum_shares_is_not_blamed_for_blocks_that_come_late` |
| While the date awaited confirmation, a valid update was told that it "must expire within a day" | The text did not say from which date | It names the log's date | None |

The third test failed without its fix. The first two were not run without theirs, but their scripts showed both bugs. Both scripts now find status truthful. The third case was not repeated on real processes.

Status also says when the log's date has jumped against the uptimes, from the new field `date_jump_ms` of each site's report. There is no other cost.

## An attempt to break it

An independent reviewer read the last two fixes. Each site reports its date four times a second, also in an outage, and blocks are finalized only while five sites take part. So a sound clock is no longer blamed,
unless some of those five lie about their dates or their reports are late. Two liars cannot hide a wrong clock. The words "must expire within a day" are gone from the code and the documents. Neither case was repeated on real processes.
