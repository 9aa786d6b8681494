//! Replicas are replaced, by the clock, by an operator or by their own finding, under a [`Load`].

mod attacker;
mod disks;
mod loot;
pub mod memory;
mod outages;
mod rolling;
mod segments;
mod settings;
mod sources;
mod steps;
mod transfer;
mod warden;

use super::*;
use nix::sys::signal::Signal;
use septet_lab::cluster::Process;
use std::process::{Child, Command, Stdio};

/// The numbers of the incarnations that have a folder under `kind`, which is `data` or `secrets`.
fn folders(cluster: &Cluster, site: Site, kind: &str) -> Vec<String> {
    let name = |(path, _): (PathBuf, u64)| path.file_name().unwrap().to_str().unwrap().into();
    files(&cluster.site_dir(site).join(kind)).into_iter().map(name).collect()
}

/// The one in force, by the warden's record.
fn incarnation(cluster: &Cluster, site: Site) -> u64 {
    let file = cluster.site_dir(site).join("warden/incarnation");
    fs::read_to_string(file).unwrap().trim().parse().unwrap()
}

/// Waits until an incarnation after `old` serves, and nothing is left of any before it.
#[track_caller]
fn wait_until_replaced(cluster: &Cluster, site: Site, old: u64) {
    wait_until(&format!("incarnation {old} of site {site} is replaced"), || {
        let Status { state, incarnation, has_lease, .. } = status(cluster, site);
        let is_alone = |kind| folders(cluster, site, kind) == [incarnation.to_string()];
        let serves = state == Phase::Serving && has_lease;
        incarnation > old && serves && is_alone("secrets") && is_alone("data")
    });
}

fn candidate(cluster: &Cluster, site: Site) -> Option<Process> {
    let pid = fs::read_to_string(cluster.site_dir(site).join("candidate.pid")).ok()?;
    Process::find(pid.trim().parse().ok()?)
}

/// `septet site recover`, in the background.
struct Request(Child);

impl Request {
    fn new(cluster: &Cluster, site: Site, options: &[&str]) -> Self {
        let mut command = cluster.site_command("recover", site);
        Self(command.args(options).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }

    #[track_caller]
    fn succeed(mut self) {
        wait_until("`site recover` has ended", || self.0.try_wait().unwrap().is_some());
        assert!(self.0.wait().unwrap().success());
    }
}

/// Runs `septet site recover`, which must fail, and returns what it said.
fn refused_recovery(cluster: &Cluster, site: Site) -> String {
    let output = cluster.site_command("recover", site).output().unwrap();
    assert!(!output.status.success(), "the recovery has succeeded");
    String::from_utf8_lossy(&output.stderr).into()
}

impl Drop for Request {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Replaces `to` with a copy of `from`.
fn copy(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Adds `settings` to a site's site.toml, in place of any that begin with the same word.
fn configure(cluster: &Cluster, site: Site, settings: &str) {
    let path = cluster.site_dir(site).join("site.toml");
    let (text, key) = (fs::read_to_string(&path).unwrap(), settings.split(' ').next().unwrap());
    let others: Vec<_> = text.lines().filter(|line| !line.starts_with(key)).collect();
    fs::write(path, format!("{}\n{settings}\n", others.join("\n"))).unwrap();
}
