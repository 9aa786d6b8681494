//! "Going back to snapshots" in docs/runbooks/rollback.md.

use super::{
    estates::{run_script, store_everywhere},
    rescue::{REFOUND, SURVIVORS},
    *,
};
use septet_lab::zone::Zone;

const ROLLBACK: &str = include_str!("../../../../../docs/runbooks/rollback.md");

/// Site 2 keeps its witness, and the two others get new volumes.
#[test]
fn a_cluster_is_founded_from_three_snapshots_with_the_same_key_and_a_later_serial() {
    let mut cluster = Cluster::builder().zone(&Zone::new(20)).args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster).with("LOST", "1,3,4,6").with("HONEST", "2,5,7");
    store_everywhere(&cluster, "first");
    cluster.kill_all();
    run_script(&shell, "mkdir snapshots; cp -a site-[257] snapshots");
    cluster.up_again();
    store_everywhere(&cluster, "lost");
    let serial = cluster.query(1, "quill.", Rtype::SOA).serial().unwrap();
    let remembering = |line: &str| shell.run(&format!("{line} --state-dir client")).1;
    remembering("status --cluster cluster.json");
    cluster.kill_all();
    run_script(&shell, "rm -r site-[257] witnesses/site-[57]-*; cp -a snapshots/* .");

    // The commands stand in a list there.
    let runbook = ROLLBACK.replace("\n       septet ", "\n    septet ");
    let [withdraw, settle] = ["rescue withdraw", "rescue settle"].map(|it| step(&runbook, it));
    shell.at(2).fail(&withdraw.replace("--old-disk", ""), "is an old copy");
    // Bug H40: site 2 has withdrawn before, for one of the runbook's earlier choices.
    shell.at(2).succeed(&withdraw);
    shell.at(2).fail(&settle, "");
    run_script(&shell, "rm -r site-2 testimony-2; mv snapshots/site-2 .");
    shell.at(2).fail(&withdraw.replace("--old-disk", ""), "a step of its rescue");
    SURVIVORS.iter().for_each(|site| drop(shell.at(*site).succeed(&withdraw)));
    shell.at(5).fail(&settle.replace("--accept-loss", ""), "may lack saved updates");
    SURVIVORS.iter().for_each(|site| drop(shell.at(*site).succeed(&settle)));
    let ports = Ports::reserve().unwrap();
    // Bug 2096: the lost history may have come further than the usual leap.
    let serial = serial + 100_000_000;
    let refound = ["rescue propose-founding", "rescue deal"]
        .iter()
        .fold(REFOUND.to_owned(), |all, it| all.replace(&step(REFOUND, it), &step(&runbook, it)));
    let _wardens = rescue::refound_by(&refound, &shell.with("SERIAL", serial), &ports, || {});

    let new = shell.wait_until_all_serve("new-cluster.json");
    let (code, printed) = shell.update("new-cluster.json", &cluster.key_file("r1"), &add("second"));
    assert_eq!(code, Some(0), "{printed}");
    let site = SocketAddr::new([127, 0, 9, 1].into(), ports.first());
    let unbound = Unbound::start(&cluster.description().dnskey, &[site], "");
    assert_validates(&unbound, &["first", "second"]);
    assert_eq!(unbound.resolve("lost.quill.", Rtype::DS).1.rcode, Rcode::NXDOMAIN);
    assert!(unbound.resolve("quill.", Rtype::SOA).1.serial().unwrap() > serial + 1_000_000);
    assert_eq!(new.dnskey, cluster.description().dnskey);

    // Bug H40: a client remembers the history that was given up.
    let status = || remembering("status --cluster new-cluster.json");
    let alarm = status();
    let height = alarm.split("--accept-rollback ").nth(1).and_then(|it| it.split('.').next());
    let accept = step(&runbook, "status --cluster new-cluster.json");
    let printed = remembering(&accept.replace("$HEIGHT", height.expect(&alarm)));
    assert!(printed.contains("Accepted the rollback"), "{printed}");
    assert!(!status().contains("rolled back"));
}
