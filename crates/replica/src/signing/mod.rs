//! All that uses this replica's share of the zone key: the [`rounds`] of signing, and [resharing](reshare).

mod reshare;
mod rounds;

pub use reshare::Resharer;
pub use rounds::{Signature, Signer, Signers};
