# Bug 1011: bug 1001 remained for records that are dropped

**Found by** a model that tested the fixes of `sync` and of orders.

**How it showed.** A DNSKEY, NSEC or NSEC3PARAM without its newline swallowed the next line, and `sync` deleted that name with status 0. Stray brackets in two hidden TXT records cost the 30 names between them.

**Cause.** Another signer's records are dropped unread, and a hidden TXT may have any text.

**Fix.** One check comes before the reader decides what to do with an entry: its unquoted data may not hold the type of a delegation's record with data for it, or a directive. Otherwise `sync` sends nothing, and the import refuses the file.

Reading dropped records to their end would not have been enough. `bb NS host` is valid Base64, and a TXT that is kept, such as one at the apex, swallowed names too.

A line that is joined to a comment is part of that comment. Nothing tells it from a record that someone has commented out.

**Cost.** An unquoted text such as `TXT see NS records` needs quotes now (S1).

**Test.** `no_entry_hides_the_line_after_it`.
