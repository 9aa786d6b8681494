//! What levels up to 9 left uncounted, and what they refused for its cost.

use crate::Level;
use septet_zone::rules::{self, Excuse};

/// Below level 10 the hold of a look-alike changes all glue in the same version, however much that is.
pub(crate) fn serves_glue_at_once(level: Level) -> bool {
    level < Level::V10
}

/// Below level 10 no quota counts the leaves of glue.
pub(crate) fn has_free_glue_leaves(level: Level) -> bool {
    level < Level::V10
}

/// Below level 10 the members of the pool are not counted, so each has only the least part reserved.
pub(crate) fn has_no_shares_of_pool(level: Level) -> bool {
    level < Level::V10
}

/// Below level 10 nobody pays for copying another owner's leaf whose link changes.
pub(crate) fn has_free_neighbours(level: Level) -> bool {
    level < Level::V10
}

/// Below level 10 a batch of the first signing, a renewal or a rollover has its leaves however large they are.
pub(crate) fn renews_by_count_alone(level: Level) -> bool {
    level < Level::V10
}

/// Below level 10 an update cannot overdraw its allowance for held glue.
pub(crate) fn glue_overdraft_bytes(level: Level) -> Option<usize> {
    (level < Level::V10).then_some(0)
}

/// Below level 10 a delegation can gain any number of records while its bytes do not grow.
pub(crate) fn size_limits(level: Level) -> Option<rules::Limits> {
    let max_bytes = super::updates::max_records_bytes(level).unwrap_or(rules::MAX_RECORDS_BYTES);
    (level < Level::V10).then_some(rules::Limits { max_bytes, excuse: Excuse::NoMoreBytes })
}
