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
