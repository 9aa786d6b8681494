//! Bug 620: what was saved after the files' data was read stays.

use super::*;
use crate::sync::age::Later;
use septet_ledger::{
    history::{LastChanges, LastChangesProof},
    update::Refusal,
};
use septet_zone::stamp::Stamp;

const NAMES: &str = "a NS a.\nb NS a.\nc NS a.\nd NS a.\ne NS a.\n";

fn last_changes(it: &Registry) -> LastChanges {
    let version = &it.log.versions.last().unwrap().0;
    LastChangesProof::of(version).verify(&origin(), &version.key()).unwrap()
}

fn plan(it: &Registry, zone: &str, owners: Option<&str>) -> anyhow::Result<Plan> {
    let files = files(zone, owners)?;
    let later = Later::new(last_changes(it), &files.ages)?;
    Ok(Plan::new(it.fetch(), &files, &it.sender(BACKEND), Some(&later)))
}

#[test]
fn it_mends_what_changed_before_the_stamp_and_lists_what_changed_after() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    it.script("add a~ 60 NS drift.");
    let stamp = last_changes(&it).stamp();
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
    update_during_a_run(Level::NEWEST);
}

#[test]
#[should_panic(expected = "later updates were undone")]
fn known_bug_1426_below_level_8_such_an_update_is_undone() {
    update_during_a_run(Level::V7);
}

fn update_during_a_run(level: Level) {
    let mut it = Registry::new(level, NAMES);
    it.script("add e~ 60 NS drift.\ndelete free~");
    let stamp = last_changes(&it).stamp();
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
    let stamp = last_changes(&it).stamp();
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
            let stamp = last_changes(&it).stamp();
            let [zone, owners] = random_files(&mut rng).map(|text| format!("{stamp}\n{text}"));
            let files = Files {
                releases: true,
                deletes_held: true,
                ..files(&zone, Some(&owners)).unwrap()
            };
            let later = Later::new(last_changes(&it), &files.ages).unwrap();
            let found = Plan::new(it.fetch(), &files, &it.sender(BACKEND), Some(&later));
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
        (it.export(), Stamp { changes: 100, ..last_changes(&it).stamp() });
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

/// Bug 882. The history of a restored cluster lacks all changes between two backups.
#[test]
fn an_export_of_another_cluster_says_nothing_of_its_age() {
    let it = Registry::new(Level::NEWEST, NAMES);
    let (own, [zone, _]) = (hex::encode(last_changes(&it).stamp().cluster), it.export());
    let refusal = plan(&it, &zone.replace(&own, "0000000000000000"), None).err();
    assert!(refusal.is_some_and(|it| it.to_string().contains("another cluster")));
}

/// Bug 883. The cluster had missed a name and a DS, which are deleted after the dump.
#[test]
fn a_later_update_stays_even_if_it_found_nothing_to_change() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let stamp = last_changes(&it).stamp();
    it.script("delete missed~\ndelete a~ DS");
    let found = plan(&it, &format!("{stamp}\n{APEX}{NAMES}missed NS a.\na {DS}\n"), None).unwrap();
    let later = ["a", "missed"].map(|it| (it.into(), Obstacle::ChangedLater));
    assert_eq!((changes(&found), skipped(&found)), (vec![], later.into()));
}

/// Bug 1421. The cluster had missed a hold, which is lifted after the dump.
#[test]
fn so_does_a_later_order() {
    let mut it = Registry::new(Level::NEWEST, NAMES);
    let stamp = last_changes(&it).stamp();
    it.order(Action::ForNames { verb: Verb::Release, names: vec!["a.quill.".into()] });
    let owners = format!("{stamp}\na r1 held=backend\n");
    let found = plan(&it, &format!("{stamp}\n{APEX}{NAMES}"), Some(&owners)).unwrap();
    let later = vec![("a".into(), Obstacle::ChangedLater)];
    assert_eq!((changes(&found), skipped(&found)), (vec![], later));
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

#[test]
#[should_panic(expected = "delete new")]
fn known_bug_1002_level_7_does_not_know_of_a_restore() {
    let [backup, _] = Registry::new(Level::V7, &format!("{NAMES}new NS a.\n")).export();
    let zone = septet_zone::import(&origin(), "", backup.as_bytes(), |_| Owner(1)).unwrap();
    let it = Registry::of_zone(Level::V7, zone.trie);
    assert_eq!(changes(&plan(&it, &format!("{APEX}{NAMES}"), None).unwrap()), [""; 0]);
}

#[test]
#[should_panic(expected = "the deletion is undone")]
fn known_bug_883_a_later_deletion_of_a_missing_name_stays_at_level_7() {
    let mut it = Registry::new(Level::V7, NAMES);
    let stamp = last_changes(&it).stamp();
    it.script("delete missed~");
    let found = plan(&it, &format!("{stamp}\n{APEX}{NAMES}missed NS a.\n"), None).unwrap();
    assert_ne!(changes(&found), ["create missed"], "the deletion is undone");
}

#[test]
#[should_panic(expected = "the name is taken")]
fn known_bug_1161_a_name_that_an_order_gives_away_during_the_run_keeps_its_owner_at_level_7() {
    let mut it = Registry::new(Level::V7, NAMES);
    let files = files(&format!("{APEX}{NAMES}new NS b.\n"), Some("new r1\n")).unwrap();
    let plan = it.plan_for(BACKEND, &files);
    assert_eq!(changes(&plan), ["create new"]);
    it.order(Action::ForNames { verb: Verb::Reserve, names: vec!["new.quill.".into()] });
    it.order(Action::Move { delegation: "new.quill.".into(), to: Some("r3".into()) });
    it.order(Action::ForNames { verb: Verb::Unreserve, names: vec!["new.quill.".into()] });
    assert!(it.carry_out(BACKEND, &plan)[0].is_err(), "the name is taken");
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
    let stamp = last_changes(&it).stamp();
    let zone = format!("{stamp}\n{APEX}{NAMES}missed NS a.\nearly NS a.\nother NS a.\n");
    let owners = format!("{stamp}\nmissed r1\nearly r1\nother r3\n");
    let created = |it: &Registry, owners| changes(&plan(it, &zone, owners).unwrap());

    delete(&mut it, "delete missed.quill.\n");
    assert_eq!(created(&it, None), ["create early", "create other"]);
    delete(&mut it, &String::from_iter((0..100).map(|k| format!("delete x{k}.quill.\n"))));
    assert_eq!(created(&it, None), [""; 0]);
    assert_eq!(created(&it, Some(&owners)), ["create other"]);
}

fn add_a_second_hold_during_a_run(level: Level) {
    let mut it = Registry::new(level, "a NS a.\n");
    it.script("add a~ 0 TXT hold=registrar");
    let plan = it.plan_for(BACKEND, &Files { deletes_held: true, ..files(APEX, None).unwrap() });
    assert_eq!(changes(&plan), ["delete a"]);
    it.script("hold a~");
    let rcode = it.carry_out(BACKEND, &plan)[0].map_err(|it| it.rcode());
    assert_eq!(rcode, Err(Rcode::NXRRSET), "the name is deleted");
}

/// Bug 1040.
#[test]
fn a_held_name_that_gets_a_further_hold_during_the_run_stays() {
    add_a_second_hold_during_a_run(Level::V8);
}

#[test]
#[should_panic(expected = "the name is deleted")]
fn known_bug_1040_it_does_at_level_7_too() {
    add_a_second_hold_during_a_run(Level::V7);
}

/// Bug 1161.
#[test]
fn a_name_that_is_registered_without_a_delegation_during_the_run_keeps_its_owner() {
    let mut it = Registry::new(Level::V8, "a NS a.\n");
    let plan =
        it.plan_for(BACKEND, &files(&format!("{APEX}a NS a.\nb NS b.\n"), Some("b r1\n")).unwrap());
    assert_eq!(changes(&plan), ["create b"]);
    it.script("add b~ 0 TXT undelegated");
    assert_eq!(it.carry_out(BACKEND, &plan)[0].map_err(|it| it.rcode()), Err(Rcode::NXRRSET));
}
