//! The large files of a rescue: a line that says what it is, a head, and a state's two tries.
//! A testimony goes on with its site's recent SOAs, and an estate with the sites of earlier
//! clusters, unless an earlier release wrote them.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::State;
use septet_warden::files;
use septet_zone::Trie;
use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Read, Write},
    path::{Path, PathBuf},
};

fn first_line(kind: &str) -> String {
    format!("septet {kind} 1\n")
}

/// Replaces `path` durably.
pub fn write(path: &Path, kind: &str, head: &impl BorshSerialize, state: &State) -> Result<()> {
    files::write_with(path, |file| write_to(file, kind, head, state))
}

/// As [`write()`], to a file that is open.
pub fn write_to(
    file: &mut File,
    kind: &str,
    head: &impl BorshSerialize,
    state: &State,
) -> io::Result<()> {
    let mut out = BufWriter::new(file);
    out.write_all(first_line(kind).as_bytes())?;
    head.serialize(&mut out)?;
    state.zone.write_to(&mut out)?;
    state.books.write_to(&mut out)?;
    out.flush()
}

/// The part of a file that has not been read yet.
pub struct Rest(BufReader<File>, PathBuf);

/// Reads the head. Nothing in the file has been verified.
pub fn open<Head: BorshDeserialize>(path: &Path, kind: &str) -> Result<(Head, Rest)> {
    let read = || {
        let (mut input, expected) = (BufReader::new(File::open(path)?), first_line(kind));
        let mut found = vec![0; expected.len()];
        input.read_exact(&mut found)?;
        ensure!(found == expected.as_bytes(), "it is no {kind} of this release");
        Ok((Head::deserialize_reader(&mut input)?, Rest(input, path.into())))
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

impl Rest {
    pub fn tries(mut self) -> Result<[Trie; 2]> {
        self.next_tries()
    }

    /// The tries, and what follows them if it is there.
    pub fn tries_and<T: BorshDeserialize + Default>(mut self) -> Result<([Trie; 2], T)> {
        Ok((self.next_tries()?, self.next()))
    }

    pub fn next_tries(&mut self) -> Result<[Trie; 2]> {
        let mut read = || {
            Trie::read_from(&mut self.0).with_context(|| format!("{} is damaged", self.1.display()))
        };
        Ok([read()?, read()?])
    }

    /// A part that may be absent.
    pub fn next<T: BorshDeserialize + Default>(&mut self) -> T {
        T::deserialize_reader(&mut self.0).unwrap_or_default()
    }
}
