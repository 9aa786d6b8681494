//! The old rules for a block as a whole.

use crate::Level;

/// Level 6 does not skip serial zero.
pub(crate) fn serial_step(level: Level) -> Option<u32> {
    (level < Level::V7).then_some(1)
}
