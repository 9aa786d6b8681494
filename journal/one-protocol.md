# One protocol, and an upgrade in two groups

## The problem

Releases 0.1.0 and 0.2.0 could run side by side in one cluster. Both named protocol 7, so the handshake could not tell them apart, and 0.2.0 had to find out in other ways.

| What 0.2.0 did for 0.1.0 | What that cost |
|---|---|
| It took pledges under identity keys below level 8 | [Bug 758](bug-758-old-stolen-identities.md): keys that were stolen in different periods could feign an outage |
| It began each pledge's nonce with `sep8`, to show that the asker knew of foundings | Four of sixteen random bytes, and a second kind of answer |
| It kept a pledge for the longest table of delays ever, below level 8 | [Bug 605](bug-605-outage-never-ends.md): an outage that might not end |
| Its clients believed unsigned replies below level 8, and exports without their history | [Bug 778](bug-778-unsigned-replies.md) and [bug 632](bug-632-export-of-a-lost-history.md) |
| Its mirrors spoke a range of their own, 7 to 8, and had a mode for replicas that take no challenge | [Bug 1360](bug-1360-dark-mirror-of-an-old-replica.md) |
| It had the digest of mirrors' challenges signed as the key of a warrant, because an old warden knew no other request | A signature with two meanings |
| `site recover` stopped and started a replica that lacked the level | [Bug 870](bug-870-left-out-site-stays-out.md) |

Every change to leases or ordering would have had to keep the old messages alive beside the new ones. [One live level](one-live-level.md) has the same story for execution.

## The decision

A release speaks one protocol to its peers, its mirrors and its warden. All rows above are deleted. The response to a challenge is now an `Attestation`, with a signing context of its own.

- **The number is 9, and not 8.** A mirror of 0.2.0 and its replica's feed offer the range 7 to 8, so they would have accepted 8.
- **The handshake keeps its four bytes,** and the status its `oldest` and `newest`. An old release reads them as the range 9 to 9, closes the link, and blames nobody. Two bytes would have been a malformed message to it.
- **The handout names the protocol, and has lost `warden_max_level`.** So a new replica refuses an old warden, and an old replica cannot read what a new warden sends. The second half matters more: everyone who followed the manual to 0.2.0 has a pin in `site.toml`. With the old envelope, a new warden would have started that old replica, and the site would have stayed at protocol 7 with no error.
- **The request for seals stays readable across releases,** since a cluster that was founded again asks the old cluster's sites, which may run anything.

## Why the upgrade is safe

Sites of another protocol look exactly like sites behind a partition, and a restart looks like a crash. So the upgrade needs no new rule, only that the existing ones hold with every site honest.

| Worry | Why no answer is wrong |
|---|---|
| Four new sites and three old ones each believe in an outage | Both are right, since neither can save an update. Any three sites include one that has voted for each saved update, so each group doubts what it may lack |
| Five new sites save updates while two old ones run | The two get neither five grants nor three pledges, and refuse |
| An old site still holds a lease or a pledge from a process that has ended | A restarted replica releases nothing for the longest lease or pledge ever granted (Rule 5.7). That also covers the longer pledge of level 7 |
| The old three serve an outage, and the first of them becomes the fifth new site | Its pledges have run out before it releases anything, and the other two are then too few |
| A mirror and its site run different releases | They make no link, and a mirror answers only under its replica's reply |
| A site has `serve_stale` | It would give stale answers, as that setting says. The steps turn it off |

Hostile sites can speak both protocols. Two of them could feign an outage to one old site while they help three new ones to save updates. That is two hostile sites and a partition, which is beyond the bound. The manual says to keep the time short.

## The options

`experiments/upgrade/in-two-groups.py` ran the release programs of 0.2.0 and a build of the `quick` profile. Seven sites and seven mirrors, with witnesses and default settings, shared four cores of a machine whose load was about 100 on 32 cores.
The load was 50 updates a second, and the old `septet-check` judged 77,000 to 130,000 answers in each run. No run had a wrong answer or lost a saved update.

| Steps | Delegations | No site answers | No mirror answers | Updates wait after the last restart |
|---|--:|--:|--:|--:|
| **Four, then three** | 1,000 | 2.02 and 2.06 s, then 0.13 and 0.10 s | 2.09 and 2.02 s | 2.0 and 1.6 s |
| The same with no `confirm-disk` | 1,000 | 2.04 s, then 0.10 s | 2.02 s | 1.5 s |
| The same with a recovery at each site every 20 s | 1,000 | 2.00 s, then 0.34 s | 2.00 s | 3.4 s |
| Four, then three | 300,000 | 2.01 s, then 0.10 s | 2.02 s | 2.5 s |
| Five, then two | 1,000 | 1.01 s, then 0.13 s | 1.01 s | 1.8 s, from the first restart |
| All seven | 1,000 | 0.99 s | 0.91 s | 2.0 s |
| All seven | 300,000 | 1.91 s | 4.11 s | 2.8 s |

The run with frequent recoveries also had five updates and nine queries that missed their limits of time. Its cores were starved, and we did not look further.

For a small zone it is quicker to restart five or seven sites at once. But then nobody answers while they load the zone, so that pause grows with the zone. It also grows with every second by which the administrators of different sites miss each other.
With four and three, the pause is the time until a silent site counts as absent, whatever the zone's size. An administrator who is late only makes updates wait. So that is the documented way.

Two ideas were not built.

- **Count a site of another protocol as absent at once.** That would save most of the 2 s at the new sites. But the old sites are the ones that answer in that moment, and they cannot be changed. The greeting on a transfer port is also unauthenticated, so whoever is on the path could shorten the wait that keeps hostile sites from feigning an outage.
- **Show seals to sites of another protocol.** An old site that was left behind would then know that it is stale. But a site that sees a seal above its own refuses until it has that block, which it cannot fetch from the other group. One version that only the new four had sealed would silence the old three.

## Wrong guesses

- The simulator's first run with groups of 2, 1, 1, 1 and 2 reported a serial that fell from 99 to 95. It was the older SOA that a denial gets while three sites are absent, which is allowed. The checker judged absence by the network's links, and did not know that a protocol can cut one. Both checkers that need this now ask `World::reaches`.
- The simulator had kept its own copy of the cluster as the next release would know it. That was harmless while releases shared a protocol. Afterwards the survivors of simulated rescues, which start from that copy, could talk to nobody.
- The first real run had 2,000 violations of the same kind, because the script had told the judge of a time of darkness and not of a partition.
- Two early runs had one or two updates that were saved 7 s late. In the run that we traced, two sites acknowledged each such update, while five answered each copy of it with SERVFAIL for 10 s. We suspected the upgrade. It has not recurred in the eight runs since the mempool began to give the same bytes the same outcome, but we have not proved that to be the cause.

## Not tested

- A zone of millions of names, and sites that are far apart.
- The old programs of 0.1.0 and of commit `9c93cd50` beside new sites. Their folders and their recorded requests are tested.
- A rescue in which the survivors run this release, and lost sites return with 0.2.0. Those get no pledge and no seal from a survivor's transfer port.
