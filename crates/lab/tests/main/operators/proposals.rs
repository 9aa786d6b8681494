//! What `operator propose` learns from the sites, and names that have an owner and no delegation.

use super::{actions::order, *};
use septet_ledger::operators::Mandate;
use septet_warden::files;

const ZONE: &str = "$ORIGIN quill.\n$TTL 86400\n@ SOA ns.example. ops 1 1800 900 604800 900
@ 172800 NS ns.example.\nbank NS ns1.bank\nns1.bank A 192.0.2.7\nplain NS ns.example.
ns1.held A 192.0.2.8\nns2.held A 192.0.2.8\nns1.unlisted A 192.0.2.9\nwww A 192.0.2.1
shop NS ns1.bank\nshop NS ns1.held\nshop NS ns1.unlisted\n";

fn start(zone: &str, owners: &str) -> Cluster {
    let builder = Cluster::builder().zone_text("quill.", zone).owners_text(owners);
    builder.sites(4).args(["--refresh", "off"]).start()
}

#[test]
fn a_name_keeps_its_owner_and_its_glue_without_a_delegation_and_through_a_backup() {
    let cluster = start(ZONE, "held r2\nwww r2\ngone r2\n");
    let shell = Shell::of(&cluster);
    for name in ["bank.quill.", "plain.quill."] {
        order(&shell, &format!("move {name} --to-registry"));
        order(&shell, &format!("set-records {name} NS"));
    }
    let zone = shell.succeed("export --cluster cluster.json --owners backup");
    let owners = fs::read_to_string(cluster.dir().join("backup")).unwrap();
    let check = |cluster: Cluster| {
        let servers = Vec::from_iter(cluster.sites().map(|site| cluster.dns_address(site)));
        let unbound = Unbound::start(&cluster.description().dnskey, &servers, "");
        for (name, rcode, count) in [("ns1.bank", Rcode::NOERROR, 1), ("plain", Rcode::NXDOMAIN, 0)]
        {
            let (security, reply) = unbound.resolve(&format!("{name}.quill."), Rtype::A);
            assert_eq!(
                (security, reply.rcode, reply.records(Rtype::A).count()),
                (Security::Secure, rcode, count)
            );
        }
        let takes = |registrar, label| cluster.update(registrar, &add(label)).status.success();
        assert_eq!(["bank", "plain", "held"].map(|label| takes("r1", label)), [false; 3]);
        assert_eq!(
            ["unlisted", "www", "held"].map(|label| takes("r2", label)),
            [false, false, true]
        );
        order(&Shell::of(&cluster), "move plain.quill. --to-nobody");
        assert_eq!(["unlisted", "gone", "plain"].map(|label| takes("r1", label)), [true; 3]);
    };
    check(cluster);
    check(start(&zone, &owners));
}

#[test]
fn a_proposal_keeps_what_it_leaves_out_and_is_refused_if_it_could_not_take_effect() {
    let mut cluster = start(ZONE, "shop r2\n");
    let shell = Shell::of(&cluster);
    let shown = |wish: &str| {
        let _absent = fs::remove_file(shell.folder.join("early.json"));
        shell.succeed(&format!("operator propose --out early.json {wish}"))
    };
    order(&shell, "set-quota r1 --growth-mib 7");
    assert!(shown("set-quota r1 --outcomes 9").contains("7 MiB of growth and 9 remembered"));
    assert!(shown("set-records quill. NS a.example.").contains("quill. 172800 IN NS a.example."));
    ["o1", "o2"].iter().for_each(|it| shell.approve("operator approve early.json --key $KEY", it));
    order(&shell, "set-records quill. NS ns.example. --ttl 60");
    shell.fail("operator submit early.json", "has changed since it was proposed");

    let refuses = |wish, why| shell.fail(&format!("operator propose --out no.json {wish}"), why);
    refuses("suspend nobody", "no registrar of that name");
    refuses("move none.quill. r1", "no delegation");
    refuses("set-records shop.quill. NS a.example.", "move that to the registry first");
    refuses("set-records www.quill. AAAA", "no AAAA records to delete");
    refuses("cancel-replacement 2", "no replacement");
    cluster.kill_all();
    refuses("cancel-replacement 5", "sites 1 to 4");
    refuses("set-records quill. NS a.example.", "too few sites have checked");
    refuses("thaw", "too few sites have checked");
    assert!(shown("freeze").contains("freeze all updates"));
    // Bug 2100.
    shell.succeed("operator propose --out dated.json freeze");
    let file = shell.folder.join("dated.json");
    let mut dated: Mandate = files::read_json(&file).unwrap();
    assert!(dated.proposal.earliest_s() + 86_400 >= u64::from(dated.proposal.expires_s));
    dated.proposal.set_date(dated.proposal.expires_s);
    files::write_json(&file, &dated).unwrap();
    shell.fail("operator approve dated.json --yes --key operators/o1.secret", "it is dated");
    for step in ["withdraw --out testimony --lost 3,4 --for-good", "propose-founding"] {
        shell.fail(
            &format!("rescue {step} --dir site-1 --cards site-2/card.json"),
            "must have 4 sites",
        );
    }
    assert!(!cluster.site_dir(1).join("warden/withdrawn").exists());
}

fn prepare(shell: &Shell, file: &str, wish: &str) {
    shell.succeed(&format!("operator propose --out {file} {wish}"));
    let approve = format!("operator approve {file} --key $KEY");
    ["o1", "o2"].iter().for_each(|it| shell.approve(&approve, it));
}

/// Bugs 664 and 777.
#[test]
fn an_order_that_was_put_aside_undoes_no_newer_one_although_the_old_value_has_come_back() {
    let cluster = start(ZONE, "shop r2\n");
    let shell = Shell::of(&cluster);
    for (file, new, old) in [
        ("role.json", "set-role r2 backend", "set-role r2 registrar"),
        ("move.json", "move bank.quill. r2", "move bank.quill. r1"),
        ("www.json", "set-records www.quill. A 192.0.2.2", "set-records www.quill. A 192.0.2.1"),
    ] {
        prepare(&shell, file, new);
        [new, old].iter().for_each(|it| order(&shell, it));
        shell.fail(&format!("operator submit {file}"), "has changed since it was proposed");
    }
    prepare(&shell, "thaw.json", "thaw");
    prepare(&shell, "freeze.json", "freeze");
    order(&shell, "freeze");
    shell.fail("operator submit thaw.json", "has changed since it was proposed");
    prepare(&shell, "in-time.json", "thaw");
    assert!(shell.succeed("operator submit in-time.json").contains("prepare another"));
    shell.fail("operator submit freeze.json", "has changed since it was proposed");
}

#[test]
fn of_the_orders_that_an_older_release_has_left_only_a_freeze_and_a_raise_are_carried_out() {
    let cluster = start(ZONE, "shop r2\n");
    let shell = Shell::of(&cluster);
    prepare(&shell, "model.json", "freeze");
    let model: Mandate = files::read_json(&shell.folder.join("model.json")).unwrap();
    let key = |name| {
        let text =
            fs::read_to_string(cluster.dir().join(format!("operators/{name}.secret"))).unwrap();
        let secret =
            text.split(|c: char| !c.is_ascii_hexdigit()).find(|it| it.len() == 64).unwrap();
        ed25519_dalek::SigningKey::from_bytes(&hex::decode(secret).unwrap().try_into().unwrap())
    };
    let unlock = r#"{"for-names": {"verb": "unlock", "names": ["shop.quill."]}}"#;
    let digest = "0".repeat(64);
    let switch = format!(r#"{{"records": {{"ttl": null, "count": 0, "digest": "{digest}"}}}}"#);
    let to_registry = r#"{"move": {"delegation": "shop.quill.", "to": null}}"#;
    for (action, is_done) in [
        (unlock.to_owned(), false),
        (format!(r#"{{"if-unchanged": {{"prior": {switch}, "order": {unlock}}}}}"#), false),
        (
            format!(
                r#"{{"if-unchanged": {{"prior": {{"owner": "r2"}}, "order": {to_registry}}}}}"#
            ),
            false,
        ),
        (r#"{"raise-level": {"level": 8, "without": [2]}}"#.into(), true),
        (r#""freeze""#.into(), true),
        (r#""thaw""#.into(), false),
    ] {
        let mut old = model.clone();
        old.proposal.action = serde_json::from_str(&action).unwrap();
        old.proposal.nonce[..4].copy_from_slice(b"ANY.");
        ["o1", "o2"].iter().for_each(|it| old.approve(&key(it)));
        files::write_json(&shell.folder.join("old.json"), &old).unwrap();
        if is_done {
            shell.succeed("operator submit old.json");
        } else {
            let approve = "operator approve old.json --yes --key operators/o3.secret";
            [approve, "operator submit old.json"]
                .iter()
                .for_each(|it| shell.fail(it, "propose it again"));
        }
    }
}

#[test]
fn a_script_can_still_order_a_level_that_the_cluster_has_reached() {
    let cluster = start(ZONE, "shop r2\n");
    let shell = Shell::of(&cluster);
    ["7", "8 --without 4", "9"].iter().for_each(|it| order(&shell, &format!("raise-level {it}")));
    shell.fail("operator propose --out no.json raise-level 99", "by itself");
    shell.fail("operator propose --out no.json raise-level 9 --without 5", "from 1 to 4");
}

/// Bug 27. The operator's clock is ahead of the sites', as when theirs came back behind from a power cut.
#[test]
fn an_order_that_has_expired_only_by_the_operators_clock_is_not_called_void() {
    let cluster = start(ZONE, "shop r2\n");
    let shell = Shell::of(&cluster);
    prepare(&shell, "hold.json", "--valid-for 1h hold shop");
    let submit_later = || {
        let mut command = shell.command("operator submit hold.json --timeout 2s");
        let output = command.envs(dates::faketime()).env("FAKETIME", "+7200").output().unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let (code, printed) = submit_later();
    assert!(
        code == Some(2) && printed.contains("unknown") && !printed.contains("void"),
        "{printed}"
    );
    assert_eq!(cluster.query(1, "shop.quill.", Rtype::DS).rcode, Rcode::NOERROR);
    shell.succeed("operator submit hold.json");
    assert_eq!(submit_later().0, Some(0));
}

/// Bug 669.
#[test]
fn an_expired_order_is_called_void_only_if_the_sites_show_that_it_was_never_decided() {
    let mut cluster = start(ZONE, "shop r2\n");
    let shell = Shell::of(&cluster);
    for name in ["plain", "shop"] {
        shell.succeed(&format!("operator propose --out {name}.json --valid-for 15s hold {name}"));
        let approve = format!("operator approve {name}.json --key $KEY");
        ["o1", "o2"].iter().for_each(|it| shell.approve(&approve, it));
    }
    shell.succeed("operator submit shop.json");
    std::thread::sleep(std::time::Duration::from_secs(16));
    assert!(shell.succeed("operator submit shop.json").contains("done"));
    shell.fail("operator submit plain.json", "is void");
    let mut behind = shell.command("operator submit plain.json --timeout 1s");
    let output = behind.envs(dates::faketime()).env("FAKETIME", "-3600").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("is void"), "{output:?}");
    cluster.kill_all();
    assert_eq!(shell.run("operator submit shop.json").0, Some(2));
}

/// Bug 940. Site 4 keeps the history that the others have lost, in which site 1 has recovered.
#[test]
fn the_roster_of_a_lost_history_is_not_taken_for_being_higher() {
    let mut cluster = start(ZONE, "shop r2\n");
    let folder = cluster.dir().to_owned();
    let run = |line| {
        assert!(
            Command::new("sh").args(["-ec", line]).current_dir(&folder).status().unwrap().success()
        )
    };
    let height = |cluster: &Cluster| cluster.status().remove(3).map_or(0, |it| it.height);
    cluster.terminate();
    run("mkdir snapshot; cp -a site-[123] snapshot");
    cluster.up_again();
    cluster.recover(1);
    let far_ahead = height(&cluster) + 150;
    while height(&cluster) < far_ahead {
        cluster.save("r1", &add(&format!("n{}", height(&cluster))));
    }
    cluster.terminate();
    run("rm -r site-[123]; find witnesses -type f -delete; mv snapshot/* .");
    let run =
        |site| Shell::of(&cluster).spawn(&format!("site run --dir site-{site} --refresh off"));
    let _restored = [1, 2, 3].map(run);
    for site in 1..=3 {
        let confirm = format!("site confirm-disk {site} --dir site-{site}");
        wait_until("its disk is confirmed", || Shell::of(&cluster).run(&confirm).0 == Some(0));
    }
    cluster.save("r1", &add("after"));
    let stored = || cluster.status()[..3].iter().map(|it| it.as_ref().map(|it| it.height)).min();
    let before = stored();
    wait_until("all three have stored the fork", || stored() > before);
    let _forked = run(4);
    wait_until("three serve, and the fourth is higher", || {
        let all = Vec::from_iter(cluster.status().into_iter().flatten());
        all.len() == 4 && all[..3].iter().all(|it| it.has_lease && it.height < all[3].height)
    });
    let roster = septet_client::operators::newest_roster(cluster.description()).unwrap();
    assert_eq!(roster.sites[0].member.incarnation, 1);
}

/// Bug 982. `submit` takes the status 400 to mean that the order was never decided.
#[test]
fn a_site_that_has_just_restarted_does_not_deny_an_order_that_is_done() {
    let cluster = start(ZONE, "shop r2\n");
    let shell = Shell::of(&cluster);
    shell.succeed("operator propose --out shop.json hold shop");
    ["o1", "o2"].iter().for_each(|it| shell.approve("operator approve shop.json --key $KEY", it));
    shell.succeed("operator submit shop.json");
    let mut bare: septet_ledger::operators::Mandate =
        septet_warden::files::read_json(&shell.folder.join("shop.json")).unwrap();
    bare.approvals.clear();
    fs::write(shell.folder.join("bare"), borsh::to_vec(&bare).unwrap()).unwrap();
    cluster.sites().for_each(|site| cluster.stop(site));
    cluster.start(1);
    let url = format!("http://127.0.0.1:{}/mandate", cluster.description().replicas[0].http_port);
    let mut curl = std::process::Command::new("curl");
    curl.args([
        "-so",
        "/dev/null",
        "--noproxy",
        "*",
        "-w",
        "%{http_code}",
        "--data-binary",
        "@bare",
        &url,
    ]);
    assert_eq!(
        String::from_utf8(curl.current_dir(&shell.folder).output().unwrap().stdout).unwrap(),
        "503"
    );
}
