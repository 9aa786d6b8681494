//! The harness does to a cluster what it says, and leaves nothing behind.

use septet_lab::{
    Rtype,
    cluster::{Cluster, wait_until},
    zone::Zone,
};

#[test]
fn each_fault_takes_effect_and_can_be_undone() {
    let mut cluster = Cluster::builder().zone(&Zone::new(20)).sites(4).no_restart().start();
    let is_delegated = |cluster: &Cluster, site| {
        let reply = cluster.ask(site, "new.quill.", Rtype::NS);
        reply.is_ok_and(|reply| reply.records(Rtype::NS).count() == 1)
    };
    cluster.save("r1", "update add new.quill. 3600 NS ns.example.");

    type Act = fn(&Cluster, u8);
    let faults: [(Act, Act); 3] = [
        (Cluster::pause, Cluster::resume),
        (Cluster::kill, Cluster::start),
        (Cluster::stop, Cluster::start),
    ];
    for (harm, heal) in faults {
        harm(&cluster, 2);
        assert_eq!(cluster.serial(2), None);
        heal(&cluster, 2);
        wait_until("site 2 answers again", || is_delegated(&cluster, 2));
    }

    let processes = cluster.processes();
    assert_eq!(processes.len(), 1 + 3 * 4);
    cluster.kill_all();
    assert!(!processes.iter().any(|process| process.is_alive()));
    cluster.up_again();
    wait_until("all show the update", || cluster.sites().all(|site| is_delegated(&cluster, site)));
    assert!(cluster.terminate().success());

    cluster.up_again();
    let (processes, dir) = (cluster.processes(), cluster.dir().to_owned());
    drop(cluster);
    assert!(!processes.iter().any(|process| process.is_alive()) && !dir.exists());
}
