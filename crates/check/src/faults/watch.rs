//! Notices that a paused or killed site runs again. Its warden is not struck, and may replace the replica.
//!
//! The warden is left to do so, since the cluster must bear that too. Every doubt makes the site
//! count as down for longer.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use nix::sys::signal::kill;
use nix::unistd::Pid;

use super::sites::read_pid;
use crate::history::unix_us;

const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Watch {
    watching: mpsc::Sender<()>,
    thread: JoinHandle<Vec<(u8, i64)>>,
}

impl Watch {
    /// Watches each site's file for a process that exists and is not one of the `struck`.
    pub fn begin(mut pid_files: Vec<(u8, PathBuf)>, struck: Vec<(u8, Pid)>) -> Self {
        let (watching, ended) = mpsc::channel();
        let thread = thread::spawn(move || {
            let runs = |(site, file): &mut (u8, PathBuf)| {
                read_pid(file)
                    .is_some_and(|pid| !struck.contains(&(*site, pid)) && kill(pid, None).is_ok())
            };
            let (mut replaced, mut goes_on) = (Vec::new(), true);
            while goes_on {
                goes_on = ended.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout);
                let found = pid_files.extract_if(.., runs);
                replaced.extend(found.map(|(site, _)| (site, unix_us() / 1000)));
            }
            replaced
        });
        Self { watching, thread }
    }

    /// The sites that were replaced, and when that was first seen, in Unix milliseconds.
    pub fn end(self) -> Vec<(u8, i64)> {
        drop(self.watching);
        self.thread.join().expect("it does not panic")
    }
}
