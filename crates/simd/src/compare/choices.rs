//! Operands that follow from an input.

use sha2::{Digest, Sha512};

/// The input's bytes, and then a hash chain from them.
#[derive(Clone)]
pub struct Choices<'a> {
    pub literal: &'a [u8],
    pub state: [u8; 64],
}

impl<'a> Choices<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        Self { literal: input, state: Sha512::digest(input).into() }
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.state = Sha512::digest(self.state).into();
        std::array::from_fn(|at| *self.literal.split_off_first().unwrap_or(&self.state[at]))
    }

    pub fn below(&mut self, limit: usize) -> usize {
        usize::from(self.bytes::<1>()[0]) % limit
    }
}
