//! The two tests that changes must pass before any of them is sent: `--max-change` and `--check`.

use super::store::{Side, Store};
use crate::{process::now_s, sync::change::Change};
use anyhow::{Context, Result, bail, ensure};
use std::{
    io::{self, BufWriter, Seek, Write},
    process::Command,
    thread,
    time::{Duration, Instant},
};

const HOUR_S: u64 = 3600;
const CHECK_TIMEOUT: Duration = Duration::from_secs(300);
const CHECK_POLL: Duration = Duration::from_millis(2);

/// Why nothing new is sent.
#[derive(Debug, thiserror::Error)]
pub(super) enum Stop {
    #[error(
        "{count} names would change within an hour, which is more than {percent}% of the zone's \
         {delegations} delegations. Correct the primary, or if they are meant, restart with a higher \
         --max-change"
    )]
    TooMany { count: u64, percent: f64, delegations: u64 },
    #[error("the --check command has not passed the changes: {0}")]
    Check(String),
}

pub(super) struct Gate {
    pub max_percent: f64,
    pub check: Option<String>,
}

impl Gate {
    /// Lets all `changes` pass, and counts them, or none. Blocks.
    pub fn pass(&self, changes: &[&Change], store: &mut Store) -> Result<Result<(), Stop>> {
        let (names, percent) = (|| changes.iter().map(|it| &it.name), self.max_percent);
        let delegations = store.progress.delegations[Side::Cluster as usize];
        let (is_limited, allowed) =
            (percent < 100.0, (percent * delegations as f64 / 100.0) as u64);
        let judged = store.edit(|copies| {
            // Old entries are dropped only when they would matter, so a change costs no scan.
            if is_limited && copies.count_recent(names())? > allowed {
                copies.forget_recent_before(now_s().saturating_sub(HOUR_S))?;
                let count = copies.count_recent(names())?;
                if count > allowed {
                    return Ok(Err(Stop::TooMany { count, percent, delegations }));
                }
            }
            if let Some(Err(error)) = self.check.as_ref().map(|it| check(it, changes)) {
                return Ok(Err(Stop::Check(format!("{error:#}"))));
            }
            names()
                .filter(|_| is_limited)
                .try_for_each(|it| copies.note_recent(it, now_s()))
                .map(Ok)
        });
        Ok(judged?.0)
    }
}

fn check(command: &str, changes: &[&Change]) -> Result<()> {
    let mut input = BufWriter::new(tempfile::tempfile().context("cannot make a temporary file")?);
    changes.iter().try_for_each(|change| writeln!(input, "{change}"))?;
    input.rewind()?;
    let mut shell = Command::new("/bin/sh");
    shell.arg("-c").arg(command).stdin(input.into_inner()?).stdout(io::stderr());
    let (mut child, deadline) = (shell.spawn()?, Instant::now() + CHECK_TIMEOUT);
    while Instant::now() < deadline {
        if let Some(status) = child.try_wait()? {
            ensure!(status.success(), "{status}");
            return Ok(());
        }
        thread::sleep(CHECK_POLL);
    }
    child.kill().and_then(|()| child.wait())?;
    bail!("it took more than {CHECK_TIMEOUT:?}")
}
