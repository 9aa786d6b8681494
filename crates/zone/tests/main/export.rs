//! Exports, judged by the tools of BIND, ldns and Knot.

use std::collections::BTreeSet;
use std::process::{Command, Output};
use std::time::{SystemTime, UNIX_EPOCH};

use rand::SeedableRng;
use rand::rngs::StdRng;
use septet_zone::frame::{Frame, Version};
use septet_zone::testing::LocalSigner;
use septet_zone::{Draft, Name, Snapshot, Trie, Validity};

use crate::zones::{APEX, Model, VARIED, Variant, edit_at_random, import, name, origin};

pub fn signer() -> LocalSigner {
    let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as u32;
    LocalSigner::new(Validity { inception: now_s - 3600, expiration: now_s + 14 * 86_400 })
}

pub fn export(origin: &Name, zone: &Trie) -> String {
    let seal = signer().seal(origin, zone, 1);
    let mut text = Vec::new();
    let snapshot = Snapshot::new(origin.clone(), signer().key(), zone.clone(), seal);
    septet_zone::export(&snapshot, &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

/// Runs a command with a file that holds `zone` as its last argument.
pub fn run(command: &str, zone: &str) -> Output {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, zone).unwrap();
    let mut words = command.split(' ');
    let output = Command::new(words.next().unwrap()).args(words).arg(file.path()).output();
    output.unwrap_or_else(|error| panic!("cannot run `{command}`: {error}. Is it installed?"))
}

fn verdicts(origin: &str, zone: &str) -> [Output; 3] {
    [
        format!("dnssec-verify -z -o {origin}"),
        "ldns-verify-zone".into(),
        format!("kzonecheck --dnssec on -o {origin}"),
    ]
    .map(|command| run(&command, zone))
}

fn assert_verifies(origin: &str, zone: &str) {
    for verdict in verdicts(origin, zone) {
        assert!(verdict.status.success(), "{verdict:?}");
    }
}

#[test]
fn an_export_verifies_and_a_forged_one_does_not() {
    let text = export(&origin(), &signer().sign_zone(&origin(), VARIED));
    assert!(text.starts_with("quill.\t3600\tIN\tSOA\t"));
    assert_verifies("quill.", &text);
    for forged in [text.replace("12345 13 2", "12346 13 2"), text.replace("height=1", "height=2")] {
        assert!(verdicts("quill.", &forged).iter().all(|verdict| !verdict.status.success()));
    }
}

#[test]
fn every_file_of_an_export_names_its_version() {
    let zone = signer().sign_zone(&origin(), VARIED);
    let seal = signer().seal(&origin(), &zone, 812);
    let version = Version::new(&seal.claim, &signer().key());
    let snapshot = Snapshot::new(origin(), signer().key(), zone, seal);
    let mut files = [const { Vec::new() }; 3];
    septet_zone::export(&snapshot, &mut files[0]).unwrap();
    septet_zone::export_with_zonemd(&snapshot, &mut files[1], |_| {}).unwrap();
    septet_zone::export_owners(&snapshot, &[], &[], |_| "r1", &mut files[2]).unwrap();
    let read = |text: &str| {
        let mut frame = Frame::default();
        text.split_inclusive('\n').for_each(|line| frame.take_line(line.as_bytes()));
        frame.check().ok().map(|()| frame.version())
    };
    for text in files.map(|it| String::from_utf8(it).unwrap()) {
        let (line, other) =
            (format!("; septet version: {version}\n"), Version { height: 9, ..version });
        assert_eq!(read(&text), Some(Some(version)));
        assert_eq!(read(&text.replace('\n', "\r\n")), Some(Some(version)));
        assert_eq!(read(&text.replace(&line, "")), Some(None), "as release 0.1.0 wrote it");
        assert_eq!(read(&text.replace("version: cluster", "version: fluster")), None);
        assert_eq!(read(&format!("{text}; septet version: {other}\n")), None);
    }
}

#[test]
fn any_origin_verifies() {
    for origin in [".", "co.example.", "2.0.192.in-addr.arpa."] {
        let zone =
            signer().sign_zone(&name(origin), &format!("{APEX}x.y NS ns.x.y\nns.x.y A 192.0.2.1"));
        assert_verifies(origin, &export(&name(origin), &zone));
    }
}

#[test]
fn with_a_zonemd_it_is_in_canonical_order_and_ldns_accepts_its_digest() {
    let same_start =
        "abcdefghij NS a.\nabcdefgh NS a.\nx.abcdefghi NS a.\nzz\\000 TXT a\nzz TXT b\n";
    let many = String::from_iter(
        (0..600).map(|k| format!("{k:x} NS b.{k:x}\nb.{k:x} A 192.0.2.1\naa.{k:x} AAAA ::1\n")),
    );
    let text = format!("{APEX}{same_start}{many}");
    // ldns 1.8 hangs if the name with the lowest hash is glue, as it would be below the root.
    let without_glue = format!("{APEX}{same_start}");
    for (origin, text) in [(origin(), VARIED), (origin(), &text), (name("."), &without_glue)] {
        let (zone, mut out) = (signer().sign_zone(&origin, text), Vec::new());
        let seal = signer().seal(&origin, &zone, 1);
        let snapshot = Snapshot::new(origin.clone(), signer().key(), zone, seal);
        septet_zone::export_with_zonemd(&snapshot, &mut out, |_| {}).unwrap();
        let root = |text: &[u8]| {
            septet_zone::import(&origin, "", text, |_| Default::default()).unwrap().trie.root()
        };
        assert_eq!(root(&out), root(text.as_bytes()));

        let out = String::from_utf8(out).unwrap();
        let owners = out.lines().filter_map(|line| Some(name(line.split_once('\t')?.0)));
        assert!(owners.is_sorted());
        let verdict = run("timeout 120 ldns-verify-zone -ZZZ", &out);
        assert!(verdict.status.success(), "{verdict:?}");
        // No signature covers a delegation's NS records.
        let forged = out.replace("NS\tns1.", "NS\tns9.").replace("NS\ta.\n", "NS\tc.\n");
        assert!(!run("ldns-verify-zone -ZZZ", &forged).status.success());
    }
}

#[test]
fn an_export_verifies_after_thousands_of_edits() {
    let mut zone = signer().sign_zone(&origin(), VARIED);
    let mut draft = Draft::new(origin(), zone.clone());
    let (mut rng, mut model) = (StdRng::seed_from_u64(3), Model::new());
    for height in 1..=500 {
        (0..10).for_each(|_| edit_at_random(&mut rng, &mut model, &mut [&mut draft]));
        zone =
            signer().sign(&draft.finish(height, &signer().key(), signer().validity, true), &zone);
    }
    assert_verifies("quill.", &export(&origin(), &zone));
}

#[test]
fn an_export_imports_again() {
    // Enough leaves to span several of the export's batches.
    let many: String =
        (0..20_000).map(|i| Variant::default().text(&format!("n{i}.quill."))).collect();
    let text = format!("{VARIED}{many}");
    let again = export(&origin(), &signer().sign_zone(&origin(), &text));
    assert_eq!(import(again).unwrap().trie.root(), import(text).unwrap().trie.root());
}

/// Our reader and our writer could be wrong in the same way, so BIND reads both ends.
#[test]
fn bind_finds_the_same_records_in_the_source_and_in_the_export() {
    let records = |zone: &str| -> BTreeSet<String> {
        let output = run("named-compilezone -q -i none -k ignore -o - quill.", zone);
        assert!(output.status.success(), "{output:?}");
        let text = String::from_utf8(output.stdout).unwrap().to_lowercase();
        let lines = text.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
        let added = ["rrsig", "nsec3", "nsec3param", "dnskey", "cds", "cdnskey"];
        lines
            .filter(|words| {
                ![";", "_seal.quill."].contains(&words[0]) && !added.contains(&words[3])
            })
            .map(|words| words.join(" "))
            .collect()
    };
    let source = records(VARIED);
    assert!(source.len() > 25);
    assert_eq!(records(&export(&origin(), &signer().sign_zone(&origin(), VARIED))), source);
}
