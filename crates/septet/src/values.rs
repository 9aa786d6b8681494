//! The one reader for each kind of value in arguments: lengths of time, dates, and names in the zone.
//!
//! Rule: a reader takes what operators type, or refuses with the cause. It never reads something else.

use crate::import::parse_name;
use anyhow::{Context, Result, bail, ensure};
use septet_zone::Name;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// A thousand years, which any clock can add to its time.
const LONGEST: Duration = Duration::from_secs(1_000 * 366 * 86_400);

/// A length of time such as `25ms`, `1H` or `1d 12h`. Each number needs its unit.
pub(crate) fn duration(text: &str) -> Result<Duration> {
    ensure!(
        !text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M"),
        "M is a minute in a zone file and a month elsewhere: write m for minutes, or d for days"
    );
    // The library would read `1 30m` as 130 minutes.
    let mut words = text.split_whitespace().zip(text.split_whitespace().skip(1));
    let is_split = words
        .any(|(a, b)| !a.ends_with(char::is_alphabetic) && !b.starts_with(char::is_alphabetic));
    let length = humantime::parse_duration(&text.to_ascii_lowercase()).ok().filter(|_| !is_split);
    let length = length.context("give each number its unit, as in 25ms, 30s, 10m, 2h or 1d12h")?;
    ensure!(length <= LONGEST, "give a time of under 1,000 years");
    Ok(length)
}

/// A [`duration`] in whole seconds. As in a zone file, a bare number is so many seconds.
pub(crate) fn ttl_s(text: &str) -> Result<u64> {
    let length = text.parse().map(Duration::from_secs).or_else(|_| duration(text))?;
    ensure!(length.subsec_nanos() == 0, "a TTL is a whole number of seconds");
    Ok(length.as_secs())
}

/// A moment in the past, as a [`date`] or as its age.
pub(crate) fn since(text: &str) -> Result<SystemTime> {
    if text.contains(['-', ':', '/']) {
        return date(text);
    }
    let age = duration(text).map_err(|cause| anyhow::anyhow!("{cause}. Or give {A_DATE}"))?;
    Ok(SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH))
}

const A_DATE: &str = "a date such as 2027-01-31, 2027-01-31T12:00:00Z or '2027-01-31 13:00+01:00'";

/// RFC 3339, and the forms of `date` and of databases that are close to it. A plain day begins in UTC.
pub(crate) fn date(text: &str) -> Result<SystemTime> {
    let text = text.trim().to_ascii_uppercase();
    let (day, rest) = text.split_once(['T', ' ']).unwrap_or((&text, "00:00Z"));
    let Some(zone_at) = rest.find(['Z', 'U', '+', '-']) else {
        bail!("a time of day needs its time zone: give {A_DATE}")
    };
    let (time, zone) = rest.split_at(zone_at);
    let time = time.trim().replace(',', ".");
    let seconds = if time.len() == "12:00".len() { ":00" } else { "" };
    let local = humantime::parse_rfc3339(&format!("{day}T{time}{seconds}Z")).ok();
    local.and_then(|it| in_utc(it, zone)).with_context(|| format!("give {A_DATE}"))
}

fn in_utc(local: SystemTime, zone: &str) -> Option<SystemTime> {
    if ["Z", "UTC"].contains(&zone) {
        return Some(local);
    }
    let (hours, minutes) = zone.get(1..)?.split_at_checked(2)?;
    let minutes =
        if minutes.is_empty() { "00" } else { minutes.strip_prefix(':').unwrap_or(minutes) };
    let number = |text: &str, end| (0..end).find(|it| format!("{it:02}") == text);
    let shift = Duration::from_secs(number(hours, 24)? * 3_600 + number(minutes, 60)? * 60);
    match zone.chars().next()? {
        '+' => local.checked_sub(shift),
        '-' => local.checked_add(shift),
        _ => None,
    }
}

/// A name below the zone. A single label without a dot stands for that name just below it.
pub(crate) fn name_below(word: &str, origin: &Name) -> Result<Name> {
    let shown = word.escape_default();
    ensure!(word.is_ascii(), "{shown} is not ASCII: write such a name with its xn-- labels");
    let name = match word.contains('.') || origin.is_root() {
        true => parse_name(word)?,
        false => parse_name(&format!("{word}.{origin}"))?,
    };
    let is_below = name.ends_with(origin) && name != *origin;
    ensure!(is_below, "{shown} is not below the zone {}", origin.fmt_with_dot());
    Ok(name)
}

/// The same, or the zone's own name.
pub(crate) fn name_in(word: &str, origin: &Name) -> Result<Name> {
    match word == "@" || parse_name(word).is_ok_and(|it| it == *origin) {
        true => Ok(origin.clone()),
        false => name_below(word, origin),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_unit_may_be_a_capital_unless_it_could_be_a_month() {
        for (text, ms) in [
            ("25ms", 25),
            ("25MS", 25),
            ("10m", 600_000),
            ("10 Min", 600_000),
            ("1H", 3_600_000),
            ("1.5h", 5_400_000),
            ("1h 30m", 5_400_000),
            ("1W2D", 777_600_000),
            ("0", 0),
        ] {
            assert_eq!(duration(text).unwrap().as_millis(), ms, "{text}");
        }
        for text in ["10M", "1H30M", "1 M", "1M30s"] {
            let errors = [duration(text).err(), ttl_s(text).err(), since(text).err()];
            assert!(errors.iter().all(|it| format!("{it:?}").contains("a month")), "{text}");
        }
        for text in ["", "25", "1h30", "1 30m", "1,5h", "-1h", "1:30", "2000y", "99999999999999y"] {
            assert!(duration(text).is_err(), "{text}");
        }
        assert_eq!(
            ["3600", "1H", "500ms"].map(|it| ttl_s(it).ok()),
            [Some(3_600), Some(3_600), None]
        );
    }

    #[test]
    fn a_date_may_have_any_offset() {
        let noon = UNIX_EPOCH + Duration::from_secs(1_801_396_800);
        for text in [
            "2027-01-31T12:00:00Z",
            "2027-01-31T13:30:00+01:30",
            "2027-01-31T07:00:00-05:00",
            "2027-01-31 12:00:00+00:00",
            "2027-01-31 13:00:00 +0100",
            "2027-01-31 13:00:00.000000+01",
            "2027-01-31T12:00:00,000000000+00:00",
            "2027-01-31t12:00z",
            "2027-01-31 12:00:00 UTC",
        ] {
            assert_eq!(since(text).unwrap(), noon, "{text}");
        }
        assert_eq!(since("2027-01-31").unwrap(), noon - Duration::from_secs(12 * 3_600));
        for text in [
            "yesterday",
            "20270131",
            "2027-02-30",
            "31/01/2027",
            "2027-01-31 12:00:00",
            "2027-01-31 12:00:00 CET",
            "2027-01-31 12:00:00 UTC+1",
            "2027-01-31T12:00:00+99:00",
            "2027-01-31T12:00:00+01:+1",
        ] {
            assert!(since(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_bare_label_is_below_the_zone_and_no_name_is_outside_it() {
        let origin: Name = "quill.".parse().unwrap();
        let read = |word| name_in(word, &origin).ok().map(|it| it.fmt_with_dot().to_string());
        for word in ["ink", "INK.quill", "ink.quill."] {
            assert_eq!(read(word).unwrap(), "ink.quill.");
        }
        for word in ["quill", "quill.", "@"] {
            assert_eq!(read(word).unwrap(), "quill.");
        }
        assert_eq!(["ink.quil", "ink.", "ns.ink", "", "ïnk"].map(read), [const { None }; 5]);
    }
}
