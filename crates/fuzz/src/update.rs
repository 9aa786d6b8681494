//! Updates, from a stranger and from a registrar.

use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use septet_client::{DEFAULT_LIFETIME, RegistrarKey, script};
use septet_ledger::testing::registrar_key;
use septet_ledger::update::{Request, acknowledgment, sign};
use septet_zone::{Draft, Name, Node, Owner, Trie, Validity, import};

use crate::audit::{self, KEY, VALIDITY};
use crate::{SEPARATOR, name, origin, parts};

const SENDER: Owner = Owner(1);
const MAX_UPDATES: usize = 6;

const TEXT: &str = "$TTL 3600
@ SOA a.nic hostmaster.nic 7 3600 600 86400 300
@ NS a.nic
@ NS b.d1
a.nic A 192.0.2.53
deep.under.www TXT hello
d1 NS ns.example.
b.d1 A 192.0.2.54
d2 NS ns.d2
d2 DS 1 15 1 0101010101010101010101010101010101010101
ns.d2 A 192.0.2.1
d3 NS ns.example.
pen.co NS ns.example.
";

/// `d3` is another registrar's.
static ZONE: LazyLock<Trie> = LazyLock::new(|| {
    let owner_of = |cut: &Name| if *cut == name("d3.quill.") { Owner(2) } else { SENDER };
    audit::sign(&import(&origin(), "zone", TEXT.as_bytes(), owner_of).unwrap().trie, &KEY)
});

/// No update passes as it is. Once signed, it changes only what is its sender's, does so wholly or
/// not at all, and leaves a sound zone.
pub fn run(input: &[u8]) -> bool {
    let (mut zone, mut draft) = (ZONE.clone(), Draft::new(origin(), ZONE.clone()));
    let public_key = registrar_key().verifying_key().to_bytes();
    let verify = |bytes: Bytes| Request::parse(bytes, &origin())?.verify(&public_key);
    for (message, height) in parts(input).take(MAX_UPDATES).zip(1..) {
        let raw = Bytes::copy_from_slice(message);
        assert!(verify(acknowledgment::asked_for(&raw).unwrap_or(raw)).is_err());
        let Ok(update) = verify(signed(message, VALIDITY)) else { continue };
        let outcome = update.apply(SENDER, &mut draft);
        let next = audit::finish(&mut draft, &zone, &KEY, height);
        assert!(outcome.is_ok() || next.root() == zone.root(), "{outcome:?} changed the zone");
        zone = next;
    }
    let changed = zone.root() != ZONE.root();
    if changed {
        assert_eq!(of_others(&zone), of_others(&ZONE));
        audit::zone(&zone, &KEY);
    }
    changed
}

/// As `r1` would send it.
pub fn signed(message: &[u8], validity: Validity) -> Bytes {
    let mut message = message.to_vec();
    message.resize(message.len().max(12), 0);
    sign(message, &name("r1."), &registrar_key(), validity).into()
}

/// All data that is not the sender's, but for the serial.
fn of_others(zone: &Trie) -> Vec<String> {
    let nodes = zone.iter().map(|(_, leaf)| Node::decode(leaf));
    let describe = |mut node: Node| {
        node.rrsets.retain(|rrset| rrset.rtype != domain::base::Rtype::SOA);
        format!("{} {:?} {:?} {:?}", node.name, node.owner, node.rrsets, node.glue)
    };
    nodes.filter(|node| node.owner != SENDER && !node.rrsets.is_empty()).map(describe).collect()
}

/// Updates without a SIG(0), and last one that a stranger has signed.
pub fn messages() -> Vec<Vec<u8>> {
    let scripts = [
        "prereq nxdomain new.quill.\nadd new.quill. 60 NS ns.new.quill.\nadd ns.new.quill. 60 AAAA ::1",
        "prereq yxrrset d1.quill. NS ns.example.\nadd d1.quill. 9 NS b.d1.quill.",
        "prereq yxdomain d2.quill.\nprereq nxrrset d2.quill. A\ndelete d2.quill. DS",
        "add d2.quill. 60 DS 2 13 1 0202020202020202020202020202020202020202",
        "delete ns.d2.quill. A 192.0.2.1\nadd ns.d2.quill. 60 A 192.0.2.2",
        "delete pen.co.quill.\nadd co.quill. 60 NS ns.example.",
        "add a.b.c.quill. 60 NS ns.example.\ndelete d2.quill.\ndelete ns.d2.quill.",
        "add ink.co.quill. 60 NS ns.example.\nadd a.ink2.co.quill. 60 NS ns.example.",
        "delete pen.co.quill.\ndelete a.b.c.quill.",
        "add b.www.quill. 60 NS ns.example.\nadd b.under.www.quill. 60 NS ns.example.",
        "delete b.www.quill.\ndelete b.under.www.quill. NS",
        "prereq nxrrset d2.quill. TXT\nhold d2.quill.\nadd d1.quill. 60 NS ns.d2.quill.",
        "prereq yxrrset d2.quill. TXT owner=r1\nrelease d2.quill.\ntransfer d2.quill. r1",
        "add h.quill. 60 NS h.quill.\nadd h.quill. 60 A 192.0.2.3\nadd h.quill. 0 TXT hold=registrar",
        "delete d2.quill.\nadd d2.quill. 0 TXT undelegated\ndelete u.quill. TXT undelegated",
        "delete d3.quill. NS\nadd www.quill. 60 NS ns.example.",
    ];
    let stranger = RegistrarKey::generate(name("r1."));
    let sign = |text| {
        let update = script::parse(&format!("{text}\nsend\n"), &origin()).unwrap().remove(0);
        update
            .sign(&stranger, UNIX_EPOCH + DEFAULT_LIFETIME * 100, DEFAULT_LIFETIME)
            .bytes()
            .to_vec()
    };
    let sig0_bytes = signed(&[0; 12], VALIDITY).len() - 12;
    let strip = |mut message: Vec<u8>| {
        message.truncate(message.len() - sig0_bytes);
        message[11] -= 1;
        message
    };
    scripts.map(sign).map(strip).into_iter().chain([sign(scripts[0])]).collect()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let messages = messages();
    let enclosed = acknowledgment::enclose(messages.last().unwrap(), 1);
    let runs = messages.windows(3).map(|run| run.join(SEPARATOR));
    runs.chain(messages.clone()).chain([enclosed]).collect()
}
