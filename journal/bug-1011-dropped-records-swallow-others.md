# Bug 1011: bug 1001 remains for records that are dropped (open)

**Found by** a model that tested the fixes of `sync` and of orders.

**How it showed.** A DNSKEY, NSEC or NSEC3PARAM without its newline swallowed the next line, and `sync` deleted that name with status 0. Stray brackets in two hidden TXT records cost the 30 names between them.

**Cause.** Another signer's records are dropped unread, and a hidden TXT may have any text.

**Fix.** None was tried. Reading those to their end would mend the first case, at the cost of parsing every signature.

**Test.** `known_bug_1011_a_dropped_record_without_its_newline_swallows_no_name`.
