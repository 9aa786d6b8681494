//! The names of an order, from its command line and from a file.

use crate::import::decoded;
use anyhow::{Context, Result, bail, ensure};
use septet_ledger::operators::{Action, Verb};
use septet_zone::Name;
use std::{
    collections::HashSet,
    fs::File,
    io::{BufRead, Read},
    path::{Path, PathBuf},
};

/// A longer list makes a file of several hundred megabytes.
const MAX_NAMES: usize = 5_000_000;
const MAX_LINE_BYTES: usize = 4096;
/// Of the names in one part. The rest of a mandate is for its condition and its approvals.
const MAX_PART_BYTES: usize = 12 << 10;

/// Where an order's names come from.
#[derive(Clone, Debug, clap::Args)]
pub struct Names {
    /// In full. A single label means that name just below the zone
    #[arg(value_name = "NAME", required_unless_present = "from")]
    pub(super) names: Vec<String>,
    /// A file with one name on each line. Comments begin with # or ;
    #[arg(long, value_name = "FILE")]
    pub(super) from: Option<PathBuf>,
}

/// One of the orders that a list takes.
pub(super) struct Part {
    pub action: Action,
    /// For each name: its file and line if it has any, and itself.
    pub places: Vec<String>,
}

impl Names {
    /// Reads the names, drops repeats, and cuts the list into parts that each fit a mandate.
    pub(super) fn parts(&self, verb: &Verb, origin: &Name) -> Result<Vec<Part>> {
        let typed = self.names.iter().map(|word| Ok((full_name(word, origin)?, String::new())));
        let mut all = typed.collect::<Result<Vec<_>>>()?;
        if let Some(path) = &self.from {
            all.extend(read_file(path, origin)?);
        }
        let (mut seen, mut bytes) = (HashSet::new(), 0);
        let mut parts: Vec<(Vec<String>, Vec<String>)> = Vec::new();
        for (name, line) in all.into_iter().filter(|(name, _)| seen.insert(name.clone())) {
            bytes += name.len() + size_of::<u32>();
            if parts.last().is_none_or(|it| it.0.len() == Verb::MAX_NAMES || bytes > MAX_PART_BYTES)
            {
                parts.push(Default::default());
                bytes = name.len() + size_of::<u32>();
            }
            let (names, places) = parts.last_mut().expect("there is one");
            places.push(line + &name);
            names.push(name);
        }
        let part = |(names, places)| Part {
            action: Action::ForNames { verb: verb.clone(), names },
            places,
        };
        Ok(parts.into_iter().map(part).collect())
    }
}

/// Each name, and `FILE:LINE: ` for it.
fn read_file(path: &Path, origin: &Name) -> Result<Vec<(String, String)>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (mut text, mut bytes, mut names) = (decoded(file), Vec::new(), Vec::new());
    for number in 1_u64.. {
        let place = || format!("{}:{number}", path.display());
        bytes.clear();
        let mut line = text.by_ref().take(MAX_LINE_BYTES as u64 + 1);
        if line.read_until(b'\n', &mut bytes).with_context(place)? == 0 {
            break;
        }
        let name = read_line(&bytes, origin).with_context(place)?;
        names.extend(name.map(|name| (name, place() + ": ")));
        ensure!(
            names.len() <= MAX_NAMES,
            "{}: a list has at most {MAX_NAMES} names: split it",
            place()
        );
    }
    ensure!(!names.is_empty(), "{} lists no name", path.display());
    Ok(names)
}

fn read_line(bytes: &[u8], origin: &Name) -> Result<Option<String>> {
    septet_zone::frame::check_line(bytes).map_err(anyhow::Error::msg)?;
    ensure!(bytes.len() <= MAX_LINE_BYTES, "the line is longer than {MAX_LINE_BYTES} bytes");
    ensure!(
        !bytes.contains(&0),
        "it has zero bytes, as UTF-16 without a byte order mark has: save it as UTF-8"
    );
    let line = String::from_utf8_lossy(bytes);
    match Vec::from_iter(line.split(['#', ';']).next().unwrap_or_default().split_whitespace())[..] {
        [] => Ok(None),
        [word] => full_name(word, origin).map(Some),
        _ => bail!("expected one name on each line"),
    }
}

/// In lower case, and with its final dot.
pub(super) fn full_name(word: &str, origin: &Name) -> Result<String> {
    let is_odd = |c: char| c.is_ascii() && !c.is_ascii_alphanumeric() && !"-_/.\\".contains(c);
    let shown = word.escape_default();
    ensure!(!word.contains(is_odd), "{shown} is not a name: use letters, digits and hyphens");
    let name = crate::values::name_below(word, origin)?;
    Ok(name.fmt_with_dot().to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_ledger::operators::Mandate;

    fn read(saved: &[u8]) -> Result<Vec<Action>, String> {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("list"), saved).unwrap();
        let names = Names { names: Vec::new(), from: Some(dir.path().join("list")) };
        let parts = names.parts(&Verb::Hold, &"quill.".parse().unwrap());
        let parts = parts.map_err(|error| format!("{error:#}"))?;
        Ok(parts.into_iter().map(|part| part.action).collect())
    }

    #[test]
    fn a_list_is_the_same_however_it_was_saved() {
        let text = "\u{feff}A.Quill.\r\n\r\n# why\r\n  b ; why\r\na.quill\r\nc.co.quill";
        let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        let names = ["a.quill.", "b.quill.", "c.co.quill."].map(String::from).to_vec();
        let expected = Ok(vec![Action::ForNames { verb: Verb::Hold, names }]);
        assert_eq!([read(text.as_bytes()), read(&utf16)], [expected.clone(), expected]);
    }

    #[test]
    fn errors_name_the_file_and_the_line() {
        for (text, expected) in [
            ("a\nb.example\n", "list:2: b.example is not below the zone quill."),
            ("a\n\nquill.\n", "list:3: quill. is not below"),
            ("a b\n", "list:1: expected one name"),
            ("a,r1\n", "list:1: a,r1 is not a name"),
            ("a..quill\n", "list:1: a..quill is not a name"),
            ("b\u{fc}cher\n", "list:1: b\\u{fc}cher is not ASCII"),
            ("a\rb\r", "list:1: the lines end in carriage returns"),
            ("a\0\n\0", "list:1: it has zero bytes"),
            ("# nothing\n", "list lists no name"),
        ] {
            let error = read(text.as_bytes()).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn every_part_fits_a_mandate() {
        for (above, count) in [(String::new(), 4), (format!("{}.", "x".repeat(63)).repeat(3), 17)] {
            let text = String::from_iter((0..1000).map(|k| format!("n{k}.{above}quill.\n")));
            let parts = read(text.as_bytes()).unwrap();
            assert_eq!(parts.len(), count);
            assert!(
                parts
                    .iter()
                    .all(|it| borsh::object_length(it).unwrap() < Mandate::MAX_BYTES - 4000)
            );
        }
    }
}
