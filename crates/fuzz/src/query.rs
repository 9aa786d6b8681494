//! Queries as a server gets them, and proofs as a client gets them.

use std::net::IpAddr;
use std::sync::{Arc, LazyLock};

use domain::base::iana::{Class, Rcode};
use domain::base::{Message, MessageBuilder, Rtype, Serial, Ttl};
use domain::rdata::{Soa, tsig::Time48};
use domain::tsig::{Algorithm, ClientTransaction, Key};
use ed25519_dalek::{Signer, SigningKey};
use septet_server::{Served, View, testing::Socketless};
use septet_zone::answer::{Kind, Query, Reply, TCP_REPLY_BYTES, Transport};
use septet_zone::proof::{Ask, Body, Evidence, Verifier, Wants, roster_digest};
use septet_zone::testing::LocalSigner;
use septet_zone::{Claim, Seal, Snapshot};
use tokio::runtime::{Builder, Runtime};

use crate::{SEPARATOR, audit, name, origin, parts, zone::VARIED};

/// Anyone may transfer with the key, and loopback without.
const SETTINGS: &str = r#"{ "nsid": "site-1", "rate_limit": { "per_second": 0 }, "secondaries": {
    "allow": [{ "from": "0.0.0.0/0", "key": "k" }, { "from": "127.0.0.0/8" }],
    "keys": [{ "name": "k", "algorithm": "hmac-sha256", "secret": "AAAAAAAAAAAAAAAAAAAAAA==" }]
} }"#;
const ROSTER: [[u8; 32]; 7] = [[3; 32]; 7];
const STRANGER: [u8; 4] = [192, 0, 2, 1];

// The bits of an input's first byte.
const OVER_TCP: u8 = 1;
const FROM_LOOPBACK: u8 = 2;
const WITHOUT_LEASE: u8 = 4;

struct World {
    server: Socketless,
    served: Arc<Served>,
    /// With a lease, and without.
    views: [View; 2],
    verifier: Verifier,
    runtime: Runtime,
}

static WORLD: LazyLock<World> = LazyLock::new(|| {
    let (signer, mut text) = (LocalSigner::new(audit::VALIDITY), VARIED.to_owned());
    text.extend(
        (0..40).map(|k| format!("big.quill. NS ns{k}.big.quill.\nns{k}.big.quill. AAAA ::1\n")),
    );
    let zone = signer.sign_zone(&origin(), &text);
    let claim = Claim { roster: roster_digest(&ROSTER), ..signer.seal(&origin(), &zone, 5).claim };
    let snapshot = Snapshot::new(origin(), signer.key(), zone, seal(claim));
    let view = View::settled(Served {
        snapshot,
        books_root: [0; 32],
        roster: ROSTER.into(),
        pauses: None,
    });
    World {
        server: Socketless::new(&serde_json::from_str(SETTINGS).unwrap()).unwrap(),
        served: view.exposed.clone().unwrap(),
        views: [view.clone(), View { lease_until: Default::default(), ..view }],
        verifier: Verifier::new(origin(), signer.key()),
        runtime: Builder::new_multi_thread().worker_threads(1).enable_time().build().unwrap(),
    }
});

/// Signed with the key of [`LocalSigner`].
pub fn seal(claim: Claim) -> Seal {
    let message = claim.message(&origin(), &LocalSigner::new(claim.validity).key());
    Seal { claim, signature: SigningKey::from_bytes(&[7; 32]).sign(&message).to_bytes() }
}

/// Replies are well formed and small enough, a reply gets none, a stranger gets no transfer, no
/// data leaves unmarked without a lease, and a proof leads to the same answer.
pub fn query(input: &[u8]) -> bool {
    let Some((mode, message)) = input.split_first() else { return false };
    let is = |bit: u8| mode & bit != 0;
    let transport = if is(OVER_TCP) { Transport::Tcp } else { Transport::Udp };
    let client = IpAddr::from(if is(FROM_LOOPBACK) { [127, 0, 0, 1] } else { STRANGER });
    let (view, _entered) = (&WORLD.views[usize::from(is(WITHOUT_LEASE))], WORLD.runtime.enter());
    let replies = WORLD.server.exchange(view, message, client, transport);
    let Some(first) = replies.first() else { return false };

    let query = Query::parse(message).unwrap();
    assert_eq!(message[2] & 0x80, 0, "it answered a reply");
    let limit_bytes = match transport {
        Transport::Udp => query.edns().map_or(0, |edns| edns.udp_bytes).clamp(512, 1232),
        Transport::Tcp => u16::MAX,
    };
    for reply in &replies {
        audit::reply(reply);
        assert!(reply[..2] == message[..2] && reply.len() <= limit_bytes.into());
    }
    let reply = Message::from_octets(&first[..]).unwrap();
    let counts = reply.header_counts();
    let has_data = counts.ancount() + counts.nscount() > 0;
    if matches!(query.qtype(), Rtype::AXFR | Rtype::IXFR) || query.has_tsig() {
        assert!(!has_data || is(FROM_LOOPBACK) || query.has_tsig(), "a stranger's transfer");
    } else if is(WITHOUT_LEASE) && (has_data || reply.header().rcode() == Rcode::NXDOMAIN) {
        assert!(query.ask().is_some(), "a stock client is answered without a lease");
        let error = reply.opt().unwrap().opt().extended_error().unwrap().code();
        assert_eq!(error.to_int(), 3, "not marked as stale");
    }
    if query.kind() == Kind::Question {
        let proof = ask(&query, Wants::ProofAndRoster);
        let is_declined = Evidence::parse(&proof).is_err();
        assert!(is_declined || is_believed(&query, &proof), "an honest proof was not believed");
    }
    has_data
}

/// A query, and a reply to it. Whatever is believed gives the true answer.
pub fn proof(input: &[u8]) -> bool {
    let mut parts = parts(input);
    let query = parts.next().and_then(Query::parse).filter(|it| it.kind() == Kind::Question);
    query.zip(parts.next()).is_some_and(|(query, reply)| is_believed(&query, reply))
}

fn ask(query: &Query, wants: Wants) -> Vec<u8> {
    let message = Ask { wants, min_height: 0 }.query(1, query);
    WORLD.server.exchange(&WORLD.views[0], &message, STRANGER.into(), Transport::Tcp).remove(0)
}

fn is_believed(query: &Query, reply: &[u8]) -> bool {
    let Ok(Evidence { body: Body::Proof(proof), .. }) = Evidence::parse(reply) else {
        return false;
    };
    let Ok(proven) = proof.verify(&WORLD.verifier, query) else { return false };
    assert_eq!(proven.seal(), WORLD.served.snapshot.seal());
    assert!(proven.roster().is_none_or(|roster| roster == ROSTER));
    let (mut ours, mut truth) = (vec![0; TCP_REPLY_BYTES], vec![0; TCP_REPLY_BYTES]);
    let mut replies = [&mut ours, &mut truth].map(|to| Reply::new(query, Transport::Tcp, to));
    proven.answer(&mut replies[0]);
    WORLD.served.snapshot.answer(&mut replies[1]);
    let lengths = replies.map(Reply::finish);
    assert_eq!(ours[..lengths[0]], truth[..lengths[1]]);
    true
}

fn questions() -> impl Iterator<Item = Vec<u8>> {
    let names = ["", "_seal.", "a.nic.", "x.SECURE.", "secure.", "plain.", "deep.", "big.", "x.y."];
    let types = [Rtype::SOA, Rtype::DS, Rtype::TXT, Rtype::ANY];
    names.into_iter().flat_map(move |label| types.map(|rtype| question(label, rtype)))
}

fn question(label: &str, rtype: Rtype) -> Vec<u8> {
    let mut message = MessageBuilder::new_vec().question();
    message.push((name(&format!("{label}quill.")), rtype)).unwrap();
    message.finish()
}

/// With the DO bit, and these encoded options.
fn with_edns(mut message: Vec<u8>, options: &[u8]) -> Vec<u8> {
    message[11] += 1;
    [&message[..], &[0, 0, 41, 4, 208, 0, 0, 0x80, 0, 0, options.len() as u8], options].concat()
}

fn transfer(rtype: Rtype, is_signed: bool) -> Vec<u8> {
    let mut message = MessageBuilder::new_vec().question();
    message.push((origin(), rtype)).unwrap();
    let (mut message, zero) = (message.authority(), Ttl::ZERO);
    if rtype == Rtype::IXFR {
        let soa = Soa::new(origin(), origin(), Serial(4_294_967_000), zero, zero, zero, zero);
        message.push((origin(), Class::IN, 0, soa)).unwrap();
    }
    let mut message = message.additional();
    if is_signed {
        let key = Key::new(Algorithm::Sha256, &[0; 16], "k".parse().unwrap(), None, None).unwrap();
        ClientTransaction::request_with_fudge(key, &mut message, Time48::now(), u16::MAX).unwrap();
    }
    message.finish()
}

pub fn query_seeds() -> Vec<Vec<u8>> {
    let mut messages: Vec<_> = questions().map(|it| with_edns(it, &[])).collect();
    let plain = question("secure.", Rtype::A);
    let cookies = [8, 24].map(|length| [&[0, 10, 0, length][..], &vec![1; length.into()]].concat());
    for options in [&[0, 3, 0, 0, 0, 19, 0, 0], &cookies[0][..], &cookies[1]] {
        messages.extend([with_edns(plain.clone(), options), with_edns(vec![0; 12], options)]);
    }
    let asks = [Wants::Proof, Wants::Digest].map(|wants| Ask { wants, min_height: 5 });
    messages.extend(asks.map(|ask| ask.query(1, &Query::parse(&plain).unwrap())));
    for rtype in [Rtype::AXFR, Rtype::IXFR, Rtype::SOA] {
        messages.extend([transfer(rtype, false), transfer(rtype, true)]);
    }
    let modes = [0, OVER_TCP | FROM_LOOPBACK, WITHOUT_LEASE];
    messages.iter().flat_map(|message| modes.map(|mode| [&[mode], &message[..]].concat())).collect()
}

pub fn proof_seeds() -> Vec<Vec<u8>> {
    let wants = [Wants::Proof, Wants::ProofAndRoster, Wants::Proof, Wants::Proof, Wants::Digest];
    let pair = |(question, wants)| {
        let message = with_edns(question, &[]);
        let reply = ask(&Query::parse(&message).unwrap(), wants);
        [message, reply].join(SEPARATOR)
    };
    questions().zip(wants.into_iter().cycle()).map(pair).collect()
}
