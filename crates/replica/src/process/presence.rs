//! Carries a replica's [presence](septet_protocol::outage::Presence) over to its next run.
//!
//! The file holds the date at which it last counted as present. A date that has leapt either way since
//! counts as an absence.

use crate::outage::OutageState;
use septet_protocol::{outage::LONG_ABSENCE, timing::as_ms};
use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

const PERIOD: Duration = Duration::from_secs(5);

/// Tells `outage` what an earlier run has left in `folder`, and keeps that up to date on a thread of
/// its own. An incarnation that `is_new` comes into force only through a quorum, and has missed nothing then.
/// Nor has a replica that was down missed anything before the uptime `quorum_seen`.
///
/// Rule: the time in which it knows of a successor, and has not stored that, counts as an absence.
pub fn keep(
    folder: &Path,
    outage: &Arc<OutageState>,
    is_new: bool,
    quorum_seen: Option<Duration>,
    has_stored_seals: impl Fn() -> bool + Send + 'static,
) -> io::Result<()> {
    let (path, mut last_ms) = (folder.join("present"), [0; 8]);
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
    let is_read = file.as_ref().is_ok_and(|it| it.read_exact_at(&mut last_ms, 0).is_ok());
    let away_ms = as_ms(SystemTime::now()).abs_diff(u64::from_le_bytes(last_ms));
    let has_run = is_read && Duration::from_millis(away_ms) < LONG_ABSENCE;
    let has_watched = quorum_seen.is_some_and(|at| septet_server::since_boot() < at + LONG_ABSENCE);
    if !is_new && !has_run && !has_watched {
        outage.note_absence();
    }
    let (file, state) = (file?, Arc::downgrade(outage));
    let work = move || {
        loop {
            // The date is read first, or a pause just here would be covered up.
            let date = as_ms(SystemTime::now()).to_le_bytes();
            let Some(is_present) = state.upgrade().map(|it| it.is_present()) else { return };
            if is_present && has_stored_seals() {
                let _seems_away_then = file.write_all_at(&date, 0).and_then(|()| file.sync_data());
            }
            thread::park_timeout(PERIOD);
        }
    };
    let keeper = thread::Builder::new().name("presence".into()).spawn(work)?;
    outage.presence_keeper.get_or_init(|| keeper.thread().clone());
    Ok(())
}
