//! The same bytes always get the same outcome, and `nsupdate` is kept from making them twice (Rule 3.6).

use super::{ORIGIN, ZONE, key};
use rand::seq::IndexedRandom;
use septet_client::RegistrarKey;
use septet_lab::{
    Rcode, Rtype,
    cluster::{Cluster, Guard, PATIENCE, poll},
    dns,
};
use septet_server::tsig::{Key, Signer};
use septet_zone::Validity;
use std::{
    net::SocketAddr,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::{Duration, UNIX_EPOCH},
};

/// A guard gives up after 8 s.
const REPLY_LIMIT: Duration = Duration::from_secs(10);
/// The seconds before and after now for which `nsupdate` signs.
const AS_NSUPDATE: (u32, u32) = (300, 300);
const TSIG_SECRET: &str = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";

/// Adds a name server to `name`, or deletes all that it has.
fn change(id: u16, name: &str, adds: bool) -> Vec<u8> {
    let mut message = [id, 0x2800, 1, 0, 1, 0].map(u16::to_be_bytes).concat();
    dns::push_question(&mut message, ORIGIN, Rtype::SOA);
    dns::push_name(&mut message, name);
    message.extend_from_slice(match adds {
        true => b"\0\x02\0\x01\0\0\0\x3c\0\x0c\x02ns\x07example\0",
        false => b"\0\x02\0\xff\0\0\0\0\0\0",
    });
    message
}

fn with_sig0(message: Vec<u8>, key: &RegistrarKey, dates_s: (u32, u32)) -> Vec<u8> {
    let now_s = UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
    let validity = Validity { inception: now_s - dates_s.0, expiration: now_s + dates_s.1 };
    septet_ledger::update::sign(message, key.name(), key.secret(), validity)
}

fn with_tsig(mut message: Vec<u8>) -> Vec<u8> {
    let key = Key::new("local", "hmac-sha256", TSIG_SECRET, 1).unwrap();
    Signer::new(key.into()).sign(&mut message);
    message
}

fn outcome(server: SocketAddr, update: &[u8]) -> Option<Rcode> {
    let reply = dns::over_tcp(server, update, REPLY_LIMIT).ok()?;
    Some(Rcode::masked_from_int(reply[3])).filter(|it| *it != Rcode::SERVFAIL)
}

/// Bug 1541. The far sites get each update when it is saved already, and so is a later one of its name.
#[test]
fn a_guard_acknowledges_each_of_many_updates_of_one_name() {
    let cluster = Cluster::builder().sites(4).zone_text(ORIGIN, ZONE).no_restart().start();
    let one_way = |site| Duration::from_millis(if site == 1 { 0 } else { 500 });
    let guard = Guard::start_among(&cluster, one_way, &["--workers", "1"]).unwrap();
    let (key, guard) = (&key(&cluster, "r1"), guard.address());
    let connection = move |number: u16| {
        let (name, dates_s) = (format!("n{}.quill.", number % 4), [AS_NSUPDATE, (60, 120)]);
        let fails = |round: &u16| {
            thread::sleep(Duration::from_millis(rand::random_range(0..400)));
            let dates_s = dates_s[usize::from(number % 2)];
            outcome(guard, &with_sig0(change(100 * number + round, &name, true), key, dates_s))
                != Some(Rcode::NOERROR)
        };
        (0..6).filter(fails).count()
    };
    let failed: usize = thread::scope(|scope| {
        let all = Vec::from_iter((0..16).map(|number| scope.spawn(move || connection(number))));
        all.into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert_eq!(failed, 0);
}

/// Bug 860. Each client signs the same bytes whenever it repeats a change within a second. Those with
/// TSIG can use only the guards.
#[test]
fn a_client_with_one_message_id_gets_each_change_made_by_any_route_and_across_restarts() {
    let builder = Cluster::builder().sites(4).args(["--refresh", "off"]).no_restart();
    let cluster = &builder.zone_text(ORIGIN, ZONE).start();
    let (key_file, tsig_file) = (cluster.key_file("r1"), cluster.dir().join("tsig.key"));
    let statement = format!("key local {{ algorithm hmac-sha256; secret {TSIG_SECRET}; }};");
    std::fs::write(&tsig_file, statement).unwrap();
    let [key_file, tsig_file] = [&key_file, &tsig_file].map(|it| it.to_str().unwrap());
    let args = ["--workers", "1", "--key", key_file, "--tsig-key", tsig_file];
    let start_guard = || Guard::start(cluster, &args).unwrap();
    let (guards, key) = (Mutex::new([start_guard(), start_guard()]), &key(cluster, "r1"));
    let any_server = |only_guards: bool| {
        let mut all = Vec::from_iter(guards.lock().unwrap().iter().map(Guard::address));
        all.extend(cluster.sites().filter(|_| !only_guards).map(|site| cluster.dns_address(site)));
        *all.choose(&mut rand::rng()).unwrap()
    };
    let (is_over, changes) = (AtomicBool::new(false), AtomicU32::new(0));
    let client = |name: &str, has_tsig: bool| {
        for adds in [true, false].into_iter().cycle().take_while(|_| !is_over.load(Relaxed)) {
            let update = match change(7, name, adds) {
                message if has_tsig => with_tsig(message),
                message => with_sig0(message, key, AS_NSUPDATE),
            };
            assert_eq!(
                poll(PATIENCE, || outcome(any_server(has_tsig), &update)),
                Some(Rcode::NOERROR)
            );
            let ask =
                || dns::ask(any_server(false), name, Rtype::NS, Duration::from_millis(300)).ok();
            let is_fresh = |it: &dns::Reply| !it.marked && it.rcode != Rcode::SERVFAIL;
            let reply = poll(PATIENCE, || ask().filter(is_fresh)).unwrap();
            assert_eq!(reply.rcode == Rcode::NOERROR, adds, "{name} lacks an acknowledged change");
            changes.fetch_add(1, Relaxed);
        }
    };
    let go_on = || {
        let before = changes.load(Relaxed);
        poll(PATIENCE, || (changes.load(Relaxed) >= before + 36).then_some(())).unwrap();
    };
    let disturb = || {
        for site in cluster.sites() {
            go_on();
            cluster.kill(site);
            cluster.start(site);
            go_on();
            let guard = start_guard();
            guards.lock().unwrap()[usize::from(site % 2)] = guard;
            cluster.recover(site);
        }
        go_on();
    };
    thread::scope(|scope| {
        for number in 0..12 {
            scope.spawn(move || client(&format!("n{number}.quill."), number >= 8));
        }
        let disturbed = scope.spawn(disturb).join();
        is_over.store(true, Relaxed);
        disturbed.unwrap();
    });
}
