//! What an incarnation does to its sockets ends with it.

use super::*;
use septet_lab::dns;
use std::{fs, time::Duration};

/// Whether the site answers over UDP, TCP and HTTP.
fn answers(cluster: &Cluster, site: Site, patience: Duration) -> [bool; 3] {
    let (address, mut query) = (cluster.dns_address(site), Vec::new());
    dns::push_query(&mut query, 1, "quill.", Rtype::DNSKEY, false);
    [
        dns::over_udp(address, &query, patience).is_ok(),
        dns::over_tcp(address, &query, patience).is_ok(),
        cluster.status()[usize::from(site) - 1].is_some(),
    ]
}

/// The bytes that wait in each UDP socket with this port.
fn queues(port: u16) -> Vec<u64> {
    let queue = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let waiting = u64::from_str_radix(fields[4].split_once(':')?.1, 16).ok();
        waiting.filter(|_| fields[1] == format!("0100007F:{port:04X}"))
    };
    fs::read_to_string("/proc/net/udp").unwrap().lines().filter_map(queue).collect()
}

#[test]
fn an_attacker_who_spoils_the_sockets_of_site_after_site_leaves_none_silent() {
    const WORKERS: usize = 3;
    let hostile = (1..=4).map(|site| format!("--hostile={site}=spoil-sockets"));
    let builder = Cluster::builder().zone(&Zone::new(200)).sites(4).lab().no_restart();
    let builder = builder.workers(WORKERS as _).args(["--refresh=off", "--attack-from=cue"]);
    let cluster = builder.args(hostile).start();
    let load = Load::start(&cluster, Weight::Light);
    for site in cluster.sites() {
        cluster.attack(&format!("{site}=spoil-sockets"));
        wait_until("the attack is over", || cluster.log(site).contains("spoiled its sockets"));
        assert_eq!(answers(&cluster, site, Duration::from_millis(200)), [false; 3]);
        cluster.attack("");
        cluster.recover(site);
        for _ in 0..10 {
            assert_eq!(answers(&cluster, site, septet_lab::cluster::PATIENCE), [true; 3]);
        }
        load.wait_for_rounds(2);
    }
    load.audit(&cluster);

    // No old socket is left, and no program that would send all queries to one socket.
    for site in [1, 2] {
        cluster.pause(site);
        let address = cluster.dns_address(site);
        wait_until("queries have reached every worker's socket", || {
            std::net::UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[0], address).unwrap();
            let queues = queues(address.port());
            queues.len() == WORKERS && queues.iter().all(|bytes| *bytes > 0)
        });
    }
}
