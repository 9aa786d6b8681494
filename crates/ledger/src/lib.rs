//! A block and a state make a version.

mod genesis;
mod roster;
mod status;
pub mod update;

pub use genesis::{Genesis, InvalidGenesis, Registrar, Settings, SiteCard};
pub use roster::{Member, Site};
pub use status::{Phase, Status};

/// Hashes the encoding of `value`, apart from every other `purpose`.
fn digest(purpose: &str, value: &impl borsh::BorshSerialize) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key(purpose);
    value.serialize(&mut hasher).expect("a hasher takes any input");
    hasher.finalize().into()
}
