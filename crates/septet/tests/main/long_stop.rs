//! Stops that outlast the signatures. The cluster first runs under libfaketime, 30 days ago.

use crate::harness::{Machine, Ports, Running, dig, wait_for};
use nix::sys::signal::Signal;
use serde_json::Value;

/// Founds a cluster in the past with a zone of so many delegations, and stops it.
fn found_long_ago(machine: &Machine, options: &str, delegations: usize) {
    let mut zone = "$TTL 60\n@ SOA ns.example. a.example. 1 1 1 1 1\n@ NS ns.example.\n".to_owned();
    zone.extend((0..delegations).map(|k| format!("d{k} NS ns.example.\n")));
    machine.write("zone", &zone);
    run_long_ago(machine, &format!("--zone zone --origin quill. {options}")).stop(Signal::SIGTERM);
}

fn run_long_ago(machine: &Machine, options: &str) -> Running {
    let library = machine.shell("ls /usr/lib/*/faketime/libfaketimeMT.so.1");
    let past =
        format!("env LD_PRELOAD={} FAKETIME=-30d FAKETIME_DONT_FAKE_MONOTONIC=1", library.trim());
    let up = machine.spawn_under(&past, &format!("up {options}"));
    wait_for("`ready`", || up.stdout().starts_with("ready").then_some(()));
    up
}

fn start(machine: &Machine, site: u8) -> Running {
    machine.spawn(&format!("site run --quiet --dir c/site-{site} --refresh off --confirm-date"))
}

fn status(machine: &Machine) -> Value {
    serde_json::from_str(&machine.run("status --cluster c/cluster.json --json", "").stdout).unwrap()
}

/// Whether what `dig` printed has signatures, all of which still hold.
fn is_signed_for_today(machine: &Machine, reply: &str) -> bool {
    let now = machine.shell("date -u +%Y%m%d%H%M%S");
    let records = reply.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let signatures = records.filter(|words| words.get(3) == Some(&"RRSIG"));
    let holds = Vec::from_iter(signatures.map(|words| words[8] > now.trim()));
    !holds.is_empty() && !holds.contains(&false)
}

#[test]
fn the_apex_is_valid_from_the_first_seal_and_the_rest_is_renewed_while_updates_are_saved() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let options = format!("--dir c --sites 4 --refresh off --port {}", ports.base);
    found_long_ago(&machine, &options, 30_000);
    let _sites = [1, 2, 3, 4].map(|site| start(&machine, site));
    let ask = |question: &str| dig("127.0.0.1", ports.base + 1, &format!("+dnssec {question}"));

    wait_for("a new seal", || {
        is_signed_for_today(&machine, &ask("_seal.quill. TXT")).then_some(())
    });
    for question in ["quill. DNSKEY", "quill. SOA", "quill. NS", "quill. A", "d7.quill. NS"] {
        let reply = ask(question);
        let is_withheld = question.starts_with("d7") && reply.contains("EDE: 7");
        assert!(is_signed_for_today(&machine, &reply) || is_withheld, "{reply}");
    }
    let added = machine.update("c", "r1", "", "update add new.quill. 60 NS ns.example.\nsend\n");
    assert_eq!(added.code, Some(0), "{added:?}");
    wait_for("the renewal to end", || {
        let status = status(&machine);
        assert!(!status["advice"].to_string().contains("runbooks"), "{status}");
        (status["health"] == "ok").then_some(())
    });
    assert!((0..20).all(|k| is_signed_for_today(&machine, &ask(&format!("d{k}.quill. NS")))));
}

#[test]
fn a_site_that_was_away_sends_no_expired_signature_while_it_catches_up() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let options = format!("--dir c --sites 4 --refresh off --port {}", ports.base);
    found_long_ago(&machine, &options, 5_000);
    let peers = [1, 2, 3].map(|site| start(&machine, site));
    let is_renewed =
        || is_signed_for_today(&machine, &dig("127.0.0.1", ports.base + 1, "+dnssec quill. SOA"));
    wait_for("a new seal", || is_renewed().then_some(()));
    let _away = (peers, start(&machine, 4));
    let port = ports.base + 4;
    wait_for("site 4 to catch up", || {
        let reply = dig("127.0.0.1", port, "+dnssec quill. DNSKEY");
        let is_new = is_signed_for_today(&machine, &reply);
        assert!(is_new || !reply.contains("RRSIG"), "{reply}");
        is_new.then_some(())
    });
}

#[test]
fn sites_that_were_restored_from_an_old_snapshot_are_not_told_to_confirm_the_date() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let options = format!("--dir c --sites 4 --refresh off --port {}", ports.base);
    found_long_ago(&machine, &options, 1);
    machine.shell("cp -a c snapshot");
    let mut up = run_long_ago(&machine, &options);
    let heights = || {
        let rows = status(&machine)["replicas"].take();
        Vec::from_iter(rows.as_array().unwrap().iter().map(|row| row["height"].as_u64()))
    };
    let later = heights().into_iter().flatten().max().map(|height| height + 3);
    wait_for("later versions", || heights().iter().all(|height| *height > later).then_some(()));
    up.stop(Signal::SIGTERM);

    let advice_once_all_wait = || {
        let run = |site| format!("site run --quiet --dir c/site-{site} --refresh off");
        let mut sites = [1, 2, 3, 4].map(|site| machine.spawn(&run(site)));
        let advice = wait_for("all sites to ask for their date", || {
            let status = machine.run("status --cluster c/cluster.json --json", "").stdout;
            (status.matches("date-unconfirmed").count() == 4).then_some(status)
        });
        for site in &mut sites {
            site.stop(Signal::SIGTERM);
        }
        advice
    };
    let stopped = advice_once_all_wait();
    assert!(stopped.contains("--confirm-date") && !stopped.contains("rolled back"), "{stopped}");
    machine.shell("rm -r c; mv snapshot c");
    let restored = advice_once_all_wait();
    assert!(restored.contains("rolled back") && !restored.contains("--confirm-date"), "{restored}");
}

/// The latest view in site 1's vote journal.
fn last_journaled_view(machine: &Machine) -> u64 {
    let mut last = 0;
    for path in machine.shell("realpath c/site-1/data/1/votes-*/*").lines() {
        let file = std::fs::read(path).unwrap();
        let mut rest = file.get(4096..).unwrap_or_default();
        // A record has its length, a checksum, the oldest view, and the sections by view. Digests may follow.
        while let Some(length) = rest.first_chunk() {
            let end = 16 + u32::from_be_bytes(*length) as usize;
            let sections = rest
                .get(24..end)
                .and_then(|mut bytes| borsh::BorshDeserialize::deserialize(&mut bytes).ok());
            let sections: Vec<(u64, Vec<u8>)> = sections.unwrap_or_default();
            last = sections.iter().map(|(view, _)| *view).fold(last, u64::max);
            rest = rest.get(end..).unwrap_or_default();
        }
    }
    assert!(last > 0, "no vote was found");
    last
}

/// Only a finalized block prunes the vote journal, so views that time out would fill the disks.
#[test]
fn no_views_pile_up_while_the_date_is_unconfirmed() {
    let (machine, ports) = (Machine::new(), Ports::claim());
    let options = format!("--dir c --sites 4 --refresh off --port {}", ports.base);
    found_long_ago(&machine, &options, 1);
    let before = last_journaled_view(&machine);
    let run = |site| format!("site run --quiet --dir c/site-{site} --refresh off");
    let [one, two, three, _four] = [1, 2, 3, 4].map(|site| machine.spawn(&run(site)));
    // That is reported after 8 s, which is time for some twenty views.
    wait_for("the stall to be reported", || {
        machine.shell("cat c/site-1/site.log").contains("problem=stalled").then_some(())
    });
    let after = last_journaled_view(&machine);
    assert!(after < before + 8, "view {before} has become {after}");

    let _confirmed = [(1, one), (2, two), (3, three)].map(|(site, mut warden)| {
        warden.stop(Signal::SIGTERM);
        start(&machine, site)
    });
    let added = machine.update("c", "r1", "", "update add new.quill. 60 NS ns.example.\nsend\n");
    assert_eq!(added.code, Some(0), "{added:?}");
}
