# The check of the promises, in full

[The check's README](../crates/check/README.md) says how to run it. This file keeps each single check, with its exceptions and their reasons, as they stood at release 0.3.0.

With an odd seed every site has [`never_paused = false`](../docs/site.md#paused-machines), and so asks its peers, and with an even seed it has the default of loopback.
`--clock peers` and `--clock shared` choose in the seed's place. The limits below are the same for both.

The simulator draws that setting for half of its seeds, except in runs that measure. `septet-lab sim` takes `--clock` too, and in its tests `SEPTET_SIM_CLOCK=peers` or `shared` chooses for every scene that sets none itself.

## The load

Five registrars send 50 updates a second, each to all replicas, over UDP or TCP, until three agree.
A quarter are sent again, unchanged, up to 20 s later. Every update creates a delegation of its own,
its *receipt*. Most also write, compare-and-swap or delete one of eight *hot* delegations, in the same
message. The NS, DS and glue that an update writes each hold its number, so every answer names the
update that it reflects.

An update is sent again after SERVFAIL, after a second without a reply over UDP, and when its TCP
connection has broken. The kernel probes an idle connection every second, and gives it up on a reset or
after 3 s in which nothing is acknowledged. On a connection that lives, a silent replica is not asked again
for 20 s, so no resend hides an update that it dropped.

Resolvers put 100 questions a second to every replica and guard: referrals, DS, names that do not
exist, SOA, DNSKEY, the seal and proofs, a third of them with ZONEVERSION. With each SOA they ask for a missing name without EDNS. Two more follow each
update the moment that it is saved. At the end, the *audit* reads back every name.

`--bulk N` adds N updates a second that only create receipts. Each 500 a second come from one more registrar, pipelined on one TCP connection to every site.
All are recorded and judged, and one in a hundred is asked for as soon as it has its outcome. The audit then reads most names at one server only.
A registrar with 1,500 undecided updates waits, so compare the number sent with the number offered.

## Safety

These are judged at every moment, however many sites are down. Of a hostile replica's answers only
the signed parts are judged, and only by P1. Its serials count towards "three matching".

| Promise | Check |
|---|---|
| **P1.** Answers validate. | Every RRSIG verifies and is in its time. Every RRset but a referral's NS has one. NSEC3 proves each denial and each missing DS. NS, DS and glue are all those of one update. |
| **P1.** Only committed data is signed. Refused updates change nothing. | Whatever shows was sent before it showed, and was never refused. |
| **P1.** There is one history. | One serial has one value for each name and one hash of the whole zone, at all replicas. One height has one seal, and serials do not fall as heights rise. |
| **P1.** Answers reflect a prefix of it. Updates are atomic, and take effect once. | A serial that includes an update includes its receipt, and all that were committed before it was sent. No later serial lacks it. The updates of a hot name fit one order, which explains every answer: one that took effect twice would make a circle. |
| Prerequisites and ownership hold. | A compare-and-swap directly follows the value that it names, and is by the same registrar. A name that had to be free could have been. Whoever changed a name could have found it free or its own. |
| Only what has a ground is refused. | For REFUSED the name could have been another's, and for YXDOMAIN or NXRRSET the prerequisite could have failed. No other code is given. |
| While no clock is more than 10 s behind the log, seals' times only rise, and follow the clock. | No time falls as heights rise, or is more than 20 s ahead of the recorder's clock: 10 s for the leader, and 10 s between clocks. From a step of more than f sites' dates until 10 s after its end, a time may fall, or be ahead, by that step and no more. |
| **P2.** A replica's answer includes every saved update, marked or not, unless it is a proof that only a guard would get: one whose mark lacks the plain text `outage`. | For a question sent after the third acknowledgment: the value is not one that the update overwrote, the serial is above all that lack it, and no NSEC3 in the answer denies its receipt. |
| **P2.** Saved updates survive. | The audit finds the receipt of each, in every unmarked answer, and there is at least one. |
| **P2.** A verdict is final. | No honest replica contradicts an outcome or gives another code, then or on a resend. Every update has an outcome within two minutes. |
| **P3.** Three matching serials never fall. | Among all clients together, whichever three replies a client might have taken. Every serial counts, marked or not: in an SOA answer, a denial's SOA, ZONEVERSION, the seal, or a proof other than those. |
| **P3.** That holds whatever two sites say. | No honest replica shows a serial below one that any honest replica has shown, since two liars could match either. The one exception is the SOA of a marked denial, while more than f sites are down, out of that site's reach or hostile, and for 5 s afterwards. And once a replica has shown an update unmarked, saved or not, none denies its receipt. |
| **P3.** A guard's serials never fall. | The same for each answer of a guard in `fresh` mode, with no exception. A guard is also held to all of P1, and its unmarked answers to P2. |
| **P4.** The key changes only as ordered. | Every DNSKEY answer is the key in `cluster.json`, alone, and that key verifies everything. |

### With mirrors

With `-- --mirrors 1`, each mirror is asked all that a guard is, and is held to all that its site's answers must keep, in safety and in time. A site and its mirrors are one voice for matching.
The fault `mirrors` pauses and then kills the mirrors of any number of sites. The cluster counts as healthy meanwhile.

### With segments

Only a large zone is kept in [segments](../docs/recovery.md#segments). Make one with `septet-lab zone 250000`, and give it with `-- --zone FILE`. All checks stay as they are.

### With other keys

`--other-keys` goes with `-- --algorithm 13`. `--roll-key 13` or `15` orders a rollover just before the first fault.
A cache keeps a record for its TTL, and no longer than it is signed. Every record must validate under each DNSKEY set that a cache could hold at the same time.
Each set must have the first one's keys until the old DS has left all caches, and seals must be by the cluster key.

### With a serial that ticks

`--serial-period-ms` founds the cluster with that period. A zone is then named by its serial and its seal's count of pending changes.
A serial must include every saved update only in ZONEVERSION and in a seal with nothing pending. Any other must include those saved a period and 2 s earlier,
while at most f sites are faulty. All other checks stay as they are.

## Time

A site counts as faulty from the start of its fault until 5 s after that was undone. A site in
`site recover` or in its turn of `--refresh` does not count as faulty.
After a site's disk has been emptied or rolled back, the next fault waits until the status shows that site as sound. The run fails if that takes over 90 s.

A pause or a kill stops a site's replicas and not its warden, which may [restart the replica](../docs/recovery.md#when-it-does-not-go-through).
The cluster must bear that. Such a site is faulty for the whole pause, but counts as *gone* only until the check sees
`replica.pid` name a process that exists and that it did not strike. The report says when that was.
A candidate that the warden starts meanwhile may answer. Its own replica then counts among those that are down.

| Promise | Check |
|---|---|
| **P5.** With at most f faulty, every update is saved within 2 s. | It is saved or refused by then. One sent earlier has 2 s from when enough sites are correct. |
| **P5.** Signed data is always served. | SERVFAIL counts as an answer from a site that has fewer than two honest ones in reach, or a failing disk while the others go on, and in an outage for the serial, for names that are changing, and for the *time to find an outage* after a site has fallen silent. At a replica that is up, no answer takes, and no run of unanswered questions lasts, more than the query wait and 100 ms. While updates flow, a name that is changing, or whose next name in the zone's NSEC3 chain is, may take 2 s. |
| In an outage, three sites in reach of each other refuse only what is in doubt. | From 1 s after it began, and from the time to find an outage after a site has fallen silent, each refusal must be of an answer that an update can change which was under way within 1 s of that beginning: its name, one of its NSEC3 records, or the serial. |
| No query waits longer than the query wait, even for a name that is changing. | A replica's answer for such a name also comes within the query wait and 100 ms. A guard's is not held to that. |
| With more than f gone, it is marked. | Every answer, from one lease and 1 s after the fault began. |
| In a healthy cluster nothing is marked, nor beside two hostile sites. | No honest answer is, while no other site is faulty, rolling recovery included. |
| With more than f gone, updates get SERVFAIL in bounded time. | Within 15 s, however often the connection broke. The documents give no number. |

The *lease* (`--lease-ms`, 160) and the *query wait* (`--query-wait-ms`, 500) are those that [SECURITY.md](../SECURITY.md#the-promises)
gives for the default `--site-delay`. On a network far slower than its setting no fresh answer can keep to them, and a query waits for up to 1.2 s.
The time to find an outage is 3 s, or 2 s and twelve times the longest one-way delay if that is more. `run` reads that delay from the genesis, and `judge` takes `--delay-ms`.

A single question that gets SERVFAIL or nothing, between two that are answered, is no gap. The report counts those.
It also says if the recorder itself was held up for 50 ms or more, which excuses nothing.

An answer takes from just before the question is sent until the kernel stamps the reply's arrival (`SO_TIMESTAMPNS`).
Over TCP it takes from just before the connect until the last byte, and after a truncated reply the two are added.
The question is written straight after the connect, or as soon as the handshake allows, and nothing in between is taken off.
Without a stamp the time runs until the recorder has read the reply, as it does for TCP beyond loopback. The report also gives the
number of gaps with the recorder's own time counted. Every other check, and a run of unanswered questions, goes by the recorder's times.

These fail a run unless it has `--timing-advisory`. The tests in `./test` have that, because they may
run on two busy cores: they print these findings, and fail only for safety and evidence.

## Disasters

Septet also promises to come through bad luck at any number of sites, if nobody is hostile. Under `--disasters` the check
founds a cluster with `up`, and then runs each site's warden itself, with `septet site run`. Each site gets a small tmpfs and
its own date from libfaketime, in a mount namespace of the check's own. The load is the usual one, and routine recoveries go on.

| Disaster | What happens | At how many of seven sites |
|---|---|---|
| `crash` | Wardens and replicas are killed for 3 to 6 s, at a random moment of the handovers of three to seven sites. | 2 to 7 |
| `two-outages` | Some sites are killed during handovers, and the rest begin handovers that must wait 24 s. Within a second of the first sites' return, the rest are killed. | 3, then 4 |
| `full-disks` | The disks fill up during handovers, and are kept full for 8 or 24 s. | 2 to 7 |
| `failed-writes` | The same, but every write of a replica or candidate to a file fails. | 2 to 7 |
| `lost-disks` | All sites are killed during handovers. One loses `data/` and `secrets/`, and another gets a flipped bit in half of the files there. | 7, and 2 |
| `date-steps` | The date is stepped forward for 9 to 15 s, and later back, by 15 s, an hour, 20 hours, three days or a year. | 2 to 7 |
| `bad-settings` | `site.toml` is missing, empty, misspelt or malformed. Every site is told to recover, and later killed and started again. | 7 |

| Promise | Check |
|---|---|
| Nothing saved is lost, and the key stays the same. | All of [Safety](#safety), unchanged. Every update must still get an outcome, so a wrong date must not make one expire. A long step does, which is [bug 121](bug-121-expired-update-has-no-outcome.md). |
| Every signature validates at the true time. | P1 goes by the recorder's clock, which is never stepped. |
| Updates are saved again within 10 s. | An update that was first sent after the fault's end is saved within 10 s of when five sound sites had each given a valid answer. After a step of the date, the 10 s run from its end. |
| Sites that are left go on answering. | The limits on gaps of [Time](#time). They also bind a site with a wrong date, and one with a full or failing disk, except for its restart in the 5 s after the disk works again. |
| A bad `site.toml` stops nothing. | The cluster counts as healthy: no gap, no mark and no late update. |
| No operator is needed. | The check only undoes the fault. `septet status` must then come to count no site as a fault, within 90 s. |

After a disaster a site counts as faulty for the promised 10 s, in place of 5 s. A killed site must still answer after 5 s.
Disks fill up one after another, so their outage begins when the last update was sent that was still saved.
A wrong date or a bad disk at more than f sites counts as evidence only if an update waited for over 2 s, or a seal's date was off.

A killed process leaves its unflushed writes behind, and a flush on a tmpfs never fails. So loss of power and failed flushes
are left to [the simulator](aimed-faults.md), and to the run on separate machines.

## Scenes from the runbooks

Under `--scene` the check plays the operators, with the runbooks' commands, while the usual load goes to every site of every cluster.
Nobody is hostile. Some sites are absent, and return after one of the steps. The seed decides which sites, and whatever the options leave open.

| `--scene` | What happens | Steps for `--after` |
|---|---|---|
| `rescue` | Three or four survivors withdraw, renew the signatures and found the cluster again. `--count` lost sites return. If that revives the old cluster, the scene ends there. | `first-withdrawal`, `second-withdrawal`, `last-withdrawal`, `settle`, `renew`, `deal`, `join`, `serve`, `erase`, `end-survivors` |
| `rescue-in-place` | The same, but new sites take over the survivors' peer ports. | From `renew` on |
| `second-founding` | The new cluster saves updates and loses five sites. The survivors found another. Two of the five return, with some of the original cluster. | From `renew` on |
| `restore` | Two sites are off while five save updates. Then `--count` of the five are restored from snapshots, and start beside those two while the rest are absent. | `restore`, `start`, `outage` |
| `reboot` | Three survivors' replicas are restarted, and then their wardens. Without witnesses, their administrators confirm the disks. | `start`, `outage` |
| `upgrade` | The release in `--old-binaries` founds the cluster and runs the guard. Four sites are upgraded with their mirrors, then three, and then all crash. One site is absent, and returns with the old release. | `stop-four`, `start-four`, `start-all` |
| `rollover`, `cancelled-rollover` | The key is rolled to the algorithm in `--roll-key`, with signatures of 30 s. Then the old key is retired, or the new one. | `roll-key`, `published`, `active`, `retire-key`, `withdrawn`, `key-gone` |
| `orders` | The table of delays grows and shrinks, and another signer's key is published and removed. | `long-delays`, `foreign-key`, `short-delays`, `no-foreign-key` |
| `registry` | Eight names are held, transferred, locked and released, and a key meets the brake. What is forbidden must be refused, and each answer must show what the last command left. | `hold`, `transfer`, `lock`, `brake`, `release` |
| `sync` | `septet sync` creates, changes and deletes 4,000 names, and is killed again and again. Each name must be whole in every answer, and match the file once a run has succeeded. | `create`, `change`, `delete` |

From `rollover` on, two sites miss the first steps. As they return, `--count` others leave for 7 s, so that an outage rests on sites that knew nothing of those steps. If they were killed and have no witnesses, their administrators confirm the disks. After another step all sites crash.
A rescue with `--roll-key` and `--rolled STEP` begins after that step of a rollover, and the new cluster takes the remaining steps.
With `-- --mirrors 1`, the first cluster's mirrors run throughout, and are cut off with their sites.

`--absence` is `lost` (killed), `paused`, `cut-off` (from the clients too) or `restored` (killed, and back with an older folder).
`--witnesses` gives each site a witness. A scene has its own mounts and its own loopback network, with no delay. `paused` and `cut-off` need root and nftables.

| Promise | Check |
|---|---|
| No saved update is lost or denied, and no serial falls, also from one cluster to its successor. | All of [Safety](#safety), over all clusters together. A renewal keeps the serial, so from then on the zone's hash in a survivor's marked proof is compared only with those of the same height. |
| A site that a rescue has left over refuses within 2 s what a site in reach proves stale. | Its marked answers may lack only the last 2 s (`judge --news-ms`). While it is cut off, and for 2 s afterwards, they may lack what was saved since the cut. Even then no three may agree on an older serial. |
| The zone stays in service. | No 3 s pass without an answer from some site, except while the scene leaves too few sound sites. |

A restored site counts as absent until `septet status` counts no fault. The other promises of time are not judged in a scene. Without witnesses, two restored sites can make answers stale, and three can lose updates. That is [a limit](../docs/witness.md#what-it-changes), and such a run fails.
`commands.log` has what each command said. To judge such a history again, give `judge` the option `--scene`.

## Evidence

A run fails if a check had nothing to judge, or a fault met no load. During a fault of at most f sites,
an update must be saved and an unmarked answer given. During a larger one, an update must be in flight,
and any site that is up must have answered. Each victim must give an unmarked answer afterwards.

The tests show that the check can fail. It finds stale answers in a cluster run with `--no-fences`, the updates that are lost when all sites are restored,
and each violation that `crates/check/tests/main/planted.rs` and `planted/` put into a real history.

## What it does not check

| Promises | Checked by |
|---|---|
| Power cuts that lose unflushed writes, also with segments | [`power-cuts.py`](../experiments/promise-check/README.md), and the simulator |
| Receipts, `septet update`, exports, secondaries, stock resolvers, races for names, hostile registrars, floods, packet loss and thefts of secrets | [The second check](../experiments/promise-check/README.md), which needs root and 90 minutes |
| That two sites learn nothing of the key | [The models](../crates/model/README.md) and the simulator. No client's record can show it. |
| Quotas, the brake, the import, the sandbox, status and alerts | `./test` |

Nothing checks the units under a real systemd, a hardware token other than SoftHSM2, a serial that wraps around on real processes,
or every pair of mistakes that an operator could make.
