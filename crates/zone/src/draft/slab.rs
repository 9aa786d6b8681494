//! One allocation for many of a version's leaves.
//!
//! They are made on one thread and freed together on another, which is the allocator's slowest case.

use bytes::{Bytes, BytesMut};

const SLAB_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Slab(BytesMut);

impl Slab {
    /// A copy of `bytes`. It keeps its neighbours in memory for as long as it lasts.
    pub fn keep(&mut self, bytes: &[u8]) -> Bytes {
        if self.0.capacity() < bytes.len() {
            self.0 = BytesMut::with_capacity(SLAB_BYTES.max(bytes.len()));
        }
        self.0.extend_from_slice(bytes);
        self.0.split().freeze()
    }
}
