//! The comment lines that show whether an exported file is whole, and of which version it is.
//!
//! ```text
//! ; septet export: this file is whole only if it has the closing line
//! ; septet version: cluster=5f0c1e2a9b3d4c77 height=812 serial=2027010144 time_ms=1798773754000 root=<hex>
//! ; septet stamp: cluster=5f0c1e2a9b3d4c77 changes=81234 time_ms=1798773753000 chain=<hex> export=<hex>.
//! ...
//! ; septet export ends: 1204 records, checksum 0000025a9c3e11f7
//! ```
//!
//! The checksum is the sum of the CRC-32 of each line that is not blank or a comment, without the
//! space around it. So it survives other line ends and `sort`. It finds accidents, and is no
//! defence against forgery. Zone files and owners files have the same frame.
//!
//! Rule: only a count or a checksum proves a file whole, never the place or the order of its lines.
//! dig and Knot count what they write, and a script can end its file with
//! `; septet: end of 1206 lines`. Any other file may have lost its end.

use std::{collections::BTreeSet, fmt, ops::AddAssign, str::FromStr};

use crate::dump::Dump;
use crate::stamp::{STAMP, Stamp};
use crate::{Claim, ZoneKey, trie::Hash};

/// Stands before any line at which the file could pass for a whole one.
pub(crate) const OPENING: &str =
    "; septet export: this file is whole only if it has the closing line";
const CLOSING: &str = "; septet export ends:";
pub(crate) const VERSION: &str = "; septet version:";
/// With this last line a person has a file read as if it had no frame and no signatures.
const EDITED: &str = "; septet: edited";
/// With this line a person takes the addresses that delegations hid for their glue. It leaves an export's
/// checksum as it is, and so the file a backup.
pub const HIDDEN_AS_GLUE: &str = "; septet: hidden addresses become glue";
/// Goes on with the number of all other lines.
const END: &str = "; septet: end of ";

/// The shell command that closes a file, for messages.
pub const HOW_TO_CLOSE: &str = r#"echo "; septet: end of $(wc -l < FILE) lines" >> FILE"#;

/// A file of which a part is missing, with the evidence.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Incomplete {
    #[error(
        "the file is cut short or was changed: {0}. Use a whole copy. If you edited it on purpose, \
         or know that it is whole, add this as its last line: `{EDITED}`"
    )]
    Gap(String),
    #[error(
        "the file is cut short: its comments tell of a transfer that broke off. Transfer it again"
    )]
    BrokenTransfer,
}

/// Explains a `line` that is really many, or that a script has joined to text in another encoding.
pub fn check_line(line: &[u8]) -> Result<(), &'static str> {
    let is_last = !line.ends_with(b"\n");
    // That is how plain text reads behind text in UTF-16.
    let hides_our_comment = |bytes_of: fn(u16) -> [u8; 2]| {
        let bytes = Vec::from_iter(String::from_utf8_lossy(line).encode_utf16().flat_map(bytes_of));
        String::from_utf8_lossy(&bytes).contains("; septet")
    };
    let mixed = "plain text is joined to text in UTF-16: first convert that with `iconv -f UTF-16 -t UTF-8`";
    match line {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => Err(mixed),
        [0xef, 0xbb, 0xbf, ..] => {
            Err("a byte order mark in the middle of the file: remove it, or put nothing before it")
        }
        _ if is_last
            && (hides_our_comment(u16::to_le_bytes) || hides_our_comment(u16::to_be_bytes)) =>
        {
            Err(mixed)
        }
        _ if is_last && line.trim_ascii().contains(&b'\r') => {
            Err("the lines end in carriage returns alone: save the file with LF or CRLF")
        }
        _ => Ok(()),
    }
}

/// Whether a file with this `line` [is an export](Frame::is_export).
pub(crate) fn marks_export(line: &[u8]) -> bool {
    [OPENING, CLOSING].iter().any(|it| line.trim_ascii_start().starts_with(it.as_bytes()))
}

/// Which sealed version an export shows. The later fields are those of its [`Claim`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    /// As in a [`Stamp`].
    pub cluster: [u8; 8],
    /// The block that made it.
    pub height: u64,
    /// The serial of its SOA.
    pub serial: u32,
    /// The block's time, since 1970.
    pub time_ms: u64,
    /// It tells versions of one height apart, in two clusters or on both sides of a rollback.
    pub root: Hash,
}

impl Version {
    /// That of a seal under the cluster key `key`.
    pub fn new(&Claim { height, serial, time_ms, root, .. }: &Claim, key: &ZoneKey) -> Self {
        Self { cluster: Stamp::cluster_of(key), height, serial, time_ms, root }
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { cluster, height, serial, time_ms, root } = self;
        write!(f, "cluster={} ", hex::encode(cluster))?;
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
                cluster: hex::FromHex::from_hex(value("cluster=")?).ok()?,
                height: value("height=")?.parse().ok()?,
                serial: value("serial=")?.parse().ok()?,
                time_ms: value("time_ms=")?.parse().ok()?,
                root: hex::FromHex::from_hex(value("root=")?).ok()?,
            };
            words.next().is_none().then_some(version)
        };
        parse().ok_or("a version reads `cluster=HEX height=N serial=N time_ms=N root=HEX`")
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
    /// How many lines have their line end.
    lines: u64,
    /// How many records stand before the opening line.
    opened_at: Option<u64>,
    closing_line: Option<Vec<u8>>,
    /// The closing line matched the lines before it, so any after it were appended.
    was_whole: bool,
    /// The records lie between the opening line and the closing one, where no sorting leaves them.
    is_closed_in_place: bool,
    /// What the [`END`] line says, and whether just so many lines stand before it.
    end: Option<(u64, bool)>,
    has_records_after_end: bool,
    /// The last record has the [`END`] line as its comment.
    is_end_joined: bool,
    dump: Dump,
    is_edited: bool,
    takes_hidden_as_glue: bool,
    ends_in_mid_line: bool,
    version: Option<Version>,
    /// A version line is garbled, or differs from an earlier one.
    has_bad_version: bool,
    /// What follows [`STAMP`] in each such line.
    stamps: BTreeSet<String>,
}

impl Frame {
    /// Takes the next line, with its line end.
    pub fn take_line(&mut self, whole_line: &[u8]) {
        let (line, is_ended) = (whole_line.trim_ascii(), whole_line.ends_with(b"\n"));
        match line.first() {
            None | Some(b'#') => {}
            Some(b';') => self.take_comment(&String::from_utf8_lossy(line)),
            Some(_) => {
                self.sum += Sum::of_line(line);
                self.ends_in_mid_line = !is_ended;
                self.is_end_joined =
                    line.ends_with(b" lines") && String::from_utf8_lossy(line).contains(END);
                (self.is_edited, self.has_records_after_end) = (false, true);
            }
        }
        self.lines += u64::from(is_ended);
    }

    fn take_comment(&mut self, line: &str) {
        let count = || line.strip_prefix(END)?.strip_suffix(" lines")?.trim().parse().ok();
        if line.starts_with(OPENING) {
            self.opened_at = Some(self.sum.records);
            (self.was_whole, self.is_closed_in_place) = (false, false);
        } else if line.starts_with(CLOSING) {
            self.was_whole = line == self.sum.closing_line();
            self.is_closed_in_place = self.opened_at == Some(1) && self.sum.records > 1;
            self.closing_line = Some(line.into());
        } else if let Some(text) = line.strip_prefix(VERSION) {
            let version = text.parse().ok();
            self.version = self.version.or(version);
            self.has_bad_version |= version.is_none() || version != self.version;
        } else if let Some(text) = line.strip_prefix(STAMP) {
            self.stamps.insert(text.into());
        } else if let Some(count) = count() {
            (self.end, self.has_records_after_end) = (Some((count, count == self.lines)), false);
        } else if line == HIDDEN_AS_GLUE {
            self.takes_hidden_as_glue = true;
        } else if line.starts_with(EDITED) {
            self.is_edited = true;
        } else {
            self.dump.take_comment(line);
        }
    }

    /// Takes note of a zone file's next record.
    pub(crate) fn take_record(&mut self, is_soa: bool, is_at_apex: bool) {
        self.dump.take_record(is_soa, is_at_apex);
    }

    /// Whether it is an export that has its end, though lines before that may have been taken out.
    pub(crate) fn is_closed_in_place(&self) -> bool {
        self.is_closed_in_place
    }

    fn matches_checksum(&self) -> bool {
        self.closing_line.as_deref() == Some(self.sum.closing_line().as_bytes())
    }

    /// Whether it has the lines that its [`END`] line has counted, in any order.
    fn matches_count(&self) -> bool {
        self.end.is_some_and(|(count, was_whole)| {
            was_whole && !self.has_records_after_end || Some(count) == self.lines.checked_sub(1)
        })
    }

    /// Whether the file proves that it has lost nothing.
    pub fn is_proven_whole(&self) -> bool {
        let is_counted = self.matches_count() || self.dump.is_all_there();
        self.matches_checksum() || is_counted && !self.ends_in_mid_line
    }

    /// How many records a zone file has.
    pub fn records(&self) -> u64 {
        self.dump.records
    }

    /// How many lines are neither blank nor comments.
    pub fn data_lines(&self) -> u64 {
        self.sum.records
    }

    pub(crate) fn starts_with_soa(&self) -> bool {
        self.dump.starts_with_soa
    }

    /// Whether it says that it was edited, or differs from its checksum.
    pub fn is_changed(&self) -> bool {
        self.is_edited || self.closing_line.is_some() && !self.matches_checksum()
    }

    /// The version that it names. Exports of release 0.1.0 and earlier name none.
    pub fn version(&self) -> Option<Version> {
        self.version
    }

    /// Each of its stamps, and whether that is the one with which it was exported.
    pub fn stamps(&self) -> impl Iterator<Item = (Stamp, bool)> {
        let is_own = |text| self.version.is_some_and(|it| Stamp::is_of_export(text, &it.root));
        self.stamps.iter().filter_map(move |text| Some((Stamp::parse(text)?, is_own(text))))
    }

    /// Whether a line that begins as a stamp cannot be read.
    pub fn has_damaged_stamp(&self) -> bool {
        self.stamps.iter().any(|text| Stamp::parse(text).is_none())
    }

    /// Whether the file has said that it is an export.
    pub fn is_export(&self) -> bool {
        self.opened_at.is_some() || self.closing_line.is_some()
    }

    /// Whether a person vouches for the lines so far. Nothing that they lack is then a fault.
    pub fn is_edited(&self) -> bool {
        self.is_edited
    }

    /// Whether it has the line [`HIDDEN_AS_GLUE`].
    pub fn takes_hidden_as_glue(&self) -> bool {
        self.takes_hidden_as_glue
    }

    /// Whether the last line so far has no line end, is no comment, and may be cut.
    pub fn ends_in_mid_line(&self) -> bool {
        self.ends_in_mid_line && !self.matches_checksum() && !self.dump.ends_as_a_transfer()
    }

    /// Fails if the file shows, at its end, that it lacks a part. One that shows nothing passes.
    pub fn check(&self) -> Result<(), Incomplete> {
        if self.dump.has_broken_off() {
            return Err(Incomplete::BrokenTransfer);
        }
        let gap = self.export_gap().or_else(|| self.count_gap()).or_else(|| self.dump.gap());
        gap.filter(|_| !self.is_edited).map_or(Ok(()), |evidence| Err(Incomplete::Gap(evidence)))
    }

    fn export_gap(&self) -> Option<String> {
        match &self.closing_line {
            _ if self.has_bad_version => {
                Some("its version line is damaged, or it has two that differ".into())
            }
            _ if self.was_whole || self.matches_checksum() => None,
            Some(line) => Some(format!(
                "it holds{}, and its closing line says{}",
                &self.sum.closing_line()[CLOSING.len()..],
                line[CLOSING.len()..line.len().min(100)].escape_ascii()
            )),
            None => {
                self.opened_at.map(|_| "it starts as an export, and lacks the closing line".into())
            }
        }
    }

    fn count_gap(&self) -> Option<String> {
        if self.dump.is_all_there() && self.ends_in_mid_line || self.is_end_joined {
            return Some(
                "it has no newline after the last record that its writer has counted".into(),
            );
        }
        let (count, _) = self.end.filter(|(_, was_whole)| !was_whole && !self.matches_count())?;
        Some(format!("its closing line says {count} lines, and it has {}", self.lines.max(1) - 1))
    }
}
