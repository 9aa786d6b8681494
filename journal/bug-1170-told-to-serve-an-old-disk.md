# Bug 1170: `serve_stale` let a restored site answer once it had withdrawn

**Found by** a model that tested the fixes of the rescue.

**How it showed.** The site denied saved names before anyone had settled, and backed others that lagged.

**Cause.** The fix of 1123 made an exception for that setting, which a replica does not make.

**Fix.** The exception is gone.

**Test.** `a_restored_site_neither_answers_nor_backs_another_until_it_has_settled`.
