//! Prerequisites, the prescan and the four kinds of change.

use super::*;

const INK_DS: &str = "ink.quill DS 1 15 1 0101010101010101010101010101010101010101";

#[test]
fn prerequisites() {
    use Refusal::*;
    let both_ns = "yxrrset ink.quill NS NS.example.net|yxrrset INK.quill NS ns1.ink.quill";
    let soa = "yxrrset quill SOA a.nic.quill hostmaster.nic.quill";
    for (lines, outcome) in [
        ("yxdomain ink.quill", Ok(())),
        ("yxdomain ns1.ink.quill", Ok(())),
        ("yxdomain quill|yxdomain deep.under.www.quill", Ok(())),
        ("yxdomain ns2.ink.quill", Err(NameNotInUse)),
        ("yxdomain x.www.quill", Err(NameNotInUse)),
        ("yxdomain co.quill", Err(NameNotInUse)),
        ("nxdomain co.quill|nxdomain x.y.quill", Ok(())),
        ("nxdomain ink.quill", Err(NameInUse)),
        ("nxdomain _seal.quill", Err(NameInUse)),
        ("nxrrset _SEAL.quill TXT", Err(RrsetExists)),
        ("yxdomain _seal.quill|yxrrset _seal.quill TXT|nxrrset _seal.quill NS", Ok(())),
        ("nxdomain x._seal.quill|nxdomain _seal.ink.quill", Ok(())),
        ("yxrrset ink.quill DS", Ok(())),
        ("yxrrset pen.co.quill DS", Err(RrsetMissing)),
        ("yxrrset ink.quill A", Err(RrsetMissing)),
        ("nxrrset pen.co.quill DS", Ok(())),
        ("nxrrset ink.quill NS", Err(RrsetExists)),
        (both_ns, Ok(())),
        (&format!("{both_ns}|{both_ns}"), Ok(())),
        (&format!("{both_ns}|yxrrset ink.quill NS third.net"), Err(RrsetDiffers)),
        ("yxrrset ink.quill NS ns1.ink.quill", Err(RrsetDiffers)),
        ("yxrrset none.quill NS ns.net", Err(RrsetMissing)),
        (&format!("{soa} 7 3600 600 86400 300"), Ok(())),
        (&format!("{soa} 8 3600 600 86400 300"), Err(RrsetDiffers)),
        ("nxdomain ink.example", Err(OutsideZone)),
        // Values are compared last, and all prerequisites come before the changes.
        ("yxrrset ink.quill NS x.net|nxdomain ink.quill", Err(NameInUse)),
        ("yxdomain new.quill|add x.example NS ns.net", Err(NameNotInUse)),
    ] {
        let mut registry = Registry::new();
        assert_eq!(
            registry.run_as(2, &format!("{lines}|add new.quill NS ns.net")),
            outcome,
            "{lines}"
        );
        assert_eq!(registry.is_absent("new.quill"), outcome.is_err());
    }
}

#[test]
fn malformed_records() {
    let (ns, a, any, axfr, class_in, none, chaos) = (2, 1, 255, 252, 1, 254, 3);
    let mut registry = Registry::new();
    for prerequisite in [
        ("ink.quill", ns, any, 1, &b""[..]),
        ("ink.quill", ns, any, 0, b"\0"),
        ("ink.quill", ns, none, 0, b"\0"),
        ("ink.quill", ns, class_in, 1, b"\0"),
        ("ink.quill", ns, chaos, 0, b""),
    ] {
        let outcome = registry.run_message(&message(&[prerequisite], &[], &[]));
        assert_eq!(outcome, Err(Refusal::Malformed), "{prerequisite:?}");
    }
    for change in [
        ("ink.quill", any, class_in, 1, &b""[..]),
        ("ink.quill", axfr, class_in, 1, b""),
        ("ink.quill", ns, class_in, 1, b""),
        ("ink.quill", a, class_in, 1, b"12345"),
        ("ink.quill", ns, any, 1, b""),
        ("ink.quill", ns, any, 0, b"\0"),
        ("ink.quill", axfr, any, 0, b""),
        ("ink.quill", ns, none, 1, b"\0"),
        ("ink.quill", any, none, 0, b""),
        ("ink.quill", ns, chaos, 1, b"\0"),
    ] {
        // The prescan of every record comes before the permission of any.
        let forbidden = ("www.quill", any, any, 0, &b""[..]);
        let outcome = registry.run_message(&message(&[], &[forbidden, change], &[]));
        assert_eq!(outcome, Err(Refusal::Malformed), "{change:?}");
    }
    assert_eq!(registry.run("add xquill NS ns.net"), Err(Refusal::OutsideZone));
}

#[test]
fn changes_apply_in_order() {
    let mut registry = Registry::new();
    registry.run("add a.quill NS x.net|add A.quill NS Y.net|del a.quill NS X.net").unwrap();
    registry.expect("a.quill", "a.quill 3600 NS y.net");
    registry.run("del a.quill NS z.net|add a.quill NS z.net|add a.quill NS z.net").unwrap();
    registry.expect("a.quill", "a.quill 3600 NS y.net|a.quill 3600 NS z.net");
    registry.run("add a.quill NS v.net|del a.quill NS|add a.quill NS w.net").unwrap();
    registry.expect("a.quill", "a.quill 3600 NS w.net");
    registry.run("add a.quill A 192.0.2.9|del a.quill").unwrap();
    assert!(registry.is_absent("a.quill"));
}

#[test]
fn glue_may_come_before_its_ns() {
    let mut registry = Registry::new();
    let records = "ns.x.a.b.quill 1 AAAA ::1|a.b.quill 2 A 192.0.2.1|a.b.quill 3 NS ns.x.a.b.quill";
    registry.run(&format!("add {}", records.replace('|', "|add "))).unwrap();
    registry.expect("a.b.quill", records);
}

#[test]
fn deleting_the_cut_leaves_its_glue() {
    let mut registry = Registry::new();
    assert_eq!(registry.run("del ink.quill"), Err(Refusal::WithoutNs));
    registry.run("del ink.quill|add ink.quill NS x.net").unwrap();
    registry.expect("ink.quill", "ink.quill 3600 NS x.net|ns1.ink.quill 3600 A 192.0.2.1");
    registry.run("del ink.quill|del ns1.ink.quill").unwrap();
    assert!(registry.is_absent("ink.quill"));
}

#[test]
fn adding_sets_the_ttl_of_the_rrset() {
    let mut registry = Registry::new();
    registry.run("add pen.co.quill 60 NS x.net").unwrap();
    registry.expect("pen.co.quill", "pen.co.quill 60 NS x.net|pen.co.quill 60 NS ns.example.net");
    registry.run("add pen.co.quill 90 NS x.net").unwrap();
    registry.expect("pen.co.quill", "pen.co.quill 90 NS x.net|pen.co.quill 90 NS ns.example.net");
}

#[test]
fn only_the_net_change_is_signed() {
    let mut registry = Registry::new();
    let ns = "add ink.quill NS ns.example.net|add ink.quill NS ns1.ink.quill";
    for lines in [
        &format!("del ink.quill|add {INK_DS}|{ns}"),
        "del none.quill|del co.quill|del ink.quill AAAA|del ink.quill NS other.net",
        "add brief.quill NS x.net|del brief.quill",
    ] {
        registry.run(lines).unwrap();
        assert_eq!((registry.signatures, registry.draft.serial()), (0, 7), "{lines}");
    }
    registry.run(&format!("ttl 60|add {INK_DS}")).unwrap();
    assert_eq!((registry.signatures, registry.draft.serial()), (2, 8), "the DS and the SOA");
}
