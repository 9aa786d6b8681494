//! Proofs: that honest ones give the replica's own answer, and that no other kind passes.

use std::collections::HashSet;

use domain::base::iana::{OptRcode, Rtype};
use ed25519_dalek::{Signer, SigningKey};
use septet_zone::answer::{Query, Reply, TCP_REPLY_BYTES, Transport};
use septet_zone::proof::*;
use septet_zone::testing::LocalSigner;
use septet_zone::trie::{Changes, Hash, Key, Trie};
use septet_zone::{
    Claim, Draft, Fact, Leaf, Node, Owner, Salt, Seal, Snapshot, Validity, nsec3, seal,
};

use crate::asking::*;
use crate::zones::name;

const NO_BOOKS: Hash = [0; 32];

fn prove(zone: &Snapshot, query: &[u8]) -> Proof {
    let leaves = zone.leaves();
    let reading = Reading::of(&leaves, &Query::parse(query).unwrap()).unwrap();
    reading.prove(zone, NO_BOOKS, &[]).unwrap()
}

fn digest(zone: &Snapshot, query: &[u8]) -> Hash {
    Reading::of(&zone.leaves(), &Query::parse(query).unwrap()).unwrap().digest()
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

/// The zone as it is from level 9 on, and as it was before.
fn both_forms(origin: &str, more_records: &str) -> [Snapshot; 2] {
    let salted = snapshot(origin, more_records);
    let plain = resealed(&salted, salted.trie().with_salt(None));
    [salted, plain]
}

fn resealed(zone: &Snapshot, trie: Trie) -> Snapshot {
    let seal = sign(Claim { root: seal::root(&trie.root(), &NO_BOOKS), ..zone.seal().claim }, zone);
    Snapshot::new(zone.origin().clone(), *zone.key(), trie, seal)
}

/// Each way in which the proofs of the [`questions`] show a leaf, by key.
fn all_shown(zone: &Snapshot) -> Vec<ProvenLeaf> {
    let mut all = Vec::from_iter(questions(zone).iter().flat_map(|it| prove(zone, it).leaves));
    all.sort_by(|a, b| (a.key, &a.value).cmp(&(b.key, &b.value)));
    all.dedup();
    all
}

fn answer_of(proven: &Proven, question: &[u8], transport: Transport) -> Vec<u8> {
    let (query, mut buffer) = (Query::parse(question).unwrap(), vec![0; TCP_REPLY_BYTES]);
    let mut reply = Reply::new(&query, transport, &mut buffer);
    proven.answer(&mut reply);
    let length = reply.finish();
    buffer[..length].to_vec()
}

/// `stray` uses a host that `secure` lacks, and `third` and `fourth` use some that it has.
const GLUE: &str = "stray NS nowhere.secure
third NS hidden3.secure
fourth NS hidden4.secure
fourth NS ns.secure
hidden3.secure A 198.51.100.3
hidden4.secure A 198.51.100.4
hidden4.secure AAAA 2001:db8::4
";

/// Every kind of answer, with denials from before the first hash and after the last.
fn questions(zone: &Snapshot) -> Vec<Vec<u8>> {
    let absent = |wanted: &dyn Fn(&Key) -> bool| {
        let mut names = (0..).map(|i| format!("n{i}.quill."));
        names.find(|text| wanted(&nsec3::hash(name(text).as_slice()))).unwrap()
    };
    let (first, last) = (zone.trie().iter().next().unwrap().0, zone.trie().last().unwrap().0);
    let names = "quill. mail.quill. plain.quill. x.secure.quill. secure.quill. sibling.quill. \
        stray.quill. third.quill. fourth.quill. \
        co.deep.quill. x.co.deep.quill. shop.co.deep.quill. _seal.quill. a.b.nothing.quill. other.";
    let ends = [absent(&|hash| hash < first), absent(&|hash| hash > last)];
    let mut questions = Vec::new();
    for qname in names.split(' ').chain(ends.iter().map(String::as_str)) {
        for qtype in
            [Rtype::A, Rtype::NS, Rtype::DS, Rtype::SOA, Rtype::MX, Rtype::TXT, Rtype::RRSIG]
        {
            let versioned = with_opt(plain(qname, qtype), 512, DO, &[0, 19, 0, 0]);
            questions.extend([plain(qname, qtype), dnssec(qname, qtype), versioned]);
        }
    }
    questions
}

#[test]
fn a_proof_gives_the_bytes_that_the_replica_would_have_sent() {
    for zone in both_forms("quill.", GLUE) {
        let verifier = verifier(&zone);
        for question in questions(&zone) {
            let query = Query::parse(&question).unwrap();
            let asked = Ask { wants: Wants::Proof, min_height: 0 }.query(9, &query);
            let reply = carry(&asked, &Body::Proof(prove(&zone, &asked).into()), Transport::Tcp);
            let Body::Proof(proof) = Evidence::parse(&reply).unwrap().body else { panic!() };
            let proven = proof.verify(&verifier, &query).unwrap();
            assert_eq!(proven.digest(), digest(&zone, &asked));
            for transport in [Transport::Udp, Transport::Tcp] {
                let direct = exchange(&zone, transport, &question).unwrap();
                assert_eq!(answer_of(&proven, &question, transport), direct.message.as_slice());
            }
        }
    }
}

#[test]
fn no_other_leaves_of_the_version_make_up_for_one_that_is_left_out() {
    for zone in both_forms("quill.", "") {
        let (verifier, mut all, mut omissions) = (verifier(&zone), all_shown(&zone), 0);
        all.dedup_by_key(|leaf| leaf.key);
        for question in questions(&zone) {
            let honest = prove(&zone, &question);
            let own = |leaf: &ProvenLeaf| honest.leaves.iter().find(|it| it.key == leaf.key);
            let all = Vec::from_iter(all.iter().map(|leaf| own(leaf).unwrap_or(leaf).clone()));
            for needed in &honest.leaves {
                for mut leaves in [honest.leaves.clone(), all.clone()] {
                    leaves.retain(|leaf| leaf.key != needed.key);
                    let error = verify(&verifier, Proof { leaves, ..honest.clone() }, &question);
                    assert_eq!(error.err(), Some(ProofError::Omission));
                    omissions += 1;
                }
            }
        }
        assert!(omissions > 500);
    }
}

#[test]
fn no_hidden_part_changes_an_answer_or_a_digest() {
    let zone = snapshot("quill.", GLUE);
    let (verifier, all, mut outcomes) = (verifier(&zone), all_shown(&zone), [0, 0]);
    for question in questions(&zone) {
        let (honest, direct) = (prove(&zone, &question), ask_over_tcp(&zone, &question));
        for (at, leaf) in honest.leaves.iter().enumerate() {
            for other in all.iter().filter(|it| it.key == leaf.key && *it != leaf) {
                let mut proof = honest.clone();
                proof.leaves[at] = other.clone();
                let outcome = verify(&verifier, proof, &question);
                outcomes[usize::from(outcome.is_ok())] += 1;
                match outcome {
                    Err(error) => assert_eq!(error, ProofError::Omission),
                    Ok(proven) => {
                        assert_eq!(answer_of(&proven, &question, Transport::Tcp), direct);
                        assert_eq!(proven.digest(), digest(&zone, &question));
                    }
                }
            }
        }
    }
    assert!(outcomes.iter().all(|count| *count > 100), "{outcomes:?}");

    let proven = |question: &[u8]| verify(&verifier, prove(&zone, question), question).unwrap();
    let of_ds = proven(&dnssec("secure.quill.", Rtype::DS));
    let referral = answer_of(&of_ds, &plain("secure.quill.", Rtype::A), Transport::Tcp);
    assert_eq!(Answer::parse(&referral).rcode(), OptRcode::SERVFAIL);
}

fn ask_over_tcp(zone: &Snapshot, question: &[u8]) -> Vec<u8> {
    exchange(zone, Transport::Tcp, question).unwrap().message.as_slice().to_vec()
}

#[test]
fn a_proof_has_no_label_or_address_that_the_plain_answer_lacks() {
    let has = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).any(|it| it == part);
    let labels = "mail plain secure spare sibling missing shop deep hoster example nic hostmaster \
        stray nowhere third fourth hidden3 hidden4 _seal";
    let labels = labels.split(' ').map(|it| [&[it.len() as u8], it.as_bytes()].concat());
    let secrets = Vec::from_iter(labels.chain((1..=4).map(|host| vec![198, 51, 100, host])));
    let leaks = |zone: &Snapshot| {
        let mut leaks = Vec::new();
        for question in questions(zone) {
            let (proof, answer) = (prove(zone, &question), ask_over_tcp(zone, &question));
            let proof = Body::Proof(proof.into()).encode();
            leaks.extend(secrets.iter().filter(|it| has(&proof, it) && !has(&answer, it)));
        }
        leaks
    };
    let [salted, whole] = both_forms("quill.", GLUE);
    assert_eq!(leaks(&salted), [] as [&Vec<u8>; 0]);
    assert!(leaks(&whole).len() > 1_000);
}

/// Whatever a stranger could calculate for a guess is the same under every salt.
#[test]
fn no_hash_that_depends_on_an_owner_or_on_hidden_glue_can_be_calculated_without_the_salt() {
    let zone = snapshot("quill.", GLUE);
    let changed = Trie::default().with_salt(zone.trie().salt()).apply(&Changes::from_iter(
        zone.trie().iter().map(|(key, value)| {
            let mut node = Node { owner: Owner(2), ..Node::decode(value) };
            let hidden = node.glue.iter_mut().filter(|it| it.name == name("hidden3.secure.quill."));
            hidden.for_each(|it| it.rdata = vec![203, 0, 113, 3].into());
            (*key, Some(node.encode()))
        }),
    ));
    let others =
        [changed, zone.trie().with_salt(Some(Salt([1; 32])))].map(|it| resealed(&zone, it));
    let mut differences = 0;
    for question in questions(&zone).iter().filter(|it| !it[12..].starts_with(b"\x05third")) {
        let leaves = |zone| borsh::to_vec(&prove(zone, question).leaves).unwrap();
        let (own, [guessed, unsalted]) = (leaves(&zone), others.each_ref().map(leaves));
        assert_eq!((own.len(), own.len()), (guessed.len(), unsalted.len()));
        for at in (0..own.len()).filter(|at| own[*at] != guessed[*at]) {
            let around = at.saturating_sub(4)..own.len().min(at + 5);
            assert_ne!(own[around.clone()], unsalted[around]);
            differences += 1;
        }
        assert_eq!(digest(&zone, question), digest(&others[0], question));
    }
    assert!(differences > 10_000);
}

#[test]
fn the_salted_hash_takes_any_bytes_and_covers_every_bit_of_a_leaf() {
    let (zone, mut roots, mut count) = (snapshot("quill.", GLUE), HashSet::new(), 0);
    let empty = Trie::default().with_salt(zone.trie().salt());
    for cut in ["quill.", "secure.quill.", "deep.quill."] {
        let key = nsec3::hash(name(cut).as_slice());
        let value = zone.trie().get(&key).unwrap();
        let flipped = (0..8 * value.len()).map(|bit| {
            let mut changed = value.to_vec();
            changed[bit / 8] ^= 1 << (bit % 8);
            changed
        });
        for value in flipped.chain((0..=value.len()).map(|length| value[..length].to_vec())) {
            roots.insert(empty.apply(&[(key, Some(value.into()))].into()).root());
            count += 1;
        }
    }
    assert_eq!(roots.len(), count);
}

#[test]
fn no_bit_of_a_proof_can_be_changed_and_no_part_cut_off() {
    let cuts = ["plain.quill.", "fourth.quill.", "stray.quill.", "absent.quill."];
    let [salted, whole] = both_forms("quill.", GLUE);
    for (zone, cut) in cuts.map(|cut| (&salted, cut)).into_iter().chain([(&whole, cuts[0])]) {
        let (verifier, question) = (verifier(zone), dnssec(cut, Rtype::NS));
        let honest = Body::Proof(prove(zone, &question).into()).encode();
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
}

#[test]
fn what_a_proof_tells_of_a_name_changes_with_its_hidden_records_too() {
    let told = |more: &str, qtype| {
        let (zone, question) = (snapshot("quill.", more), dnssec("secure.quill.", qtype));
        let proven = verify(&verifier(&zone), prove(&zone, &question), &question).unwrap();
        let told = proven.records_told(&Query::parse(&question).unwrap());
        told[0].1.as_ref().unwrap().records.clone()
    };
    assert_eq!(told("", Rtype::DS), told("new NS ns.example.", Rtype::NS));
    assert_ne!(told("", Rtype::DS), told("secure NS ns.example.", Rtype::DS));
    assert_ne!(told("", Rtype::DS), told("spare.secure A 192.0.2.9", Rtype::DS));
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
    let of_later = |leaf: &mut ProvenLeaf| *leaf = prove(&later, &question).leaves.remove(1);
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
        let leaves = old.leaves();
        let reading = Reading::of(&leaves, &Query::parse(&question).unwrap()).unwrap();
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
    let leaves = zone.leaves();
    let reading = Reading::of(&leaves, &query).unwrap();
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
    "client NS zz.host\nhost NS zz.host\nzz.host A 192.0.2.2\n".to_owned()
        + &String::from_iter((0..siblings).map(sibling))
}

#[test]
fn a_delegation_with_much_glue_for_others_is_proven_without_that() {
    for zone in [300, 500, 900, 1_500].iter().flat_map(|it| both_forms("quill.", &with_hoster(*it)))
    {
        let (own, other) = (dnssec("host.quill.", Rtype::NS), dnssec("d7.quill.", Rtype::NS));
        let proven = |question: &[u8]| {
            let proof = prove(&zone, question);
            assert!(proof.leaves.iter().all(|leaf| leaf.value.len() < 17_000));
            let proven = verify(&verifier(&zone), proof, question).unwrap();
            assert_eq!(proven.digest(), digest(&zone, question));
            Answer::parse(&answer_of(&proven, question, Transport::Tcp)).outline()
        };
        assert!(proven(&own).ends_with("|zz/A]"));
        assert_eq!(proven(&other).replace("|]", "|ns7/A ns7/AAAA]"), ask(&zone, &other).outline());
        assert!(proven(&dnssec("client.quill.", Rtype::NS)).ends_with("|zz/A]"));
        if zone.trie().salt().is_some() {
            continue;
        }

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
    for zone in both_forms(".", &records(932)) {
        let question = dnssec("h.", Rtype::NS);
        let proven = verify(&verifier(&zone), prove(&zone, &question), &question).unwrap();
        assert_eq!(proven.digest(), digest(&zone, &question));
    }
    let more = format!("{}{}", crate::zones::APEX, records(933));
    let refusal = septet_zone::import(&name("."), "z", more.as_bytes(), |_| Default::default());
    assert!(refusal.err().unwrap().to_string().contains("shown only 14000"));
}
