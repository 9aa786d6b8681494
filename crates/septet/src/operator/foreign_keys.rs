//! Reads the DNSKEY records of another signer, as `dig` prints them or as a key file has them.

use crate::import;
use anyhow::{Context, Result, ensure};
use septet_ledger::keys::ZoneKeys;
use septet_zone::{Name, import::apex_dnskeys, rdata_text};
use std::{collections::BTreeSet, fs::File, path::Path};

/// The data of each, as text.
pub(super) fn read(file: &Path, origin: &Name) -> Result<Vec<String>> {
    let name = file.display().to_string();
    let input = File::open(file).with_context(|| format!("cannot read {name}"))?;
    let mut keys = BTreeSet::new();
    for (line, record) in apex_dnskeys(origin, &name, import::decoded(input))? {
        let text = rdata_text(&record);
        ZoneKeys::foreign_rdata(&text).with_context(|| format!("{name}:{line}"))?;
        keys.insert(text);
    }
    ensure!(!keys.is_empty(), "{name} has no DNSKEY record of {}", origin.fmt_with_dot());
    Ok(keys.into_iter().collect())
}

/// A key's data with its tag, which people can compare with what the other signer shows.
pub(super) fn with_tag(text: &str) -> String {
    ZoneKeys::foreign_tag(text).map_or_else(|| text.into(), |tag| format!("{text} (tag {tag})"))
}
