//! Too few sites, or too slow a network: updates wait, and nothing is lost or stuck.

use super::*;
use septet_client::{RegistrarKey, script};
use septet_lab::{Rcode, cluster::PATIENCE, dns::Reply};
use std::{net::UdpSocket, time::SystemTime};

fn send(cluster: &Cluster, site: Site, update: &[u8]) -> Rcode {
    let (socket, mut reply) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 1232]);
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.send_to(update, cluster.dns_address(site)).unwrap();
    let length = socket.recv(&mut reply).unwrap();
    Reply::parse(&reply[..length]).unwrap().rcode
}

#[test]
fn with_three_down_updates_get_servfail_and_later_resume() {
    let cluster = small_cluster().start();
    let load = Load::start(&cluster, Weight::Light);
    load.wait_for_rounds(2);
    (5..=7).for_each(|site| cluster.kill(site));

    let script = "prereq nxdomain late.quill.\nupdate add late.quill. 60 NS ns.example.\nsend";
    let key = RegistrarKey::load(cluster.key_file("r1")).unwrap();
    let update = script::parse(script, &cluster.description().origin).unwrap().remove(0);
    let update = update.sign(&key, SystemTime::now(), 2 * PATIENCE);
    thread::scope(|scope| {
        for site in 1..=4 {
            let (cluster, update) = (&cluster, update.bytes());
            scope.spawn(move || {
                assert_eq!(send(cluster, site, update), Rcode::SERVFAIL);
                assert_eq!(cluster.query(site, "late.quill.", Rtype::NS).rcode, Rcode::NXDOMAIN);
                let old = cluster.query(site, "writer-0.quill.", Rtype::NS);
                assert_eq!(old.records(Rtype::NS).count(), 1, "signed data is still served");
            });
        }
    });

    cluster.start(5);
    load.wait_for_rounds(3);
    // The same bytes take effect once, or the prerequisite would fail.
    for site in 1..=5 {
        let mut rcode = Rcode::SERVFAIL;
        wait_until("the outcome is known", || {
            rcode = send(&cluster, site, update.bytes());
            rcode != Rcode::SERVFAIL
        });
        assert_eq!(rcode, Rcode::NOERROR);
    }
    (6..=7).for_each(|site| cluster.start(site));
    load.audit(&cluster);
}

/// One message takes longer than a whole view may.
#[test]
fn a_network_far_slower_than_its_setting_is_slow_and_not_stuck() {
    let slow = ["--site-delay", "5ms", "--delay-ms", "300"];
    let cluster = small_cluster().sites(4).lab().args(slow).start();
    let load = Load::start(&cluster, Weight::Light);
    load.wait_for_rounds(2);
    assert!(cluster.log(1).contains("ordering timeouts are now"));

    // Nor is a transfer stuck.
    lose_state(&cluster, 4);
    load.audit(&cluster);
}
