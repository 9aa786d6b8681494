//! What this process is sending to secondaries, and has last sent to each.

use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

/// Beyond these, the one that has been quiet for the longest is forgotten.
const MAX_SECONDARIES: usize = 64;

/// The latest comes last.
static ROLL: Mutex<Vec<(IpAddr, LastTransfer)>> = Mutex::new(Vec::new());

static RUNNING: AtomicUsize = AtomicUsize::new(0);
static FAILING: AtomicUsize = AtomicUsize::new(0);

/// Counts a transfer as running, for as long as it is held.
pub struct Sending(());

impl Sending {
    pub fn begin() -> Self {
        RUNNING.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for Sending {
    fn drop(&mut self) {
        RUNNING.fetch_sub(1, Relaxed);
    }
}

/// Whether any AXFR or IXFR is being sent.
pub fn is_transferring() -> bool {
    RUNNING.load(Relaxed) > 0
}

/// Counts a secondary as failing, for as long as it is held.
pub(super) struct Failing(());

impl Failing {
    pub fn begin() -> Self {
        FAILING.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for Failing {
    fn drop(&mut self) {
        FAILING.fetch_sub(1, Relaxed);
    }
}

/// How many of the secondaries in `notify` do not reply to it, or keep another zone. Each process asks
/// all when it starts, and so needs no word from its predecessor.
pub fn failing_secondaries() -> u8 {
    FAILING.load(Relaxed).try_into().unwrap_or(u8::MAX)
}

/// The last whole AXFR or IXFR to one address. A status is public, so this leaves the address out.
#[derive(Clone, Copy, Debug)]
pub struct LastTransfer {
    /// The place in `allow` of the entry that let it in, from 1.
    pub entry: usize,
    /// The serial that it was sent.
    pub serial: u32,
    /// The [uptime](crate::uptime) at which that ended.
    pub at: Duration,
}

pub(super) fn note(client: IpAddr, transfer: LastTransfer) {
    let mut roll = ROLL.lock().unwrap_or_else(PoisonError::into_inner);
    roll.retain(|(address, last)| (*address, last.entry) != (client, transfer.entry));
    if roll.len() == MAX_SECONDARIES {
        roll.remove(0);
    }
    roll.push((client, transfer));
}

/// One for each secondary that this process has served, in the order of `allow`.
pub fn last_transfers() -> Vec<LastTransfer> {
    let mut roll = ROLL.lock().unwrap_or_else(PoisonError::into_inner).clone();
    roll.sort_by_key(|(address, last)| (last.entry, *address));
    roll.into_iter().map(|(_, last)| last).collect()
}
