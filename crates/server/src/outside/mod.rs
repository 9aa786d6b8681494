//! Clocks that do not stop with this machine.
//!
//! A hypervisor can pause a machine together with all its clocks, and a lease then seems to outlast
//! the pause. So such a machine reads a clock outside itself: before it asks for a lease, and after
//! each batch of queries has arrived. See `journal/outside-clock.md`.
//!
//! **Rule:** an outside clock may confirm a lease, and nothing more. A lease covers a query by its length
//! only if that clock has been read since the query arrived, and has agreed with the uptime to a few
//! milliseconds ever since the lease was asked for. The lease still loses all that the two may have parted.

mod host;
mod machine;
mod named;
pub(crate) mod ntp;
pub(crate) mod readings;
mod timekeeper;
mod way;

use std::time::Duration;

pub use self::named::NamedClock;
pub use self::readings::Reading;
pub(crate) use self::readings::Readings;
pub use self::way::{Opened, Way};

/// A clock is read at least this often, so that every ask for a lease has a reading shortly before it.
pub const HEARTBEAT: Duration = Duration::from_millis(100);

/// One that gives its readings to an [`Exposed`](crate::Exposed).
pub trait OutsideClock: Send + Sync {
    /// Sees to a reading that begins after `arrived`. It does not block.
    fn read(&self, arrived: Duration) -> Outcome;

    /// Whether a reading would come [soon](Outcome::Soon).
    fn replies_soon(&self, _now: Duration) -> bool {
        false
    }

    /// Whether it has failed, and has not yet proved itself again.
    fn is_suspect(&self) -> bool {
        false
    }
}

/// What has come of asking for a reading.
pub enum Outcome {
    /// Here it is.
    Read(Reading),
    /// It will be [noted](crate::Exposed::note_reading) after a short round trip.
    Soon,
    /// It may come late, or never.
    Doubtful,
}

/// What a process knows of its outside clock.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Health {
    /// How long a reading takes. None if there has been none for a second, or the clock is suspect.
    pub round_trip: Option<Duration>,
    /// Its peers have shown it a pause that the clock missed.
    pub has_missed_a_pause: bool,
}
