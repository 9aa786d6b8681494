//! The site's public sockets, which the warden opens and keeps.

use crate::{Config, Folder, files};
use anyhow::{Context, Result};
use septet_server::Sockets;
use std::{
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

/// A killed process keeps its ports until the kernel has freed its memory.
const DYING_TIMEOUT: Duration = Duration::from_secs(10);
/// The threads that accept connections keep the listeners until they next get a core.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(2);

/// What clients connect to.
#[derive(Debug)]
pub struct Listeners {
    /// Queries and updates.
    pub dns: Sockets,
    /// Status and export.
    pub http: TcpListener,
}

impl Listeners {
    /// Opens them, also for addresses that the machine lacks just now. New settings are checked first.
    pub fn bind(config: &Config) -> Result<Self> {
        let half_the_cores = thread::available_parallelism().map_or(1, usize::from).div_ceil(2);
        let workers = config.workers.map_or(half_the_cores, usize::from);
        Self::bind_at(&config.dns_listen, config.http_listen, workers)
    }

    pub(crate) fn bind_at(dns: &[SocketAddr], http: SocketAddr, workers: usize) -> Result<Self> {
        let dns = Sockets::bind_even_if_absent(dns, workers)?;
        let http = septet_server::listen_even_if_absent(http)
            .with_context(|| format!("cannot listen for HTTP on {http}"))?;
        Ok(Self { dns, http })
    }

    /// As [`Self::bind`], in a process that may have just closed its earlier ones.
    pub(crate) fn bind_again(config: &Config, closed_at: Option<Instant>) -> Result<Self> {
        loop {
            let may_linger = closed_at.is_some_and(|it| it.elapsed() < CLOSING_TIMEOUT);
            match Self::bind(config) {
                Err(_) if may_linger => thread::sleep(Duration::from_millis(20)),
                bound => return bound,
            }
        }
    }
}

/// Repeats a failing `bind` for as long as the replica of a killed warden may be the obstacle.
pub fn retry_while_replica_dies<T>(folder: &Folder, bind: impl Fn() -> Result<T>) -> Result<T> {
    retry_while_processes_die(&[folder.pid_file(), folder.candidate_pid_file()], bind)
}

/// The same for the processes that these `pid_files` name.
pub fn retry_while_processes_die<T>(
    pid_files: &[PathBuf],
    bind: impl Fn() -> Result<T>,
) -> Result<T> {
    let read_pid = |file: &PathBuf| files::read(file).ok()?.trim().parse::<u32>().ok();
    let pids = Vec::from_iter(pid_files.iter().map(read_pid));
    let deadline = Instant::now() + DYING_TIMEOUT;
    loop {
        let lingers = pids.iter().flatten().any(|pid| Path::new(&format!("/proc/{pid}")).exists());
        match bind() {
            Err(_) if lingers && Instant::now() < deadline => {
                thread::sleep(Duration::from_millis(20));
            }
            bound => return bound,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listener_that_a_slow_thread_still_holds_does_not_fail_a_start() {
        let held = TcpListener::bind("127.0.0.1:0").unwrap();
        let text = format!(
            "id = 1\ndns_listen = ['127.0.0.1:0']\nhttp_listen = '{}'\npeer_listen = '127.0.0.1'",
            held.local_addr().unwrap()
        );
        let config: Config = toml::from_str(&text).unwrap();
        assert!(Listeners::bind_again(&config, None).is_err());
        thread::spawn(move || {
            thread::sleep(Duration::from_millis(100));
            drop(held);
        });
        // The test's own thread may be slow too.
        Listeners::bind_again(&config, Some(Instant::now() + DYING_TIMEOUT)).unwrap();
    }
}
