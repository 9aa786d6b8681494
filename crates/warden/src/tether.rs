//! Children that cannot outlive their parent, even if it is killed while they are paused.

use anyhow::{Context, Result, ensure};
use nix::{
    sys::{prctl, signal::Signal},
    unistd::getppid,
};
use std::{
    env,
    ffi::{CString, OsString},
    os::unix::ffi::OsStringExt,
    path::Path,
    process::{self, Command},
};

/// Holds the process id of the parent that a child is to die with.
const PARENT: &str = "SEPTET_PARENT";

/// Ties the child of a `command`, whose program calls [`fasten`], to this process. Linux ties it to
/// the *thread* that spawns it, so that thread must live as long as the child should.
pub fn tie(command: &mut Command) -> &mut Command {
    command.env(PARENT, process::id().to_string())
}

/// Keeps the child of a `command` from taking this process's tether for its own.
pub(crate) fn untie(command: &mut Command) -> &mut Command {
    command.env_remove(PARENT)
}

/// A command for a `program`, already [tied](tie).
pub fn command(program: &Path) -> Command {
    let mut command = Command::new(program);
    tie(&mut command);
    command
}

/// Has the kernel kill this process when its parent ends, if the parent has [tied](tie) it.
pub fn fasten() -> Result<()> {
    let Ok(parent) = env::var(PARENT) else { return Ok(()) };
    prctl::set_pdeathsig(Signal::SIGKILL).context("cannot tie this process to its parent")?;
    ensure!(getppid().to_string() == parent, "the parent, process {parent}, has already ended");
    // A replica is run by way of /proc, and `ps` would show it under a name from there.
    let name = env::args_os().next().and_then(|path| Path::new(&path).file_name().map(Into::into));
    if let Some(Ok(name)) = name.map(|name: OsString| CString::new(name.into_vec())) {
        let _ = prctl::set_name(&name);
    }
    Ok(())
}
