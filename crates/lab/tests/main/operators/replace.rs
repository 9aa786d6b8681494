//! docs/runbooks/replace-a-site.md.

use super::*;

const RUNBOOK: &str = include_str!("../../../../../docs/runbooks/replace-a-site.md");

#[test]
fn a_lost_site_is_replaced_by_a_machine_with_another_key_and_address() {
    let cluster = Cluster::builder().no_restart().args(["--refresh", "off"]).start();
    let (shell, ports, anchor) =
        (Shell::of(&cluster), Ports::reserve().unwrap(), &cluster.description().dnskey);
    shell.succeed("site recover 7 --dir .");
    cluster.save("r1", &add("before"));
    cluster.stop(7);

    let new = shell.with("N", 7).with("DIR", "new-7");
    let address = new.init(&step(RUNBOOK, "site init"), 7, &ports);
    shell.copy("new-7/card.json", "card.json");
    new.succeed(&step(RUNBOOK, "operator propose"));
    new.approve(&step(RUNBOOK, "operator approve"), "o1");
    new.approve(&step(RUNBOOK, "operator approve"), "o1");
    new.fail(&step(RUNBOOK, "operator submit"), "2 different operators");
    new.fail(&step(RUNBOOK, "site replace"), "2 different operators");
    new.approve(&step(RUNBOOK, "operator approve"), "o3");
    new.succeed(&step(RUNBOOK, "operator submit"));

    new.succeed(&step(RUNBOOK, "site replace"));
    let run = step(RUNBOOK, "site run") + " --refresh off";
    let warden = new.spawn(&run);
    let log = || fs::read_to_string(cluster.dir().join("new-7/site.log")).unwrap_or_default();
    wait_until("the new machine is in force", || log().contains("recovery: done"));
    for site in 1..=6 {
        shell.at(site).with("N", 7).succeed(&nth_step(RUNBOOK, "site replace", 1));
    }
    shell.succeed(&(step(RUNBOOK, "cluster-file") + " --out clients.json"));
    drop(warden);
    let _warden = new.spawn(&run);
    let sites = shell.wait_until_all_serve("clients.json");
    assert_eq!(sites.replicas[6].dns_address(), address);

    // With two others down, neither a recovery nor an update gets through without it.
    cluster.stop(1);
    cluster.stop(2);
    shell.succeed("site recover 3 --dir . --cold");
    let (code, printed) = shell.update("clients.json", &cluster.key_file("r1"), &add("after"));
    assert_eq!(code, Some(0), "{printed}");
    assert_validates(&Unbound::start(anchor, &[address], ""), &["before", "after"]);
}
