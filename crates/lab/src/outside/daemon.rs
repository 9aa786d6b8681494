//! A server in a folder and on a port of its own, which ends with its owner.

use crate::cluster::{Kept, PATIENCE, Ports, poll};
use std::{
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    process::{Command, Stdio},
    thread,
};
use tempfile::TempDir;

pub(super) struct Daemon {
    program: &'static str,
    // Dropped before its ports and its folder.
    server: Kept,
    ports: Ports,
    dir: TempDir,
}

impl Daemon {
    /// Runs `program` with `args` and `-c FILE`. `configure` gets the folder and the first port,
    /// and returns the text of that file.
    pub fn start(
        program: &'static str,
        args: &[&str],
        configure: impl FnOnce(&Path, u16) -> String,
    ) -> Self {
        let dir = tempfile::Builder::new().prefix("septet-").tempdir().expect("a folder");
        let ports = Ports::reserve().expect("free ports");
        let config = dir.path().join("config");
        fs::write(&config, configure(dir.path(), ports.first())).expect("room for the config");
        let log = File::create(dir.path().join("log")).expect("room for the log");

        let path = std::env::var("PATH").unwrap_or_default();
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", program]).args(args).arg("-c").arg(config);
        command.env("PATH", format!("{path}:/usr/sbin")).stdin(Stdio::null());
        command.stdout(log.try_clone().expect("a descriptor")).stderr(log);
        Self { program, server: Kept::spawn(command).expect("setpriv is installed"), ports, dir }
    }

    pub fn address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.ports.first()).into()
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.dir.path().join("log")).unwrap_or_default()
    }

    pub fn wait_until_ready(&self, is_ready: impl Fn() -> bool) {
        let ready = poll(PATIENCE, || {
            assert!(self.server.process().is_alive(), "{} has ended", self.program);
            is_ready().then_some(())
        });
        assert!(ready.is_some(), "{} was not ready after {PATIENCE:?}", self.program);
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("---- the log of {}\n{}", self.program, self.log());
        }
    }
}
