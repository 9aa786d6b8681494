//! Knot and NSD follow a site by NOTIFY, AXFR and IXFR while updates go on.

use super::*;
use outside::Secondary;
use std::{
    fmt::Write,
    net::SocketAddr,
    process::Command,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

/// Enough for a transfer of many messages.
const DELEGATIONS: usize = 3000;
/// How many new serials each secondary must be seen to reach under load.
const STEPS: usize = 4;

#[test]
fn knot_and_nsd_follow_a_site_under_load_and_their_zones_verify() {
    let more: String =
        (0..DELEGATIONS).map(|i| format!("d{i}.quill. 3600 IN NS ns.example.\n")).collect();
    let builder = Cluster::builder().sites(4).args(["--refresh", "off"]);
    let cluster = builder.zone_text(ORIGIN, &format!("{ZONE}{more}")).start();
    let primary = cluster.dns_address(1);
    assert!(complaints(&cluster, &transfer(primary, &[])).is_empty(), "loopback is let in");

    let secondaries = [Secondary::knot(ORIGIN, &[primary]), Secondary::nsd(ORIGIN, &[primary])];
    configure(&cluster, &secondaries);
    let whole_transfers = || cluster.log(1).matches("AXFR sent").count();
    let is_done = AtomicBool::new(false);
    let at_first = thread::scope(|scope| {
        scope.spawn(|| load(&cluster, &is_done));
        let following = scope.spawn(|| {
            secondaries.iter().for_each(await_new_serial);
            let at_first = whole_transfers();
            (0..STEPS).for_each(|_| secondaries.iter().for_each(await_new_serial));
            at_first
        });
        let at_first = following.join();
        is_done.store(true, Ordering::Relaxed);
        at_first.unwrap()
    });
    settle(&cluster);
    for secondary in &secondaries {
        wait_until("it has caught up", || serial(secondary.address()) == serial(primary));
    }
    assert_eq!(whole_transfers(), at_first, "an IXFR did not apply");

    let signed = dig_key();
    let zone = transfer(primary, &[&signed]);
    assert_eq!(content(&zone).len(), content(&export(&cluster)).len());
    for secondary in &secondaries {
        let copy = transfer(secondary.address(), &[]);
        assert_eq!(complaints(&cluster, &copy), Vec::<String>::new());
        assert!(copy == zone, "the copy differs from the primary's zone");
    }
    assert!(transfer(primary, &[]).is_empty(), "an unsigned request is let in");
    assert!(transfer(primary, &[&signed.replace("YSBz", "AAAA")]).is_empty(), "a wrong key is");
}

/// The NOTIFY leaves within a second of the update, so mostly in the outage.
#[test]
fn secondaries_catch_up_after_an_outage_that_follows_the_last_update() {
    let builder = Cluster::builder().sites(4).args(["--refresh", "off"]).no_restart();
    let cluster = builder.zone_text(ORIGIN, ZONE).start();
    let primary = cluster.dns_address(1);
    let secondaries = [Secondary::knot(ORIGIN, &[primary]), Secondary::nsd(ORIGIN, &[primary])];
    configure(&cluster, &secondaries);
    for round in 0..3 {
        settle(&cluster);
        for secondary in &secondaries {
            wait_until("it has caught up", || serial(secondary.address()) == serial(primary));
        }
        if round < 2 {
            cluster.save("r1", &format!("update add new{round}.quill. 60 NS ns.example.\n"));
            [3, 4].into_iter().for_each(|site| cluster.pause(site));
            thread::sleep(Duration::from_secs(4));
            [3, 4].into_iter().for_each(|site| cluster.resume(site));
            cluster.save("r1", "prereq yxdomain quill.\n");
        }
    }
}

#[test]
fn a_primary_that_was_replaced_or_killed_goes_on_by_ixfr() {
    let builder = Cluster::builder().sites(4).args(["--refresh", "off"]).no_restart();
    let cluster = builder.zone_text(ORIGIN, ZONE).start();
    let primary = cluster.dns_address(1);
    let secondaries = [Secondary::knot(ORIGIN, &[primary]), Secondary::nsd(ORIGIN, &[primary])];
    configure(&cluster, &secondaries);
    let change = |label: &str| {
        cluster.save("r1", &format!("update add {label}.quill. 60 NS ns.example.\n"));
        // A refusal makes another seal under the same serial.
        cluster.update(
            "r1",
            &format!("prereq nxdomain {label}.quill.\nupdate delete {label}.quill. NS\n"),
        );
        settle(&cluster);
        for secondary in &secondaries {
            wait_until("it has caught up", || serial(secondary.address()) == serial(primary));
        }
        cluster.log(1).matches("AXFR sent").count()
    };
    change("first");
    let whole_transfers = change("second");
    cluster.recover(1);
    assert_eq!(change("after-recovery"), whole_transfers);
    cluster.kill(1);
    cluster.start(1);
    assert_eq!(change("after-kill"), whole_transfers);
    for secondary in &secondaries {
        let copy = transfer(secondary.address(), &[]);
        assert_eq!(complaints(&cluster, &copy), Vec::<String>::new());
    }
}

#[test]
fn with_a_serial_period_transfers_and_exports_have_all_saved_updates_and_an_exact_seal() {
    let builder = Cluster::builder().sites(4).args(["--refresh", "off", "--serial-period", "2s"]);
    let cluster = builder.zone_text(ORIGIN, ZONE).start();
    let primary = cluster.dns_address(1);
    let secondaries = [Secondary::knot(ORIGIN, &[primary]), Secondary::nsd(ORIGIN, &[primary])];
    configure(&cluster, &secondaries);
    for (label, is_export) in [("exported", true), ("transferred", false)] {
        // The first may tick at once.
        for number in 1..=2 {
            cluster.save("r1", &format!("update add {label}{number}.quill. 60 NS ns.example.\n"));
        }
        cluster.query(1, &format!("{label}2.quill."), Rtype::NS);
        let zone = if is_export { export(&cluster) } else { transfer(primary, &[&dig_key()]) };
        let zone = format!("{zone:?}");
        assert!(zone.contains(&format!("{label}2")) && !zone.contains("pending="), "{zone}");
    }
    for secondary in &secondaries {
        wait_until("it has caught up", || serial(secondary.address()) == serial(primary));
        let copy = transfer(secondary.address(), &[]);
        assert_eq!(complaints(&cluster, &copy), Vec::<String>::new());
    }
}

#[test]
fn with_a_long_period_the_serial_ticks_for_older_soas_and_whole_transfers_and_not_for_secondaries()
{
    let builder = Cluster::builder().sites(4).mirrors(1);
    let builder = builder.args(["--refresh", "off", "--serial-period", "1h"]);
    let cluster = builder.zone_text(ORIGIN, ZONE).start();
    let (primary, mirror) =
        (cluster.dns_address(1), cluster.description().mirrors[1].dns_address());
    wait_until("each site has a serial of its own", || serial(primary) == Some(4));
    assert!(cluster.site_command("recover", 2).arg("--cold").status().unwrap().success());
    wait_until("site 2 has one again", || serial(primary) == Some(6));

    let secondaries =
        [Secondary::knot, Secondary::nsd, Secondary::bind].map(|start| start(ORIGIN, &[primary]));
    configure(&cluster, &secondaries);
    let await_secondaries = |expected| {
        for secondary in &secondaries {
            wait_until("it has caught up", || serial(secondary.address()) == Some(expected));
        }
    };
    await_secondaries(6);
    let fetches: [&dyn Fn() -> String; 3] =
        [&|| export(&cluster), &|| transfer(primary, &[&dig_key(), "+time=20"]), &|| {
            transfer(mirror, &["+time=20"])
        }];
    for (next, fetch) in (7..).zip(fetches) {
        cluster.save("r1", &format!("update add early{next}.quill. 60 NS ns.example.\n"));
        assert!(fetch().contains(&format!("early{next}.quill.")), "serial {next}");
        cluster.save("r1", &format!("update add late{next}.quill. 60 NS ns.example.\n"));
        await_secondaries(next);
        assert_eq!(serial(primary), Some(next));
    }
}

/// NSD 4.6.1 crashes on a delegation of 254 octets that has an address at the cut, and stays stale.
#[test]
fn nsd_follows_the_longest_delegation_that_is_accepted() {
    let builder = Cluster::builder().sites(4).args(["--refresh", "off"]);
    let cluster = builder.zone_text(ORIGIN, ZONE).start();
    let primary = cluster.dns_address(1);
    let secondaries = [Secondary::nsd(ORIGIN, &[primary])];
    configure(&cluster, &secondaries);
    // Only an incremental transfer crashes it, so it has the zone before each change.
    let await_nsd = || {
        settle(&cluster);
        wait_until("NSD has caught up", || serial(secondaries[0].address()) == serial(primary));
    };
    let is_accepted = |octets: usize| {
        await_nsd();
        let cut = format!("{0}.{0}.{0}.{1}.quill.", "x".repeat(63), "x".repeat(octets - 200));
        let lines = format!("update add {cut} 60 NS {cut}\nupdate add {cut} 60 A 192.0.2.1\n");
        cluster.update("r1", &lines).status.success()
    };
    let accepted = [253, 254, 255].map(is_accepted);
    cluster.save("r1", "update add after.quill. 60 NS ns.example.\n");
    await_nsd();
    assert_eq!(accepted, [true, false, false]);
}

/// The option with which `dig` signs as a secondary.
pub fn dig_key() -> String {
    format!("-yhmac-sha256:{}:{}", Secondary::KEY, Secondary::SECRET)
}

/// Restarts site 1 as the primary of these alone.
pub fn configure(cluster: &Cluster, secondaries: &[Secondary]) {
    let file = cluster.site_dir(1).join("site.toml");
    let settings = fs::read_to_string(&file).unwrap() + &settings_for(secondaries);
    cluster.stop(1);
    fs::write(file, settings).unwrap();
    cluster.start(1);
}

/// What makes a site or a mirror the primary of these alone.
pub fn settings_for(secondaries: &[Secondary]) -> String {
    let (key, secret) = (Secondary::KEY, Secondary::SECRET);
    let notify = |it: &Secondary| format!("{{ to = '{}', key = '{key}' }}", it.address());
    let notify = secondaries.iter().map(notify).collect::<Vec<_>>().join(", ");
    format!(
        "
[dns.secondaries]
keys = [{{ name = '{key}', algorithm = 'hmac-sha256', secret = '{secret}' }}]
allow = [{{ from = '127.0.0.1/32', key = '{key}' }}]
notify = [{notify}]
"
    )
}

/// Adds, changes and deletes delegations, with glue and empty non-terminals.
fn load(cluster: &Cluster, is_done: &AtomicBool) {
    for round in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
        let mut script = String::new();
        for i in round * 20..(round + 1) * 20 {
            let (new, old) = (format!("n{i}.e{round}.quill."), i.max(50) - 50);
            let _ = writeln!(script, "update add {new} 60 NS ns.{new}");
            let _ = writeln!(script, "update add ns.{new} 60 A 192.0.2.1");
            let _ = writeln!(script, "update add {new} 60 DS {}", ds(i as u16));
            let _ = writeln!(script, "update delete n{old}.e{}.quill. DS", old / 20);
        }
        cluster.save("r1", &script);
        let verb = if round % 3 == 0 { "add" } else { "delete" };
        let ttl = if round % 3 == 0 { "60" } else { "" };
        cluster.save("r1", &format!("update {verb} in.and.out.quill. {ttl} NS ns.example.\n"));
    }
}

pub fn serial(server: SocketAddr) -> Option<u32> {
    dns::ask(server, ORIGIN, Rtype::SOA, Duration::from_secs(1)).ok()?.serial()
}

/// The SOA's refresh time is longer than any test, so only a NOTIFY brings this about.
fn await_new_serial(secondary: &Secondary) {
    let before = serial(secondary.address());
    wait_until("the secondary has a new serial", || serial(secondary.address()) > before);
}

/// The records that `dig` gets by AXFR, sorted, with the SOA first and once.
pub fn transfer(server: SocketAddr, args: &[&str]) -> String {
    let mut dig = Command::new("dig");
    dig.arg(format!("@{}", server.ip())).args(["-p", &server.port().to_string(), ORIGIN, "AXFR"]);
    let text = outside::run(dig.args(args), "").text;
    let records = fields(&text).filter(|fields| fields[3] != "TSIG");
    let mut lines: Vec<_> = records.map(|it| (it[3] != "SOA", it.join(" ") + "\n")).collect();
    assert!(lines.is_empty() || !text.contains("verify"), "dig does not trust a signature");
    lines.sort();
    lines.dedup();
    lines.into_iter().map(|(_, line)| line).collect()
}
