//! Threshold Ed25519: signing and dealing.
