//! Sites, times and other people's words, as the commands print them.

use septet_ledger::Site;
use std::time::{Duration, UNIX_EPOCH};

/// As in `1, 4, 7`.
pub(crate) fn list(sites: &[Site]) -> String {
    sites.iter().map(Site::to_string).collect::<Vec<_>>().join(", ")
}

/// A Unix time, as in RFC 3339.
pub(crate) fn date(unix_s: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs(unix_s.min(u32::MAX.into()));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// A hostile site or the author of a proposal wrote `text`, and must not steer the terminal.
pub(crate) fn printable(text: &str) -> String {
    text.replace(|c: char| !(c.is_ascii_graphic() || c == ' '), "?")
}
