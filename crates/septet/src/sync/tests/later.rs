//! Bug 620: what was saved after the files' data was read stays.

use super::*;
use septet_ledger::update::Refusal;
use septet_zone::stamp::Stamp;

const NAMES: &str = "a NS a.\nb NS a.\nc NS a.\nd NS a.\ne NS a.\n";

fn plan(it: &Registry, zone: &str, owners: Option<&str>) -> anyhow::Result<Plan> {
    it.careful_plan(&files(zone, owners)?, Some(Duration::ZERO))
}

#[test]
fn it_mends_what_changed_before_the_stamp_and_lists_what_changed_after() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    it.script("add a~ 60 NS drift.");
    let stamp = it.last_changes().stamp();
    // The file has `brief`, which is free both at the stamp and now.
    it.script(&format!("add brief~ 60 NS a.\nadd new~ 60 NS a.\nadd b~ 60 {DS}"));
    it.script("delete brief~\ndelete c~\ntransfer d~ r3\nhold e~");
    let (zone, owners) = (format!("{APEX}{NAMES}brief NS a.\nlost NS a.\n"), "d r1\n");
    let [stamped_zone, stamped_owners] = [&zone, owners].map(|text| format!("{stamp}\n{text}"));

    let found = plan(&it, &stamped_zone, Some(&stamped_owners)).unwrap();
    assert_eq!(changes(&found), ["change a", "create lost"]);
    let later = ["b", "brief", "c", "d", "e", "new"].map(|it| (it.into(), Obstacle::ChangedLater));
    assert_eq!(skipped(&found), later);
    assert_eq!(crate::sync::status(&later.map(|it| it.1)), 3);

    for (zone, owners) in [(&zone, &stamped_owners[..]), (&stamped_zone, owners)] {
        let found = plan(&it, zone, Some(owners)).unwrap();
        assert_eq!(changes(&found), ["create lost"]);
        assert_eq!(skipped(&found)[0], ("a".into(), Obstacle::NoStamp));
    }
    let foreign = Stamp { cluster: [0; 8], ..stamp };
    assert!(plan(&it, &format!("{foreign}\n{zone}"), None).is_err());
}

/// Bug 1426.
#[test]
fn an_update_during_the_run_stays_even_if_it_leaves_the_name_as_it_was() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    it.script("add e~ 60 NS drift.\ndelete free~");
    let stamp = it.last_changes().stamp();
    let names = "b NS b.\nc NS b.\nd NS a.\ne NS a.\nfree NS a.\ngone NS a.\nown NS a.\n";
    let found =
        plan(&it, &format!("{stamp}\n{APEX}{names}"), Some(&format!("{stamp}\nown r1"))).unwrap();
    it.script("delete gone~\ndelete a~\nadd b~ 60 NS b.");
    it.script("add a~ 60 NS a.\ntransfer a~ r1\ndelete b~ NS b.");
    let deletion = script::parse("delete own.quill.\nsend\n", &origin()).unwrap();
    assert_eq!(it.send(REGISTRAR, &deletion), [Ok(())]);

    let outcomes = changes(&found).into_iter().zip(it.carry_out(BACKEND, &found));
    let (saved, refused): (Vec<_>, Vec<_>) = outcomes.partition(|it| it.1.is_ok());
    assert_eq!(
        Vec::from_iter(saved.iter().map(|it| &it.0)),
        ["change c", "change e", "create free"],
        "later updates were undone"
    );
    let expected = ["change b", "create gone", "create own", "delete a"];
    assert_eq!(refused, expected.map(|it| (it.into(), Err(Refusal::StatusDiffers))));
}

/// Bug 1513.
#[test]
fn many_deletions_of_free_names_during_the_run_hold_up_no_name_that_exists() {
    let mut it = Registry::new(Level::NEWEST, "a NS a.\n");
    let stamp = it.last_changes().stamp();
    let found = plan(&it, &format!("{stamp}\n{APEX}a NS b.\n"), None).unwrap();
    let lines = String::from_iter((0..70).map(|k| format!("delete x{k}.quill.\nsend\n")));
    assert_eq!(it.send(REGISTRAR, &script::parse(&lines, &origin()).unwrap()), [Ok(()); 70]);
    assert_eq!(it.carry_out(BACKEND, &found), [Ok(())]);
}

#[test]
fn the_updates_of_one_run_do_not_count_as_later_changes() {
    for seed in 0..40 {
        let (mut rng, mut it) = (StdRng::seed_from_u64(seed), Registry::new(Level::NEWEST, ""));
        for _ in 0..3 {
            let stamp = it.last_changes().stamp();
            let [zone, owners] = random_files(&mut rng).map(|text| format!("{stamp}\n{text}"));
            let files = Files {
                releases: true,
                deletes_held: true,
                ..files(&zone, Some(&owners)).unwrap()
            };
            let found = it.careful_plan(&files, Some(Duration::ZERO)).unwrap();
            assert!(found.changes().count() > 0);
            for (outcome, change) in it.carry_out(BACKEND, &found).into_iter().zip(found.changes())
            {
                assert_eq!(outcome, Ok(()), "seed {seed}: {change}");
            }
        }
    }
}

#[test]
fn so_does_an_export_and_a_stamp_from_before_a_rollback() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let ([zone, owners], stamp) =
        (it.export(), Stamp { changes: 100, ..it.last_changes().stamp() });
    it.log.time_ms += 1_000;
    it.script("delete c~");
    for (zone, owners) in [(zone, Some(&owners[..])), (format!("{stamp}\n{APEX}{NAMES}"), None)] {
        let found = plan(&it, &zone, owners).unwrap();
        assert_eq!(
            (changes(&found), skipped(&found)),
            (vec![], vec![("c".into(), Obstacle::ChangedLater)])
        );
    }
}

/// K10. The lost history's dates were ahead, and the new one has passed its count.
#[test]
fn a_stamp_of_a_lost_history_hides_no_change_of_the_new_one() {
    let [mut lost, mut it] = [(); 2].map(|()| Registry::new(Level::NEWEST, NAMES));
    lost.log.time_ms += 60_000;
    lost.script("add d~ 60 NS lost.");
    let stamp = lost.last_changes().stamp();
    ["delete b~", "delete c~"].iter().for_each(|line| it.script(line));
    let found = plan(&it, &format!("{stamp}\n{APEX}{NAMES}d 60 NS lost.\n"), None).unwrap();
    assert_eq!(changes(&found), ["change d"]);
    assert_eq!(skipped(&found), ["b", "c"].map(|it| (it.into(), Obstacle::ChangedLater)));
}

/// Bug 882. The history of a restored cluster lacks all changes between two backups.
#[test]
fn an_export_of_another_cluster_says_nothing_of_its_age() {
    let it = Registry::new(Level::NEWEST, NAMES);
    let (own, [zone, _]) = (hex::encode(it.last_changes().stamp().cluster), it.export());
    let refusal = plan(&it, &zone.replace(&own, "0000000000000000"), None).err();
    assert!(refusal.is_some_and(|it| it.to_string().contains("another cluster")));
}

/// Bug 883. The cluster had missed a name and a DS, which are deleted after the dump.
#[test]
fn a_later_update_stays_even_if_it_found_nothing_to_change() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let stamp = it.last_changes().stamp();
    it.script("delete missed~\ndelete a~ DS");
    let found = plan(&it, &format!("{stamp}\n{APEX}{NAMES}missed NS a.\na {DS}\n"), None).unwrap();
    let later = ["a", "missed"].map(|it| (it.into(), Obstacle::ChangedLater));
    assert_eq!((changes(&found), skipped(&found)), (vec![], later.into()));
}

/// Bug 1421. The cluster had missed a hold, which is lifted after the dump.
#[test]
fn so_does_a_later_order() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let stamp = it.last_changes().stamp();
    it.order(Action::ForNames { verb: Verb::Release, names: vec!["a.quill.".into()] });
    let owners = format!("{stamp}\na r1 held=backend\n");
    let found = plan(&it, &format!("{stamp}\n{APEX}{NAMES}"), Some(&owners)).unwrap();
    let later = vec![("a".into(), Obstacle::ChangedLater)];
    assert_eq!((changes(&found), skipped(&found)), (vec![], later));
}

/// Bug H44. The zone file still delegates the name, and the owners file has it held.
#[test]
fn a_hold_between_the_two_dumps_counts_as_a_later_change() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let stamp = it.last_changes().stamp();
    it.script("hold a~");
    let owners = format!("{stamp}\na r1 held=backend | a.quill. 60 NS a.\n");
    let found = plan(&it, &format!("{stamp}\n{APEX}{NAMES}"), Some(&owners)).unwrap();
    let obstacles = Vec::from_iter(skipped(&found).into_iter().map(|it| it.1));
    assert_eq!(crate::sync::status(&obstacles), 3, "the run fails");
}

fn changes_in_a_restored_cluster(older_file: impl Fn(String) -> String) -> Vec<String> {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let [monday, _] = it.export();
    it.script("add new~ 60 NS a.");
    let [zone, owners] = it.export();
    let it = super::backups::restored(&zone, &owners).unwrap();
    changes(&plan(&it, &older_file(monday), None).unwrap())
}

/// Bug 1002.
#[test]
fn an_export_that_names_no_version_may_be_older_than_the_cluster() {
    assert_eq!(changes_in_a_restored_cluster(|it| it.replace("; septet version", ";")), [""; 0]);
}

#[test]
fn so_may_a_file_without_a_stamp() {
    let mut it = Registry::new(Level::V7, NAMES);
    it.order(Action::RaiseLevel { level: Level::V8, without: Vec::new() });
    assert_eq!(changes(&plan(&it, APEX, None).unwrap()), [""; 0], "it may have been restored");
    assert_eq!(changes_in_a_restored_cluster(|_| format!("{APEX}{NAMES}")), [""; 0]);
}

/// Bug 883. A registrar that deletes more such names than are kept holds up only its own.
#[test]
fn a_registrars_later_deletion_of_a_missing_name_stays() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let delete = |it: &mut Registry, lines: &str| {
        let deletion = script::parse(&format!("{lines}send\n"), &origin()).unwrap();
        assert_eq!(it.send(REGISTRAR, &deletion), [Ok(())]);
    };
    delete(&mut it, "delete early.quill.\n");
    let stamp = it.last_changes().stamp();
    let zone = format!("{stamp}\n{APEX}{NAMES}missed NS a.\nearly NS a.\nother NS a.\n");
    let owners = format!("{stamp}\nmissed r1\nearly r1\nother r3\n");
    let created = |it: &Registry, owners| changes(&plan(it, &zone, owners).unwrap());

    delete(&mut it, "delete missed.quill.\n");
    assert_eq!(created(&it, None), ["create early", "create other"]);
    delete(&mut it, &String::from_iter((0..100).map(|k| format!("delete x{k}.quill.\n"))));
    assert_eq!(created(&it, None), [""; 0]);
    assert_eq!(created(&it, Some(&owners)), ["create other"]);
}

/// Bug 1040.
#[test]
fn a_held_name_that_gets_a_further_hold_during_the_run_stays() {
    let mut it = Registry::new(Level::NEWEST, "a NS a.\n");
    it.script("add a~ 0 TXT hold=registrar");
    let plan = it.plan_for(BACKEND, &Files { deletes_held: true, ..files(APEX, None).unwrap() });
    assert_eq!(changes(&plan), ["delete a"]);
    it.script("hold a~");
    let rcode = it.carry_out(BACKEND, &plan)[0].map_err(|it| it.rcode());
    assert_eq!(rcode, Err(Rcode::NXRRSET), "the name is deleted");
}

/// Bug 1161.
#[test]
fn a_name_that_is_registered_without_a_delegation_during_the_run_keeps_its_owner() {
    let mut it = Registry::new(Level::NEWEST, "a NS a.\n");
    let plan =
        it.plan_for(BACKEND, &files(&format!("{APEX}a NS a.\nb NS b.\n"), Some("b r1\n")).unwrap());
    assert_eq!(changes(&plan), ["create b"]);
    it.script("add b~ 0 TXT undelegated");
    assert_eq!(it.carry_out(BACKEND, &plan)[0].map_err(|it| it.rcode()), Err(Rcode::NXRRSET));
}

#[test]
fn a_change_just_before_the_stamp_stays_since_a_dump_can_lag() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    for (lines, wait_ms) in [("add a~ 60 NS b.", 2_000), ("add new~ 60 NS a.\ndelete b~", 299_000)]
    {
        it.script(lines);
        it.log.time_ms += wait_ms;
    }
    it.script("add c~ 60 NS b.");
    let dump = files(&format!("{}\n{APEX}{NAMES}", it.last_changes().stamp()), None).unwrap();
    for (lag_s, left) in [(None, &["b", "c", "new"][..]), (Some(0), &[]), (Some(9), &["c"])] {
        let found = it.careful_plan(&dump, lag_s.map(Duration::from_secs)).unwrap();
        let expected = Vec::from_iter(left.iter().map(|it| (it.to_string(), Obstacle::InMargin)));
        assert_eq!((skipped(&found), changes(&found).len()), (expected, 4 - left.len()));
    }

    // An export has all that came before its stamp.
    let [zone, _] = it.export();
    let edited = files(&format!("{zone}c.quill. 60 NS c.\n; septet: edited"), None).unwrap();
    assert_eq!(changes(&it.careful_plan(&edited, None).unwrap()), ["change c"]);
    assert_eq!(changes(&it.careful_plan(&edited, Some(Duration::from_secs(9))).unwrap()), [""; 0]);
}

#[test]
fn an_export_without_a_stamp_of_its_own_changes_nothing_whatever_is_appended() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let [zone, _] = it.export();
    let old = String::from_iter(zone.split_inclusive('\n').filter(|it| !it.contains("stamp")));
    it.script("add new~ 60 NS a.");
    let [newer, _] = it.export();
    let of_newer = newer.lines().find(|it| it.contains("stamp")).unwrap();
    for end in ["", &it.last_changes().stamp().to_string(), of_newer] {
        let found = plan(&it, &format!("{old}{end}"), None).unwrap();
        assert_eq!(skipped(&found), [("new".into(), Obstacle::OldExport)]);
        assert_eq!(changes(&found), [""; 0]);
    }
    assert_eq!(it.sync(BACKEND, &old, None), ["delete new"]);
}

/// Bug 1426.
#[test]
fn a_change_that_needs_several_updates_is_skipped() {
    let hosts = String::from_iter((0..1200).map(|k| format!("h{k}.hoster A 192.0.2.1\n")));
    let it = Registry::new(Level::NEWEST, &format!("{NAMES}hoster NS a.\n{hosts}"));
    let found = plan(&it, &format!("{}\n{APEX}{NAMES}", it.last_changes().stamp()), None).unwrap();
    let expected = vec![("hoster".into(), Obstacle::SeveralUpdates)];
    assert_eq!((changes(&found), skipped(&found)), (vec![], expected));

    let one_moved = hosts.replacen("192.0.2.1", "192.0.2.2", 1);
    let zone = format!("{}\n{APEX}{NAMES}hoster NS a.\n{one_moved}", it.last_changes().stamp());
    assert_eq!(changes(&plan(&it, &zone, None).unwrap()), ["change hoster"]);
}

#[test]
fn a_later_stamp_does_not_stand_in_for_one_that_is_damaged() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let stamp = it.last_changes().stamp().to_string();
    it.script("add new~ 60 NS a.");
    for damaged in [stamp.trim_end_matches('.'), &format!("{stamp} (before the dump)")] {
        let zone = format!("{damaged}\n{APEX}{NAMES}{}\n", it.last_changes().stamp());
        let found = plan(&it, &zone, None).unwrap();
        assert_eq!(skipped(&found), [("new".into(), Obstacle::NoStamp)]);
        assert_eq!(changes(&found), [""; 0]);
    }
}

#[test]
fn a_name_is_proven_unchanged_behind_more_changes_than_the_books_hold() {
    use septet_ledger::chain::{Archive, Chain, NO_ARCHIVE, Part, Volume, WINDOW_NAMES};
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let stamp = it.last_changes().stamp();
    let files =
        files(&format!("{stamp}\n{APEX}a NS b.\nb NS b.\nc NS b.\nd NS a.\ne NS a.\n"), None);
    let files = files.unwrap();
    let mut early = it.careful_plan(&files, None).unwrap();
    it.script("add b~ 60 NS a.");
    let (mut digests, mut numbers) = (std::collections::BTreeMap::new(), 0..);
    while it.last_changes().stamp().changes < WINDOW_NAMES + 100_000 {
        // A back end's deletion of a free name counts as a change.
        let mut deletions = vec![Update::new(&origin()); 160];
        for (update, number) in (0..160 * 250).map(|it| it / 250).zip(&mut numbers) {
            deletions[update].delete_name(&format!("n{number}.quill.").parse().unwrap());
        }
        assert!(it.send(BACKEND, &deletions).iter().all(Result::is_ok));
        let chain = Chain::of(&it.log.state().books);
        let digest = |it: Volume| Some((it.number, chain.part(&it, Part::Digest, NO_ARCHIVE)?));
        digests.extend(chain.volumes().skip(1).filter_map(digest));
    }
    let whole: Archive = &|volume, _| digests.get(&volume.number).cloned();
    let lacks_one: Archive = &|volume, part| whole(volume, part).filter(|_| volume.number > 0);
    // The change of `b` is in the first volume.
    let hides_one: Archive = &|volume, _| digests.get(&volume.number.max(1)).cloned();
    let plan = |archive| {
        let later = Later::new(it.last_changes(), &files.ages, None, archive).unwrap();
        Plan::new(it.fetch(), &files, &it.sender(BACKEND), Some(&later))
    };
    for archive in [lacks_one, hides_one] {
        assert_eq!(
            skipped(&plan(archive)),
            ["a", "b", "c"].map(|it| (it.into(), Obstacle::Forgotten))
        );
    }
    let found = plan(whole);
    assert_eq!(changes(&found), ["change a", "change c"]);
    assert_eq!(skipped(&found), [("b".into(), Obstacle::ChangedLater)]);

    // A run that has lasted so long needs newer counts.
    assert!(it.carry_out(BACKEND, &early).iter().all(Result::is_err));
    let mut proven = it.last_changes();
    proven.reach_back(Default::default(), whole);
    early.rounds.iter_mut().flatten().for_each(|it| crate::sync::watch::advance(it, &proven));
    let outcomes = changes(&early).into_iter().zip(it.carry_out(BACKEND, &early));
    assert!(outcomes.filter(|it| it.1.is_ok()).map(|it| it.0).eq(["change a", "change c"]));
}

/// Bug 2224.
#[test]
fn no_step_of_the_clocks_shortens_the_lag() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    // The uptimes go on as before.
    let mut uptime_ms = it.log.time_ms;
    let mut pass = |it: &mut Registry, step_ms: u64, each_ms: u64| {
        it.log.time_ms += step_ms;
        for leader in 1..=7 {
            (it.log.time_ms, uptime_ms) = (it.log.time_ms + each_ms, uptime_ms + each_ms + 100);
            it.log.append(|block| (block.leader, block.uptime_ms) = (leader, uptime_ms));
        }
    };
    let left = |it: &Registry| {
        let dump = files(&format!("{}\n{APEX}{NAMES}", it.last_changes().stamp()), None).unwrap();
        skipped(&it.careful_plan(&dump, Some(Duration::from_secs(60))).unwrap())
    };
    pass(&mut it, 0, 100);
    it.script("add new~ 60 NS a.");
    pass(&mut it, 3_600_000, 100);
    assert_eq!(left(&it), [("new".into(), Obstacle::InMargin)]);
    (0..4).for_each(|_| pass(&mut it, 0, 3_000));
    assert_eq!(left(&it), []);
}
