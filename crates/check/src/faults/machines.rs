//! The sites as machines: each has a warden that the check starts itself, a small disk of its own,
//! and a wall clock of its own.
//!
//! The disks and the clocks are mounts, so this needs a private mount namespace.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, mem};

use anyhow::{Context, Result};
use nix::unistd::Pid;
use rand::{Rng, RngExt};

use super::sites::{read_pid, succeed};
use crate::cluster::Cluster;

/// Set in the process that [`enter_mount_namespace`] has started.
const IN_NAMESPACE: &str = "SEPTET_CHECK_HAS_OWN_MOUNTS";
/// A replica's sandbox lets it read `/sys`, and no other folder that outlasts a recovery.
const CLOCKS: &str = "/sys/firmware";
/// Large enough for the warden to take its reserve.
const DISK_MIN_MB: u64 = 192;
/// A disk holds so many times what its site had stored at the start.
const DISK_COPIES: u64 = 5;
const FILLER: &str = "filler";

/// Runs this program again in a mount namespace of its own, unless it is in one already. `others`
/// are further options for `unshare`.
pub fn enter_mount_namespace(others: &[&str]) -> Result<()> {
    if env::var_os(IN_NAMESPACE).is_some() {
        return Ok(());
    }
    let mut unshare = Command::new("unshare");
    unshare.args(others).arg("--mount").arg(env::current_exe()?);
    Err(unshare.args(env::args_os().skip(1)).env(IN_NAMESPACE, "1").exec()).context("no `unshare`")
}

/// The machines of a cluster that has been founded and stopped. Dropping this ends its processes.
pub struct Machines {
    dir: PathBuf,
    septet: PathBuf,
    refresh: String,
    faketime: PathBuf,
    pub(super) ids: Vec<u8>,
    wardens: BTreeMap<u8, Child>,
    recoveries: Vec<Child>,
    unable_to_write: BTreeSet<Pid>,
}

impl Machines {
    /// Moves each site's folder to a disk of its own, and starts its warden.
    pub fn start(dir: &Path, septet: &Path, refresh: &str) -> Result<Self> {
        let mut libraries =
            fs::read_dir("/usr/lib")?.flatten().map(|it| it.path().join("faketime"));
        let faketime = libraries.find(|it| it.exists()).context("install the package faketime")?;
        let replicas = Cluster::read(&dir.join("cluster.json"))?.replicas;
        let mut machines = Self {
            dir: dir.into(),
            septet: septet.into(),
            refresh: refresh.into(),
            faketime: faketime.join("libfaketimeMT.so.1"),
            ids: replicas.iter().map(|replica| replica.id).collect(),
            wardens: BTreeMap::new(),
            recoveries: Vec::new(),
            unable_to_write: BTreeSet::new(),
        };
        let all = machines.ids.clone();
        mount_disk(Path::new(CLOCKS), "size=1m")?;
        machines.set_clocks(&all, 0)?;
        for folder in all.iter().map(|&site| machines.folder(site)) {
            let founded = folder.with_extension("founded");
            fs::rename(&folder, &founded)?;
            fs::create_dir(&folder)?;
            let used = Command::new("du").arg("-sm").arg(founded.join("data")).output()?.stdout;
            let used = String::from_utf8(used)?;
            let used_mb: u64 = used.split('\t').next().unwrap_or_default().parse()?;
            mount_disk(&folder, &format!("size={}m", DISK_MIN_MB.max(DISK_COPIES * used_mb)))?;
            succeed(Command::new("cp").arg("-aT").arg(founded).arg(folder))?;
        }
        machines.switch_on(&all)?;
        Ok(machines)
    }

    pub(super) fn folder(&self, site: u8) -> PathBuf {
        self.dir.join(format!("site-{site}"))
    }

    /// The log goes to `site-N.log`, beside the site's disk and not on it.
    pub(super) fn switch_on(&mut self, sites: &[u8]) -> Result<()> {
        for &site in sites {
            let log = self.folder(site).with_extension("log");
            let log = File::options().create(true).append(true).open(log)?;
            let mut warden = Command::new(&self.septet);
            warden.args(["site", "run", "--refresh", &self.refresh, "--dir"]);
            warden.arg(self.folder(site)).env("SEPTET_PARENT", std::process::id().to_string());
            warden.env("LD_PRELOAD", &self.faketime).env("FAKETIME_TIMESTAMP_FILE", clock(site));
            warden.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("FAKETIME_CACHE_DURATION", "1");
            warden.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            self.wardens.insert(site, warden.spawn()?);
        }
        Ok(())
    }

    /// Kills these wardens. Their replicas die with them.
    pub(super) fn switch_off(&mut self, sites: &[u8]) {
        end(sites.iter().filter_map(|site| self.wardens.remove(site)).collect());
    }

    /// Orders a recovery at each of these sites, and does not wait for the outcome.
    pub(super) fn begin_recoveries(&mut self, sites: &[u8]) -> Result<()> {
        for site in sites {
            let mut command = Command::new(&self.septet);
            command.args(["site", "recover", &site.to_string(), "--dir"]).arg(&self.dir);
            self.recoveries.push(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
        }
        Ok(())
    }

    /// The sites that are on, and have a candidate beside their replica.
    pub(super) fn in_handover(&self) -> Vec<u8> {
        let has_candidate = |site: &u8| self.folder(*site).join("candidate.pid").exists();
        self.wardens.keys().copied().filter(has_candidate).collect()
    }

    /// Waits until the status counts no site as a fault.
    pub fn wait_until_whole(&self) -> Result<()> {
        let tolerated = crate::cluster::tolerated(self.ids.len());
        super::sites::await_status(&self.septet, &self.dir, |it| it["faults_to_spare"] == tolerated)
    }

    /// The sites' clocks follow within a second or two.
    pub(super) fn set_clocks(&self, sites: &[u8], ahead_s: i64) -> Result<()> {
        for file in sites.iter().map(|&site| clock(site)) {
            fs::write(file.with_extension("new"), format!("{ahead_s:+}\n"))?;
            fs::rename(file.with_extension("new"), file)?;
        }
        Ok(())
    }

    /// Takes all room that is free on these sites' disks.
    pub(super) fn fill_disks(&self, sites: &[u8]) -> Result<()> {
        for file in sites.iter().map(|&site| self.folder(site).join(FILLER)) {
            let mut filler = File::options().create(true).append(true).open(file)?;
            match io::copy(&mut io::repeat(0).take(1 << 30), &mut filler) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
                other => anyhow::bail!("the disk did not fill up: {other:?}"),
            }
        }
        Ok(())
    }

    pub(super) fn make_room(&self, sites: &[u8]) -> Result<()> {
        Ok(sites.iter().try_for_each(|&site| fs::remove_file(self.folder(site).join(FILLER)))?)
    }

    /// Makes every write to a file fail in the replicas and candidates that these sites now run.
    pub(super) fn fail_writes(&mut self, sites: &[u8]) {
        for folder in sites.iter().map(|&site| self.folder(site)).collect::<Vec<_>>() {
            let pids = ["replica.pid", "candidate.pid"].map(|name| read_pid(&folder.join(name)));
            for pid in pids.into_iter().flatten().filter(|&pid| self.unable_to_write.insert(pid)) {
                limit_file_size(pid, "0");
            }
        }
    }

    pub(super) fn allow_writes(&mut self) {
        for pid in mem::take(&mut self.unable_to_write) {
            limit_file_size(pid, "unlimited");
        }
    }

    /// Leaves a site that is off its site key and settings, but no data and no secrets.
    pub(super) fn lose_disk(&self, site: u8) -> Result<()> {
        for folder in ["data", "secrets"].map(|name| self.folder(site).join(name)) {
            fs::read_dir(folder)?.try_for_each(|entry| fs::remove_dir_all(entry?.path()))?;
        }
        Ok(())
    }

    /// Flips a bit in about half of the files under `data/` and `secrets/` of a site that is off.
    pub(super) fn damage_disk(&self, site: u8, rng: &mut impl Rng) -> Result<()> {
        let mut paths = Vec::from(["data", "secrets"].map(|name| self.folder(site).join(name)));
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                paths.extend(fs::read_dir(path)?.flatten().map(|entry| entry.path()));
            } else if let (mut bytes, true) = (fs::read(&path)?, rng.random()) {
                let place = rng.random_range(0..bytes.len().max(1));
                bytes.get_mut(place).into_iter().for_each(|byte| *byte ^= 1);
                fs::write(path, bytes)?;
            }
        }
        Ok(())
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        end(mem::take(&mut self.wardens).into_values().chain(self.recoveries.drain(..)).collect());
    }
}

pub(crate) fn end(mut children: Vec<Child>) {
    children.iter_mut().for_each(|child| drop(child.kill()));
    children.iter_mut().for_each(|child| drop(child.wait()));
}

fn clock(site: u8) -> PathBuf {
    Path::new(CLOCKS).join(site.to_string())
}

pub(crate) fn mount_disk(folder: &Path, size: &str) -> Result<()> {
    anyhow::ensure!(env::var_os(IN_NAMESPACE).is_some(), "not in a private mount namespace");
    succeed(Command::new("mount").args(["-t", "tmpfs", "-o", size, "tmpfs"]).arg(folder))
}

/// The process may have ended meanwhile. The judge requires evidence that the fault took hold.
fn limit_file_size(pid: Pid, bytes: &str) {
    let limit = [format!("--pid={pid}"), format!("--fsize={bytes}:")];
    let _ = succeed(Command::new("prlimit").args(limit));
}
