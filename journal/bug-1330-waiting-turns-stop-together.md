# Bug 1330: with `stop_first`, the turns that had waited stopped together

**Found by** a model that tested the fix of [bug 1202](bug-1202-stop-first-takes-a-needed-vote.md), which had brought [bug 612](bug-612-sites-stop-together.md) back. No release has it.

**How it showed.** When two sites returned, five wardens saw a spare vote at once, and no site answered for 1.7 s.

**Cause.** The stop had asked the scout, but had not [taken its turn](bug-173-refusal-as-a-held-up-replica-restarts.md#taking-turns) as every other departure does.

**Fix.** It now does.

**Test.** `without_memory_for_two_turns_that_have_waited_take_only_the_spare_votes`.

**Cost.** A routine recovery begins 3 to 12 s later.
