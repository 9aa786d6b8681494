//! The process that reads and writes a running warden's witness.
//!
//! Rule: no thread of a warden waits for that volume in the kernel. Such a thread outlasts `kill -9`,
//! and would keep the site's lock and ports from the next warden (journal/bug-692-hung-witness.md).

use super::{Record, slots};
use crate::tether;
use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use std::{
    env,
    io::{self, BufReader, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
};

/// What the file held, or the text of an error.
type Reply = Result<Option<Record>, String>;

/// Its process is started at the first use, and again if it has ended.
#[derive(Default)]
pub(super) struct Helper(Option<Child>);

impl Helper {
    /// As [`slots::exchange`].
    pub fn exchange(
        &mut self,
        path: &Path,
        expects: Option<&Record>,
        new: Option<&Record>,
    ) -> Result<Option<Record>> {
        let reply = self.ask(path, &borsh::to_vec(&(expects, new))?);
        if let Some(mut process) = self.0.take_if(|_| reply.is_err()) {
            let _ = process.wait();
        }
        reply.context("the process that writes the witness has failed")?.map_err(anyhow::Error::msg)
    }

    fn ask(&mut self, path: &Path, request: &[u8]) -> io::Result<Reply> {
        let process = match &mut self.0 {
            Some(process) => process,
            none => none.insert(start(path)?),
        };
        process.stdin.as_mut().expect("it is piped").write_all(request)?;
        Reply::deserialize_reader(&mut BufReader::new(
            process.stdout.as_mut().expect("it is piped"),
        ))
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        let _ = self.0.as_mut().map(Child::wait);
    }
}

/// It ends when its input does. A tether would end it with the thread that has started it.
fn start(path: &Path) -> io::Result<Child> {
    let mut command = Command::new("/proc/self/exe");
    command.arg0(env::args_os().next().unwrap_or_default()).args(["site", "witness-helper", "--"]);
    command.arg(path).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    // Ctrl-C at a terminal is for the warden, whose replica still votes while it stops.
    tether::untie(&mut command).process_group(0).spawn()
}

/// `septet site witness-helper`: serves its warden's requests for the file at `path`.
pub fn run_helper(path: &Path) -> Result<()> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    while let Ok([expects, new]) = <[Option<Record>; 2]>::deserialize_reader(&mut input) {
        let found = slots::exchange(path, expects.as_ref(), new.as_ref());
        let reply: Reply = found.map_err(|error| format!("{error:#}"));
        output.write_all(&borsh::to_vec(&reply)?)?;
        output.flush()?;
    }
    Ok(())
}
