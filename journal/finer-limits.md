# The finer points of the limits

[docs/limits.md](../docs/limits.md) had grown to 6,100 words, and operators could not find the limits that concern them among those that only a reviewer needs.
For release 0.3.0 it states each limit briefly. The numbered ones have their details in their own files. This file keeps the exact conditions of the others, as they stood then.

## With three faults

- Two hostile sites can mislead one site that is cut off with them, and one hostile site can mislead two such sites.
- Two sites that have missed the last updates can be misled by two hostile sites if one other is silent for 2 s, or by one hostile site if two others are silent.
- Whoever held two replicas in the last key period that a cut-off site knows can mislead that site, however long ago that period was.

- **The `secrets/` of a site that is down give its share in every period,** until the site is back or replaced. So does a copy of that folder. It holds the keys that the site has logged in advance, and the dealings are public. After three resharings the site is dealt to under its last key again, and reports `keys-reused` when it returns. A site that is down is one of the two faults, so this gives no third share within the bound. Replace a site that stays down.

## Keys

- **Another signer's key can sign any record**, from when it is published until the last signature over a DNSKEY set with it has expired.
  So publishing one takes three administrators too. Two operators alone can make the zone bogus, by retiring a key too early.
- **Production needs ECC memory.** Two liars and a third site that *miscomputes* a nonce point in round 1 get the
  key. A site derives each nonce twice, from two copies of its seeds. On Ed25519 it also calculates the point twice. On P-256 it relies on the check in AWS-LC.
  Round 2 is always calculated twice. That misses a fault that strikes both times, or strikes round 1's points after
  their check. A flipped bit in a share or a nonce is sent, and shows that one bit.
- The [SIMD arithmetic](simd.md) on both curves, and the BLAKE3 that makes many hashes at once, are our own. They
  [handle nonces and their seeds](signing-cost.md), but not the share of the key. On P-256 they [add only public points](p256-speed.md). A flaw
  in them could split the replicas, or miscalculate a nonce point. They are compared with dalek and with the `p256` and `blake3` crates at each start and by a fuzzer, and
  `SEPTET_SIMD=off` switches them off.
- A stolen key of a registrar or back end works until the operators change it. registry.md says what each kind of key gives a thief.
- Two operators can change any record, and any registrar's key. To replace a site, change an operator's or
  administrator's key, or found the cluster again, they also need three sites'
  administrators. With two hostile sites, that rests on one honest administrator who checks each card.
- Erasure does not reach the copies that an SSD, a snapshot, a backup or swap keeps. The systemd unit
  forbids swap. The test of a replica's memory searches for keys, summands, shares, nonce seeds and grant keys, but not for all that
  libraries derive from them, nor in registers or the kernel's buffers.
- A site key in a token can be used by whoever has the warden's user, for as long as that lasts. The token's library is trusted like the warden.
- By default the site key is a file. Whoever keeps a copy, even from before a move into a token, can have its own replicas admitted, and so counts as holding the site.
  Replace the site on `foreign-ticket`, and also on `unknown-ticket` unless it was restored or reinstalled.
- On a file system without extended attributes, a thief's ticket can go unreported if it is logged while the warden is down. A hostile replica can then also keep its folders across a restart of the warden.
- A hostile dealer can bias the public key at its making, though it learns nothing of the private one.
- Nothing defends against side channels through power, clock frequency or speculation. Arithmetic on secrets uses constant-time libraries, except for our own code for nonces. A test steps through that code on x86-64,
  and checks that its instructions do not depend on the secrets.

## Recovery

- Whoever takes a warden or its kernel holds that site until the operators
  replace it, or, if its key was made in a token, until two refresh periods after losing the machine.
  Without Landlock, taking the replica is enough.
- A transfer port gives anyone the newest seal and the zone's size. It gives the zone to the address on a site's card, and to any gateway's address that the site has named in the last 20 s.
  So a hostile site can have the zone sent to two accomplices, and until it is replaced to one more through each honest site.
- A hostile replica or candidate can put off its replacement by making the recovery overdue. Watch the alert `SeptetSiteNotRecovered`.
  - The delay is a quarter of a period (at least a minute), the time allowed for loading and about 40 s. It doubles if the thief holds both the replica and the candidate.
  - Beside two other faults, the restart may also wait for other sites' restarts.
  - Keeping the scouts from working gains up to 120 s more, during which the thief does not run.
  - Breaking into a clean candidate gains a period, or up to eight if more sites are faulty.
- A replica's limits are those of getrlimit(2). They do not bound CPU time, the kernel's buffers, or the threads of a site that runs as root.
- A replica that spins in thousands of threads slows its warden and the scout, which can delay its replacement by tens of seconds.
- A warm candidate parses its predecessor's stored versions. A flaw in that parser would carry a thief from one incarnation to the
  next, until `septet site recover --cold`.
- If a site's turn comes while its disk is full, it answers SERVFAIL until its candidate is in force. That happens only while five other sites serve.
- While the old replica is restarted for a recovery that is held up, its candidate answers, even on a full disk. If no
  candidate has been able to load the zone, the site does not answer until one of the two has loaded it.
  Outside an outage, a candidate needs its ticket on the log to answer. So a site whose key cannot be used refuses queries meanwhile.
- What a hostile replica does to its sockets ends with that replica, as far as we have examined, with two exceptions. Sockets that it has sent to itself last until the kernel collects them.
  At the IPv6 wildcard address it may also be able to split its successor's UDP sockets, which the warden finds and mends by one restart.

## Leases

- A hostile site keeps its leases if it is late for less than a fifth of the time, or by less than a round trip and half the slack. So it
  can raise the p99 of updates by up to a lease. The bound of P5 allows for that. Queries for the names that change wait as long.
- An honest site that is often late, as for lack of cores, loses its leases until about 2 s after that ends. All its
  queries then wait for a round trip and up to 50 ms.
- For freshness, a site counts as exposed from one lease before a break-in, since its last grants [outlive its keys](period-keys.md#leases).

## After a rescue

- With three or four sites left, the promises need honest survivors. One that hides blocks can lose
  saved updates, and the survivors may sign updates whose outcome was unknown.
- The survivors' shares are never refreshed again. Any three of them give the key until they are erased, even after the cluster is founded again.
  So do the secrets of three new sites that were dealt shares in a founding which was then given up.
- FROST's nonces live only in memory. A virtual machine that is cloned or rolled back *while it signs*
  could use one twice.
- A survivor that turns up late can hold saved updates that the others lack, if one of those had a damaged disk or lied. The rescue can take those updates
  in until a new cluster runs. After that they must be sent again, as `rescue settle` at that survivor says.
- A survivor that is shown the seal of saved updates that a rescue has given up withholds its serial, and refuses the names that those have changed.
- If only three survive, a hostile one can make the two others refuse all queries, until `serve_stale` is set.

## Clients

- A mirror that is broken into counts as its site for answers, until it is replaced. So does someone who controls the path between a mirror and its replica and has stolen
  the identity of any of that site's incarnations or a key with a warrant, for as long as they keep the path.
- A guard needs a right clock, and a state folder that outlasts it. With `--plain-updates`, any user of its machine can act as the registrar,
  and a message that is sent again after an hour is a new update.
- A site ends its TLS connections with each key period, but the test of a replica's memory does not search for remains of their keys.
- An approved proposal can be submitted by anyone until it expires.
- Status, metrics and history travel as plain HTTP. `history`, `sync` and `operator` believe only replies that the sites have signed. `septet status` counts a site as faulty unless it has signed. The metrics and the status page are unsigned. An export is plain HTTP too: someone on the path to the sites can read it, and can keep the newest version from it, but not without its warning.

## Delay and denial of service

- A race for names counts as load, since each attempt is ordered and executed. One that is more than the machines can do is an overload, in which the racers wait longer than P5 allows.
- A hostile chair keeps its seat if it delays most updates by less than a round trip to its third-nearest peer and 40 ms, or under half of them up to their deadline.
  It can also make each block take as long as it would with two sites absent. Within that time it decides races between registrars, for as long as it leads.
- A hostile chair can keep updates waiting until the work that it has just proposed is sealed, and is replaced only then. It needs the keys of seven registrars, or signers that are behind. With a single key, it can do that to registrars with more than about 60 updates on their way.
  While the signers are behind, it can stretch the wait to 5 s by letting a few updates through. The known issues list the other ways in which it can exceed 2 s.
- A leader that equivocates to just two honest sites is not named. Those two get its block a delay late.
- A registrar can grind names that keep changing the NSEC3 records in signed denials, or in the referrals for one delegation that has no DS.
  The sites [answer those without waiting](deferred-nsec3-fences.md), after the first few changes, and all updates take one delay more meanwhile.
  Through a guard they still wait for up to three delays, since a proof needs the seal.
- While an expired zone is [being renewed](long-stops.md), updates wait behind two batches of signatures, which take half a second of one core.
- A site never stops reading from a peer that floods it within its budget, or serving one that drains a transfer port within its ration.
- A hostile leader can keep the log's clock up to 10 s ahead, so updates are put off that much before they expire.
- A flood of forged updates over UDP can crowd out real ones over UDP from the same /24 or /48, unless their addresses are listed. A flood with
  invented addresses can also crowd out a registrar whose address it uses, or an unlisted one that has saved nothing over
  UDP at that site since the replica started. TCP is not affected, and `septet update`, the guard and `nsupdate -v` use it.
- Nothing tells a stranger's 1,000 addresses from 1,000 guards. So a guard that is not listed is sure of
  five connections and a thousandth of a site's time for clients, and no more. One that needs more gets marked answers.
  With one core for each site, a new guard took [up to 2.0 s](strangers.md). More addresses shrink the share.
- Someone who sees a registrar's update on its way, and reaches a site with it first, can make that site tell the registrar to
  send it again. The update is still saved, once.
- A flood of connections to a peer port can keep that port's threads busy, though not the one that votes. If it is faster than they accept,
  the kernel also drops some of the other sites' new connections. A firewall prevents both.
- Transfer ports are rationed by address, so sites that share one share their ration, as under `up`.
- Two registrars can have each other's large delegations rewritten at no cost, by adding names that follow them in the NSEC3 chain.
- A flood that fills a site's network link cuts the site off, and a site that is cut off cannot recover.

## Details that the manual leaves out

- Over real TCP between continents, large blocks take longer than the simulated delays of `septet-lab` show.
