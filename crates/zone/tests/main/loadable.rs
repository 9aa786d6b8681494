//! Whatever the import takes, BIND, Knot and NSD load.

use std::collections::BTreeSet;

use domain::base::Rtype;
use septet_zone::import::{record, record_data, typed_record};

use crate::export::{export, run, signer};
use crate::zones::{APEX, import, name, origin};

/// Lines of a type, sound data in hex, and the same data in the type's own notation.
const SAMPLES: &str = include_str!("samples.txt");

const LOADERS: [&str; 3] = [
    "named-checkzone -i none -k ignore quill.",
    "kzonecheck --dnssec off -o quill.",
    "nsd-checkzone quill.",
];

fn samples() -> impl Iterator<Item = (Rtype, Vec<u8>, &'static str)> {
    SAMPLES.lines().map(|line| {
        let [rtype, wire, text] = Vec::from_iter(line.splitn(3, ' '))[..] else { panic!("{line}") };
        (rtype.parse().unwrap(), hex::decode(wire).unwrap(), text)
    })
}

fn generic(wire: &[u8]) -> String {
    format!("\\# {} {}", wire.len(), hex::encode(wire))
}

fn is_taken(rtype: Rtype, data: &str) -> bool {
    typed_record(&origin(), &name("x.quill."), 60, rtype, data).is_ok()
}

/// Every way to cut `sound` short, to drop a byte, or to put in or substitute one of `bytes`.
fn damaged(sound: &[u8], bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    for at in 0..=sound.len() {
        let (before, after) = sound.split_at(at);
        let later = after.get(1..).unwrap_or_default();
        all.extend([before.to_vec(), [before, later].concat()]);
        for byte in bytes {
            all.extend([after, later].map(|rest| [before, &[*byte], rest].concat()));
        }
    }
    all
}

#[test]
fn sound_data_of_every_type_is_taken() {
    for (rtype, wire, text) in samples() {
        assert!(is_taken(rtype, &generic(&wire)), "{rtype} {text}");
        match record_data(rtype, text) {
            Ok(ours) => assert_eq!(ours, wire, "{rtype} {text}"),
            Err(why) => assert!(why.to_string().contains("generic form"), "{rtype} {text}: {why}"),
        }
    }
}

#[test]
fn other_servers_load_all_damaged_data_that_is_taken() {
    let mut records = BTreeSet::new();
    for (rtype, wire, text) in samples() {
        let wires = damaged(&wire, b"\x00\x01\x02\x03\x04\x05\x06\x07\x21\x40\x80\xc0\xfd\xfe\xff");
        records.extend(wires.iter().map(|wire| (rtype, generic(wire))));
        let texts = damaged(text.as_bytes(), b" 019a\\\"!,-=%()[]{}|*^");
        records.extend(texts.into_iter().map(|text| (rtype, String::from_utf8(text).unwrap())));
    }
    for rtype in (0..300).chain(32_767..32_771).chain(65_530..=65_535).map(Rtype::from_int) {
        let wires = (0..20).flat_map(|len| [0, 1, 0xff].map(|byte| vec![byte; len]));
        records.extend(wires.map(|wire| (rtype, generic(&wire))));
    }
    let tried = records.len();
    records.retain(|(rtype, data)| is_taken(*rtype, data));
    assert!((tried / 4..tried * 3 / 4).contains(&records.len()), "{} of {tried}", records.len());

    let mut text = APEX.to_owned();
    for (i, (rtype, data)) in records.iter().enumerate() {
        text += &format!("n{i} {rtype} {data}\n");
        if *rtype == Rtype::DS {
            text += &format!("n{i} NS ns.example.\n");
        }
    }
    let exported = export(&origin(), &signer().sign_zone(&origin(), &text));
    for verdict in LOADERS.map(|loader| run(loader, &exported)) {
        // Knot's checker also remarks on two things that its server loads.
        let remarks = ["invalid algorithm in DS", "missing glue record", "Error summary:"];
        let is_remark = |line: &str| line.is_empty() || remarks.iter().any(|it| line.contains(it));
        let said = String::from_utf8_lossy(&verdict.stdout);
        assert!(
            verdict.status.success() || !said.is_empty() && said.lines().all(is_remark),
            "{verdict:?}"
        );
    }
}

#[test]
fn what_bind_refuses_is_refused_with_its_line() {
    for (entry, reason) in [
        (&format!("x SSHFP 4 2 {:040}", 0)[..], "wrong length"),
        ("x TLSA 3 1 1", "last field is empty"),
        ("x NAPTR 1 1 u E2U+sip !^.*$!sip:a@example.net .", "substitution"),
        ("x HTTPS 1 . no-default-alpn", "needs `alpn`"),
        ("x OPENPGPKEY", "last field is empty"),
        ("x LOC \\# 1 00", "cut short"),
        ("@ NS a.nic.quill", "a.nic.quill.quill. is inside the zone and has no address"),
        ("@ NS nic", "no address"),
        ("@ NS @", "no address"),
        ("@ NS b.nic\nb.nic TXT a", "no address"),
    ] {
        let text = format!("{APEX}{entry}\n");
        assert!(!run(LOADERS[0], &text).status.success(), "{entry}");
        let error = import(&text).err().expect(entry).to_string();
        assert!(error.starts_with("quill.zone:4: ") && error.contains(reason), "{error}");
    }
}

/// `named` has these limits by default, and `named-checkzone` does not.
#[test]
fn a_name_has_no_more_records_than_bind_keeps() {
    let addresses = |count| String::from_iter((0..count).map(|i| format!("x A 192.0.2.{i}\n")));
    let glue = |count| format!("x NS x\n{}", addresses(count));
    let types = |count| String::from_iter((0..count).map(|i| format!("x TYPE{} \\# 0\n", 999 + i)));
    for (most, too_many) in
        [(addresses(100), addresses(101)), (glue(100), glue(101)), (types(47), types(48))]
    {
        assert!(import(format!("{APEX}{most}{most}")).is_ok());
        let error = import(format!("{APEX}{too_many}")).err().unwrap().to_string();
        assert!(error.contains("BIND would not load"), "{error}");
    }
}

#[test]
fn people_may_write_mnemonics_and_execution_reads_as_it_always_has() {
    let ds = |algorithms| format!("1 {algorithms} {:064}", 0);
    let root = |data: &str| import(format!("{APEX}x NS a.\nx DS {data}")).unwrap().trie.root();
    let executed = |rtype, data: &str| record(&origin(), &name("x.quill."), 60, rtype, data);
    for (words, numbers) in [("ECDSAP256SHA256 2", "13 2"), ("rsasha1-nsec3-sha1 SHA-256", "7 2")] {
        let (words, numbers) = (ds(words), ds(numbers));
        assert_eq!(root(&words), root(&numbers));
        assert_eq!(
            record_data(Rtype::DS, &words).unwrap(),
            executed(Rtype::DS, &numbers).unwrap().rdata
        );
        assert!(is_taken(Rtype::DS, &words) && executed(Rtype::DS, &words).is_err());
    }
    for data in ["1 . key99=x", "1 . key3=53"] {
        assert!(is_taken(Rtype::SVCB, data) && executed(Rtype::SVCB, data).is_err());
    }
    assert!(executed(Rtype::TLSA, "3 1 1").is_ok());
}

/// Knot loads this, and can then never write its zone file.
#[test]
fn an_ipseckey_has_no_key_without_an_algorithm() {
    assert!(is_taken(Rtype::IPSECKEY, "\\# 6 0a0002010203"));
    assert!(!is_taken(Rtype::IPSECKEY, "\\# 6 0a0000010203"));
}
