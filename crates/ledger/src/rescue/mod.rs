//! What f + 1 surviving sites can still do when the others are lost for good.
//!
//! They leave the cluster, pool what they hold, and each works out the same [`Estate`]: the state
//! with every saved update in it. They can then sign it anew ([`Resigning`]), and deal the key to
//! a new cluster whose genesis file names it ([`Heritage`]).

mod estate;
mod heritage;
mod resigning;
mod successor;

pub(crate) use estate::carried;
pub use estate::{Estate, SUCCESSORS_LEAD, Tip};
pub use heritage::{Heritage, Predecessors};
pub use resigning::Resigning;
pub use successor::{Recency, Unsealed};
