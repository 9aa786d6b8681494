# Bug 1123: restored sites denied saved names once they had withdrawn

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** Sites that their witnesses had found out withdrew with `--old-disk`, and then answered from their old zone. Nobody had accepted a loss.

**Cause.** The server of a withdrawn site did not read what its own testimony said of its disk.

**Fix.** A disk that is old or damaged answers nothing, and backs nobody, until it has settled an estate. Bug 1172 extends that to every disk that is not confirmed.

**Test.** `a_restored_site_neither_answers_nor_backs_another_until_it_has_settled`.

Six tests of estates expected such a denial, from sites that had lost only `data/` and so knew of it. Their sites are now restored whole.
