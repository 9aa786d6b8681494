//! No recovery erases the only copy of a history unasked.

use super::*;
use crate::operators::{Running, dates::faketime};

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

/// Takes from site 4's warden all that it has noted since the snapshots.
fn set_warden_back(cluster: &Cluster) {
    let script = "for it in $(find warden -type f); do
        old=warden.aside/${it#*/}
        if [ ! -e $old ]; then rm $it; elif ! cmp -s $old $it; then cp $old $it; fi
    done";
    shell(cluster, 4, script);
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
    remove_copy_of_seal(&cluster);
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

/// The test fills the pipe, as the seals that a replica shows would in 15 s. Its votes wait meanwhile.
#[test]
fn a_replica_goes_on_serving_while_its_warden_reads_no_reports_and_then_votes_again() {
    use nix::sys::signal::{SIGCONT, SIGSTOP, kill};
    use std::{io::Write, os::unix::fs::OpenOptionsExt};
    let cluster = small_cluster().sites(4).start();
    let process = format!("/proc/{}", cluster.replica(4).unwrap().pid());
    let about = fs::read_to_string(format!("{process}/status")).unwrap();
    let parent = about.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap();
    let warden = nix::unistd::Pid::from_raw(parent.trim().parse().unwrap());
    let mut pipe = fs::OpenOptions::new();
    let pipe = pipe.write(true).custom_flags(nix::libc::O_NONBLOCK);
    let mut pipe = pipe.open(format!("{process}/fd/1")).unwrap();
    add(&cluster, SAVED);
    kill(warden, SIGSTOP).unwrap();
    let are_served = (0..4).all(|number| {
        thread::sleep(Duration::from_secs(1));
        // There is room for short reports in the last page.
        while pipe.write(&[b' '; 3 << 10]).is_ok() {}
        let update = format!("update add n{number}.quill. 3600 NS ns.example.");
        let is_served = || has(&cluster, 4, &format!("n{number}.quill.")).then_some(());
        cluster.update("r1", &update).status.success()
            && septet_lab::cluster::poll(septet_lab::cluster::PATIENCE, is_served).is_some()
    });
    kill(warden, SIGCONT).unwrap();
    assert!(are_served, "it has stopped");
    cluster.stop(1);
    add(&cluster, NEWER);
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
    remove_copy_of_seal(&cluster);
    let mut warm = cluster.site_command("recover", 4).stderr(Stdio::null()).spawn().unwrap();
    kill_warm_candidates(&cluster);
    expect_folder_kept(&cluster, "data/1");
    warm.kill().and_then(|()| warm.wait()).unwrap();
}

fn remove_copy_of_seal(cluster: &Cluster) {
    let script = "import os; os.setxattr('data/1', 'user.septet.seal', b'')";
    shell(cluster, 4, &format!("python3 -c \"{script}\""));
}

/// Bug 769.
#[test]
fn a_site_keeps_its_history_if_its_seals_are_destroyed_while_it_is_down() {
    let cluster = roll_back(&[1, 2, 3]);
    shell(&cluster, 4, "rm data/1/seal-*");
    force_a_cold_candidate(&cluster);
    (1..=3).for_each(|site| cluster.start(site));
    expect_folder_kept(&cluster, "data/1");
}

/// Site 4's seals and secrets are destroyed, and no candidate can load its folder.
/// Its warden's copy is from before the snapshots, as if those were of its last second.
fn roll_back_to_after_the_copy_of_a_seal(has_witness: bool) {
    let cluster = small_cluster().sites(4).start();
    let python = |script| format!("python3 -c \"import os; name = 'user.septet.seal'; {script}\"");
    let mut copy = Command::new("sh");
    copy.arg("-c").arg(python("open('seal', 'wb').write(os.getxattr('data/1', name))"));
    copy.current_dir(cluster.site_dir(4)).stderr(Stdio::null());
    wait_until("the warden has a copy", || copy.status().unwrap().success());
    let (mut cluster, _) = restore_cluster(cluster, &[1, 2, 3], stop_all);
    shell(&cluster, 4, &python("os.setxattr('data/1', name, open('seal', 'rb').read())"));
    shell(&cluster, 4, "rm -r secrets/* data/1/seal-*; mv data/1/images data/1/unreadable");
    if !has_witness {
        cluster.lose_witness(4);
    }
    cluster.terminate();
    let an_hour_later = |site| {
        let mut run = cluster.septet();
        run.args(["site", "run", "--refresh", "off", "--confirm-date", "--dir"]);
        run.arg(cluster.site_dir(site)).envs(faketime()).env("FAKETIME", "+3600");
        septet_warden::tether::tie(&mut run);
        Running(run.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    };
    let _wardens = Vec::from_iter(cluster.sites().map(an_hour_later));
    expect_folder_kept(&cluster, "data/1");
}

/// Bug 769.
#[test]
fn a_site_without_seals_keeps_the_last_second_of_its_history_by_its_witness() {
    roll_back_to_after_the_copy_of_a_seal(true);
}

#[test]
#[should_panic(expected = "the only copy of a history is erased")]
fn known_bug_769_it_does_without_a_witness_too() {
    roll_back_to_after_the_copy_of_a_seal(false);
}
