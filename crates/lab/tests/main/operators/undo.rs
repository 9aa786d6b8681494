//! `show` in docs/operators.md, and `undo` in docs/runbooks/undo.md.

use super::{actions::order, *};
use serde_json::{Value, json};

const GUIDE: &str = include_str!("../../../../../docs/operators.md");
const RUNBOOK: &str = include_str!("../../../../../docs/runbooks/undo.md");
const DS: &str = "60 DS 1 13 1 0000000000000000000000000000000000000000";

#[test]
fn undo_takes_back_one_registrars_changes_and_show_proves_the_result() {
    let names = String::from_iter((0..9).map(|it| format!("n{it}.quill. 60 NS old.\n")));
    let apex = "quill. 60 SOA a. b. 1 60 60 60 60\nquill. 60 NS a.\nns.n0.quill. 60 A 192.0.2.1\n";
    let zone = format!("{apex}{names}; septet: end of 12 lines\n");
    let builder = Cluster::builder().sites(4).zone_text("quill.", &zone).registrars(3);
    let cluster = builder.args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster).with("BACKEND", cluster.key_file("r3").display());
    let shell = shell.with("REGISTRAR", "r2").with("TIME", "2020-01-01T00:00:00Z");
    order(&shell, "set-role r2 backend");
    order(&shell, "set-role r3 backend");
    let show = |name: &str| {
        let command = step(GUIDE, "show") + " --json";
        let it: Value =
            serde_json::from_str(&shell.with("NAME", format!("{name}.quill.")).succeed(&command))
                .unwrap();
        json!([it["state"], it["owner"], it["holds"], it["locked"], it["records"]])
    };
    let before = ["n0", "n1", "n2", "n3", "stolen"].map(show);
    assert_eq!(
        before[0],
        json!([
            "delegated",
            "r1",
            [],
            false,
            ["n0.quill. 60 NS old.", "ns.n0.quill. 60 A 192.0.2.1"]
        ])
    );
    assert_eq!(
        (show("NS.n0"), &before[4]),
        (before[0].clone(), &json!(["unregistered", null, [], false, []]))
    );

    let set = |name, server| {
        format!("update delete {name}.quill. NS\nupdate add {name}.quill. 60 NS {server}.\n")
    };
    let spoiled =
        ["n1", "n2", "n4", "n5", "n7", "stolen", "built"].map(|it| set(it, "evil")).concat();
    let gone = ["n0", "ns.n0", "n6"].map(|it| format!("update delete {it}.quill.\n")).concat();
    cluster.save("r2", &format!("{spoiled}{gone}transfer n2.quill. r2\nhold n3.quill."));
    cluster.save("r2", &format!("{}update add n1.quill. {DS}", set("n1", "worse")));
    assert_eq!(show("n3"), json!(["held", "r1", ["backend"], false, ["n3.quill. 60 NS old."]]));
    let rightful = ["n5", "n6", "n8", "new"].map(|it| set(it, "right")).concat();
    cluster.save("r1", &format!("{rightful}update add n4.quill. {DS}"));
    cluster.save("r3", &format!("update add built.quill. {DS}"));
    order(&shell, "lock n7");

    let (code, printed) = shell.run(&nth_step(RUNBOOK, "undo", 0));
    assert!(
        printed.contains("6 names to restore, 3 changed by others since, 1 skipped"),
        "{printed}"
    );
    assert_eq!(
        (code, &show("n7")[3], &show("n0")[0]),
        (Some(1), &json!(true), &json!("unregistered"))
    );
    order(&shell, "unlock n7");
    for summary in ["7 of 7 updates saved", "0 names to restore, 3 changed by others since"] {
        let (code, printed) = shell.run(&nth_step(RUNBOOK, "undo", 1));
        assert!(code == Some(3) && printed.contains(summary), "{printed}");
    }
    assert_eq!(["n0", "n1", "n2", "n3", "stolen"].map(show), before);
    for (name, server, records) in [
        ("n4", "old", 2),
        ("n5", "right", 1),
        ("n6", "right", 1),
        ("n7", "old", 1),
        ("n8", "right", 1),
        ("new", "right", 1),
        ("built", "evil", 2),
    ] {
        let shown = show(name)[4].as_array().unwrap().clone();
        assert_eq!(
            (&shown[0], shown.len()),
            (&json!(format!("{name}.quill. 60 NS {server}.")), records)
        );
    }
}

#[test]
fn undo_moves_a_cut_back_that_the_registrar_has_moved_up_or_down() {
    let zone = "quill. 60 SOA a. b. 1 60 60 60 60\nquill. 60 NS a.\na.up.quill. 60 NS old.\n\
        a.taken.quill. 60 NS old.\ndown.quill. 60 NS old.\n; septet: end of 5 lines\n";
    let builder = Cluster::builder().sites(4).zone_text("quill.", zone).registrars(3);
    let cluster = builder.args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster).with("BACKEND", cluster.key_file("r3").display());
    let shell = shell.with("REGISTRAR", "r1").with("TIME", "2020-01-01T00:00:00Z");
    order(&shell, "set-role r3 backend");
    let gone = ["a.up", "a.taken", "down"].map(|it| format!("update delete {it}.quill.\n"));
    cluster.save("r1", &gone.concat());
    cluster.save("r1", "update add up.quill. 60 NS evil.\nupdate add a.down.quill. 60 NS evil.");
    cluster.save("r2", "update add taken.quill. 60 NS right.");

    for count in [4, 0] {
        let (code, printed) = shell.run(&nth_step(RUNBOOK, "undo", 1));
        let expected = format!(
            "left a.taken.quill.: it now lies in taken.quill.\n\
             {count} names to restore, 1 changed by others since"
        );
        assert!(code == Some(3) && printed.contains(&expected), "{printed}");
    }
    for (name, record) in [
        ("a.up", "a.up.quill. 60 NS old."),
        ("a.down", "down.quill. 60 NS old."),
        ("a.taken", "taken.quill. 60 NS right."),
    ] {
        let shown = shell.with("NAME", format!("{name}.quill.")).succeed(&step(GUIDE, "show"));
        assert!(shown.lines().any(|it| it == record), "{shown}");
    }
}

/// A cluster with these `records`, in which r2 has done the harm and r3 is the back end that undoes it.
fn scene(records: &str) -> (Cluster, Shell) {
    let zone = format!("quill. 60 SOA a. b. 1 60 60 60 60\nquill. 60 NS a.\n{records}");
    let zone = format!("{zone}; septet: end of {} lines\n", zone.lines().count());
    let builder = Cluster::builder().sites(4).zone_text("quill.", &zone).registrars(4);
    let cluster = builder.args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster).with("BACKEND", cluster.key_file("r3").display());
    let shell = shell.with("REGISTRAR", "r2").with("TIME", "2020-01-01T00:00:00Z");
    order(&shell, "set-role r2 backend");
    order(&shell, "set-role r3 backend");
    (cluster, shell)
}

fn redirect(name: &str, server: &str) -> String {
    format!("update delete {name}.quill. NS\nupdate add {name}.quill. 60 NS {server}.\n")
}

/// The `field` of what `show` says of `name`.
fn shown(shell: &Shell, name: &str, field: &str) -> Value {
    let command = step(GUIDE, "show") + " --json";
    let printed = shell.with("NAME", format!("{name}.quill.")).succeed(&command);
    serde_json::from_str::<Value>(&printed).unwrap()[field].take()
}

#[test]
fn undo_minds_just_what_others_have_asked_for() {
    let names = ["both", "twice", "scanned", "shop"].map(|it| format!("{it}.quill. 60 NS old.\n"));
    let more = format!("scanned.quill. {DS}\nns.shop.quill. 60 A 192.0.2.1\n");
    let (cluster, shell) = scene(&(names.concat() + &more));
    order(&shell, "set-role r4 ds-only");
    let records = |name| shown(&shell, name, "records");
    let before = ["twice", "scanned", "shop", "phish"].map(records);

    let gone =
        ["both", "twice", "shop", "ns.shop"].map(|it| format!("update delete {it}.quill.\n"));
    cluster.save("r2", &gone.concat());
    cluster.save("r2", &["scanned", "ns.shop", "phish"].map(|it| redirect(it, "evil")).concat());
    cluster.save("r1", "update delete both.quill.");
    cluster.save("r4", &format!("update delete scanned.quill. DS\nupdate add scanned.quill. {DS}"));
    order(&shell, "hold phish");
    order(&shell, "release phish");
    cluster.save("r2", "update delete phish.quill.");

    shell.with("TIME", "1h").fail(&nth_step(RUNBOOK, "undo", 1), "Give each of them --since 20");
    for count in [4, 0] {
        let (code, printed) = shell.run(&nth_step(RUNBOOK, "undo", 1));
        let expected = format!(
            "left both.quill.: r1 has deleted it since\n\
             {count} names to restore, 1 changed by others since"
        );
        assert!(code == Some(3) && printed.contains(&expected), "{printed}");
        assert_eq!(["twice", "scanned", "shop", "phish"].map(records), before);
    }
    assert_eq!(records("both"), json!([]));
}

/// Bug 2091. Each update of r3 changes one part, and finds another as it asks.
#[test]
fn undo_leaves_what_an_update_has_asked_for_beside_its_change() {
    let names = ["moved", "held", "released", "host", "other"];
    let zone = |it| format!("{it}.quill. 60 NS old.\n{it}.quill. {DS}\n");
    let (cluster, shell) = scene(&(names.map(zone).concat() + "a.host.quill. 60 A 192.0.2.1\n"));
    let unsign = |it| format!("update delete {it}.quill. DS\n");
    cluster.save("r3", "hold released.quill.");
    let harm = ["moved", "held", "other"].map(unsign).concat();
    cluster.save("r2", &format!("{harm}release released.quill.\nupdate delete a.host.quill."));
    cluster.save("r3", &(unsign("moved") + &redirect("moved", "new")));
    cluster.save("r3", &(unsign("held") + "hold held.quill."));
    cluster.save("r3", &(unsign("released") + "release released.quill."));
    cluster.save("r3", &(unsign("host") + "update delete a.host.quill."));
    cluster.save("r3", "hold other.quill.");

    let (code, printed) = shell.run(&nth_step(RUNBOOK, "undo", 1));
    let summary = "1 names to restore, 4 changed by others since";
    assert!(code == Some(3) && printed.contains(summary), "{printed}");
    let count = |it| shown(&shell, it, "records").as_array().unwrap().len();
    assert_eq!(names.map(count), [1, 1, 1, 1, 2]);
    assert_eq!(shown(&shell, "released", "state"), "delegated");
}

#[test]
fn undo_and_sync_restore_what_the_rules_allow_of_imported_records() {
    let many = String::from_iter((0..14).map(|it| format!("many.quill. 60 NS ns{it}.\n")));
    let (cluster, shell) = scene(&format!(
        "{many}ttl.quill. 1209600 NS old.\nodd.quill. 60 NS ns_1.\n\
         ds.quill. 60 NS old.\nds.quill. 60 DS 1 13 200 00\n"
    ));
    shell.succeed(&step(RUNBOOK, "export"));
    let steal = |it| format!("update delete {it}.quill.\n{}", redirect(it, "evil"));
    for command in ["undo", "sync"] {
        cluster.save("r2", &["many", "ttl", "odd", "ds"].map(steal).concat());
        for nth in [0, 1] {
            let (code, printed) = shell.run(&nth_step(RUNBOOK, command, nth));
            assert!(code == Some(1) && printed.contains("4 skipped"), "{printed}");
        }
        let [many, ttl, ds] = ["many", "ttl", "ds"].map(|it| shown(&shell, it, "records"));
        assert_eq!(many.as_array().unwrap().len(), 13);
        assert_eq!(
            [ttl, ds],
            [json!(["ttl.quill. 604800 NS old."]), json!(["ds.quill. 60 NS old."])]
        );
        assert_eq!(shown(&shell, "odd", "state"), "held");
        cluster.save("r3", "release odd.quill.");
    }
}

/// Bug 2093.
#[test]
fn undo_refuses_a_date_before_the_history_of_a_cluster_that_was_founded_on_a_backup() {
    let (lost, shell) = scene("bank.quill. 60 NS old.\npen.quill. 60 NS old.\n");
    lost.save("r2", &redirect("bank", "evil"));
    shell.succeed("export --cluster cluster.json --backup backup");
    let [zone, owners] = ["zone", "owners"]
        .map(|it| std::fs::read_to_string(shell.folder.join("backup").join(it)).unwrap());
    drop(lost);
    let builder = Cluster::builder().sites(4).zone_text("quill.", &zone).owners_text(&owners);
    let cluster = builder.registrars(4).args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster).with("BACKEND", cluster.key_file("r1").display());
    let shell = shell.with("REGISTRAR", "r1").with("TIME", "2020-01-01T00:00:00Z");
    let undo = nth_step(RUNBOOK, "undo", 1);
    shell.fail(&undo, "go back to an export");

    cluster.save("r1", &redirect("pen", "evil"));
    let (code, printed) = shell.run(&undo);
    assert_eq!(code, Some(1), "{printed}");
    let first = printed.split("Give --since ").nth(1).unwrap().split(' ').next().unwrap();
    shell.with("TIME", first).succeed(&undo);
    assert_eq!(shown(&shell, "pen", "records"), json!(["pen.quill. 60 NS old."]));
}

/// It should be delegated again, but no update may name such a server.
#[test]
fn known_bug_2027_a_deleted_name_whose_only_server_is_no_host_name_stays_deleted() {
    let (cluster, shell) = scene("odd.quill. 60 NS ns_1.\n");
    cluster.save("r2", "update delete odd.quill.");
    shell.fail(&nth_step(RUNBOOK, "undo", 1), "skipped odd.quill.: no update may give it");
    assert_eq!(shown(&shell, "odd", "state"), "unregistered");
}

/// Bug 2220.
#[test]
fn a_registrars_own_key_frees_no_name_that_had_no_servers() {
    let (cluster, shell) = scene("bare.quill. 60 NS old.\nhost.quill. 60 NS old.\n");
    let glue = "update add ns.host.quill. 60 A 192.0.2.1";
    let bare =
        |it| format!("update delete {it}.quill. NS\nupdate add {it}.quill. 60 TXT undelegated\n");
    cluster.save("r3", &format!("{}{}{glue}", bare("bare"), bare("host")));
    cluster.save("r1", &(redirect("bare", "evil") + &redirect("host", "evil")));
    let shell = shell.with("REGISTRAR", "r1");

    let own = shell.with("BACKEND", cluster.key_file("r1").display());
    let log = own.succeed("log --cluster cluster.json --by r1 --json");
    let first: Value = serde_json::from_str(log.lines().next().unwrap()).unwrap();
    let from = format!("--from {}", first["number"]);
    for step in [0, 1, 1] {
        let (code, printed) =
            own.run(&nth_step(RUNBOOK, "undo", step).replace("--since $TIME", &from));
        assert!(code == Some(1) && printed.contains("2 skipped"), "{printed}");
    }
    let all = |field| ["bare", "host"].map(|it| shown(&shell, it, field));
    assert_eq!(
        (all("owner"), all("state")),
        ([json!("r1"), json!("r1")], [json!("held"), json!("held")])
    );
    shell.succeed(&nth_step(RUNBOOK, "undo", 1));
    assert_eq!(all("records"), [json!([]), json!(["ns.host.quill. 60 A 192.0.2.1"])]);
    assert_eq!(all("owner"), [json!("r1"), json!("r1")]);
}
