//! Too few sites, or too slow a network: updates wait, and nothing is lost or stuck.

use super::*;
use septet_client::{RegistrarKey, script};
use septet_lab::{
    Rcode,
    cluster::PATIENCE,
    dns::Reply,
    outside::{Security, Unbound},
};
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
                assert_eq!(
                    cluster.first_reply(site, "late.quill.", Rtype::NS).rcode,
                    Rcode::NXDOMAIN
                );
                // The writers' own names may have an update in doubt.
                let old = cluster.first_reply(site, "quill.", Rtype::NS);
                assert!(old.marked && old.records(Rtype::NS).count() > 0, "{old:?}");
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

const DS: &str = "DS 1 15 2 0000000000000000000000000000000000000000000000000000000000000000";

fn save_secure(cluster: &Cluster, name: &str) {
    cluster.save("r1", &format!("update add {name} 60 NS ns.example.\nupdate add {name} 60 {DS}"));
}

/// What a new Unbound that asks only `sites` makes of the DS of `name`: its opinion, and the records.
fn resolve(cluster: &Cluster, sites: &[Site], name: &str) -> (Security, usize) {
    let servers: Vec<_> = sites.iter().map(|site| cluster.dns_address(*site)).collect();
    let (security, reply) =
        Unbound::start(&cluster.description().dnskey, &servers, "").resolve(name, Rtype::DS);
    (security, reply.records(Rtype::DS).count())
}

fn is_healthy(cluster: &Cluster, site: Site) -> bool {
    page(cluster, site, "/healthz").is_some()
}

fn wait_until_all_have_sealed(cluster: &Cluster) {
    let serial = cluster.serial(1);
    wait_until("all have the serial", || {
        cluster.sites().all(|site| cluster.serial(site) == serial)
    });
}

#[test]
fn unbound_resolves_from_four_sites_or_three_and_from_two_only_once_they_are_told_to_serve() {
    let cluster = small_cluster().start();
    save_secure(&cluster, "ink.quill.");
    wait_until_all_have_sealed(&cluster);
    for left in [&[1, 2, 3, 4][..], &[1, 2, 3]] {
        cluster
            .sites()
            .filter(|it| !left.contains(it) && cluster.replica(*it).is_some())
            .for_each(|it| cluster.kill(it));
        wait_until("they know of the outage", || {
            left.iter().all(|it| serves_marked(&cluster, *it))
        });
        assert_eq!(resolve(&cluster, left, "ink.quill."), (Security::Secure, 1));
        assert_eq!(resolve(&cluster, left, "nothing.quill."), (Security::Secure, 0));
        assert!(left.iter().all(|site| is_healthy(&cluster, *site)));
    }
    cluster.kill(3);
    wait_until("two refuse", || {
        [1, 2].iter().all(|it| refuses(&cluster, *it) && !is_healthy(&cluster, *it))
    });

    let file = cluster.site_dir(1).join("site.toml");
    fs::write(
        &file,
        fs::read_to_string(&file).unwrap().replace("serve_stale = false", "serve_stale = true"),
    )
    .unwrap();
    cluster.stop(1);
    cluster.start(1);
    wait_until("the switch takes effect", || serves_marked(&cluster, 1) && is_healthy(&cluster, 1));
    assert_eq!(resolve(&cluster, &[1], "ink.quill."), (Security::Secure, 1));
    assert!(refuses(&cluster, 2));
}

#[test]
fn unbound_gets_no_stale_answer_from_two_sites_that_are_cut_off_or_come_back() {
    let cluster = small_cluster().lab().args(["--partitions"]).start();
    cluster.isolate(&[6, 7]);
    save_secure(&cluster, "new.quill.");
    assert_eq!(resolve(&cluster, &[6, 7], "new.quill."), (Security::Unanswered, 0));

    // The old disk is all that it has, as its peers are out of reach.
    cluster.stop(7);
    cluster.start(7);
    wait_until("it has loaded its version", || status(&cluster, 7).serial.is_some());
    assert!(refuses(&cluster, 7) && !is_healthy(&cluster, 7));
    cluster.heal();
    wait_until("it answers again", || {
        let reply = cluster.first_reply(7, "new.quill.", Rtype::DS);
        assert!(
            reply.rcode == Rcode::SERVFAIL || reply.records(Rtype::DS).count() == 1,
            "{reply:?}"
        );
        reply.rcode == Rcode::NOERROR
    });
}

#[test]
fn beside_two_dead_sites_both_ends_of_a_cut_link_answer_for_new_names() {
    let cluster = small_cluster().lab().args(["--partitions"]).start();
    (6..=7).for_each(|site| cluster.kill(site));
    cluster.cut([(1, 2), (2, 1)]);
    for name in ["first.quill.", "second.quill."] {
        save_secure(&cluster, name);
        for site in 1..=5 {
            wait_until("it has the name, unmarked", || {
                let reply = cluster.ask(site, name, Rtype::DS);
                reply.is_ok_and(|it| !it.marked && it.records(Rtype::DS).count() == 1)
            });
        }
    }
    assert!(cluster.log(1).contains("goes through a third"));
}

/// The seal comes two delays after the acknowledgments, and all sites are killed in between. On busy
/// cores the seal may win, and the name must then be served.
#[test]
fn sites_that_have_acknowledged_an_update_do_not_deny_it_after_a_crash() {
    let cluster = small_cluster().lab().args(["--delay-ms", "150"]).start();
    save_secure(&cluster, "ink.quill.");
    wait_until_all_have_sealed(&cluster);
    let replicas: Vec<_> = cluster.sites().map(|site| cluster.replica(site).unwrap()).collect();
    save_secure(&cluster, "saved.quill.");
    replicas.iter().for_each(|replica| replica.signal(nix::sys::signal::Signal::SIGSTOP).unwrap());
    cluster.sites().for_each(|site| cluster.kill(site));
    let left = [1, 2, 3];
    left.iter().for_each(|site| cluster.start(*site));
    for site in left {
        wait_until("it knows of the outage", || {
            cluster.ask(site, "quill.", Rtype::DNSKEY).is_ok_and(|it| it.marked)
        });
        let reply = cluster.first_reply(site, "saved.quill.", Rtype::DS);
        println!("site {site} answers {}", reply.rcode);
        assert!(
            reply.rcode == Rcode::SERVFAIL || reply.records(Rtype::DS).count() == 1,
            "{reply:?}"
        );
    }
    assert_eq!(resolve(&cluster, &left, "ink.quill."), (Security::Secure, 1));
    // This denial has no SOA while the serial is in doubt.
    assert_eq!(resolve(&cluster, &left, "nothing.quill."), (Security::Secure, 0));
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
