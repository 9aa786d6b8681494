# H25: in an outage, a guard's marked denial shows an old serial

**Open.** Found by a model that wrote none of the code. With two sites dead and a cut link between two others, 29 of 29 marked denials of a `fresh` guard had an SOA whose serial lacked saved updates. The denials themselves were right.

**Cause.** The sites doubt their serial then, and the guard shows the newest SOA that it has passed on ([older SOAs](older-soas.md#the-guard)).

| Option | Why not |
|---|---|
| Show the present SOA | No side of a split can always know it. [Bug 176](bug-176-denials-without-soa.md#why-three-sites-cannot) has the proof, and an attempt that was undone |
| Show the SOA of the proof | It is newer, but may still lack a saved update, and it raises the guard's floor on the word of sites that are in doubt |
| Leave the SOA out | The guard did that, and it was bug 176: BIND then resolves nothing below any unsigned delegation, and PowerDNS Recursor takes no denial. That is worse than an old serial in a marked answer |
| Leave it out unless the query has DO | Resolvers set DO, so it would hide the bug only from tools |

None was built this time. A query for the SOA itself gets SERVFAIL in that state, so no secondary is misled.

**Test.** client: `known_bug_176_a_denial_in_doubt_shows_no_old_serial`.
