# Bug 48: one false step cost 1.2 GB, and two registrars made steps that no peer served

**How it showed.** A hostile source sent 660,000 changes with keys that nearly collide. The replica took 1.2 GB, and held up its pipeline for 2 s, before
it found the step false (`step-bomb.py`). Also, two updates can make a step of 9 MB, which a candidate cannot get, so that its handover is late (`large-steps.py`).

**Cause.** The pipeline applied whatever a source sent, up to 16 MB. Checking the seal first is no cure, since a genuine seal can be put on
any changes. A false chunk of a transfer could cost as much. As for the large steps, a new name rewrites the whole leaf before it, and a step holds whole leaves.

**Fix.** Steps are applied and checked on the follower's thread, and the pipeline gets only the results. A step of more than 65,536 changes is not
tried, and its version is fetched instead. A chunk that is larger than any source cuts it is refused before it is decoded.

**Test.** `a_false_step_never_reaches_the_pipeline_and_a_huge_one_is_not_even_tried`, in `replica/src/sync/tests.rs`. It failed with the limit taken out.
`step-bomb.py` waits for the source to be named as a liar, which a step that is not tried no longer causes, and so finds no scene. After its ten false steps the
replica's peak was 264 MB, where one had taken it to 1,250 MB.

**Large steps.** A source now hands out a step of up to 14 MB, which is what fits into a reply. No limit covers all, so a replica also fetches the changed entries at once when f + 1 sites lack its step. It used to wait 1.25 s first,
and then fetch them all the same. `a_step_of_9_mb_is_handed_out` and `a_follower_fetches_the_version_at_once_when_f_plus_one_sites_lack_its_step` failed without these. `large-steps.py` needs quiet cores, and was not run again.

**Cost.** A false step can still have a tenth as many changes, once in 10 s for each hostile site, and the other sources wait meanwhile. Beyond 14 MB, queries at a handover wait for a transfer of the entries that have changed.

## An attempt to break it

A second model read the check of steps for a hostile source, and ran nothing new. A source can send 16 MB of steps that do not apply, or pad a genuine one, and is not made to rest for that. It costs only their decoding, on the follower's thread and once for each poll. Nothing broke.
