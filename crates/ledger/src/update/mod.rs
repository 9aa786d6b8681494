//! Updates: RFC 2136 messages with an Ed25519 SIG(0) (RFC 2931).
//!
//! An update passes three steps, and each has its own type. [`Request::parse`] finds the
//! signature in a stranger's bytes, [`Request::verify`] checks it, and only a [`Verified`] update
//! is decoded in full and applied to the zone. No step reads a clock, so every replica comes to
//! the same result. `docs/updates.md` states the rules for registrars.

pub mod acknowledgment;
mod allowance;
mod changes;
mod cost;
mod directive;
mod edit;
pub mod limits;
mod plan;
mod policy;
mod precedence;
mod prerequisites;
mod records;
mod refusal;
mod request;
mod sig0;
mod view;
mod wire;

pub(crate) use allowance::{Growth, glue_leaves, held_bytes, held_host_bytes, records_bytes};
pub(crate) use directive::{Authority, Directory};
pub use directive::{Directive, REGISTRY_AS_OWNER};
pub(crate) use plan::Plan;
pub use policy::is_allowed;
pub use precedence::{Precedence, Predecessor, Reserve};
pub(crate) use records::Record;
pub use refusal::Refusal;
pub use request::{Request, UpdateId, Verified, growth_claim};
pub use sig0::{key_tag, sign, sign_backdated};
pub use wire::read_record;
