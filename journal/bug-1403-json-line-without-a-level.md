# Bug 1403: a replica's fatal error had no level in a JSON log

**Found by** a model that checked a record of requests against the promises.

**How it showed.** With `SEPTET_LOG_FORMAT=json`, that line had no `timestamp`, `level` or `target`. A filter on the level missed it.

**Cause.** A replica prints its fatal error as text, and the warden wrapped such a line only in `fields`.

**Fix.** The warden adds the time, the target `stderr`, and the level `ERROR` for an error or else `WARN`. Its note on dropped lines gets the same.

**Test.** warden: `a_replicas_plain_line_becomes_a_whole_event` fails without the fix.
