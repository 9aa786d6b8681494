# Bug 285: status could show a skew that was a whole unit too small

**How it showed.** `a_site_with_a_wrong_clock_counts_as_a_fault_and_goes_on_answering` failed once in five rounds in which eleven tests of dates shared three cores. For a clock that was 365 days behind, status showed `-364d 23h`.

**The cause.** A site reads its clock a moment after status has read its own, and a second can end between the two. The skew was then rounded down to whole hours.

**The fix.** A skew is rounded to the nearest unit that is shown. The test that failed is unchanged.

**The test.** `a_skew_is_rounded_to_the_nearest_unit_that_is_shown` was seen to fail without the fix.

**Another failure under that load.** In one of those rounds, `the_apex_is_valid_from_the_first_seal_…` got SERVFAIL from a site that could not tell whether its data was current. Its reply took 343 ms, and some sixty processes shared the three cores.
That looks like the refusals of [bug 70](bug-70-dark-under-overload.md), but the site's log was not kept. The test is unchanged.

**An attempt to break it,** by reading only, found nothing. A skew that is rounded up across the boundary between two units is shown in the larger one.
