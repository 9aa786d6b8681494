//! docs/runbooks/undo.md.

use super::{actions::order, *};
use septet_lab::zone::Zone;

const RUNBOOK: &str = include_str!("../../../../../docs/runbooks/undo.md");

#[test]
fn yesterdays_export_undoes_a_sync_with_a_file_that_was_cut_short() {
    let zone = Zone { registrars: 2, ..Zone::new(200) };
    let cluster =
        Cluster::builder().sites(4).zone(&zone).registrars(3).args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster).with("BACKEND", cluster.key_file("r3").display());
    let read = |file| fs::read_to_string(shell.folder.join(file)).unwrap();
    let export = || {
        shell.succeed(&step(RUNBOOK, "export"));
        let is_data = |line: &&str| ["\tNS\t", "\tDS\t", "\tA"].iter().any(|it| line.contains(it));
        let zone = read("yesterday.zone");
        let owners = read("yesterday.owners");
        let owners = owners.split_inclusive('\n').filter(|it| !it.starts_with("; septet version:"));
        (String::from_iter(zone.split_inclusive('\n').filter(is_data)), String::from_iter(owners))
    };
    order(&shell, "set-role r3 backend");
    let before = export();

    let apex = "\u{feff}@ 60 SOA a. b. 1 1 1 1 1\r\n@ NS a.\r\nnew NS a.\r\n";
    let as_windows_saves_it = Vec::from_iter(apex.encode_utf16().flat_map(u16::to_le_bytes));
    fs::write(shell.folder.join("short.zone"), as_windows_saves_it).unwrap();
    let mistake = "sync --cluster cluster.json --key $BACKEND --zone short.zone";
    shell.fail(mistake, "201 names would change, which is more than 5%");
    order(&shell, "set-quota r3 --deletions-per-hour 198");
    shell.fail(&format!("{mistake} --max-change 100"), "set-quota r3 --deletions-per-hour 199");
    order(&shell, "set-quota r3 --deletions-per-hour 199");
    let printed = shell.succeed(&format!("{mistake} --max-change 100"));
    assert!(printed.contains("201 of 201 updates saved"), "{printed}");

    let printed = shell.succeed(&nth_step(RUNBOOK, "sync", 0));
    assert!(printed.contains("200 to create, 1 to delete"), "{printed}");
    assert_eq!(cluster.query(1, &zone.name(0), Rtype::NS).rcode, Rcode::NXDOMAIN);
    shell.succeed(&nth_step(RUNBOOK, "sync", 1));
    assert!(shell.succeed(&nth_step(RUNBOOK, "sync", 1)).contains("nothing to change"));
    assert_eq!(export(), before);
}
