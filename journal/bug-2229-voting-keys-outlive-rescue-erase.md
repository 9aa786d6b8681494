# Bug 2229: a running survivor kept its voting keys after `rescue erase`

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** 20 s after the erasure, the memory of `site run` had all of the site's voting keys. It had no share.

**Cause.** The server reads them once, before it is confined, and nothing dropped them.

**Fix.** It drops them when it finds a successor's seal in its folder, which `rescue erase` stores. Such a site refuses all queries anyway.

**Test.** `three_survivors_renew_the_signatures_and_found_the_cluster_again` searches a survivor's memory before and after the erasure, if it runs as root.
