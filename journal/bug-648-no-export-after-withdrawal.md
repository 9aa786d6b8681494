# Bug 648: no command reads the zone out of sites that have withdrawn (open)

**Found by** a model that tested the runbooks.

**How it shows.** The last survivor serves the saved names, but `septet export` gets 404 there. A withdrawal cannot be undone, so take an export before a rescue.

**Cause.** A withdrawn site's HTTP port has only `/status`, `/metrics` and `/healthz`.

**A fix that has not been tried.** Serve `/zone` there, from the version that the site holds, to the addresses in `export_to`. The export would have status 2.

**Test.** `known_bug_648_a_withdrawn_site_gives_an_export`.
