//! What a registrar may touch.

use super::*;
use Refusal::*;

#[test]
fn a_delegation_is_its_creators_until_all_of_it_is_gone() {
    let mut registry = Registry::new();
    registry.run_as(2, "add new.quill NS ns.new.quill|add ns.new.quill A 192.0.2.1").unwrap();
    for lines in [
        "add new.quill NS x.net",
        "add ns2.new.quill A 192.0.2.2",
        "add sub.new.quill NS x.net",
        "del ns.new.quill",
        "del new.quill|del ns.new.quill|add new.quill NS x.net",
    ] {
        assert_eq!(registry.run(lines), Err(NotOwner), "{lines}");
    }
    registry.run_as(2, "del new.quill NS|del ns.new.quill A").unwrap();
    registry.run("add new.quill NS x.net").unwrap();
    assert_eq!(registry.run_as(2, "del new.quill"), Err(NotOwner));
}

#[test]
fn several_delegations_change_together_or_not_at_all() {
    let mut registry = Registry::new();
    let lines = "add a.quill NS x.net|del pen.co.quill|add z.quill NS x.net";
    assert_eq!(registry.run(&format!("{lines}|add zz.quill NS _x.net")), Err(NotHostName));
    assert!(registry.is_absent("a.quill") && !registry.is_absent("pen.co.quill"));
    registry.run(lines).unwrap();
    assert!(registry.is_absent("co.quill"));
    registry.expect("a.quill", "a.quill 3600 NS x.net");
    registry.expect("z.quill", "z.quill 3600 NS x.net");
}

#[test]
fn what_is_out_of_bounds() {
    let ds = format!("DS 1 15 1 {}", "01".repeat(20));
    let mut registry = Registry::new();
    for (lines, refusal) in [
        ("add ink.quill TXT hello", ForbiddenType),
        ("del ink.quill RRSIG", ForbiddenType),
        ("add quill NS x.net", RegistryName),
        ("del quill", RegistryName),
        ("add _seal.quill NS x.net", RegistryName),
        ("add x._seal.quill NS x.net", RegistryName),
        ("add a.nic.quill A 192.0.2.66", RegistryName),
        ("del www.quill A", RegistryName),
        ("add x.y.www.quill NS x.net", RegistryName),
        ("add x.under.www.quill NS x.net", RegistryName),
        ("add nic.quill NS x.net", AboveOtherNames),
        ("add co.quill NS x.net", AboveOtherNames),
        ("del pen.co.quill|add co.quill NS x.net", AboveOtherNames),
        ("add sub.ink.quill NS x.net", Nested),
        (&format!("add sub.ink.quill {ds}"), Nested),
        ("add b.a.quill NS x.net|add a.quill NS x.net", Nested),
        ("add lone.quill A 192.0.2.1", WithoutNs),
        ("add co.quill A 192.0.2.1", WithoutNs),
        ("add b.a.quill NS x.net|add a.quill A 192.0.2.1", WithoutNs),
        (&format!("add lone.quill {ds}"), WithoutNs),
        ("del ink.quill NS|del ns1.ink.quill", WithoutNs),
        ("del ink.quill NS|del ink.quill DS", WithoutNs),
    ] {
        assert_eq!(registry.run(lines), Err(refusal), "{lines}");
    }
    registry.run_as(2, "add nib.co.quill NS x.net|add a.b.c.d.quill NS x.net").unwrap();
}

#[test]
fn the_zones_name_servers_cannot_be_captured() {
    let mut registry = Registry::new();
    for lines in [
        "add unbuilt.quill NS x.net",
        "add c.unbuilt.quill NS x.net",
        // Registrar 1 owns this delegation, by the import.
        "add b.hosted.quill A 192.0.2.66",
        "add hosted.quill NS x.net",
        "del hosted.quill|del b.hosted.quill",
    ] {
        assert_eq!(registry.run(lines), Err(CoversNameServer), "{lines}");
    }
    registry.run("add d.unbuilt.quill NS x.net").unwrap();
}
