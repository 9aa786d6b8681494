//! Framing and SIG(0).

use super::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use septet_ledger::update::key_tag;

/// Sent by BIND 9.18's `nsupdate -k`, with compression and mixed case:
/// `zone Quill.`, `prereq nxdomain Foo.quill.`, `update add Foo.quill. 300 NS ns.FOO.quill.`,
/// `update add ns.foo.quill. 300 A 1.2.3.4`.
const FROM_NSUPDATE: &str = "\
    1ebe28000001000100020001055175696c6c000006000103466f6f057175696c6c0000ff00fe000000000000c017\
    000200010000012c000e026e7303464f4f057175696c6c00026e7303666f6f057175696c6c00000100010000012c\
    00040102030400001800ff00000000005c00000f00000000006b371d366b371ade7a3e027231057175696c6c0061\
    6949e2e43bf3fb61dd43c6451f74d584c0e6df7c939931aa964b052cc1332936ef397338c4ac8a96f459368374b2\
    16fc7ac377ee0a25b043d9292b043e8607";
const NSUPDATE_SECRET: &str = "e7c87b2b1f37f23c3e0ccb8d28dbeaa474972cd65b829eb9408219ac286653bc";

const OPT: Raw = (".", 41, 1232, 0, &[]);
const ADD: Raw = ("new.quill", 2, 1, 60, b"\x02ns\x03net\0");

fn nsupdate_key() -> SigningKey {
    SigningKey::from_bytes(&hex::FromHex::from_hex(NSUPDATE_SECRET).unwrap())
}

fn parse(bytes: &[u8]) -> Result<Request, Refusal> {
    Request::parse(Bytes::copy_from_slice(bytes), &origin())
}

#[test]
fn takes_the_bytes_of_stock_nsupdate() {
    let bytes = hex::decode(FROM_NSUPDATE).unwrap();
    let request = parse(&bytes).unwrap();
    assert_eq!(*request.signer(), name("r1.quill."));
    assert_eq!(request.validity(), Validity { inception: 0x6b371ade, expiration: 0x6b371d36 });
    assert_eq!(
        request.id().to_string(),
        "7bb63caac6684221bd3e46e515cfe656777be5cc9645132411712ff27e0bb0fb"
    );

    let mut registry = Registry::new();
    registry.apply(1, &bytes, nsupdate_key().verifying_key().as_bytes()).unwrap();
    registry.expect("foo.quill", "foo.quill 300 NS ns.foo.quill|ns.foo.quill 300 A 1.2.3.4");
}

#[test]
fn signs_exactly_as_stock_nsupdate_does() {
    let bytes = hex::decode(FROM_NSUPDATE).unwrap();
    let request = parse(&bytes).unwrap();
    let mut unsigned = bytes[..bytes.len() - 103].to_vec();
    unsigned[11] = 0;
    assert!(request.may_be_made_twice());
    assert_eq!(sign(unsigned, request.signer(), &nsupdate_key(), request.validity()), bytes);
    assert_eq!(key_tag(nsupdate_key().verifying_key().as_bytes()), 31294);
}

#[test]
fn no_bit_can_be_changed_on_the_way() {
    let bytes = signed(&message(&[], &[ADD], &[OPT]));
    let key = secret().verifying_key().to_bytes();
    assert!(parse(&bytes).unwrap().verify(&key).is_ok());
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(parse(&changed).and_then(|request| request.verify(&key)).is_err(), "bit {bit}");
    }
    for length in 0..bytes.len() {
        assert_eq!(parse(&bytes[..length]).unwrap_err(), Refusal::Malformed);
    }
    assert_eq!(parse(&[&bytes[..], &[0]].concat()).unwrap_err(), Refusal::Malformed);
}

#[test]
fn the_id_is_of_what_the_signature_covers() {
    let unsigned = message(&[], &[ADD], &[]);
    let id = |bytes: &[u8]| parse(bytes).unwrap().id();
    let mut other_signature = signed(&unsigned);
    *other_signature.last_mut().unwrap() ^= 1;
    assert_eq!(id(&signed(&unsigned)), id(&other_signature));
    let later = Validity { expiration: 2_001, ..VALIDITY };
    assert_ne!(id(&signed(&unsigned)), id(&sign(unsigned, &name("r1."), &secret(), later)));
}

#[test]
fn other_and_weak_keys_do_not_verify() {
    let mut bytes = signed(&message(&[], &[ADD], &[]));
    let other = nsupdate_key().verifying_key().to_bytes();
    assert_eq!(parse(&bytes).unwrap().verify(&other).unwrap_err(), Refusal::BadSignature);

    // With the neutral point as key and as R, and s = 0, the lax equation holds for any message.
    let mut neutral = [0; 32];
    neutral[0] = 1;
    bytes.splice(bytes.len() - 64.., [neutral, [0; 32]].concat());
    assert_eq!(parse(&bytes).unwrap().verify(&neutral).unwrap_err(), Refusal::BadSignature);
}

#[test]
fn refuses_what_is_not_one_sig0_at_the_end() {
    let tsig = ("key", 250, 255, 0, &[0u8; 30][..]);
    let plain = message(&[], &[ADD], &[]);
    let with = |at: usize, byte: u8| {
        let mut bytes = signed(&plain);
        bytes[at] = byte;
        bytes
    };
    let mut opt_last = with(11, 2);
    opt_last.extend([0, 0, 41, 4, 208, 0, 0, 0, 0, 0, 0]);
    for (bytes, refusal) in [
        (plain.clone(), Refusal::Unsigned),
        (message(&[], &[ADD], &[OPT]), Refusal::Unsigned),
        (message(&[], &[ADD], &[tsig]), Refusal::Tsig),
        (signed(&message(&[], &[ADD], &[tsig])), Refusal::Tsig),
        (signed(&signed(&plain)), Refusal::Malformed),
        (signed(&message(&[], &[ADD], &[OPT, OPT])), Refusal::Malformed),
        (opt_last, Refusal::Malformed),
        (with(plain.len() + 13, 13), Refusal::WrongAlgorithm),
        (with(2, 0xa8), Refusal::Malformed), // A response.
        (with(2, 0), Refusal::Malformed),    // A query.
        (with(5, 2), Refusal::Malformed),    // Two zones.
        (with(20, 2), Refusal::Malformed),   // The zone's type.
        (with(22, 3), Refusal::WrongZone),   // Its class.
        (with(13, b'x'), Refusal::WrongZone),
    ] {
        assert_eq!(parse(&bytes).unwrap_err(), refusal, "{}", hex::encode(&bytes));
    }
}

#[test]
fn follows_compression_in_rdata_but_not_in_circles() {
    let mut registry = Registry::new();
    let add = |rdata| message(&[], &[("new.quill", 2, 1, 60, rdata)], &[]);
    assert_eq!(registry.run_message(&add(b"\x02NS\xc0\x2c")), Err(Refusal::Malformed));
    assert_eq!(registry.run_message(&add(b"\x02NS\xc0\x17\0")), Err(Refusal::Malformed));
    registry.run_message(&add(b"\x02NS\xc0\x17")).unwrap();
    registry.expect("new.quill", "new.quill 60 NS ns.new.quill");
}

/// A registrar's key is no licence to crash every replica at the same block.
#[test]
fn signed_garbage_never_panics() {
    let ds = [&[0, 1, 15, 1][..], &[1; 20]].concat();
    let changes = [
        ADD,
        ("ns.new.quill", 1, 1, 60, &[192, 0, 2, 1]),
        ("ink.quill", 43, 254, 0, &ds),
        ("new.quill", 43, 1, 60, &ds),
        ("ns2.ink.quill", 1, 1, 60, &[192, 0, 2, 2]),
        ("pen.co.quill", 255, 255, 0, &[]),
    ];
    let template = message(&[("ink.quill", 43, 1, 0, &ds)], &changes, &[OPT]);
    let zone = LocalSigner::new(VALIDITY).sign_zone(&origin(), ZONE);
    let mut registry = Registry::new();
    let mut rng = StdRng::seed_from_u64(2136);
    let mut outcomes = std::collections::HashSet::new();
    for _ in 0..20_000 {
        let mut message = template.clone();
        for _ in 0..rng.random_range(1..4) {
            let byte = [0, 1, 2, 0xc0, 0xff, rng.random()][rng.random_range(0..6)];
            message[rng.random_range(0..template.len())] = byte;
        }
        registry.draft = Draft::new(origin(), zone.clone());
        outcomes.insert(registry.run_message(&message));
    }
    assert!(outcomes.contains(&Ok(())) && outcomes.len() > 10, "too shallow: {outcomes:?}");
}

#[test]
fn refusals_keep_their_numbers_and_codes() {
    let all = (0..=255).filter_map(|n| Some((n, borsh::from_slice::<Refusal>(&[n]).ok()?)));
    let table: Vec<_> =
        all.map(|(n, refusal)| format!("{n}={refusal:?}:{}", refusal.rcode())).collect();
    assert_eq!(
        table.join(" "),
        "1=Malformed:FORMERR 2=TooLarge:REFUSED 3=WrongZone:NOTAUTH 4=OutsideZone:NOTZONE \
         5=EdnsVersion:FORMERR \
         10=Unsigned:REFUSED 11=Tsig:REFUSED 12=WrongAlgorithm:NOTAUTH 13=UnknownKey:NOTAUTH \
         14=BadSignature:NOTAUTH 17=BeforeKey:NOTAUTH \
         20=NameNotInUse:NXDOMAIN 21=NameInUse:YXDOMAIN 22=RrsetMissing:NXRRSET \
         23=RrsetExists:YXRRSET 24=RrsetDiffers:NXRRSET 25=SerialChanged:NXRRSET 26=StatusDiffers:NXRRSET \
         30=ForbiddenType:REFUSED 31=NotOwner:REFUSED 32=RegistryName:REFUSED \
         33=CoversNameServer:REFUSED 34=Nested:REFUSED 35=AboveOtherNames:REFUSED \
         36=WithoutNs:REFUSED 40=NotHostName:REFUSED 41=TtlTooLong:REFUSED 42=BadDs:REFUSED \
         43=TooManyNs:REFUSED 44=TooManyDs:REFUSED 45=TooMuchGlue:REFUSED \
         46=TooManyNames:REFUSED 47=NameLikeHash:REFUSED 48=NameTooLong:REFUSED \
         49=Unprovable:REFUSED 51=Frozen:REFUSED 52=OverQuota:REFUSED 53=TooMuchRewriting:REFUSED \
        54=Braked:REFUSED 55=TooManyRedirections:REFUSED 56=OutOfTurn:REFUSED \
        60=Locked:REFUSED 61=Reserved:REFUSED 62=HeldByOthers:REFUSED \
        63=DsOnly:REFUSED 64=NotBackend:REFUSED 65=NoSuchRegistrar:REFUSED 66=NoSuchDelegation:REFUSED"
    );
}
