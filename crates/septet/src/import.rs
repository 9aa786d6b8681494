//! Reads a zone file, for each of the commands that need one.

use crate::{owners::Owners, process::note, progress::Metered};
use anyhow::{Context, Result};
use indicatif::HumanCount;
use septet_zone::{Imported, Name};
use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
    str::FromStr,
    time::Instant,
};

const BUFFER_BYTES: usize = 1 << 20;

/// Parses a domain name, with or without its final dot.
pub(crate) fn parse_name(text: &str) -> Result<Name> {
    Name::from_str(&text.to_ascii_lowercase()).with_context(|| format!("{text} is not a name"))
}

/// Imports `path`, and shows how far it has come.
pub(crate) fn from_file(path: &Path, origin: &Name, owners: &Owners) -> Result<Imported> {
    let name = path.display().to_string();
    let file = File::open(path).with_context(|| format!("cannot read {name}"))?;
    let size_bytes = file.metadata()?.len();
    let metered = Metered::new(file, &name, size_bytes);
    from_text(BufReader::with_capacity(BUFFER_BYTES, metered), &name, origin, owners)
}

/// Imports `text`, which messages call `name`.
pub(crate) fn from_text(
    mut text: impl BufRead,
    name: &str,
    origin: &Name,
    owners: &Owners,
) -> Result<Imported> {
    let started = Instant::now();
    let imported = septet_zone::import(origin, name, &mut text, |cut| owners.owner_of(cut))?;
    drop(text); // and with it the progress bar
    note(format_args!(
        "imported {} delegations from {name} in {:.1} s",
        HumanCount(imported.delegations),
        started.elapsed().as_secs_f64()
    ));
    if let unused @ 1.. = owners.unused() {
        note(format_args!("warning: names in the owners file that are not delegated: {unused}"));
    }
    Ok(imported)
}
