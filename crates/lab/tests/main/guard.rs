//! The guard and receipts, with a real cluster and stock clients.

use septet_lab::{
    Rcode, Rtype,
    cluster::{Cluster, Guard, wait_until},
    dns,
    outside::{self, Finished, Security, Unbound},
    zone::Zone,
};
use septet_ledger::update::acknowledgment;
use std::{
    fs,
    net::{SocketAddr, UdpSocket},
    path::Path,
    process::Command,
    thread,
    time::Duration,
};

type Send = fn(SocketAddr, &[u8], Duration) -> anyhow::Result<Vec<u8>>;

fn cluster() -> Cluster {
    Cluster::builder().zone(&Zone { registrars: 2, ..Zone::new(20) }).sites(4).no_restart().start()
}

fn keyed_guard(cluster: &Cluster, more: &[&str]) -> Guard {
    let key = cluster.key_file("r1");
    Guard::start(cluster, &[&["--key", key.to_str().unwrap()], more].concat()).unwrap()
}

/// With no `zone` line, nsupdate first asks the guard for the SOA.
fn nsupdate(guard: &Guard, key: Option<&Path>, lines: &str) -> Finished {
    let mut command = Command::new("nsupdate");
    command.args(key.iter().flat_map(|key| ["-k".as_ref(), key.as_os_str()]));
    let port = guard.address().port();
    outside::run(&mut command, &format!("server 127.0.0.1 {port}\n{lines}\nsend\n"))
}

fn is_delegated(guard: &Guard, name: &str) -> bool {
    let reply = guard.ask(name, Rtype::NS).unwrap();
    assert!([Rcode::NOERROR, Rcode::NXDOMAIN].contains(&reply.rcode), "{}", reply.rcode);
    reply.records(Rtype::NS).count() > 0
}

#[test]
fn its_replies_are_those_of_a_replica_to_the_byte() {
    let (cluster, zone) = (cluster(), Zone::new(20));
    let guard = Guard::start(&cluster, &["--workers", "2"]).unwrap();
    let names = (0..5).map(|index| zone.name(index).to_string());
    let names = names.chain(["quill.", "No.Such.quill.", "elsewhere."].map(String::from));
    let types = [Rtype::NS, Rtype::DS, Rtype::SOA, Rtype::ANY];
    for (name, rtype) in names.flat_map(|name| types.map(|rtype| (name.clone(), rtype))) {
        let mut plain = Vec::new();
        dns::push_query(&mut plain, 7, &name, rtype, true);
        let with_zoneversion = [&plain[..plain.len() - 2], &[0, 4, 0, 19, 0, 0]].concat();
        for (query, send) in [(plain, dns::over_udp as Send), (with_zoneversion, dns::over_tcp)] {
            let reply = |server| send(server, &query, Duration::from_secs(10)).unwrap();
            // A renewal of signatures may come between the two.
            wait_until(&format!("both reply alike to {name} {rtype}"), || {
                reply(guard.address()) == reply(cluster.dns_address(1))
            });
        }
    }
    // A replica would give the zone to this address, which is the guard's too.
    for rtype in [Rtype::AXFR, Rtype::IXFR] {
        let mut query = Vec::new();
        dns::push_query(&mut query, 7, "quill.", rtype, true);
        for send in [dns::over_udp as Send, dns::over_tcp] {
            let reply = send(guard.address(), &query, Duration::from_secs(10)).unwrap();
            let reply = dns::Reply::parse(&reply).unwrap();
            assert_eq!((reply.rcode, reply.answer.len()), (Rcode::REFUSED, 0));
        }
    }
}

#[test]
fn stock_nsupdate_goes_through_unsigned_with_tsig_and_with_sig0() {
    let cluster = cluster();
    let tsig_key = |file: &str, secret: &str| {
        let text =
            format!("key \"local\" {{\n\talgorithm hmac-sha256;\n\tsecret \"{secret}\";\n}};\n");
        fs::write(cluster.dir().join(file), text).unwrap();
        cluster.dir().join(file)
    };
    let (right, wrong) =
        (tsig_key("right.key", &"A".repeat(44)), tsig_key("wrong.key", &"B".repeat(44)));
    let open = keyed_guard(&cluster, &["--plain-updates"]);
    let strict = keyed_guard(&cluster, &["--tsig-key", right.to_str().unwrap()]);
    let default = keyed_guard(&cluster, &[]);
    let keyless = Guard::start(&cluster, &["--mode", "nearest"]).unwrap();
    let sig0 = cluster.key_file("r2");
    let cases = [
        ("unsigned", &open, None, true),
        ("tsig", &strict, Some(&right), true),
        ("sig0", &keyless, Some(&sig0), true),
        ("no-key", &keyless, None, false),
        ("not-asked-for", &default, None, false),
        ("no-tsig", &strict, None, false),
        ("wrong-tsig", &strict, Some(&wrong), false),
        ("unknown-tsig", &open, Some(&right), false),
    ];
    for (label, guard, key, is_saved) in cases {
        let name = format!("{label}.quill.");
        let add = format!("update add {name} 300 NS ns.example.");
        let Finished { code, text } = nsupdate(guard, key.map(|key| key.as_path()), &add);
        assert_eq!(code == Some(0), is_saved, "{label}: {text}");
        assert_eq!(is_delegated(&open, &name), is_saved, "{label}");
    }
    let theft = nsupdate(&open, None, "update delete sig0.quill. NS");
    assert!(theft.text.contains("REFUSED"), "{}", theft.text);

    // The address and the key that take updates also give the zone.
    for (key, is_given) in [(Some(&right), true), (Some(&wrong), false), (None, false)] {
        let mut dig = Command::new("dig");
        dig.args(key.iter().flat_map(|key| ["-k".as_ref(), key.as_os_str()]));
        let port = strict.address().port().to_string();
        dig.args(["@127.0.0.1", "-p", &port, "+time=60", "quill.", "AXFR"]);
        let text = outside::run(&mut dig, "").text;
        let is_whole = text.contains("XFR size") && !text.contains("WARNING");
        assert_eq!([text.contains("\nsig0.quill."), is_whole], [is_given; 2], "{text}");
    }
}

#[test]
fn a_retransmission_is_not_a_second_update() {
    let cluster = cluster();
    let guard = keyed_guard(&cluster, &["--plain-updates"]);
    let mut update = vec![0x12, 0x34, 0x28, 0, 0, 1, 0, 0, 0, 1, 0, 0];
    dns::push_question(&mut update, "quill.", Rtype::SOA);
    dns::push_question(&mut update, "once.quill.", Rtype::NS);
    update.extend([0, 0, 1, 0, 0, 12]);
    dns::push_name(&mut update, "ns.example.");
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let send = || {
        let mut reply = [0; 512];
        socket.send_to(&update, guard.address()).and_then(|_| socket.recv(&mut reply)).unwrap();
        assert_eq!(reply[..3], [0x12, 0x34, 0xa8]);
        Rcode::masked_from_int(reply[3])
    };
    wait_until("the update is saved", || send() == Rcode::NOERROR);
    assert!(is_delegated(&guard, "once.quill."));
    cluster.save("r1", "update delete once.quill. NS");
    // Its sender may mean it to take effect again, and NOERROR would then be false.
    assert_eq!(send(), Rcode::SERVFAIL);
    assert!(!is_delegated(&guard, "once.quill."));
}

#[test]
fn unbound_validates_behind_it_and_it_outlives_the_quorum() {
    let cluster = cluster();
    let guard = keyed_guard(&cluster, &["--plain-updates"]);
    let unbound = Unbound::start(&cluster.description().dnskey, &[guard.address()], "");
    let ds = format!("update add ink.quill. 300 DS 1 15 2 {}", "ab".repeat(32));
    cluster.save("r1", &format!("update add ink.quill. 300 NS ns.example.\n{ds}"));
    for (name, records) in [("ink.quill.", 1), ("nothing.quill.", 0)] {
        let (security, reply) = unbound.resolve(name, Rtype::DS);
        assert_eq!((security, reply.records(Rtype::DS).count()), (Security::Secure, records));
    }

    let lenient = Guard::start(&cluster, &["--serve-stale"]).unwrap();
    let is_marked = |marked| {
        let reply = if marked { &lenient } else { &guard }.ask("ink.quill.", Rtype::DS).unwrap();
        reply.marked == marked && reply.records(Rtype::DS).count() == 1
    };
    cluster.pause(1);
    wait_until("answers are unmarked with one site paused", || is_marked(false));
    cluster.kill(2);
    cluster.kill(3);
    wait_until("answers are marked", || is_marked(true));
    assert_eq!(guard.ask("ink.quill.", Rtype::DS).unwrap().rcode, Rcode::SERVFAIL);
    let unknown = nsupdate(&guard, None, "zone quill.\nupdate add late.quill. 300 NS ns.example.");
    assert!(unknown.text.contains("SERVFAIL"), "{}", unknown.text);
    cluster.resume(1);
    cluster.start(2);
    wait_until("answers are unmarked again", || is_marked(false));
    assert_eq!(guard.count("septet_guard_lies_total").unwrap(), 0, "{}", guard.log());
}

#[test]
fn it_follows_the_roster_while_sites_are_replaced() {
    let cluster = cluster();
    let guard = keyed_guard(&cluster, &["--plain-updates"]);
    for site in cluster.sites() {
        let mut recover = cluster.site_command("recover", site);
        thread::scope(|scope| {
            let recovery = scope.spawn(|| outside::run(&mut recover, ""));
            for round in (0..).take_while(|&round| round == 0 || !recovery.is_finished()) {
                let name = format!("s{site}r{round}.quill.");
                cluster.save("r1", &format!("update add {name} 300 NS ns.example."));
                let reply = guard.ask(&name, Rtype::NS).unwrap();
                assert!(reply.records(Rtype::NS).count() == 1 || reply.marked, "{}", reply.rcode);
            }
            let Finished { code, text } = recovery.join().unwrap();
            assert_eq!(code, Some(0), "{text}");
        });
    }
    wait_until("all new keys are pinned", || {
        guard.count("septet_guard_site_in_reach").unwrap() == 4
    });
    wait_until("answers are unmarked", || {
        guard.ask("quill.", Rtype::SOA).is_ok_and(|it| it.serial().is_some() && !it.marked)
    });
    assert_eq!(guard.count("septet_guard_lies_total").unwrap(), 0, "{}", guard.log());
}

#[test]
fn junk_gets_signed_refusals_only_up_to_a_rate() {
    let cluster = cluster();
    let junk = acknowledgment::enclose(b"junk", 1);
    let is_signed = || {
        let reply = dns::over_udp(cluster.dns_address(1), &junk, Duration::from_secs(10)).unwrap();
        assert_eq!(reply[3], Rcode::FORMERR.to_int());
        reply.len() > 300
    };
    assert!(is_signed());
    wait_until("the ration has run out", || (0..2_000).any(|_| !is_signed()));
    wait_until("there is a new ration", is_signed);
}

#[test]
fn receipts_verify_when_the_cluster_is_gone() {
    let mut cluster = cluster();
    let dir = cluster.dir().join("receipts");
    let mut update = cluster.septet();
    update.args(["update", "--cluster"]).arg(cluster.file()).arg("--receipts").arg(&dir);
    let add = "prereq nxdomain ink.quill.\nupdate add ink.quill. 300 NS ns.example.\nsend\n";
    let sent = outside::run(update.arg("--key").arg(cluster.key_file("r1")), &add.repeat(2));
    let files = Vec::from_iter(sent.text.lines().filter_map(|l| l.strip_prefix("receipt: ")));
    assert_eq!((sent.code, files.len()), (Some(1), 2), "{}", sent.text);
    cluster.kill_all();

    let verify = |file: &str| {
        let dnskey = &cluster.description().dnskey;
        outside::run(cluster.septet().args(["receipt", "verify", "--dnskey", dnskey, file]), "")
    };
    for (file, outcome) in files.iter().zip(["valid: saved", "valid: refused with YXDOMAIN"]) {
        let Finished { code, text } = verify(file);
        assert!(code == Some(0) && text.contains(outcome), "{text}");
        assert!(text.contains("add ink.quill. 300 NS ns.example."), "{text}");
    }
    let refusal = fs::read_to_string(files[1]).unwrap();
    fs::write(files[1], refusal.replace("\"rcode\": 6", "\"rcode\": 0")).unwrap();
    assert_eq!(verify(files[1]).code, Some(1));
}
