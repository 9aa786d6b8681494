//! Makes [`Table`]s, and multiplies by them. Each lane has a table of its own.

use super::{
    field::Field,
    point::{self, Point},
};
use crate::{
    LANES,
    table::{Entry, Table},
};
use std::{
    arch::x86_64::{_MM_HINT_T0, _mm_prefetch},
    array::from_fn,
};

const SCALAR_BITS: usize = 256;
static NEUTRAL: Entry = [point::NEUTRAL, point::NEUTRAL, [0; 32]];

/// The entries that one digit of each lane's scalar names, and the lanes in which it is negative.
type Picked<'a> = ([&'a Entry; LANES], u8);

vectorized! {
    /// Takes the same point in every lane.
    pub fn table<const BITS: usize>(point: &Point) -> Table {
        let (mut next, mut eightfold) = (Point::neutral(), *point);
        next.add_multiple(&point.multiples(), [1, 2, 3, 4, 5, 6, 7, 8]);
        eightfold.double(3);
        let (groups_in_row, rows) = ((1 << (BITS - 1)) / LANES, SCALAR_BITS / BITS);
        let mut groups = Vec::with_capacity(rows * groups_in_row);
        for _ in 0..groups_in_row {
            groups.push(next);
            next.add(&eightfold);
        }
        for above in 0..(rows - 1) * groups_in_row {
            next = groups[above];
            groups.push(*next.double(BITS as u32));
        }
        Point::normalize(&mut groups);
        let mut entries = Vec::with_capacity(LANES * groups.len());
        for group in &groups {
            let parts = group.affine_addend().map(|part| part.to_bytes());
            entries.extend((0..LANES).map(|lane| from_fn(|part| parts[part][lane])));
        }
        Table(entries)
    }

    /// Adds each lane's reduced scalar times the point of its table.
    pub fn add_products<const BITS: usize>(sum: &mut Point, tables: &[&Table; LANES], scalars: &[[u8; 32]; LANES]) {
        let mut carries = [0; LANES];
        // The tables are in no cache, so each row is fetched while the one before is added.
        let mut next = pick::<BITS>(0, tables, scalars, &mut carries);
        for row in 1..SCALAR_BITS / BITS {
            add(sum, &std::mem::replace(&mut next, pick::<BITS>(row, tables, scalars, &mut carries)));
        }
        add(sum, &next);
    }

    /// A digit of over half its range counts as negative, and carries one. The last of a reduced
    /// scalar never does.
    fn pick<'a, const BITS: usize>(
        row: usize,
        tables: &[&'a Table; LANES],
        scalars: &[[u8; 32]; LANES],
        carries: &mut [usize; LANES],
    ) -> Picked<'a> {
        let (mut entries, mut negative, half) = ([&NEUTRAL; LANES], 0, 1 << (BITS - 1));
        for lane in 0..LANES {
            let bits = usize::from(scalars[lane][row * BITS / 8] >> (row * BITS % 8));
            let digit = bits % (2 * half) + carries[lane];
            carries[lane] = usize::from(digit > half);
            negative |= u8::from(digit > half) << lane;
            let size = digit.min(2 * half - digit);
            let entry = &tables[lane].0[row * half + size.saturating_sub(1)];
            entries[lane] = std::hint::select_unpredictable(size == 0, &NEUTRAL, entry);
            for byte in [&entry[0][0], &entry[1][16], &entry[2][31]] {
                _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast());
            }
        }
        (entries, negative)
    }

    fn add(point: &mut Point, (entries, negative): &Picked) {
        let mut parts = [[[0; 32]; LANES]; 3];
        for (lane, entry) in entries.iter().enumerate() {
            [parts[0][lane], parts[1][lane], parts[2][lane]] = **entry;
        }
        let (sum, difference) = (Field::from_bytes(&parts[0]), Field::from_bytes(&parts[1]));
        let twice_dt = Field::from_bytes(&parts[2]);
        point.add_affine(&[
            sum.blend(*negative, difference),
            difference.blend(*negative, sum),
            twice_dt.blend(*negative, twice_dt.neg()),
        ]);
    }
}
