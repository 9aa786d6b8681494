//! Whatever differs from the files is either mended or reported.

use super::{
    backups::{flaws_of_backup, restored},
    *,
};

/// Bug 623.
#[test]
fn each_line_of_an_owners_file_is_used_or_reported() {
    let mut it = Registry::new(Level::NEWEST, "a NS a.\nb NS a.\nc NS a.\nd NS a.\ne NS a.\n");
    for line in ["a.quill, r3", "\"a\" r3", "a\u{1b} r3"] {
        let error = format!("{:#}", files(APEX, Some(line)).err().unwrap());
        assert!(error.contains("owners:1: ") && !error.contains('\u{1b}'), "{error}");
    }
    let zone = format!("{APEX}a NS a.\nd NS a.\ne NS a.\n");
    let owners = "aa r3\na r1 undelegated\nb r1\nc r1\nb r1 undelegated\nc r1 held\nd acme\ne r3\nf r1 held\n";
    let expected = [
        ("a", Obstacle::Line(2)),
        ("aa", Obstacle::Line(1)),
        ("d", Obstacle::NoKey),
        ("f", Obstacle::NoServers),
    ];
    let plan = it.plan_for(BACKEND, &files(&zone, Some(owners)).unwrap());
    assert_eq!(skipped(&plan), expected.map(|(name, why)| (name.into(), why)));
    assert_eq!(it.sync(BACKEND, &zone, Some(owners)), ["transfer e", "hold b", "hold c"]);
    let plan = it.plan(BACKEND, "a NS a.\nd NS a.\ne NS a.\n", Some("b r1 held\n"));
    assert_eq!(skipped(&plan), [("b".into(), Obstacle::Held)], "the back end's hold stays");
}

/// Bug 1424.
#[test]
fn a_mark_that_does_not_fit_stops_only_its_own_name() {
    let too_long = format!("{0}.{0}.{0}.{1}", "a".repeat(63), "a".repeat(54));
    for (name, rest) in [
        ("www.a", "- reserved"),
        ("www.a", "r1 locked"),
        ("www.a", "r1 held | www.a.quill. 60 NS a."),
        ("a", "r1 held | a.quill. 60 NS c."),
        (&too_long, "r1 held"),
    ] {
        let mut it = Registry::new(Level::NEWEST, "a NS a.\nb NS a.\n");
        let (zone, owners) =
            (format!("{APEX}a NS a.\nb NS b.\n"), format!("b r1\n{name} {rest}\n"));
        let plan = it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap());
        assert_eq!(plan.skipped, [(format!("{name}.quill.").parse().unwrap(), Obstacle::Line(2))]);
        assert_eq!(it.sync(BACKEND, &zone, Some(&owners)), ["change b"]);
    }
}

/// Bug 624.
#[test]
fn the_files_of_two_exports_are_refused() {
    let as_of_0_1_0 = |text: &String| {
        String::from_iter(text.split_inclusive('\n').filter(|it| !it.contains("septet version")))
    };
    for (step, shows_without_versions) in
        [("transfer a~ r3", false), ("hold host~", true), ("hold a~", true), ("delete a~", true)]
    {
        let mut it = Registry::new(Level::NEWEST, &format!("{HOSTED}a NS a.\n"));
        let first = it.export();
        it.script(step);
        let second = it.export();
        for (zone, owners) in [(&first[0], &second[1]), (&second[0], &first[1])] {
            let mut pairs =
                vec![(zone.clone(), owners.clone()), (zone.clone(), as_of_0_1_0(owners))];
            pairs.extend(shows_without_versions.then(|| (as_of_0_1_0(zone), as_of_0_1_0(owners))));
            for (zone, owners) in pairs {
                assert!(files_as_given(&zone, Some(&owners)).is_err(), "{step}: {owners}");
                assert!(restored(&zone, &owners).is_err(), "{step}: {owners}");
            }
        }
    }
}

#[test]
#[should_panic(expected = "taken as one backup")]
fn known_bug_624_so_are_two_of_release_0_1_0_that_differ_in_an_owner() {
    let mut it = Registry::new(Level::V7, "a NS a.\n");
    let [_, owners] = it.export();
    it.script("transfer a~ r3\nadd a~ 60 NS b.");
    let [zone, owners] = [&it.export()[0], &owners].map(|it| it.replace("; septet version", ";"));
    assert!(restored(&zone, &owners).is_err(), "taken as one backup");
}

/// Bug 624.
#[test]
fn so_are_two_of_release_0_1_0_that_differ_in_the_served_glue_of_a_held_name() {
    for step in ["delete ns.host~\nadd ns.host~ 60 A 192.0.2.9", "add ns.host~ 60 AAAA ::1"] {
        let mut it = Registry::new(Level::V7, HOSTED);
        let exports = ["hold host~", step].map(|lines| {
            it.script(lines);
            it.export().map(|it| it.replace("; septet version", ";"))
        });
        for (a, b) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let (zone, owners) = (&exports[a][0], &exports[b][1]);
            assert_eq!(restored(zone, owners).is_ok(), a == b, "{step}: {owners}");
            assert_eq!(files_as_given(zone, Some(owners)).is_ok(), a == b, "{step}: {owners}");
        }
    }
}

/// Bug 1425.
#[test]
fn an_undo_reports_a_free_name_that_has_become_the_registrys() {
    let mut it = Registry::new(Level::NEWEST, "a NS a.\n");
    let yesterday = it.export();
    for verb in [Verb::Reserve, Verb::Move { to: None }, Verb::Unreserve] {
        it.order(Action::ForNames { verb, names: vec!["vip.quill.".into()] });
    }
    let found = [yesterday, it.export()].map(|[zone, owners]| {
        skipped(&it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap()))
    });
    assert_eq!(found, [vec![("vip".into(), Obstacle::KeepsOwner)], vec![]]);
}

/// Bug 1423.
#[test]
fn a_name_that_only_the_owners_file_has_is_skipped_and_stays() {
    let it = Registry::new(Level::NEWEST, "a NS a.\nb NS a.\n");
    for (key, owners) in [(BACKEND, "b r1\n"), (BACKEND, "b r1 locked\n"), (REGISTRAR, "b r1\n")] {
        let plan = it.plan(key, "a NS a.\n", Some(owners));
        assert_eq!(
            (changes(&plan), skipped(&plan)),
            (vec![], vec![("b".into(), Obstacle::Line(1))])
        );
    }
}

/// Level 7 has let `lab` be delegated over an address of the registry's.
fn with_hidden_address() -> Registry {
    let mut it = Registry::new(Level::V7, "lab A 192.0.2.1\nns.lab A 192.0.2.66\n");
    for (name, data) in [("lab.quill.", vec![]), ("a.ns.lab.quill.", vec!["192.0.2.3".into()])] {
        it.order(Action::SetRecords { name: name.into(), rtype: "A".into(), ttl: 60, data });
    }
    it.order(Action::Move { delegation: "lab.quill.".into(), to: Some("r1".into()) });
    it.script("add lab~ 60 NS ns.lab~\nadd ns.lab~ 60 A 192.0.2.2");
    it
}

/// Bug 1422.
#[test]
fn a_hidden_address_does_not_become_glue() {
    let it = with_hidden_address();
    let [zone, owners] = it.export();
    let plan = it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap());
    assert_eq!((changes(&plan), skipped(&plan)), (vec![], vec![("lab".into(), Obstacle::Damaged)]));
}

#[test]
fn nor_does_it_in_a_new_import() {
    let [zone, owners] = with_hidden_address().export();
    let refusal = restored(&zone, &owners).err().expect("the hidden address is glue").to_string();
    assert!(refusal.contains("ns.lab.quill below lab.quill"), "{refusal}");

    let lines = zone.split_inclusive('\n').filter(|it| !it.contains("192.0.2.66"));
    let mended = restored(&(String::from_iter(lines) + "; septet: edited\n"), &owners).unwrap();
    assert!(mended.content().iter().any(|it| it.ends_with("192.0.2.2")));

    // A genesis that exists has the digest of the zone with that address.
    let owners = crate::owners::Owners::load(
        None,
        &origin(),
        vec!["r1".into()],
        crate::owners::Strangers::Admit,
    );
    let flaws = crate::import::Flaws::Warn;
    let joined = crate::import::from_text(zone.as_bytes(), "", &origin(), &owners.unwrap(), flaws);
    let joined = septet_zone::Draft::new(origin(), joined.unwrap().trie);
    let mut glue = joined.leaf(b"\x03lab\x05quill\0").unwrap().glue();
    assert!(glue.any(|it| it.rdata == [192, 0, 2, 66]));
}

/// Bug 1250.
#[test]
fn the_status_is_not_0_while_something_differs_that_no_update_can_change() {
    let rest = "a NS a.\nb NS a.\nnic TXT t\n";
    let (mut it, whole) = (Registry::new(Level::NEWEST, rest), format!("{APEX}{rest}"));
    it.script("transfer b~ r3");
    for (zone, owners, expected) in [
        (whole.replace("b. 1", "b. 9"), "a r1", [0, 0]),
        (whole.replace("@ NS a.", "@ NS b."), "a r1", [1, 1]),
        (whole.replace("SOA a.", "SOA c."), "a r1", [1, 1]),
        (whole.replace("TXT t", "TXT u"), "a r1", [1, 1]),
        (whole.clone(), "a r1 locked", [1, 1]),
        (whole.clone(), "b r3 held=operators", [1, 1]),
        // Only a registrar's file may leave out what is not its own.
        (whole.replace("nic TXT t\n", ""), "a r1", [1, 0]),
    ] {
        let files = files(&zone, Some(owners)).unwrap();
        let statuses = [BACKEND, REGISTRAR].map(|key| {
            let plan = it.plan_for(key, &files);
            assert_eq!(changes(&plan), [""; 0]);
            crate::sync::status(&Vec::from_iter(plan.skipped.iter().map(|it| it.1)))
        });
        assert_eq!(statuses, expected, "{zone}{owners}");
    }
}

/// Bug 625.
#[test]
fn new_names_do_not_make_up_for_the_loss_of_half_a_registrars_own() {
    let names = |word, count| String::from_iter((0..count).map(|k| format!("{word}{k} NS a.\n")));
    let it = Registry::new(Level::NEWEST, &names("own", 120));
    let plan = Plan { delegations: 10_000, ..it.plan(REGISTRAR, &names("other", 110), None) };
    let error = limits::check_size(&plan, &it.sender(REGISTRAR).standing, None).unwrap_err();
    assert!(error.to_string().contains("r1 would lose 120 of its 120"));
}

/// Bug 626.
#[test]
fn a_name_of_which_a_registrars_file_has_only_glue_is_held() {
    let mut it = Registry::new(Level::NEWEST, HOSTED);
    it.script("transfer user~ r3");
    assert_eq!(it.sync(REGISTRAR, &format!("{APEX}ns.host A 192.0.2.1\n"), None), ["hold host"]);
}

/// Bug 627.
#[test]
fn a_registrars_undo_takes_a_thiefs_glue_out_and_reports_what_its_key_cannot_restore() {
    for (theft, expected) in [
        ("add ink~ 60 NS ns2.ink~\nadd ns2.ink~ 60 A 203.0.113.66", Obstacle::KeepsServers),
        ("delete ns1.ink~", Obstacle::NoServers),
    ] {
        let mut it = with_undelegated_names();
        let [zone, owners] = it.export();
        it.script(theft);
        it.sync(REGISTRAR, &zone, Some(&owners));
        assert!(!it.export().concat().contains("203.0.113.66"));
        let plan = it.plan_for(REGISTRAR, &files(&zone, Some(&owners)).unwrap());
        assert!(skipped(&plan).contains(&("ink".into(), expected)), "{:?}", plan.skipped);
    }
}

fn with_undelegated_names() -> Registry {
    let hosts = "ns1.ink A 192.0.2.1\ntwo A 192.0.2.2\na.b.two A 192.0.2.3\n";
    let zone = format!("{APEX}bank NS ns1.ink\nbank NS ns2.ink\n{hosts}");
    restored(&zone, "ink r1\ntwo r1 undelegated\nbare r1 undelegated\n").unwrap()
}

/// Bug 627.
#[test]
fn a_change_that_fits_no_update_is_made_in_several() {
    let hosts = String::from_iter((0..1200).map(|k| format!("h{k}.hoster A 192.0.2.1\n")));
    let mut it = Registry::new(Level::NEWEST, &format!("bank NS a.\nhoster NS a.\n{hosts}"));
    assert_eq!(it.sync(BACKEND, &format!("{APEX}bank NS a.\n"), None), ["delete hoster"]);
    let ([zone, owners], before) = (it.export(), it.content());
    for letter in ["x", "y"] {
        let pad = [&letter.repeat(60)[..]; 3].join(".");
        let servers = (0..13).map(|k| format!("bank NS {pad}.ns{k}.thief.\n"));
        let glue = (0..52).map(|k| format!("{pad}.h{k}.bank A 203.0.113.66\n"));
        let padded = APEX.to_owned() + &String::from_iter(servers.chain(glue));
        assert_eq!(it.sync(REGISTRAR, &padded, None), ["change bank"]);
    }
    it.sync(BACKEND, &zone, Some(&owners));
    assert_eq!(it.content(), before);
}

/// Bug 627.
#[test]
fn an_undo_restores_a_name_that_had_an_owner_and_no_delegation() {
    for theft in [
        &["delete ns1.ink~"][..],
        &["add ink~ 60 NS ns2.ink~\nadd ns2.ink~ 60 A 203.0.113.66"],
        &["add ink~ 60 NS thief.\nhold ink~\ntransfer ink~ r3"],
        &["delete ns1.ink~", "add x.ink~ 60 NS thief."],
        &["delete ns1.ink~", "add ns1.ink~ 60 NS thief."],
        &["delete a.b.two~"],
        &["add bare~ 60 NS thief."],
        &["add bare~ 60 NS thief.", "delete bare~"],
        &["add ns.bare~ 60 A 203.0.113.66\nadd bare~ 0 TXT undelegated"],
        &["add ns.new~ 60 A 203.0.113.66\nadd new~ 0 TXT undelegated"],
        &["add new~ 0 TXT undelegated"],
        &["delete bank~\nadd bank~ 0 TXT undelegated"],
    ] {
        let mut it = with_undelegated_names();
        let ([zone, owners], before) = (it.export(), it.content());
        theft.iter().for_each(|lines| it.script(lines));
        assert_eq!(flaws_of_backup(&it), [""; 0], "{theft:?}");
        it.sync(BACKEND, &zone, Some(&owners));
        assert_eq!(it.content(), before, "the undo falls short of the export: {theft:?}");
        let plan = it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap());
        assert_eq!(skipped(&plan), [], "{theft:?}");
    }
}

/// Bug 1200.
#[test]
fn no_transfer_to_the_registry_puts_a_name_beyond_an_undo() {
    for theft in [
        &["transfer ink~ @"][..],
        &["transfer bare~ @"],
        &["delete ns1.ink~\ntransfer ink~ @"],
        &["delete bank~\ntransfer bank~ @"],
        &["delete bank~\nadd bank~ 0 TXT undelegated", "transfer bank~ @"],
        &["add new~ 60 NS thief.\ntransfer new~ @"],
        &["add new~ 60 NS thief.\nhold new~", "transfer new~ @"],
        &["add ink~ 60 NS thief.", "transfer ink~ @"],
        &["delete bank~", "add x.bank~ 60 NS thief.\ntransfer x.bank~ @"],
    ] {
        let mut it = with_undelegated_names();
        let ([zone, owners], before) = (it.export(), it.content());
        for lines in theft {
            let lines = lines.replace('~', ".quill.") + "\nsend\n";
            it.send(BACKEND, &script::parse(&lines, &origin()).unwrap());
        }
        it.sync(BACKEND, &zone, Some(&owners));
        assert_eq!(it.content(), before, "{theft:?}");
    }
}

/// Bugs 1350 and 1351. An address could pass for glue.
#[test]
fn an_undo_frees_no_name_that_was_the_registrys_in_the_export_too() {
    let set = |name: &str, rtype: &str, data: &[&str]| {
        let (name, data) =
            (format!("{name}.quill."), data.iter().map(|it| it.to_string()).collect());
        Action::SetRecords { name, rtype: rtype.into(), ttl: 60, data }
    };
    let places = [("own", "own"), ("own", "sub.own")];
    let cases = places.into_iter().flat_map(|it| [(it, "TXT"), (it, "A")]);
    for ((host, cut), rtype) in cases.chain([(("a.b.two", "b.two"), "A")]) {
        let mut it = with_undelegated_names();
        it.order(Action::Move { delegation: "two.quill.".into(), to: None });
        it.order(set(host, rtype, &["192.0.2.7"]));
        let [zone, owners] = it.export();
        it.order(set(host, rtype, &[]));
        it.order(set(cut, "NS", &["ns.example."]));
        let before = it.content();
        let plan = it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap());
        it.carry_out(BACKEND, &plan);
        assert_eq!(it.content(), before, "{host}");
        assert!(skipped(&plan).iter().any(|it| it.1 == Obstacle::OfRegistry), "{host}");
    }
}

/// Bug 1420.
#[test]
fn nor_one_that_has_since_gone_to_a_registrar() {
    let set = |name: &str, rtype: &str, data: &[&str]| {
        let data = data.iter().map(|it| it.to_string()).collect();
        Action::SetRecords { name: name.into(), rtype: rtype.into(), ttl: 60, data }
    };
    let (host, hold) = ("own.quill.", "hold own.quill.\n");
    for (rtype, more) in [("TXT", ""), ("A", ""), ("TXT", hold), ("A", hold)] {
        let mut it = with_undelegated_names();
        it.order(set(host, rtype, &["192.0.2.7"]));
        let [zone, owners] = it.export();
        it.order(set(host, rtype, &[]));
        it.order(set("own.quill.", "NS", &["ns.example."]));
        it.script(&format!("transfer own.quill. r1\n{more}"));
        // Only the export's owners file shows that an address is no glue.
        for owners in [Some(&*owners)].into_iter().chain((rtype == "TXT").then_some(None)) {
            let plan = it.plan_for(BACKEND, &files(&zone, owners).unwrap());
            assert_eq!(plan.changes().count(), 0, "{rtype} {more}");
            assert!(skipped(&plan).iter().any(|it| it.1 == Obstacle::OfRegistry), "{rtype} {more}");
        }
    }
}

#[test]
fn only_a_back_end_registers_a_name_without_ns_records_and_only_where_it_could_delegate() {
    use septet_ledger::update::Refusal::*;
    for (key, name, more, refusal) in [
        (REGISTRAR, "new", "", ForbiddenType),
        (BACKEND, "bank", "", ForbiddenType),
        (BACKEND, "x.bank", "", AboveOtherNames),
        (BACKEND, "b.two", "", AboveOtherNames),
        (BACKEND, "_x", "", NotHostName),
        (BACKEND, "_seal", "", RegistryName),
        (BACKEND, "new", "transfer new.quill. @\n", RegistryName),
        (BACKEND, "new", "hold new.quill.\n", NoSuchDelegation),
        (BACKEND, "new", "add x.new.quill. 60 NS a.\n", Nested),
        (BACKEND, "x.new", "add new.quill. 60 NS a.\n", NoSuchDelegation),
    ] {
        let lines = format!("add {name}.quill. 0 TXT undelegated\n{more}send\n");
        let updates = script::parse(&lines, &origin()).unwrap();
        assert_eq!(with_undelegated_names().send(key, &updates), [Err(refusal)], "{lines}");
    }
}

/// Bug 635.
#[test]
fn a_name_that_no_zone_may_have_is_left_as_it_is_and_the_others_go_on() {
    let it = Registry::new(Level::NEWEST, &format!("a NS a.\na {DS}\n"));
    for lines in [
        format!("{}b NS a.\na NS a.\na {DS}", "b.".repeat(123)),
        "a CNAME b.".into(),
        "*.a A 192.0.2.1".into(),
        format!("a {DS}"),
        "a TXT hidden\na NS b.".into(),
        "a DS 1 15 2 00\na NS b.".into(),
        String::from_iter((0..101).map(|k| format!("a NS ns{k}.\n"))),
    ] {
        let plan = it.plan(BACKEND, &format!("{lines}\nnew NS a.\n"), None);
        assert_eq!(changes(&plan), ["create new"], "{lines}");
        assert_eq!(Vec::from_iter(plan.skipped.iter().map(|it| it.1)), [Obstacle::Unusable(4)]);
    }
}

/// Bug 885.
#[test]
fn a_cluster_matches_its_export_if_one_name_of_the_registrys_lies_above_another() {
    let mut it = Registry::new(Level::NEWEST, "nic A 192.0.2.1\nlab.nic A 192.0.2.2\n");
    for (name, data) in [("lab.nic", &[][..]), ("lab.nic", &["192.0.2.3"]), ("nic", &[])] {
        it.order(super::properties::set(&format!("{name}.quill."), "A", data));
    }
    let [zone, owners] = it.export();
    let plan = it.plan_for(BACKEND, &files(&zone, Some(&owners)).unwrap());
    assert_eq!((changes(&plan), skipped(&plan)), (vec![], vec![]));
}

/// Bug 886. No step may add to the addresses of so large a name.
#[test]
fn all_hosts_of_a_large_hoster_can_get_other_addresses_or_names() {
    let hoster = |label: &str, address: u8| {
        let hosts = (0..800).map(|k| format!("{label}{k}.d A 192.0.2.{address}\n"));
        format!("d NS a.\n{}", String::from_iter(hosts))
    };
    let mut it = Registry::new(Level::NEWEST, &hoster("h", 1));
    for zone in [hoster("h", 2), hoster("g", 2)] {
        assert_eq!(it.sync(BACKEND, &format!("{APEX}{zone}"), None), ["change d"]);
    }
}

/// Bug 888. Work that is quadratic in a name's hosts takes minutes here.
#[test]
fn large_hosters_are_compared_quickly() {
    let line = |k| format!("u{k} NS h{k}.d{0}\nh{k}.d{0} A 192.0.2.1\n", k % 8);
    let hosters = (0..8).map(|k| format!("d{k} NS a.\n"));
    let zone = APEX.to_owned() + &String::from_iter(hosters.chain((0..24_000).map(line)));
    let cpu_time = || Duration::from(nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    let began = cpu_time();
    files(&zone, None).unwrap();
    assert!(cpu_time() - began < Duration::from_secs(5));
}

/// Bug 887.
#[test]
fn a_restore_gives_no_name_an_owner() {
    let mut it = Registry::new(Level::NEWEST, "ns.co A 192.0.2.1\n");
    it.script("add user~ 60 NS ns.co~");
    let [zone, owners] = it.export();
    assert_eq!(restored(&zone, &owners).unwrap().content(), it.content());
}

/// Bug 1000.
#[test]
fn the_names_below_a_stray_delegation_stay() {
    let it = Registry::new(Level::NEWEST, "shop.co NS a.\n");
    assert_eq!(
        changes(&it.plan(BACKEND, "co NS a.\nshop.co NS a.\nb NS a.\n", None)),
        ["create b"]
    );
}

/// Bug 1001.
#[test]
fn an_entry_that_may_have_swallowed_others_stops_the_run() {
    for lines in
        ["a DS 1 13 2 (x\nb NS a.\nc DS 1 13 2 x)", "a DS 1 13 2 00b NS a.", "a CNAME a.b NS a."]
    {
        assert!(files(&format!("{APEX}a NS a.\n{lines}\n"), None).is_err(), "{lines}");
    }
}

/// Bug 1010.
#[test]
fn an_unusable_record_that_hides_nothing_holds_up_no_name_below_it() {
    let it = Registry::new(Level::NEWEST, "shop.co NS a.\n");
    for top in ["@", "co"] {
        let plan = it.plan(BACKEND, &format!("{top} {DS}\nshop.co NS b.\n"), None);
        assert_eq!(changes(&plan), ["change shop"], "{top}");
    }
}

/// Bug 1011. Each kind of entry that is dropped, unusable or the registry's takes in each kind of line.
#[test]
fn no_entry_hides_the_line_after_it() {
    let entries = [
        "@ DNSKEY 257 3 15 AAAA",
        "@ NSEC3PARAM 1 0 0 -",
        "@ CDS 1 15 1 00",
        "@ ZONEMD 1 1 1 00",
        "@ TYPE65534 \\# 1 00",
        "a NSEC b NS DS RRSIG",
        "key. 0 ANY TSIG hmac-sha256. 1 300 3 AAAA 1 NOERROR 0",
        "_seal TXT x",
        "a TXT hidden",
        "a DNSKEY 257 3 15 AAAA",
        "* TXT \"see NS b.\"",
        "@ TXT this is a text",
    ];
    let ds = format!("b {DS}");
    let lines = ["bb NS host", " 60 IN ns b.", &ds, "b A 192.0.2.1", "b AAAA ::1", "$ORIGIN co"];
    for (entry, line) in entries.iter().flat_map(|it| lines.map(|line| (it, line))) {
        let zone = |joint, end| format!("{APEX}a NS a.\nb NS a.\n{entry}{joint}{line}{end}\n");
        if !line.starts_with(' ') {
            files(&zone("\n", ""), None).unwrap();
        }
        for zone in [zone("", ""), zone(" ", ""), zone("(\n", "\nc TXT x)")] {
            assert!(files(&zone, None).is_err(), "{zone}");
            assert!(restored(&zone, "a r1\n").is_err(), "{zone}");
        }
    }
}

/// Bug 884.
#[test]
fn a_dump_that_a_script_has_spoilt_is_refused_with_the_cause() {
    let (dump, end) = (format!("\u{feff}{APEX}"), b"; septet: end of 3 lines\n");
    let utf16 = |bytes: fn(u16) -> [u8; 2]| Vec::from_iter(dump.encode_utf16().flat_map(bytes));
    for (parts, cause) in [
        ([&utf16(u16::to_le_bytes)[..], end], "iconv"),
        ([&utf16(u16::to_be_bytes), end], "iconv"),
        ([b"; stamp\n", &utf16(u16::to_le_bytes)], "iconv"),
        ([b"; stamp\n", dump.as_bytes()], "byte order mark"),
        ([dump.trim_end().as_bytes(), end], "no newline"),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, parts.concat()).unwrap();
        let error = Files::read(&origin(), file.path(), None).err().map(|it| format!("{it:#}"));
        assert!(error.as_ref().is_some_and(|it| it.contains(cause)), "{cause}: {error:?}");
    }
}

/// Bug 1042.
#[test]
fn a_name_that_has_outgrown_the_import_does_not_stop_an_undo_with_edited_files() {
    let hosts = String::from_iter((0..4_137).map(|k| format!("h{k:04}.d A 192.0.2.1\n")));
    let mut it = Registry::new(Level::V7, &format!("d NS a.\n{hosts}"));
    it.script(&format!("add d~ 60 {DS}"));
    it.order(Action::ForNames { verb: Verb::Hold, names: vec!["d.quill.".into()] });
    let [zone, owners] = it.export().map(|text| text + "; septet: edited\n");
    assert!(owners.contains("d.quill. r1 held"));
    it.script("add thief~ 60 NS a.");
    assert_eq!(it.sync(BACKEND, &zone, Some(&owners)), ["delete thief"]);
}

#[test]
fn a_back_end_brings_in_a_look_alike_and_a_provider_and_then_more_of_its_hosts() {
    let zone = |hosts| {
        let host = |k| format!("h{k}.ns.big A 192.0.2.1\nh{k}.ns.big AAAA 2001:db8::1\n");
        let hosts = String::from_iter((0..hosts).map(host));
        format!("{APEX}a NS a.\nthebestplumbersinsanfranciscoinc NS a.\nbig NS h0.ns.big\n{hosts}")
    };
    let mut it = Registry::new(Level::NEWEST, "a NS a.\n");
    assert_eq!(it.sync(BACKEND, &zone(450), None).len(), 2);
    assert_eq!(it.sync(BACKEND, &zone(900), None), ["change big"]);
    assert!(it.sync(BACKEND, &zone(900), None).is_empty());
}
