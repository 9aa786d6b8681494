//! Whether a cluster may be founded on a zone file and an owners file.
//!
//! A file that is cut at the end of a line is a valid file of a smaller zone. Rule, as for `sync`: each
//! file proves that it is whole, or the operator states just how much it holds. Only a trial does without.

use crate::{owners::Owners, process::note};
use anyhow::{Result, bail, ensure};
use septet_warden::Folder;
use septet_zone::{Imported, frame::HOW_TO_CLOSE};
use std::{net::IpAddr, path::Path};

/// What the operator states of the files.
#[derive(Debug, Default, clap::Args)]
pub(crate) struct Counts {
    /// The zone file has just so many records. One that proves that it is whole does not need this
    #[arg(long, value_name = "COUNT")]
    zone_records: Option<u64>,
    /// The same for the lines of the owners file, without blank ones and comments
    #[arg(long, value_name = "COUNT", requires = "owners")]
    owners_lines: Option<u64>,
}

impl Counts {
    /// Fails if a file may lack its end. A trial only gets a note.
    pub fn check(&self, zone: &Imported, owners: &Owners, is_trial: bool) -> Result<()> {
        let check = |file: &str, is_proven: bool, count: u64, option: &str, stated: Option<u64>| {
            match stated {
                Some(stated) => ensure!(
                    stated == count,
                    "{option} says {stated}, and the {file} file has {count}: use a whole copy"
                ),
                None if is_proven => {}
                None if is_trial => note(format_args!(
                    "no count or checksum shows that the {file} file is whole: compare these numbers \
                     with your own"
                )),
                None => bail!(
                    "the {file} file does not prove that it is whole, and the cluster would lack \
                     whatever it has lost. Have the script that writes it end with this command, if all \
                     else has succeeded: {HOW_TO_CLOSE}. Or count at its source, and if that agrees, \
                     add {option} {count}"
                ),
            }
            Ok(())
        };
        let is_proven = zone.frame.is_proven_whole() || zone.is_frameless_export;
        check("zone", is_proven, zone.frame.records(), "--zone-records", self.zone_records)?;
        let Some(frame) = owners.frame() else { return Ok(()) };
        // The owners file of such an export has a line for each delegation, and no other.
        let is_proven = frame.is_proven_whole()
            || zone.is_frameless_export
                && owners.unlisted() == 0
                && frame.data_lines() == zone.delegations;
        check("owners", is_proven, frame.data_lines(), "--owners-lines", self.owners_lines)
    }
}

/// Whether the site at `host`, whose card is at `path`, can only be part of a trial. In real use no
/// founder has all sites' own folders, which hold their keys.
pub(crate) fn is_of_trial(host: &IpAddr, path: &Path) -> bool {
    let folder = path.parent().and_then(|it| Folder::open(it).ok());
    host.is_loopback()
        || is_private(host)
            && folder.is_some_and(|it| it.card_file().file_name() == path.file_name())
}

/// RFC 1918 and RFC 4193.
fn is_private(host: &IpAddr) -> bool {
    match host {
        IpAddr::V4(host) => host.is_private(),
        IpAddr::V6(host) => host.is_unique_local(),
    }
}
