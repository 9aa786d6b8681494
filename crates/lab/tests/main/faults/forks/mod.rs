//! A whole cluster is rolled back, and a folder with the earlier history then meets the new one.

mod candidates;
mod orders;
mod rescues;
mod restores;
mod thieves;
mod unreadable;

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
    restore_after(restored, stop_all)
}

fn stop_all(cluster: &Cluster) {
    cluster.sites().for_each(|site| cluster.stop(site));
}

/// The same, where `stop` ends the earlier history.
fn restore_after(restored: &[Site], stop: impl FnOnce(&Cluster)) -> (Cluster, u64) {
    restore_cluster(small_cluster().sites(4).start(), restored, stop)
}

fn restore_cluster(
    cluster: Cluster,
    restored: &[Site],
    stop: impl FnOnce(&Cluster),
) -> (Cluster, u64) {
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

/// An operator gives up the history of site 4.
fn expect_cold_recovery(cluster: &Cluster) {
    let mut command = cluster.site_command("recover", 4);
    let mut cold = command.args(["--cold", "--erase-fork"]).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the cold recovery has ended", || cold.try_wait().unwrap().is_some());
    assert!(cold.wait().unwrap().success() && !cluster.site_dir(4).join("data/1").exists());
}

fn expect_folder_kept(cluster: &Cluster, folder: &str) {
    let [history, forked] = [folder, "warden/forked"].map(|it| cluster.site_dir(4).join(it));
    wait_until("it is erased or kept", || !history.exists() || forked.exists());
    assert!(history.exists(), "the only copy of a history is erased");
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

/// Writes to the warden in the name of the replica of `site`, and waits until it has read all.
fn report_as_thief(cluster: &Cluster, site: Site, reports: &[Report]) {
    let reports = reports.iter().chain([const { &Report::Moved(Vec::new()) }]);
    let lines = String::from_iter(reports.map(|it| serde_json::to_string(it).unwrap() + "\n"));
    fs::write(format!("/proc/{}/fd/1", cluster.replica(site).unwrap().pid()), lines).unwrap();
    wait_until("its warden has heard it", || cluster.log(site).contains("a malformed roster"));
}
