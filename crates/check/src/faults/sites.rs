//! The levers on a local cluster: the paths in `cluster.json`, signals, and `septet site`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

use super::watch::Watch;
use crate::cluster::{Cluster, Replica};

const WHOLE_AGAIN_WITHIN: Duration = Duration::from_secs(90);

#[derive(Clone, Copy)]
pub enum Means {
    Kill,
    Pause,
    Stop,
}

impl Means {
    pub fn verb(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Stop => "stop",
        }
    }
}

pub struct Sites {
    dir: PathBuf,
    septet: PathBuf,
    replicas: Vec<Replica>,
    mirrors: Vec<Replica>,
    /// The processes that have been paused or killed, until their sites are brought back.
    struck: Vec<(u8, Pid)>,
}

impl Sites {
    pub fn of(dir: &Path, septet: &Path) -> Result<Self> {
        let Cluster { replicas, mirrors, .. } = Cluster::read(&dir.join("cluster.json"))?;
        Ok(Self { dir: dir.into(), septet: septet.into(), replicas, mirrors, struck: Vec::new() })
    }

    pub fn ids(&self) -> Vec<u8> {
        self.replicas.iter().map(|replica| replica.id).collect()
    }

    pub fn take_down(&mut self, sites: &[u8], means: Means) -> Result<()> {
        if let Means::Stop = means {
            return self.for_each(sites, &["stop"]);
        }
        let signal = if let Means::Pause = means { Signal::SIGSTOP } else { Signal::SIGKILL };
        for &site in sites {
            let file = self.path(site, |replica| &replica.pid_file)?;
            // During a recovery the site has a second process, which may answer too.
            let files = [file.with_file_name("candidate.pid"), file];
            let pids = files.iter().filter_map(|file| read_pid(file));
            let hit: Vec<_> = pids.filter(|&pid| kill(pid, signal).is_ok()).collect();
            ensure!(!hit.is_empty(), "site {site} has no replica, though nobody ended it");
            self.struck.extend(hit.into_iter().map(|pid| (site, pid)));
        }
        Ok(())
    }

    pub fn has_mirrors(&self) -> bool {
        !self.mirrors.is_empty()
    }

    /// Signals the processes that answer at these sites' mirrors, and returns them.
    pub fn signal_mirrors(&self, sites: &[u8], signal: Signal) -> Result<Vec<Pid>> {
        let mirrors = self.mirrors.iter().filter(|mirror| sites.contains(&mirror.id));
        let pids = mirrors.filter_map(|it| read_pid(&self.dir.join(it.pid_file.as_ref()?)));
        let hit: Vec<_> = pids.filter(|&pid| kill(pid, signal).is_ok()).collect();
        ensure!(!hit.is_empty(), "no mirror runs at the sites {sites:?}");
        Ok(hit)
    }

    pub fn watch(&self, sites: &[u8], pid_file: &str) -> Result<Watch> {
        let files = sites
            .iter()
            .map(|&site| Ok((site, self.path(site, |it| &it.pid_file)?.with_file_name(pid_file))));
        Ok(Watch::begin(files.collect::<Result<_>>()?, self.struck.clone()))
    }

    pub fn bring_back(&mut self, sites: &[u8], means: Means) -> Result<()> {
        let struck = Vec::from_iter(self.struck.extract_if(.., |(site, _)| sites.contains(site)));
        let Means::Pause = means else { return self.for_each(sites, &["start"]) };
        for (_, pid) in struck {
            // Its warden may have replaced it meanwhile.
            let _ = kill(pid, Signal::SIGCONT);
        }
        Ok(())
    }

    pub fn recover(&self, site: u8, cold: bool) -> Result<()> {
        self.for_each(&[site], if cold { &["recover", "--cold"] } else { &["recover"] })
    }

    /// Promise D39: a site with a lost or old disk comes back to vote by itself.
    pub fn wait_until_sound(&self, site: u8) -> Result<()> {
        let is_sound = |row: &Value| row["id"] == site && row["is_faulty"] == false;
        await_status(&self.septet, &self.dir, |status| {
            status["replicas"].as_array().is_some_and(|rows| rows.iter().any(is_sound))
        })
    }

    /// Cuts these links, from one site to another, and mends all others.
    pub fn cut(&self, links: &[(u8, u8)]) -> Result<()> {
        let listed: Vec<_> = links.iter().map(|(from, to)| format!("{from}>{to}")).collect();
        let draft = self.dir.join("partition.new");
        fs::write(&draft, listed.join(" "))?;
        Ok(fs::rename(draft, self.dir.join("partition"))?)
    }

    /// What a snapshot of the disk would hold.
    pub fn copy_data(&mut self, site: u8) -> Result<PathBuf> {
        let copy = self.dir.join(format!("older-data-{site}"));
        let data = self.path(site, |replica| &replica.data_dir)?;
        self.take_down(&[site], Means::Pause)?;
        let copied = succeed(Command::new("cp").arg("-aT").arg(data).arg(&copy));
        self.bring_back(&[site], Means::Pause)?;
        copied.map(|()| copy)
    }

    pub fn replace_data(&self, site: u8, older: Option<&Path>) -> Result<()> {
        let data = self.path(site, |replica| &replica.data_dir)?;
        fs::remove_dir_all(&data)?;
        Ok(older.map_or_else(|| fs::create_dir(&data), |older| fs::rename(older, &data))?)
    }

    fn path(&self, site: u8, which: fn(&Replica) -> &Option<PathBuf>) -> Result<PathBuf> {
        let replica = self.replicas.iter().find(|replica| replica.id == site);
        let path = replica.and_then(|replica| which(replica).as_ref());
        Ok(self.dir.join(path.context("cluster.json names no local paths")?))
    }

    /// Runs `septet site ...` for all these sites at once.
    fn for_each(&self, sites: &[u8], arguments: &[&str]) -> Result<()> {
        let one = |site: u8| {
            let mut command = Command::new(&self.septet);
            command.arg("site").args(arguments).arg(site.to_string());
            succeed(command.arg("--dir").arg(&self.dir))
        };
        thread::scope(|scope| {
            let all: Vec<_> = sites.iter().map(|&site| scope.spawn(move || one(site))).collect();
            all.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })
    }
}

/// Waits until the faults that `septet status --json` shows for the cluster in `dir` are over.
pub fn await_status(septet: &Path, dir: &Path, are_over: impl Fn(&Value) -> bool) -> Result<()> {
    let deadline = Instant::now() + WHOLE_AGAIN_WITHIN;
    loop {
        let mut status = Command::new(septet);
        status.args(["status", "--json", "--cluster"]).arg(dir.join("cluster.json"));
        let printed = status.env("STATE_DIRECTORY", dir).output()?.stdout;
        fs::write(dir.join("last-status.json"), &printed)?;
        if are_over(&serde_json::from_slice(&printed).unwrap_or_default()) {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "some site is still a fault: see last-status.json");
        thread::sleep(Duration::from_millis(200));
    }
}

pub fn read_pid(file: &Path) -> Option<Pid> {
    let pid = fs::read_to_string(file).ok()?.trim().parse().ok()?;
    (pid > 1).then(|| Pid::from_raw(pid))
}

pub fn succeed(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {complaint}");
    Ok(())
}
