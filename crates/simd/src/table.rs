//! Tables of a public point's multiples, with which a product takes no doubling. Nothing that uses
//! them takes constant time.

/// The bits of a scalar that one row covers. A key's table then has 48 KiB, and that of the base
/// point 384 KiB.
pub(crate) const KEY_BITS: usize = 4;
pub(crate) const BASE_BITS: usize = 8;

/// Y + X, Y - X and 2dT of a point whose Z is 1.
pub(crate) type Entry = [[u8; 32]; 3];

/// For rows of b bits, row i has 1 to 2^(b - 1) times 2^(b i) times the point.
pub struct Table(pub(crate) Vec<Entry>);
