//! `septet status` beside a guard that shares its memory of the cluster.

use crate::harness::Machine;
use ed25519_dalek::{Signer, SigningKey};
use septet_client::{Cluster, ReplicaEntry, RollbackDetector};
use septet_ledger::{
    Pauses, SealedPauses,
    update::acknowledgment::{Finding, newest_digest},
};
use septet_zone::{Claim, Name, Seal, Trie, ZoneKey, proof::ProvenLeaf};
use std::{
    io::{Read, Write},
    net::TcpListener,
    sync::{Arc, Once},
    thread,
};

/// That of a site, or with 0 the zone's.
fn key(site: u8) -> SigningKey {
    SigningKey::from_bytes(&[site; 32])
}

fn zone_key() -> ZoneKey {
    ZoneKey(key(0).verifying_key().to_bytes())
}

fn origin() -> Name {
    "quill.".parse().unwrap()
}

fn roster() -> Vec<[u8; 32]> {
    (1..=7).map(|site| key(site).verifying_key().to_bytes()).collect()
}

fn books() -> Trie {
    Trie::from_sorted([(Pauses::KEY, borsh::to_vec(&Pauses::default()).unwrap())])
}

/// It is long past.
fn seal(height: u64) -> Seal {
    let root = septet_zone::seal::root(&[0; 32], &books().root());
    let roster = septet_zone::proof::roster_digest(&roster());
    let claim = Claim { height, root, roster, whole: true, ..Claim::default() };
    Seal { signature: key(0).sign(&claim.message(&origin(), &zone_key())).to_bytes(), claim }
}

/// Shows the seal at `height` as the newest of `site`, after calling `meanwhile`.
fn show(site: u8, height: u64, port: &TcpListener, meanwhile: impl Fn()) {
    for mut stream in port.incoming().flatten() {
        let mut request = [0; 4096];
        let length = stream.read(&mut request).unwrap();
        let request = String::from_utf8_lossy(&request[..length]);
        let Some((nonce, _)) = request.strip_prefix("GET /seal?").and_then(|it| it.split_once(' '))
        else {
            continue;
        };
        let (seal, entry) = (seal(height), ProvenLeaf::of(&books(), &Pauses::KEY).unwrap());
        let update = newest_digest(nonce.parse().unwrap(), &seal);
        let finding = Finding { zone_key: zone_key(), update, rcode: 0, extended_error: 0 };
        let signature = finding.sign(site, &key(site));
        // The second leaf proves the block, which status does not read.
        let body = (seal, [[0; 32], books().root()], [&entry; 2], signature, roster());
        let body = format!("\"{}\"", hex::encode(borsh::to_vec(&body).unwrap()));
        meanwhile();
        write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    }
}

/// The sites have sealed nothing for a while. They begin again just after status has asked them.
#[test]
fn a_version_that_a_guard_sees_while_status_asks_is_no_sign_of_a_rollback() {
    let (machine, ports) = (Machine::new(), [(); 7].map(|()| TcpListener::bind("127.0.0.1:0")));
    let ports = Vec::from_iter((1..).zip(ports.map(Result::unwrap)));
    let entry = |(id, port): &(u8, TcpListener)| {
        ReplicaEntry::remote(*id, [127, 0, 0, 1].into(), 1, port.local_addr().unwrap().port())
    };
    let (replicas, dnskey) = (ports.iter().map(entry).collect(), zone_key().dnskey_text(&origin()));
    let cluster = Cluster {
        origin: origin(),
        dnskey,
        replicas,
        mirrors: Vec::new(),
        query_wait_ms: None,
        registrars: Vec::new(),
    };
    machine.write("cluster.json", &serde_json::to_string(&cluster).unwrap());
    let (guard, _) = RollbackDetector::open(&machine.path("state"), &cluster, &zone_key());
    let guard = Arc::new((guard, Once::new()));
    for (site, port) in ports {
        let guard = guard.clone();
        let see_next = move || {
            let (guard, once) = &*guard;
            once.call_once(|| {
                let next = SealedPauses { seal: seal(11), pauses: Pauses::default() };
                (1..=7).for_each(|site| guard.observe(site, next.clone()));
                guard.save().unwrap();
            });
        };
        thread::spawn(move || show(site, 10, &port, see_next));
    }
    let reports_rollback = || {
        let output = machine.run("status --cluster cluster.json --state-dir state", "");
        output.stdout.contains("rolled back")
    };
    assert!(!reports_rollback(), "status has reported a rollback that did not happen");
    assert!(reports_rollback(), "sites that show less when they are asked later have gone back");
}
