//! The zone key's records, and the seal.

use ed25519_dalek::{Signer, SigningKey};
use septet_zone::{Claim, Name, Seal, Validity, ZoneKey, seal};

fn origin() -> Name {
    "example.com.".parse().unwrap()
}

fn sealed() -> (ZoneKey, Seal) {
    let secret = SigningKey::from_bytes(&[7; 32]);
    let key = ZoneKey(secret.verifying_key().to_bytes());
    let claim = Claim {
        has_later_keys: false,
        height: u64::MAX,
        serial: 44,
        time_ms: 1000,
        roster: [0xab; 32],
        root: [0xcd; 32],
        whole: true,
        validity: Validity { inception: 0x0102_0304, expiration: 0x0506_0708 },
        pending: None,
    };
    (key, Seal { claim, signature: secret.sign(&claim.message(&origin(), &key)).to_bytes() })
}

#[test]
fn the_key_of_rfc_8080_has_the_tag_and_ds_given_there() {
    let text = "example.com. 3600 IN DNSKEY 257 3 15 l02Woi0iS8Aa25FQkUd9RMzZHJpBoRQwAQEX1SxZJA4=";
    let key = ZoneKey::from_dnskey_text(text).unwrap();
    let digest = "3AA5AB37EFCE57F737FC1627013FEE07BDF241BD10F3B1964AB55C78E79A304B";
    assert_eq!(key.dnskey_text(&origin()), text);
    assert_eq!(
        key.public().ds_text(&origin()),
        format!("example.com. 3600 IN DS 3613 15 2 {digest}")
    );
    assert!(key.dnskey_text(&Name::root()).starts_with(". 3600 "));
    for (right, wrong) in [(" 15 ", " 13 "), ("257", "256"), ("l02W", ""), ("DNSKEY", "KEY")] {
        assert!(ZoneKey::from_dnskey_text(&text.replace(right, wrong)).is_err(), "{wrong}");
    }
}

#[test]
fn a_seal_signs_its_txt_record_as_rfc_4034_lays_it_out() {
    let (key, seal) = sealed();
    let txt = format!(
        "\x08septet=1\x1bheight=18446744073709551615\x09serial=44\x0ctime_ms=1000\
         \x47roster={}\x45root={}\x0awhole=true",
        "ab".repeat(32),
        "cd".repeat(32)
    );
    let header = b"\0\x10\x0f\x03\0\0\0\0\x05\x06\x07\x08\x01\x02\x03\x04";
    let prefix = [header, &key.tag().to_be_bytes()[..], b"\x07example\x03com\0"].concat();
    let record = b"\x05_seal\x07example\x03com\0\0\x10\0\x01\0\0\0\0\0\xd5";
    assert_eq!(seal.txt_rdata(), txt.as_bytes());
    assert_eq!(seal.rrsig_rdata(&origin(), &key), [&prefix, &seal.signature[..]].concat());
    assert_eq!(
        seal.claim.message(&origin(), &key),
        [&prefix, &record[..], txt.as_bytes()].concat()
    );
}

#[test]
fn every_byte_of_a_seal_is_signed() {
    let (key, seal) = sealed();
    assert!(seal.verify(&origin(), &key));
    assert!(!seal.verify(&"example.org.".parse().unwrap(), &key));
    let encoded = borsh::to_vec(&seal).unwrap();
    assert_eq!(encoded.len(), 157);
    for at in 0..encoded.len() {
        let mut altered = encoded.clone();
        altered[at] ^= 1;
        assert!(!borsh::from_slice::<Seal>(&altered).unwrap().verify(&origin(), &key), "{at}");
    }
}

#[test]
fn a_seal_is_read_back_from_its_records_and_from_nothing_else() {
    let (key, seal) = sealed();
    let (txt, rrsig) = (seal.txt_rdata(), seal.rrsig_rdata(&origin(), &key));
    assert_eq!(Seal::parse(&txt, &rrsig), Some(seal.clone()));
    assert_eq!(Seal::parse(&[&txt[..], b"\0"].concat(), &rrsig), None);
    assert_eq!(Seal::parse(&txt, &rrsig[..15]), None);
    for at in 0..txt.len() {
        assert_eq!(Seal::parse(&txt[..at], &rrsig), None);
        let mut altered = txt.clone();
        altered[at] ^= 0x20;
        assert_eq!(Seal::parse(&altered, &rrsig), None, "{at}");
    }
}

#[test]
fn the_root_of_a_version_is_pinned() {
    let expected = blake3::derive_key("septet version root 1", [[1; 32], [2; 32]].as_flattened());
    assert_eq!(seal::root(&[1; 32], &[2; 32]), expected);
}

#[test]
fn pending_changes_are_signed_and_follow_all_that_an_exact_claim_has() {
    let (key, exact) = sealed();
    let pending = septet_zone::Pending { versions: 3.try_into().unwrap(), since_height: 809 };
    let seal = Seal { claim: Claim { pending: Some(pending), ..exact.claim }, ..exact.clone() };
    assert!(!seal.verify(&origin(), &key));
    assert_eq!(seal.txt_rdata(), [&exact.txt_rdata(), &b"\x09pending=3\x09since=809"[..]].concat());
    let parsed = Seal::parse(&seal.txt_rdata(), &seal.rrsig_rdata(&origin(), &key));
    assert_eq!(parsed.as_ref(), Some(&seal));

    let mut bytes = borsh::to_vec(&(exact.claim, 3_u32, 809_u64)).unwrap();
    assert_eq!(std::mem::replace(&mut bytes[84], 2), 1);
    assert_eq!(borsh::to_vec(&seal.claim).unwrap(), bytes);
    assert_eq!(borsh::from_slice(&bytes).ok(), Some(seal.claim));
    bytes[84] = 3;
    assert!(borsh::from_slice::<Claim>(&bytes).is_err());
}
