//! Status and export, from replicas that may lie.

use super::*;
use septet_client::{ExportError, export, status};
use septet_ledger::Status;
use septet_zone::{Seal, Trie, Validity, testing::LocalSigner};
use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
};

fn signer() -> LocalSigner {
    LocalSigner::new(Validity { inception: 1_000, expiration: 2_000 })
}

/// A version whose one delegation is named for its height.
fn version(height: u64) -> (Seal, Trie) {
    let text = format!(
        "quill. 60 SOA ns.net. me.net. 1 2 3 4 5\nquill. 60 NS ns.net.\nv{height}.quill. 60 NS ns.net.\n"
    );
    let zone = signer().sign_zone(&origin(), &text);
    (signer().seal(&origin(), &zone, height), zone)
}

fn image((seal, zone): (Seal, Trie)) -> Vec<u8> {
    let mut image = borsh::to_vec(&(seal, [0u8; 32])).unwrap();
    zone.write_to(&mut image).unwrap();
    image
}

/// Starts a replica that claims a height and hands out an image, and returns its port.
fn replica(height: u64, image: Vec<u8>) -> u16 {
    fenced_replica(height, None, image)
}

/// The same for one that has a lease, if it has a `fence`.
fn fenced_replica(height: u64, fence: Option<u64>, image: Vec<u8>) -> u16 {
    let fence = serde_json::to_vec(&fence).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let status = serde_json::to_vec(&Status { height, ..Status::default() }).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let request: String = lines.take_while(|line| !line.is_empty()).collect();
            let body = match request.split(' ').nth(1) {
                Some("/zone") => &image,
                Some("/fence") => &fence,
                _ => &status,
            };
            let head = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.len());
            let _ = stream.write_all(&[head.as_bytes(), body].concat());
        }
    });
    port
}

fn honest(height: u64) -> u16 {
    replica(height, image(version(height)))
}

/// Nothing can listen on this port.
const DEAD: u16 = 0;

/// The height of the export, after checking that the text is of that version.
fn exported(ports: [u16; 4]) -> Result<u64, ExportError> {
    let cluster = Cluster { dnskey: signer().key().dnskey_text(&origin()), ..cluster(ports) };
    let mut text = Vec::new();
    let height = export(&cluster, &mut text).map(|it| it.seal.claim.height);
    let text = String::from_utf8(text).unwrap();
    match &height {
        Ok(height) => assert!(text.contains(&format!("v{height}.quill.")), "{text}"),
        Err(_) => assert_eq!(text, ""),
    }
    height
}

#[test]
fn status_has_a_gap_for_a_replica_that_is_dead_or_silent() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let ports = [honest(5), DEAD, silent.local_addr().unwrap().port(), honest(6)];
    let heights = status(&cluster(ports)).into_iter().map(|status| Some(status?.height));
    assert_eq!(heights.collect::<Vec<_>>(), [Some(5), None, None, Some(6)]);
}

#[test]
fn export_takes_the_newest_version() {
    assert_eq!(exported([honest(5), DEAD, honest(7), honest(6)]).unwrap(), 7);
    assert_eq!(exported([DEAD, DEAD, honest(7), DEAD]).unwrap(), 7);
}

#[test]
fn export_is_not_lured_to_an_old_version() {
    assert_eq!(exported([replica(99, image(version(1))), honest(5), honest(5), DEAD]).unwrap(), 5);
    // What is stored may be ahead of what is served, at every site.
    let serving = |height| replica(9, image(version(height)));
    assert_eq!(exported([serving(6), serving(8), serving(7), DEAD]).unwrap(), 8);
}

/// Version 6 is acknowledged, and every site has stored only version 5 when it is first asked.
#[test]
fn export_has_an_update_that_is_saved_and_not_yet_sealed_or_says_that_it_may_not() {
    let exported = |ports| {
        let cluster = Cluster { dnskey: signer().key().dnskey_text(&origin()), ..cluster(ports) };
        export(&cluster, Vec::new()).map(|it| (it.seal.claim.height, it.is_fresh)).unwrap()
    };
    let site = |fence, serves| fenced_replica(5, fence, image(version(serves)));
    let liar = |fence| fenced_replica(99, Some(fence), image(version(5)));
    for fence in [0, 99] {
        assert_eq!(
            exported([liar(fence), site(None, 5), site(Some(6), 6), site(Some(6), 6)]),
            (6, true)
        );
    }
    assert_eq!(exported([liar(5), site(Some(6), 5), site(Some(6), 5), DEAD]), (5, false));
    assert_eq!(exported([liar(5), site(None, 5), site(None, 5), DEAD]), (5, false));
}

#[test]
fn export_writes_nothing_that_fails_its_seal() {
    let (seal, zone) = version(9);
    let mut forged = seal.clone();
    forged.claim.height += 1;
    let mut cut_short = image(version(9));
    cut_short.pop();
    for (image, problem) in [
        (image((forged, zone)), "not signed with"),
        (image((seal, version(8).1)), "does not match its seal"),
        (cut_short, "site 1 at"),
    ] {
        let liar = replica(9, image);
        assert_eq!(exported([liar, honest(5), DEAD, DEAD]).unwrap(), 5);
        let error = exported([liar, DEAD, DEAD, DEAD]).unwrap_err().to_string();
        assert!(error.contains(problem), "{error}");
    }
}
