//! Remembers which key has signed the updates that were answered last.
//!
//! A sender comes back to the sites that have answered while it waits for the others. The books know an outcome
//! only by an id that leaves the signature out, so without this each return would cost a signature check.

use super::Fingerprint;

/// At 10,000 updates a second, three of four are still here after a second. They take 2 MiB.
const PLACES: usize = 1 << 15;
const PLACE_BYTES: usize = 64;

/// A direct-mapped cache. No answer depends on what it holds.
#[derive(Default)]
pub struct Answered(Vec<u8>);

impl Answered {
    /// The update with this fingerprint has passed the check of its signature under `key`.
    pub fn note(&mut self, update: &Fingerprint, key: &[u8; 32]) {
        if self.0.is_empty() {
            self.0 = vec![0; PLACES * PLACE_BYTES];
        }
        self.0[place_of(update)..][..PLACE_BYTES].copy_from_slice([*update, *key].as_flattened());
    }

    /// The key that has signed it, if that is known.
    pub fn signer_of(&self, update: &Fingerprint) -> Option<[u8; 32]> {
        self.0.get(place_of(update)..)?.strip_prefix(update)?.first_chunk().copied()
    }
}

fn place_of(update: &Fingerprint) -> usize {
    usize::from(u16::from_le_bytes([update[0], update[1]])) % PLACES * PLACE_BYTES
}
