//! Reads the script from standard input, in bounded memory.

use crate::import::decoded;
use anyhow::{Context, Result};
use septet_client::{
    Update,
    script::{self, ScriptError},
};
use septet_zone::Name;
use std::{
    env,
    io::{self, Read, Seek},
    iter, thread,
};
use tokio::sync::mpsc;

/// A longer script waits in a temporary file.
const MAX_IN_MEMORY_BYTES: usize = 16 << 20;
const READ_AHEAD_UPDATES: usize = 64;

/// The updates in the script's order. An error is the last item.
pub(super) type Updates = mpsc::Receiver<Result<Update, ScriptError>>;

/// Checks the whole script, so that none of it is sent if any of it is wrong, and counts its updates.
pub(super) fn checked(origin: &Name) -> Result<(Updates, u64)> {
    let mut copy = tempfile::spooled_tempfile(MAX_IN_MEMORY_BYTES);
    io::copy(&mut io::stdin(), &mut copy).with_context(|| {
        format!("cannot read the script, or keep a copy in {}", env::temp_dir().display())
    })?;
    copy.rewind()?;
    let count = script::read(decoded(&mut copy), origin).try_fold(0, |n, it| it.map(|_| n + 1))?;
    copy.rewind()?;
    Ok((streamed(copy, origin), count))
}

/// Gives each update as soon as its `send` has been read.
pub(super) fn streamed(input: impl Read + Send + 'static, origin: &Name) -> Updates {
    let ((sender, updates), origin) = (mpsc::channel(READ_AHEAD_UPDATES), origin.clone());
    thread::spawn(move || {
        script::read(decoded(input), &origin).all(|update| sender.blocking_send(update).is_ok())
    });
    updates
}

/// Reads standard input to its end. The thread behind `rest` stops early at a mistake.
pub(super) fn skip(mut rest: Updates, had_mistake: bool) {
    if had_mistake || iter::from_fn(|| rest.blocking_recv()).any(|it| it.is_err()) {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
    }
}
