//! A guard by itself, with no site in reach.

use crate::harness::{Machine, Ports, dig, wait_for};
use serde_json::json;
use std::net::TcpStream;

#[test]
fn silent_connections_at_a_guards_metrics_port_take_no_descriptors_from_its_clients() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let (port, metrics) = (ports.base + 98, ports.base + 99);
    let site = |id| json!({ "id": id, "host": "127.0.0.1", "dns_port": ports.base + 1 + id, "http_port": ports.base + 10 + id });
    let dnskey = "quill. 3600 IN DNSKEY 257 3 15 6kpsY+KcUgq+9VB7Ey7F+ZVHdq6+vnuSQh7qaRRG0iw=";
    let replicas = [1, 2, 3, 4].map(site);
    let cluster = json!({ "origin": "quill.", "dnskey": dnskey, "replicas": replicas });
    machine.write("cluster.json", &cluster.to_string());
    let line = format!(
        "guard --cluster cluster.json --workers 1 --listen 127.0.0.1:{port} \
         --metrics 127.0.0.1:{metrics}"
    );
    let guard = machine.spawn_under("/usr/bin/prlimit --nofile=100", &line);
    wait_for("the guard", || guard.stdout().starts_with("ready").then_some(()));
    let _silent = [(); 120].map(|()| TcpStream::connect(("127.0.0.1", metrics)).unwrap());
    // The first question may be accepted before all of those are.
    for _ in 0..3 {
        let reply = dig("127.0.0.1", port, "+tcp +time=20 elsewhere. NS");
        assert!(reply.contains("status: "), "{reply}");
    }
}
