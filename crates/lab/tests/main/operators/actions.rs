//! docs/operators.md.

use super::*;
use nix::sys::signal::Signal;
use septet_client::{Client, Outcome, RegistrarKey, SignedUpdate, script};
use septet_lab::{cluster::PATIENCE, dns};
use std::{
    thread,
    time::{Duration, Instant, SystemTime},
};

const GUIDE: &str = include_str!("../../../../../docs/operators.md");

fn cluster() -> Cluster {
    Cluster::builder().sites(4).args(["--refresh", "off"]).start()
}

fn serial(cluster: &Cluster, site: Site) -> u32 {
    let shown = || cluster.ask(site, "quill.", Rtype::SOA).unwrap().serial();
    septet_lab::cluster::poll(std::time::Duration::from_secs(5), shown).expect("it shows no serial")
}

/// Proposes, approves and submits `action`, and gives what the last step did.
fn try_order(shell: &Shell, action: &str) -> (Option<i32>, String) {
    let _ = fs::remove_file(shell.folder.join("proposal.json"));
    shell.succeed(&format!("operator propose {action}"));
    for operator in ["o2", "o3"] {
        shell.approve(&step(GUIDE, "operator approve"), operator);
    }
    shell.run(&step(GUIDE, "operator submit"))
}

#[track_caller]
pub(super) fn order(shell: &Shell, action: &str) {
    let (code, printed) = try_order(shell, action);
    assert!(code == Some(0) && printed.contains("done"), "{action}: {printed}");
}

/// The client dates a signature a minute back. `ahead_s` undoes some of that.
fn sign(cluster: &Cluster, key: &Path, lines: &str, ahead_s: u64) -> SignedUpdate {
    let update = script::parse(&format!("{lines}\nsend\n"), &cluster.description().origin).unwrap();
    let time = SystemTime::now() + Duration::from_secs(ahead_s);
    update[0].sign(&RegistrarKey::load(key).unwrap(), time, Duration::from_secs(3_600))
}

/// "saved", or the reason for the refusal.
fn send(cluster: &Cluster, update: &SignedUpdate) -> String {
    let submit = async {
        Client::new(cluster.description()).submit(update, Instant::now() + PATIENCE).await
    };
    match tokio::runtime::Runtime::new().unwrap().block_on(submit) {
        Outcome::Saved { .. } => "saved".into(),
        Outcome::Refused { reason, .. } => reason.unwrap(),
        unknown => panic!("{unknown:?}"),
    }
}

/// Why the sites give `update` no outcome within a second, if they give none.
fn obstacle(cluster: &Cluster, update: &SignedUpdate) -> Option<String> {
    let deadline = Instant::now() + Duration::from_secs(1);
    let submit = async { Client::new(cluster.description()).submit(update, deadline).await };
    match tokio::runtime::Runtime::new().unwrap().block_on(submit) {
        Outcome::Unknown { reason, .. } => Some(reason.unwrap_or_default()),
        _ => None,
    }
}

/// Makes a registrar's key, and gives its private and its public file.
fn keygen(shell: &Shell, name: &str) -> (PathBuf, String) {
    let printed = shell.succeed(&format!("registrar keygen {name} --dir new-keys"));
    let file = |ending| printed.split_whitespace().find(|word| word.ends_with(ending)).unwrap();
    (shell.folder.join(file(".private")), file(".key").into())
}

#[test]
fn a_freeze_refuses_for_good_and_ends_when_told_to() {
    let cluster = cluster();
    let (shell, r1) = (Shell::of(&cluster), cluster.key_file("r1"));
    order(&shell, "freeze");
    shell.copy("proposal.json", "stop.json");
    let refused = sign(&cluster, &r1, &add("early"), 0);
    assert!(send(&cluster, &refused).contains("frozen"));
    assert!(!cluster.update("r2", &add("frozen")).status.success());
    order(&shell, "thaw");
    shell.succeed("operator submit stop.json");
    assert!(send(&cluster, &refused).contains("frozen"));
    cluster.save("r1", &add("thawed"));
    assert_eq!(cluster.query(1, "early.quill.", Rtype::DS).rcode, Rcode::NXDOMAIN);
}

#[test]
fn a_suspension_and_a_quota_stop_one_registrar_and_only_what_is_remembered_is_final() {
    let cluster = cluster();
    let (shell, r1) = (Shell::of(&cluster), cluster.key_file("r1"));
    for (label, stop, go, why) in [
        ("a", "suspend r1", "reinstate r1", "suspended"),
        ("b", "set-quota r1 --outcomes 1", "set-quota r1", "remembered outcomes"),
    ] {
        order(&shell, stop);
        shell.copy("proposal.json", "stop.json");
        wait_until("all sites have the order", || {
            let probe = sign(&cluster, &r1, "prereq yxdomain quill.", 0);
            obstacle(&cluster, &probe).is_some_and(|reason| reason.contains(why))
        });
        let update = sign(&cluster, &r1, &add(label), 0);
        assert!(obstacle(&cluster, &update).is_some());
        cluster.save("r2", &add(&format!("other-{label}")));
        assert_eq!(cluster.query(1, &format!("{label}.quill."), Rtype::DS).rcode, Rcode::NXDOMAIN);
        order(&shell, go);
        shell.succeed("operator submit stop.json");
        assert_eq!(send(&cluster, &update), "saved");
    }
    order(&shell, "set-quota r1 --growth-mib 0");
    let refused = sign(&cluster, &r1, &add("c"), 0);
    assert!(send(&cluster, &refused).contains("quota"));
    order(&shell, "set-quota r1");
    assert!(send(&cluster, &refused).contains("quota"));
    cluster.save("r1", &add("d"));
    shell.fail("operator propose --out no.json suspend nobody", "no registrar of that name");
}

#[test]
fn each_outcome_tells_the_room_in_its_registrars_quota() {
    let cluster = cluster();
    let (shell, runtime) = (Shell::of(&cluster), tokio::runtime::Runtime::new().unwrap());
    let client = runtime.block_on(async { Client::new(cluster.description()) });
    let told = |registrar, lines: &str| {
        let update = sign(&cluster, &cluster.key_file(registrar), lines, 0);
        let (_, receipt) =
            runtime.block_on(client.submit_for_receipt(&update, Instant::now() + PATIENCE));
        let receipt = receipt.unwrap();
        receipt.verify(&cluster.description().zone_key().unwrap()).unwrap();
        receipt.signatures.values().next().unwrap().room()
    };
    let room = |registrar, lines: &str| told(registrar, lines).map(|it| it.bytes());
    assert_eq!(room("r1", &add("a")), Some(128 << 20));
    order(&shell, "set-quota r1 --growth-mib 1");
    assert_eq!(room("r1", &add("b")), Some(512 << 10));
    order(&shell, "set-quota r1 --growth-mib 0");
    assert_eq!([room("r1", &add("c")), room("r2", &add("d"))], [Some(0), Some(128 << 20)]);

    let deletions = |lines: &str| told("r2", lines).map(|it| it.deletions());
    assert_eq!(deletions(&add("e")), Some(8_192));
    order(&shell, "set-quota r2 --deletions-per-hour 0");
    assert_eq!(
        ["update delete d.quill.", "update delete e.quill."].map(deletions),
        [Some(1), Some(0)]
    );
}

/// For all that they know, the others have gone on and filled the quota.
#[test]
fn sites_without_a_lease_tell_an_old_outcome_but_no_room() {
    let (cluster, runtime) = (cluster(), tokio::runtime::Runtime::new().unwrap());
    let update = sign(&cluster, &cluster.key_file("r1"), &add("a"), 0);
    let room_told_by = |sites: [Site; 2]| {
        let mut few = cluster.description().clone();
        let others = few.replicas.iter_mut().filter(|it| !sites.contains(&it.id));
        others.for_each(|it| it.dns_port = 1);
        let deadline = Instant::now() + PATIENCE;
        let submit = async { Client::new(&few).submit_for_receipt(&update, deadline).await };
        let (outcome, receipt) = runtime.block_on(submit);
        assert_eq!(outcome, Outcome::Saved { sites: sites.into() });
        receipt.unwrap().signatures[&sites[0]].room()
    };
    wait_until("they tell the room", || room_told_by([1, 2]).is_some());
    [3, 4].into_iter().for_each(|site| cluster.pause(site));
    wait_until("their leases have ended", || room_told_by([1, 2]).is_none());
}

#[test]
fn keys_come_and_go_and_no_verdict_changes() {
    let cluster = cluster();
    let (shell, old_key) = (Shell::of(&cluster), cluster.key_file("r1"));
    let ((acme, acme_public), (new_key, new_public)) =
        (keygen(&shell, "acme"), keygen(&shell, "r1"));
    let saved = sign(&cluster, &old_key, &add("oldest"), 0);
    let refused = [&acme, &new_key].map(|key| sign(&cluster, key, &add("early"), 60));
    assert_eq!(send(&cluster, &saved), "saved");
    assert!(send(&cluster, &refused[0]).contains("no registrar"));
    assert!(send(&cluster, &refused[1]).contains("does not verify"));

    order(&shell, &format!("add-registrar {acme_public}"));
    order(&shell, &format!("change-key {new_public}"));
    for (key, label) in [(&new_key, "by-r1"), (&acme, "by-acme")] {
        wait_until("the new key counts", || {
            send(&cluster, &sign(&cluster, key, &add(label), 60)) == "saved"
        });
    }
    assert_eq!(send(&cluster, &saved), "saved");
    assert!(refused.iter().all(|update| send(&cluster, update).contains("dates from before")));
    assert!(
        send(&cluster, &sign(&cluster, &old_key, &add("early"), 60)).contains("does not verify")
    );
    assert_eq!(cluster.query(1, "early.quill.", Rtype::DS).rcode, Rcode::NXDOMAIN);
}

#[test]
fn moves_and_the_registrys_own_records_validate_and_are_in_the_history() {
    let cluster = cluster();
    let shell = Shell::of(&cluster);
    cluster.save("r1", &add("moved"));
    order(&shell, "move moved.quill. r2");
    let change = "update add moved.quill. 60 NS ns2.example.";
    assert_eq!(cluster.update("r1", change).status.code(), Some(1));
    cluster.save("r2", change);

    let minimum = *cluster.query(1, "quill.", Rtype::SOA).answer[0].rdata.last_chunk().unwrap();
    let soa = format!("a.example. new.example. 1 7 7 7 {}", u32::from_be_bytes(minimum));
    order(&shell, &format!("set-records quill. SOA '{soa}'"));
    order(&shell, "set-records quill. NS a.example. b.example. c.example.");
    order(&shell, "set-records www.about.quill. TXT '\"two words\"' --ttl 60");
    // The history is replicated state, so a site that starts clean has it too.
    shell.succeed("site recover 1 --dir . --cold");
    cluster.stop(3);

    // Unbound drops a query after 1.9 s, and its timeouts for a stopped site can add up to that.
    let running = [1, 2, 4].map(|site| cluster.dns_address(site));
    let unbound = Unbound::start(&cluster.description().dnskey, &running, "");
    assert_validates(&unbound, &["moved"]);
    for (name, rtype, count) in [
        ("quill.", Rtype::SOA, 1),
        ("quill.", Rtype::NS, 3),
        ("www.about.quill.", Rtype::TXT, 1),
        ("about.quill.", Rtype::TXT, 0),
    ] {
        let (security, reply) = unbound.resolve(name, rtype);
        assert_eq!((security, reply.records(rtype).count()), (Security::Secure, count), "{name}");
    }
    let shell = shell.with("NAME", "moved.quill.");
    let told = shell.succeed(&step(GUIDE, "history"));
    // Now it takes site 1's word. Without a lease the two cannot vouch that nothing is missing.
    cluster.stop(4);
    let (code, in_outage) = shell.run(&step(GUIDE, "history"));
    assert!(matches!(code, Some(0 | 2)) && in_outage.starts_with(&told), "{in_outage}");
    let expected = ["created by r1", "moved to r2 by the operators", "changed by r2", ": 3"];
    assert!(
        told.lines().zip(expected).filter(|(line, it)| line.contains(it)).count() == 4,
        "{told}"
    );
    wait_until("it warns", || shell.run(&step(GUIDE, "history")).0 == Some(2));
}

#[test]
fn approvers_see_the_records_that_will_be_served() {
    let cluster = cluster();
    let (shell, file) = (Shell::of(&cluster), cluster.dir().join("proposal.json"));
    ["a", "b"]
        .iter()
        .for_each(|it| order(&shell, &format!("set-records {it}.nic.quill A 192.0.2.1")));
    fs::remove_file(&file).unwrap();
    shell.succeed("operator propose set-records quill NS a.nic.quill --ttl 60");
    // Whoever proposes can also write the file by hand.
    let by_hand =
        fs::read_to_string(&file).unwrap().replace("a.nic.quill.", "\\\\098.nic.quill ; ok");
    fs::write(file, by_hand).unwrap();
    for operator in ["o1", "o2"] {
        let approve =
            format!("operator approve proposal.json --key operators/{operator}.secret --yes");
        let shown = shell.succeed(&approve);
        assert!(shown.contains("quill. 60 IN NS b.nic.quill.\n"), "{shown}");
    }
    shell.succeed("operator submit proposal.json");
    wait_until("the record is served as it was shown", || {
        let reply = cluster.query(1, "quill.", Rtype::NS);
        reply.records(Rtype::NS).map(|record| &record.rdata[..]).eq([b"\x01b\x03nic\x05quill\0"])
    });
}

#[test]
fn an_operators_key_is_changed_with_administrators_approval() {
    let cluster = cluster();
    let (shell, approve) = (Shell::of(&cluster), step(GUIDE, "operator approve"));
    shell.succeed("operator keygen o3 --dir new");
    let (code, printed) = try_order(&shell, "change-operator new/o3.operator");
    assert!(code == Some(1) && printed.contains("administrators of 2 different"), "{printed}");
    shell.approve_for_sites(&approve, &[1, 4]);
    shell.fail("operator submit proposal.json", "the approval of each new key");
    shell.approve(&approve, "../new/o3");
    shell.succeed("operator submit proposal.json");
    shell.succeed("operator submit proposal.json");

    let (code, printed) = try_order(&shell, "freeze");
    assert!(code == Some(1) && printed.contains("2 different operators"), "{printed}");
    shell.approve(&approve, "../new/o3");
    shell.succeed("operator submit proposal.json");
}

#[test]
fn a_new_table_of_delays_reaches_the_status_a_successor_and_the_cluster_file() {
    let cluster = cluster();
    let shell = Shell::of(&cluster);
    let write = |text: &str| fs::write(shell.folder.join("far.csv"), text).unwrap();
    let table =
        "\u{feff}site;a;b;c;d\r\na;0;90;90;90\r\nb;90;0;90;90\r\nc;90;90;0;200\r\nd;90;90;200;0";
    write(&table.replace("0;200", "0;far"));
    shell.fail("operator propose set-delays far.csv", "far.csv: line 4: `far`");
    write("site,a,b\na,0,9\nb,9,0");
    shell.fail("operator propose set-delays far.csv", "far.csv: the delays are for 2 sites");
    write(table);
    order(&shell, "set-delays far.csv");
    shell.succeed("site recover 1 --dir .");
    wait_until("all sites go by the table", || {
        let reports = septet_client::status(cluster.description()).into_iter();
        reports.map(|it| Some(it?.settings?.delays.longest().as_millis())).all(|it| it == Some(100))
    });
    shell.succeed("cluster-file --genesis genesis.json --out new.json");
    let written = septet_client::Cluster::load(shell.folder.join("new.json")).unwrap();
    assert!(written.query_wait_ms > cluster.description().query_wait_ms);
}

#[test]
fn a_serial_period_is_ordered_and_a_cluster_that_stops_between_two_ticks_can_be_exported() {
    let cluster = cluster();
    let shell = Shell::of(&cluster);
    for bad in ["3", "0s", "2h", "soon"] {
        shell.fail(&format!("operator propose set-serial-period {bad}"), "must be `off`, or");
    }
    let first = serial(&cluster, 1);
    order(&shell, "set-serial-period 1h");
    wait_until("each site has a serial of its own", || serial(&cluster, 1) == first + 3);
    ["first", "second"].iter().for_each(|label| cluster.save("r1", &add(label)));
    assert!(cluster.sites().all(|site| serial(&cluster, site) == serial(&cluster, 1)));
    [3, 4].into_iter().for_each(|site| cluster.stop(site));
    let export =
        cluster.septet().args(["export", "--cluster"]).arg(cluster.file()).output().unwrap();
    let [zone, notes] = [export.stdout, export.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(zone.contains("second.quill.") && notes.contains("between two ticks"), "{notes}");
}

#[test]
fn the_serial_is_raised_above_another_signers_at_every_site() {
    let cluster = cluster();
    let raised = serial(&cluster, 1) + 300;
    order(&Shell::of(&cluster), &format!("raise-serial {raised}"));
    cluster.save("r1", &add("later"));
    assert!(cluster.sites().all(|site| serial(&cluster, site) > raised));
}

fn order_round_trips(cluster: &Cluster, ms: u128) {
    let table = "site,a,b,c,d\na,0,X,X,X\nb,X,0,X,X\nc,X,X,0,X\nd,X,X,X,0\n";
    fs::write(cluster.dir().join("far.csv"), table.replace('X', &ms.to_string())).unwrap();
    order(&Shell::of(cluster), "set-delays far.csv");
    wait_until("all sites go by the table", || {
        let mut tables = cluster.status().into_iter().map(|it| Some(it?.settings?.delays));
        tables.all(|it| it.is_some_and(|it| it.round_trip(1, 2).as_millis() == ms))
    });
}

#[test]
fn a_withdrawal_waits_by_the_table_of_delays_in_force() {
    let cluster = cluster();
    order_round_trips(&cluster, 1_000);
    [3, 4].into_iter().for_each(|site| cluster.stop(site));
    let began = Instant::now();
    Shell::of(&cluster).succeed("rescue withdraw --dir site-1 --out said --for-good --lost 3,4");
    assert!(began.elapsed() >= Duration::from_secs(8), "far sites had no time to ask for a pledge");
}

#[test]
fn a_mirror_that_retires_gives_queries_the_time_of_the_table_in_force() {
    let cluster = Cluster::builder().sites(4).mirrors(1).args(["--refresh", "off"]).start();
    let entry = &cluster.description().mirrors[0];
    let ask = || dns::ask(entry.dns_address(), "quill.", Rtype::NS, PATIENCE).map(|it| it.rcode);
    order_round_trips(&cluster, 3_000);
    wait_until("the mirror answers", || ask().is_ok_and(|it| it == Rcode::NOERROR));
    let about =
        fs::read_to_string(format!("/proc/{}/status", cluster.mirror(entry).unwrap().pid()));
    let warden = about.unwrap().lines().find_map(|it| it.strip_prefix("PPid:\t")?.parse().ok());
    let warden = Process::find(warden.unwrap()).unwrap();

    [3, 4].into_iter().for_each(|site| cluster.pause(site));
    wait_until("the lease has ended", || {
        cluster.status().remove(0).is_some_and(|it| !it.has_lease)
    });
    thread::scope(|scope| {
        let waiting = scope.spawn(ask);
        thread::sleep(Duration::from_secs(1));
        warden.signal(Signal::SIGTERM).unwrap();
        thread::sleep(Duration::from_secs(1));
        [3, 4].into_iter().for_each(|site| cluster.resume(site));
        assert_eq!(waiting.join().unwrap().unwrap(), Rcode::NOERROR);
    });
}

/// A guard that has been shown the next roster counts only those keys.
#[test]
fn a_site_proves_its_next_key_only_in_an_outage() {
    let (cluster, runtime) = (cluster(), tokio::runtime::Runtime::new().unwrap());
    let keys = septet_lab::cluster::poll(PATIENCE, || {
        let roster = septet_client::operators::newest_roster(cluster.description())?;
        let member = &roster.card(1)?.member;
        Some((member.voting_key, roster.key_queue(member).unused.back()?.voting_key))
    });
    let (present, next) = keys.unwrap();
    let proven = |expected| {
        runtime.block_on(async {
            let stream = tokio::net::TcpStream::connect(cluster.dns_address(1)).await.ok()?;
            Some(septet_server::tls::connect_expecting(stream, Some(expected)).await.ok()?.1)
        })
    };
    wait_until("it proves its present key", || proven(next) == Some(present));
    let stored = || septet_client::seals(cluster.description()).into_iter();
    let height = stored().map(|(_, it)| it.height()).max().unwrap();
    wait_until("it has stored that roster", || {
        stored().any(|(site, it)| site == 1 && it.height() >= height)
    });
    [3, 4].into_iter().for_each(|site| cluster.pause(site));
    wait_until("it proves its next key", || proven(next) == Some(next));
    assert_eq!(proven([7; 32]), Some(present));
}
