//! Counts of what this process has answered. Each thread writes only counters of its own, and
//! [`counts`] adds them up. Updates are not counted here.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use domain::base::iana::{OptRcode, Rtype};
use septet_zone::answer::Transport;

/// Types up to CAA are counted each by itself, and the rest together.
const TYPES: usize = 259;
/// Up to BADCOOKIE.
const CODES: usize = 24;

/// The rows of all threads that have ever answered, which are a fixed few.
static ROWS: Mutex<Vec<Arc<Row>>> = Mutex::new(Vec::new());

thread_local! {
    static OWN: Arc<Row> = {
        let row = Arc::new(Row { types: zeroes(), codes: zeroes(), events: Default::default() });
        ROWS.lock().unwrap_or_else(PoisonError::into_inner).push(row.clone());
        row
    };
}

/// It shares no cache line with another.
#[repr(align(128))]
struct Row {
    types: [[AtomicU64; TYPES]; 2],
    codes: [[AtomicU64; CODES]; 2],
    events: [AtomicU64; 5],
}

fn zeroes<const N: usize>() -> [[AtomicU64; N]; 2] {
    [const { [const { AtomicU64::new(0) }; N] }; 2]
}

#[derive(Clone, Copy)]
pub(crate) enum Event {
    Dropped,
    Slipped,
    Axfr,
    Ixfr,
    Shed,
}

/// Totals since the process started. The lists leave out what is zero.
#[derive(Clone, Debug)]
pub struct Counts {
    /// Queries by type, None standing for all above CAA. Those that were rate limited count too.
    pub by_type: Vec<(Transport, Option<Rtype>, u64)>,
    /// The same queries, by the code of their reply.
    pub by_code: Vec<(Transport, OptRcode, u64)>,
    /// Replies that the rate limit held back.
    pub dropped: u64,
    /// Replies that it sent truncated.
    pub slipped: u64,
    /// Whole zones sent to secondaries.
    pub axfr: u64,
    /// Differences sent to secondaries.
    pub ixfr: u64,
    /// UDP queries that were dropped, since more were waiting than could be answered in time.
    pub shed: u64,
}

/// Reads the counters, without delaying any query.
pub fn counts() -> Counts {
    let rows = ROWS.lock().unwrap_or_else(PoisonError::into_inner).clone();
    let sum = |pick: &dyn Fn(&Row) -> &AtomicU64| -> u64 {
        rows.iter().map(|row| pick(row).load(Relaxed)).sum()
    };
    let (mut by_type, mut by_code) = (Vec::new(), Vec::new());
    for transport in [Transport::Udp, Transport::Tcp] {
        by_type.extend((0..TYPES).map(|i| {
            let rtype = (i < TYPES - 1).then(|| Rtype::from_int(i as u16));
            (transport, rtype, sum(&|row| &row.types[transport as usize][i]))
        }));
        by_code.extend((0..CODES).map(|i| {
            let code = OptRcode::masked_from_int(i as u16);
            (transport, code, sum(&|row| &row.codes[transport as usize][i]))
        }));
    }
    by_type.retain(|(.., count)| *count > 0);
    by_code.retain(|(.., count)| *count > 0);
    let [dropped, slipped, axfr, ixfr, shed] =
        [Event::Dropped, Event::Slipped, Event::Axfr, Event::Ixfr, Event::Shed]
            .map(|event| sum(&|row| &row.events[event as usize]));
    Counts { by_type, by_code, dropped, slipped, axfr, ixfr, shed }
}

#[inline]
pub(crate) fn query(transport: Transport, rtype: Rtype, code: OptRcode) {
    OWN.with(|row| {
        add_one(&row.types[transport as usize][usize::from(rtype.to_int()).min(TYPES - 1)]);
        add_one(&row.codes[transport as usize][usize::from(code.to_int()).min(CODES - 1)]);
    });
}

pub(crate) fn event(event: Event) {
    OWN.with(|row| add_one(&row.events[event as usize]));
}

/// With one writer there is no need for a locked instruction.
#[inline]
fn add_one(counter: &AtomicU64) {
    counter.store(counter.load(Relaxed).wrapping_add(1), Relaxed);
}
