# Every bug from release 0.1.0 to 0.2.0

These are the bugs and limits that were open in 0.1.0, and all that were found since. Each verdict is from the bug's file, the [known issues](../docs/known-issues.md) and [the limits](../docs/limits.md).

| Verdict | Bugs | Meaning |
|---|--:|---|
| [Fixed](#fixed) | 219 | Nothing is known to be left in a cluster that is wholly upgraded, beyond what its row or file notes |
| [Fixed in part](#fixed-in-part) | 45 | A case is left. Its row says whether a fix for that failed, does not exist, or was not reached |
| [Tried and failed](#tried-and-failed) | 5 | Open. A fix was built or modelled, and not kept |
| [Shown to have no fix](#shown-to-have-no-fix) | 16 | Its file has the argument, and it is among [the limits](../docs/limits.md) |
| [Not reached](#not-reached) | 38 | Open, and no fix was built since 0.1.0. That includes those whose options were only weighed |
| [Gone with the fix that caused them](#gone-with-the-fix-that-caused-them) | 11 | No release has them, and no new code cured them |
| All | 334 | |

*Level 8* means that the fix needs `raise-level 8`, and *new wardens* that a pin is not enough. A fix in a command, a guard or a mirror needs that program's upgrade.
Many of the bugs from 880 on came with earlier fixes, and are in no release. A bug without a file of its own links to the one that it shares.
The verdicts are those at release 0.2.0. [The last section](#since-release-020) has what has changed since.

Seven numbers name a bug a second time, and are not counted: 751 is 620, 752 is 621, 760 and 764 are 668, 765 is 665, 768 is 631 and 633, and 1175 is a case of 1121.

## Fixed

| Bug | What | Only, or note |
|--:|---|---|
| [127](bug-647-old-sites-serve-until-told.md) | A survivor that was cut off showed an old serial | |
| [166](bug-166-paused-survivors.md) | Survivors' restarts overlapped | New wardens |
| [173](bug-173-refusal-as-a-held-up-replica-restarts.md) | Wardens restarted their replicas together | New wardens. See also 781 and 1331 |
| [179](bug-647-old-sites-serve-until-told.md) | A survivor denied saved updates until it had settled | |
| [215](bug-215-stall-before-a-cut-is-believed.md) | Two liars had a step of the clocks believed | Level 8 |
| [221](bug-769-erase-fork-went-by-the-date.md) | An intruder could make `--erase-fork` fail | New wardens |
| [234](bug-234-step-back-after-a-stall-puts-the-date-ahead.md) | A step back after a stall left the date ahead | Level 8 |
| [352](bug-352-no-rejoin-in-an-unsealed-handover.md) | No rejoin during an unsealed handover | |
| [364](bug-364-no-pledge-at-a-withheld-handover.md) | No pledge at a withheld handover | |
| [372](bug-511-old-disks-make-an-outage.md) | Two restored sites counted for an outage | |
| [396](bug-396-behind-an-expired-update.md) | An expired update took effect after a later one | Level 8 |
| [501](bug-511-old-disks-make-an-outage.md) | Two survivors refused beside an old disk | Only its likely cause. Its seed no longer takes that course |
| [511](bug-511-old-disks-make-an-outage.md) | Five restored sites counted for an outage | |
| [600](bug-600-name-of-256-octets.md) | A name of 256 octets aborted every replica | Two of its cases have no test |
| [601](bug-601-delegation-over-a-record.md) | A name was delegated over a record that stayed | The abort at every level. Level 8 for the hidden record |
| [602](bug-602-unchecked-order.md) | `propose` wrote an order that no site had checked | |
| [603](bug-603-old-versions-fill-the-disk.md) | Versions that were kept for IXFR filled the disk | |
| [606](bug-606-deleted-seal-record.md) | An order deleted the record at `_seal` | Level 8, or the new `propose` |
| [607](bug-607-held-name-server.md) | The import held the name of the zone's own server | Level 8 |
| [608](bug-608-hold-closes-a-suffix.md) | A hold closed a reserved suffix | Level 8 |
| [609](bug-609-escaped-capital.md) | A `move` with an escaped capital spoilt the counts | Level 8, or the new `propose`. Spoilt counts are not repaired |
| [612](bug-612-sites-stop-together.md) | With `stop_first`, all sites stopped together after an outage | New wardens |
| [613](bug-613-moved-peers-are-not-found.md) | A site did not find peers that had moved while it was down | |
| [620](bug-620-sync-undoes-later-updates.md) | `sync` undid updates that were saved after its file was written | |
| [621](bug-621-sync-takes-cut-files.md) | `sync` deleted what a cut file lacked | |
| [622](bug-622-broken-transfer.md) | A transfer that broke off passed as whole | |
| [623](bug-623-misread-owners.md) | An owners file that was cut or misread made `sync` delete names | |
| [625](bug-625-sync-deletes-all-own-names.md) | A registrar's `sync` deleted all its names | |
| [626](bug-626-sync-frees-used-glue.md) | A registrar's `sync` freed a name whose glue others used | |
| [627](bug-627-undo-leaves-a-thiefs-data.md) | An undo left a thief's data in place | Level 8 |
| [628](bug-628-delegation-outgrows-the-import.md) | A delegation grew until no export imported | Level 8 |
| [629](bug-629-held-name-with-a-quote.md) | One held name with a quote made the backup unreadable | |
| [630](bug-630-backup-without-holds.md) | Someone on the path could take all holds, locks and reservations out of a backup | |
| [631](bug-631-stale-export-with-status-0.md) | An export without saved updates exited with 0 | |
| [632](bug-632-export-of-a-lost-history.md) | `export`, `sync` and a guard's AXFR took a lost history for the current zone | Level 8 against a hostile site |
| [633](bug-633-failed-export-destroys-the-backup.md) | A failed export destroyed the last backup | |
| [634](bug-634-export-with-a-long-serial-period.md) | With a long serial period, a healthy cluster could not be exported | |
| [635](bug-635-one-line-stops-sync.md) | One line stopped the whole `sync` | |
| [640](bug-640-honest-site-stops-the-log.md) | A site that ran on through a rollback stopped the log | What is left belongs to 96 |
| [641](bug-641-founding-beside-a-running-one.md) | A second founding went ahead while the first ran | Unless the operators wrongly state that the first is lost |
| [642](bug-642-rescue-takes-a-lost-history.md) | A rescue took a history that a rollback had abandoned | |
| [643](bug-643-renamed-folder-loses-segments.md) | A renamed data folder lost its segments | New wardens |
| [644](bug-644-deleted-segment-at-a-last-site.md) | A last site did not notice a deleted segment | New wardens |
| [645](bug-645-rescue-after-deleted-data.md) | The rescue after deleted data folders was refused, or lacked saved updates | |
| [646](bug-646-old-sites-are-not-told.md) | Three settings kept old sites from learning of their successor | |
| [647](bug-647-old-sites-serve-until-told.md) | A survivor that had missed a move denied saved names | |
| [648](bug-648-no-export-after-withdrawal.md) | No command read the zone out of sites that had withdrawn | |
| [649](bug-649-rescue-without-a-site-key.md) | A dead token kept a survivor out of the rescue | |
| [650](bug-650-expired-signatures-in-a-rescue.md) | Withdrawn sites and their secondaries served expired signatures | |
| [651](bug-651-mirror-transfers-a-lost-zone.md) | After a rollback, a mirror transferred the lost zone | |
| [652](bug-652-mirror-dark-after-a-rollback.md) | A mirror stayed dark after a rollback, and the status called it current | |
| [660](bug-660-outage-shortens-a-wait.md) | An outage shortened the wait of `retire-key` | Level 8 |
| [661](bug-661-rollover-does-not-wait-for-caches.md) | A rollover did not wait for the caches | Level 8 |
| [662](bug-662-cancelled-rollover-and-cds.md) | A cancelled rollover left the zone bogus below a parent that reads CDS | Level 8 |
| [663](bug-663-unusable-foreign-key.md) | A foreign key failed the whole zone at BIND | Level 8, or the new `propose` |
| [664](bug-664-older-order-undoes-a-newer.md) | An older order undid a newer one | Level 8 |
| [665](bug-665-transfers-without-a-lease.md) | A site transferred a zone that lacked saved updates | |
| [666](bug-666-slow-sites-count-as-absent.md) | Slow sites counted as absent | |
| [667](bug-667-guards-transfer-and-its-serial.md) | A guard's serial fell after its AXFR, and one serial had two zones | |
| [668](bug-668-plain-updates-at-a-guard.md) | A guard without TSIG signed for every local user, and signed old updates | |
| [669](bug-669-false-verdicts.md) | Three verdicts were false, or needlessly unknown | |
| [670](bug-670-updates-sent-after-a-stop.md) | `--parallel` sent new updates after Ctrl-C | |
| [671](bug-671-secret-in-an-error.md) | A typing error published a TSIG secret | New wardens |
| [672](bug-672-text-steers-the-terminal.md) | Other people's text could steer the terminal | |
| [673](bug-673-lease-under-a-slew.md) | A lease outlasted its grant while a time daemon slewed the clock | Once no site runs 0.1.0. No real time daemon was run |
| [674](bug-674-wait-for-clock-under-ntpd.md) | `wait-for-clock` ended as soon as ntpd started | No real time daemon was run |
| [675](bug-675-share-of-zero.md) | A share of zero blocked a renewal | |
| [676](bug-676-ration-shared-with-a-successor.md) | A thief could have its successor blocked for a flood | |
| [680](bug-680-guard-full-of-settled-updates.md) | After 100,000 updates an idle guard refused all others | |
| [681](bug-681-one-client-stalls-a-guard.md) | One client of a guard stalled the others | |
| [682](bug-682-guard-marks-and-drops-codes.md) | A guard marked a healthy cluster's answers, and dropped the code of a refusal | |
| [683](bug-683-transfers-hang.md) | Transfers hung, or blocked each other | |
| [684](bug-684-mirrors-refuse-at-a-recovery.md) | Mirrors refused all queries at a recovery, and at a renewal in a rescue | |
| [685](bug-685-far-mirror.md) | A far mirror never got the zone, or refused queries | |
| [686](bug-686-dark-mirrors-look-sound.md) | Mirrors stayed dark while the status said OK | New wardens |
| [687](bug-687-mirror-forgets-its-past.md) | A mirror forgot its past for IXFR | |
| [688](bug-688-mirrors-falsify-alerts.md) | Scraped mirrors raised a false alert, and silenced the brake's | |
| [689](bug-689-delays-of-the-genesis.md) | Four places used the genesis file's delays, and not those in force | |
| [690](bug-690-scout-pauses-three-survivors.md) | Three survivors refused at each overdue recovery | |
| [691](bug-691-failed-secrets-volume.md) | A failed `secrets/` volume ended the replica | |
| [692](bug-692-hung-witness.md) | A stalled log reader hung the warden, and a hung witness kept its lock | New wardens. It has [a second file](bug-692-stalled-log-reader.md) |
| [693](bug-693-no-restart-after-a-full-disk.md) | Under `--no-restart`, a site went down when its disk had room again | New wardens |
| [694](bug-694-tight-disks.md) | On a tight disk, recoveries waited, looped or left the zone outside segments | |
| [695](bug-695-package-and-pin.md) | The package took a site's folder, and a pinned program could not run | New wardens, and the new package |
| [697](bug-697-repeated-list-and-old-limit.md) | A corrected list was refused, and the brake's warning came back | Level 8 |
| [754](bug-402-witness-that-lags.md) | A disk that went back by under a second passed as current | New wardens, and a witness |
| [756](bug-647-old-sites-serve-until-told.md) | Restored or restarted sites denied saved names after a rescue | |
| [757](bug-647-old-sites-serve-until-told.md) | A lost site that returned served the old zone | |
| [758](bug-758-old-stolen-identities.md) | Stolen identities of long-replaced replicas could feign an outage | Level 8 |
| [759](bug-759-no-sandbox.md) | Without Landlock or seccomp, an intruder outlasted every recovery | New wardens, and not under `allow_no_sandbox` |
| [762](bug-762-nonce-point-calculated-once.md) | A nonce point was calculated only once without SIMD | |
| [763](bug-763-share-with-a-second-name.md) | A share with a second name was not overwritten | New wardens |
| [766](bug-766-guard-goes-back.md) | A guard went back behind what it had shown | |
| [771](bug-755-rescue-loses-updates-in-silence.md) | Five old disks left no rescue | |
| [772](bug-772-raise-behind-a-new-operator.md) | A raise behind a change of operator aborted a replica that lacked the level | |
| [782](bug-647-old-sites-serve-until-told.md) | A seal that a rescue had given up darkened the survivors | |
| [850](bug-850-status-misses-stopped-updates.md) | The status counted no fault while updates stood still | |
| [861](bug-861-serial-falls-in-a-move.md) | The serial fell in a move from another signer | Level 8 |
| [862](bug-862-receipts-under-the-zones-key.md) | `receipt verify --dnskey` rejected true receipts | |
| [863](bug-863-rollover-with-short-signatures.md) | A rollover with short signatures made the zone bogus | Level 8 |
| [864](bug-864-history-omits-a-change.md) | `septet history` left out a saved change | |
| [870](bug-870-left-out-site-stays-out.md) | A site that was left out of a raise never voted after its upgrade | New wardens, or the new `site recover` |
| [871](bug-870-left-out-site-stays-out.md) | Its recovery went on with the old program | As 870 |
| [880](bug-880-held-above-an-overlooked-record.md) | A held name above an overlooked address spoiled every backup | Level 8 |
| [881](bug-881-silent-deletion-at-the-raise.md) | The raise to level 8 deleted a hidden delegation in silence | The raise is refused. Until then the name stays hidden |
| [882](bug-882-export-of-an-earlier-cluster.md) | `sync` with an export of an earlier cluster undid saved updates | |
| [883](bug-883-update-that-changed-nothing.md) | `sync` undid a later update that had changed nothing | Level 8 |
| [884](bug-884-stamp-before-a-byte-order-mark.md) | The manual's nightly script failed for ordinary dumps | |
| [885](bug-885-sync-never-matches-its-export.md) | A cluster did not match its own export | |
| [886](bug-886-undo-of-a-large-hoster.md) | `sync` could not renumber a large hoster | |
| [887](bug-887-restore-invents-an-owner.md) | A restore gave the registry a name that had been free | |
| [888](bug-888-quadratic-sync.md) | `sync` took a time that was quadratic in a hoster's glue | |
| [890](bug-890-third-site-carries-a-lost-history.md) | An honest site carried a lost history's certificates over | What is left belongs to 96 |
| [892](bug-892-transfers-wait-for-a-silent-site.md) | One silent site made a guard's AXFRs queue | |
| [893](bug-893-lone-transfer-is-cut-off.md) | The only running AXFR was cut off | |
| [930](bug-647-old-sites-serve-until-told.md) | `rescue erase` left the shares after a second rescue | |
| [940](bug-940-roster-of-a-lost-history.md) | Commands took the roster and the zone keys of a lost history | While three sites have leases |
| [980](bug-980-backdated-signatures.md) | An expired update undid one that was signed just after its expiry | Level 8 |
| [981](bug-981-release-of-a-newer-hold.md) | An older `release` lifted a newer hold | Level 8 |
| [982](bug-982-done-order-called-void.md) | `submit` called a done order void as an outage ended | |
| [990](bug-990-snapshot-from-before-the-upgrade.md) | A snapshot from before the upgrade ignores its witness | New wardens |
| [1000](bug-1000-names-below-a-stray-cut.md) | One stray NS line made `sync` delete all names below it | |
| [1001](bug-1001-swallowed-records.md) | A bad DS swallowed other names' records, and `sync` deleted those | |
| [1002](bug-1002-file-older-than-the-cluster.md) | Bug 882 remained for exports of 0.1.0 | Level 8 |
| [1003](bug-1003-empty-deletions-wipe-the-history.md) | Any key could wipe the history | |
| [1004](bug-1004-half-changed-hoster.md) | `sync` half changed a large hoster at level 7 | |
| [1005](bug-1005-far-mirror-under-bbr.md) | Under BBR, a far mirror refused queries | |
| [1010](bug-1010-unusable-apex.md) | One unusable record at the apex made `sync` skip the whole zone | |
| [1011](bug-1011-dropped-records-swallow-others.md) | Bug 1001 remained for records that are dropped | |
| [1012](bug-1012-hold-beyond-the-history.md) | Bug 981 remained once the hold had left the name's history | Level 8 |
| [1013](bug-1013-barred-survivor.md) | A survivor whose replica was kept down darkens an outage | New wardens |
| [1014](bug-1014-erase-fork-at-a-needed-site.md) | `--erase-fork` at a site whose vote is needed stops updates for 14 s | New wardens |
| [1015](bug-1015-stalls-on-small-disks.md) | Updates stall if every disk is too small for a recovery | New wardens |
| [1020](bug-1020-damaged-witness-slot.md) | A damaged witness falls back on its older record | New wardens |
| [1040](bug-1040-second-hold-during-a-sync.md) | `sync` deleted a name that got a second hold during the run | Level 8 |
| [1041](bug-1041-order-for-an-odd-name.md) | `set-records` misread a name with `;`, `"` or `(` | |
| [1042](bug-1042-large-held-name-stops-an-undo.md) | One large held name stopped an undo with edited files | |
| [1043](bug-1043-old-export-with-a-large-rrset.md) | An export of `9c93cd50` with over 100 addresses of one host did not import | |
| [1044](bug-1044-slow-handover-on-a-full-disk.md) | On a full disk, a handover that took over 5 s held the recovery up for ten minutes | New wardens |
| [1070](bug-1070-restart-forgets-the-successor.md) | Old sites forgot a successor's seal when they restarted | |
| [1080](bug-1080-starting-site-passes-as-lost.md) | A site that was starting passed as lost | |
| [1090](bug-1090-expired-in-the-first-seconds.md) | Signatures that had just expired were sent, and the check blamed good ones too | |
| [1091](bug-1091-rejoined-site-seems-sound.md) | The status said nothing of a site that had rejoined from an old disk | |
| [1092](bug-1092-rescue-trusts-any-watermark.md) | A rescue took a disk as sound on a witness that showed nothing of it | |
| [1093](bug-1093-reserves-fill-a-shared-disk.md) | The wardens of `septet up` filled a shared disk, and it waited for ever | |
| [1094](bug-1094-guard-taken-for-a-secondary.md) | In an outage, a guard at a secondary's address had no SOA | |
| [1120](bug-1120-votes-before-the-first-version.md) | Votes before the first version did not wait for the witness | New wardens |
| [1122](bug-1122-withdrawn-fork-serves.md) | A forked site served the lost history once it had withdrawn | |
| [1123](bug-1123-old-disks-serve-once-withdrawn.md) | Restored sites denied saved names once they had withdrawn | |
| [1124](bug-1124-switching-one-survivor.md) | The runbook of a founding darkened the zone | In the runbook |
| [1125](bug-1125-replaced-machine-withdraws.md) | A machine that had been replaced passed as a survivor | New wardens |
| [1126](bug-1126-second-founding-does-not-wait.md) | A second founding did not wait out the lost sites | |
| [1127](bug-1127-third-founding-asks-nothing.md) | A third founding asked nothing about the second | |
| [1128](bug-1128-erase-behind-the-firewall.md) | Old shares could not be erased behind the manual's firewall | In the runbook |
| [1140](bug-1140-mirror-takes-over-too-soon.md) | A large mirror's successor took the port before it had a link | |
| [1141](bug-1141-slow-mirror-never-serves.md) | A mirror whose first fetch was slow never served | |
| [1142](bug-1142-mirror-refuses-at-a-tick.md) | A mirror with secondaries refused queries at each tick of the serial | |
| [1160](bug-1160-referral-passes-as-a-denial.md) | `retire-key` took any reply without a DS for the parent's denial | |
| [1161](bug-1161-name-registered-during-a-sync.md) | `sync` took away a name that was registered during its run | Level 8 |
| [1162](bug-1162-left-over-slots.md) | Left-over slots of a witness made sites unfit at their next upgrade | New wardens |
| [1163](bug-1163-glue-goes-back.md) | A guard went back behind an address that it had shown as another name's glue | |
| [1170](bug-1170-told-to-serve-an-old-disk.md) | `serve_stale` let a restored site answer once it had withdrawn | |
| [1171](bug-1171-pending-machine-withdraws.md) | A new machine that had not taken over passed as a survivor | |
| [1172](bug-1172-unconfirmed-disk-serves-once-withdrawn.md) | A restored site without its witness answered once it had withdrawn | |
| [1173](bug-1173-replaced-while-down.md) | A machine that was replaced while it was down answered as a survivor | |
| [1174](bug-1174-advice-to-a-replaced-machine.md) | The advice to a replaced machine was a dead end | |
| [1190](bug-1190-braked-key-transfers-slowly.md) | A key whose brake was used up made one transfer in each round | |
| [1200](bug-1200-names-given-to-the-registry.md) | A transfer to the registry put names beyond an undo | Level 8 |
| [1202](bug-1202-stop-first-takes-a-needed-vote.md) | `stop_first` took a needed vote | New wardens |
| [1203](bug-1202-stop-first-takes-a-needed-vote.md) | An outage during a `stop_first` recovery left the zone dark | New wardens |
| [1204](bug-1204-deleted-folder-taken-for-a-full-disk.md) | A candidate took its deleted folder for a full disk | |
| [1205](bug-1205-restarts-after-deleted-folders.md) | Overdue restarts darkened the zone after all data folders were deleted | New wardens |
| [1206](bug-1206-log-end-overwritten.md) | A second deletion overwrote the only copy of saved updates | |
| [1207](bug-1207-late-rejoin-after-deleted-folders.md) | Three deleted folders stopped updates for two periods | New wardens |
| [1215](bug-1215-hung-reads-keep-the-lock.md) | A witness whose reads hang kept a killed warden's lock | New wardens |
| [1216](bug-1216-withdrawal-hangs-with-its-witness.md) | A withdrawal hung with its witness | |
| [1217](bug-1217-new-volume-never-used.md) | An empty volume in place of a hung witness was never used | New wardens |
| [1218](bug-1218-new-machine-cannot-withdraw.md) | A new machine that had its share could not take part in a rescue | |
| [1219](bug-1219-told-to-serve-backs-others.md) | A withdrawn site with `serve_stale` made others deny saved names | |
| [1230](bug-1230-digest-types-in-a-move.md) | A move made the zone bogus if the DS records differed in their digests | In the runbook |
| [1231](bug-1231-fresh-volume.md) | `site check` passed a folder that the site could not write | |
| [1232](bug-1232-breaks-without-a-step.md) | The changelog lacked some changes that break programs | In the changelog |
| [1235](bug-1235-raise-of-the-serial-is-undone.md) | An order for the apex undid a raise of the serial in its block | |
| [1236](bug-1236-freed-names-keep-their-quota.md) | A name without records never gave its quota back | |
| [1250](bug-1250-sync-overlooks-the-apex.md) | `sync` exited with 0 although the apex differed | |
| [1251](bug-1251-backup-with-a-name-inside-another.md) | A backup with a name inside another did not import | |
| [1260](bug-1260-testimony-without-its-genesis.md) | A second founding dropped the blocks of a testimony | |
| [1300](bug-1300-old-thaw-refused.md) | For a week after the raise, the program of 0.1.0 could freeze and not thaw | |
| [1301](bug-1301-refused-raise-aborts-old-sites.md) | A refused raise left a decision that release 0.1.0 could not read | |
| [1302](bug-1302-sync-deletes-a-dropped-name.md) | `sync` deleted a name that its export had | |
| [1316](bug-1316-nothing-found-and-nothing-said.md) | A second founding that found nothing of the first did not say so | |
| [1317](bug-1317-other-mounts.md) | Other mounts used up a hung witness's helpers | New wardens |
| [1330](bug-1330-waiting-turns-stop-together.md) | With `stop_first`, the turns that had waited stopped together | New wardens |
| [1332](bug-1332-warnings-under-an-old-warden.md) | A new replica filled its log under a warden of 0.1.0 | |
| [1340](bug-1340-stop-first-after-an-outage.md) | The reproducer of bug 612 showed again | New wardens. It has the cause of 1330 |
| [1350](bug-1350-undo-frees-a-name-of-the-registry.md) | An undo freed a name of the registry's | |
| [1351](bug-1351-undo-hides-an-address.md) | An undo hid an address of the registry's | |
| [1360](bug-1360-dark-mirror-of-an-old-replica.md) | A replica of 0.1.0 did not report a mirror that no longer heeded it | Only the report. The refusals stay, as the cost of 758 |
| [1370](bug-1370-sync-right-after-a-quota.md) | `sync` missed a limit that was set a moment before | |
| [1401](bug-1401-pool-of-outcomes-blames-the-registrar.md) | A used-up pool of outcomes was reported as a full quota | |
| [1403](bug-1403-json-line-without-a-level.md) | A replica's fatal error had no level in a JSON log | New wardens |
| [1404](bug-1404-mirror-run-by-root.md) | Root's run of a mirror left files that its service could not open | |
| [1420](bug-1420-undo-frees-a-transferred-name.md) | An undo freed a name of the registry's that had gone to a registrar | |
| [1421](bug-1421-sync-undoes-an-idle-order.md) | `sync` undid a later order that had changed nothing | Level 8 |
| [1423](bug-1423-skipped-name-is-deleted.md) | `sync` deleted a name that it reported as skipped | |
| [1424](bug-1424-one-mark-stops-sync.md) | One mark that did not fit stopped all of `sync` | |
| [1425](bug-1425-undo-misses-a-name-of-the-registry.md) | An undo did not report a free name that had become the registry's | |
| [1440](bug-1440-late-survivor-cannot-withdraw.md) | A survivor that turned up was told to wait for a cluster that had ended | |
| [1441](bug-1441-history-of-glue.md) | `history` denied the changes of a glue address | |
| [1442](bug-1442-survivor-that-has-not-dealt.md) | A survivor that had not dealt ignored a long absence | |
| [1444](bug-1444-survivor-that-missed-a-rollover.md) | A survivor that had missed a rollover gave bogus answers | |
| [1460](bug-1460-void-order-in-the-simulator.md) | The simulator's operators did not repeat a void order | A fault of the simulator |
| [1510](bug-1442-survivor-that-has-not-dealt.md) | The advice that came with the fix of 1442 could have a restored disk confirmed | In the texts |
| [1513](bug-1513-idle-deletions-hold-up-sync.md) | Deletions of free names held up a run of `sync` | |
| [1514](bug-1331-two-restarts-beside-a-dead-site.md) | The lists said less of 1331 and 769 than their files | In the texts |
| [1532](bug-1532-failed-withdrawal-darkens.md) | A withdrawal that had to be repeated darkened the survivors | |
| [1533](bug-1533-late-withdrawal-ends-an-absence.md) | A late survivor denied saved names once it had withdrawn | |
| [1534](bug-1534-slow-witness-undoes-a-confirmation.md) | A slow witness undid `site confirm-disk` | |
| [1540](bug-1540-history-of-a-suffix.md) | `history` told a suffix's changes as those of a name below it | |

## Fixed in part

| Bug | What | The rest |
|--:|---|---|
| [9](bug-09-stale-answers-from-sites-that-are-cut-off.md) | Hostile sites can feign an outage, and lone sites refuse | A site now heeds every later seal. No fix for sites that are cut off. For those that are behind, a further fix failed. Counting a stand-in was not reached |
| [23](bug-23-restored-quorum.md) | A restored quorum loses saved updates | A new site needs a witness, or a choice against one. No fix without |
| [24](bug-24-three-old-disks.md) | Three old disks stop the updates, or lose some | They rejoin if one has its keys. With none, not reached. No fix for the loss when all seven sites are faulty |
| [25](bug-25-frozen-with-its-clock.md) | A paused machine gives stale answers | Fixed by default. No fix under `never_paused` |
| [31](bug-31-own-order.md) | A hostile site chooses the order of open updates | Fixed for a sender's own use of the brake. No fix for stock clients. Quotas of back ends and of other connections were not reached |
| [41](bug-41-thief-holds-on.md) | An intruder holds up its replacement | New wardens end its replica after three periods. Ending the fault unaided was not reached |
| [60](bug-60-expired-signatures-after-a-stop.md) | Expired signatures after a long stop | Fixed if a time daemon or three sites give the date. A fix of the rest failed (1280) |
| [111](bug-111-replayed-fork.md) | Planted seals hold up an intruder's replacement | New wardens end its replica after three periods. No fix for the need of an operator |
| [116](bug-116-dark-without-finalizations.md) | Sites refuse if no block becomes final | The limit on small blocks is gone. That on a pledge's bytes was not reached |
| [151](bug-151-early-roster.md) | An early roster darkens a guard | Not reached if that roster replaces a survivor |
| [236](bug-236-thief-in-a-candidate-feigns-a-fork.md) | A thief in a candidate feigns a fork | As 111 |
| [272](bug-272-update-open-at-a-handover.md) | An update that is open at a handover gets SERVFAIL | Fixed, except under TLS or beside other open updates of its connection: the successor replies |
| [366](bug-366-second-founding.md) | A second founding loses the first one's updates | The silent cases are fixed. No fix if no copy is left, or `--first` is false |
| [371](bug-647-old-sites-serve-until-told.md) | Old sites deny saved names after a rescue | Fixed for those that were down. No fix for three that keep running, cut off |
| [373](bug-373-no-witness-by-default.md) | Three restored sites lose saved updates | As 23 |
| [374](bug-374-cut-files.md) | Files that were cut short were taken | A trial still takes one that shows no cut. Only refusing every plain file could end that, which was decided against |
| [392](bug-392-backlog.md) | An overload lowers the rate of saved updates | A false acknowledgment no longer ends the back-off. The overload itself was not reached |
| [402](bug-402-witness-that-lags.md) | A witness vouched for a disk that lacked votes | Fixed with new wardens. File systems that move blocks were not reached |
| [461](bug-461-handover-without-its-proof.md) | Survivors lack a handover's proof | Not reached if they have only fetched it |
| [502](bug-502-benched-site-waits-for-its-turn.md) | Updates wait for a benched site | Two causes are fixed, one only at level 8. Not reached if a step hides the whole stall. Its seed's later failure was 1460 |
| [604](bug-604-one-entry-for-many-names.md) | One entry listed every name below `co` | Fixed at level 8. Not reached for a registrar's list that 0.1.0 has imported |
| [605](bug-605-outage-never-ends.md) | An outage did not end after a table of delays had once been too long | Fixed at level 8. The wait at each restart was not reached |
| [610](bug-610-large-names-cannot-shrink.md) | A large apex or held name could not be shrunk | Fixed at level 8. Not reached for a name with about 480 used hosts |
| [624](bug-624-reading-two-exports.md) | The files of two exports were read as one backup | Fixed for new exports. No fix for two of 0.1.0 that have the same names |
| [698](bug-698-units-under-systemd.md) | The units under a real systemd | They were changed by systemd's manual. A run under a real systemd was not reached |
| [699](bug-699-early-update-bars-others.md) | An update that was not valid yet barred its whole connection | No fix for an update that requires a serial which is yet to come |
| [755](bug-755-rescue-loses-updates-in-silence.md) | A rescue lost saved updates in silence | No fix if the operators wrongly call a survivor honest |
| [767](bug-767-young-snapshot.md) | A rollback to a young snapshot went unnoticed | Fixed at level 8, for a client that looks in time. A fix for restored clocks failed (1315). Late clients were not reached |
| [769](bug-769-erase-fork-went-by-the-date.md) | `--erase-fork` went by the date | Fixed with new wardens. For the last second, two forms of a fix were built and failed |
| [773](bug-603-old-versions-fill-the-disk.md) | A peer pinned old versions, and one registrar can take all loans of memory | The loans were not reached |
| [776](bug-776-older-soa-with-two-sites-down.md) | Marked denials had an older SOA where none is allowed | The scene that could be repeated is fixed. The two runs were never traced |
| [777](bug-777-unbound-orders.md) | An order from before the raise to level 8 undid a newer change | Fixed at level 8. Orders that the sites have not checked were not reached |
| [778](bug-778-unsigned-replies.md) | Previews, histories and the status could be forged on the path | Fixed at level 8. The reports of sites without a key were not reached |
| [779](bug-779-thief-in-a-slow-candidate.md) | A thief in a clean candidate can stay for eight periods | Fixed with new wardens while a quorum seals. The rest was not reached |
| [780](bug-780-parent-has-a-lost-key.md) | The parent was left with the DS of a key that is gone | Fixed for `retire-key`. No fix if the key is lost with its cluster |
| [784](bug-784-pledges-of-a-restored-memory.md) | A machine that was restored with its memory pledged | Fixed with new wardens. Not reached if the witness has not answered since the replica's start, or after `site confirm-disk` |
| [800](bug-800-failing-execution.md) | A block whose execution panicked ended every replica | Not reached beside a raise of the level, or a change of sites or people |
| [860](bug-860-repeated-nsupdate-is-dropped.md) | `nsupdate` got NOERROR for an update that was not applied | Not reached for a site that is behind or was restarted |
| [1121](bug-1121-lone-site-after-a-founding.md) | One old site that heard nobody denied saved names after a founding | No fix among sites of 0.1.0, nor for the refusals beside a slow survivor |
| [1331](bug-1331-two-restarts-beside-a-dead-site.md) | Two overdue restarts can meet beside one dead site | Narrowed beside a site that refuses connections, where short refusals remain. Not reached beside a silent one |
| [1400](bug-1400-orphan-glue-beside-a-held-name.md) | Orphan glue beside a held name got no owner | Fixed only for clusters that begin at level 8. An older genesis fixes its import, so there the order `move` must give the name an owner |
| [1422](bug-1422-hidden-address-becomes-glue.md) | An address that a delegation hid became its glue | Fixed for `sync`. The import only warns, and a fix for it was not reached |
| [1426](bug-1426-sync-undoes-updates-during-its-run.md) | `sync` undid updates that were saved during its run | Fixed at level 8. Not reached in three narrow cases |
| [1443](bug-1443-survivor-of-an-earlier-key-period.md) | Guards refused beside a survivor that had missed a key period | Not reached for a new guard, if the survivor has missed updates too (1512) |
| [1541](bug-1541-guard-doubts-its-own-repeat.md) | A guard failed saved updates | Open in 0.2.0, with no fault, whenever a request reached a site before f + 1 had signed. This page once called it fixed, since its test could not show that |

## Tried and failed

| Bug | What | The attempt |
|--:|---|---|
| [43](bug-43-long-timeouts.md) | Long pauses and timeouts outlast their cause | Two cures, in the simulator. One used up memory, and one stopped updates on slow links |
| [96](bug-96-replayed-finalization.md) | Replayed votes stop the log after a rollback | An order that ended the epoch caused 1180 to 1183 |
| [761](bug-761-old-share-of-a-site-that-is-cut-off.md) | A site that is cut off keeps its old share | Two ways to erase the share failed in the model, and neither was built. A third was not tried |
| [774](bug-774-slow-recovery-begins-anew.md) | A slow recovery begins anew, and recoveries cut transfers off | Sparing a slow candidate let an intruder stay. Nothing was built for the transfers |
| [1100](bug-1100-saved-and-never-sealed.md) | Beside two faults and a cut link, updates were saved and never sealed | Passing nonce rows on caused 1191 |

## Shown to have no fix

| Bug | What | Why |
|--:|---|---|
| [21](bug-21-barred-after-power-cut.md) | A registrar that shared a step of the clocks is barred | Its new updates look like replays. The fix of 396 has widened it |
| [26](bug-26-valid-update-refused.md) | Updates get SERVFAIL after clocks that were ahead | Setting them right looks like a step back |
| [27](bug-27-expired-takes-effect.md) | An expired update takes effect if the clocks are behind after a power cut | It looks like a shorter cut. At level 8 it cannot undo a later update |
| [40](bug-40-forged-referrals-and-replays.md) | Forged referrals and replays at a stock resolver | DNSSEC signs neither NS nor glue, and revokes nothing |
| [42](bug-42-thief-leftovers.md) | A cancelled machine keeps the key to a share | A machine that is down erases nothing |
| [98](bug-98-refused-under-a-date-ahead.md) | New keys are barred when a wrong date really comes | Their updates look like ones that were refused |
| [121](bug-121-expired-update-has-no-outcome.md) | An expired update gets no outcome | It looks like a valid one under clocks that are ahead |
| [233](bug-233-witness-of-a-step-withholds-its-vote.md) | A rebooted site withholds its vote after a step | If it voted, an expired update could take effect |
| [380](bug-380-dark-at-the-first-withdrawal.md) | Two survivors refuse if the third stops before it withdraws | It has told nobody, and two sites must refuse (9) |
| [696](bug-696-validating-knot-and-foreign-keys.md) | Foreign keys stop a Knot secondary that validates | The fault is Knot's |
| [753](bug-373-no-witness-by-default.md) | A witness that is restored with its site vouches for it | Every byte is as after a power cut |
| [770](bug-770-signatures-of-a-future-date.md) | What was signed under a future date can be replayed then | DNSSEC cannot revoke a signature |
| [891](bug-891-rollback-loses-a-key.md) | A rollback to before a rollover loses the key | No share of the new key is left |
| [1060](bug-1060-two-clocks-one-key.md) | A client can bar another of the same key whose clock is behind | Its updates look like ones that were given up |
| [1129](bug-1129-dark-without-witnesses.md) | All sites run and refuse after a reboot without most witnesses | They look like a restored quorum |
| [1201](bug-1201-reboots-in-an-outage.md) | Slow reboots in an outage darken the survivors | The silent sites may have founded a successor |

## Not reached

| Bug | What | Note |
|--:|---|---|
| [22](bug-22-packet-loss.md) | Late updates on thin or lossy links | |
| [32](bug-32-pool-of-quotas.md) | The default quotas share a pool | |
| [45](bug-45-strangers-at-a-guard.md) | Strangers hold up a guard's updates and connections | |
| [46](bug-46-slow-transfers.md) | A returning site needs the memory for two zones | |
| [49](bug-49-fifth-vote.md) | An overdue recovery takes a needed vote | |
| [53](bug-53-addresses.md) | `site check` misses a firewall at the idle ports | |
| [54](bug-54-two-faults-far-apart.md) | Late updates beside two hostile sites, far apart | |
| [57](bug-57-costly-blocks.md) | Costly blocks make updates late, and a guard waits for seals | |
| [58](bug-58-refusals-beside-two-hostile-sites.md) | Refusals when a link stalls beside two hostile sites | |
| [59](bug-59-undiagnosed.md) | Four undiagnosed failures, and a leak | The leak went with commonware's network |
| [70](bug-70-dark-under-overload.md) | Refusals and stalls with far too few cores | |
| [71](bug-71-dark-after-a-restored-quorum.md) | Sound sites refuse beside a restored quorum | The fix of 511 has widened it on purpose |
| [91](bug-91-pledge-of-a-replaced-machine.md) | A machine that is being replaced is no survivor | |
| [100](bug-100-steps-beside-stalls.md) | An expired update takes effect after a stall and a step back | At level 8 it cannot undo a later update. No fix exists only if the two honest sites are out of reach |
| [102](bug-102-one-name-one-round.md) | Overlapping updates take a round each | |
| [120](bug-120-refusals-when-an-outage-begins.md) | Refusals for 2 s as an outage begins | |
| [123](bug-123-far-site-returns-late.md) | A far site returns late | |
| [124](bug-124-late-answers-when-an-outage-ends.md) | Late answers as an outage ends | |
| [125](bug-125-late-handover-as-far-sites-return.md) | Late updates as far sites return | |
| [176](bug-176-denials-without-soa.md) | Denials lack their SOA, or hostile sites repeat an older one | |
| [181](bug-181-late-refusals.md) | Full sites stop the log if blocks are very late | |
| [246](bug-246-five-sites-with-slow-disks.md) | Late updates with five sites and slow disks | |
| [340](bug-340-far-guard-waits-longer.md) | A far guard takes 4.8 s to give up | |
| [393](bug-393-denials-wait.md) | Denials wait between distant sites | |
| [410](bug-410-fast-uptime-withholds-its-vote.md) | An update that has just expired takes effect after a stall | Its file argues that only the width could shrink |
| [420](bug-420-replayed-and-unheard-seals.md) | A lost history's seal passes for a successor's | |
| [450](bug-450-two-leaders-down-at-the-peak.md) | Late updates at the peak beside two faults | |
| [454](bug-454-new-links.md) | A peak on new links is late | Attempts to show it in a test failed |
| [455](bug-455-stampede.md) | Late updates as sites return to a race | |
| [611](bug-611-raise-holds-updates-up.md) | `raise-level` holds updates up in a large zone | |
| [775](bug-775-failures-of-the-last-check.md) | No entry named some failures of the last check of 0.1.0 | |
| [781](bug-781-restart-of-a-needed-replica.md) | Three survivors refuse while one is restarted | |
| [783](bug-783-two-more-undiagnosed-failures.md) | Mirrors refused two queries, and a replica kept its memory | |
| [1402](bug-1402-refusals-without-the-site-key.md) | A site whose token fails refuses queries at each overdue restart | |
| [1445](bug-1445-restarts-delay-a-rejoin.md) | Overdue restarts delay a rejoin | Seen only with a period of 60 s |
| [1511](bug-784-pledges-of-a-restored-memory.md) | Since the fix of 784, a failed witness can darken three survivors | Kept as that fix's cost. Promise D59 is narrowed |
| [1512](bug-1443-survivor-of-an-earlier-key-period.md) | New guards refuse beside a survivor that has missed a key period and updates | Found by reading |
| [1535](bug-1535-read-only-survivor.md) | A withdrawn survivor on a read-only disk refuses after a restart | It came with the fix of 1442 |

## Gone with the fix that caused them

| Bug | What | The fix that was undone |
|--:|---|---|
| [1180](bug-1180-end-epoch-below-level-8.md) | `end-epoch` could not be submitted below level 8 | That of 96 |
| [1181](bug-1181-obeyed-alone-and-stale.md) | A site that had obeyed `end-epoch` alone gave stale answers | That of 96 |
| [1182](bug-1182-obeyed-alone-and-silent.md) | A site never voted again, and the status called it sound | That of 96 |
| [1183](bug-1183-end-epoch-lost-updates.md) | `end-epoch` lost saved updates | That of 96 |
| [1184](bug-1184-no-detour-beside-idle-sites.md) | No detour was taken beside two sites that did not sign | That of 1100 |
| [1191](bug-1191-detours-darkened-guards.md) | Detours for signing made guards fail the whole zone | That of 1100 |
| [1280](bug-1280-dark-with-clocks-ahead.md) | Clocks that came back far ahead darkened the zone | That of the rest of 60 |
| [1315](bug-1315-dark-after-an-undone-restore.md) | Guards stayed dark after a restore had been undone | That of the rest of 767 |
| [1361](bug-1361-dark-zone-reported-as-served.md) | The status missed refusals by a wrong clock | That of the rest of 60 |
| [1530](bug-1530-power-cut-passes-for-a-fork.md) | A power cut during a deletion passed for a fork | 769 |
| [1531](bug-1530-power-cut-passes-for-a-fork.md) | An emptied folder passed for a fork | 769 |

## Limits without a number

These entries of [the limits](../docs/limits.md#scope) are not counted above. They are the product's scope. No fix was tried for them, and only the first was shown to have none.

- A cluster that was founded again, has rolled its key and has fewer than three sites left loses that key, as in bug 780.
- No outside cryptographer has reviewed the resharing.
- The guard's proofs make the zone walkable.
- The zone key is of algorithm 15 or 13, and the cluster key cannot be rolled.
- With algorithm 13, fewer than five sites cannot renew signatures.
- There are no wildcards, CNAME, DNAME or labels that look like NSEC3 hashes.
- Secondaries are outside the promises, and mirrors have limits of their own.
- The brake does not limit redirections, and an order for over 256 names is not atomic.
- A cold recovery holds two copies of the zone, and damage beneath a segment shows only after a reboot.
- Nothing from before format 6 works, and updates pause in the upgrade from `9c93cd50`.
- Updates stop when the zone needs all of `memory_mb`.
- Registrars that collude add their shares and quotas up.
- Forged updates can crowd out a registrar that sends over UDP.
- Over real TCP between continents, large blocks add to an update's time.

## Since release 0.2.0

| Bugs | What became of them |
|---|---|
| 1426, and `sync` with an export or a dump that lags | Fixed: [`sync` goes by counts](sync-by-counts.md) |
| 664, 777, and an older order whose value has come back | Fixed: [every order is bound to a count](orders-bound-to-counts.md) |
| 860, 1541 | Fixed: [the same bytes always get the same outcome](same-bytes-same-outcome.md) |
| [1100](bug-1100-saved-and-never-sealed.md) | Fixed beside two sites that are down: a third site relays the link. The first seconds remain, and so do two sites that are heard and do not sign |
| 402, 784, and a restore beside empty witnesses | Fixed: [no cluster goes on from old disks](no-going-on-from-old-disks.md) |
| 96, 111, 236, 420, 767, 769 | Limits. Their code is unchanged, but no runbook leads to a rollback in place any more |
| [671](bug-671-secret-in-an-error.md), [1422](bug-1422-hidden-address-becomes-glue.md) | Fixed |
| [1776](bug-1776-absent-and-pledging.md) | New, and fixed: two hostile sites feigned an outage by being absent while their pledges counted |
| [776](bug-776-older-soa-with-two-sites-down.md) | Explained: wardens had restarted overdue replicas on starved cores, which then were absent. That is limit 176 |
| 9, 27, 60, 100, 176, 410, 641, 761, 779 | Limits. In 27, 100 and 410, `submit` [no longer calls the order void](void-by-the-logs-date.md) |
| 215, 234, 396, 601, 606 to 608, 611, 627, 628, 632, 660 to 663, 697, 758, 861, 863, 883, 1002, 1040, 1161 | Gone, since [no update or order runs at an old level](one-live-level.md). 604, 609 and 881 leave traces in old data, which are among the limits |
| 173, 673, 870, 871, 1015, 1207 | Gone, since [no site runs beside an older release](one-protocol.md) |
