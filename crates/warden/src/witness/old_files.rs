//! Reads the witnesses that releases 0.1.0 and 0.2.0 have stored. The first write converts them.
//!
//! Both kept a *short* record, which lacks the place of the last vote. Release 0.2.0 then wrote the
//! whole record to a second file, so a crash may have left that one behind the first.

use super::Record;
use septet_ledger::Watermark;
use std::path::{Path, PathBuf};

const SHORT_FORMAT: u8 = 1;

/// Where release 0.2.0 kept the whole record of the witness at `path`.
pub(super) fn second_file(path: &Path) -> PathBuf {
    path.with_added_extension("slots")
}

/// Reads a short record, with its format's number and without its checksum.
pub(super) fn decode_short(bytes: &[u8]) -> Option<Record> {
    let (in_force, short, rescue_steps): (_, Vec<_>, _) =
        borsh::from_slice(bytes.strip_prefix(&[SHORT_FORMAT])?).ok()?;
    let whole = |(number, identity, round, stored, disk)| {
        (number, Watermark { identity, round, stored, disk, last_vote: Default::default() })
    };
    Some(Record { in_force, watermarks: short.into_iter().map(whole).collect(), rescue_steps })
}

/// All that either file has.
pub(super) fn merge(mut first: Record, second: Record) -> Record {
    for (number, own) in &mut first.watermarks {
        let is_same = |it: &&Watermark| (it.identity, it.round) == (own.identity, own.round);
        if let Some(same) = second.watermark(*number).filter(is_same) {
            own.last_vote = own.last_vote.max(same.last_vote);
        }
    }
    first.catch_up_with(second);
    first
}
