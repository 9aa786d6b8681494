//! The encoding of messages and of stored records.

/// In Borsh, which has one encoding for each value.
pub fn encode(value: &impl borsh::BorshSerialize) -> bytes::Bytes {
    borsh::to_vec(value).expect("a vector takes any input").into()
}
