//! The wardens that `septet up` runs, as an init system would on separate machines.

use crate::{process::note, site::Refresh};
use anyhow::{Context, Result, bail};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use septet_ledger::Site;
use septet_warden::{Folder, tether};
use std::{
    path::{Path, PathBuf},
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
    program: PathBuf,
    /// The option, as every warden gets it.
    refresh: String,
    no_restart: bool,
    all: Vec<Warden>,
}

struct Warden {
    id: Site,
    folder: Folder,
    replica_args: Vec<String>,
    process: Child,
    started: Instant,
}

impl Wardens {
    pub fn new(program: PathBuf, refresh: Refresh, no_restart: bool) -> Self {
        Self { program, refresh: format!("--refresh={refresh}"), no_restart, all: Vec::new() }
    }

    pub fn start(&mut self, id: Site, folder: Folder, replica_args: Vec<String>) -> Result<()> {
        let flags =
            if self.no_restart { &[&self.refresh, "--no-restart"][..] } else { &[&*self.refresh] };
        let process = spawn(&self.program, &folder, flags, &replica_args)?;
        self.all.push(Warden { id, folder, replica_args, process, started: Instant::now() });
        Ok(())
    }

    /// Fails if any has ended.
    pub fn check(&mut self) -> Result<()> {
        for Warden { id, process, .. } in &mut self.all {
            if let Some(status) = process.try_wait()? {
                bail!("the warden of site {id} ended with {status}");
            }
        }
        Ok(())
    }

    /// Replaces any that has ended. Its replica died with it, so `--no-restart` applies.
    pub fn revive(&mut self) -> Result<()> {
        let flags = if self.no_restart {
            &[&self.refresh, "--no-restart", "--stopped"][..]
        } else {
            &[&*self.refresh]
        };
        for Warden { id, folder, replica_args, process, started } in &mut self.all {
            let Some(status) = process.try_wait()? else { continue };
            if started.elapsed() < START_INTERVAL {
                continue;
            }
            note(format_args!("site {id}: the warden ended with {status}; starting another"));
            *started = Instant::now();
            match spawn(&self.program, folder, flags, replica_args) {
                Ok(successor) => *process = successor,
                Err(error) => note(format_args!("site {id}: {error:#}")),
            }
        }
        Ok(())
    }
}

fn spawn(program: &Path, site: &Folder, flags: &[&str], replica_args: &[String]) -> Result<Child> {
    let mut command = tether::command(program);
    command.args(["site", "run", "--quiet", "--dir"]).arg(site.path()).args(flags);
    command.arg("--").args(replica_args).stdin(Stdio::null()).stdout(Stdio::null());
    command.spawn().with_context(|| format!("cannot run {}", program.display()))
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
