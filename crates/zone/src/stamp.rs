//! The comment line by which a file says how far a cluster had come before the file's data was read.
//!
//! ```text
//! ; septet stamp: cluster=5f0c1e2a9b3d4c77 changes=81234 time_ms=1798773754000.
//! ```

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
}

impl Stamp {
    /// What names the cluster that has this cluster key.
    pub fn cluster_of(key: &crate::ZoneKey) -> [u8; 8] {
        *key.0.first_chunk().expect("32 bytes")
    }

    /// Reads what follows [`STAMP`].
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut words = text.strip_suffix('.')?.split_whitespace();
        let mut value = |name: &str| words.next()?.strip_prefix(name);
        Some(Self {
            cluster: hex::FromHex::from_hex(value("cluster=")?).ok()?,
            changes: value("changes=")?.parse().ok()?,
            time_ms: value("time_ms=")?.parse().ok()?,
        })
    }
}

/// The whole line.
impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { cluster, changes, time_ms } = self;
        write!(f, "{STAMP} cluster={} changes={changes} time_ms={time_ms}.", hex::encode(cluster))
    }
}
