//! Counts of what has been answered, among them those of RSSAC002. Updates are not counted here.
//!
//! Each thread writes only counters of its own, and [`counts`] adds up those of this process. The
//! warden keeps the [`totals`] of all processes.

mod sources;
pub mod totals;

use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use domain::base::iana::{OptRcode, Rtype};
use septet_zone::answer::Transport;

/// Types up to CAA are counted each by itself, and the rest together.
const TYPES: usize = 259;
/// Up to BADCOOKIE.
const CODES: usize = 24;
/// RSSAC002 counts sizes in steps of so many bytes: queries up to 288, and responses up to 4096.
pub const SIZE_STEP_BYTES: usize = 16;
const QUERY_SIZES: usize = 288 / SIZE_STEP_BYTES + 1;
const RESPONSE_SIZES: usize = 4096 / SIZE_STEP_BYTES + 1;
const TRANSPORTS: [Transport; 2] = [Transport::Udp, Transport::Tcp];

// Where each table starts in a row. The first two have a part for each transport, and the tables of
// sizes for each [`route`].
const BY_TYPE: usize = 0;
const BY_CODE: usize = BY_TYPE + 2 * TYPES;
const BY_QUERY_SIZE: usize = BY_CODE + 2 * CODES;
const BY_RESPONSE_SIZE: usize = BY_QUERY_SIZE + 4 * QUERY_SIZES;
const BY_SENT_CODE: usize = BY_RESPONSE_SIZE + 4 * RESPONSE_SIZES;
const BY_EVENT: usize = BY_SENT_CODE + CODES;
const COUNTERS: usize = BY_EVENT + 5;

/// A thread that ends leaves its row to the next one.
static ROWS: Mutex<Vec<Arc<Row>>> = Mutex::new(Vec::new());

thread_local! {
    static OWN: Arc<Row> = {
        let mut rows = lock(&ROWS);
        rows.iter().find(|row| Arc::strong_count(row) == 1).cloned().unwrap_or_else(|| {
            rows.push(Arc::new(Row([const { AtomicU64::new(0) }; COUNTERS])));
            rows[rows.len() - 1].clone()
        })
    };
}

/// It shares no cache line with another.
#[repr(align(128))]
struct Row([AtomicU64; COUNTERS]);

impl Row {
    /// With one writer there is no need for a locked instruction.
    #[inline]
    fn add_one(&self, at: usize) {
        self.0[at].store(self.0[at].load(Relaxed).wrapping_add(1), Relaxed);
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Event {
    Dropped,
    Slipped,
    Axfr,
    Ixfr,
    Shed,
}

/// The counters at one moment. The lists by type and code leave out what is zero.
#[derive(Clone, Debug)]
pub struct Counts {
    /// Queries by type, None standing for all above CAA. Those that were rate limited count too.
    pub by_type: Vec<(Transport, Option<Rtype>, u64)>,
    /// The same queries, by the code of their reply.
    pub by_code: Vec<(Transport, OptRcode, u64)>,
    /// The same queries, and the responses that were sent, by their sizes.
    pub sizes: Vec<Sizes>,
    /// Those responses, by their code.
    pub sent_by_code: Vec<(OptRcode, u64)>,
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

/// A count for each [`SIZE_STEP_BYTES`]. The last one also has all that are larger.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the names say it all")]
pub struct Sizes {
    pub transport: Transport,
    pub is_ipv6: bool,
    pub queries: Vec<u64>,
    pub responses: Vec<u64>,
}

/// Reads this process's counters, without delaying any query.
pub fn counts() -> Counts {
    Counts::new(&sums())
}

fn sums() -> Vec<u64> {
    let (rows, mut sums) = (lock(&ROWS).clone(), vec![0; COUNTERS]);
    for row in rows {
        sums.iter_mut().zip(&row.0).for_each(|(sum, counter)| *sum += counter.load(Relaxed));
    }
    sums
}

impl Counts {
    fn new(sums: &[u64]) -> Counts {
        let table =
            |start: usize, part: usize, length: usize| &sums[start + part * length..][..length];
        let used = |table: &[u64]| Vec::from_iter((0..).zip(table.to_vec()).filter(|it| it.1 > 0));
        let (mut by_type, mut by_code, mut sizes) = (Vec::new(), Vec::new(), Vec::new());
        for transport in TRANSPORTS {
            for (at, count) in used(table(BY_TYPE, transport as usize, TYPES)) {
                let rtype = (usize::from(at) < TYPES - 1).then(|| Rtype::from_int(at));
                by_type.push((transport, rtype, count));
            }
            for (at, count) in used(table(BY_CODE, transport as usize, CODES)) {
                by_code.push((transport, OptRcode::masked_from_int(at), count));
            }
            sizes.extend([false, true].map(|is_ipv6| Sizes {
                transport,
                is_ipv6,
                queries: table(BY_QUERY_SIZE, route(transport, is_ipv6), QUERY_SIZES).into(),
                responses:
                    table(BY_RESPONSE_SIZE, route(transport, is_ipv6), RESPONSE_SIZES).into(),
            }));
        }
        let sent = used(table(BY_SENT_CODE, 0, CODES)).into_iter();
        let sent_by_code = sent.map(|(at, count)| (OptRcode::masked_from_int(at), count)).collect();
        let [dropped, slipped, axfr, ixfr, shed] =
            [Event::Dropped, Event::Slipped, Event::Axfr, Event::Ixfr, Event::Shed]
                .map(|event| sums[BY_EVENT + event as usize]);
        Counts { by_type, by_code, sizes, sent_by_code, dropped, slipped, axfr, ixfr, shed }
    }
}

#[inline]
fn route(transport: Transport, is_ipv6: bool) -> usize {
    2 * transport as usize + usize::from(is_ipv6)
}

/// A query of so many `bytes`, whose reply has this `code`.
#[inline]
pub(crate) fn query(over: Transport, client: IpAddr, bytes: usize, rtype: Rtype, code: OptRcode) {
    let (client, size) = (client.to_canonical(), (bytes / SIZE_STEP_BYTES).min(QUERY_SIZES - 1));
    OWN.with(|row| {
        row.add_one(BY_TYPE + over as usize * TYPES + usize::from(rtype.to_int()).min(TYPES - 1));
        row.add_one(BY_CODE + over as usize * CODES + usize::from(code.to_int()).min(CODES - 1));
        row.add_one(BY_QUERY_SIZE + route(over, client.is_ipv6()) * QUERY_SIZES + size);
    });
    sources::note(client);
}

/// A response that the rate limit has let through.
#[inline]
pub(crate) fn response(over: Transport, client: IpAddr, bytes: usize, code: OptRcode) {
    let route = route(over, client.to_canonical().is_ipv6());
    let size = (bytes / SIZE_STEP_BYTES).min(RESPONSE_SIZES - 1);
    OWN.with(|row| {
        row.add_one(BY_RESPONSE_SIZE + route * RESPONSE_SIZES + size);
        row.add_one(BY_SENT_CODE + usize::from(code.to_int()).min(CODES - 1));
    });
}

pub(crate) fn event(event: Event) {
    OWN.with(|row| row.add_one(BY_EVENT + event as usize));
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
