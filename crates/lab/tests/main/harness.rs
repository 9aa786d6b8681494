//! The harness does to a cluster what it says, and leaves nothing behind.

use septet_lab::{
    Rtype,
    cluster::{Cluster, PATIENCE, wait_until},
    zone::Zone,
};
use std::{env, fs::File, iter, process::Command, sync::mpsc, thread};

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

/// Bug H50. It runs again in a process of its own, since it leaves no descriptor to other tests.
#[test]
fn a_cluster_ends_though_its_owner_can_open_no_more_files() {
    const INSIDE: &str = "SEPTET_TEST_WITH_FEW_FILES";
    if env::var_os(INSIDE).is_none() {
        let mut again = Command::new("sh");
        again.args(["-c", r#"ulimit -Sn 1024 && exec "$0" --exact "$1""#]).env(INSIDE, "1");
        again.arg(env::current_exe().unwrap()).arg(thread::current().name().unwrap());
        let inner = septet_lab::outside::run(&mut again, "");
        return assert!(inner.text.contains("1 passed"), "{}", inner.text);
    }
    let mut cluster = Cluster::builder().zone(&Zone::new(20)).sites(4).start();
    let processes = cluster.processes();
    assert_eq!(processes.len(), 1 + 3 * 4);
    let files = Vec::from_iter(iter::from_fn(|| File::open("/dev/null").ok()));
    let (tell_ended, ended) = mpsc::channel();
    thread::spawn(move || {
        cluster.kill_all();
        tell_ended.send(cluster).unwrap();
    });
    let _cluster = ended.recv_timeout(PATIENCE / 6).expect("ending the cluster hangs");
    drop(files);
    wait_until("all its processes have ended", || !processes.iter().any(|it| it.is_alive()));
}
