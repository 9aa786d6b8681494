//! A registry's daily work: roles, holds, and the brake on deletions.
//! `docs/registry.md` states the rules for users.

pub(crate) mod brake;
pub(crate) mod registration;
mod role;

pub use brake::DeletionLimit;
pub use role::Role;
