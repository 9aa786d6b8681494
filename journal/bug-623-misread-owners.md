# Bug 623: an owners file that was cut or misread made `sync` delete names

**Found** by a model that tested real inputs.

**How it showed.** Held names were deleted for half a file, and for lines of `name, registrar`. `undelegated` on a second line was dropped.

**Cause.** Nothing checked the end of the file. A name could have any character, only its first line counted, and lines that matched nothing were not reported.

**Fix.** The owners file needs the same proof as the zone file. Names are letters, digits and hyphens unless escaped. The lines of one name add up. A line that fits nothing is listed, with status 1, and so is a registrar without a key, which used to stop the run. A bare `held` keeps the records that the cluster has, and lifts no other hold without `--release`.

**Tests.** `each_line_of_an_owners_file_is_used_or_reported`, and the test of bug 621. The reproducers were rerun with closing lines in their whole files.
