# Bug 2216: a mirror refuses queries as its site's understudy takes over

**Open.** A model that wrote none of the code found it on real processes, in three takeovers of three. It is a remainder of [bug 781](bug-781-restart-of-a-needed-replica.md).

**How it shows.** The mirror refuses the queries of the first 0.07 to 0.2 s. The site refuses none, and its slowest reply takes 0.56 to 0.71 s, where 0.5 s is promised.

**Likely cause,** by reading. Only the site's own sockets hold queries during a takeover. The mirror's wait ends after 0.45 s, before it has a feed and a sublease from the new process. No fix has been tried, and no test shows it.
