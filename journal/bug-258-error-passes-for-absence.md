# Bug 258: a survivor took a note that it could not read for absent

**How it showed.** In an attack on [the fix of bug 178](bug-178-survivor-beside-its-successor.md), on real processes. A link to itself stood for a file whose inode gives an I/O error.

- With `warden/withdrawn`, a site that had testified ran a replica again. Its votes could save updates that the rescue lacks.
- With `rescue/succeeded`, a survivor answered again beside the cluster that has replaced it.
- With `rescue/used.json`, a survivor forgot what it had signed or dealt, and settled an estate unchecked.

**Cause.** `Path::exists` is false for every error.

**Fix.** An error fails the command, and makes the server refuse. The mark of a [volume](../docs/deploy.md) is read in the same way, which has no test.

**Tests.** lab: `a_site_that_cannot_tell_whether_it_has_withdrawn_runs_no_replica`, `a_survivor_that_cannot_tell_whether_a_new_cluster_serves_refuses` and `a_survivor_that_cannot_tell_what_it_has_signed_settles_no_estate`.
They are the cases that first showed it, and all were seen to fail without the fix.

**Cost.** A site that gets an error for `warden/withdrawn` does not start, even if it never withdrew.

**Left as they are.** `warden/forked` is read in the old way, since the seals protect a history without it. So are `zone.key`, `roster.sealed` and the last good settings, for which no harm was found by reading.

**Tried against the fix,** by reading the other uses of `Path::exists` in the warden and the commands, and running one. That one is [bug 263](bug-263-join-after-a-read-error.md).
