//! A whole cluster is rolled back, and a folder with the earlier history then meets the new one.

use super::*;
use septet_lab::cluster::{PATIENCE, Process, poll};
use septet_ledger::{CannotVote, PausesProof, handover::Report};
use std::process::{Command, Stdio};

pub const SAVED: &str = "saved.quill.";
const NEWER: &str = "newer.quill.";

pub fn add(cluster: &Cluster, name: &str) {
    cluster.save("r1", &format!("update add {name} 3600 NS ns.example."));
}

pub fn has(cluster: &Cluster, site: Site, name: &str) -> bool {
    cluster.ask(site, name, Rtype::NS).is_ok_and(|it| it.records(Rtype::NS).count() == 1)
}

pub fn shell(cluster: &Cluster, site: Site, script: &str) {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(cluster.site_dir(site));
    assert!(command.status().unwrap().success());
}

/// Takes the secrets of this incarnation of site 4, and kills its replica. That renames files meanwhile.
fn kill_for_good(cluster: &Cluster, number: u64) {
    shell(cluster, 4, &format!("rm -rf secrets/{number}/*; kill -9 $(cat replica.pid) || true"));
}

/// Exchanges the site's data and secrets with those that are set aside.
pub fn swap(cluster: &Cluster, site: Site) {
    let script = "for it in data secrets; do mv $it old; mv $it.aside $it; mv old $it.aside; done";
    shell(cluster, site, script);
}

/// The same, at a site that has no witness to tell it of that.
fn swap_unseen(cluster: &Cluster, site: Site) {
    cluster.lose_witness(site);
    swap(cluster, site);
}

/// Saves a name after a snapshot, and puts the `restored` sites back to that snapshot. They run
/// until they are past the earlier history. The other sites stay down.
fn roll_back(restored: &[Site]) -> Cluster {
    let (cluster, height) = restore(restored);
    restored.iter().for_each(|site| cluster.start(*site));
    add(&cluster, NEWER);
    wait_until("the new history is longer", || status(&cluster, 1).height > height + 20);
    cluster
}

/// The same, but all sites stay down. Also gives the height of the earlier history.
fn restore(restored: &[Site]) -> (Cluster, u64) {
    restore_after(restored, |cluster| cluster.sites().for_each(|site| cluster.stop(site)))
}

/// The same, where `stop` ends the earlier history.
fn restore_after(restored: &[Site], stop: impl FnOnce(&Cluster)) -> (Cluster, u64) {
    let cluster = small_cluster().sites(4).start();
    for site in cluster.sites() {
        cluster.stop(site);
        shell(&cluster, site, "cp -a data data.aside; cp -a secrets secrets.aside");
    }
    shell(&cluster, 4, "mkdir warden.aside; find warden -type f -exec cp -a {} warden.aside \\;");
    cluster.sites().for_each(|site| cluster.start(site));
    add(&cluster, SAVED);
    // A fork shows in the log only if the snapshot is more than a second old.
    for _ in 0..2 {
        let height = status(&cluster, 4).height;
        wait_until("all have stored idle versions", || {
            cluster.sites().all(|site| status(&cluster, site).height > height + 5)
        });
    }
    let height = status(&cluster, 4).height;
    stop(&cluster);
    restored.iter().for_each(|site| swap_unseen(&cluster, *site));
    (cluster, height)
}

fn expect_forked(cluster: &Cluster, site: Site) {
    let is_forked = || status(cluster, site).cannot_vote == Some(CannotVote::Forked);
    wait_until("it reports the fork", is_forked);
    let holds = |label: &[u8]| {
        let zone = page(cluster, site, "/zone");
        zone.is_some_and(|zone| zone.windows(label.len()).any(|part| part == label))
    };
    wait_until("it has its own history", || holds(b"\x05saved"));
    assert!(!holds(b"\x05newer") && !has(cluster, site, NEWER));
    // It would deny a name that the others have saved.
    assert!(refuses(cluster, site));
}

/// Sites 5 and 6 have missed the last update, and site 7 has lost it with its disk. It is up first.
#[test]
fn an_old_disk_that_is_up_first_after_a_power_cut_makes_no_third_survivor() {
    let cluster = small_cluster().start();
    wait_until("it has a mark", || cluster.site_dir(7).join("secrets/1/mark").exists());
    cluster.stop(7);
    shell(&cluster, 7, "cp -a data data.aside; cp -a secrets secrets.aside");
    cluster.start(7);
    // The file has its format, the site's own mark, and then each peer's number and mark.
    let marks = |site| fs::read(cluster.site_dir(site).join("secrets/1/mark")).unwrap_or_default();
    for _ in 0..3 {
        let round = marks(7)[1..17].to_vec();
        wait_until("it has marked a later view", || marks(7)[1..17] != round);
    }
    let mut later = Vec::new();
    wait_until("site 5 keeps a later mark of it", || {
        later.push([&[7], &marks(7)[1..25]].concat());
        marks(5).windows(25).skip(25).any(|part| later.iter().any(|entry| entry == part))
    });
    [5, 6].into_iter().for_each(|site| cluster.kill(site));
    add(&cluster, SAVED);
    [1, 2, 3, 4, 7].into_iter().for_each(|site| cluster.kill(site));
    swap_unseen(&cluster, 7);

    cluster.start(7);
    wait_until("it has loaded its version", || status(&cluster, 7).serial.is_some());
    thread::sleep(Duration::from_secs(1));
    [5, 6].into_iter().for_each(|site| cluster.start(site));
    let serves = || cluster.ask(5, "quill.", Rtype::DNSKEY).is_ok_and(|it| it.marked);
    let is_found_out = || cluster.log(7).contains("its disk has gone back");
    wait_until("the disk is found out, or the three serve", || is_found_out() || serves());
    let rcode = || cluster.first_reply(5, SAVED, Rtype::NS).rcode;
    assert_eq!(rcode(), septet_lab::Rcode::SERVFAIL);

    cluster.start(1);
    wait_until("three sound sites serve", serves);
    assert_ne!(rcode(), septet_lab::Rcode::NXDOMAIN);
}

#[test]
fn sites_can_go_back_to_the_earlier_history_one_at_a_time() {
    let cluster = roll_back(&[1, 2, 3, 4]);
    for site in cluster.sites() {
        cluster.stop(site);
        swap(&cluster, site);
        cluster.start(site);
        if site <= 2 {
            expect_forked(&cluster, site);
        }
    }
    add(&cluster, "last.quill.");
    for site in cluster.sites() {
        wait_until("it has the update", || has(&cluster, site, "last.quill."));
        wait_until("it votes", || status(&cluster, site).cannot_vote.is_none());
        assert!(has(&cluster, site, SAVED) && status(&cluster, site).lies.is_empty());
        assert!(status(&cluster, site).suspicions.is_empty());
    }
}

#[test]
fn a_site_that_was_not_restored_keeps_its_history_until_a_cold_recovery() {
    let cluster = roll_back(&[1, 2, 3]);
    let cold = |flags: &[&str]| cluster.site_command("recover", 4).args(flags).output().unwrap();
    let expect_refusal = || {
        let output = cold(&["--cold"]);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains("add --erase-fork"), "{output:?}");
    };
    // Its replica is stopped, and has never met the other history.
    expect_refusal();
    cluster.start(4);
    expect_forked(&cluster, 4);

    let mut warm = cluster.site_command("recover", 4).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the candidate finds the fork too", || {
        cluster.log(4).lines().any(|line| line.contains("[2]") && line.contains("another history"))
    });
    add(&cluster, "last.quill.");
    expect_forked(&cluster, 4);
    assert_eq!(status(&cluster, 1).cannot_vote, None);

    expect_refusal();
    expect_forked(&cluster, 4);
    assert!(cold(&["--cold", "--erase-fork"]).status.success());
    warm.wait().unwrap();
    wait_until("it has joined the new history", || has(&cluster, 4, NEWER));
    cluster.stop(1);
    add(&cluster, "needs-its-vote.quill.");
}

#[test]
fn a_cold_recovery_is_refused_while_no_peer_shows_that_it_has_the_sites_history() {
    let cluster = roll_back(&[1, 2, 3]);
    (1..=3).for_each(|site| cluster.stop(site));
    let mut command = cluster.site_command("recover", 4);
    let mut cold = command.arg("--cold").stderr(Stdio::piped()).spawn().unwrap();
    let has_begun = || cluster.log(4).contains("recovery: candidate");
    wait_until("it refuses or begins", || cold.try_wait().unwrap().is_some() || has_begun());
    (1..=3).for_each(|site| cluster.start(site));
    let output = cold.wait_with_output().unwrap();
    assert!(!output.status.success(), "the only copy of {SAVED} was erased");
    assert!(String::from_utf8_lossy(&output.stderr).contains("too few of its peers"), "{output:?}");
    cluster.start(4);
    expect_forked(&cluster, 4);
}

#[test]
fn a_sites_own_replica_is_not_one_of_the_peers_that_have_its_history() {
    let cluster = small_cluster().sites(4).start();
    (1..=2).for_each(|site| cluster.stop(site));
    wait_until("the others have no quorum", || {
        (3..=4).all(|site| status(&cluster, site).state != septet_ledger::Phase::Serving)
    });
    for site in 3..=4 {
        let mut compare = cluster.septet();
        let output = compare.args(["site", "compare", "--dir"]).arg(cluster.site_dir(site));
        let output = output.output().unwrap();
        assert!(output.status.success() && output.stdout.is_empty(), "{output:?}");
    }
}

/// All are stopped, so nobody remembers anything but what is on its disk. Three of four sites are
/// then restored, and they are a quorum.
fn restore_a_quorum(recovers: bool) {
    let cluster = small_cluster().sites(4).start();
    for site in cluster.sites() {
        cluster.stop(site);
        shell(&cluster, site, "cp -a data data.aside; cp -a secrets secrets.aside");
    }
    cluster.sites().for_each(|site| cluster.start(site));
    for site in cluster.sites().filter(|_| recovers) {
        assert!(cluster.site_command("recover", site).output().unwrap().status.success());
    }
    add(&cluster, SAVED);
    for _ in 0..2 {
        let height = status(&cluster, 4).height;
        wait_until("it has stored an idle version", || status(&cluster, 4).height > height + 5);
    }
    cluster.sites().for_each(|site| cluster.stop(site));
    (1..=3).for_each(|site| swap_unseen(&cluster, site));
    cluster.start(4);
    wait_until("it has loaded", || status(&cluster, 4).height > 0);
    let logged = Vec::from_iter((1..=3).map(|site| cluster.log(site).len()));
    thread::scope(|scope| {
        let cluster = &cluster;
        (1..=3).for_each(|site| drop(scope.spawn(move || cluster.start(site))));
    });
    for (site, logged) in (1..=3).zip(logged) {
        let log = || cluster.log(site).split_off(logged);
        let has_voted = || log().contains("voting");
        let has_stopped = || log().contains("has gone back") || log().contains("recovery: ");
        let is_out = || status(&cluster, site).cannot_vote == Some(CannotVote::NotInRoster);
        wait_until("it votes or knows better", || has_voted() || has_stopped() || is_out());
        assert!(!has_voted(), "site {site} votes in a history that lacks {SAVED}:\n{}", log());
    }
}

#[test]
fn a_restored_quorum_does_not_go_on_while_a_site_in_reach_has_what_it_has_lost() {
    restore_a_quorum(false);
}

#[test]
fn nor_does_one_from_an_earlier_key_period_whose_marks_nobody_keeps() {
    restore_a_quorum(true);
}

/// Of seven sites, three come back after `harm` to their folders. Says whether they get the
/// cluster going again, with the name that was saved after their snapshots and after `recoveries`.
fn three_sites_rejoin(harm: [&str; 3], recoveries: &[Site], patience: Duration) -> bool {
    let cluster = small_cluster().start();
    for site in 1..=3 {
        let last_key = cluster.site_dir(site).join("secrets/1/voting-key-3");
        wait_until("it has made its keys for the next periods", || last_key.exists());
        cluster.stop(site);
        shell(&cluster, site, "cp -a data data.aside; cp -a secrets secrets.aside");
        cluster.start(site);
    }
    for site in recoveries {
        assert!(cluster.site_command("recover", *site).output().unwrap().status.success());
    }
    add(&cluster, SAVED);
    for _ in 0..2 {
        let height = status(&cluster, 4).height;
        wait_until("all have stored idle versions", || {
            cluster.sites().all(|site| status(&cluster, site).height > height + 5)
        });
    }
    (1..=3).for_each(|site| cluster.stop(site));
    for (site, harm) in (1..).zip(harm) {
        shell(&cluster, site, harm);
        if recoveries.is_empty() {
            // As in a snapshot from just after a founding or a recovery.
            shell(&cluster, site, "rm -f secrets/1/*-key-3");
        }
        cluster.site_command("start", site).output().unwrap();
    }
    let began = std::time::Instant::now();
    while !cluster.update("r1", &format!("update add {NEWER} 3600 NS ns.example.")).status.success()
    {
        if began.elapsed() > patience {
            return false;
        }
    }
    for site in cluster.sites() {
        wait_until("it has both names", || {
            has(&cluster, site, SAVED) && has(&cluster, site, NEWER)
        });
    }
    wait_until("all three are replaced", || !status(&cluster, 4).roster[..3].contains(&1));
    true
}

#[test]
fn three_sites_with_old_or_empty_data_rejoin_four_sound_ones() {
    let old = "rm -r data secrets; mv data.aside data; mv secrets.aside secrets";
    let harm = [old, "rm -r data; mv data.aside data", "rm -r data/*"];
    assert!(three_sites_rejoin(harm, &[], PATIENCE.max(Duration::from_secs(90))));
}

/// A replica makes its keys three periods ahead.
#[test]
fn three_sites_with_snapshots_from_before_three_recoveries_of_others_rejoin_too() {
    let old = "rm -r data secrets; mv data.aside data; mv secrets.aside secrets";
    assert!(three_sites_rejoin([old; 3], &[4, 5, 6], PATIENCE.max(Duration::from_secs(90))));
}

#[test]
#[should_panic(expected = "only a rescue helps")]
fn known_bug_24_three_sites_that_have_lost_their_keys_rejoin_four_sound_ones() {
    let harm = ["rm -r data/* secrets/*"; 3];
    assert!(three_sites_rejoin(harm, &[], Duration::from_secs(30)), "only a rescue helps");
}

/// One site is too few for an outage, so the old replicas of the three must stay to pledge. A warden
/// that has to start one again does so only after 20 s.
#[test]
fn a_restored_quorum_beside_a_sound_site_does_not_leave_the_zone_dark() {
    let cluster = small_cluster().sites(4).start();
    for site in 1..=3 {
        cluster.stop(site);
        shell(&cluster, site, "cp -a data data.aside; cp -a secrets secrets.aside");
        cluster.start(site);
    }
    add(&cluster, SAVED);
    for _ in 0..3 {
        let height = status(&cluster, 4).height;
        wait_until("all have stored idle versions", || {
            cluster.sites().all(|site| status(&cluster, site).height > height + 5)
        });
    }
    (1..=3).for_each(|site| cluster.stop(site));
    (1..=3).for_each(|site| swap(&cluster, site));
    thread::scope(|scope| {
        for mut start in (1..=3).map(|site| cluster.site_command("start", site)) {
            scope.spawn(move || start.output().unwrap());
        }
    });
    wait_until("they know of their loss", || {
        (1..=3).all(|site| cluster.log(site).contains("its disk has gone back"))
    });
    wait_until("all serve the zone", || cluster.sites().all(|site| has(&cluster, site, SAVED)));
    let was_dark = |site| cluster.log(site).contains("recovery is held up");
    assert!(!(1..=3).any(was_dark), "no site serves the zone");
}

/// Site 4's marks are as old as the snapshots, as after a restore of under a second. It is kept from
/// voting, or its certificates might win the race with the votes of the other three, which are a quorum.
#[test]
fn a_quorum_whose_restore_no_mark_shows_goes_on_from_what_a_site_in_reach_has() {
    let cluster = small_cluster().sites(4).start();
    for site in cluster.sites() {
        let last_key = cluster.site_dir(site).join("secrets/1/voting-key-3");
        wait_until("it has made its keys for the next periods", || last_key.exists());
    }
    cluster.sites().for_each(|site| cluster.stop(site));
    for site in cluster.sites() {
        shell(&cluster, site, "cp -a data data.aside; cp -a secrets secrets.aside");
    }
    cluster.sites().for_each(|site| cluster.start(site));
    add(&cluster, SAVED);
    let height = cluster.sites().map(|site| status(&cluster, site).height).max().unwrap();
    wait_until("it has stored the update", || status(&cluster, 4).height > height + 5);
    cluster.sites().for_each(|site| cluster.stop(site));
    (1..=3).for_each(|site| swap_unseen(&cluster, site));
    shell(&cluster, 4, "cp secrets.aside/1/mark secrets/1/; mkdir data/1/lost-votes");
    cluster.start(4);
    wait_until("it has loaded", || status(&cluster, 4).height > 0);
    (1..=3).for_each(|site| cluster.start(site));
    add(&cluster, NEWER);
    for site in cluster.sites() {
        wait_until("it has both names", || {
            has(&cluster, site, SAVED) && has(&cluster, site, NEWER)
        });
    }
}

/// The three are a quorum, and to them this looks just like a power cut that site 4 has not survived.
#[test]
#[should_panic(expected = "a saved name is missing")]
fn known_bug_23_a_restored_quorum_that_reaches_no_other_site_has_every_saved_update() {
    let cluster = roll_back(&[1, 2, 3]);
    assert!(has(&cluster, 1, SAVED), "a saved name is missing");
}

/// Kills site 4's candidates until its warden wants a cold one, and gives the number of that.
fn kill_warm_candidates(cluster: &Cluster) -> String {
    let (began, mut killed) = (std::time::Instant::now(), None);
    loop {
        let pid = fs::read_to_string(cluster.site_dir(4).join("candidate.pid")).ok();
        let log = cluster.log(4);
        if let Some(line) = log.lines().find(|line| line.contains("cold=true")) {
            break line.split_once("incarnation=").unwrap().1.split(' ').next().unwrap().to_owned();
        } else if let Some(pid) = pid.filter(|pid| killed.as_ref() != Some(pid)) {
            let number = nix::unistd::Pid::from_raw(pid.trim().parse().unwrap());
            let _ended = nix::sys::signal::kill(number, nix::sys::signal::SIGKILL);
            killed = Some(pid);
        }
        assert!(began.elapsed() < PATIENCE, "no candidate was to be cold");
        thread::sleep(Duration::from_millis(1));
    }
}

/// The warden suspects the disk of having killed the first candidate, and would begin a cold one.
#[test]
fn a_candidate_that_dies_while_it_loads_does_not_cost_the_only_copy_of_a_history() {
    let cluster = roll_back(&[1, 2, 3]);
    cluster.start(4);
    expect_forked(&cluster, 4);
    let mut warm = cluster.site_command("recover", 4).stderr(Stdio::null()).spawn().unwrap();
    let candidate = kill_warm_candidates(&cluster);
    let says = |text| {
        let log = cluster.log(4);
        log.lines().any(|line| line.starts_with(&format!("[{candidate}]")) && line.contains(text))
    };
    wait_until("it has a history", || says("another history") || says("fetching a version"));
    assert!(says("another history"), "it fetches the other history");
    expect_forked(&cluster, 4);
    warm.kill().and_then(|()| warm.wait()).unwrap();
}

/// The process of site 4's candidate `number`, and whether it reads the site's other folders.
fn process_of(cluster: &Cluster, number: &str) -> (Process, bool) {
    let find = || {
        let process = cluster.candidate(4)?;
        let command = fs::read_to_string(format!("/proc/{}/cmdline", process.pid())).ok()?;
        let is_it = command.contains(&format!("--incarnation\0{number}\0"));
        is_it.then_some((process, command.contains("--source")))
    };
    poll(PATIENCE, find).expect("the candidate runs")
}

/// No other site is up, so no replica can show the fork to the next warden.
#[test]
fn nor_does_it_after_the_warden_has_restarted() {
    let mut cluster = roll_back(&[1, 2, 3]);
    cluster.start(4);
    expect_forked(&cluster, 4);
    cluster.terminate();
    let mut run = cluster.septet();
    run.args(["site", "run", "--refresh", "off", "--dir"]).arg(cluster.site_dir(4));
    septet_warden::tether::tie(&mut run);
    let mut warden = run.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("it runs", || cluster.site_command("start", 4).output().unwrap().status.success());
    let mut warm = cluster.site_command("recover", 4).stderr(Stdio::null()).spawn().unwrap();
    let (_, is_warm) = process_of(&cluster, &kill_warm_candidates(&cluster));
    warm.kill().and_then(|()| warm.wait()).unwrap();
    warden.kill().and_then(|()| warden.wait()).unwrap();
    assert!(is_warm, "it would join the other history");
}

#[test]
fn a_cold_candidate_is_ended_when_the_replica_finds_a_fork() {
    let cluster = roll_back(&[1, 2, 3]);
    (1..=3).for_each(|site| cluster.stop(site));
    cluster.start(4);
    let mut warm = cluster.site_command("recover", 4).stderr(Stdio::null()).spawn().unwrap();
    let (cold, is_warm) = process_of(&cluster, &kill_warm_candidates(&cluster));
    assert!(!is_warm);
    // So does a large zone hold it up.
    cold.signal(nix::sys::signal::SIGSTOP).unwrap();
    (1..=3).for_each(|site| cluster.start(site));
    expect_forked(&cluster, 4);
    let has_ended = poll(Duration::from_secs(10), || (!cold.is_alive()).then_some(())).is_some();
    warm.kill().and_then(|()| warm.wait()).unwrap();
    assert!(has_ended, "it would join the other history");
}

/// Site 4 loses its secrets, so no replica runs that could find a fork, and its warm candidates die
/// while no peer is up. Gives the number of the cold one.
fn force_a_cold_candidate(cluster: &Cluster) -> String {
    (1..=3).for_each(|site| cluster.stop(site));
    shell(cluster, 4, "rm -r secrets/*");
    let mut start = cluster.site_command("start", 4).stderr(Stdio::null()).spawn().unwrap();
    let number = kill_warm_candidates(cluster);
    start.kill().and_then(|()| start.wait()).unwrap();
    number
}

/// Takes from site 4's warden all that it has noted since the snapshots.
fn set_warden_back(cluster: &Cluster) {
    let script = "for it in $(find warden -type f); do
        old=warden.aside/${it#*/}
        if [ ! -e $old ]; then rm $it; elif ! cmp -s $old $it; then cp $old $it; fi
    done";
    shell(cluster, 4, script);
}

fn expect_history_kept(cluster: &Cluster) {
    let (history, warden) =
        (cluster.site_dir(4).join("data/1"), cluster.site_dir(4).join("warden"));
    wait_until("it is erased or kept", || !history.exists() || warden.join("forked").exists());
    assert!(history.exists(), "the only copy of a history is erased");
    wait_until("a warm candidate has found the fork", || {
        cluster.log(4).contains("it holds another history")
    });
    assert!(history.exists() && !has(cluster, 4, NEWER));
}

#[test]
fn a_site_that_has_lost_its_secrets_keeps_its_history_when_its_candidates_die() {
    let cluster = roll_back(&[1, 2, 3]);
    force_a_cold_candidate(&cluster);
    (1..=3).for_each(|site| cluster.start(site));
    expect_history_kept(&cluster);
}

/// Two restored sites are enough to fetch from, and too few to go on. Their seal is in both histories.
#[test]
fn a_cold_candidate_gets_no_ticket_for_the_seal_of_sites_that_have_yet_to_fork() {
    let (cluster, _) = restore(&[1, 2, 3]);
    force_a_cold_candidate(&cluster);
    (1..=2).for_each(|site| cluster.start(site));
    wait_until("it has asked for a ticket", || {
        ["ticket signed", "history, and waits"].iter().any(|it| cluster.log(4).contains(it))
    });
    cluster.start(3);
    expect_history_kept(&cluster);
}

/// The first warden is paused while its candidate fetches the other history, and so hears nothing of it.
/// The next takes that one for the active replica, and begins a warm candidate that reads its folder.
/// It has no note of how that folder began.
#[test]
fn a_cold_candidates_folder_does_not_cost_the_history_after_the_warden_has_restarted() {
    use nix::sys::signal::{SIGKILL, SIGSTOP};
    let cluster = roll_back(&[1, 2, 3]);
    let number = force_a_cold_candidate(&cluster);
    let (candidate, _) = process_of(&cluster, &number);
    let address = cluster.genesis().sites[3].transfer_address(number.parse().unwrap());
    wait_until("it has its settings", || std::net::TcpStream::connect(address).is_ok());
    let about = fs::read_to_string(format!("/proc/{}/status", candidate.pid())).unwrap();
    let parent = about.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap();
    let first = Process::find(parent.trim().parse().unwrap()).unwrap();
    first.signal(SIGSTOP).unwrap();
    (1..=3).for_each(|site| cluster.start(site));
    let steps = cluster.site_dir(4).join(format!("data/{number}/steps"));
    wait_until("it follows the other history", || {
        let files = fs::read_dir(&steps).into_iter().flatten().flatten();
        files.filter_map(|file| file.metadata().ok()).any(|file| file.len() > 1 << 10)
    });
    set_warden_back(&cluster);
    first.signal(SIGKILL).unwrap();
    wait_until("both have ended", || !first.is_alive() && !candidate.is_alive());

    wait_until("it runs", || cluster.site_command("start", 4).output().unwrap().status.success());
    let [history, forked] = ["data/1", "warden/forked"].map(|it| cluster.site_dir(4).join(it));
    wait_until("it is erased or kept", || {
        !history.exists() || forked.exists() && cluster.log(4).contains("history, and waits")
    });
    assert!(history.exists(), "the only copy of a history is erased");
}

/// Its warden knows of nothing after the snapshots, as if the site had stopped within a second of them.
#[test]
fn a_site_keeps_what_it_has_stored_since_its_warden_last_heard_of_it() {
    let cluster = roll_back(&[1, 2, 3]);
    set_warden_back(&cluster);
    force_a_cold_candidate(&cluster);
    (1..=3).for_each(|site| cluster.start(site));
    expect_history_kept(&cluster);
}

#[test]
fn the_seal_of_each_version_is_in_the_folder_before_that_counts_as_stored() {
    use septet_ledger::handover::{SEAL_FILES, StoredSeal};
    let cluster = small_cluster().sites(4).start();
    let data = cluster.site_dir(4).join("data/1");
    let noted = |name| StoredSeal::decode(&fs::read(data.join(name)).ok()?);
    for number in 0..20 {
        add(&cluster, &format!("n{number}.quill."));
        let stored = status(&cluster, 4).height;
        let heights = SEAL_FILES.into_iter().filter_map(noted).map(|it| it.proof.claimed_height());
        assert!(heights.max() >= Some(stored));
    }
}

/// Its last versions come to light only after the ticket, as if a replica had stored them since.
#[test]
fn a_successor_that_already_has_its_ticket_does_not_cost_the_history() {
    let (cluster, _) = restore(&[1, 2, 3]);
    shell(&cluster, 4, "mv data/1/seal-* .");
    force_a_cold_candidate(&cluster);
    (1..=2).for_each(|site| cluster.start(site));
    wait_until("it has a ticket", || cluster.log(4).contains("ticket signed"));
    shell(&cluster, 4, "mv seal-* data/1");
    cluster.start(3);
    add(&cluster, NEWER);
    let [history, forked] = ["data/1", "warden/forked"].map(|it| cluster.site_dir(4).join(it));
    wait_until("it is erased or kept", || !history.exists() || forked.exists());
    wait_until("the successor serves", || has(&cluster, 4, NEWER));
    assert!(history.exists(), "the only copy of a history is erased");

    let cold = |flags: &[&str]| cluster.site_command("recover", 4).args(flags).output().unwrap();
    assert!(!cold(&["--cold"]).status.success() && history.exists());
    assert!(cold(&["--cold", "--erase-fork"]).status.success());
    assert!(!history.exists() && !forked.exists());
}

/// An operator orders a cold recovery of site 4 while its peers still have all that it has. The
/// candidate's program is this C `statement`, and the order comes to nothing by the `end`.
fn expect_history_kept_after_order(statement: &str, end: impl FnOnce(&Cluster)) {
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        let pin = format!(
            r#"echo 'int main() {{ {statement} }}' | cc -include unistd.h -x c -o ../release -
            sum=$(sha256sum ../release | cut -c-64); cp site.toml toml.aside
            echo "binary = {{ path = '$PWD/../release', sha256 = '$sum' }}" > site.toml
            cat toml.aside >> site.toml"#
        );
        shell(cluster, 4, &pin);
        let mut command = cluster.site_command("recover", 4);
        let mut cold =
            command.args(["--cold", "--erase-fork"]).stderr(Stdio::null()).spawn().unwrap();
        wait_until("the order is taken", || cluster.log(4).contains("cold=true"));
        end(cluster);
        assert!(!cold.wait().unwrap().success());
        shell(cluster, 4, "mv toml.aside site.toml");
        cluster.sites().for_each(|site| cluster.stop(site));
    });
    shell(&cluster, 4, ": > site.log");
    force_a_cold_candidate(&cluster);
    (1..=3).for_each(|site| cluster.start(site));
    expect_history_kept(&cluster);
}

#[test]
fn a_cold_recovery_that_was_called_off_does_not_cost_the_history_later() {
    expect_history_kept_after_order("return 1;", |cluster| {
        wait_until("it is called off", || cluster.log(4).contains("recovery is called off"));
    });
}

#[test]
fn a_cold_recovery_that_was_stopped_does_not_cost_the_history_later() {
    expect_history_kept_after_order("char c; while (read(0, &c, 1) > 0);", |it| it.stop(4));
}

/// Its candidates are held up, as by a large zone, since their port is taken.
#[test]
fn a_cold_recovery_that_a_rollback_overtakes_does_not_cost_the_history() {
    let mut order = None;
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        cluster.stop(4);
        add(cluster, "last.quill.");
        let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(2));
        let mut command = cluster.site_command("recover", 4);
        order =
            Some((port.unwrap(), command.arg("--cold").stderr(Stdio::piped()).spawn().unwrap()));
        wait_until("the order is taken", || cluster.log(4).contains("cold=true"));
        (1..=3).for_each(|site| cluster.stop(site));
    });
    let (port, cold) = order.unwrap();
    drop(port);
    (1..=3).for_each(|site| cluster.start(site));
    let output = cold.wait_with_output().unwrap();
    assert!(cluster.site_dir(4).join("data/1").exists(), "the only copy of a history is erased");
    assert!(String::from_utf8_lossy(&output.stderr).contains("add --erase-fork"), "{output:?}");
    expect_cold_recovery(&cluster);
}

/// Another recovery is asked for before the operator's has ended. Its candidates find their port taken.
#[test]
fn an_order_to_erase_a_fork_does_not_pass_to_the_next_recovery() {
    let mut next = None;
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        [4, 3].into_iter().for_each(|site| cluster.stop(site));
        let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(3));
        let order = |flags: &[&str]| {
            cluster.site_command("recover", 4).args(flags).stderr(Stdio::piped()).spawn().unwrap()
        };
        let mut cold = order(&["--cold", "--erase-fork"]);
        wait_until("it has a ticket", || cluster.log(4).contains("ticket signed"));
        let mut warm = order(&[]);
        // It shows progress once the warden has taken the order.
        std::io::Read::read_exact(warm.stderr.as_mut().unwrap(), &mut [0]).unwrap();
        cluster.start(3);
        assert!(cold.wait().unwrap().success());
        add(cluster, "last.quill.");
        wait_until("it has stored that", || has(cluster, 4, "last.quill."));
        let height = status(cluster, 4).height;
        wait_until("it has stored idle versions", || status(cluster, 4).height > height + 5);
        (1..=3).for_each(|site| cluster.stop(site));
        // So no replica is left that could stop the restored sites.
        kill_for_good(cluster, 2);
        next = Some((port.unwrap(), warm));
    });
    let (port, mut warm) = next.unwrap();
    drop(port);
    shell(&cluster, 4, ": > site.log");
    kill_warm_candidates(&cluster);
    (1..=3).for_each(|site| cluster.start(site));
    let [history, forked] = ["data/2", "warden/forked"].map(|it| cluster.site_dir(4).join(it));
    wait_until("it is erased or kept", || !history.exists() || forked.exists());
    warm.kill().and_then(|()| warm.wait()).unwrap();
    assert!(history.exists(), "the only copy of a history is erased");
}

/// The warden of a `replica` or of a candidate.
fn warden_of(replica: &Process) -> Process {
    let about = fs::read_to_string(format!("/proc/{}/status", replica.pid())).unwrap();
    let parent = about.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap();
    Process::find(parent.trim().parse().unwrap()).unwrap()
}

fn order_to_erase(cluster: &Cluster, site: Site) -> std::process::Child {
    let mut command = cluster.site_command("recover", site);
    command.args(["--cold", "--erase-fork"]).stderr(Stdio::piped()).spawn().unwrap()
}

/// Waits until `folder` of site 4 has the seals of versions well after all that is saved by now.
fn wait_for_later_seals(cluster: &Cluster, folder: &str) {
    use septet_ledger::handover::StoredSeal;
    let seal = cluster.site_dir(4).join(folder).join("seal-0");
    let noted = || StoredSeal::decode(&fs::read(&seal).ok()?).map(|it| it.proof.claimed_height());
    let height = (1..=3).map(|site| status(cluster, site).height).max().unwrap();
    wait_until("it has stored idle versions", || noted() > Some(height + 5));
}

fn expect_folder_kept(cluster: &Cluster, folder: &str) {
    let [history, forked] = [folder, "warden/forked"].map(|it| cluster.site_dir(4).join(it));
    wait_until("it is erased or kept", || !history.exists() || forked.exists());
    assert!(history.exists(), "the only copy of a history is erased");
}

/// The warden is paused, and hears of the handover only when no quorum is left to establish the successor.
#[test]
fn an_order_to_erase_a_fork_spares_a_successor_that_is_never_established() {
    use nix::sys::signal::{SIGCONT, SIGSTOP};
    let mut next = None;
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        [4, 3].into_iter().for_each(|site| cluster.stop(site));
        let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(3));
        let cold = order_to_erase(cluster, 4);
        wait_until("it has a ticket", || cluster.log(4).contains("ticket signed"));
        // The warden does one thing at a time, so it has sent the ticket when it shows progress on this.
        let mut warm = cluster.site_command("recover", 4).stderr(Stdio::piped()).spawn().unwrap();
        std::io::Read::read_exact(warm.stderr.as_mut().unwrap(), &mut [0]).unwrap();
        let warden = warden_of(&process_of(cluster, "2").0);
        warden.signal(SIGSTOP).unwrap();
        cluster.start(3);
        wait_until("the successor is in force", || status(cluster, 1).roster[3] == 2);
        add(cluster, "last.quill.");
        wait_for_later_seals(cluster, "data/2");
        (1..=3).for_each(|site| cluster.stop(site));
        warden.signal(SIGCONT).unwrap();
        wait_until("it has taken over", || cluster.log(4).contains("recovery: handed over"));
        // So no replica is left that could stop the restored sites.
        kill_for_good(cluster, 2);
        assert!(cluster.site_dir(4).join("data/1").exists(), "it was established");
        next = Some((port.unwrap(), [cold, warm]));
    });
    let (port, orders) = next.unwrap();
    drop(port);
    shell(&cluster, 4, ": > site.log");
    kill_warm_candidates(&cluster);
    (1..=3).for_each(|site| cluster.start(site));
    expect_folder_kept(&cluster, "data/2");
    orders.into_iter().for_each(|mut it| drop(it.kill().and_then(|()| it.wait())));
}

/// The candidates find their port taken, and the old replica goes on meanwhile.
#[test]
fn an_order_to_erase_a_fork_spares_what_the_old_replica_stores_after_it() {
    let mut order = None;
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(2));
        order = Some((port.unwrap(), order_to_erase(cluster, 4)));
        wait_until("the order is taken", || cluster.log(4).contains("cold=true"));
        add(cluster, "last.quill.");
        wait_for_later_seals(cluster, "data/1");
        (1..=3).for_each(|site| cluster.stop(site));
        // It cannot start again, and so does not stop the restored sites.
        kill_for_good(cluster, 1);
    });
    let (port, cold) = order.unwrap();
    (1..=3).for_each(|site| cluster.start(site));
    add(&cluster, NEWER);
    drop(port);
    let output = cold.wait_with_output().unwrap();
    assert!(cluster.site_dir(4).join("data/1").exists(), "the only copy of a history is erased");
    assert!(String::from_utf8_lossy(&output.stderr).contains("add --erase-fork"), "{output:?}");
    expect_cold_recovery(&cluster);
}

/// The thief shows its seals of the lost history only once the order has been given.
#[test]
fn a_seal_that_is_planted_after_an_order_to_erase_a_fork_does_not_undo_it() {
    let cluster = roll_back(&[1, 2, 3]);
    shell(&cluster, 4, "mv data/1/seal-* .");
    let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(2));
    let cold = order_to_erase(&cluster, 4);
    wait_until("the order is taken", || cluster.log(4).contains("cold=true"));
    shell(&cluster, 4, "mv seal-* data/1");
    drop(port.unwrap());
    let output = cold.wait_with_output().unwrap();
    assert!(output.status.success() && !cluster.site_dir(4).join("data/1").exists(), "{output:?}");
}

/// A file that cannot be read until this is dropped. The first page of a process's memory gives EIO.
struct Unreadable(PathBuf);

impl Unreadable {
    /// None for a user who may not mount, who then skips the test.
    fn make(file: PathBuf) -> Option<Self> {
        let memory = format!("/proc/{}/mem", std::process::id());
        let mounted = Command::new("mount").args(["--bind", &memory]).arg(&file).output();
        mounted.unwrap().status.success().then(|| Self(file))
    }
}

impl Drop for Unreadable {
    fn drop(&mut self) {
        let _gone = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

/// The two restored sites have yet to fork, so their seal is lower and agrees.
#[test]
fn a_seal_that_cannot_be_read_as_a_candidate_starts_gets_it_no_ticket_for_a_lower_one() {
    let (cluster, _) = restore(&[1, 2, 3]);
    let Some(error) = Unreadable::make(cluster.site_dir(4).join("data/1/seal-0")) else { return };
    force_a_cold_candidate(&cluster);
    drop(error);
    (1..=2).for_each(|site| cluster.start(site));
    wait_until("it has asked for a ticket", || {
        ["ticket signed", "history, and waits"].iter().any(|it| cluster.log(4).contains(it))
    });
    assert!(!cluster.log(4).contains("ticket signed"), "it lacks a part of the site's history");
    cluster.start(3);
    expect_history_kept(&cluster);
}

#[test]
fn a_warm_recovery_says_that_it_waits_for_a_seal_that_cannot_be_read() {
    let cluster = small_cluster().sites(4).start();
    let seal = cluster.site_dir(4).join("data/1/seal-0");
    wait_until("it has a seal", || seal.exists());
    cluster.stop(4);
    let Some(error) = Unreadable::make(seal) else { return };
    let mut warm = cluster.site_command("recover", 4).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the command has ended", || warm.try_wait().unwrap().is_some());
    let said = String::from_utf8(warm.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("seal-0") && said.contains("add --erase-fork"), "{said}");

    drop(error);
    add(&cluster, NEWER);
    wait_until("the recovery has gone on", || has(&cluster, 4, NEWER));
}

#[test]
fn a_cold_recovery_says_what_to_do_about_a_seal_that_cannot_be_read() {
    let cluster = small_cluster().sites(4).start();
    add(&cluster, SAVED);
    let seal = cluster.site_dir(4).join("data/1/seal-0");
    wait_until("it has a seal", || seal.exists());
    cluster.stop(4);
    let Some(mount) = Unreadable::make(seal) else { return };
    add(&cluster, NEWER);
    let order = |flags: &[&str]| {
        cluster.site_command("recover", 4).args(flags).stderr(Stdio::piped()).spawn().unwrap()
    };
    let mut cold = order(&["--cold"]);
    wait_until("the command has ended", || cold.try_wait().unwrap().is_some());
    let said = String::from_utf8(cold.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("seal-0") && said.contains("add --erase-fork"), "{said}");

    let mut cold = order(&["--cold", "--erase-fork"]);
    wait_until("the site is healed", || has(&cluster, 4, NEWER));
    drop(mount);
    cold.wait().unwrap();
}

/// An operator gives up the history of site 4.
fn expect_cold_recovery(cluster: &Cluster) {
    let mut command = cluster.site_command("recover", 4);
    let mut cold = command.args(["--cold", "--erase-fork"]).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the cold recovery has ended", || cold.try_wait().unwrap().is_some());
    assert!(cold.wait().unwrap().success() && !cluster.site_dir(4).join("data/1").exists());
}

/// The warden wants that candidate cold, and has started it warm because of the fork.
#[test]
fn a_candidate_that_was_kept_warm_gives_way_to_an_operators_cold_one() {
    let cluster = roll_back(&[1, 2, 3]);
    cluster.start(4);
    expect_forked(&cluster, 4);
    let mut warm = cluster.site_command("recover", 4).stderr(Stdio::null()).spawn().unwrap();
    assert!(process_of(&cluster, &kill_warm_candidates(&cluster)).1);
    expect_cold_recovery(&cluster);
    warm.wait().unwrap();
}

/// The test fills the pipe, as the seals that a replica shows would in 15 s.
#[test]
fn a_replica_goes_on_voting_while_its_warden_reads_no_reports() {
    use nix::sys::signal::{SIGCONT, SIGSTOP, kill};
    use std::{io::Write, os::unix::fs::OpenOptionsExt};
    let cluster = small_cluster().sites(4).start();
    cluster.stop(1);
    let process = format!("/proc/{}", cluster.replica(4).unwrap().pid());
    let about = fs::read_to_string(format!("{process}/status")).unwrap();
    let parent = about.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap();
    let warden = nix::unistd::Pid::from_raw(parent.trim().parse().unwrap());
    let mut pipe = fs::OpenOptions::new();
    let pipe = pipe.write(true).custom_flags(nix::libc::O_NONBLOCK);
    let mut pipe = pipe.open(format!("{process}/fd/1")).unwrap();
    add(&cluster, SAVED);
    kill(warden, SIGSTOP).unwrap();
    let are_saved = (0..4).all(|number| {
        thread::sleep(Duration::from_secs(1));
        // There is room for short reports in the last page.
        while pipe.write(&[b' '; 3 << 10]).is_ok() {}
        let update = format!("update add n{number}.quill. 3600 NS ns.example.");
        cluster.update("r1", &update).status.success()
    });
    kill(warden, SIGCONT).unwrap();
    assert!(are_saved, "its vote is missing");
}

/// What `site` shows to anyone at its transfer port.
fn newest_seal(cluster: &Cluster, site: Site) -> (septet_ledger::Charter, PausesProof) {
    use septet_protocol::wire::{Reply, Request};
    use std::io::{Read, Write};
    let about = septet_warden::Folder::new(cluster.site_dir(site)).cluster().unwrap();
    let address = about.genesis.sites[usize::from(site) - 1].transfer_address(1);
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    let request = borsh::to_vec(&(about.greeting(), Request::Newest)).unwrap();
    stream.write_all(&[&(request.len() as u32).to_be_bytes()[..], &request].concat()).unwrap();
    let mut length = [0; 4];
    stream.read_exact(&mut length).unwrap();
    let reply = borsh::from_reader(&mut stream.take(u32::from_be_bytes(length).into()));
    let Ok(Reply::Newest(summary, seal)) = reply else { panic!("site {site} shows no seal") };
    (summary.charter, *seal)
}

/// Site 4 holds the earlier history. Anyone can then make the report that proves the fork.
fn fork_with_proof() -> (Cluster, Report) {
    let cluster = roll_back(&[1, 2, 3]);
    cluster.start(4);
    expect_forked(&cluster, 4);
    let [(charter, lost), (_, newer)] = [4, 1].map(|site| newest_seal(&cluster, site));
    let proof = septet_ledger::ForkProof::between(charter, [lost, newer]);
    (cluster, Report::Forked(borsh::to_vec(&proof).unwrap()))
}

/// Writes to the warden in the name of the replica of `site`, and waits until it has read all.
fn report_as_thief(cluster: &Cluster, site: Site, reports: &[Report]) {
    let reports = reports.iter().chain([const { &Report::Moved(Vec::new()) }]);
    let lines = String::from_iter(reports.map(|it| serde_json::to_string(it).unwrap() + "\n"));
    fs::write(format!("/proc/{}/fd/1", cluster.replica(site).unwrap().pid()), lines).unwrap();
    wait_until("its warden has heard it", || cluster.log(site).contains("a malformed roster"));
}

/// A warm candidate would read the thief's files.
#[test]
fn a_thief_with_the_proof_of_a_fork_cannot_undo_an_operators_cold_recovery() {
    let (cluster, forked) = fork_with_proof();
    (1..=3).for_each(|site| cluster.pause(site));
    let mut command = cluster.site_command("recover", 4);
    let mut cold = command.args(["--cold", "--erase-fork"]).stderr(Stdio::null()).spawn().unwrap();
    let (candidate, is_warm) = process_of(&cluster, "2");
    report_as_thief(&cluster, 4, &[Report::Established, forked]);
    let stays_cold = !is_warm && candidate.is_alive();
    (1..=3).for_each(|site| cluster.resume(site));
    assert!(stays_cold, "the cold candidate is ended for a warm one");
    assert!(cold.wait().unwrap().success());
}

/// Orders a plain recovery of site 1, and says whether that ends before its warden notes a fork.
fn is_replaced(cluster: &Cluster) -> bool {
    let mut order = cluster.site_command("recover", 1).stderr(Stdio::null()).spawn().unwrap();
    let is_noted = || cluster.site_dir(1).join("warden/forked").exists();
    wait_until("it ends or waits", || order.try_wait().unwrap().is_some() || is_noted());
    let is_noted = is_noted();
    if is_noted {
        order.kill().unwrap();
    }
    order.wait().unwrap().success() && !is_noted && !cluster.site_dir(1).join("data/1").exists()
}

/// The thief's files are the site's own from the lost history. All four sites run, and it stores no more.
fn plant_as_thief(files: &str) -> Cluster {
    let cluster = roll_back(&[1, 2, 3, 4]);
    cluster.replica(1).unwrap().signal(nix::sys::signal::SIGSTOP).unwrap();
    let script =
        format!("cd data/1; rm -r {files}; cd ../../data.aside/1; cp -a {files} ../../data/1");
    shell(&cluster, 1, &script);
    cluster
}

#[test]
fn a_thief_that_plants_the_seals_of_a_lost_history_is_replaced() {
    assert!(is_replaced(&plant_as_thief("seal-*")));
}

/// A warm candidate loads that history, and would never ask for a ticket.
#[test]
fn a_thief_that_plants_all_of_a_lost_history_is_replaced() {
    assert!(is_replaced(&plant_as_thief("seal-* images steps")));
}

/// To the warden this is a site to which an operator has given its earlier folder back.
#[test]
#[should_panic(expected = "it stays")]
fn known_bug_111_a_thief_whose_seals_are_planted_before_the_site_starts_is_replaced() {
    let cluster = roll_back(&[1, 2, 3, 4]);
    cluster.stop(1);
    shell(&cluster, 1, "cp data.aside/1/seal-* data/1");
    assert!(is_replaced(&cluster), "it stays");
}

/// Site 4 is paused while the others are restored, and its seals are destroyed. Its warden has run all along.
#[test]
fn a_site_that_is_really_forked_keeps_its_history_from_the_cold_candidate_that_finds_out() {
    let (cluster, height) = restore_after(&[1, 2, 3], |cluster| {
        cluster.replica(4).unwrap().signal(nix::sys::signal::SIGSTOP).unwrap();
        (1..=3).for_each(|site| cluster.stop(site));
    });
    shell(&cluster, 4, "rm data/1/seal-*");
    (1..=3).for_each(|site| cluster.start(site));
    add(&cluster, NEWER);
    wait_until("the new history is longer", || status(&cluster, 1).height > height + 20);
    let mut order = cluster.site_command("recover", 4).stderr(Stdio::null()).spawn().unwrap();
    expect_folder_kept(&cluster, "data/1");
    assert!(!cluster.log(4).contains("ticket signed"));
    order.kill().and_then(|()| order.wait()).unwrap();
    expect_cold_recovery(&cluster);
}

/// Site 1 has the history that goes on. A warden that believed it would begin no cold candidate by itself.
#[test]
fn a_thief_that_shows_its_warden_the_fork_of_another_site_is_not_believed() {
    let (cluster, forked) = fork_with_proof();
    report_as_thief(&cluster, 1, &[forked]);
    let is_believed = cluster.site_dir(1).join("warden/forked").exists();
    assert!(!is_believed, "the warden takes its site for the forked one");
}

/// Breaks into a candidate of site 1, which reaches no peer and so has no ticket. The thief asks for one
/// with a seal of the lost history, and is gone. Says whether the thief in the replica is then replaced.
fn is_replaced_after_a_thief_in_its_candidate(is_cold: bool) -> bool {
    use septet_ledger::{Candidacy, handover::StoredSeal};
    let cluster = plant_as_thief("seal-* images steps");
    let lost = fs::read(cluster.site_dir(1).join("data.aside/1/seal-0")).unwrap();
    let about = septet_warden::Folder::new(cluster.site_dir(1)).cluster().unwrap();
    let seal = StoredSeal::decode(&lost).unwrap().verify(&about).unwrap().seal.into();
    let keys = Candidacy { member: about.genesis.sites[0].member, consent: [0; 64], seal };
    let (charter, newer) = newest_seal(&cluster, 2);
    let proof = [StoredSeal::decode(&lost).unwrap().proof, newer];
    let forked = borsh::to_vec(&septet_ledger::ForkProof::between(charter, proof)).unwrap();
    (2..=4).for_each(|site| cluster.pause(site));
    let mut order = cluster.site_command("recover", 1).stderr(Stdio::null()).spawn().unwrap();
    let mut thief = poll(PATIENCE, || cluster.candidate(1)).unwrap();
    if is_cold {
        let (warm, line) = (thief.pid(), serde_json::to_string(&Report::Forked(forked)).unwrap());
        fs::write(format!("/proc/{warm}/fd/1"), line + "\n").unwrap();
        thief = poll(PATIENCE, || cluster.candidate(1).filter(|it| it.pid() != warm)).unwrap();
    }
    let lies = [Report::History(lost), Report::Ready(keys)];
    let lies = String::from_iter(lies.map(|it| serde_json::to_string(&it).unwrap() + "\n"));
    fs::write(format!("/proc/{}/fd/1", thief.pid()), lies).unwrap();
    wait_until("it is heard", || cluster.log(1).contains("may lack a part of this site's history"));
    let _ended = thief.signal(nix::sys::signal::SIGKILL);
    (2..=4).for_each(|site| cluster.resume(site));
    let is_replaced = is_replaced(&cluster);
    order.kill().and_then(|()| order.wait()).unwrap();
    is_replaced
}

#[test]
fn a_thief_in_a_warm_candidate_cannot_make_its_warden_note_a_fork() {
    assert!(is_replaced_after_a_thief_in_its_candidate(false), "it stays");
}

/// To the warden this is a site that is really forked.
#[test]
#[should_panic(expected = "it stays")]
fn known_bug_236_a_thief_in_a_cold_candidate_cannot_make_its_warden_note_a_fork() {
    assert!(is_replaced_after_a_thief_in_its_candidate(true), "it stays");
}

/// Site 4 runs while the others are restored, and shows its warden the fork. It is then stopped, and
/// its seals are destroyed. The warden suspects the disk of having killed the first candidate.
#[test]
fn a_fork_that_a_running_site_has_shown_is_not_forgotten_when_the_site_stops() {
    let (cluster, height) = restore_after(&[1, 2, 3], |cluster| {
        cluster.pause(4);
        (1..=3).for_each(|site| cluster.stop(site));
    });
    (1..=3).for_each(|site| cluster.start(site));
    add(&cluster, NEWER);
    wait_until("the new history is longer", || status(&cluster, 1).height > height + 20);
    cluster.resume(4);
    expect_forked(&cluster, 4);
    let [(charter, lost), (_, newer)] = [4, 1].map(|site| newest_seal(&cluster, site));
    // Its replica reports the same, at a moment that the test cannot see.
    let proof = septet_ledger::ForkProof::between(charter, [lost, newer]);
    report_as_thief(&cluster, 4, &[Report::Forked(borsh::to_vec(&proof).unwrap())]);
    cluster.stop(4);
    shell(&cluster, 4, "rm data/1/seal-*");
    let mut warm = cluster.site_command("recover", 4).stderr(Stdio::null()).spawn().unwrap();
    kill_warm_candidates(&cluster);
    expect_folder_kept(&cluster, "data/1");
    warm.kill().and_then(|()| warm.wait()).unwrap();
}
