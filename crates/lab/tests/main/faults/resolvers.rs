//! Validating resolvers, while the sites that are left doubt their serial.

use super::*;
use domain::base::Header;
use septet_lab::{
    Rcode,
    cluster::{Guard, PATIENCE},
    dns,
    outside::{self, Internet, Resolver},
};
use std::{
    net::{SocketAddr, UdpSocket},
    process::{Child, Stdio},
    sync::{Arc, Mutex},
};

/// The zone's name servers, each of which is a [`Relays`] port.
const SERVERS: usize = 4;

/// Passes the datagrams for port 53 of 127.0.1.1 and up to the servers that are chosen, in turn.
#[derive(Clone, Default)]
struct Relays(Arc<Mutex<Vec<SocketAddr>>>);

impl Relays {
    fn start() -> Self {
        let relays = Self::default();
        for index in 0..SERVERS {
            let socket = UdpSocket::bind(format!("127.0.1.{}:53", index + 1)).unwrap();
            let relays = relays.clone();
            thread::spawn(move || relays.pass_on(index, &socket));
        }
        relays
    }

    fn pass_on(&self, index: usize, socket: &UdpSocket) {
        let mut query = [0; 1232];
        while let Ok((length, client)) = socket.recv_from(&mut query) {
            let server = *self.0.lock().unwrap().iter().cycle().nth(index).unwrap();
            if let Ok(reply) = dns::over_udp(server, &query[..length], PATIENCE) {
                socket.send_to(&reply, client).unwrap();
            }
        }
    }
}

#[track_caller]
fn assert_all_resolve(internet: &Internet, relays: &Relays, servers: &[SocketAddr]) {
    *relays.0.lock().unwrap() = servers.into();
    for server in servers {
        let rcode = |rtype| dns::ask(*server, "quill.", rtype, PATIENCE).map(|it| it.rcode).ok();
        wait_until("it serves, and doubts its serial", || {
            [Rtype::SOA, Rtype::DNSKEY].map(rcode) == [Rcode::SERVFAIL, Rcode::NOERROR].map(Some)
        });
    }
    let expected = [
        ("www.signed.quill.", Rtype::A, (Rcode::NOERROR, true, true)),
        ("www.plain.quill.", Rtype::A, (Rcode::NOERROR, false, true)),
        ("plain.quill.", Rtype::DS, (Rcode::NOERROR, true, false)),
        ("missing.quill.", Rtype::A, (Rcode::NXDOMAIN, true, false)),
    ];
    for program in Resolver::ALL {
        let resolver = Resolver::start(program, internet);
        for (name, rtype, code_ad_and_answer) in expected {
            let mut query = Vec::new();
            dns::push_query(&mut query, 1, name, rtype, true);
            Header::for_message_slice_mut(&mut query).set_rd(true);
            let bytes = dns::over_tcp(resolver.address(), &query, PATIENCE).unwrap();
            let (header, reply) =
                (Header::for_message_slice(&bytes), dns::Reply::parse(&bytes).unwrap());
            let got = (reply.rcode, header.ad(), !reply.answer.is_empty());
            assert_eq!(got, code_ad_and_answer, "{program}: {name} {rtype}");
        }
    }
}

struct Survivor(Child);

impl Drop for Survivor {
    fn drop(&mut self) {
        let _ = self.0.kill().and(self.0.wait());
    }
}

#[test]
fn four_resolvers_validate_in_an_outage_behind_a_guard_and_in_a_rescue() {
    if !outside::is_in_own_network() {
        return;
    }
    let servers = String::from_iter(
        (1..=SERVERS).map(|n| format!("quill. NS ns{n}.quill.\nns{n}.quill. A 127.0.1.{n}\n")),
    );
    let zone = format!(
        "$TTL 3600\nquill. SOA ns1.quill. ops.quill. 1 1800 900 604800 900\n{servers}plain.quill. NS ns.\n"
    );
    let builder = Cluster::builder().zone_text("quill.", &zone).no_restart().lab();
    let mut cluster = builder.args(["--refresh", "off", "--delay-ms", "25"]).start();
    let cds = cluster.query(1, "quill.", Rtype::CDS).answer[0].to_string();
    let internet = Internet::start(&format!("{servers}{}\n", cds.replace("CDS", "DS")));
    let ds = internet.ds("signed.quill.").unwrap();
    cluster.save(
        "r1",
        &format!("update add signed.quill. 60 NS ns.\nupdate add signed.quill. 60 DS {ds}"),
    );
    let (relays, guard) = (Relays::start(), Guard::start(&cluster, &["--workers", "1"]).unwrap());
    let sites = [1, 2, 3, 4].map(|site| cluster.dns_address(site));

    // Nearly always some update is under way. If none was, the serial is sure, and that is no test.
    let load = Load::start(&cluster, Weight::Light);
    loop {
        load.wait_for_rounds(7);
        let lost = [5, 6, 7].map(|site| cluster.replica(site).unwrap());
        lost.iter().for_each(|it| it.signal(nix::sys::signal::Signal::SIGKILL).unwrap());
        wait_until("they know of the outage", || {
            (1..=4).all(|it| status(&cluster, it).is_in_outage)
        });
        if (1..=4).all(|site| status(&cluster, site).is_serial_in_doubt) {
            break;
        }
        (5..=7).for_each(|site| cluster.start(site));
    }
    assert_all_resolve(&internet, &relays, &sites);
    cluster.kill(4);
    assert_all_resolve(&internet, &relays, &[guard.address()]);

    drop(load);
    cluster.kill_all();
    let _survivors = [1, 2, 3].map(|site| {
        let (dir, mut withdraw, mut run) =
            (cluster.site_dir(site), cluster.septet(), cluster.septet());
        withdraw.args("rescue withdraw --for-good --lost 4,5,6,7 --dir".split(' ')).arg(&dir);
        let withdrawn =
            outside::run(withdraw.arg("--out").arg(dir.with_extension("testimony")), "");
        assert_eq!(withdrawn.code, Some(0), "{}", withdrawn.text);
        Survivor(run.args(["site", "run", "--dir"]).arg(dir).stderr(Stdio::null()).spawn().unwrap())
    });
    assert_all_resolve(&internet, &relays, &sites[..3]);
}
