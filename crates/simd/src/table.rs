//! Tables of a public point's multiples, with which a product takes few doublings, or none. Nothing that
//! uses them takes constant time.

/// A scalar is cut into signed digits of `bits`. One row of the table serves so many digits as a product
/// takes `passes` over the rows, as in the comb method.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub bits: usize,
    pub passes: usize,
}

/// 19.5 KiB, and a product takes 51 additions and 15 doublings.
pub(crate) const OF_KEY: Shape = Shape { bits: 5, passes: 4 };
/// 384 KiB, and a product takes 32 additions.
pub(crate) const OF_BASE: Shape = Shape { bits: 8, passes: 1 };

impl Shape {
    /// A reduced scalar is below 2^253, so the last of these carries nothing.
    pub const fn digits(self) -> usize {
        255_usize.div_ceil(self.bits)
    }

    pub const fn rows(self) -> usize {
        self.digits().div_ceil(self.passes)
    }

    pub const fn entries_in_row(self) -> usize {
        1 << (self.bits - 1)
    }
}

/// Y + X, Y - X and 2dT of a point whose Z is 1.
pub(crate) type Entry = [[u8; 32]; 3];

/// For b bits and p passes, row i has 1 to 2^(b - 1) times 2^(b p i) times the point.
pub struct Table(pub(crate) Vec<Entry>);
