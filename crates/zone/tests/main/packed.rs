//! Leaves in packed segments: that each comes back as it was, and that no other bytes pass for them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use domain::base::Rtype;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use septet_zone::answer::{Query, Reply, Transport};
use septet_zone::leaf::{Rrset, Signatures};
use septet_zone::proof::Reading;
use septet_zone::testing::SALT;
use septet_zone::trie::{Changes, Key, Prefix, Segment, Trie};
use septet_zone::{KeyId, Node, Owner, Record, Snapshot, Validity, export, nsec3};

use crate::asking::{dnssec, snapshot};
use crate::zones::name;

type Model = BTreeMap<Key, Bytes>;

fn bytes_of(trie: &Trie) -> Vec<u8> {
    let mut bytes = Vec::new();
    trie.write_segment(Prefix::ALL, &mut bytes);
    bytes
}

fn decode(bytes: Vec<u8>) -> Option<Trie> {
    let segment = Segment::decode(0, Prefix::ALL, bytes.into(), Some(SALT))?;
    Some(Trie::from_segments(vec![Arc::new(segment)]))
}

fn on_heap(model: &Model) -> Trie {
    Trie::from_sorted(model.clone()).with_salt(Some(SALT))
}

fn pick<T: Copy>(rng: &mut StdRng, all: &[T]) -> T {
    all[rng.random_range(0..all.len())]
}

fn noise(rng: &mut StdRng, lengths: &[usize]) -> Bytes {
    (0..pick(rng, lengths)).map(|_| rng.random::<u8>()).collect()
}

fn signature(rng: &mut StdRng) -> Option<Signatures> {
    let times = [0, 1_000, u32::MAX, rng.random()];
    let validity = Validity { inception: pick(rng, &times), expiration: pick(rng, &times) };
    let (bytes, keys) = (rng.random(), [13, 15].map(|algorithm| KeyId { algorithm, tag: 7 }));
    match rng.random_range(0..10) {
        0 => None,
        count @ (1 | 2) => {
            Some(Signatures::by_keys(validity, keys[..count].iter().map(|it| (*it, &bytes))))
        }
        _ => Some(Signatures::by_cluster_key(validity, &bytes)),
    }
}

/// Most are delegations, and many of those are odd.
fn node(rng: &mut StdRng, label: &str) -> Node {
    let long = "x".repeat(60) + ".";
    let own = format!("{label}.{}", pick(rng, &["quill.", "co.quill.", "", &long.repeat(3)]));
    let host = |rng: &mut StdRng| {
        let domain = pick(rng, &[&own[..], &own, "hoster.example.", "other.quill."]);
        name(&format!("{}{domain}", pick(rng, &["ns1.", "ns2.", "a.b.", "", "\\255."])))
    };
    let rrset = |rng: &mut StdRng, rtype| {
        let rdata = |rng: &mut StdRng| match rtype == Rtype::NS && rng.random_bool(0.97) {
            true => host(rng).into_octets(),
            false => noise(rng, &[0, 1, 36, 36, 36, 255, 256]),
        };
        let rdatas = (0..pick(rng, &[0, 1, 2, 2, 2, 4, 13])).map(|_| rdata(rng)).collect();
        Rrset { rtype, ttl: pick(rng, &[0, 60, u32::MAX]), rdatas, signature: signature(rng) }
    };
    let (ns, ds) = (Rtype::NS, Rtype::DS);
    let all = [&[ns][..], &[ns], &[ns, ds], &[ns, ds], &[ns, ns], &[Rtype::TXT], &[]];
    let types = pick(rng, &all);
    let glue = |rng: &mut StdRng| Record {
        name: host(rng),
        rtype: pick(rng, &[Rtype::A, Rtype::AAAA]),
        ttl: pick(rng, &[60, 61]),
        rdata: noise(rng, &[4, 4, 4, 16, 16, 0, 300]),
    };
    Node {
        owner: Owner(pick(rng, &[0, 1, 127, 128, 20_000, u32::MAX])),
        children: pick(rng, &[0, 0, 0, 9]),
        rrsets: types.iter().map(|rtype| rrset(rng, *rtype)).collect(),
        glue: (0..pick(rng, &[0, 0, 0, 1, 4, 40])).map(|_| glue(rng)).collect(),
        nsec3_signature: signature(rng),
        ..Node::new(name(&own))
    }
}

/// A chain in which some links are false, and some values are damaged or are another name's.
fn chain(rng: &mut StdRng, nodes: impl IntoIterator<Item = Node>) -> Model {
    let nodes = BTreeMap::from_iter(nodes.into_iter().map(|node| (node.key(), node)));
    let links = nodes.iter().zip(nodes.keys().cycle().skip(1));
    Model::from_iter(links.map(|((key, node), next)| {
        let mut value = Node { next: *next, ..node.clone() }.encode().to_vec();
        let at = rng.random_range(0..value.len());
        match rng.random_range(0..12) {
            0 | 1 => value[at] ^= 1 << rng.random_range(0..8),
            2 => value.truncate(at),
            _ => {}
        }
        (*key, value.into())
    }))
}

fn model(rng: &mut StdRng, count: usize) -> Model {
    let nodes = Vec::from_iter((0..count).map(|number| node(rng, &format!("d{number}"))));
    chain(rng, nodes)
}

fn assert_alike(trie: &Trie, model: &Model, rng: &mut StdRng) {
    let (trie, expected) = (trie.clone(), on_heap(model));
    assert_eq!((trie.root(), trie.size_bytes()), (expected.root(), expected.size_bytes()));
    assert!(trie.iter().eq(expected.iter()));
    assert_eq!(trie.chunk(Prefix::ALL), expected.chunk(Prefix::ALL));
    for known in model.keys() {
        let mut near = *known;
        near[rng.random_range(0..20)] ^= 1 << rng.random_range(0..8);
        for key in [known, &near] {
            assert_eq!(trie.get(key), expected.get(key));
            assert_eq!(trie.read(key), expected.read(key));
            assert_eq!(trie.at_or_before(key), expected.at_or_before(key));
            assert_eq!(trie.before(key), expected.before(key));
        }
    }
    model.keys().step_by(20).for_each(|key| assert_eq!(trie.prove(key), expected.prove(key)));
}

#[test]
fn any_leaves_come_back_as_they_were_and_change_like_those_on_the_heap() {
    for seed in 0..40 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut leaves = model(rng, [1, 2, 30, 600][seed as usize % 4]);
        let first = decode(bytes_of(&on_heap(&leaves))).unwrap();
        assert_alike(&first, &leaves, rng);
        let in_pieces = first.clone();
        assert!(in_pieces.iter().count() < 600 || in_pieces.unpacked_entries() > 100);

        let (mut trie, old) = (first.clone(), leaves.clone());
        for _ in 0..3 {
            let mut changes =
                Changes::from_iter(model(rng, 20).into_iter().map(|it| (it.0, Some(it.1))));
            changes.extend(leaves.keys().filter(|_| rng.random_bool(0.1)).map(|key| (*key, None)));
            for (key, value) in changes.clone() {
                leaves.remove(&key);
                leaves.extend(value.map(|value| (key, value)));
            }
            trie = trie.apply(&changes);
            assert_alike(&trie, &leaves, rng);
        }
        assert!(first.diff(&trie).eq(on_heap(&old).diff(&on_heap(&leaves))));
        assert_eq!(bytes_of(&trie), bytes_of(&on_heap(&leaves)));
    }
}

#[test]
fn names_whose_hashes_begin_alike_are_told_apart() {
    let (mut seen, rng) = (HashMap::new(), &mut StdRng::seed_from_u64(1));
    let twins = (0..).map(|number| format!("n{number}")).filter_map(|label| {
        let key = nsec3::hash(name(&format!("{label}.quill.")).as_slice());
        Some([seen.insert(key[..4].to_vec(), label.clone())?, label])
    });
    let text = String::from_iter(twins.take(3).flatten().map(|label| label + " NS ns.example.\n"));
    let zone = snapshot("quill.", &text);
    let all =
        Model::from_iter(zone.trie().iter().map(|(key, value)| (*key, value.to_vec().into())));
    assert_alike(&decode(bytes_of(zone.trie())).unwrap(), &all, rng);
}

#[test]
fn no_other_bytes_pass_for_the_same_leaves() {
    let rng = &mut StdRng::seed_from_u64(1);
    let small = std::iter::repeat_with(|| node(rng, "d")).filter(|it| it.encode().len() < 300);
    let rename = |(node, label)| Node { name: name(&format!("d{label}.quill.")), ..node };
    let nodes = Vec::from_iter(small.zip(0..16).map(rename));
    let trie = on_heap(&chain(rng, nodes));
    let bytes = bytes_of(&trie);
    assert!(decode([&bytes[..], &[0]].concat()).is_none());
    for at in 0..bytes.len() {
        assert!(decode(bytes[..at].into()).is_none());
        for bit in 0..8 {
            let mut changed = bytes.clone();
            changed[at] ^= 1 << bit;
            if let Some(other) = decode(changed.clone()) {
                assert!(other.root() != trie.root() && bytes_of(&other) == changed, "byte {at}");
            }
        }
    }
}

#[test]
fn a_usual_delegation_takes_under_100_bytes_and_serving_it_leaves_no_copy() {
    let delegation = |at: usize| {
        let own = format!("ns1.domain{at} A 192.0.2.1\ndomain{at} NS ns1.domain{at}\n");
        let hosted = [1, 2].map(|it| format!("domain{at} NS ns{it}.hoster{}.example.\n", at % 9));
        if at.is_multiple_of(10) { own } else { hosted.concat() }
    };
    let zone = snapshot("quill.", &String::from_iter((0..2_000).map(delegation)));
    let bytes = bytes_of(zone.trie());
    assert!(bytes.len() < 100 * zone.trie().len() && zone.trie().size_bytes() > 200 * 2_000);

    let (origin, seal) = (zone.origin().clone(), zone.seal().clone());
    let packed = Snapshot::new(origin, *zone.key(), decode(bytes).unwrap(), seal);
    let [plain, from_packed] = [&zone, &packed].map(|zone| {
        let mut all = Vec::new();
        for question in (1_950..2_050).map(|at| dnssec(&format!("domain{at}.quill."), Rtype::A)) {
            let (query, leaves, mut buffer) =
                (Query::parse(&question).unwrap(), zone.leaves(), [0; 1232]);
            let mut reply = Reply::new(&query, Transport::Udp, &mut buffer);
            zone.prefetch(zone.first_key(&question).into_iter());
            zone.answerer().answer(&leaves, &mut reply);
            let length = reply.finish();
            let proof = Reading::of(&leaves, &query).unwrap().prove(zone, [0; 32], &[]);
            all.extend([&buffer[..length], &borsh::to_vec(&proof).unwrap()].concat());
        }
        export(zone, &mut all).unwrap();
        all
    });
    assert!(plain == from_packed && packed.trie().unpacked_entries() == 0);
}

#[test]
fn the_packed_parts_of_a_trie_without_a_salt_make_the_same_trie() {
    let leaves = model(&mut StdRng::seed_from_u64(1), 600);
    let whole = Trie::from_sorted(leaves.clone());
    let (parts, mut grafted) = (whole.parts(100), Trie::default());
    assert_eq!(parts.len(), 8);
    for prefix in parts {
        let part = septet_zone::trie::Subtree::unpack(prefix, whole.pack(prefix).into(), None);
        grafted = grafted.graft(part.unwrap());
    }
    assert_eq!(grafted.root(), whole.root());
    assert!(grafted.iter().eq(whole.iter()));
}

/// Such leaves are not split again when they are checked.
#[test]
fn no_other_bytes_pass_for_leaves_that_share_their_shape_and_servers() {
    let rdatas = vec![name("ns.X.quill.").into_octets()];
    let rrsets = vec![Rrset { rtype: Rtype::NS, ttl: 60, rdatas, signature: None }];
    let node =
        |label| Node { rrsets: rrsets.clone(), ..Node::new(name(&format!("{label}.quill."))) };
    let nodes = BTreeMap::from_iter(('a'..='h').map(node).map(|node| (node.key(), node)));
    let links = nodes.iter().zip(nodes.keys().cycle().skip(1));
    let links =
        links.map(|((key, node), next)| (*key, Node { next: *next, ..node.clone() }.encode()));
    let bytes = bytes_of(&on_heap(&links.collect()));
    assert!(decode(bytes.clone()).is_some());

    // A server below a leaf's own name has another form. The last leaf is not in pieces.
    let label = bytes.windows(4).position(|it| it == b"\x02ns\x01").unwrap() + 4;
    let below = |letter| decode([&bytes[..label], &[letter], &bytes[label + 1..]].concat());
    assert_eq!((b'a'..=b'h').filter_map(below).count(), 1);

    let number = |at: usize| u32::from_le_bytes(*bytes[at..].first_chunk().unwrap());
    let end_of = |record: usize| 12 + 8 * record + 4;
    let mut padded = bytes.clone();
    padded.insert((12 + 8 * 8 + number(4) + number(8) + number(end_of(5))) as usize, 0);
    for at in (5..8).map(end_of) {
        padded[at..][..4].copy_from_slice(&(number(at) + 1).to_le_bytes());
    }
    assert!(decode(padded).is_none());
}
