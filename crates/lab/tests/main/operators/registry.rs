//! docs/registry.md.

use super::{actions::order, *};
use septet_lab::zone::Zone;

const GUIDE: &str = include_str!("../../../../../docs/registry.md");

#[test]
fn a_back_end_and_the_operators_do_a_days_work() {
    let zone = Zone::new(600);
    let cluster =
        Cluster::builder().sites(4).zone(&zone).registrars(3).args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster);
    let update = |key, lines: &str| shell.update("cluster.json", &cluster.key_file(key), lines);
    let rcode = |index| cluster.query(1, &zone.name(index), Rtype::NS).rcode;

    // The list takes three parts.
    let names = String::from_iter((10..600).map(|index| zone.name(index) + "\r\n"));
    fs::write(shell.folder.join("wrong.txt"), format!("{names}absent\n")).unwrap();
    fs::write(shell.folder.join("names.txt"), format!("\u{feff}{names}")).unwrap();
    shell.fail("operator propose hold --from wrong.txt", "wrong.txt:591: absent.quill.");
    order(
        &shell,
        &step(GUIDE, "operator propose move")["operator propose ".len()..].replace("acme", "r2"),
    );
    order(&shell, "hold --from names.txt");
    let shown = shell.succeed("operator approve proposal.json --key operators/o1.secret --yes");
    assert!(names.lines().all(|name| shown.contains(name)));
    assert_eq!([9, 10, 599].map(rcode), [Rcode::NOERROR, Rcode::NXDOMAIN, Rcode::NXDOMAIN]);
    let (code, printed) = update("r2", &format!("release {}", zone.name(10)));
    assert!(code == Some(1) && printed.contains("the operators'"), "{printed}");

    let approved = fs::read_to_string(shell.folder.join("proposal.json")).unwrap();
    fs::write(shell.folder.join("forged.json"), approved.replace(&zone.name(599), &zone.name(9)))
        .unwrap();
    shell.fail("operator submit forged.json", "the file was changed");
    shell.copy("proposal.json", "hold.json");
    order(&shell, &format!("release {}", zone.name(10)));
    shell.succeed("operator submit hold.json");
    assert_eq!([9, 10].map(rcode), [Rcode::NOERROR; 2]);

    order(&shell, "set-role r3 backend");
    order(&shell, "set-quota r3 --deletions-per-hour 1");
    cluster.save("r3", &format!("hold {0}\ntransfer {0} r2", zone.name(0)));
    let (code, printed) = update("r3", &format!("hold {}", zone.name(1)));
    assert!(code == Some(1) && printed.contains("--deletions-per-hour"), "{printed}");
    wait_until("the status names the key", || {
        let (code, printed) = shell.run("status --cluster cluster.json --state-dir state");
        code == Some(1) && printed.contains("The brake has refused r3")
    });
    shell.succeed("export --cluster cluster.json --owners backup.txt");
    let owners = fs::read_to_string(shell.folder.join("backup.txt")).unwrap();
    let counts =
        ["operators", "backend"].map(|by| owners.matches(&format!(" r2 held={by} | ")).count());
    assert_eq!(counts, [589, 1]);
}
