//! Names for peers, their runs and views, and for the parts of the state.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::Site;

/// The public key of one incarnation.
pub type Identity = [u8; 32];

/// The sender of a message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Peer {
    /// Its site.
    pub site: Site,
    /// The key that its link has proved.
    pub identity: Identity,
}

/// Names one run of a replica. Fences and grants do not outlive it.
pub type Run = [u8; 16];

/// An epoch, and a view of it.
pub type Round = (u64, u64);

/// The MAC of a grant.
pub type Tag = [u8; 32];

/// One of a state's two tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Table {
    Zone,
    Books,
}

impl Table {
    /// In the order of a seal's roots.
    pub const BOTH: [Self; 2] = [Self::Zone, Self::Books];
}
