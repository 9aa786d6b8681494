//! Cuts a zone file into entries and tokens (RFC 1035 section 5.1), one line at a time.
//!
//! Comments, parentheses and quotes end here. Escapes are left for `scan` to resolve, because
//! `\.` and `.` differ inside a name.

use std::ops::Range;

use super::{Fault, Reason};
use crate::frame::{check_line, marks_export};

/// Keeps a file without line ends, or an open parenthesis, from filling the memory.
pub(super) const MAX_ENTRY_BYTES: usize = 60_000;

/// One word of an entry, without its quotes.
#[derive(Clone, Copy)]
pub(super) struct Token<'a> {
    pub text: &'a [u8],
    pub quoted: bool,
    /// False if it touches the token before, as the value does in `alpn="h2"`.
    pub spaced: bool,
}

struct Span {
    range: Range<usize>,
    quoted: bool,
    spaced: bool,
}

/// A directive or a record, which parentheses may spread over several lines.
#[derive(Default)]
pub(super) struct Entry {
    /// The line on which it starts.
    pub line: u64,
    /// An indented record has the owner of the record before.
    pub indented: bool,
    /// One of the lines up to its end says that the file is an export.
    pub is_in_export: bool,
    text: Vec<u8>,
    spans: Vec<Span>,
    open_parentheses: usize,
}

impl Entry {
    pub fn token(&self, index: usize) -> Option<Token<'_>> {
        let Span { range, quoted, spaced } = self.spans.get(index)?;
        Some(Token { text: &self.text[range.clone()], quoted: *quoted, spaced: *spaced })
    }

    /// Finds the tokens of the last line, which starts at `at`.
    fn split_line(&mut self, mut at: usize) -> Result<(), Reason> {
        let mut token_end = None;
        while let Some(&byte) = self.text.get(at) {
            match byte {
                b';' => break,
                b' ' | b'\t' | b'\r' | b'\n' => {}
                b'(' => self.open_parentheses += 1,
                b')' if self.open_parentheses > 0 => self.open_parentheses -= 1,
                b')' => return Err(Reason::syntax("a closing parenthesis has no opening one")),
                _ => {
                    let quoted = byte == b'"';
                    let start = at + usize::from(quoted);
                    let end = start + token_len(&self.text[start..], quoted)?;
                    let spaced = token_end != Some(at);
                    self.spans.push(Span { range: start..end, quoted, spaced });
                    at = end + usize::from(quoted);
                    token_end = Some(at);
                    continue;
                }
            }
            at += 1;
        }
        Ok(())
    }
}

fn token_len(text: &[u8], quoted: bool) -> Result<usize, Reason> {
    let mut len = 0;
    while let Some(&byte) = text.get(len) {
        match byte {
            b'\\' if matches!(text.get(len + 1), None | Some(b'\r' | b'\n')) => {
                return Err(Reason::syntax("the line ends in a backslash"));
            }
            b'\\' => len += 1,
            b'"' => return Ok(len),
            b' ' | b'\t' | b'\r' | b'\n' | b'(' | b')' | b';' if !quoted => return Ok(len),
            _ => {}
        }
        len += 1;
    }
    if quoted { Err(Reason::syntax("a quoted string does not end on its line")) } else { Ok(len) }
}

/// The entries of some lines. One buffer serves them all.
pub(super) struct Entries<'a> {
    unread: &'a [u8],
    /// The number of the last line.
    pub lines_read: u64,
    pub entry: Entry,
    /// Where the entry starts whose parenthesis the text has left open.
    pub unclosed_line: Option<u64>,
}

impl<'a> Entries<'a> {
    /// The `text` follows so many lines of its file.
    pub fn new(text: &'a [u8], lines_read: u64) -> Self {
        let entry = Entry::default();
        Self { unread: text, lines_read, entry, unclosed_line: None }
    }

    /// The next entry that is not blank.
    pub fn next(&mut self) -> Result<Option<&Entry>, Fault> {
        loop {
            self.entry.line = self.lines_read + 1;
            match self.read_entry() {
                Ok(false) => return Ok(None),
                Ok(true) if self.entry.spans.is_empty() => {}
                Ok(true) => return Ok(Some(&self.entry)),
                Err(reason) => return Err(reason.at(self.entry.line)),
            }
        }
    }

    /// False at the end of the file.
    fn read_entry(&mut self) -> Result<bool, Reason> {
        self.entry.text.clear();
        self.entry.spans.clear();
        loop {
            let start = self.entry.text.len();
            if self.unread.is_empty() && start == 0 {
                return Ok(false);
            } else if self.unread.is_empty() {
                self.unclosed_line = Some(self.entry.line);
                return Err(Reason::syntax("a parenthesis is never closed"));
            }
            let room = &self.unread[..self.unread.len().min(MAX_ENTRY_BYTES + 1 - start)];
            let line = &room[..memchr::memchr(b'\n', room).map_or(room.len(), |at| at + 1)];
            self.unread = &self.unread[line.len()..];
            self.entry.text.extend_from_slice(line);
            check_line(line).map_err(Reason::syntax)?;
            if self.entry.text.len() > MAX_ENTRY_BYTES {
                return Err(Reason::Oversized { what: "this entry", max_bytes: MAX_ENTRY_BYTES });
            }
            self.lines_read += 1;
            self.entry.is_in_export |= marks_export(line);
            self.entry.indented = matches!(self.entry.text[0], b' ' | b'\t');
            self.entry.split_line(start)?;
            if self.entry.open_parentheses == 0 {
                return Ok(true);
            }
        }
    }
}
