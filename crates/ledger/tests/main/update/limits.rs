//! Each limit, from both sides.

use super::*;
use Refusal::*;
use domain::base::Rtype;
use septet_ledger::update::limits::*;

#[test]
fn counts() {
    let ds = format!("add pen.co.quill DS # 15 2 {}", "ab".repeat(32));
    for (line, limit, refusal) in [
        ("add new.quill NS ns#.net", MAX_NS, TooManyNs),
        (&ds, MAX_DS, TooManyDs),
        ("add ns#.pen.co.quill AAAA ::1", MAX_GLUE, TooMuchGlue),
        ("add d#.quill NS x.net", MAX_NAMES, TooManyNames),
        ("add a.b.c.d#.quill NS x.net", MAX_NAMES / 4, TooManyNames),
        ("nxdomain x.quill", MAX_RECORDS, TooLarge),
    ] {
        let mut registry = Registry::new();
        assert_eq!(registry.run(&numbered(limit + 1, line)), Err(refusal), "{line}");
        assert_eq!(registry.run(&numbered(limit, line)), Ok(()), "{line}");
    }
}

#[test]
fn size() {
    let padded = |bytes| message(&[], &[], &[(".", 41, 1232, 0, &vec![0; bytes])]);
    let room = MAX_MESSAGE_BYTES - signed(&padded(0)).len();
    assert_eq!(Registry::new().run_message(&padded(room)), Ok(()));
    assert_eq!(Registry::new().run_message(&padded(room + 1)), Err(TooLarge));
}

#[test]
fn labels() {
    // Each is 100 labels, the zone's, the root, and a pointer or two.
    let deep = format!("nxdomain {}quill", "a.".repeat(100));
    assert_eq!(Registry::new().run(&numbered(MAX_LABELS / 104, &deep)), Ok(()));
    assert_eq!(Registry::new().run(&numbered(MAX_LABELS / 101, &deep)), Err(TooLarge));

    // A chain of 200 pointers lies in one record's data, and 100 owners lead into it.
    let chain =
        (0..200_u16).flat_map(|k| (0xc000 | if k == 0 { 12 } else { 32 + 2 * k }).to_be_bytes());
    let mut chained = message(&[(".", 10, 1, 0, &Vec::from_iter(chain))], &[], &[]);
    chained[7] = 101;
    let owner = (0xc000 | (34 + 2 * 199_u16)).to_be_bytes();
    chained.extend([&owner[..], b"\0\xff\0\xff\0\0\0\0\0\0"].concat().repeat(100));
    assert_eq!(Registry::new().run_message(&chained), Err(TooLarge));
}

#[test]
fn the_deepest_name_fits() {
    let mut registry = Registry::new();
    let cut = format!("{}quill", "a.".repeat(123));
    assert_eq!(name(&cut).len(), septet_zone::names::MAX_OWNER_BYTES);
    assert_eq!(registry.run(&format!("add a{cut} NS x.net")), Err(NameTooLong));
    assert_eq!(
        registry.run(&format!("add {cut} NS x.net|add a.{cut} A 1.2.3.4")),
        Err(NameTooLong)
    );
    registry.run(&format!("add {cut} NS x.net")).unwrap();
    registry.run(&format!("del {cut}")).unwrap();
    assert!(registry.is_absent("a.quill"));
}

#[test]
fn no_registrar_creates_a_name_at_or_below_one_that_looks_like_an_nsec3_hash() {
    let label = septet_zone::nsec3::label(&septet_zone::nsec3::hash(name("ink.quill").as_slice()));
    let hash = str::from_utf8(&label[1..]).unwrap();
    for (cut, outcome) in [
        (hash.to_owned(), Err(NameLikeHash)),
        (hash.to_uppercase(), Err(NameLikeHash)),
        (format!("below.{hash}"), Err(NameLikeHash)),
        // The hash of a name that nobody has registered yet.
        ("v".repeat(32), Err(NameLikeHash)),
        (format!("{hash}.co"), Ok(())),
        (format!("{hash}0"), Ok(())),
        (format!("w{}", &hash[1..]), Ok(())),
    ] {
        assert_eq!(Registry::new().run(&format!("add {cut}.quill NS x.net")), outcome, "{cut}");
    }
}

#[test]
fn values() {
    let ds = |fields, bytes| format!("add ink.quill DS 1 {fields} {}", "ab".repeat(bytes));
    for (lines, outcome) in [
        ("add xn--bcher-kva.quill NS 1.net|add 0.quill 0 NS quill", Ok(())),
        ("add _tcp.quill NS x.net", Err(NotHostName)),
        ("add *.quill NS x.net", Err(NotHostName)),
        ("add a.-b.quill NS x.net", Err(NotHostName)),
        ("add a-.quill NS x.net", Err(NotHostName)),
        (r"add a\.b.quill NS x.net", Err(NotHostName)),
        (r"add \200.quill NS x.net", Err(NotHostName)),
        ("add *.ink.quill A 192.0.2.1", Err(NotHostName)),
        ("add ink.quill NS .", Err(NotHostName)),
        ("add ink.quill NS ns.a_b", Err(NotHostName)),
        (&format!("add ink.quill {MAX_TTL_S} NS x.net"), Ok(())),
        (&format!("add ink.quill {} NS x.net", MAX_TTL_S + 1), Err(TtlTooLong)),
        (&ds("13 2", 32), Ok(())),
        (&ds("13 4", 48), Ok(())),
        (&ds("13 2", 20), Err(BadDs)),
        (&ds("13 99", 32), Err(BadDs)),
        (&ds("0 2", 32), Err(BadDs)),
    ] {
        assert_eq!(Registry::new().run(lines), outcome, "{lines}");
    }
}

#[test]
fn an_import_beyond_the_limits_can_shrink_but_not_grow() {
    let big = numbered(MAX_NS + 2, "big 9999999 NS ns#.net.").replace('|', "\n");
    let mut registry = Registry::with(&format!("{big}\n_odd NS a_b.net.\n_odd NS x.net.\n"));
    assert_eq!(registry.run("add big.quill NS more.net"), Err(TooManyNs));
    registry.run("del big.quill NS ns0.net").unwrap();
    registry.run("add ns.big.quill A 192.0.2.1").unwrap();
    assert_eq!(registry.run("del big.quill NS ns1.net|add big.quill NS y.net"), Err(TooManyNs));

    assert_eq!(registry.run("add _odd.quill NS y.net"), Err(NotHostName));
    registry.run("del _odd.quill NS x.net").unwrap();
    registry.run("del _odd.quill|del big.quill|del ns.big.quill").unwrap();
    assert!(registry.is_absent("_odd.quill") && registry.is_absent("big.quill"));
}

#[test]
fn an_import_beyond_the_limits_cannot_grow_too_large_for_a_proof() {
    let ds = numbered(316, &format!("big DS # 15 4 {}", "ab".repeat(48))).replace('|', "\n");
    let mut registry = Registry::with(&format!("big NS x.net.\n{ds}\n"));
    registry.run("add big.quill NS y.net").unwrap();
    assert_eq!(registry.run("add ns.big.quill AAAA ::1"), Err(Unprovable));
}

#[test]
fn a_delegation_with_the_most_glue_for_others_can_be_changed() {
    let glue = numbered(3_640, "ns#.big A 192.0.2.1").replace('|', "\n");
    let mut registry = Registry::with(&format!("big NS x.net.\n{glue}\n"));
    registry.run("add big.quill NS ns999.big.quill").unwrap();
    registry.run("delete ns7.big.quill A").unwrap();
}

#[test]
fn the_largest_delegation_within_the_counts_is_not_too_large_for_a_proof() {
    let (name, host, ds, address) = ([0; 253], [0; 255], [0; 52], [0; 16]);
    let kinds = [
        (MAX_NS, Rtype::NS, &host[..]),
        (MAX_DS, Rtype::DS, &ds),
        (MAX_GLUE, Rtype::AAAA, &address),
    ];
    let records = kinds.map(|(count, rtype, data)| vec![(&name[..], rtype, data); count]).concat();
    assert_eq!(septet_zone::proof::check_size(true, records.into_iter()), Ok(()));
}
