//! Import: what it builds, what it refuses, and that no input makes it panic.

use domain::base::Rtype;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use septet_zone::{Draft, Node, Owner, Place};

use crate::zones::{APEX, VARIED, Variant, import, name, origin};

fn root(records: &str) -> [u8; 32] {
    import(format!("{APEX}{records}")).unwrap().trie.root()
}

fn error(text: &str) -> String {
    import(text).err().unwrap_or_else(|| panic!("accepted: {text}")).to_string()
}

#[test]
fn leaves_form_a_tree_and_a_chain() {
    let text =
        format!("{APEX}x.co.deep NS ns.x.co.deep\nns.x.co.deep A 192.0.2.1\ny.co.deep NS n.\n");
    let owner_of = |cut: &_| Owner(if *cut == name("x.co.deep.quill.") { 2 } else { 1 });
    let zone = septet_zone::import(&name("QUILL."), "z", text.as_bytes(), owner_of).unwrap();
    assert_eq!((zone.serial, zone.delegations), (1, 2));

    let nodes: Vec<Node> = zone.trie.iter().map(|(_, value)| Node::decode(value)).collect();
    for (node, next) in nodes.iter().zip(nodes.iter().cycle().skip(1)) {
        assert_eq!(node.next, next.key());
    }
    let describe = |node: &Node| {
        let types: Vec<_> = node.rrsets.iter().map(|rrset| rrset.rtype.to_string()).collect();
        let (owner, glue) = (node.owner.0, node.glue.len());
        format!(
            "{} owner={owner} below={} glue={glue} {}",
            node.name,
            node.children,
            types.join(",")
        )
    };
    let mut leaves: Vec<String> = nodes.iter().map(describe).collect();
    leaves.sort();
    let expected = [
        "_seal.quill owner=0 below=0 glue=0 ",
        "a.nic.quill owner=0 below=0 glue=0 A",
        "co.deep.quill owner=0 below=2 glue=0 ",
        "deep.quill owner=0 below=1 glue=0 ",
        "nic.quill owner=0 below=1 glue=0 ",
        "quill owner=0 below=3 glue=0 NS,SOA,NSEC3PARAM",
        "x.co.deep.quill owner=2 below=0 glue=1 NS",
        "y.co.deep.quill owner=1 below=0 glue=0 NS",
    ];
    assert_eq!(leaves, expected);
}

#[test]
fn the_origin_may_be_the_root() {
    let text = format!("{APEX}quill. NS a.nic.quill.\na.nic.quill. A 192.0.2.1");
    let zone = septet_zone::import(&name("."), "z", text.as_bytes(), |_| Owner(1)).unwrap();
    let place = Draft::new(name("."), zone.trie).find(&name("a.nic.quill."));
    assert!(matches!(place, Place::Delegation { cut, .. } if cut == origin()));
}

#[test]
fn the_order_of_records_does_not_matter() {
    let variant = Variant { server: 1, ds_ttl: Some(60), has_glue: true };
    let text: String = (0..500).map(|i| variant.text(&format!("n{i}.s{}.quill.", i % 7))).collect();
    let mut lines: Vec<&str> = APEX.lines().chain(text.lines()).collect();
    lines.shuffle(&mut StdRng::seed_from_u64(1));
    assert_eq!(import(lines.join("\r\n")).unwrap().trie.root(), root(&text));
}

#[test]
fn spellings_of_one_rrset_give_one_root() {
    let expected = root("x.quill. 90 IN NS a.quill.\nx.quill. 90 IN NS b.quill.\n");
    for spelling in [
        "X 1m30s in ns B\n ns A.QUILL.",
        "$ttl 90\n\\120 NS \\a\nx NS ( ; comment\n\n b )",
        "$ORIGIN x\n@ IN 90 NS a.quill.\n$ORIGIN .\nx.quill NS b.quill",
        "x 90 CLASS1 TYPE2 \\# 9 0141 057175696c6c00\nx NS b",
        "x 500 NS a\nx 90 NS b\nx 700 NS b\nx 91 NS a",
        "x 90 NS a\nx NS b\n@ 3600 SOA a.nic hostmaster 1 30m 15m 1w 900",
        "x 90 NS a\nx NS b\nx NSEC y NS\n@ CDS 0 0 0 00\n@ TYPE65534 \\# 0\n_seal TXT old",
    ] {
        assert_eq!(root(spelling), expected, "{spelling}");
    }
    assert_ne!(root("x 91 NS a\nx NS b"), expected);
}

#[test]
fn a_file_without_ttls_takes_the_minimum_of_its_soa() {
    let zone = import("@ SOA a b 1 2 3 4 77\n NS a.example.").unwrap().trie;
    let Place::Registry(records) = Draft::new(origin(), zone).find(&origin()) else { panic!() };
    assert!(records.iter().any(|record| (record.rtype, record.ttl) == (Rtype::NS, 77)));
}

#[test]
fn a_bad_entry_is_reported_with_its_line_and_reason() {
    let long_name = vec!["x".repeat(62); 4].join(".");
    let strings = |count| format!("\"{}\" ", "x".repeat(250)).repeat(count);
    for (entry, reason) in [
        ("*.x A 192.0.2.1", "wildcards"),
        ("a.*.x A 192.0.2.1", "wildcards"),
        ("x CNAME y", "CNAME records are not supported"),
        ("x DNAME y", "DNAME records are not supported"),
        ("x TYPE255 \\# 0", "not supported"),
        ("x KX \\# 3 000100", "not supported"),
        ("x TYPE23 \\# 3 014100", "not supported"),
        (&format!("{}ab NS a", "a.".repeat(122)), "at most 253 octets"),
        ("$INCLUDE /etc/passwd", "$INCLUDE is not supported"),
        ("$WHAT", "not a directive"),
        ("x CH TXT a", "class CH"),
        ("x.example. A 192.0.2.1", "x.example. is outside the zone quill."),
        ("@ SOA a b 2 1 1 1 1", "differs from the one on line 1"),
        ("x SOA a b 2 1 1 1 1", "below the apex"),
        ("@ DS 1 1 9 00", "parent zone"),
        ("x DS 1 1 9 00", "no NS"),
        ("cut DS 1 15 2 00", "wrong length"),
        ("cut DS 1 15 2 0g", "bad DS record"),
        ("cut TXT a", "hidden by the delegation of cut.quill."),
        ("x.y.cut NS a", "hidden by the delegation of cut.quill."),
        ("x DNSKEY 257 3 15 AAAA", "DNSKEY records are not supported"),
        ("x NSEC3PARAM 1 0 0 -", "NSEC3PARAM records are not supported"),
        ("x HTTPS 1 . key1=h2", "cut short"),
        ("x SVCB 1 . key3=443", "`port` needs one number"),
        ("_seal NS a", "reserved"),
        ("x._seal TXT a", "reserved"),
        ("x A 192.0.2.256", "bad A record"),
        ("x A 192.0.2.1 more", "`more` is one field too many"),
        ("x A", "missing"),
        ("x WHAT 1", "`WHAT` is not a record type"),
        ("x LOC 52 0 0 N 4 0 0 E 0m", "generic form"),
        ("x A \\# 5 0102030405", "not a valid A record"),
        ("x MX \\# 4 0000c000", "not a valid MX record"),
        ("x TXT \\# 0", "not a valid TXT record"),
        ("x 2147483648 A 192.0.2.1", "not a time"),
        ("x 1y A 192.0.2.1", "not a time"),
        ("a..b A 192.0.2.1", "empty label"),
        ("x NS a..b.", "empty label"),
        ("x\\256 A 192.0.2.1", "escape"),
        ("café NS a", "xn--"),
        ("x TXT \"open", "does not end"),
        ("x TXT a\\", "backslash"),
        ("x TXT ( a", "never closed"),
        ("x TXT a )", "no opening"),
        (&format!("{} NS a", "x".repeat(64)), "more than 63"),
        (&format!("{long_name} NS a"), "more than 255"),
        (&format!("x TXT {}", "x".repeat(256)), "more than 255"),
        (&format!("x TXT {}", strings(50)), "this record is larger"),
        (&format!("x TXT {}", strings(300)), "this entry is larger"),
        (&(0..6).map(|i| format!("x TXT {i} {}\n", strings(45))).collect::<String>(), "this name"),
    ] {
        let error = error(&format!("{APEX}cut NS (\n a ) ; lines 4 and 5\n\n{entry}\nlast NS a\n"));
        assert!(error.starts_with("quill.zone:7: ") && error.contains(reason), "{entry}: {error}");
    }
}

#[test]
fn a_zone_needs_an_apex() {
    assert!(error("").contains(":1: the file has no SOA"));
    assert!(error("\n@ 1 SOA a b 1 1 1 1 1").contains(":2: the apex has no NS"));
    assert!(error(&APEX.replace('\n', "\r")).contains(":1: the lines end in carriage returns"));
    assert!(error(" 1 NS a").contains(":1: the first record is indented"));
    assert!(error("@ NS a").contains(":1: the record has no TTL"));
    let origin = name(&vec!["x".repeat(55); 4].join("."));
    let too_long = septet_zone::import(&origin, "z", APEX.as_bytes(), |_| Owner(1));
    assert!(too_long.err().unwrap().to_string().contains("the origin is larger"));
}

#[test]
fn of_many_inconsistencies_the_first_is_reported() {
    let orphans: String = (0..1000).map(|i| format!("n{i} DS 1 1 9 00\n")).collect();
    assert!(error(&format!("{APEX}{orphans}")).starts_with("quill.zone:4: "));
}

/// Imports `count` made-up files, of which some must pass and some fail.
fn survives(count: usize, mut make: impl FnMut(&mut StdRng) -> Vec<u8>) {
    let mut rng = StdRng::seed_from_u64(2);
    let accepted = (0..count).filter(|_| import(make(&mut rng)).is_ok()).count();
    assert!(0 < accepted && accepted < count, "{accepted} of {count} were accepted");
}

#[test]
fn damaged_files_do_not_panic() {
    survives(10_000, |rng| {
        let mut text = VARIED.as_bytes().to_vec();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..text.len() - 4);
            let byte = *b"\\\"().;@$#=,* \n09fg\0\xff".choose(rng).unwrap();
            text.splice(at..at + rng.random_range(0..4), [byte]);
        }
        text
    });
}

#[test]
fn random_data_of_any_type_does_not_panic() {
    let words = "0 1 2 3 255 65536 . @ x \"\" ab == AA== \\000 é - 192.0.2.1 ::1 issue alpn alpn= \
        alpn=, alpn=\\\\ port=x mandatory=port mandatory= key65535=\"\" ech=A ipv6hint=: key dohpath";
    let words: Vec<&str> = words.split(' ').collect();
    survives(60_000, |rng| {
        let rtype = match rng.random_range(0..80) {
            70..79 => 64,
            79 => 257,
            other => other,
        };
        let len = rng.random_range(0..12);
        let data: String = match rng.random_range(0..3) {
            0 => {
                let bytes = (0..len).map(|_| *["00", "00", "01", "02", "c0"].choose(rng).unwrap());
                format!("\\# {len} {}", bytes.collect::<String>())
            }
            kind => {
                let words = (0..len / 2).map(|_| format!(" {}", words.choose(rng).unwrap()));
                format!("{} {}", ["1 .", ""][kind - 1], words.collect::<String>())
            }
        };
        format!("{APEX}x TYPE{rtype} {data}").into_bytes()
    });
}

#[test]
fn a_file_gives_the_same_zone_or_fault_wherever_it_is_cut_into_pieces() {
    use crate::zones::{Pieces, origin, summary};
    use septet_zone::import::{OnUnusable, import_with, spill::Scratch};

    let tricky = "@ SOA a. b. (\n1 2\n3 4 5 )\n NS a.\nx 7 NS a.\ny NS b.\n; note\n NS c.\nt TXT (\n$TTL 9\n)\n\
        $ORIGIN co.quill.\nz NS ns\nu NS (\nv.example. )\n$TTL 8\n NS w\n$ORIGIN z\nns A 192.0.2.1\n$ORIGIN quill.\n";
    let many = String::from_iter((0..300).map(|it| format!("d{}.quill. NS ns{it}.x.\n", it % 70)));
    let sound = tricky.replace("$TTL 9", "text");
    let endings = ["", &many, "a NS (\nb.\n", "a NS b..\nc NS\n", "a NS b"];
    for text in endings.map(|it| format!("{sound}{it}")).into_iter().chain([tricky.into()]) {
        let import = |scratch: &dyn Scratch| {
            let owner_of = |_: &_| Owner(1);
            summary(&import_with(
                &origin(),
                "z",
                text.as_bytes(),
                owner_of,
                OnUnusable::Stop,
                scratch,
            ))
        };
        let whole = import(&Pieces(1 << 20));
        assert_eq!(whole.starts_with("(Trie"), !text.contains("a NS (") && !text.contains(".."));
        (1..60).for_each(|bytes| assert_eq!(import(&Pieces(bytes)), whole, "{bytes}: {text}"));
    }
}
