//! The wardens that `septet up` runs, as an init system would on separate machines.

use crate::{process::note, site::Refresh};
use anyhow::{Context, Result, bail};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use septet_ledger::Site;
use septet_warden::{Folder, MirrorFolder, tether};
use std::{
    path::PathBuf,
    process::{Child, Stdio},
    thread,
    time::{Duration, Instant},
};

/// A warden that keeps failing is started no more often than this.
const START_INTERVAL: Duration = Duration::from_secs(1);

/// A warden that has not ended this long after SIGTERM is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// All of them. Dropping this ends them, and so their replicas.
pub(super) struct Wardens {
    launcher: Launcher,
    all: Vec<Warden>,
}

/// What all wardens are started with.
struct Launcher {
    program: PathBuf,
    refresh: Refresh,
    no_restart: bool,
    sites: usize,
}

struct Warden {
    /// Such as "site 1".
    name: String,
    ward: Ward,
    process: Child,
    started: Instant,
}

/// What a warden runs.
enum Ward {
    /// With the arguments for its replicas.
    Site(Folder, Vec<String>),
    Mirror(MirrorFolder),
}

impl Wardens {
    pub fn new(program: PathBuf, refresh: Refresh, no_restart: bool, sites: usize) -> Self {
        Self { launcher: Launcher { program, refresh, no_restart, sites }, all: Vec::new() }
    }

    pub fn start(&mut self, id: Site, folder: Folder, replica_args: Vec<String>) -> Result<()> {
        self.add(format!("site {id}"), Ward::Site(folder, replica_args))
    }

    pub fn start_mirror(&mut self, name: &str, folder: &MirrorFolder) -> Result<()> {
        self.add(name.into(), Ward::Mirror(folder.clone()))
    }

    fn add(&mut self, name: String, ward: Ward) -> Result<()> {
        let process = self.launcher.spawn(&ward, None)?;
        self.all.push(Warden { name, ward, process, started: Instant::now() });
        Ok(())
    }

    /// Fails if any has ended.
    pub fn check(&mut self) -> Result<()> {
        for Warden { name, process, .. } in &mut self.all {
            if let Some(status) = process.try_wait()? {
                bail!("the warden of {name} ended with {status}");
            }
        }
        Ok(())
    }

    /// Replaces any that has ended. Its replica died with it, so `--no-restart` applies.
    pub fn revive(&mut self) -> Result<()> {
        let stopped = self.launcher.no_restart.then_some("--stopped");
        for Warden { name, ward, process, started } in &mut self.all {
            let Some(status) = process.try_wait()? else { continue };
            if started.elapsed() < START_INTERVAL {
                continue;
            }
            note(format_args!("{name}: the warden ended with {status}; starting another"));
            *started = Instant::now();
            match self.launcher.spawn(ward, stopped) {
                Ok(successor) => *process = successor,
                Err(error) => note(format_args!("{name}: {error:#}")),
            }
        }
        Ok(())
    }
}

impl Launcher {
    fn spawn(&self, ward: &Ward, flag: Option<&str>) -> Result<Child> {
        let mut command = tether::command(&self.program);
        let (kind, folder) = match ward {
            Ward::Site(folder, _) => ("site", folder.path()),
            Ward::Mirror(folder) => ("mirror", &*folder.0),
        };
        command.args([kind, "run", "--quiet", "--dir"]).arg(folder);
        command.arg(format!("--refresh={}", self.refresh));
        if let Ward::Site(_, replica_args) = ward {
            command.args(self.no_restart.then_some("--no-restart")).args(flag);
            command.arg(format!("--sites-on-disk={}", self.sites));
            command.arg("--").args(replica_args);
        }
        command.stdin(Stdio::null()).stdout(Stdio::null());
        command.spawn().with_context(|| format!("cannot run {}", self.program.display()))
    }
}

impl Drop for Wardens {
    fn drop(&mut self) {
        let is_running = |process: &mut Child| matches!(process.try_wait(), Ok(None));
        for Warden { process, .. } in &mut self.all {
            if is_running(process) {
                let pid = Pid::from_raw(process.id().cast_signed());
                let _ = kill(pid, Signal::SIGTERM).and(kill(pid, Signal::SIGCONT));
            }
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for Warden { process, .. } in &mut self.all {
            while is_running(process) && Instant::now() < deadline {
                thread::sleep(Duration::from_millis(5));
            }
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}
