//! Proofs: that honest ones give the replica's own answer, and that no other kind passes.

use domain::base::iana::{OptRcode, Rtype};
use ed25519_dalek::{Signer, SigningKey};
use septet_zone::answer::{Query, Reply, TCP_REPLY_BYTES, Transport};
use septet_zone::proof::*;
use septet_zone::testing::LocalSigner;
use septet_zone::trie::{Hash, Key};
use septet_zone::{Claim, Draft, Fact, Leaf, Seal, Snapshot, Validity, nsec3, seal};

use crate::asking::*;
use crate::zones::name;

const NO_BOOKS: Hash = [0; 32];

fn prove(zone: &Snapshot, query: &[u8]) -> Proof {
    let reading = Reading::of(zone.answerer(), zone, &Query::parse(query).unwrap()).unwrap();
    reading.prove(zone, NO_BOOKS, &[]).unwrap()
}

fn digest(zone: &Snapshot, query: &[u8]) -> Hash {
    Reading::of(zone.answerer(), zone, &Query::parse(query).unwrap()).unwrap().digest()
}

fn verifier(zone: &Snapshot) -> Verifier {
    septet_zone::trie::remember_hashes();
    Verifier::new(zone.origin().clone(), *zone.key())
}

fn verify(verifier: &Verifier, proof: Proof, query: &[u8]) -> Result<Proven, ProofError> {
    proof.verify(verifier, &Query::parse(query).unwrap())
}

/// The reply that carries `body`.
fn carry(query: &[u8], body: &Body, transport: Transport) -> Vec<u8> {
    let (query, body) = (Query::parse(query).unwrap(), body.encode());
    let mut buffer = vec![0; TCP_REPLY_BYTES];
    let mut reply = Reply::new(&query, transport, &mut buffer);
    reply.set_evidence(&body);
    let length = reply.finish();
    buffer[..length].to_vec()
}

fn leaf_of(zone: &Snapshot, key: &Key) -> ProvenLeaf {
    let value = zone.trie().get(key).unwrap().to_vec();
    ProvenLeaf { key: *key, value, path: zone.trie().prove(key).unwrap() }
}

/// Every kind of answer, with denials from before the first hash and after the last.
fn questions(zone: &Snapshot) -> Vec<Vec<u8>> {
    let absent = |wanted: &dyn Fn(&Key) -> bool| {
        let mut names = (0..).map(|i| format!("n{i}.quill."));
        names.find(|text| wanted(&nsec3::hash(name(text).as_slice()))).unwrap()
    };
    let (first, last) = (zone.trie().iter().next().unwrap().0, zone.trie().last().unwrap().0);
    let names = "quill. mail.quill. plain.quill. x.secure.quill. secure.quill. sibling.quill. \
        co.deep.quill. x.co.deep.quill. shop.co.deep.quill. _seal.quill. a.b.nothing.quill. other.";
    let ends = [absent(&|hash| hash < first), absent(&|hash| hash > last)];
    let mut questions = Vec::new();
    for qname in names.split(' ').chain(ends.iter().map(String::as_str)) {
        for qtype in [Rtype::A, Rtype::NS, Rtype::DS, Rtype::SOA, Rtype::MX, Rtype::TXT] {
            let versioned = with_opt(plain(qname, qtype), 512, DO, &[0, 19, 0, 0]);
            questions.extend([plain(qname, qtype), dnssec(qname, qtype), versioned]);
        }
    }
    questions
}

#[test]
fn a_proof_gives_the_bytes_that_the_replica_would_have_sent() {
    let zone = snapshot("quill.", "");
    let verifier = verifier(&zone);
    for question in questions(&zone) {
        let query = Query::parse(&question).unwrap();
        let asked = Ask { wants: Wants::Proof, min_height: 0 }.query(9, &query);
        let reply = carry(&asked, &Body::Proof(prove(&zone, &asked).into()), Transport::Tcp);
        let Body::Proof(proof) = Evidence::parse(&reply).unwrap().body else { panic!("a digest") };
        let proven = proof.verify(&verifier, &query).unwrap();
        assert_eq!(proven.digest(), digest(&zone, &asked));
        for transport in [Transport::Udp, Transport::Tcp] {
            let mut buffer = vec![0; TCP_REPLY_BYTES];
            let mut reply = Reply::new(&query, transport, &mut buffer);
            proven.answer(&mut reply);
            let length = reply.finish();
            let direct = exchange(&zone, transport, &question).unwrap();
            assert_eq!(&buffer[..length], direct.message.as_slice());
        }
    }
}

#[test]
fn no_other_leaves_of_the_version_make_up_for_one_that_is_left_out() {
    let zone = snapshot("quill.", "");
    let verifier = verifier(&zone);
    let mut omissions = 0;
    for question in questions(&zone) {
        let honest = prove(&zone, &question);
        for needed in &honest.leaves {
            let all = zone.trie().iter().map(|(key, _)| leaf_of(&zone, key)).collect();
            for mut leaves in [honest.leaves.clone(), all] {
                leaves.retain(|leaf| leaf.key != needed.key);
                let error = verify(&verifier, Proof { leaves, ..honest.clone() }, &question).err();
                assert_eq!(error, Some(ProofError::Omission));
                omissions += 1;
            }
        }
    }
    assert!(omissions > 500);
}

#[test]
fn no_bit_of_a_proof_can_be_changed_and_no_part_cut_off() {
    let zone = snapshot("quill.", "");
    let (verifier, question) = (verifier(&zone), dnssec("plain.quill.", Rtype::NS));
    let honest = Body::Proof(prove(&zone, &question).into()).encode();
    let passes = |bytes: &[u8]| match borsh::from_slice(bytes) {
        Ok(Body::Proof(proof)) => verify(&verifier, *proof, &question).is_ok(),
        _ => false,
    };
    // This also puts the true seal in the cache, beside which the false ones must fail.
    assert!(passes(&honest));
    for bit in 0..8 * honest.len() {
        let mut changed = honest.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!passes(&changed), "bit {bit}");
    }
    let reply = carry(&question, &borsh::from_slice(&honest).unwrap(), Transport::Tcp);
    assert!((0..reply.len()).all(|length| Evidence::parse(&reply[..length]).is_err()));
}

#[test]
fn each_kind_of_lie_has_its_name() {
    let (zone, later) = (snapshot("quill.", ""), snapshot("quill.", "new NS ns.example."));
    let (verifier, question) = (verifier(&zone), dnssec("plain.quill.", Rtype::NS));
    let error = |lie: &dyn Fn(&mut Proof)| {
        let mut proof = prove(&zone, &question);
        lie(&mut proof);
        verify(&verifier, proof, &question).err()
    };
    let of_later = |leaf: &mut ProvenLeaf| *leaf = leaf_of(&later, &leaf.key);
    assert_eq!(error(&|_| {}), None);
    assert_eq!(error(&|proof| proof.seal.claim.time_ms += 1), Some(ProofError::BadSeal));
    let unfinished = sign(Claim { whole: false, ..zone.seal().claim }, &zone);
    assert_eq!(error(&|proof| proof.seal = unfinished.clone()), Some(ProofError::BadSeal));
    assert_eq!(error(&|proof| proof.seal = later.seal().clone()), Some(ProofError::BadPath));
    assert_eq!(error(&|proof| of_later(&mut proof.leaves[1])), Some(ProofError::BadPath));
    assert_eq!(error(&|proof| proof.leaves[0].value.clear()), Some(ProofError::BadPath));
    assert_eq!(error(&|proof| proof.roster = vec![[1; 32]]), Some(ProofError::BadRoster));
    assert_eq!(error(&|proof| proof.leaves.reverse()), Some(ProofError::Malformed));
}

#[test]
fn a_digest_changes_exactly_when_a_fact_of_its_answer_is_touched() {
    let old = snapshot("quill.", "");
    let signer = LocalSigner::new(Validity { inception: 1500, expiration: 2500 });
    let mut draft = Draft::new(old.origin().clone(), old.trie().clone());
    draft.set_delegation(&name("plain.quill."), None);
    draft.renew(&[0; 20], None, usize::MAX);
    let unsigned = draft.finish(2, old.key(), signer.validity, true);
    let trie = signer.sign(&unsigned, old.trie());
    let seal = signer.seal(old.origin(), &trie, 2);
    let new = Snapshot::new(old.origin().clone(), *old.key(), trie, seal);

    let apex = nsec3::hash(old.origin().as_slice());
    let children = |zone: &Snapshot| Leaf::new(zone.trie().get(&apex).unwrap()).children();
    assert!(children(&old) != children(&new) && !unsigned.touched().contains(&Fact::Records(apex)));
    let mut seen = [0, 0];
    for question in questions(&old) {
        let reading = Reading::of(old.answerer(), &old, &Query::parse(&question).unwrap()).unwrap();
        let touched = reading.facts().iter().any(|fact| unsigned.touched().contains(fact));
        assert_eq!(digest(&old, &question) != digest(&new, &question), touched);
        seen[usize::from(touched)] += 1;
    }
    assert!(seen[0] > 0 && seen[1] > 0);
}

#[test]
fn zoneversion_is_on_every_answer_from_the_zone() {
    let zone = snapshot("co.quill.", "");
    let asked =
        |qname, options: &[u8]| ask(&zone, &with_opt(plain(qname, Rtype::A), 1232, DO, options));
    let option = [&[0, 19, 0, 6, 2, 0][..], &zone.seal().claim.serial.to_be_bytes()].concat();
    for qname in ["mail.co.quill.", "co.quill.", "plain.co.quill.", "nothing.co.quill."] {
        assert!(asked(qname, &[0, 19, 0, 0]).message.as_slice().ends_with(&option), "{qname}");
        assert!(!asked(qname, &[]).message.as_slice().ends_with(&option), "{qname}");
    }
    assert!(!asked("quill.", &[0, 19, 0, 0]).message.as_slice().ends_with(&option));
    let short_ask = [&OPTION_CODE.to_be_bytes()[..], &[0, 1, 0]].concat();
    for options in [&[0, 19, 0, 1, 0][..], &[0, 19, 0, 0, 0, 19, 0, 0], &short_ask] {
        assert_eq!(asked("co.quill.", options).rcode(), OptRcode::FORMERR);
    }
}

fn sign(claim: Claim, zone: &Snapshot) -> Seal {
    let message = claim.message(zone.origin(), zone.key());
    Seal { claim, signature: SigningKey::from_bytes(&[7; 32]).sign(&message).to_bytes() }
}

/// The text of the document's code block with this label.
fn block(label: &str) -> &'static str {
    let document = include_str!("../../../../docs/proofs.md");
    let (_, rest) = document.split_once(&format!("```text {label}\n")).expect(label);
    rest.split_once("```").unwrap().0
}

#[test]
fn the_vectors_of_the_document_hold() {
    let signer = LocalSigner::new(Validity { inception: 1000, expiration: 2000 });
    let (origin, books) = (name("quill."), [0xbb; 32]);
    let roster = [1, 2, 3, 4].map(|site| [site; 32]);
    let trie = signer.sign_zone(&origin, block("zone"));
    let seal = signer.seal(&origin, &trie, 812);
    let draft = Snapshot::new(origin.clone(), signer.key(), trie.clone(), seal.clone());
    let (root, roster_digest) = (seal::root(&trie.root(), &books), roster_digest(&roster));
    let claim = Claim { root, roster: roster_digest, time_ms: 1_500_000, ..seal.claim };
    let zone = Snapshot::new(origin, signer.key(), trie, sign(claim, &draft));

    let question = dnssec("www.shop.quill.", Rtype::A);
    let query = Query::parse(&question).unwrap();
    let asked = Ask { wants: Wants::ProofAndRoster, min_height: 800 }.query(7, &query);
    let reading = Reading::of(zone.answerer(), &zone, &query).unwrap();
    let proof = reading.prove(&zone, books, &roster).unwrap();
    let witness = Attestation { height: 812, digest: reading.digest() };
    let vectors = [
        ("zone-key", zone.key().0.to_vec()),
        ("zone-root", zone.trie().root().to_vec()),
        ("seal-message", claim.message(zone.origin(), zone.key())),
        ("query", asked.clone()),
        ("reply", carry(&asked, &Body::Proof(proof.clone().into()), Transport::Tcp)),
        ("attestation", Body::Digest(witness).encode()),
    ];
    for (label, bytes) in vectors {
        assert_eq!(hex::encode(bytes), block(label).replace('\n', ""), "{label}");
    }
    assert_eq!(verify(&verifier(&zone), proof, &question).unwrap().roster(), Some(&roster[..]));
}

/// `host` has its own server, whose name sorts last, and glue for `siblings` other delegations.
fn with_hoster(siblings: usize) -> String {
    let sibling = |i| format!("d{i} NS ns{i}.host\nns{i}.host A 192.0.2.1\nns{i}.host AAAA ::1\n");
    "host NS zz.host\nzz.host A 192.0.2.2\n".to_owned()
        + &String::from_iter((0..siblings).map(sibling))
}

#[test]
fn a_delegation_with_much_glue_for_others_is_proven_without_that() {
    for siblings in [300, 500, 900, 1_500] {
        let zone = snapshot("quill.", &with_hoster(siblings));
        let (own, other) = (dnssec("host.quill.", Rtype::NS), dnssec("d7.quill.", Rtype::NS));
        let proven = |question: &[u8]| {
            let proof = prove(&zone, question);
            assert!(proof.leaves.iter().all(|leaf| leaf.value.len() < 17_000));
            let proven = verify(&verifier(&zone), proof, question).unwrap();
            assert_eq!(proven.digest(), digest(&zone, question));
            let (query, mut buffer) = (Query::parse(question).unwrap(), vec![0; TCP_REPLY_BYTES]);
            let mut reply = Reply::new(&query, Transport::Tcp, &mut buffer);
            proven.answer(&mut reply);
            let length = reply.finish();
            Answer::parse(&buffer[..length]).outline()
        };
        assert!(proven(&own).ends_with("|zz/A]"));
        assert_eq!(proven(&other).replace("|]", "|ns7/A ns7/AAAA]"), ask(&zone, &other).outline());

        let honest = prove(&zone, &own);
        let large = honest.leaves.iter().position(|leaf| leaf.value.len() > 16_000).unwrap();
        let length = honest.leaves[large].value.len();
        for at in (0..300).chain(length - 130..length) {
            let [mut changed, mut cut] = [honest.clone(), honest.clone()];
            changed.leaves[large].value[at] ^= 4;
            cut.leaves[large].value.truncate(at);
            for forged in [changed, cut] {
                assert_eq!(verify(&verifier(&zone), forged, &own).err(), Some(ProofError::BadPath));
            }
        }
    }
}

/// Short names make a leaf longest for what it counts as.
#[test]
fn the_most_glue_of_its_own_is_within_what_a_proof_shows_of_a_large_delegation() {
    let records = |own: usize| {
        let glue = |i: usize| format!("h A 10.0.{}.{}\n", i / 256, i % 256);
        let others = (0..900).map(|i| format!("{i:063}.h A 192.0.2.1\n"));
        String::from_iter((0..own).map(glue).chain(others)) + "h NS h\n"
    };
    let (zone, question) = (snapshot(".", &records(932)), dnssec("h.", Rtype::NS));
    let proven = verify(&verifier(&zone), prove(&zone, &question), &question).unwrap();
    assert_eq!(proven.digest(), digest(&zone, &question));
    let more = format!("{}{}", crate::zones::APEX, records(933));
    let refusal = septet_zone::import(&name("."), "z", more.as_bytes(), |_| Default::default());
    assert!(refusal.err().unwrap().to_string().contains("shown only 14000"));
}
