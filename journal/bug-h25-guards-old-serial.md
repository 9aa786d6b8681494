# H25: in an outage, a guard's marked denial shows an old serial

**Narrowed, and open.** Found by a model that wrote none of the code. With two sites dead and a cut link between two others, 29 of 29 marked denials of a `fresh` guard had an SOA whose serial lacked saved updates. The denials themselves were right.

**Cause.** The sites doubt their serial then, and the guard showed the newest SOA that it had passed on ([older SOAs](older-soas.md#the-guard)). That could be of any age, if the guard had lately given only referrals.

**What changed.** The finder's scene is no outage any more, since a third site relays the cut link. Its script passes with and without the following.
The guard now shows the proof's own SOA if that is the newer. It does so only if three sites have exposed that serial, since the floor rises to it, and liars could otherwise raise the floor beyond the honest sites.

**What remains.** An update is saved before it is sealed. So the SOA can still lack the updates that were saved in the last moment before the outage, and that no survivor has sealed.

| Option | Why not |
|---|---|
| Show the present SOA | Its signature may be known only to lost sites, and no side of a split can always know which is present. [Bug 176](bug-176-denials-without-soa.md#why-three-sites-cannot) has the proof, and an attempt that was undone |
| Leave the SOA out, or refuse the denial | The guard left it out, and that was bug 176: BIND then resolves nothing below any unsigned delegation, and PowerDNS Recursor takes no denial. `four_resolvers_validate_in_an_outage_behind_a_guard_and_in_a_rescue` needs that very SOA. It would hit most outages under load, which is worse than an old serial in a marked answer |
| Leave it out unless the query has DO | Resolvers set DO, so it would hide the bug only from tools |

A query for the SOA itself gets SERVFAIL in that state, so no secondary is misled.

**Tests.** client: `a_denial_in_doubt_gets_the_newest_soa_that_the_sites_have_sealed_or_that_was_passed_on`, and `known_bug_176_a_denial_in_doubt_shows_no_old_serial` for the rest.
