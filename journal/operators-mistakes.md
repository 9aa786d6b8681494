# More mistakes of an honest operator

One or two plausible mistakes must not lose data or the key, or silence a site. These five were found by following the
runbooks on seven real sites with one thing done wrong, and each now has a test that fails without its fix.

## Folders put back under a running warden

All sites had been restored from a snapshot of incarnation 1, and their earlier folders held incarnation 2. The wardens
were left running while `secrets/` was put back, and `data/` three seconds later. Each warden began a candidate with the
number 2, which failed for want of its data, and which was discarded as having no ticket. That erased all seven shares. With
both folders exchanged at once the same confusion happened to heal the site, so the first two attempts showed nothing.

| Option | |
|---|---|
| Refuse to make a candidate's folder if it exists | Misses a folder that arrives after the candidate was begun. |
| End the warden, and let systemd restart it | A warden that was started by hand stays down. |
| A new event for the state machine | The model would have to search disks that change under it, to arrive at what a restart does. |
| **Remember each folder's inode, and start a new machine when an action names another** | Chosen. The machine is unchanged, and a restart is a case that it already handles. |

It does not notice files that are copied into a folder which it knows. The originals then still exist.

## Keys that nobody holds

`propose-founding --operators` with another cluster's files gave a cluster that could never take an order, and `rescue erase`
went through. So did `change-operator` with an old file while a second key was lost. A signature inside the public file would
show only that the key was once held. So a new key must approve the very order that brings it in.

## A machine that dials out, and that nobody reaches

It caught up, was dealt to, and took its site over. After three such moves no quorum was left to order a fourth. On
loopback a wrong `--host` does it. Between machines the transfer port refuses a caller from another address than the card's, so
it takes a closed firewall, which can be opened, or the address of a gateway that translates only outwards, which cannot.

A pending machine now asks for its ticket only when a quorum has called it back. Routine candidates do not: they must get
tickets without a quorum, and their address has worked before. The call tests one of the four peer ports. A firewall that
opens only some of them can still stall the cluster until it is corrected, and loses nothing.

## A wrong `dns_listen`

It passed `site check`, and status said OK while the sites were restarted and fell silent one by one, because status asked only
the HTTP port. The warden now sets aside an address that leaves the card's host out. Status also sends
each site a query.

## A cluster file from before a move

Status called a healthy cluster critical, and after five moves named the rescue. It now reads the sealed roster. Using the
roster's addresses outright would break a file that rightly differs from the cards, so it follows a card only for a site that is
silent at the file's address, or has been replaced there.

The rest was found in a second round, by the same method.

## The founding keys

A genesis that named a rehearsal's operators gave a healthy cluster and a DS record, and could never take an order. A refounding
with such administrators on its cards could never replace a site, and `rescue erase` went through. We had guessed that five
administrators' keys would each have to be wrong in a different way, but one stale folder of public files does it.

A new administrator's key on a card now approves the order that brings it in, like any other. For the first genesis:

| Option | |
|---|---|
| Approvers sign the genesis, and `site join` checks that | Ten people stand between every trial founding and its first run. |
| Status warns until an order has been carried out | It shows two operators and no administrator, and nothing is refused. |
| **`cluster-file` prints the DS only for a proposal with enough approvals** | Chosen. Publishing the DS is the step that cannot be undone. It needs no state on the log. |

Someone can still compute the DS from the DNSKEY or copy the CDS, but not by a slip.

## A wrong port, and `[::]`

Both silenced a serving site at its restart, and `[::]:53` passed `site check` without a warning, though that socket takes no IPv4.
The warden now sets such settings aside. A port that differs on purpose is declared with `dns_redirected`.

## A forgotten `--site-delay`

With 25 ms in the genesis and 160 ms on the links, updates were saved in 1.3 s and recoveries went through. But no site held a
lease, each answer took 200 ms, 2 of 17 were marked, and status said OK. It now [compares the round trips](../docs/monitoring.md#distances)
with the genesis and warns, so the founder finds out before the DS is published. No order changes the delays later.

## A firewall that opens three of the four peer ports

With the first port closed everywhere, the founding went well and the fourth recovery stalled the cluster. It went on 0.3 s
after the port was opened. With a transfer port closed, recoveries waited and the cluster served. `site check` now tries all four ports
of each peer. It misses a firewall that refuses connections as a port without a listener does.

## An address that is taken off the machine

A site had an anycast address besides its own. The administrator took it off, and corrected `site.toml`, which `site check`
accepted. But `dns_listen` changes only with a restart of the warden. The next routine recovery ended the old replica and
could not bind that address for the new one, so the site was silent on all its addresses. Two such sites of four stopped the cluster.
A restart while the address was absent did the same.

| Option | |
|---|---|
| Leave out an address that cannot be bound | It stays silent when it comes back, which is how an anycast site returns. |
| Bind before the old replica ends, and otherwise give the recovery up | The site is then never refreshed, and a restart still fails. |
| **`IP_FREEBIND` on every public socket** | Chosen. A typing error is still found, since new settings are checked before they are bound. |

A site that had withdrawn skipped that check, so a wrong port that its warden had set aside silenced it in the middle of a rescue.
It now makes the same check. That check also refuses a public address on one of the peer ports, which made every other candidate fail.

## A machine that is rebuilt under the wrong number

Site 5's machine got `site init 4`. The order went through, the sound site 4 was put out, and status counted one machine twice:
"7 of 7 sites serving". The log now refuses a card with another site's address and peer ports. A wrong number at a new address is
still for the approvers to notice.

## Volumes

A volume that was mounted between `site stop` and `site start` got no mark, so the next boot did not wait for it. The warden now looks
whenever it starts a process. `rescue withdraw` and `rescue erase` did not read the marks, and now refuse while a volume is missing.

## An edited genesis, and no last good settings

With `genesis.json` edited and `warden/last-good-settings` deleted too, every site answered SERVFAIL and called itself unfit. Deleting
that file is how one would force a change through, so the genesis that has worked now also has a file of its own, `warden/founded-with`.

## A backup in `data/`

The warden took `data/20270101` for an incarnation and deleted it. `site recover` then waited for ever for a number above it, although the
numbers had gone back. A folder is now left alone if its number is above the active one, has no secrets, and is not the one in its stamp.
The stamp alone would not do, since a hostile replica writes its own. A numbered copy that is only in `secrets/` is still erased:
it is a share that would outlive its recovery. [A pair of folders](#folders-moved-aside-under-a-date) is kept.

## What is left

A zone that outgrows an explicit `memory_mb` raises no alert beforehand.

## A fifth round

It found seven faults, which are all fixed.

| Mistake | What it did | Now |
|---|---|---|
| `site.log` made by root, or `SEPTET_LOG_FORMAT=JSON` | The site exited at its start. | It warns, and logs to standard error or as text. |
| `secrets/` or `data/` on tmpfs | Nothing warned, and a joint outage lost the key. | `site init`, `join` and `check` refuse, and a running site only answers marked. A site on loopback, or with `SEPTET_ALLOW_TMPFS`, is a trial and gets a warning. |
| A bad `rescue/version`, or a new genesis copied over `genesis.json` | A survivor that had withdrawn exited at a restart. | It warns, and serves its testimony's version, or uses the last genesis that worked. |
| `site recover --cold` at a `forked` site | It erased the only copy of that history. | It refuses without `--erase-fork`. |

These fixes have limits. A testimony's version is older than the renewed one, and its signatures may have expired. The other rescue
commands still need the right `genesis.json`. Unless its replica serves, `site recover --cold` compares the site's disk with the
peers' seals itself. It cannot find a fork while no peer answers.

### Survivors that locked onto different estates

Two of four survivors settled with a testimony that the other two lacked, and each pair started `rescue renew`. Nothing was signed,
but no three could ever agree again. Nor could a survivor that turned up after a renewal stand in for a signer.
[The rescue's entry](rescue.md#survivors-that-disagree) has the cure.

## A sixth round

It looked at tokens, volumes, scouts and the rescue's binding, on four real sites. It found five faults, and closed two that were known.

### Folders moved aside under a date

Before a backup was unpacked, `data/1` and `secrets/1` were renamed to `20270101` at all sites. The wardens took those for
incarnations, and within 25 s had erased the only copy of a saved update. With `270101` the sites' numbers jumped there as well.

Both folders are now left alone if their number is above the active one and the stamp names another. `site check` and the log say that
the share must be erased by hand, as must one under any other name. A hostile candidate gains little by forging its stamp, since the warden that began it
deletes it regardless. [The next round](#a-name-below-the-active-number) extended this to lower numbers.

### Another folder's `token.toml`

With a rehearsal's file in `warden/`, `site move-key` took the move for an interrupted one. It had the token sign with the wrong key,
and erased `site.key`. Done at all sites, that left no recovery and no rescue, and `rescue withdraw` still went through. The first command
now compares the two keys, and the second compares the key with the site's card.

### One survivor deals, and the next only days later

In the last eighth of the signatures' lifetime `rescue deal` said to renew first, and `rescue renew` refused at the site that had
dealt. Nothing could be done until the zone was bogus.

| Option | |
|---|---|
| Let a site renew after it has dealt | The serials may be its successor's by then. |
| Judge by the date of the proposal | A second founding, with another survivor, meets the same refusal. |
| **`--after` with the other's dealing** | Chosen. The file shows that it is too late to renew. |

### A cold recovery that is slower than its time limit

With `transfer_mb_per_s = 1`, a state of 126 MB and a period of 100 s, `site recover --cold` became overdue. The scout saw the log
move, so the sound replica was suspended for a new cold candidate, which could not finish either. The site answered SERVFAIL for 26 s,
which would be 150 s with the default period. A narrow link does the same.

| Option | |
|---|---|
| Suspend nobody during an operator's cold recovery | That is the very command for a replica that was caught lying, which could then hold it up. |
| Follow a cold candidate with a warm one | A narrow link could then never carry a cold recovery. |
| **End the suspension if, at the rate of 5 s, the transfer cannot end within it** | Chosen. The old replica is down while the rate is taken, so it cannot spoil that. |

The same run now gives SERVFAIL for 5.8 s. The overdue candidate's progress is still thrown away. Only the estimate has a test, since the whole takes minutes.

### The warden upgraded before the pin

The pinned release had worked, so it was never set aside. But it could not read a setting that the new warden handed it, and was restarted
for ever. If such an executable fails before any process of it has reported, the warden now runs its own, and puts the pin on trial again.
A peer port that is taken at the warden's start has the same effect until the next recovery. The test has `false` for the old release.
The real older build with which we found this also stored its books in another format, so that site still could not serve.

### A volume that is missing at boot

Without `data/` the site had nothing to answer from, and status called it down. The process that stands in now serves `/status` with the reason,
and fetches its peers' newest version into memory. It repeats that, resting four fifths of the time, since answers that grow ever older would be
worse than SERVFAIL. It asks for one part at a time, so a large zone takes minutes over a long link. That was not measured.

### What did no harm

The two volumes were exchanged at all sites, and the volume of `data/` was mounted at both places. Each time all sites were unfit and
deleted nothing, and they saved updates again once the mounts were right. One folder with the files of both, mounted twice, simply works.
We read the quota pool and `priority_clients` for overflows and for settings that cannot be taken back, found none, and ran nothing there.

## A seventh round

It looked at quotas, `priority_clients`, `--drop-own` and moving a site, on four and seven real sites. It found one fault, and closed one that was known.

### A machine that calls from another address

Each card named the second address of its machine, so the kernel chose the first for its calls. Links accept any address, and the
transfer ports only a card's. The founding went well, `site check` passed and status said OK. But no recovery ended, a site that had been down for 25 s
stayed cut off, and one without its `data/` answered SERVFAIL. The documents said to list such an address in `priority_clients`, which did not help.
Nothing was lost, and all sites served as soon as their routes were corrected.

| Option | |
|---|---|
| Bind each call to the card's address | The real cure for such a machine, and not tried. The sandbox would have to let replicas and scouts bind TCP sockets. |
| Open the transfer ports to `priority_clients` | Registrars and guards could then fetch the zone and the books. |
| **`site join`, `rescue join` and `site check` refuse such routes** | Chosen. The message gives the route's option that cures it. |

A route that changes later is found only by `site check`, and a gateway that translates to another address by nothing but the overdue recovery.

### A name below the active number

`data/2` and `secrets/2` were renamed to `0` at all sites before a backup was unpacked, and the only copy of a saved update was erased.
A site takes 144 numbers a day or more, so after ten days `1231` is such a name. The stamp now counts for every number but the active one.
The price is that a hostile replica with a forged stamp keeps its folders, if its warden is restarted after the handover and before they are deleted.
`site check` and the log then name them.

### What did no harm

| Tried | |
|---|---|
| Quotas of 0, 1 and 2³² − 1, for one registrar and for all | Updates stopped at 0 and 1, orders still worked, and the next quota undid it. No run filled the pool. |
| Orders that delete the apex's SOA, NS or DNSKEY, move the apex, or repeat a registrar | Refused. A needless `take-date-back` changed no answer. |
| `priority_clients` with everything, with 20,000 entries, and without a prefix length | The last was set aside, and the others worked. |
| Moves: onto the same machine, with the site's own card, cancelled and ordered again, there and back, and of all four sites before a rescue | Refused or completed. The old machines, started together, saved nothing. |
| `--drop-own` where it was needed, where it was not, and with one testimony given twice | Settling again with all files brought the update back. |
| A founding proposed at a survivor that had not signed, and two genesis files from different dealings | The five sites with one file served, and `rescue erase` refused the other. |
| Copies of three or all sites' folders, run on other machines beside the originals | They stayed cut off, and the cluster saved updates. |

Two things are left. A site that is moved by copying its folder to another address passes `site check`, which takes that for address translation.
It is cut off at once, as status shows, and serves again when the old machine is started. And where all sites share one machine, the transfer ports
cannot tell a copy from its original. Copies that we forced past the address checks there took their sites over, and updates stopped when they had.
