//! The old rules for a block as a whole: its clock, its leader, its serial and its renewals.

use crate::{Level, Pauses, Quota, pauses::MIN_PAUSE_MS};

/// What books without a default quota mean. Level 7 brought one.
pub(crate) const QUOTA: Quota = Quota { growth_mib: 512, outcomes: 2_000_000 };

/// At level 6 a new cluster has no brake on deletions.
pub(crate) fn begins_without_brake(level: Level) -> bool {
    level < Level::V7
}

/// Nor can it begin with a serial period, or with algorithm 13.
pub(crate) fn begins_without_options(level: Level) -> bool {
    level < Level::V7
}

/// At level 6 the sites lead by their numbers, however far apart they are.
pub(crate) fn leads_by_numbers(level: Level) -> bool {
    level < Level::V7
}

/// Level 6 does not skip serial zero.
pub(crate) fn serial_step(level: Level) -> Option<u32> {
    (level < Level::V7).then_some(1)
}

/// At level 6 each version renews the signatures that are due.
pub(crate) fn never_gathers_renewals(level: Level) -> bool {
    level < Level::V7
}

/// At level 6 a site agrees to a date that the log believes, even if it insists on a later one.
pub(crate) fn always_agrees(level: Level) -> bool {
    level < Level::V7
}

/// Below level 8 the log does not ask which own date f + 1 sites have reached.
pub(crate) fn ignores_own_dates(level: Level) -> bool {
    level < Level::V8
}

/// Below level 8 the reading of a replaced replica takes the reckoned date, even a later one.
pub(crate) fn forgets_date_of_reading(level: Level) -> bool {
    level < Level::V8
}

/// Below level 10 the books do not list the steps of the date.
pub(crate) fn notes_no_steps(level: Level) -> bool {
    level < Level::V10
}

/// Below level 8 a leap of the steady time ages the serial period and the brake.
pub(crate) fn ignores_leaps(level: Level) -> bool {
    level < Level::V8
}

/// Below level 8 a block that is put off gives no benched site its turns back.
pub(crate) fn keeps_bench_in_stall(level: Level) -> bool {
    level < Level::V8
}

/// Below level 8 the log lists only its longest pauses, and not its latest. True if this has noted it.
pub(crate) fn note_pause(level: Level, pauses: &mut Pauses, height: u64, length_ms: u64) -> bool {
    if level < Level::V8 && length_ms >= MIN_PAUSE_MS {
        pauses.note(height, length_ms);
    }
    level < Level::V8
}

/// Below level 8 the date of a tick is not noted.
pub(crate) fn leaves_ticks_undated(level: Level) -> bool {
    level < Level::V8
}

/// Below level 9 no site can ask for a tick.
pub(crate) fn ignores_tick_requests(level: Level) -> bool {
    level < Level::V9
}

/// Below level 9 the zone's hashes have no salt.
pub(crate) fn has_no_salt(level: Level) -> bool {
    level < Level::V9
}

/// Below level 10 the first signing's batches have one size, and a rollover takes none.
pub(crate) fn has_small_batches(level: Level) -> bool {
    level < Level::V10
}

/// Below level 10 the first version takes all held names of an import, however many they are.
pub(crate) fn import_batch_bytes(level: Level) -> Option<usize> {
    (level < Level::V10).then_some(usize::MAX)
}
