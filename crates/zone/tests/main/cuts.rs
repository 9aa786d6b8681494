//! Exports and signed zone files that are cut short or changed, and what an import says of them.

use std::process::Command;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::export::{export, signer};
use crate::zones::{APEX, import, origin};

/// The last name has glue for itself and for a sibling.
fn zone() -> String {
    let ds = format!("DS 1 15 2 {:064}", 0);
    format!(
        "{APEX}@ TXT a\nplain NS a.example.\nplain NS b.zz\nx.co NS a.example.\nx.co {ds}\n\
         zz NS a.zz\nzz {ds}\na.zz A 192.0.2.100\nb.zz A 192.0.2.200\n"
    )
}

fn exported() -> String {
    export(&origin(), &signer().sign_zone(&origin(), &zone()))
}

fn without_comments(text: &str) -> String {
    text.split_inclusive('\n').filter(|line| !line.trim_start().starts_with(';')).collect()
}

/// `signer` reads the file `zone` and the key `$KEY`, and writes the file `signed`.
fn signed_by(signer: &str) -> String {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("zone"), format!("$ORIGIN quill.\n$TTL 3600\n{}", zone()))
        .unwrap();
    let script = format!("KEY=$(dnssec-keygen -a 13 -f KSK quill.) && {signer}");
    let output = Command::new("sh").args(["-c", &script]).current_dir(&dir).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    std::fs::read_to_string(dir.path().join("signed")).unwrap()
}

fn assert_whole(text: &str) {
    let imported = import(text).unwrap_or_else(|error| panic!("{error}\n{text}"));
    assert_eq!(imported.trie.root(), import(zone()).unwrap().trie.root());
}

fn assert_every_cut_is_refused(text: &str) {
    assert_whole(text);
    for len in 0..text.trim_end().len() {
        assert!(import(&text[..len]).is_err(), "taken:\n{}", &text[..len]);
    }
}

#[test]
fn an_export_that_is_cut_at_any_byte_is_refused() {
    let text = exported();
    assert_every_cut_is_refused(&text);
    for len in text.find("RRSIG").unwrap()..text.len() - 1 {
        assert!(import(&text[..len]).err().unwrap().to_string().contains("cut short"), "{len}");
    }
    for text in [without_comments(&text), text] {
        assert_whole(text.trim_end());
        assert_whole(&text.replace('\n', " \r\n"));
    }
}

#[test]
fn an_export_with_no_frame_that_is_cut_at_any_byte_is_refused() {
    assert_every_cut_is_refused(&without_comments(&exported()));
}

#[test]
fn another_signers_file_that_is_cut_at_any_byte_is_refused() {
    let bind = ["", "-3 abcd -H 5", "-3 - -A"]
        .map(|chain| format!("dnssec-signzone -n 1 -S -z {chain} -f signed -o quill. zone"));
    let ldns =
        ["", "-n -s ab -t 2"].map(|chain| format!("ldns-signzone {chain} -f signed zone $KEY"));
    for signer in bind.iter().chain(&ldns) {
        assert_every_cut_is_refused(&without_comments(&signed_by(signer)));
    }
    let knots = format!(";; Zone dump (Knot DNS 3.2.6)\n{};; Written 1", zone());
    assert_every_cut_is_refused(&knots);
}

#[test]
fn in_any_order_the_loss_of_a_signed_rrset_a_link_or_a_signature_shows() {
    let by_bind = |chain| {
        signed_by(&format!("dnssec-signzone -n 1 -S -z {chain} -O full -f signed -o quill. zone"))
    };
    for text in [exported(), by_bind(""), by_bind("-3 ab -H 1 -A")] {
        let text = without_comments(&text);
        let mut lines = Vec::from_iter(text.split_inclusive('\n'));
        lines.shuffle(&mut StdRng::seed_from_u64(1));
        assert_whole(&lines.concat());
        let is_unsigned =
            |line: &str| ["plain.", "a.zz.", "b.zz."].iter().any(|it| line.starts_with(it));
        for lost in lines.iter().filter(|line| !is_unsigned(line)) {
            let rest = String::from_iter(lines.iter().filter(|line| *line != lost).copied());
            assert!(import(rest).is_err(), "{lost}");
        }
    }
}

/// Nothing in a file without a frame says how many addresses a name server had.
#[test]
fn known_bug_374_a_signed_file_that_has_lost_only_a_second_glue_record_is_taken() {
    let cut = signed_by("ldns-signzone -f signed zone $KEY");
    assert!(import(format!("{cut}b.zz.quill. 3600 AAAA 2001:db8::1\n")).is_ok());
    assert!(import(cut).is_ok());
}

#[test]
fn whoever_edits_an_export_is_told_how_to_have_it_taken() {
    let text = exported();
    let without =
        |text: &str| text.split_inclusive('\n').filter(|it| !it.starts_with("plain.")).collect();
    for edited in [
        text.replace("192.0.2.100", "192.0.2.101"),
        format!("{text}new NS a.example.\n"),
        without(&text),
        without(&without_comments(&text)),
    ] {
        let error = import(&edited).err().unwrap().to_string();
        let advised = error.split('`').nth(1).unwrap();
        assert!(import(format!("{edited}{advised}\n")).is_ok());
        assert!(import(format!("{advised}\n{edited}")).is_err());
    }
}

#[test]
fn an_import_says_all_that_it_drops_or_changes() {
    let notes =
        |text: &str| Vec::from_iter(import(text).unwrap().notes.iter().map(|it| it.to_string()));
    assert_eq!(notes(&zone()), [""; 0]);
    let signed = signed_by("dnssec-signzone -n 1 -S -z -3 - -A -f signed -o quill. zone");
    let with = |records| format!("{APEX}{records}\n");
    for (text, told) in [
        (&signed, "RRSIG, 1 DNSKEY, 6 NSEC3, 1 NSEC3PARAM"),
        (&signed, "The DS in the parent zone will not match"),
        (&signed, "opt-out"),
        (&with("@ DNSKEY 257 3 15 AAAA"), "no RRSIG"),
        (&with("@ ZONEMD 1 1 1 00"), "1 ZONEMD"),
        (&with("x NS a.\nx NS A."), "duplicate records: 1, the first on line 5"),
        (&with("x 9 NS a.\nx 8 NS b."), "lowest: 1, the first on line 4"),
        (
            &with("x NS ns.held\nx NS a.nic\nns.held A 192.0.2.9"),
            "glue): 1, such as ns.held.quill.",
        ),
    ] {
        assert!(notes(text).iter().any(|note| note.contains(told)), "{told}: {:?}", notes(text));
    }
}
