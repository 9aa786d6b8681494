//! Mirrors as real processes. The simulator judges their answers under faults.

use nix::sys::signal::Signal;
use septet_lab::{
    Rcode, Rtype,
    cluster::{Cluster, PATIENCE, Ports, poll, wait_until},
    dns::{self, Reply},
};
use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

fn ask(mirror: SocketAddr, name: &str) -> Option<Reply> {
    dns::ask(mirror, name, Rtype::NS, Duration::from_secs(1)).ok()
}

fn first_answer(mirror: SocketAddr, name: &str) -> Reply {
    let answer = || ask(mirror, name).filter(|it| it.rcode != Rcode::SERVFAIL);
    poll(PATIENCE, answer).expect("the mirror gives no answer")
}

fn add(cluster: &Cluster, name: &str) {
    cluster.save("r1", &format!("update add {name} 60 NS ns.example.\n"));
}

fn expect_fresh(cluster: &Cluster, mirror: SocketAddr, name: &str) {
    add(cluster, name);
    assert_eq!(first_answer(mirror, name).rcode, Rcode::NOERROR);
}

fn get(port: u16, path: &str) -> String {
    let (mut stream, mut reply) = (TcpStream::connect(("127.0.0.1", port)).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut reply).map(|_| reply).unwrap_or_default()
}

#[test]
fn a_mirror_is_fresh_after_a_pause_a_kill_and_a_recovery_and_serves_in_an_outage() {
    let cluster = Cluster::builder().sites(4).mirrors(1).no_restart().start();
    let [entry, .., last] = &cluster.description().mirrors[..] else { panic!("no mirrors") };
    let (mirror, process) = (entry.dns_address(), cluster.mirror(entry).unwrap());
    expect_fresh(&cluster, mirror, "first.quill.");
    assert!(get(entry.http_port.unwrap(), "/metrics").contains("septet_queries_total"));
    let status = fs::read_to_string(format!("/proc/{}/status", process.pid())).unwrap();
    assert!(status.contains("Seccomp:\t2") && status.contains("NoNewPrivs:\t1"));

    process.signal(Signal::SIGSTOP).unwrap();
    add(&cluster, "paused.quill.");
    process.signal(Signal::SIGCONT).unwrap();
    assert_eq!(first_answer(mirror, "paused.quill.").rcode, Rcode::NOERROR);
    process.signal(Signal::SIGKILL).unwrap();
    expect_fresh(&cluster, mirror, "killed.quill.");
    cluster.recover(1);
    expect_fresh(&cluster, mirror, "recovered.quill.");

    [3, 4].into_iter().for_each(|site| cluster.kill(site));
    wait_until("its answers are marked", || first_answer(mirror, "first.quill.").marked);
    wait_until("it is healthy", || get(entry.http_port.unwrap(), "/healthz").contains(" 200 "));
    assert!(get(last.http_port.unwrap(), "/healthz").contains(" 503 "));
    assert!(ask(last.dns_address(), "first.quill.").is_none_or(|it| it.rcode == Rcode::SERVFAIL));
}

/// With `serve_stale` each site answers by itself.
#[test]
fn mirrors_answer_while_their_sites_stand_in_have_lost_their_keys_or_have_withdrawn() {
    let mut cluster = Cluster::builder().sites(4).mirrors(1).args(["--serve-stale"]).start();
    add(&cluster, "saved.quill.");
    let heights = || cluster.status().into_iter().map(|it| it.map_or(0, |it| it.height));
    let height = heights().max().unwrap();
    wait_until("all have stored that", || heights().all(|it| it > height));
    cluster.terminate();
    let command = |words: &str| {
        let mut command = cluster.septet();
        command.current_dir(cluster.dir()).args(words.split(' '));
        septet_warden::tether::tie(&mut command);
        command
    };
    let mut withdraw =
        command("rescue withdraw --lost 3,4 --for-good --dir site-1 --out testimony");
    assert!(withdraw.status().unwrap().success());
    fs::remove_dir_all(cluster.site_dir(2).join("secrets/1")).unwrap();
    fs::write(cluster.site_dir(3).join("warden/data-is-a-volume"), "").unwrap();

    let run =
        |site| [format!("site run --dir site-{site}"), format!("mirror run --dir mirror-{site}-1")];
    let wardens = Vec::from_iter((1..=3).flat_map(run).map(|it| command(&it).spawn().unwrap()));
    for entry in &cluster.description().mirrors[..3] {
        for server in [cluster.dns_address(entry.site), entry.dns_address()] {
            let answer = first_answer(server, "saved.quill.");
            assert!(answer.marked && answer.rcode == Rcode::NOERROR, "{server}");
        }
    }
    assert!(cluster.log(3).contains("no volume is mounted"));
    wardens.into_iter().for_each(|mut it| _ = it.kill().and_then(|()| it.wait()).unwrap());
}

#[test]
fn a_mirror_is_set_up_with_two_commands_and_replaced_each_period() {
    let (cluster, ports) = (Cluster::builder().sites(4).start(), Ports::reserve().unwrap());
    let at = |offset| SocketAddr::from(([127, 0, 0, 1], ports.first() + offset));
    let mirror = |words: String| {
        let mut command = cluster.septet();
        command.current_dir(cluster.dir()).arg("mirror").args(words.split(' '));
        septet_warden::tether::tie(&mut command);
        command
    };
    let (dns, replica, http) = (at(0), at(2), at(1).port());
    let places = format!("--host 127.0.0.1 --listen {dns} --replica {replica} --http-port {http}");
    let made = mirror(format!("init m1 --dir m --genesis genesis.json --site 2 {places}")).output();
    let mut warden = mirror("run --dir m --refresh 2s --quiet".into()).spawn().unwrap();
    wait_until("it refuses", || ask(dns, "quill.").is_some_and(|it| it.rcode == Rcode::SERVFAIL));

    let settings = cluster.site_dir(2).join("site.toml");
    fs::write(&settings, [fs::read(&settings).unwrap(), made.unwrap().stdout].concat()).unwrap();
    cluster.recover(2);
    let pid = || fs::read_to_string(cluster.dir().join("m/mirror.pid")).unwrap();
    for name in ["one.quill.", "two.quill.", "three.quill."] {
        let before = pid();
        wait_until("it is replaced", || pid() != before);
        expect_fresh(&cluster, dns, name);
    }
    let log = fs::read_to_string(cluster.dir().join("m/mirror.log")).unwrap();
    assert!(!log.contains("whole zone") && !log.contains("not caught up"), "{log}");
    assert!(cluster.dir().join("m/roster").exists());
    let mirrors = poll(PATIENCE, || cluster.status().remove(1)).unwrap().mirrors;
    assert!(mirrors[0].name == "m1" && mirrors[0].silent_ms.is_some());
    warden.kill().and_then(|()| warden.wait()).unwrap();
}
