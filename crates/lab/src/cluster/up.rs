//! One run of `up`, which ends with its owner whatever happens to that.

use super::{Kept, Process};
use anyhow::{Context, Result, bail};
use nix::sys::signal::Signal;
use septet_warden::tether;
use std::{
    io::{BufRead, BufReader},
    process::{Command, ExitStatus, Stdio},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

pub(super) struct Up(Kept);

impl Up {
    /// Runs `command`, and waits for its line `ready` if there is any `patience`.
    pub fn start(mut command: Command, patience: Option<Duration>) -> Result<Self> {
        tether::tie(&mut command);
        command.stdin(Stdio::null()).stdout(Stdio::piped());
        let mut up = Self(Kept::spawn(command)?);
        let stdout = up.0.take_stdout().context("`up` has no standard output")?;
        let (tell_ready, ready) = mpsc::channel();
        thread::spawn(move || {
            for line in BufReader::new(stdout).lines().map_while(Result::ok) {
                if line.starts_with("ready") {
                    let _ = tell_ready.send(());
                }
            }
        });
        let Some(patience) = patience else { return Ok(up) };
        match ready.recv_timeout(patience) {
            Ok(()) => Ok(up),
            Err(RecvTimeoutError::Timeout) => bail!("`up` was not ready after {patience:?}"),
            Err(RecvTimeoutError::Disconnected) => bail!("`up` ended before it was ready"),
        }
    }

    pub fn process(&self) -> Process {
        self.0.process()
    }

    /// Sends SIGTERM to `up` alone, and waits for all its processes to end.
    pub fn terminate(mut self) -> ExitStatus {
        let family = self.process().family();
        self.process().signal(Signal::SIGTERM).expect("`up` is running");
        super::wait_until("all processes have ended", || !family.iter().any(|p| p.is_alive()));
        self.0.wait().expect("`up` has an exit status")
    }
}
