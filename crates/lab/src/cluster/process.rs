//! The processes of a cluster, as Linux shows them in `/proc`.

use anyhow::{Context, Result};
use nix::{
    sys::signal::{self, Signal},
    unistd::Pid,
};
use std::{fs, time::Duration};

/// `/proc` counts CPU time in hundredths of a second on every architecture that Debian supports.
const TICK_MS: u64 = 10;

/// One process. Its start time tells it from a later one with the same pid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pid: u32,
    started_ticks: u64,
}

/// Some fields of `/proc/<pid>/stat`.
struct Stat {
    state: String,
    parent: u64,
    cpu_ticks: u64,
    threads: u64,
    started_ticks: u64,
}

impl Stat {
    fn read(pid: u32) -> Option<Self> {
        Self::at(&format!("/proc/{pid}"))
    }

    fn at(folder: &str) -> Option<Self> {
        let text = fs::read_to_string(format!("{folder}/stat")).ok()?;
        let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
        // Numbered as in proc(5), where the state is the third.
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        Some(Self {
            state: fields[0].into(),
            parent: field(4)?,
            cpu_ticks: field(14)? + field(15)?,
            threads: field(20)?,
            started_ticks: field(22)?,
        })
    }
}

impl Process {
    /// The process that has this pid now.
    pub fn find(pid: u32) -> Option<Self> {
        Stat::read(pid).map(|stat| Self { pid, started_ticks: stat.started_ticks })
    }

    /// Its pid.
    pub fn pid(self) -> u32 {
        self.pid
    }

    fn stat(self) -> Option<Stat> {
        Stat::read(self.pid).filter(|stat| stat.started_ticks == self.started_ticks)
    }

    /// False once its last thread has ended, and so has let go of its sockets and files.
    pub fn is_alive(self) -> bool {
        self.stat().is_some_and(|stat| stat.state != "Z" || stat.threads > 1)
    }

    /// Whether a signal has stopped it.
    pub fn is_paused(self) -> bool {
        self.stat().is_some_and(|stat| stat.state == "T")
    }

    /// Sends it a signal.
    pub fn signal(self, signal: Signal) -> Result<()> {
        self.stat().with_context(|| format!("process {} has ended", self.pid))?;
        Ok(signal::kill(Pid::from_raw(self.pid as i32), signal)?)
    }

    /// User and system time so far.
    pub fn cpu_time(self) -> Option<Duration> {
        self.stat().map(|stat| Duration::from_millis(stat.cpu_ticks * TICK_MS))
    }

    /// The same of one of its threads.
    pub fn cpu_time_of(self, thread: u32) -> Option<Duration> {
        let stat = Stat::at(&format!("/proc/{}/task/{thread}", self.pid))?;
        Some(Duration::from_millis(stat.cpu_ticks * TICK_MS))
    }

    /// The most memory that it has had resident.
    pub fn peak_rss_bytes(self) -> Option<u64> {
        self.memory_bytes("VmHWM:")
    }

    /// The memory that it has resident now.
    pub fn rss_bytes(self) -> Option<u64> {
        self.memory_bytes("VmRSS:")
    }

    fn memory_bytes(self, field: &str) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).ok()?;
        let size = status.lines().find_map(|line| line.strip_prefix(field))?;
        Some(size.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
    }

    /// The ids of its threads whose names start so.
    pub fn threads_named(self, start: &str) -> impl Iterator<Item = u32> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten();
        threads.flatten().filter_map(move |thread| {
            fs::read_to_string(thread.path().join("comm")).ok()?.strip_prefix(start)?;
            thread.file_name().to_str()?.parse().ok()
        })
    }

    /// This process and all its descendants, each before its children.
    pub fn family(self) -> Vec<Self> {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let all: Vec<_> = pids.filter_map(|pid| Some((pid, Stat::read(pid)?))).collect();
        let mut family = Vec::from_iter(self.is_alive().then_some(self));
        let mut next = 0;
        while let Some(parent) = family.get(next).map(|parent| u64::from(parent.pid)) {
            let children = all.iter().filter(|(_, stat)| stat.parent == parent);
            family.extend(
                children.map(|(pid, s)| Self { pid: *pid, started_ticks: s.started_ticks }),
            );
            next += 1;
        }
        family
    }
}
