//! A child process that ends with its owner, also where `/proc` cannot be read.

use super::{PATIENCE, Process, poll};
use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use std::{
    process::{Child, ChildStdout, Command, ExitStatus},
    sync::mpsc,
    thread,
};

pub(crate) struct Kept {
    child: Child,
    process: Process,
    /// The kernel ends a tethered child with the thread that started it, which waits for this to go.
    _keeper: mpsc::Sender<()>,
}

impl Kept {
    /// Runs `command`, whose program must end when its parent does, as must all that it starts.
    pub fn spawn(mut command: Command) -> Result<Self> {
        let (tell_started, started) = mpsc::channel();
        let (_keeper, released) = mpsc::channel();
        thread::spawn(move || {
            let child = command.spawn().with_context(|| format!("cannot run {command:?}"));
            let _ = tell_started.send(child);
            let _ = released.recv();
        });
        let child = started.recv()??;
        let process = Process::find(child.id()).context("/proc does not show the new process")?;
        Ok(Self { child, process, _keeper })
    }

    pub fn process(&self) -> Process {
        self.process
    }

    pub fn take_stdout(&mut self) -> Option<ChildStdout> {
        self.child.stdout.take()
    }

    /// How it has ended, unless that takes longer than [`PATIENCE`].
    pub fn wait(&mut self) -> Option<ExitStatus> {
        poll(PATIENCE, || self.child.try_wait().transpose())?.ok()
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        // With no descriptor to spare this finds nobody. The child's handle needs none, and its
        // descendants follow it.
        let family = self.process.family();
        let _ = self.child.kill();
        kill(&family);
        self.wait();
    }
}

/// Kills each in turn, and waits for all. With parents first, no warden restarts its replica.
pub(super) fn kill(family: &[Process]) {
    for process in family {
        let _ = process.signal(Signal::SIGKILL);
    }
    poll(PATIENCE, || family.iter().all(|process| !process.is_alive()).then_some(()));
}
