//! Carries a process's [presence](septet_protocol::outage::Presence) over to its next run.
//!
//! The file holds the date at which it last counted as present. A date that has leapt either way since
//! counts as an absence.

use crate::outage::OutageState;
use septet_protocol::{outage::LONG_ABSENCE, timing::as_ms};
use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::Arc,
    thread::{self, Thread},
    time::{Duration, SystemTime},
};

const PERIOD: Duration = Duration::from_secs(5);

/// In a replica's data folder, or in that of a rescue.
pub const FILE: &str = "present";

/// What the file holds if the site is present now.
pub fn stamp() -> [u8; 8] {
    as_ms(SystemTime::now()).to_le_bytes()
}

fn is_recent(file: &File) -> bool {
    let mut last_ms = [0; 8];
    let is_read = file.read_exact_at(&mut last_ms, 0).is_ok();
    let away_ms = as_ms(SystemTime::now()).abs_diff(u64::from_le_bytes(last_ms));
    is_read && Duration::from_millis(away_ms) < LONG_ABSENCE
}

/// Whether the file in the `folder` of another process, which may be hostile, shows no long absence.
pub fn has_just_run(folder: &Path) -> bool {
    let flags = nix::libc::O_NOFOLLOW | nix::libc::O_NONBLOCK;
    File::options()
        .read(true)
        .custom_flags(flags)
        .open(folder.join(FILE))
        .is_ok_and(|it| is_recent(&it))
}

/// That file, which a confined process can write only if it has opened it before.
pub struct Keeper {
    file: io::Result<File>,
    /// It showed no long absence when it was opened.
    pub has_just_run: bool,
}

impl Keeper {
    /// Makes it, if `folder` has none.
    pub fn open(folder: &Path) -> Self {
        let path = folder.join(FILE);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        Self { has_just_run: file.as_ref().is_ok_and(is_recent), file }
    }

    /// Keeps it up to date on a thread of its own, until `is_present` gives nothing.
    pub fn start(
        self,
        is_present: impl Fn() -> Option<bool> + Send + 'static,
    ) -> io::Result<Thread> {
        let file = self.file?;
        let work = move || {
            // The date is read first, or a pause just here would be covered up.
            while let (date, Some(is_present)) = (stamp(), is_present()) {
                if is_present {
                    let _seems_away_then =
                        file.write_all_at(&date, 0).and_then(|()| file.sync_data());
                }
                thread::park_timeout(PERIOD);
            }
        };
        Ok(thread::Builder::new().name("presence".into()).spawn(work)?.thread().clone())
    }
}

/// Tells `outage` what an earlier run has left in `folder`, and keeps that up to date on a thread of
/// its own. An incarnation that `is_new` comes into force only through a quorum, and has missed nothing then.
/// Nor has a replica that was down missed anything before the uptime `quorum_seen`.
///
/// Rule: the time in which it knows of a successor, and has not stored that, counts as an absence.
pub(super) fn keep(
    folder: &Path,
    outage: &Arc<OutageState>,
    is_new: bool,
    quorum_seen: Option<Duration>,
    has_stored_seals: impl Fn() -> bool + Send + 'static,
) -> io::Result<()> {
    let keeper = Keeper::open(folder);
    let has_watched = quorum_seen.is_some_and(|at| septet_server::since_boot() < at + LONG_ABSENCE);
    if !is_new && !keeper.has_just_run && !has_watched {
        outage.note_absence();
    }
    let state = Arc::downgrade(outage);
    let thread = keeper.start(move || Some(state.upgrade()?.is_present() && has_stored_seals()))?;
    outage.presence_keeper.get_or_init(|| thread);
    Ok(())
}
