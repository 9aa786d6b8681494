# Bug 1404: root's run of a mirror left files that its service could not open

**Found by** a model that checked a record of requests against the promises.

**How it showed.** Root ran `mirror run` once in the service's folder. The service could then not open `mirror.log`, and logged only to standard error.

**Cause.** Only `site run` checked who owns its folder.

**Fix.** Both commands share that check. To write as the owner was not tried: every write would need it, also the log's rotation on another thread.

**Test.** septet: `a_mirror_does_not_run_in_another_users_folder` fails without the fix.

**Cost.** Whoever has always run a mirror in another user's folder must change the user or the owner. The changelog says so.
