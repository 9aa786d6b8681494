//! Parses a zone file on all cores, in pieces of whole lines, with the result of parsing it in order.
//!
//! What a line means depends on those before it. So each piece is parsed under a guess of its
//! [`Context`], and again if the guess turns out wrong. The guess follows the lines that start with `$`.

use std::collections::VecDeque;
use std::io::{self, BufRead, Read};
use std::{mem, thread};

use super::entry::MAX_ENTRY_BYTES;
use super::reader::{Contents, Context, Parsed, Rules};
use super::spill::{Scratch, Spill};
use super::{Fault, Reason};
use crate::frame::Frame;

/// Keeps the text that is on its way below some hundred megabytes.
const MAX_THREADS: usize = 32;

/// A file that has been read to its end.
pub(super) struct File<'a> {
    pub contents: Contents,
    pub frame: Frame,
    /// The [tables](super::table) of all names below the apex.
    pub below: Spill<'a>,
}

struct Piece {
    text: Vec<u8>,
    lines_before: u64,
    /// Whether the file ends with it, or why it cannot be read further.
    is_last: io::Result<bool>,
}

/// All that is known of the pieces so far.
struct Merger<'a> {
    rules: Rules<'a>,
    file: File<'a>,
    context: Context,
    /// The lines of an entry whose parenthesis the last piece has left open.
    unfinished: Vec<u8>,
    lines_read: u64,
}

pub(super) fn read<'a>(
    rules: Rules<'a>,
    mut input: impl BufRead,
    scratch: &'a dyn Scratch,
) -> Result<File<'a>, Fault> {
    let contents = Contents { last_line: 1, ..Contents::default() };
    let file = File { contents, frame: Frame::default(), below: Spill::new(scratch) };
    let context = Context::first(rules.apex);
    let mut merger = Merger { rules, file, context, unfinished: Vec::new(), lines_read: 0 };
    let mut next = Some(0);
    let mut pieces = std::iter::from_fn(|| {
        let (mut text, lines_before) = (Vec::new(), next?);
        let is_last = read_lines(&mut input, scratch.piece_bytes(), &mut text);
        let lines = memchr::memchr_iter(b'\n', &text).count() as u64;
        next = matches!(is_last, Ok(false)).then_some(lines_before + lines);
        Some(Piece { text, lines_before, is_last })
    });
    pieces.next().map_or(Ok(()), |first| merger.take(first, None))?;
    let mut guess = merger.context.clone();
    thread::scope(|scope| {
        let mut running = VecDeque::new();
        loop {
            while running.len() <= rayon::current_num_threads().min(MAX_THREADS)
                && let Some(piece) = pieces.next()
            {
                let start = guess.completed_by(&merger.context);
                guess.follow_directives(&piece.text);
                running.push_back(scope.spawn(move || {
                    let parsed = rules.parse(&piece.text, piece.lines_before, start.clone());
                    (piece, (start, parsed))
                }));
            }
            let Some(oldest) = running.pop_front() else { return Ok(merger.file) };
            let (piece, guessed) = oldest.join().expect("parsing does not panic");
            merger.take(piece, Some(guessed))?;
        }
    })
}

/// Reads about so many `bytes`, and if it can, stops before a line that starts with a name. True at the end.
fn read_lines(input: &mut impl BufRead, bytes: usize, text: &mut Vec<u8>) -> io::Result<bool> {
    input.take(bytes as u64).read_to_end(text)?;
    loop {
        input.take(MAX_ENTRY_BYTES as u64 + 1).read_until(b'\n', text)?;
        let Some(next) = input.fill_buf()?.first() else { return Ok(true) };
        if next.is_ascii_alphanumeric() || text.len() > bytes + MAX_ENTRY_BYTES.min(bytes) {
            return Ok(false);
        }
    }
}

impl Merger<'_> {
    fn take(&mut self, piece: Piece, guessed: Option<(Context, Parsed)>) -> Result<(), Fault> {
        let Piece { mut text, is_last, .. } = piece;
        if is_last.is_err() {
            text.truncate(memchr::memrchr(b'\n', &text).map_or(0, |at| at + 1));
        }
        let guessed = guessed.filter(|(start, parsed)| {
            self.unfinished.is_empty() && is_last.is_ok() && parsed.holds(start, &self.context)
        });
        let mut parsed = guessed.map(|(_, parsed)| parsed).unwrap_or_else(|| {
            text.splice(..0, mem::take(&mut self.unfinished));
            self.rules.parse(&text, self.lines_read, self.context.clone())
        });
        if let Some(line) = parsed.unclosed_line.filter(|_| !matches!(is_last, Ok(true))) {
            (parsed.lines_read, parsed.outcome) = (line - 1, Ok(()));
        }
        let (mut rest, mut records) = (&text[..], parsed.records.iter().peekable());
        let frame = &mut self.file.frame;
        for number in self.lines_read + 1..=parsed.lines_read {
            let line;
            (line, rest) =
                rest.split_at(memchr::memchr(b'\n', rest).map_or(rest.len(), |it| it + 1));
            frame.take_line(line);
            if let Some(record) = records.next_if(|it| it.last_line == number) {
                frame.take_record(record.is_soa, record.is_at_apex);
            }
        }
        if let Err(Fault { line, reason }) = parsed.outcome {
            // Half a record is better explained by the cut than by what is left of it.
            let cut = frame.check().err().filter(|_| frame.ends_in_mid_line());
            return Err(cut.map_or(reason, Reason::from).at(line));
        }
        (self.lines_read, self.unfinished) = (parsed.lines_read, rest.to_vec());
        is_last.map_err(|error| Reason::Read(error).at(self.lines_read + 1))?;
        self.context.go_on_to(parsed.context);
        self.file.below.add(mem::take(&mut parsed.contents.table.below))?;
        self.file.contents.append(parsed.contents);
        Ok(())
    }
}
