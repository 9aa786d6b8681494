//! Keys' roles and limits: in the status, in a backup, and in a cluster that is founded on that.

use crate::harness::{Machine, Ports, wait_for};
use serde_json::{Value, json};

fn order(machine: &Machine, action: &str) {
    machine.shell("rm -f proposal.json");
    machine.succeed(&format!("operator propose {action}"));
    for name in ["o1", "o2"] {
        machine.succeed(&format!(
            "operator approve proposal.json --key c/operators/{name}.secret --yes"
        ));
    }
    machine.succeed("operator submit proposal.json");
}

fn backup(machine: &Machine, dir: &str) -> Value {
    machine.succeed(&format!("export --cluster {dir}/cluster.json --backup {dir}-backup"));
    machine.json(&format!("{dir}-backup/registrars"))
}

#[test]
fn a_cluster_that_is_founded_on_a_backup_has_its_registrars_with_their_roles_and_limits() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let options = format!("--sites 4 --refresh off --port {}", ports.base);
    machine.write("zone", "@ 60 SOA a. b. 1 1 1 1 1\n@ NS a.\nink NS a.\npen NS a.\n");
    let mut up = machine.up(&format!("--dir c --zone zone --registrars 4 {options}"));
    machine.shell("cp c/genesis.json c/cluster.json .");
    backup(&machine, "c");
    machine.shell("cp c-backup/registrars older");
    for action in [
        "set-role r4 backend",
        "suspend r2",
        "set-quota r3 --growth-mib 7 --deletions-per-hour 5",
        "set-quota --outcomes 9000 --deletions-per-hour off",
        "set-quota r4 --redirections-per-hour 1",
    ] {
        order(&machine, action);
    }
    machine.succeed("registrar keygen r1 --dir changed");
    order(&machine, &format!("change-key {}", machine.shell("ls changed/*.key").trim()));
    let saved = backup(&machine, "c");
    let quota = |growth_mib, outcomes| json!({"growth_mib": growth_mib, "outcomes": outcomes});
    let rights =
        |role, suspended, limits| json!({"role": role, "suspended": suspended, "limits": limits});
    let expected = json!({
        "default_limits": {"quota": quota(512, 9_000), "deletions": "off"},
        "keys": {
            "r2": rights("registrar", true, json!({})),
            "r3": rights("registrar", false, json!({"quota": quota(7, 4_000_000), "deletions": {"per-hour": 5}})),
            "r4": rights("backend", false, json!({"redirections": {"per-hour": 1}})),
        }
    });
    assert_eq!(saved["rights"], expected);
    let kept = |from: &Value, to: &Value| {
        [0, 1, 2, 3, 4].map(|k| from["registrars"][k] == to["registrars"][k])
    };
    assert_eq!(kept(&machine.json("genesis.json"), &saved), [false, true, true, true, true]);
    up.stop(nix::sys::signal::Signal::SIGTERM);

    let files =
        "--zone c-backup/zone --owners c-backup/owners --restore-registrars c-backup/registrars";
    let cards = String::from_iter((1..=4).map(|id| format!(" c/site-{id}/card.json")));
    let operators = String::from_iter((1..=3).map(|k| format!(" c/operators/o{k}.operator")));
    let genesis = format!("genesis {files} --cards{cards} --operators{operators} --out new.json");
    machine.fail(&format!("{genesis} --origin other."), "another zone");
    let revoked = machine.shell("ls c/registrars/Kr1.*.key");
    machine.fail(&format!("{genesis} --origin quill. --registrars {revoked}"), "had replaced");
    let mixed = |command: &str| command.replace("c-backup/registrars", "older");
    machine.fail(&mixed(&format!("{genesis} --origin quill.")), "of different exports");
    machine.fail(&mixed(&format!("up --dir e {files} {options}")), "of different exports");
    machine.succeed("registrar keygen r2 --dir keys");
    let new_key = machine.shell("ls keys/*.key");
    machine.succeed(&format!("{genesis} --origin quill. --registrars {new_key}"));
    let mut new = machine.json("new.json");
    let dates = new["rights"].as_object_mut().unwrap().remove("backup_dates").unwrap();
    assert_eq!(Vec::from_iter(dates.as_object().unwrap().keys()), ["r1", "r3", "r4"]);
    let replaced = new["rights"].as_object_mut().unwrap().remove("revoked");
    assert_eq!(replaced, Some(json!([saved["revoked"][0], saved["registrars"][1]])));
    assert_eq!((&new["rights"], kept(&saved, &new)), (&expected, [true, false, true, true, true]));

    let plain = genesis.replace("--restore-registrars c-backup/registrars", "");
    let keys = machine.shell("echo --origin quill. --registrars c/registrars/*.key");
    // Without that file the wait counts from the present, which must differ from the backup's date here.
    let clock_s = || machine.shell("date +%s").trim().parse::<u64>().unwrap();
    machine.shell(&format!("until [ $(date +%s) -gt {} ]; do sleep 0.1; done", dates["r1"]));
    let began_s = clock_s();
    machine.succeed(&format!("{} {keys}", plain.replace("new.json", "plain.json")));
    let present = began_s..=clock_s();
    assert_eq!(dates["r1"], saved["latest_date_s"]);
    // Bug 2225. The sites' clocks were an hour behind.
    let (true_s, behind) = (dates["r1"].as_u64().unwrap(), "behind.json");
    machine.shell(&format!(
        "sed 's/time_ms=[0-9]*/time_ms={}000/' c-backup/registrars > behind",
        true_s - 3600
    ));
    let command = genesis.replace(files, "--zone zone --restore-registrars behind");
    machine.succeed(&format!("{} --origin quill.", command.replace("new.json", behind)));
    assert_eq!(machine.json(behind)["rights"]["backup_dates"]["r1"], true_s);
    let plain_s = machine.json("plain.json")["rights"]["backup_dates"]["r2"].as_u64().unwrap();

    // Bug 2101. The backup is dated in the year 2096.
    machine.shell("sed 's/time_ms=[0-9]*/time_ms=4000000000000/' c-backup/registrars > ahead");
    let ahead = genesis.replace(files, "--zone zone --restore-registrars ahead");
    machine.succeed(&format!("{} --origin quill.", ahead.replace("new.json", "ahead.json")));
    let date_s = machine.json("ahead.json")["rights"]["backup_dates"]["r1"].as_u64().unwrap();
    assert!((true_s..=clock_s()).contains(&date_s), "{date_s}");
    assert!(present.contains(&plain_s), "{plain_s}");

    let _up = machine.up(&format!("--dir d {files} {options}"));
    assert_eq!(backup(&machine, "d")["rights"], expected);
    let again = format!("{} --origin quill.", genesis.replace("c-backup", "d-backup"));
    let again = again.replace("new.json", "again.json");
    for key in [&revoked, &machine.shell("ls c/registrars/Kr2.*.key")] {
        machine.fail(&format!("{again} --registrars {key}"), "had replaced");
    }
    let redirect =
        |name| machine.update("d", "r4", "", &format!("update add {name}.quill. 60 NS b.\nsend\n"));
    assert_eq!(["ink", "pen"].map(|it| redirect(it).code), [Some(0), Some(1)]);
    wait_for("the status to name the key", || {
        let status = machine.run("status --cluster d/cluster.json --state-dir seen", "");
        (status.code == Some(1) && status.stdout.contains("The key r4 has made 1 such"))
            .then_some(())
    });
}
