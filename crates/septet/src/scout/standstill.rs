//! `septet replica --scout --standstill`: tells a warden that has suspended its replica that the
//! other sites seal nothing without it.

use anyhow::Result;
use septet_ledger::handover::Report;
use std::{
    io::{self, Write},
    net::SocketAddr,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

/// Updates must be saved again within twice this time. A log that moves is sealed every 2 s even
/// without updates, and hostile leaders can delay that by less than 2 s.
const STANDSTILL: Duration = Duration::from_secs(5);
const INTERVAL: Duration = Duration::from_millis(500);

/// Returns once none of the `ports` has shown a new seal for [`STANDSTILL`]. Each has a thread of
/// its own, since a site that is down answers late or never.
pub(super) fn report(
    ports: &[SocketAddr],
    sealed_height: impl Fn(&SocketAddr) -> Option<u64> + Sync,
) -> Result<()> {
    thread::scope(|scope| {
        let (sender, heights) = mpsc::channel();
        for port in ports {
            let (sender, sealed_height) = (sender.clone(), &sealed_height);
            scope.spawn(move || {
                while sender.send(sealed_height(port)).is_ok() {
                    thread::sleep(INTERVAL);
                }
            });
        }
        let (mut newest, mut deadline) = (None, Instant::now() + STANDSTILL);
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let height = heights.recv_timeout(left).ok().flatten();
            if height > newest {
                (newest, deadline) = (height, Instant::now() + STANDSTILL);
            }
        }
        Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&Report::LogStands)?)?)
    })
}
