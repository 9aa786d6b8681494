//! From a query's bytes to its reply's bytes, with no lock or signing. Only unpacking a leaf allocates.
//!
//! 1. [`Query::parse`] reads what a stranger sent, and tells what [`Kind`] of message it is.
//! 2. [`Reply::new`] starts the reply in the caller's buffer.
//! 3. [`Answerer::answer`] fills it from some [`Leaves`]: those of a [`Snapshot`], or any others.
//! 4. [`Reply::finish`] truncates it if need be, and adds the header and the OPT record.
//!
//! Where the RFCs leave a choice, answers are those of Knot DNS.

mod lookup;
mod query;
mod reply;
mod sections;
mod snapshot;
mod wire;

pub use self::lookup::Leaves;
pub(crate) use self::lookup::above_deepest_leaf;
pub use self::query::{Edns, Kind, Query};
pub use self::reply::{Reply, Shows, TCP_REPLY_BYTES, Transport, UDP_REPLY_BYTES};
pub use self::sections::Answerer;
pub use self::snapshot::{QueryLeaves, Snapshot};
pub use self::wire::is_within;

const HEADER_BYTES: usize = 12;
const MAX_NAME_BYTES: usize = 255;
// The codes of EDNS options (RFC 5001, RFC 7873, RFC 9660).
const NSID: u16 = 3;
const COOKIE: u16 = 10;
pub(crate) const ZONEVERSION: u16 = 19;

// The header's second word (RFC 1035 §4.1.1, RFC 4035 §3.2).
const FLAG_QR: u16 = 0x8000;
const OPCODE_MASK: u16 = 0x7800;
const FLAG_AA: u16 = 0x0400;
pub(crate) const FLAG_TC: u16 = 0x0200;
const FLAG_RD: u16 = 0x0100;
const FLAG_CD: u16 = 0x0010;
