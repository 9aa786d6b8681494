//! All that uses this replica's share of the zone key: the [`rounds`] of signing, and [resharing](reshare).
//! The requests for [`ticks`] are its other notices.

mod crew;
mod mailbox;
mod reshare;
mod rounds;
mod ticks;

pub use reshare::Resharer;
pub use rounds::{Signature, Signer, Signers};
pub use ticks::{TICK_ASK_GAP, TickAsker};
