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

/// As `grep -v` would leave it.
fn without_lines(text: &str, words: &[&str]) -> String {
    text.split_inclusive('\n').filter(|line| !words.iter().any(|it| line.contains(it))).collect()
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
    let knots = format!(
        ";; Zone dump (Knot DNS 3.2.6)\n{};; Written {} records",
        zone(),
        zone().lines().count()
    );
    assert_every_cut_is_refused(&knots);
}

#[test]
fn a_transfer_that_dig_printed_is_refused_without_its_end() {
    let soa = APEX.lines().next().unwrap();
    let heading = |words| format!("\n; <<>> DiG 9.18.49 <<>> @192.0.2.1 {words}\n");
    let with_more_glue = signed_by("ldns-signzone -f signed zone $KEY") + "b.zz A 192.0.2.200\n";
    for (words, records) in [("axfr quill.", zone()), ("quill -t AXFR", with_more_glue)] {
        assert_every_cut_is_refused(&format!("{}{records}{soa}", heading(words)));
    }
    assert_every_cut_is_refused(
        &(heading("quill axfr +onesoa") + &zone() + ";; XFR size: 13 records"),
    );
    assert_whole(&(heading("quill axfr +onesoa +noall +answer") + &zone()));
    assert_whole(&(heading("quill any") + &zone()));
}

/// Bug 622.
#[test]
fn a_transfer_that_broke_off_is_refused_however_often_it_was_tried() {
    let (whole, soa) = (zone(), APEX.lines().next().unwrap());
    let part = &whole[..whole.find("zz NS").unwrap()];
    let error = ";; communications error to 192.0.2.1#53: end of file\n";
    for heading in ["", "\n; <<>> DiG 9.18.49 <<>> @192.0.2.1 quill axfr\n"] {
        for attempts in [
            format!("{part}{error}"),
            format!("{part}{error}{part}{error}"),
            format!("{part}{error}{soa}\n"),
            format!("{part}{error}; septet: edited\n"),
            format!("{part}{part}"),
        ] {
            assert!(import(format!("{heading}{attempts}")).is_err(), "{heading}{attempts}");
        }
    }
    let count = part.lines().count();
    let by_kdig =
        format!(";; AXFR for quill.\n{part};; Received 9 B (1 messages, {count} records)\n");
    assert!(import(by_kdig).is_err());
}

/// Bug 621.
#[test]
fn a_closing_line_that_sorting_has_moved_closes_nothing() {
    let stripped = without_lines(&exported(), &["RRSIG"]);
    let records = without_comments(&stripped);
    let count = records.lines().count();
    for text in [
        format!(";; Zone dump (Knot DNS)\n{records};; Written {count} records\n"),
        format!("{records}; septet: end of {count} lines\n"),
        stripped,
    ] {
        let mut lines = Vec::from_iter(text.split_inclusive('\n'));
        lines.sort_unstable();
        assert!(import(lines[..lines.len() - 2].concat()).is_err(), "{text}");
    }
}

#[test]
fn a_whole_file_may_end_with_a_delegation_that_has_no_glue() {
    let signer = "echo 'zzz NS a.zzz' >> zone && dnssec-signzone -n 1 -S -z -f signed -o quill.";
    let records = without_comments(&signed_by(&format!("{signer} -O full zone")));
    let count = records.lines().count();
    let knots = format!(";; Zone dump (Knot DNS)\n{records};; Written {count} records");
    for text in [signed_by(&format!("{signer} -3 - zone")), knots] {
        assert_eq!(import(text).unwrap().delegations, 4);
    }
}

#[test]
fn records_may_be_appended_to_a_whole_file() {
    let more = format!("new 9 NS a.example.\nnew 9 DS 1 15 2 {:064}\n@ 9 MX 1 a.example.\n", 0);
    let by_bind = signed_by("dnssec-signzone -n 1 -S -z -3 ab -f signed -o quill. zone");
    for text in [exported(), without_comments(&exported()), by_bind] {
        assert_eq!(import(text + &more).unwrap().delegations, 4);
    }
    let text = exported();
    assert!(import(text.clone() + &text[..text.find("plain.").unwrap()]).is_err());
}

#[test]
fn an_export_may_be_sorted_or_stripped_of_its_signatures() {
    for text in [exported(), without_comments(&exported())] {
        let mut lines = Vec::from_iter(text.split_inclusive('\n'));
        lines.sort_unstable();
        assert_whole(&lines.concat());
        assert_whole(&without_lines(&text, &["RRSIG"]));
        assert_whole(&without_lines(&text, &["RRSIG", "NSEC3", "DNSKEY", "_seal"]));
    }
    let stripped = without_lines(&exported(), &["RRSIG"]);
    for len in 0..stripped.rfind(';').unwrap() {
        assert!(import(&stripped[..len]).is_err(), "{len}");
    }
}

#[test]
fn an_edit_brings_nothing_unloadable_into_an_export() {
    for text in [exported(), without_comments(&exported())] {
        let without_dot = text.replace("NS\ta.nic.quill.", "NS\ta.nic.quill");
        let renamed = text.replace("NS\ta.nic.quill.", "NS\tb.nic.quill.");
        for edited in [without_dot, renamed, text + "x 9 SSHFP 1 1 abcd\n"] {
            assert!(import(&edited).is_err(), "{edited}");
            let error = import(edited + "; septet: edited\n").err().unwrap().to_string();
            assert!(error.contains("would not load"), "{error}");
        }
    }
}

#[test]
fn unloadable_data_is_restored_only_as_a_cluster_has_signed_it() {
    let flawed = zone() + "x SSHFP 1 1 abcd\n";
    let with_glue = zone() + &String::from_iter((0..101).map(|i| format!("c.zz A 192.0.2.{i}\n")));
    let exported = |text: &str| export(&origin(), &signer().sign_zone(&origin(), text));
    for text in [exported(&flawed), without_comments(&exported(&flawed))] {
        assert!(import(&text).is_ok());
        assert!(import(text.replace("1 1 ABCD", "1 1 ABCE")).is_err());
        assert!(import(text + &with_glue).is_err());
    }
    assert!(import(exported(&with_glue)).is_ok());
    assert!(import(without_comments(&exported(&with_glue))).is_ok(), "bug 1043");
    assert!(import(flawed + "_seal TXT septet=1\n").is_err());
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
    assert!(!import(cut).unwrap().frame.is_proven_whole());
}

#[test]
fn a_file_that_is_cut_within_its_first_signature_is_refused() {
    let signature = " SOA 13 1 3600 20300101000000 20200101000000 1 quill. AAAA";
    for len in 0..signature.len() {
        assert!(import(format!("{APEX}@ RRSIG{}", &signature[..len])).is_err(), "{len}");
    }
}

#[test]
fn whoever_edits_an_export_is_told_how_to_have_it_taken() {
    let text = exported();
    let without = |text: &str| without_lines(text, &["plain."]);
    for edited in [
        text.replace("192.0.2.100", "192.0.2.101"),
        format!("{}new NS a.example.\n", without(&text)),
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
