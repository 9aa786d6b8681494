//! Fetching all that one site holds, for a rescue. All calls block, and trust no site.

use crate::{ReplicaEntry, http};
use borsh::BorshDeserialize;
use septet_ledger::{Summary, rescue::Unsealed};
use septet_zone::{Trie, trie::Download};
use std::{
    io::{self, BufReader, Read},
    time::Duration,
};

/// Room for 10 GB at 25 Mbit/s.
const TIMEOUT: Duration = Duration::from_secs(3600);
const MAX_SUMMARY_BYTES: u64 = 64 << 10;
/// A site that has more must be read from its folder.
const MAX_UNSEALED_BYTES: u64 = 64 << 20;

/// What the site holds beyond its stored version. None of it has been verified.
pub fn unsealed(site: &ReplicaEntry) -> io::Result<Unsealed> {
    let body = http::get(site, "/unsealed", TIMEOUT, MAX_UNSEALED_BYTES);
    borsh::from_reader(&mut BufReader::new(body.map_err(io::Error::other)?))
}

/// The zone and the books of the site's newest version. Its summary must be one that `is_wanted`.
pub fn fetch(
    site: &ReplicaEntry,
    is_wanted: impl FnOnce(&Summary) -> bool,
) -> io::Result<(Summary, [Trie; 2])> {
    let body = http::get(site, "/state", TIMEOUT, u64::MAX).map_err(io::Error::other)?;
    let mut body = BufReader::new(body);
    let summary = Summary::deserialize_reader(&mut (&mut body).take(MAX_SUMMARY_BYTES))?;
    if !is_wanted(&summary) {
        return Err(io::Error::other("it has sent another version"));
    }
    let mut read = |root| {
        Download::default().read_from(&mut body, |found| *found == root).map_err(io::Error::other)
    };
    let tries = [read(summary.roots[0])?, read(summary.roots[1])?];
    Ok((summary, tries))
}
