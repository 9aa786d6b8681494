//! The comment lines that show whether an exported file is whole, and of which version it is.
//!
//! ```text
//! ; septet export: this file is whole only if it has the closing line
//! ; septet version: height=812 serial=2027010144 time_ms=1798773754000 root=<hex>
//! ...
//! ; septet export ends: 1204 records, checksum 0000025a9c3e11f7
//! ```
//!
//! The checksum is the sum of the CRC-32 of each line that is not blank or a comment, without the
//! space around it. So it survives other line ends and `sort`. It finds accidents, and is no
//! defence against forgery. Zone files and owners files have the same frame.
//!
//! Knot's zone files and the transfers that dig prints also show where they start and end.

use std::{fmt, ops::AddAssign, str::FromStr};

use crate::{Claim, trie::Hash};

/// Stands before any line at which the file could pass for a whole one.
pub(crate) const OPENING: &str =
    "; septet export: this file is whole only if it has the closing line";
const CLOSING: &str = "; septet export ends:";
pub(crate) const VERSION: &str = "; septet version:";
/// With this last line a person vouches for a file. A copy that is cut short loses it.
const EDITED: &str = "; septet: edited";
/// Knot frames its zone files too, and writes all signatures after all other records.
const KNOT_OPENING: &str = ";; Zone dump (Knot DNS";
const KNOT_CLOSING: &str = ";; Written ";
/// This line repeats dig's arguments.
const DIG_OPENING: &str = "; <<>> DiG ";
const DIG_CLOSING: &str = ";; XFR size:";

/// A file of which a part is missing, with the evidence.
#[derive(Debug, thiserror::Error)]
#[error(
    "the file is cut short or was changed: {0}. Use a whole copy. If you edited it on purpose, or \
     know that it is whole, add this as its last line: `{EDITED}`"
)]
pub struct Incomplete(pub String);

/// Explains a `line` that is really many, because carriage returns alone end them.
pub fn check_line_ends(line: &[u8]) -> Result<(), &'static str> {
    match !line.ends_with(b"\n") && line.trim_ascii().contains(&b'\r') {
        true => Err("the lines end in carriage returns alone: save the file with LF or CRLF"),
        false => Ok(()),
    }
}

/// Which sealed version an export shows. The fields are those of its [`Claim`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    /// The block that made it.
    pub height: u64,
    /// The serial of its SOA.
    pub serial: u32,
    /// The block's time, since 1970.
    pub time_ms: u64,
    /// It tells versions of one height apart, in two clusters or on both sides of a rollback.
    pub root: Hash,
}

impl From<&Claim> for Version {
    fn from(&Claim { height, serial, time_ms, root, .. }: &Claim) -> Self {
        Self { height, serial, time_ms, root }
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { height, serial, time_ms, root } = self;
        write!(f, "height={height} serial={serial} time_ms={time_ms} root={}", hex::encode(root))
    }
}

impl FromStr for Version {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let mut words = text.split_whitespace();
            let mut value = |name: &str| words.next()?.strip_prefix(name);
            let version = Self {
                height: value("height=")?.parse().ok()?,
                serial: value("serial=")?.parse().ok()?,
                time_ms: value("time_ms=")?.parse().ok()?,
                root: hex::FromHex::from_hex(value("root=")?).ok()?,
            };
            words.next().is_none().then_some(version)
        };
        parse().ok_or("a version reads `height=N serial=N time_ms=N root=HEX`")
    }
}

/// The count and the checksum of some lines.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sum {
    records: u64,
    checksum: u64,
}

impl Sum {
    pub fn of_line(line: &[u8]) -> Self {
        Self { records: 1, checksum: crc32fast::hash(line.trim_ascii()).into() }
    }

    pub fn closing_line(&self) -> String {
        format!("{CLOSING} {} records, checksum {:016x}", self.records, self.checksum)
    }
}

impl AddAssign for Sum {
    fn add_assign(&mut self, other: Self) {
        self.records += other.records;
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

/// Follows the lines of a file that is being read.
#[derive(Default)]
pub struct Frame {
    sum: Sum,
    is_opened: bool,
    closing_line: Option<Vec<u8>>,
    /// The closing line matched the lines before it, so any after it were appended.
    was_whole: bool,
    is_opened_by_others: bool,
    is_closed_by_others: bool,
    has_soa: bool,
    is_edited: bool,
    ends_in_mid_line: bool,
    version: Option<Version>,
    /// A version line is garbled, or differs from an earlier one.
    has_bad_version: bool,
}

impl Frame {
    /// Takes the next line, with its line end.
    pub fn take_line(&mut self, whole_line: &[u8]) {
        let line = whole_line.trim_ascii();
        let starts = |with: &str| line.starts_with(with.as_bytes());
        self.ends_in_mid_line = !whole_line.ends_with(b"\n") && !starts(";");
        match line.first() {
            None | Some(b'#') => {}
            Some(b';') if starts(OPENING) => (self.is_opened, self.was_whole) = (true, false),
            Some(b';') if starts(CLOSING) => {
                self.was_whole = line == self.sum.closing_line().as_bytes();
                self.closing_line = Some(line.into());
            }
            Some(b';') if starts(VERSION) => {
                let version = String::from_utf8_lossy(&line[VERSION.len()..]).parse().ok();
                self.version = self.version.or(version);
                self.has_bad_version |= version.is_none() || version != self.version;
            }
            Some(b';') if starts(EDITED) => self.is_edited = true,
            Some(b';') if starts(KNOT_OPENING) || opens_transfer(line) => {
                self.is_opened_by_others = true
            }
            Some(b';') if starts(KNOT_CLOSING) || starts(DIG_CLOSING) => {
                self.is_closed_by_others = true
            }
            Some(b';') => {}
            Some(_) => {
                self.sum += Sum::of_line(line);
                self.is_edited = false;
            }
        }
    }

    /// Takes note of an SOA record. The second one ends a transfer (RFC 5936 section 2.2).
    pub(crate) fn take_soa(&mut self) {
        self.is_closed_by_others |= self.has_soa && self.is_opened_by_others;
        self.has_soa = true;
    }

    /// Whether it has the mark that its writer puts at the end. Other lines may still be missing.
    pub(crate) fn is_closed(&self) -> bool {
        self.closing_line.is_some() || self.is_closed_by_others
    }

    /// Whether it says that it was edited, or differs from its checksum.
    pub fn is_changed(&self) -> bool {
        let differs = |line: &Vec<u8>| *line != self.sum.closing_line().as_bytes();
        self.is_edited || self.closing_line.as_ref().is_some_and(differs)
    }

    /// The version that it names. Exports of release 0.1.0 and earlier name none.
    pub fn version(&self) -> Option<Version> {
        self.version
    }

    /// Whether the file has said that it is an export.
    pub fn is_export(&self) -> bool {
        self.is_opened || self.closing_line.is_some()
    }

    /// Whether a person vouches for the lines so far. Nothing that they lack is then a fault.
    pub fn is_edited(&self) -> bool {
        self.is_edited
    }

    /// Whether the last line so far has no line end, and is no comment.
    pub fn ends_in_mid_line(&self) -> bool {
        self.ends_in_mid_line
    }

    /// Judges the file at its end. One that has no frame passes.
    pub fn check(&self) -> Result<(), Incomplete> {
        let found = self.sum.closing_line();
        match &self.closing_line {
            _ if self.is_edited => Ok(()),
            _ if self.has_bad_version => {
                Err(Incomplete("its version line is damaged, or it has two that differ".into()))
            }
            _ if self.was_whole => Ok(()),
            Some(line) if *line != found.as_bytes() => Err(Incomplete(format!(
                "it holds{}, and its closing line says{}",
                &found[CLOSING.len()..],
                line[CLOSING.len()..line.len().min(100)].escape_ascii()
            ))),
            None if self.is_opened_by_others && !self.is_closed_by_others => Err(Incomplete(
                "it starts as the output of Knot or dig, and lacks their closing lines".into(),
            )),
            None if self.is_opened => {
                Err(Incomplete("it starts as an export, and lacks the closing line".into()))
            }
            _ => Ok(()),
        }
    }
}

/// Whether `line` starts a transfer whose end dig was not told to leave out.
fn opens_transfer(line: &[u8]) -> bool {
    let Some(arguments) = line.strip_prefix(DIG_OPENING.as_bytes()) else { return false };
    let has = |word: &str| {
        arguments.split(u8::is_ascii_whitespace).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
    };
    has("axfr") && !(has("+onesoa") && (has("+noall") || has("+nostats")))
}
