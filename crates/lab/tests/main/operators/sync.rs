//! docs/sync.md and docs/runbooks/undo.md.

use super::{actions::order, *};
use septet_lab::zone::Zone;

const MANUAL: &str = include_str!("../../../../../docs/sync.md");
const RUNBOOK: &str = include_str!("../../../../../docs/runbooks/undo.md");

#[test]
fn yesterdays_export_undoes_a_sync_with_the_wrong_file() {
    let zone = Zone { registrars: 2, ..Zone::new(200) };
    let cluster =
        Cluster::builder().sites(4).zone(&zone).registrars(3).args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster).with("BACKEND", cluster.key_file("r3").display());
    let read = |file| fs::read_to_string(shell.folder.join(file)).unwrap();
    let export = || {
        shell.succeed(&step(RUNBOOK, "export"));
        let is_data = |line: &&str| ["\tNS\t", "\tDS\t", "\tA"].iter().any(|it| line.contains(it));
        let zone = read("yesterday/zone");
        let owners = read("yesterday/owners");
        let owners = owners.split_inclusive('\n').filter(|it| !it.contains("cluster="));
        (String::from_iter(zone.split_inclusive('\n').filter(is_data)), String::from_iter(owners))
    };
    order(&shell, "set-role r3 backend");
    let before = export();

    let apex =
        "\u{feff}@ 60 SOA a. b. 1 1 1 1 1\r\n@ NS a.\r\nnew NS a.\r\n; septet: end of 3 lines";
    let as_windows_saves_it = Vec::from_iter(apex.encode_utf16().flat_map(u16::to_le_bytes));
    fs::write(shell.folder.join("short.zone"), as_windows_saves_it).unwrap();
    let mistake = "sync --cluster cluster.json --key $BACKEND --zone short.zone";
    shell.fail(mistake, "201 names would change, which is more than 5%");
    order(&shell, "set-quota r3 --deletions-per-hour 198");
    shell.fail(&format!("{mistake} --max-change 100"), "set-quota r3 --deletions-per-hour 199");
    order(&shell, "set-quota r3 --deletions-per-hour 199");
    let (code, printed) = shell.run(&format!("{mistake} --max-change 100"));
    assert!(code == Some(1) && printed.contains("skipped quill.: its records differ"), "{printed}");
    assert!(printed.contains("201 of 201 updates saved"), "{printed}");

    let printed = shell.succeed(&nth_step(RUNBOOK, "sync", 0));
    assert!(printed.contains("200 to create, 1 to delete"), "{printed}");
    assert_eq!(cluster.query(1, &zone.name(0), Rtype::NS).rcode, Rcode::NXDOMAIN);
    shell.succeed(&nth_step(RUNBOOK, "sync", 1));
    assert!(shell.succeed(&nth_step(RUNBOOK, "sync", 1)).contains("nothing to change"));
    assert_eq!(export(), before);
}

/// Bugs 620, 621 and 884. The owners come with a byte order mark, and without their last newline.
#[test]
fn the_nightly_run_mends_drift_and_keeps_later_updates_and_what_a_failed_dump_lacks() {
    let zone = Zone { registrars: 1, ..Zone::new(200) };
    let cluster = Cluster::builder().sites(4).zone(&zone).args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster).with("BACKEND", cluster.key_file("r1").display());
    shell.succeed("export --cluster cluster.json --backup database");
    let night = |after_dump: &str, options: &str| {
        let script = MANUAL.split("\n\n").find(|it| it.contains("septet stamp --cluster")).unwrap();
        let script = format!(
            r#"septet() {{ "$0" "$@"; }}
            add() {{ printf "update add $1.quill. 60 NS a.\nsend\n" | septet update --cluster cluster.json --key $BACKEND >&2; }}
            dump-zone() {{ grep -P '^[^\t]*\t\d+\tIN\t(SOA|NS|DS|A|AAAA)\t' database/zone; {after_dump}; }}
            dump-owners() {{ printf '\357\273\277%s' "$(grep -v '^;' database/owners)"; }}
            {script} {options}"#
        );
        let mut command = Command::new("bash");
        command.arg("-c").arg(script).arg(executable("septet").unwrap());
        let output = command.current_dir(&shell.folder).envs(shell.variables.clone()).output();
        output.map(|it| (it.status.code(), format!("{it:?}"))).unwrap()
    };
    let has = |name: &str| cluster.query(1, name, Rtype::NS).rcode == Rcode::NOERROR;
    for (after_dump, options, status, names) in [
        ("add drift; false", "", 1, [true, false]),
        // By default the dump may be too old to have that name.
        ("true", "", 3, [true, false]),
        ("add late", "--lag 0s", 3, [false, true]),
        ("true", "--lag 0s", 0, [false, false]),
    ] {
        let (code, printed) = night(after_dump, options);
        assert_eq!(
            (code, ["drift.quill.", "late.quill."].map(has)),
            (Some(status), names),
            "{printed}"
        );
        if status == 1 {
            shell.fail(
                "sync --cluster cluster.json --key $BACKEND --zone quill.zone --undo-later-changes",
                "add --removals 1",
            );
        }
    }
}
