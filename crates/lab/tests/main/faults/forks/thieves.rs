//! A thief uses a lost history to hold up its own replacement.

use super::*;

/// Site 4 holds the earlier history. Anyone can then make the report that proves the fork.
fn fork_with_proof() -> (Cluster, Report) {
    let cluster = roll_back(&[1, 2, 3]);
    cluster.start(4);
    expect_forked(&cluster, 4);
    let [(charter, lost), (_, newer)] = [4, 1].map(|site| newest_seal(&cluster, site));
    let proof = septet_ledger::ForkProof::between(charter, [lost, newer]);
    (cluster, Report::Forked(borsh::to_vec(&proof).unwrap()))
}

/// A warm candidate would read the thief's files.
#[test]
fn a_thief_with_the_proof_of_a_fork_cannot_undo_an_operators_cold_recovery() {
    let (cluster, forked) = fork_with_proof();
    (1..=3).for_each(|site| cluster.pause(site));
    let mut command = cluster.site_command("recover", 4);
    let mut cold = command.args(["--cold", "--erase-fork"]).stderr(Stdio::null()).spawn().unwrap();
    let (candidate, is_warm) = process_of(&cluster, "2");
    wait_until("the old replica has ended, and the thief has only the candidate", || {
        cluster.replica(4).is_some_and(|it| it.pid() == candidate.pid())
    });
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
