# Bug 1100: beside two faults and a cut link, updates were saved and never sealed

**Fixed beside two sites that are down,** by [relaying the link](#the-fix-a-third-site-relays-the-link). An earlier fix, in commit `afa26d0d`, was undone.
[Spare connections](spare-connections.md) have since replaced the rules below for when a link is relayed. They also work beside two hostile sites, as `a_link_that_is_cut_beside_two_hostile_sites_is_relayed` shows.

**Found by** a model that checked its record of clients' requests against the promises (D9, B16).

**How it showed.** Sites 6 and 7 were down, and the link between 1 and 2 dropped its packets. Sites 3, 4 and 5 went on saving updates in 0.5 s.
But all five refused each updated name until the link was mended: 75 of 75.

**Cause.** A site needs the nonce rows of five sites, and then only three shares. So the three sites that heard five signed the records, and acknowledged.
A seal covers the records' signatures. Sites 1 and 2 never got those, and so could give no nonce row for the seal. Without seals the sites took it for an outage, in which every unsealed change is in doubt.

**The first options.** Only the last was built.

| Option | Verdict |
|---|---|
| Order no updates while seals stand still | The first saved ones stay refused, and so does the SOA |
| Serve unsealed versions in an outage | It changes what a pledge means, and updates still end after 256 blocks |
| Pass finished signatures on | The receiver must verify each, so a hostile site could make it work |
| Pass rows on through a third site | A row already has a tag that only its addressee can check, so nothing new is trusted |

**The attempt.** A site that heard no quorum asked those that it heard for the rows of the others. Sites 3 to 5 then refused none of the 75 names, but sites 1 and 2 refused all queries.

**Why it was undone (bug 1191).** A model that tested it cut the links from site 1 to both 2 and 3. Seals went on, so sites 4 and 5 vouched and gave no pledge.
Only those two answered, which is too few for a guard, so guards failed the whole zone. Without the fix, four sites answer for all unchanged names.
Nor did the fix help beside two sites that are heard and do not sign (bug 1184).

Passing finished signatures on would avoid bug 1191, since none is finished unless three sites hear five. But sites 1 and 2 would still have no lease, and a guard would depend on all of the other three.

## The fix: a third site relays the link

Signing, leases and ordering each need five sites that all hear each other. Every option above mends one of them. A relayed connection mends all three, and none of them knows of it.
So it needs no new rule for freshness: to them it is a slower link, and they are safe on any network.

The caller makes an authenticated connection to a site that it hears, and names the peer. That site calls the peer and passes bytes both ways, and the usual handshake runs through it (`replica/src/net/relay.rs`).

| Decision | Because |
|---|---|
| A site asks only while it has direct links to fewer than five sites, itself included | With five it needs no more. Otherwise every dead site would be asked for all the time |
| A site relays only while it has direct links to exactly five, with both ends among them | Two hostile sites could otherwise make an honest one carry their bytes. It also left every scene that cuts only some links as it was, since their bridges hear six or seven |
| It stops 10 s after a sixth site is back, and carries at most 32 MB a second | A starting replica hears exactly five for a moment |
| The caller keeps dialling directly, and such a call displaces a relayed one | A relay cannot keep a sound link. The handshake covers which of the two a call is |
| The relay has a TCP connection of its own for each relayed one | A stream inside the existing links would be up two round trips sooner, but needs flow control, and would share their budgets |

**Measured** in the simulator, with `septet-lab sim --seed 1 --measure --delays deploy/world.csv --updates 40 --seconds 9`, `--kill` and `--cut-link`. The link is cut 2 s into the load. Times are in ms.

| Down | Cut | Median update | Slowest | Refused or marked |
|---|---|--:|--:|--:|
| Sydney, Sao Paulo | Dallas and Washington | 378 | 1,397 | 0 |
| The same | Washington to Dallas only | 378 | 1,509 | 0 |
| The same, as in bug 1191 | Dallas from Washington and Frankfurt | 504 | 1,633 | 0 |
| Dallas, Frankfurt | Washington and London | 668 | 1,980 | 0 |
| The same, and they die after the cut | The same | 685 | 1,811 | 0 |
| The same | Sydney and Sao Paulo | 546 | 1,128 | 219 of 2,469 |

Before, the first scene had 40% of its updates late on real processes, and refused the SOA for as long as the link was cut.

## What remained then

- **The first seconds.** A link counts as dead after three round trips, and a relayed one takes 3.5 round trips to the relay and 2.5 from there to the peer. We drew 24 of the map's 210 choices of two sites and a link.
  In 20 every update kept the 2 s. In the other four the link was the chair's, and the slowest update took 2,258 to 2,942 ms, just as it was cut. In 11, queries were refused or marked. In the one such run that we read, that lasted 1.0 s.
  Tunnels that stand ready while two sites are down would save two round trips. They were not built.
- **The two ends' queries wait.** Their lease from each other is as long as the table says, which is too short for the longer route. In the first scene, 31% of all queries for unchanged names waited for a grant.
- **Two sites that keep their links and do not sign** get no link relayed, as in [bug 1184](bug-1184-no-detour-beside-idle-sites.md). That takes two hostile sites and a third fault, and the relay's rule is what keeps hostile sites from using it.

**Tests.** `seals_go_on_beside_two_faults_and_a_cut_link` plays one cut link, one that is cut one way, and the scene of bug 1191, and checks that the mended link is used again.
`a_chair_whose_link_is_cut_beside_two_dead_sites_keeps_the_two_seconds_and_refuses_nothing` is on the map.
