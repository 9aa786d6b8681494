//! Borsh as hex in JSON, for what nobody can check by eye.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserializer, Serializer, de::Error};

pub fn serialize<S: Serializer>(value: &impl BorshSerialize, to: S) -> Result<S::Ok, S::Error> {
    hex::serialize(crate::books::encode(value), to)
}

pub fn deserialize<'de, D, T>(from: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: BorshDeserialize,
{
    borsh::from_slice(&hex::deserialize::<_, Vec<u8>>(from)?).map_err(Error::custom)
}
