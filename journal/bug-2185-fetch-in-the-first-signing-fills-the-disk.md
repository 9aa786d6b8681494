# Bug 2185: a site that fetches the zone during the first signing can fill its disk once

**Open.** We found it when we played the second trigger of [bug 2004](bug-2004-emptied-site-fetches-twice.md) again, after that fix. It was seen in one run of one.

**How it showed.** Four sites had 2 million names, and disks of 1.62 times the state. One was emptied at 30% of the first signing. Only its candidate fetched the zone, and then followed the signing.
At 81% its disk was full, with 139 MB of segments, an image of 108 MB and 176 MB of journal. The other sites had over 140 MB free then.
The warden deleted that candidate, and the next one served 4 s after the other sites.

**Cause.** It is not known. A site that was only restarted keeps an image of about 5 MB, so the fetched segments are probably not replaced as the signing goes on.

**Test.** None.
