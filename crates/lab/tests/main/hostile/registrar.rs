//! A registrar with a real key does its worst, and harms nobody else's names or updates.

use super::{floods::assert_memory_is_bounded, *};
use crate::interop::{key, send, sign};
use futures::{StreamExt, stream};
use septet_client::{Client, Outcome, SignedUpdate};
use septet_lab::{Rcode, cluster::PATIENCE, dns};
use septet_ledger::update::limits::{MAX_LABELS, MAX_MESSAGE_BYTES, MAX_NAMES, MAX_RECORDS};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

const VICTIM: &str = "victim.quill.";
/// Names of the hostile registrar whose hashes begin as the victim's does.
const GROUND_NAMES: usize = 64;
const GROUND_BYTES: usize = 2;
const COSTLY_IN_FLIGHT: usize = 32;

fn add(name: &str) -> String {
    format!("update add {name} 60 NS ns.example.\n")
}

fn numbered(count: usize, line: impl Fn(usize) -> String) -> String {
    (0..count).map(line).collect()
}

#[track_caller]
fn assert_outcome(cluster: &Cluster, update: &[u8], due: Rcode) {
    for site in cluster.sites() {
        let mut rcode = Rcode::SERVFAIL;
        wait_until("the site knows the outcome", || {
            rcode = send(cluster, site, update);
            rcode != Rcode::SERVFAIL
        });
        assert_eq!(rcode, due, "at site {site}");
    }
}

fn grind() -> Vec<String> {
    let hash = |name: &str| {
        let mut wire = Vec::new();
        dns::push_name(&mut wire, name);
        septet_zone::nsec3::hash(&wire)
    };
    let (target, names) = (hash(VICTIM), (0u64..).map(|number| format!("g{number}.quill.")));
    let is_close = |name: &String| hash(name)[..GROUND_BYTES] == target[..GROUND_BYTES];
    names.filter(is_close).take(GROUND_NAMES).collect()
}

/// Sends the costliest updates that are allowed until the runtime is dropped, and counts the saved.
fn pour_costly_updates(cluster: &Cluster) -> (tokio::runtime::Runtime, Arc<AtomicU64>) {
    let (runtime, saved) = (tokio::runtime::Runtime::new().unwrap(), Arc::<AtomicU64>::default());
    let (description, key, count) =
        (cluster.description().clone(), key(cluster, "r2"), saved.clone());
    // Each label of a prerequisite's name is a hash and a lookup.
    let deep = format!("prereq nxdomain {}quill.\n", "a.".repeat(100)).repeat(MAX_LABELS / 105);
    let costly = move |number: u32| match number % 2 {
        0 => sign(&key, &format!("{deep}{}", add("own.quill."))),
        _ => sign(
            &key,
            &numbered(MAX_NAMES, |n| format!("update add b{n}.quill. {number} NS x.quill.\n")),
        ),
    };
    runtime.spawn(async move {
        let (client, count) = (&Client::new(&description).unordered().unpaced(), &count);
        let submit = async |update: SignedUpdate| {
            let outcome = client.submit(&update, Instant::now() + PATIENCE).await;
            count.fetch_add(matches!(outcome, Outcome::Saved { .. }).into(), Relaxed);
        };
        stream::iter((0..).map(costly)).for_each_concurrent(COSTLY_IN_FLIGHT, submit).await;
    });
    (runtime, saved)
}

#[test]
fn a_hostile_registrar_harms_no_other() {
    let zone = Zone { registrars: 2, ..Zone::new(200) };
    let cluster = Cluster::builder().zone(&zone).sites(4).no_restart().start();
    let (honest, hostile) = (key(&cluster, "r1"), key(&cluster, "r2"));
    let ds = format!("update add {VICTIM} 60 DS 1 15 2 {}", "ab".repeat(32));
    cluster.save("r1", &(add(VICTIM) + &ds));
    let records = || cluster.query(1, VICTIM, Rtype::NS).authority;
    let (before, undone) = (records(), sign(&honest, &add("undone.quill.")));
    assert_outcome(&cluster, undone.bytes(), Rcode::NOERROR);
    cluster.save("r1", "update delete undone.quill.");
    let load = Load::start(&cluster, Weight::Light);
    let (pouring, saved) = pour_costly_updates(&cluster);

    let long = |n| format!("prereq nxdomain {n:060}.quill.\n");
    for refused in [
        numbered(MAX_MESSAGE_BYTES / 60, long),
        "prereq nxdomain x.quill.\n".repeat(MAX_RECORDS + 1),
        format!("prereq nxdomain {}quill.\n", "a.".repeat(100)).repeat(MAX_RECORDS - 1)
            + &add("many0.quill."),
        numbered(MAX_NAMES + 1, |n| add(&format!("many{n}.quill."))),
        format!("update delete {VICTIM}"),
        format!("update delete {VICTIM} DS"),
        format!("update add {VICTIM} 60 NS ns.thief.example."),
        format!("update add ns.{VICTIM} 60 A 192.0.2.66"),
        add("many0.quill.") + &add(&format!("below.{VICTIM}")),
        add("quill."),
    ] {
        assert_outcome(&cluster, sign(&hostile, &refused).bytes(), Rcode::REFUSED);
    }
    // Another's old update gets its old outcome. Under a new ID its signature no longer fits.
    assert_outcome(&cluster, undone.bytes(), Rcode::NOERROR);
    let renumbered = [&[!undone.bytes()[0]], &undone.bytes()[1..]].concat();
    assert_outcome(&cluster, &renumbered, Rcode::NOTAUTH);
    let ground: String = grind().iter().map(|name| add(name)).collect();
    assert_outcome(&cluster, sign(&hostile, &ground).bytes(), Rcode::NOERROR);

    wait_until("costly updates are being saved", || saved.load(Relaxed) > COSTLY_IN_FLIGHT as u64);
    load.wait_for_rounds(5);
    drop(pouring);
    load.audit(&cluster);
    assert_memory_is_bounded(&cluster, &cluster.sites().collect::<Vec<_>>());
    let unsigned = |records: Vec<dns::Record>| -> Vec<_> {
        records.into_iter().filter(|record| record.rtype != Rtype::RRSIG).collect()
    };
    assert_eq!(unsigned(records()), unsigned(before));
    for name in ["undone.quill.", "many0.quill."] {
        assert_eq!(cluster.query(1, name, Rtype::NS).rcode, Rcode::NXDOMAIN, "{name}");
    }
    let (address, dnskey) = (cluster.dns_address(1), &cluster.description().dnskey);
    let (security, text) = delv(address, dnskey, &format!("{VICTIM} DS"));
    assert_eq!(security, Security::Secure, "{text}");
}
