//! Sites, times and other people's words, as the commands print them.

use septet_ledger::Site;
use septet_zone::{Record, rdata_text};
use std::{
    fmt::Display,
    time::{Duration, UNIX_EPOCH},
};

pub(crate) use septet_warden::files::quoted;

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

/// As a line of a zone file, without its class.
pub(crate) fn record_text(record @ Record { name, ttl, rtype, .. }: &Record) -> String {
    format!("{} {ttl} {rtype} {}", name.fmt_with_dot(), rdata_text(record))
}

/// `text` and a line's end, with every character escaped that could steer a terminal or reorder a line.
pub(crate) fn for_terminal(text: impl Display) -> String {
    let mut shown = String::new();
    for c in format!("{text}\n").chars() {
        let reorders = matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        match reorders || (c.is_control() && !matches!(c, '\n' | '\t')) {
            true => shown.extend(c.escape_default()),
            false => shown.push(c),
        }
    }
    shown
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_text_steers_the_terminal() {
        let shown = for_terminal("Zoë\x1bc\r\u{9b}2J\u{202e}\n\tb");
        assert_eq!(shown, "Zoë\\u{1b}c\\r\\u{9b}2J\\u{202e}\n\tb\n");
    }
}
