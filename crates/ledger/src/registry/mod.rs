//! A registry's daily work: roles, holds, the brake on deletions, and the limit on redirections.
//! `docs/registry.md` states the rules for users.

pub(crate) mod brake;
pub(crate) mod redirections;
pub(crate) mod registration;
mod rights;
mod role;

pub use brake::DeletionLimit;
pub use redirections::RedirectionLimit;
pub use rights::{KeyRights, Limits, Rights, RightsProof};
pub use role::Role;
