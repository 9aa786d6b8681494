//! A zone with two versions, and views that stand between them.

use std::sync::Arc;
use std::time::Duration;

use domain::base::Message;
use domain::base::iana::{Rcode, Rtype};
use septet_server::{Fences, Outage, Served, View};
use septet_zone::answer::Query;
use septet_zone::proof::{Ask, Wants};
use septet_zone::testing::LocalSigner;
use septet_zone::{Name, Snapshot, Validity, touched};

use crate::fixture::{PATIENCE, with_edns};

/// The version at `height`, which is also its serial. `moving` differs in each, and `born` is new
/// in the second.
pub fn version(height: u64) -> Arc<Served> {
    let signer = LocalSigner::new(Validity { inception: 1000, expiration: 2000 });
    let origin: Name = "quill.".parse().unwrap();
    let mut text = format!(
        "$TTL 60\n@ SOA ns.example. x {height} 1 1 1 1\n@ NS ns.example.\nstill NS ns.example.\n\
         moving NS ns.moving\nns.moving A 192.0.2.{height}\nneighbour NS ns.moving\n"
    );
    text.extend((0..40).map(|i| format!("large TXT {i:0250}\nfiller{i} NS ns.example.\n")));
    text.extend((height > 1).then_some("born NS ns.example.\n"));
    let trie = signer.sign_zone(&origin, &text);
    let seal = signer.seal(&origin, &trie, height);
    let snapshot = Snapshot::new(origin, signer.key(), trie, seal);
    Arc::new(Served { snapshot, books_root: [0; 32], roster: vec![], pauses: None })
}

/// Exposes one height and has fenced another, under a lease that never ends.
pub fn between(exposed: u64, fenced: u64) -> View {
    let (old, new) = (version(exposed), version(fenced));
    let leaves = new.snapshot.trie().iter().map(|(key, value)| (*key, Some(value.to_vec().into())));
    View {
        fences: Fences::of(&touched(old.snapshot.trie(), &leaves.collect())),
        exposed: Some(old.clone()),
        fallback: Some(old),
        fenced,
        lease_until: Duration::MAX,
        wait_limit: 10 * PATIENCE,
        ..View::default()
    }
}

pub fn without_lease() -> View {
    View { lease_until: Duration::ZERO, ..between(1, 1) }
}

/// Cut off with the first version, in an outage that leaves nothing in doubt.
pub fn in_outage() -> View {
    View { cut_off: true, outage: Some(Outage::lasting(version(1))), ..without_lease() }
}

pub fn bare(id: u16, name: &str, qtype: Rtype) -> Vec<u8> {
    let name: Name = name.parse().unwrap();
    let header = [&id.to_be_bytes()[..], &[0, 0, 0, 1, 0, 0, 0, 0, 0, 0]].concat();
    [&header, name.as_slice(), &qtype.to_int().to_be_bytes(), &[0, 1]].concat()
}

pub fn query(id: u16, name: &str, qtype: Rtype) -> Vec<u8> {
    with_edns(bare(id, name, qtype))
}

pub fn moving(id: u16) -> Vec<u8> {
    query(id, "moving.quill.", Rtype::NS)
}

pub fn still(id: u16) -> Vec<u8> {
    query(id, "still.quill.", Rtype::NS)
}

pub fn asking(wants: Wants, min_height: u64, query: &[u8]) -> Vec<u8> {
    let id = u16::from_be_bytes([query[0], query[1]]);
    Ask { wants, min_height }.query(id, &Query::parse(query).unwrap())
}

/// The code and the text of its Extended DNS Error.
pub fn reason(reply: &[u8]) -> Option<(u16, Vec<u8>)> {
    let message = Message::from_octets(reply).unwrap();
    let error = message.opt()?.opt().extended_error()?;
    Some((error.code().to_int(), error.text_slice().unwrap_or_default().to_vec()))
}

pub fn is_marked(reply: &[u8]) -> bool {
    reason(reply).is_some_and(|(code, _)| code == 3)
}

/// The id of a reply that must be SERVFAIL, with "Not Ready" and no record.
pub fn refused(reply: &[u8]) -> u16 {
    let (id, rcode) = crate::fixture::id_and_rcode(reply);
    assert_eq!((rcode, &reply[6..10]), (Rcode::SERVFAIL, &[0; 4][..]));
    assert!(reason(reply).is_some_and(|(code, text)| code == 14 && !text.is_empty()));
    id
}

/// The id of a reply to [`moving`], the height that its glue shows, and whether it is marked.
pub fn moved(reply: &[u8]) -> (u16, u8, bool) {
    let (id, rcode) = crate::fixture::id_and_rcode(reply);
    assert_eq!(rcode, Rcode::NOERROR);
    let address = reply.windows(4).find(|bytes| bytes[..3] == [192, 0, 2]).expect("glue");
    (id, address[3], is_marked(reply))
}
