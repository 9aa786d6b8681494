//! `septet wait-for-clock`: holds a service back until a time daemon has set the machine's clock.
//!
//! After a power cut a clock may be behind. If five sites go on with such clocks, an update that has
//! expired meanwhile can take effect (journal/bug-27-expired-takes-effect.md).

use crate::process::note;
use std::{
    env, fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How long to wait.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Go on after this long, since the time servers may need this very zone to be found
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = crate::values::duration)]
    timeout: Duration,
}

/// Runs the command. It never fails, since a site with a wrong clock can still answer queries.
pub fn run(Options { timeout }: Options) {
    // The units keep this folder until the next boot, so only their first start waits.
    let note_file = env::var_os("RUNTIME_DIRECTORY").map(|dir| Path::new(&dir).join("has-waited"));
    if !wait(timeout, note_file.as_deref(), septet_server::is_clock_synchronized) {
        note("warning: no time daemon has set the clock: check the date, and `timedatectl`");
    }
}

/// Returns whether the clock `is_set`. It does not wait if `note_file` says that it has waited before.
fn wait(timeout: Duration, note_file: Option<&Path>, mut is_set: impl FnMut() -> bool) -> bool {
    let (began, has_waited) = (Instant::now(), note_file.is_some_and(Path::exists));
    while !has_waited && !is_set() && began.elapsed() + POLL_INTERVAL <= timeout {
        thread::sleep(POLL_INTERVAL);
    }
    // Without the note, the next start merely waits again.
    let _ = note_file.map(|file| fs::write(file, ""));
    is_set()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_waits_until_the_clock_is_set_or_the_time_is_up_and_only_once_in_a_boot() {
        let dir = tempfile::tempdir().unwrap();
        let (note_file, mut looks) = (dir.path().join("has-waited"), 0..);
        assert!(wait(Duration::MAX, None, || looks.next() >= Some(3)));
        assert!(!wait(2 * POLL_INTERVAL, Some(&note_file), || false));
        assert!(!wait(Duration::MAX, Some(&note_file), || false));
    }
}
