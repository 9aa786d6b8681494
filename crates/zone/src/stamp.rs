//! The comment line by which a file says how far a cluster had come before the file's data was read.
//!
//! ```text
//! ; septet stamp: cluster=5f0c1e2a9b3d4c77 changes=81234 time_ms=1798773754000 chain=<hex>.
//! ```
//!
//! An export's own stamp also names that export, by `export=` and the start of its root. So it can be
//! told from a stamp that a script has added, in whatever order the lines stand.

use crate::trie::Hash;
use std::fmt;

pub(crate) const STAMP: &str = "; septet stamp:";

/// A point in a cluster's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// How the cluster key starts.
    pub cluster: [u8; 8],
    /// How many changes of names there had been.
    pub changes: u64,
    /// The time of the newest version, since 1970. Unlike the count, no rollback sets it back.
    pub time_ms: u64,
    /// Tells its history from one that has the same count after a rollback: how the chain's hash starts,
    /// before the open volume and with it. Release 0.3.0 wrote none.
    pub chain: Option<[[u8; 8]; 2]>,
}

impl Stamp {
    /// What names the cluster that has this cluster key.
    pub fn cluster_of(key: &crate::ZoneKey) -> [u8; 8] {
        *key.0.first_chunk().expect("32 bytes")
    }

    /// The whole line, for the export of the version with this `root`.
    pub(crate) fn line_in_export(&self, root: &Hash) -> String {
        format!("{} {}.", self.to_string().trim_end_matches('.'), export_word(root))
    }

    /// Whether the `text` of a stamp was written for the export of the version with this `root`.
    pub(crate) fn is_of_export(text: &str, root: &Hash) -> bool {
        text.strip_suffix('.').is_some_and(|it| it.ends_with(&export_word(root)))
    }

    /// Reads what follows [`STAMP`].
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut words = text.strip_suffix('.')?.split_whitespace();
        let mut value = |name: &str| words.next()?.strip_prefix(name);
        Some(Self {
            cluster: hex::FromHex::from_hex(value("cluster=")?).ok()?,
            changes: value("changes=")?.parse().ok()?,
            time_ms: value("time_ms=")?.parse().ok()?,
            chain: match value("chain=") {
                Some(text) => {
                    let (start, end) = text.split_once('-')?;
                    Some([hex::FromHex::from_hex(start).ok()?, hex::FromHex::from_hex(end).ok()?])
                }
                None => None,
            },
        })
    }
}

fn export_word(root: &Hash) -> String {
    format!("export={}", hex::encode(&root[..8]))
}

/// The whole line.
impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { cluster, changes, time_ms, chain } = self;
        write!(f, "{STAMP} cluster={} changes={changes} time_ms={time_ms}", hex::encode(cluster))?;
        if let Some(hashes) = chain {
            write!(f, " chain={}", hashes.map(hex::encode).join("-"))?;
        }
        f.write_str(".")
    }
}
