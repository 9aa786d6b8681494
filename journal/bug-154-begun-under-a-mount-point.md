# Bug 154: a candidate was begun under a mount point

**How it showed.** `nothing_is_begun_under_the_volume_of_a_whole_site` failed once on busy cores: `secrets/` had been made in the empty folder under the site's volume. No data was lost.

**Cause.** The warden looks at its folders, and then at its processes. If the volume went and the replica died in between, it found the secrets missing, took the incarnation for unfit, and made a candidate's folders.

**Fix.** It looks again before it starts any process, and starts none if a folder has changed. A volume can still go during the few calls that make the folders, and such a candidate gets no ticket.

**Test.** septet: `nothing_is_begun_under_a_volume_that_goes_just_after_the_warden_has_looked` holds the warden between its two looks, and was seen to fail without the fix.

**Cost.** Three more system calls for each start.
