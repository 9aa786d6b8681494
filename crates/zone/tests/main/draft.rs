//! The draft: only the net change is signed, and every replica derives the same one.

use domain::base::Rtype;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use septet_zone::leaf::Signer;
use septet_zone::testing::LocalSigner;
use septet_zone::trie::Key;
use septet_zone::{Delegation, Draft, Fact, Node, Owner, Place, Trie, Unsigned, Validity, nsec3};

use crate::zones::{APEX, Model, Variant, edit_at_random, import, name, origin};

const CUT: &str = "shop.quill.";
const SECURE: Variant = Variant { server: 1, ds_ttl: Some(60), has_glue: true };

fn signer() -> LocalSigner {
    LocalSigner::new(Validity { inception: 1000, expiration: 2000 })
}

fn key_of(text: &str) -> Key {
    nsec3::hash(name(text).as_slice())
}

/// A signed zone with one delegation, and a draft of it.
fn start() -> (Trie, Draft) {
    let zone = signer().sign_zone(&origin(), &format!("{APEX}{}", SECURE.text(CUT)));
    (zone.clone(), Draft::new(origin(), zone))
}

fn set(draft: &mut Draft, cut: &str, variant: Option<Variant>) {
    draft.set_delegation(&name(cut), variant.map(|variant| variant.delegation(cut)));
}

fn finish(draft: &mut Draft) -> Unsigned {
    draft.finish(1, &signer().key(), signer().validity, true)
}

/// The types that the messages cover, sorted by name.
fn signed_types(unsigned: &Unsigned) -> String {
    let covered = |message: &Vec<u8>| Rtype::from_int(u16::from_be_bytes([message[0], message[1]]));
    let mut types: Vec<_> = unsigned.messages().iter().map(|m| covered(m).to_string()).collect();
    types.sort();
    types.join(" ")
}

#[test]
fn edits_that_cancel_out_change_nothing() {
    let (zone, mut draft) = start();
    set(&mut draft, CUT, None);
    set(&mut draft, "a.b.c.quill.", Some(SECURE));
    assert!(draft.is_changed());
    set(&mut draft, CUT, Some(SECURE));
    set(&mut draft, "a.b.c.quill.", None);
    set(&mut draft, "never.there.quill.", None);
    draft.publish_key(&signer().key());
    assert!(!draft.is_changed());
    let unsigned = finish(&mut draft);
    assert!(unsigned.messages().is_empty() && unsigned.touched().is_empty());
    assert!(unsigned.signed(&zone, &[]).is_empty());
    assert_eq!(draft.serial(), 1);
}

#[test]
fn a_change_signs_only_what_it_changes() {
    let other_owner = Delegation { owner: Owner(2), ..SECURE.delegation(CUT) };
    for (delegation, types) in [
        (Variant { server: 2, ..SECURE }.delegation(CUT), "SOA"),
        (Variant { has_glue: false, ..SECURE }.delegation(CUT), "SOA"),
        (other_owner, "SOA"),
        (Variant { ds_ttl: Some(61), ..SECURE }.delegation(CUT), "DS SOA"),
        (Variant { ds_ttl: None, ..SECURE }.delegation(CUT), "NSEC3 SOA"),
    ] {
        let (_, mut draft) = start();
        set(&mut draft, CUT, None);
        draft.set_delegation(&name(CUT), Some(delegation));
        let unsigned = finish(&mut draft);
        assert_eq!(signed_types(&unsigned), types);
        let facts = [Fact::Records(key_of(CUT)), Fact::Nsec3(key_of(CUT))];
        assert_eq!(unsigned.touched(), &facts[..1 + usize::from(types.contains("NSEC3"))]);
        assert_eq!(draft.serial(), 2);
    }
}

#[test]
fn a_new_name_touches_only_the_nsec3_of_its_predecessor_and_nothing_of_its_parent() {
    let (zone, mut draft) = start();
    let predecessor = |cut: &str| *zone.before(&key_of(cut)).or(zone.last()).unwrap().0;
    let mut cuts = (0..).map(|i| format!("n{i}.quill."));
    let cut = cuts.find(|cut| predecessor(cut) != key_of("quill.")).unwrap();
    let mut expected =
        [Fact::Records(key_of(&cut)), Fact::Nsec3(key_of(&cut)), Fact::Nsec3(predecessor(&cut))];
    expected.sort_by_key(|fact| *fact.key());
    for (variant, types) in [(Some(SECURE), "DS NSEC3 NSEC3 SOA"), (None, "NSEC3 SOA")] {
        set(&mut draft, &cut, variant);
        let unsigned = finish(&mut draft);
        assert_eq!(signed_types(&unsigned), types);
        assert_eq!(unsigned.touched(), expected);
    }
}

#[test]
fn find_sees_edits_at_once() {
    let (_, mut draft) = start();
    set(&mut draft, "a.b.quill.", Some(SECURE));
    let mut delegation = SECURE.delegation("a.b.quill.");
    delegation.records.sort();
    let at_cut = Place::Delegation { cut: name("a.b.quill."), delegation };
    assert_eq!(draft.find(&name("A.b.Quill.")), at_cut);
    assert_eq!(draft.find(&name("x.y.a.b.quill.")), at_cut);
    assert_eq!(draft.find(&name("b.quill.")), Place::EmptyNonTerminal);
    assert_eq!(draft.find(&name("c.b.quill.")), Place::Absent);
    assert_eq!(draft.find(&name("example.")), Place::Absent);
    assert_eq!(draft.find(&name("_seal.quill.")), Place::Registry(Vec::new()));
    assert!(matches!(draft.find(&name("a.nic.quill.")), Place::Registry(all) if all.len() == 1));
    set(&mut draft, "a.b.quill.", None);
    assert_eq!(draft.find(&name("b.quill.")), Place::Absent);
}

#[test]
fn renewal_keeps_to_its_range_and_touches_nothing() {
    let (zone, mut draft) = start();
    let keys: Vec<Key> = zone.iter().map(|(key, _)| *key).collect();
    assert_eq!(draft.renew(&keys[2], Some(&keys[2]), 9), None);
    assert!(!draft.is_changed());
    assert_eq!(draft.renew(&keys[1], Some(&keys[4]), 2), Some(keys[3]));
    assert_eq!(draft.renew(&keys[3], Some(&keys[4]), 1), None);
    let later = Validity { inception: 1500, expiration: 2500 };
    let unsigned = draft.finish(1, &signer().key(), later, false);
    assert!(unsigned.touched().is_empty());
    for (key, value) in signer().sign(&unsigned, &zone).iter() {
        let node = Node::decode(value);
        let signatures = node.rrsets.iter().filter_map(|rrset| rrset.signature);
        let mut signatures = signatures.chain(node.nsec3_signature);
        assert!(signatures.all(|each| (each.validity() == later) == keys[1..4].contains(key)));
    }
    assert_eq!(draft.serial(), 1);
    draft.renew(&keys[0], None, 1);
    assert!(finish(&mut draft).touched().is_empty());
    assert_eq!(draft.serial(), 2);
}

fn assert_wholly_signed(zone: &Trie) {
    let key = signer().key();
    let signer = Signer::new(origin(), &key);
    for node in zone.iter().map(|(_, value)| Node::decode(value)) {
        let nsec3 = (&node.nsec3_name(&origin()), &node.nsec3(900));
        for (name, rrset) in node.rrsets.iter().map(|rrset| (&node.name, rrset)).chain([nsec3]) {
            let is_valid = rrset.signature.map(|signature| {
                let message = signer.message(name, rrset, signature.validity());
                signature.each(key.public().id()).all(|(_, bytes)| key.verify(&message, bytes))
            });
            assert_eq!(is_valid, node.signs(rrset.rtype).then_some(true), "{name} {}", rrset.rtype);
        }
    }
}

fn without_signatures(zone: &Trie) -> Vec<Node> {
    let mut nodes: Vec<Node> = zone.iter().map(|(_, value)| Node::decode(value)).collect();
    for node in &mut nodes {
        node.nsec3_signature = None;
        node.rrsets
            .retain(|rrset| ![Rtype::DNSKEY, Rtype::CDS, Rtype::CDNSKEY].contains(&rrset.rtype));
        node.rrsets.iter_mut().for_each(|rrset| rrset.signature = None);
    }
    nodes
}

fn import_model(model: &Model, serial: u32) -> Trie {
    let delegations: String = model.iter().map(|(cut, variant)| variant.text(cut)).collect();
    import(APEX.replace(" 1 ", &format!(" {serial} ")) + &delegations).unwrap().trie
}

/// Three replicas run the same edits, from the first signing on: one restarts after every
/// version, one rebases at random, and one never does.
#[test]
fn replicas_agree_with_each_other_and_with_a_fresh_import() {
    for seed in 0..8 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut model: Model = (0..9).map(|i| (format!("n{i}.quill."), SECURE)).collect();
        let mut versions = vec![import_model(&model, u32::MAX - 20)];
        let [mut restarts, mut lags, mut never] =
            [(); 3].map(|()| Draft::new(origin(), versions[0].clone()));
        let (mut rebased, mut cursor, mut is_whole) = (0, [0; 20], false);
        for height in 1..=150 {
            for _ in 0..rng.random_range(0..12) {
                edit_at_random(&mut rng, &mut model, &mut [&mut restarts, &mut lags, &mut never]);
                if rng.random_bool(0.05) {
                    rebased = rng.random_range(rebased..height);
                    lags.rebase(versions[rebased].clone(), rebased as u64);
                }
            }
            let (max_leaves, previous) = (rng.random_range(0..4), &versions[height - 1]);
            let validity = Validity { inception: height as u32, expiration: 2000 };
            let [first, second, third] = [&mut restarts, &mut lags, &mut never].map(|draft| {
                draft.publish_key(&signer().key());
                let next = draft.renew(&cursor, None, max_leaves);
                let unsigned = draft.finish(height as u64, &signer().key(), validity, true);
                let zone = signer().sign(&unsigned, previous);
                let changes = unsigned.signed(previous, &vec![[0; 64]; unsigned.messages().len()]);
                assert_eq!(septet_zone::touched(previous, &changes), unsigned.touched());
                ((next, unsigned.messages().to_vec(), changes), zone)
            });
            assert!(first.0 == second.0 && first.0 == third.0, "seed {seed}, height {height}");

            let ((next, ..), zone) = first;
            let fresh = import_model(&model, never.serial());
            assert_eq!(without_signatures(&zone), without_signatures(&fresh), "seed {seed}");
            is_whole |= next.is_none();
            if is_whole {
                assert_wholly_signed(&zone);
            }
            cursor = next.unwrap_or_default();
            restarts = Draft::new(origin(), zone.clone());
            versions.push(zone);
        }
        assert!(is_whole && never.serial() < 150, "the zone was signed, and the serial wrapped");
    }
}
