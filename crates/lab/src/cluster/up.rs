//! One run of `up`, which ends with its owner whatever happens to that.

use super::Process;
use anyhow::{Context, Result, bail};
use nix::sys::signal::Signal;
use septet_warden::tether;
use std::{
    io::{BufRead, BufReader},
    process::{Command, ExitStatus, Stdio},
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

pub(super) struct Up {
    process: Process,
    keeper: Option<JoinHandle<Option<ExitStatus>>>,
}

impl Up {
    /// Runs `command`, and waits for its line `ready` if there is any `patience`.
    pub fn start(mut command: Command, patience: Option<Duration>) -> Result<Self> {
        tether::tie(&mut command);
        command.stdin(Stdio::null()).stdout(Stdio::piped());
        let (tell_started, started) = mpsc::channel();
        let (tell_ready, ready) = mpsc::channel();
        // The kernel ends `up` with the thread that started it, so that thread does nothing else.
        let keeper = thread::spawn(move || {
            let child = command.spawn().with_context(|| format!("cannot run {command:?}"));
            let mut child = child.map_err(|error| tell_started.send(Err(error))).ok()?;
            let _ =
                tell_started.send(Process::find(child.id()).context("/proc does not show `up`"));
            for line in BufReader::new(child.stdout.take()?).lines().map_while(Result::ok) {
                if line.starts_with("ready") {
                    let _ = tell_ready.send(());
                }
            }
            child.wait().ok()
        });
        let up = Self { process: started.recv()??, keeper: Some(keeper) };
        let Some(patience) = patience else { return Ok(up) };
        match ready.recv_timeout(patience) {
            Ok(()) => Ok(up),
            Err(RecvTimeoutError::Timeout) => bail!("`up` was not ready after {patience:?}"),
            Err(RecvTimeoutError::Disconnected) => bail!("`up` ended before it was ready"),
        }
    }

    pub fn process(&self) -> Process {
        self.process
    }

    /// Sends SIGTERM to `up` alone, and waits for all its processes to end.
    pub fn terminate(mut self) -> ExitStatus {
        let family = self.process.family();
        self.process.signal(Signal::SIGTERM).expect("`up` is running");
        super::wait_until("all processes have ended", || !family.iter().any(|p| p.is_alive()));
        let keeper = self.keeper.take().expect("only this method and `drop` take it");
        keeper.join().ok().flatten().expect("`up` has an exit status")
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        kill(&self.process.family());
        self.keeper.take().map(JoinHandle::join);
    }
}

/// Kills each in turn, and waits for all. With parents first, no warden restarts its replica.
pub(super) fn kill(family: &[Process]) {
    for process in family {
        let _ = process.signal(Signal::SIGKILL);
    }
    super::poll(super::PATIENCE, || family.iter().all(|process| !process.is_alive()).then_some(()));
}
