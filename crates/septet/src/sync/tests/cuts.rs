//! Files of each form, in several orders, that are cut at and within their lines.

use super::*;
use rand::seq::SliceRandom;
use std::process::Command;

const DIG: &str = "\n; <<>> DiG 9.18.49 <<>> @192.0.2.1 quill. axfr\n";

/// It has second NS and DS records, glue, orphan glue, holds and several owners.
fn registry() -> Registry {
    let name = |k| {
        format!(
            "{k} NS ns.{k}\n{k} NS ns.example.net.\n{k} {DS}\n{k} {}\n\
             ns.{k} A 192.0.2.12\nns.{k} AAAA 2001:db8::12\n",
            DS.replace("DS 1", "DS 2")
        )
    };
    let names = String::from_iter(["a", "held", "t", "zz"].map(name));
    let mut it = Registry::new(Level::NEWEST, &format!("{HOSTED}{names}"));
    it.script("hold host~\nhold held~\ntransfer t~ r3\ntransfer zz~ r3");
    it
}

fn only(text: &str, is_kept: impl Fn(&str) -> bool) -> String {
    text.split_inclusive('\n').filter(|line| is_kept(line)).collect()
}

/// An export as a database would write it.
fn unsigned(export: &str) -> String {
    only(export, |line| {
        ["SOA", "NS", "DS", "A", "AAAA"].map(Some).contains(&line.split('\t').nth(3))
    })
}

fn signed_with_opt_out(zone: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("zone"), zone).unwrap();
    let script = "dnssec-keygen -a 13 -f KSK quill. && \
                  dnssec-signzone -n 1 -S -z -3 - -A -O full -f signed -o quill. zone";
    let output = Command::new("sh").args(["-c", script]).current_dir(&folder).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    std::fs::read_to_string(folder.path().join("signed")).unwrap()
}

/// As written, as `sort` leaves it in two locales, backwards, by type, and shuffled.
fn orders(text: &str, rng: &mut StdRng) -> [String; 6] {
    let mut orders = [(); 6].map(|()| Vec::from_iter(text.split_inclusive('\n')));
    orders[1].sort_unstable();
    orders[2].sort_by_key(|it| it.to_lowercase().replace(|c: char| !c.is_alphanumeric(), ""));
    orders[3].reverse();
    orders[4].sort_by_key(|it| std::cmp::Reverse(it.split_whitespace().nth(3)));
    orders[5].shuffle(rng);
    orders.map(|lines| lines.concat())
}

/// Before each line, somewhere in it, and just before its last character.
fn cuts<'a>(text: &'a str, rng: &mut StdRng) -> Vec<&'a str> {
    let (mut cuts, mut start) = (Vec::new(), 0);
    for line in text.split_inclusive('\n') {
        let lengths = [0, rng.random_range(0..line.len()), line.len().saturating_sub(2)];
        cuts.extend(lengths.map(|length| &text[..start + length]));
        start += line.len();
    }
    cuts
}

/// What a back end's `sync --release --delete-held --max-change 100` would send.
fn sent(
    it: &Registry,
    zone: &str,
    owners: Option<&str>,
    removals: Option<usize>,
) -> anyhow::Result<Vec<String>> {
    let files =
        Files { releases: true, deletes_held: owners.is_some(), ..files_as_given(zone, owners)? };
    let plan = it.plan_for(BACKEND, &files);
    limits::check_ends(&plan, &files)?;
    limits::check_removals(&plan, &files, removals)?;
    Ok(plan.changes().map(|change| change.to_string()).collect())
}

/// Bugs 374 and 621 to 623. Each whole file matches the cluster, so any change is a wrong one.
#[test]
fn no_cut_of_any_form_of_file_in_any_order_changes_anything() {
    let (it, mut rng) = (registry(), StdRng::seed_from_u64(1));
    let [export, owners] = it.export();
    let (plain, plain_owners) = (unsigned(&export), only(&owners, |it| !it.starts_with(';')));
    let (count, soa) = (plain.lines().count(), plain.lines().next().unwrap());
    let zones = [
        closed(&plain),
        format!("{plain}; septet: edited\n"),
        format!("{plain}{soa}\n"),
        format!("{DIG}{plain}{soa}\n;; XFR size: {} records (messages 1, bytes 9)\n", count + 1),
        format!(
            ";; AXFR for quill.\n{plain}{soa}\n;; Received 9 B (1 messages, {} records)\n",
            count + 1
        ),
        format!(";; Zone dump (Knot DNS 3.2.6)\n{plain};; Written {count} records\n"),
        signed_with_opt_out(&plain),
        only(&export, |it| !it.contains("RRSIG")),
        only(&export, |it| !it.starts_with(';')),
        export,
        plain.clone(),
    ];
    let of_two_lists =
        "a r1\nheld r1\nhost r1\nt r3\nuser r1\nzz r3\nheld r1 held=backend\nhost r1 undelegated\n";
    let owners =
        [closed(of_two_lists), of_two_lists.into(), closed(&plain_owners), plain_owners, owners];
    let (whole, mut taken) = (closed(&plain), 0);
    for (form, is_zone) in
        zones.iter().map(|it| (it, true)).chain(owners.iter().map(|it| (it, false)))
    {
        let sent = |text: &str| match is_zone {
            true => sent(&it, text, None, None),
            false => sent(&it, &whole, Some(text), None),
        };
        assert_eq!(sent(form).unwrap(), [""; 0], "{form}");
        for text in orders(form, &mut rng) {
            for cut in cuts(&text, &mut rng) {
                let changes = sent(cut).inspect(|_| taken += 1);
                assert_eq!(changes.unwrap_or_default(), [""; 0], "{cut}");
            }
        }
    }
    assert!(taken > 100, "only {taken} cuts lost nothing that matters");
}

#[test]
fn a_name_is_deleted_by_a_file_that_is_counted_or_by_the_exact_number_of_removals() {
    let mut it = registry();
    let [export, owners] = it.export();
    it.script("add new~ 60 NS a.\nadd new~ 60 NS b.");
    let plain = unsigned(&export);
    let (count, soa) = (plain.lines().count(), plain.lines().next().unwrap());
    let tsig = "key.\t0\tANY\tTSIG\thmac-sha256. 1 300 0 1 NOERROR 0\n";
    for zone in [
        closed(&plain),
        closed(&plain).replace('\n', "\r\n"),
        format!("{DIG}{plain}{tsig}{soa}\n{tsig};; XFR size: {} records (messages 2)\n", count + 1),
        format!(";; Zone dump (Knot DNS 3.2.6)\n{plain};; Written {count} records\n"),
        export,
    ] {
        for text in orders(&zone, &mut StdRng::seed_from_u64(1)) {
            assert_eq!(sent(&it, &text, None, None).unwrap().len(), 1, "{text}");
        }
    }
    let sorted_owners = &orders(&owners, &mut StdRng::seed_from_u64(1))[1];
    assert_eq!(sent(&it, &closed(&plain), Some(sorted_owners.trim_end()), None).unwrap().len(), 1);
    assert!(sent(&it, &plain, None, None).unwrap_err().to_string().contains("add --removals 2"));
    let is_sent = [1, 2, 3].map(|removals| sent(&it, &plain, None, Some(removals)).is_ok());
    assert_eq!(is_sent, [false, true, false]);
}

#[test]
fn a_new_name_does_not_go_to_the_back_end_because_the_owners_file_is_cut() {
    let it = Registry::new(Level::NEWEST, "a NS a.\n");
    let files =
        files_as_given(&closed(&format!("{APEX}a NS a.\nb NS a.\n")), Some("a r1\n")).unwrap();
    assert_eq!(skipped(&it.plan_for(BACKEND, &files)), [("b".into(), Obstacle::Unlisted)]);
}
