# Bug 778: previews, histories and the status can be forged on the path (open)

**Found by** a model that read the code and the manual.

**How it showed.** Only by reading, and with fake sites.

**Cause.** These replies are plain HTTP.

**Fix.** None was tried. A history could come with its proof under a seal, and the others under the sites' voting keys.

**Test.** `known_bug_778_a_history_that_nobody_has_signed_is_not_believed`.
