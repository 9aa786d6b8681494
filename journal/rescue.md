# Three survivors: one estate, then FROST or a new genesis

With f + 1 sites there is a key but no log. The survivors must keep the zone valid, and later hand the
key to a full cluster, without losing a saved update and without any process holding the key.

## What state to go on from

| Option | |
|---|---|
| The newest seal that a survivor holds | Loses updates. The three that acknowledged one may all be lost, and the survivors' stores may trail. The test cuts their stores back to show this. |
| That, and blocks with a finalization | Still loses some: a survivor that voted to finalize may never have seen the finalization. |
| That, and the longest chain of blocks | May follow a fork that was abandoned. |
| **That, and the chain of the highest certificate** | 2f + 1 stored the block and its notarization before it was final, so one of any f + 1 did, and all later notarized blocks descend from it. |

The last may execute an update whose sender heard "unknown", which the promises allow. A notarized block
that no survivor holds is passed over. The chain is cut where an epoch ends, and the next epoch's
certificates are checked against the roster that execution has just produced.

The argument needs honest survivors with sound disks: the one site in the overlap may be a liar that
leaves the block out. Nothing can prevent that with f + 1 sites, so the runbook says it.

A site withdraws for good before it testifies, even for a mere renewal. We considered renewing and then
letting the old cluster resume. But it would go on from the estate's height and serial, which the renewal
has by then given to other content. The cost is that operators must decide that the others are lost.

The estate never changes once it has been signed. Each renewal or founding adds a rising step to its height, and a founding to its serial too, with [a lead of 2²⁴](bug-361-late-survivor-overlooks-its-successor.md),
so a survivor that sat one out still holds the same estate as the others.

## Survivors that disagree

Different sets of testimonies can give different estates, since one may hold a notarized block that the others lack. At first a survivor
had to include its own testimony, and was bound to its estate on starting `rescue renew` or `rescue deal`. Two pairs of four survivors
could so be bound to two estates with nothing signed, and the signatures would run out. A survivor that turned up late could not join the others.

- **A site is bound only once all signers have met over one proposal.** So the signers of the last meeting can always sign.
- **A dealing binds no estate.** Dealers never meet, and a second dealing already needs `--abandon`, which gives up the whole successor.
- **Any f + 1 testimonies will do,** since any f + 1 sound ones hold every saved update. A site whose own is left out compares the estate with
  the final blocks in it, and refuses without `--drop-own` if one is missing.

The other option was to let signers move on to a later estate. That may follow another fork of notarized blocks, and so take back what
resolvers have seen, and the steps of two estates could give one serial to two versions. The price of keeping the first is that updates
which only a late survivor holds must be sent again after the re-founding.

## Renewal

Files for each FROST round would need nonces on disk between the rounds, and a restored disk would then use
one twice and give the share away. So the signers talk over TCP, and nonces live in memory for one batch of
2,048 leaves. Only finished signatures are stored. There is no coordinator: the seal covers the signatures,
so each signer must see all of them before it signs the seal.

Measured with 50,000 delegations, all three signers on one shared 32-core machine at a load average over 100:

| | |
|---|---|
| Signatures | 50,009 in 46 s: 1,080 a second, on the two cores that each signer got |
| CPU time for a signature, at each signer | 1.7 to 1.8 ms |

Every step of a batch but listing its messages runs on all cores. By that figure, 8 million signatures would take 4 CPU-hours
at each signer, against the week that a default cluster's signatures have left. We have not run that size.

## Founding again

The first resharing travels inside the new genesis file, so the new cluster starts with its key period and
needs no protocol of its own. There is no log for acknowledgments, so each founder checks all dealings before
it joins. The founders then witness the old key for a new charter, and sign the whole zone as any new cluster
does. That takes the place of the signatures that the estate's last blocks never got.

Heights go on from the estate's, but the store and the transfer take height 0 to mean "no version yet". So
a state's height stays 0 until the first block, whatever its progress says.

## What a withdrawn site answers, in full

`septet status` calls the site `withdrawn`. All its answers are marked as possibly out of date. It sends no signature that has expired by its machine's date.

- It answers only while it reaches two other survivors that hold nothing which it lacks. So before step 2, one that has missed the last updates may refuse all queries. If fewer are left, [set `serve_stale`](../docs/runbooks/last-sites.md).
- Before step 2, a site with an old or damaged disk, or with another history, does not count as one of those three. One without a witness counts only after [`site confirm-disk`](../docs/runbooks/last-sites.md#three-sites-refuse-after-a-reboot), even with `serve_stale`.
- If it is restarted after it has [dealt](../docs/runbooks/refound.md#3-three-survivors-deal), or was down or paused for a minute, or cannot tell, it refuses all queries and does not count for the others. If no new cluster has served yet, `septet site confirm-disk` ends that. One whose `rescue/` is read-only at a restart refuses too, until that is mended.
  **That also vouches for the disk. If it may be a snapshot or a backup, do step 2 first,** or the sites can deny saved updates.
- If it has missed the publication of a new zone key, it refuses all names until step 4, since validators could reject its signatures. It still counts for the others.
- If one of only three has missed a recovery and an update, guards can refuse until step 4. Try one before you skip that step.
- It shows no serial until it has the estate's, which is after step 2 if its version lacks nothing, and otherwise after step 4. Until then a query for the SOA gets SERVFAIL, so monitor its DNSKEY instead.
- Meanwhile its denials have [an older SOA](../docs/serving.md#denials-while-the-serial-is-in-doubt), which resolvers accept. If `septet status` says that they lack one, do steps 2 to 4 at once.
  `serve_stale = true` also ends that, but may show a serial that has fallen.
- It keeps asking the other sites, and [refuses what they prove stale](../docs/serving.md#stale-data), so leave the peer ports open. If they have renewed a later estate than its own, or its estate is damaged,
  it refuses all queries until it has settled again. If you mean to give that later data up, set `serve_stale`. A restart makes it forget neither such a renewal nor a new cluster.
- It gives secondaries neither transfers nor its SOA, so their copies expire. Take them out of the NS records until the new cluster serves.
- If the lost sites come back before three have withdrawn, the cluster goes on, and the withdrawn sites refuse all queries. [Replace them](../docs/runbooks/replace-a-site.md).
