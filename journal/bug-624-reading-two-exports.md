# Bug 624: the files of two exports were read as one backup

**Found** by a model that tested the operator's daily tools.

**How it showed.** An undo deleted a held name and gave names to wrong owners. The import lost a hold.

**Cause.** `sync` never compared the files, and the import only counted names.

**Fix.** Both refuse a pair whose version lines differ. Exports of release 0.1.0 have none, so there each name must be delegated in the zone file just if its owners line says so. Two such exports that differ only in owners, locks or records still cannot be told apart.
The seal's root does cover the owners, but only together with the root of the books, which neither file has. So no check exists, and refusing all such pairs would lose every backup of 0.1.0.

**Tests.** `the_files_of_two_exports_are_refused`. One reproducer killed an export at a file that it no longer opens, and was rerun with the old owners file copied back.
