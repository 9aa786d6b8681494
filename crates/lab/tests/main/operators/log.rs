//! The archive of changes, as docs/operators.md describes it.

use super::{actions::order, *};

#[test]
fn old_changes_outlast_recoveries_and_are_read_from_the_one_site_that_has_them() {
    let zone = "$TTL 60\n@ SOA a. b. 1 1 1 1 1\n@ NS a.\nink NS a.\npen NS a.\n";
    let builder = Cluster::builder().sites(4).zone_text("quill.", zone).registrars(2);
    let cluster = builder.args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster).with("BACKEND", cluster.key_file("r2").display());
    order(&shell, "set-role r2 backend");
    let stamp = shell.succeed("stamp --cluster cluster.json");
    cluster.save("r1", "update add ink.quill. 60 NS b.");
    // A back end's deletions of free names count as changes. These are more than the tail holds.
    let update = |first| {
        String::from_iter((first..first + 200).map(|it| format!("update delete n{it}.quill.\n")))
    };
    let script = Vec::from_iter((0..330_000).step_by(200).map(update)).join("send\n");
    fs::write(shell.folder.join("script"), script + "send\n").unwrap();
    shell.succeed("update --cluster cluster.json --key $BACKEND --parallel < script");

    let first_volume = |site| {
        let files = fs::read_dir(cluster.site_dir(site).join("data/archive")).unwrap();
        files.map(|it| it.unwrap().path()).min().unwrap()
    };
    let kept = first_volume(3);
    cluster.recover(3);
    assert_eq!(first_volume(3), kept);
    let (false_one, mut bytes) = (first_volume(4), fs::read(&kept).unwrap());
    bytes.iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
    let plant = |file: &std::path::Path, bytes: &[u8]| {
        let draft = shell.folder.join("planted");
        fs::write(&draft, bytes).and_then(|()| fs::rename(draft, file)).unwrap();
    };
    // A missing file would be fetched at once, and a damaged one is mended after over a second.
    let emptied = [1, 2].map(first_volume);
    let damaged = [(&false_one, &bytes[..]), (&emptied[0], &[]), (&emptied[1], &[])];
    let beside_damage = |command: &str, expected_code| {
        let run = || {
            damaged.iter().for_each(|(file, bytes)| plant(file, bytes));
            let (code, printed) = shell.run(command);
            assert_eq!(code, Some(expected_code), "{printed}");
            damaged.iter().all(|(file, bytes)| fs::read(file).unwrap() == *bytes).then_some(printed)
        };
        septet_lab::cluster::poll(septet_lab::cluster::PATIENCE, run)
            .expect("each run sees a file mended")
    };

    let printed = beside_damage("log ink.quill. --cluster cluster.json --since 1h", 0);
    assert!(printed.contains("ink.quill. changed by r1\n  + ink.quill. 60 NS b.\n"), "{printed}");
    let printed = beside_damage("log --cluster cluster.json --by r1 --json", 0);
    let change: serde_json::Value = serde_json::from_str(printed.lines().next().unwrap()).unwrap();
    assert_eq!(
        change["before"]["records"],
        serde_json::json!(["ink.quill. 60 NS a."]),
        "{printed}"
    );

    let zone = format!("{stamp}\n{}", zone.replace("NS a.\npen NS a.", "NS a.\npen NS c."));
    fs::write(shell.folder.join("dump"), zone).unwrap();
    let sync = "sync --cluster cluster.json --key $BACKEND --zone dump --max-change 100 --dry-run --removals 1";
    let printed = beside_damage(sync, 3);
    assert!(printed.contains("change pen.quill."), "{printed}");
    assert!(printed.contains("skipped ink.quill.: it has changed"), "{printed}");

    // Bug H22.
    emptied.iter().for_each(|it| fs::remove_file(it).unwrap());
    let files = fs::read_dir(cluster.site_dir(1).join("data/archive")).unwrap();
    let volumes = files.map(|it| it.unwrap().path()).filter(|it| !it.ends_with("draft"));
    let newest = volumes.max().unwrap();
    fs::remove_file(&newest).unwrap();
    wait_until("a volume of the tail is put back", || newest.exists());
    let copy_at =
        |site| cluster.site_dir(site).join("data/archive").join(kept.file_name().unwrap());
    let true_one = fs::read(&kept).unwrap();
    // On a quick machine the tail may still have it, and only a change moves that on.
    wait_until("sites 1 and 2 have fetched the true volume", || {
        cluster.save("r2", "update delete n0.quill.");
        [1, 2].iter().all(|site| fs::read(copy_at(*site)).is_ok_and(|it| it == true_one))
    });
    // Bug 2104.
    wait_until("site 4 has replaced its false file", || fs::read(&false_one).unwrap() == true_one);

    // A copy may be on its way just then.
    let once_lost = |command: &str, (code, text)| {
        wait_until(text, || {
            plant(&false_one, &bytes);
            [1, 2, 3].into_iter().for_each(|site| drop(fs::remove_file(copy_at(site))));
            let told = shell.run(&format!("{command} --cluster cluster.json"));
            let is_told = told.0 == Some(code) && told.1.contains(text);
            assert!(is_told || told.0 == Some(0) || command == "status", "{told:?}");
            is_told
        });
    };
    once_lost("log ink.quill.", (2, "no site gives the changes until"));
    once_lost("history ink.quill.", (2, "no site gives some of the changes"));
    once_lost("status", (1, "archive-incomplete"));
    fs::write(&kept, true_one).unwrap();
    wait_until("one copy has mended all archives", || {
        !shell.run("status --cluster cluster.json").1.contains("archive-incomplete")
    });
}

#[test]
fn in_an_outage_the_log_warns_that_the_latest_changes_may_be_missing() {
    let cluster = Cluster::builder().sites(4).args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster);
    cluster.save("r1", "update add ink.quill. 60 NS b.");
    assert!(shell.succeed("log --cluster cluster.json").contains("ink.quill."));
    [3, 4].into_iter().for_each(|site| cluster.stop(site));
    wait_until("the survivors' leases have ended", || {
        let (code, printed) = shell.run("log --cluster cluster.json");
        code == Some(2) && printed.contains("too few sites vouch") && printed.contains("ink.quill.")
    });
    wait_until("the history of one name warns too", || {
        let (code, printed) = shell.run("history ink.quill. --cluster cluster.json");
        code == Some(2) && printed.contains("too few sites vouch") && printed.contains(" by r1")
    });
}
