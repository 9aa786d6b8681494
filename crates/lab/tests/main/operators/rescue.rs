//! docs/runbooks/renew-signatures.md, and then docs/runbooks/refound.md.

use super::*;
use crate::faults::recovery::memory;
use septet_client::{Client, Outcome, RegistrarKey, SignedUpdate, script};
use septet_lab::{cluster::PATIENCE, dns, zone::Zone};
use std::{
    net::TcpStream,
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

const RENEW: &str = include_str!("../../../../../docs/runbooks/renew-signatures.md");
pub(super) const REFOUND: &str = include_str!("../../../../../docs/runbooks/refound.md");
pub(super) const SURVIVORS: [Site; 3] = [2, 5, 7];
const LIFETIME_S: u64 = 14 * 86_400;

fn now_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

/// The height in the seal and the serial that a server shows.
pub(super) fn standing(server: SocketAddr) -> Option<(u64, u32)> {
    let ask = |name, rtype| dns::ask(server, name, rtype, Duration::from_secs(1)).ok();
    let in_class_chaos = || {
        let query = b"\0\0\0\0\0\x01\0\0\0\0\0\0\x05_seal\x05quill\0\0\x10\0\x03";
        height_in(&dns::over_tcp(server, query, Duration::from_secs(1)).ok()?)
    };
    Some((
        height(&ask("_seal.quill.", Rtype::TXT)?).or_else(in_class_chaos)?,
        ask("quill.", Rtype::SOA)?.serial()?,
    ))
}

fn height(seal: &dns::Reply) -> Option<u64> {
    height_in(&seal.records(Rtype::TXT).next()?.rdata)
}

fn height_in(bytes: &[u8]) -> Option<u64> {
    let text = String::from_utf8_lossy(bytes);
    let digits = text.split_once("height=")?.1.split(|c: char| !c.is_ascii_digit()).next()?;
    digits.parse().ok()
}

/// The first reply that is not a bare SERVFAIL. No query may be lost, and none refused after `deadline`.
#[track_caller]
pub(super) fn answer_by(
    deadline: Instant,
    server: SocketAddr,
    name: &str,
    rtype: Rtype,
) -> dns::Reply {
    loop {
        let is_late = Instant::now() > deadline;
        let reply = dns::ask(server, name, rtype, Duration::from_secs(1)).unwrap();
        if reply.rcode != Rcode::SERVFAIL {
            return reply;
        }
        assert!(reply.answer.is_empty() && reply.authority.is_empty(), "{reply:?}");
        assert!(!is_late, "{name} {rtype} is still refused");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Whether it answers with the zone's key, signed and marked. A survivor shows no serial before its renewal.
pub(super) fn serves(server: SocketAddr) -> bool {
    let reply = dns::ask(server, "quill.", Rtype::DNSKEY, Duration::from_secs(1));
    reply.is_ok_and(|it| {
        it.marked && it.answer.iter().map(|record| record.rtype).eq([Rtype::DNSKEY, Rtype::RRSIG])
    })
}

/// Whether `denial` has no SOA, or is marked and has one that only `site` may show while in doubt.
pub(super) fn cannot_be_matched(cluster: &Cluster, site: Site, denial: &dns::Reply) -> bool {
    let sites = u32::from(*cluster.sites().end());
    denial.serial().is_none_or(|serial| denial.marked && serial % sites == u32::from(site) % sites)
}

/// Whether it has a denial and the zone's key, and keeps both its serial and its seal to itself.
fn serves_without_serial(cluster: &Cluster, site: Site) -> bool {
    let ask = |name, rtype| cluster.first_reply(site, name, rtype);
    let denial = ask("no-such-name.quill.", Rtype::A);
    serves(cluster.dns_address(site))
        && denial.rcode == Rcode::NXDOMAIN
        && cannot_be_matched(cluster, site, &denial)
        && [ask("quill.", Rtype::SOA).rcode, ask("_seal.quill.", Rtype::TXT).rcode]
            == [Rcode::SERVFAIL; 2]
}

fn submit(sites: &septet_client::Cluster, update: &SignedUpdate) -> Outcome {
    let deadline = Instant::now() + PATIENCE;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { Client::new(sites).submit(update, deadline).await })
}

/// Saves `last`, and loses four sites. The survivors' stores are as if they had been too slow for
/// that update, so only its block is on their disks. Gives what the cluster last showed.
fn disaster(cluster: &mut Cluster) -> (u64, u32) {
    let stores = || {
        let data = SURVIVORS.map(|site| cluster.site_dir(site).join("data"));
        let incarnations = data.into_iter().flat_map(|data| fs::read_dir(data).unwrap().flatten());
        incarnations.flat_map(|it| fs::read_dir(it.path().join("steps")).unwrap().flatten())
    };
    // A witness hears only of what a store has flushed, so it would not know of that update either.
    let witnesses = fs::read_dir(cluster.dir().join("witnesses")).unwrap().flatten();
    let witnesses: Vec<_> =
        witnesses.filter_map(|file| Some((file.path(), fs::read(file.path()).ok()?))).collect();
    let sizes: Vec<_> =
        stores().map(|file| (file.path(), file.metadata().unwrap().len())).collect();
    cluster.save("r1", &add("last"));
    let shown = standing(cluster.dns_address(1)).unwrap();
    cluster.kill_all();
    for (file, content) in witnesses {
        fs::write(file, content).unwrap();
    }
    for (file, size) in sizes {
        fs::File::options().write(true).open(file).unwrap().set_len(size).unwrap();
    }
    for lost in cluster.sites().filter(|site| !SURVIVORS.contains(site)) {
        fs::remove_dir_all(cluster.site_dir(lost)).unwrap();
    }
    shown
}

/// Step 1. Gives the survivors' servers.
fn withdraw(shell: &Shell) -> [Running; 3] {
    let shell = shell.with("LOST", "1,3,4,6").with("HONEST", "2,5,7");
    SURVIVORS.map(|site| {
        shell.at(site).succeed(&step(RENEW, "rescue withdraw"));
        if site == SURVIVORS[1] {
            shell.at(site).fail(&step(RENEW, "rescue settle"), "it takes those of 3 sites");
        }
        shell.at(site).spawn(&step(RENEW, "site run"))
    })
}

/// Step 2.
fn settle_all(shell: &Shell) {
    let shell = shell.with("HONEST", "2,5,7");
    let estates = SURVIVORS.map(|site| shell.at(site).succeed(&step(RENEW, "rescue settle")));
    assert!(estates.iter().all(|it| *it == estates[0] && !it.contains("warning")), "{estates:?}");
}

/// Steps 1 and 2. Gives the survivors' servers.
pub(super) fn settle(shell: &Shell) -> [Running; 3] {
    let servers = withdraw(shell);
    settle_all(shell);
    servers
}

/// Step 3.
pub(super) fn approve_renewal(shell: &Shell) {
    let sign = step(RENEW, "rescue renew");
    shell.at(2).with("SIGNERS", "2,5,7").succeed(&step(RENEW, "rescue propose-renewal"));
    shell.approve(&step(RENEW, "operator approve"), "o1");
    shell.at(2).fail(&sign, "2 different operators");
    shell.approve(&step(RENEW, "operator approve"), "o2");
}

/// Steps 3 and 4, with a crash of all signers on the way.
fn renew(shell: &Shell) {
    approve_renewal(shell);
    let sign = step(RENEW, "rescue renew");
    let signers = SURVIVORS.map(|site| shell.at(site).spawn(&sign));
    let has_batch = |site| shell.folder.join(format!("site-{site}/rescue/signatures/1")).exists();
    wait_until("all have the first batch", || SURVIVORS.into_iter().all(has_batch));
    drop(signers);
    let sign = &sign;
    thread::scope(|scope| {
        for signer in SURVIVORS.map(|site| scope.spawn(move || shell.at(site).succeed(sign))) {
            assert!(!signer.join().unwrap().contains("kept 0 "));
        }
    });
}

/// Steps 1 to 6. Gives the new wardens.
pub(super) fn refound(shell: &Shell, ports: &Ports) -> Vec<Running> {
    refound_with(shell, ports, || shell.at(2).fail(&step(RENEW, "rescue renew"), "signs no more"))
}

/// The same, with something else to try once the survivors have dealt.
pub(super) fn refound_with(
    shell: &Shell,
    ports: &Ports,
    once_dealt: impl FnOnce(),
) -> Vec<Running> {
    refound_by(REFOUND, shell, ports, once_dealt)
}

/// The same by a `runbook` with other options.
pub(super) fn refound_by(
    runbook: &str,
    shell: &Shell,
    ports: &Ports,
    once_dealt: impl FnOnce(),
) -> Vec<Running> {
    let new = |site| {
        let administrator = format!("administrators/site-{site}.administrator");
        shell
            .with("N", site)
            .with("NEW", format!("new-{site}"))
            .with("ADMINISTRATOR", administrator)
    };
    for site in 1..=7 {
        new(site).init(&step(runbook, "site init"), site, ports);
        shell.copy(&format!("new-{site}/card.json"), &format!("card-{site}.json"));
    }
    shell.at(5).succeed(&step(runbook, "rescue propose-founding"));
    shell.approve(&step(runbook, "operator approve"), "o2");
    shell.at(5).fail(&step(runbook, "rescue deal"), "2 different operators");
    shell.approve(&step(runbook, "operator approve"), "o3");
    shell.approve_for_sites(&step(runbook, "operator approve"), &[2, 5]);
    shell.at(5).fail(&step(runbook, "rescue deal"), "administrators of 3 different sites");
    // A runbook that is pasted into a shell goes on after a step has failed.
    let erase = step(runbook, "rescue erase");
    shell.at(5).fail(&erase, "new-genesis.json");
    shell.at(5).fail(&erase.replace("new-genesis", "genesis"), "founded on this one's estate");
    shell.approve_for_sites(&step(runbook, "operator approve"), &[7]);
    for site in SURVIVORS {
        shell.at(site).succeed(&step(runbook, "rescue deal"));
    }
    once_dealt();
    shell.succeed(&step(runbook, "rescue found"));
    shell.copy("site-7/rescue/estate", "estate");
    shell.at(5).fail(&erase, "nothing was erased");
    let start = |site| {
        new(site).succeed(&step(runbook, "rescue join"));
        new(site).spawn(&(step(runbook, "site run") + " --refresh off"))
    };
    let wardens = (1..=7).map(start).collect();
    shell.succeed(&step(runbook, "cluster-file"));
    wardens
}

#[test]
fn three_survivors_renew_the_signatures_and_found_the_cluster_again() {
    let mut cluster = Cluster::builder()
        .zone(&Zone { registrars: 2, ..Zone::new(2_500) })
        .args(["--refresh", "off"])
        .start();
    let (shell, ports, old) =
        (Shell::of(&cluster), Ports::reserve().unwrap(), cluster.description().clone());
    shell.succeed("site recover 5 --dir .");
    let key = RegistrarKey::load(cluster.key_file("r1")).unwrap();
    let replayed = script::parse(&(add("gone") + "\nsend\n"), &old.origin).unwrap();
    let replayed = replayed[0].sign(&key, SystemTime::now(), Duration::from_secs(3_600));
    assert!(matches!(submit(&old, &replayed), Outcome::Saved { .. }));
    cluster.save("r1", "update delete gone.quill.");
    // A survivor testifies although its replacement has been ordered.
    let unused = Ports::reserve().unwrap();
    replace::approved(&shell, 2, &unused).succeed(&replace::submit());
    fs::remove_dir_all(cluster.dir().join("new-2")).unwrap();
    let status = |file| shell.succeed(&format!("status --json --state-dir seen --cluster {file}"));
    status("cluster.json");
    let before = disaster(&mut cluster);
    let lost_s = now_s();

    let mut old_servers = Vec::from(withdraw(&shell));
    let survivors = SURVIVORS.map(|site| cluster.dns_address(site));
    wait_until("the survivors serve", || survivors.iter().all(|it| serves(*it)));
    // None has the version with this name, and one of any three has its block.
    let refuses =
        |site| cluster.first_reply(site, "last.quill.", Rtype::DS).rcode == Rcode::SERVFAIL;
    assert!(SURVIVORS.into_iter().any(refuses), "all deny a saved update");
    settle_all(&shell);
    wait_until("none denies it", || SURVIVORS.into_iter().all(refuses));
    assert!(SURVIVORS.iter().all(|site| serves_without_serial(&cluster, *site)));
    // A validator whose clock stands just after all that the old cluster signed has expired.
    let clock = format!("  val-override-date: \"{}\"", lost_s + LIFETIME_S + 1);
    let later = || Unbound::start(&old.dnskey, &survivors, &clock);
    assert_eq!(later().resolve("quill.", Rtype::NS).0, Security::Bogus);
    wait_until("new signatures would outlast that", || now_s() > lost_s + 1);

    renew(&shell);
    let is_renewed = |it: &SocketAddr| standing(*it).is_some_and(|now| now.1 >= before.1);
    wait_until("the survivors serve the renewed zone", || survivors.iter().all(is_renewed));
    let renewed = standing(survivors[0]).unwrap();
    assert!(renewed.0 > before.0, "{renewed:?} after {before:?}");
    let unbound = later();
    assert_validates(&unbound, &["last"]);
    for number in 0..200 {
        assert_eq!(unbound.resolve(&format!("x{number}.quill."), Rtype::A).0, Security::Secure);
    }

    let mut wardens = refound(&shell, &ports);
    let new = shell.wait_until_all_serve("new-cluster.json");
    let servers: Vec<_> = new.replicas.iter().map(|replica| replica.dns_address()).collect();
    // A site that has just started has 5 s (crates/check/README.md), and refuses whenever it lacks a lease.
    let deadline = Instant::now() + Duration::from_secs(5);
    let ask = |name, rtype| answer_by(deadline, servers[0], name, rtype);
    let (seal, soa) = (ask("_seal.quill.", Rtype::TXT), ask("quill.", Rtype::SOA));
    assert_eq!([seal.rcode, soa.rcode], [Rcode::NOERROR; 2]);
    let founded = (height(&seal).unwrap(), soa.serial().unwrap());
    assert!(founded.0 > renewed.0 && founded.1 > renewed.1, "{founded:?} after {renewed:?}");
    wait_until("the survivors have learned of it untold", || {
        !survivors.iter().any(|it| serves(*it))
    });
    let seen = fs::read_dir(shell.folder.join("seen")).unwrap().map(|it| it.unwrap().path());
    assert_eq!(seen.filter(|it| it.extension().is_none_or(|it| it != "lock")).count(), 1);
    assert!(status("new-cluster.json").contains("\"rollback\": null"), "a re-founding is no fork");
    let (approve, deal) = (step(REFOUND, "operator approve"), step(REFOUND, "rescue deal"));
    let second = |command: &str| {
        command.replace("founding.json", "second.json").replace("dealing-", "second-")
    };
    let propose =
        second(&step(REFOUND, "rescue propose-founding")).replace("--first", "--above-serial 1");
    shell.at(5).fail(&propose, "dealt to before is running");
    let abandon = second(&deal) + " --abandon";
    wardens.drain(4..);
    // A process that ends closes its ports one by one, and the command asks this one.
    let listens = |site| {
        let file = shell.folder.join(format!("new-{site}/card.json"));
        let card: septet_ledger::SiteCard = septet_warden::files::read_json(&file).unwrap();
        TcpStream::connect(card.transfer_address(1)).is_ok()
    };
    wait_until("three sites have ended", || !(5..=7).any(listens));
    // The other four count as running until their last leases have ended, within a second.
    std::thread::sleep(Duration::from_secs(2));
    shell.at(5).succeed(&propose);
    ["o1", "o2"].iter().for_each(|operator| shell.approve(&second(&approve), operator));
    shell.approve_for_sites(&second(&approve), &SURVIVORS);
    shell.age("second.json");
    shell.at(5).fail(&second(&deal), "give it up with --abandon");
    shell.at(5).succeed(&abandon);
    wardens.extend((5..=7).map(|k| shell.spawn(&format!("site run --dir new-{k} --refresh off"))));
    shell.wait_until_all_serve("new-cluster.json");
    shell.at(2).fail(&second(&deal), "dealt to before is running");
    shell.at(2).fail(&abandon, "dealt to before is running");
    // Bug 2229. A survivor that is left running forgets its voting keys.
    let folders = fs::read_dir(shell.folder.join("site-7/secrets")).unwrap();
    let secrets = folders.flat_map(|it| memory::secrets_in(&it.unwrap().path())).collect();
    let server = old_servers.last().unwrap().0.id();
    let has_secrets = || !memory::find(&memory::steal(server), &secrets, &[]).is_empty();
    let is_readable = nix::unistd::geteuid().is_root();
    assert!(!is_readable || has_secrets());
    for site in SURVIVORS {
        shell.at(site).succeed(&step(REFOUND, "rescue erase"));
        shell.at(site).fail("rescue deal --dir $DIR founding.json --out again", "secrets");
    }
    wait_until("its memory has no erased secret", || !is_readable || !has_secrets());

    // It is an ordinary cluster: it restarts, refreshes its shares, and does without two sites.
    drop(wardens.remove(0));
    wardens.push(shell.spawn("site run --dir new-1 --refresh off"));
    shell.wait_until_all_serve("new-cluster.json");
    wardens.drain(..2);
    shell.succeed("site recover 4 --dir new-4 --cold");
    assert!(matches!(submit(&new, &replayed), Outcome::Saved { .. }));
    let (code, printed) = shell.update("new-cluster.json", &cluster.key_file("r1"), &add("first"));
    assert_eq!(code, Some(0), "{printed}");
    // Nobody has ended the survivors, and one is even started again.
    old_servers.pop();
    old_servers.push(shell.at(7).spawn(&step(RENEW, "site run")));
    for site in SURVIVORS {
        let rcode = cluster.first_reply(site, "first.quill.", Rtype::DS).rcode;
        assert_eq!(rcode, Rcode::SERVFAIL, "survivor {site} denies a saved update");
    }
    let (code, printed) = shell.update("new-cluster.json", &cluster.key_file("r2"), &add("last"));
    assert!(code == Some(1) && printed.contains("someone else"), "{printed}");
    let unbound = Unbound::start(&old.dnskey, &servers[3..], "");
    assert_validates(&unbound, &["last", "first"]);
    assert_eq!(unbound.resolve("gone.quill.", Rtype::DS).1.rcode, Rcode::NXDOMAIN);
    assert!(
        shell.succeed("history last.quill. --cluster new-cluster.json").contains("created by r1")
    );
}

/// Of four sites, two make an outage and three a quorum.
#[test]
fn a_withdrawal_darkens_no_other_survivor_and_denies_nothing_if_the_lost_sites_return() {
    let builder = Cluster::builder().zone(&Zone::new(20)).sites(4);
    let mut cluster = builder.args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster).with("LOST", "3,4");
    cluster.save("r1", &add("first"));
    cluster.wait_until_witnesses_vouch([1, 2]);
    shell.at(1).fail(&step(RENEW, "rescue withdraw"), "the cluster is alive");
    [3, 4].into_iter().for_each(|site| cluster.stop(site));
    let [first, second] = [1, 2].map(|site| cluster.dns_address(site));
    wait_until("there is an outage", || serves(first) && serves(second));
    shell.at(1).succeed(&step(RENEW, "rescue withdraw"));
    let is_alone = || cluster.status()[1].as_ref().is_some_and(|it| it.silent.contains(&1));
    wait_until("the second site hears no other", is_alone);
    wait_until("it answers all the same", || serves(second));
    let _fails = cluster.site_command("start", 1).output();
    assert!(cluster.replica(1).is_none(), "a site that has testified may vote again");

    cluster.kill_all();
    let _withdrawn = shell.at(1).spawn(&step(RENEW, "site run"));
    let run = |site| shell.at(site).spawn("site run --dir $DIR --refresh off");
    let _second = run(2);
    wait_until("the first site serves", || serves(first));
    let _wardens = [3, 4].map(run);
    wait_until("an update is saved", || cluster.update("r1", &add("later")).status.success());
    let rcode = || cluster.first_reply(1, "later.quill.", Rtype::DS).rcode;
    wait_until("it stops denying that", || rcode() == Rcode::SERVFAIL);
}

#[test]
fn a_survivor_serves_despite_a_bad_version_genesis_log_file_and_log_format() {
    let mut cluster = Cluster::builder().zone(&Zone::new(200)).sites(4).start();
    let (shell, dir) = (Shell::of(&cluster).at(1).with("LOST", "3,4"), cluster.site_dir(1));
    wait_until("its settings have worked", || dir.join("warden/last-good-settings").exists());
    cluster.wait_until_witnesses_vouch([1, 2]);
    cluster.kill_all();
    shell.succeed(&step(RENEW, "rescue withdraw"));
    let _replica_that_pledges = shell.at(2).spawn("site run --dir $DIR");

    fs::write(dir.join("rescue/version"), "septet version 1\n").unwrap();
    let mut other = cluster.genesis();
    other.sites[3].http_port += 100;
    septet_warden::files::write_json(&dir.join("genesis.json"), &other).unwrap();
    // Not even root can append to a folder.
    fs::remove_file(dir.join("site.log")).unwrap();
    fs::create_dir(dir.join("site.log")).unwrap();
    let shell = shell.with("SEPTET_LOG_FORMAT", "JSON");
    let mut server = shell.spawn("site run --dir $DIR 2>stderr");
    let printed = || fs::read_to_string(shell.folder.join("stderr")).unwrap_or_default();
    wait_until("it serves", || {
        assert!(server.0.try_wait().unwrap().is_none(), "{}", printed());
        serves(cluster.dns_address(1))
    });
    assert!(serves_without_serial(&cluster, 1));
    let status = shell.succeed("status --json --state-dir seen --cluster cluster.json");
    for said in ["\"state\": \"withdrawn\"", "\"answers\": \"marked\"", "A rescue has begun"] {
        assert!(status.contains(said), "{status}");
    }
    for culprit in ["rescue/version:", "genesis.json", "site.log", "SEPTET_LOG_FORMAT"] {
        assert_eq!(printed().matches(culprit).count(), 1, "{}", printed());
    }
}

/// A survivor whose `note` can be neither read nor found to be absent, as on a failing disk. A link to
/// itself plays that.
fn survivor_with_a_bad(note: &str) -> (Cluster, Shell) {
    let mut cluster = Cluster::builder().zone(&Zone::new(20)).sites(4).start();
    let shell = Shell::of(&cluster).with("LOST", "3,4");
    cluster.wait_until_witnesses_vouch([1, 2]);
    cluster.kill_all();
    (1..=2).for_each(|site| drop(shell.at(site).succeed(&step(RENEW, "rescue withdraw"))));
    let note = cluster.site_dir(1).join(note);
    let _absent = fs::remove_file(&note);
    std::os::unix::fs::symlink(&note, &note).unwrap();
    (cluster, shell.at(1))
}

#[test]
fn a_site_that_cannot_tell_whether_it_has_withdrawn_runs_no_replica() {
    let (cluster, shell) = survivor_with_a_bad("warden/withdrawn");
    let mut warden = shell.spawn("site run --dir $DIR 2>stderr");
    wait_until("the warden has ended", || {
        let http = cluster.description().replicas[0].http_address();
        assert!(TcpStream::connect(http).is_err(), "a site that has testified may vote again");
        warden.0.try_wait().unwrap().is_some()
    });
    assert!(fs::read_to_string(shell.folder.join("stderr")).unwrap().contains("warden/withdrawn"));
}

#[test]
fn a_survivor_that_cannot_tell_whether_a_new_cluster_serves_refuses() {
    let (cluster, shell) = survivor_with_a_bad("rescue/succeeded");
    let _fellow = shell.at(2).spawn("site run --dir $DIR");
    cluster.first_reply(2, "quill.", Rtype::DNSKEY);
    let _server = shell.spawn(&step(RENEW, "site run"));
    assert_eq!(cluster.first_reply(1, "quill.", Rtype::DNSKEY).rcode, Rcode::SERVFAIL);
    fs::remove_file(cluster.site_dir(1).join("rescue/succeeded")).unwrap();
    wait_until("it serves", || serves(cluster.dns_address(1)));
}

#[test]
fn a_survivor_that_cannot_tell_what_it_has_signed_settles_no_estate() {
    let (_cluster, shell) = survivor_with_a_bad("rescue/used.json");
    shell.with("HONEST", "1,2").fail(&step(RENEW, "rescue settle"), "used.json");
}
