//! Makes [`Table`]s, and multiplies by them. Each lane has a table of its own.

use super::{
    field::Field,
    point::{self, Point},
};
use crate::{
    LANES,
    table::{Entry, OF_BASE, OF_KEY, Shape, Table},
};
use std::{
    arch::x86_64::{_MM_HINT_T0, _mm_prefetch},
    array::from_fn,
};

/// The tables are in no cache, so their entries are fetched so many additions ahead.
const AHEAD: usize = 3;
const ADDITIONS: usize = OF_KEY.digits() + OF_BASE.digits();
static NEUTRAL: Entry = [point::NEUTRAL, point::NEUTRAL, [0; 32]];

/// One addition: the doublings before it, each lane's entry, and the lanes in which that is subtracted.
type Step<'a> = (u32, [&'a Entry; LANES], u8);
/// Each lane's table, and its reduced scalar.
pub type Terms<'a> = ([&'a Table; LANES], &'a [[u8; 32]; LANES]);

/// Appends the steps that multiply by tables of this shape. A digit of over half its range counts as
/// negative, and carries one.
#[inline(always)]
fn plan<'a>(steps: &mut Vec<Step<'a>>, shape: Shape, (tables, scalars): Terms<'a>) {
    let (Shape { bits, passes }, half) = (shape, shape.entries_in_row());
    let (mut places, mut doublings) = ([0; ADDITIONS], 0);
    for pass in (0..passes).rev() {
        for digit in (pass..shape.digits()).step_by(passes) {
            places[digit] = steps.len();
            steps.push((std::mem::take(&mut doublings), [&NEUTRAL; LANES], 0));
        }
        doublings = bits as u32;
    }
    for (lane, (table, scalar)) in tables.iter().zip(scalars).enumerate() {
        let (mut padded, mut carry) = ([0; 33], 0);
        padded[..32].copy_from_slice(scalar);
        for (digit, place) in places[..shape.digits()].iter().enumerate() {
            let (byte, shift) = (digit * bits / 8, digit * bits % 8);
            let word = usize::from(u16::from_le_bytes([padded[byte], padded[byte + 1]]));
            let value = (word >> shift) % (2 * half) + carry;
            carry = usize::from(value > half);
            let size = value.min(2 * half - value);
            let entry = &table.0[digit / passes * half + size.saturating_sub(1)];
            let (_, entries, negative) = &mut steps[*place];
            entries[lane] = std::hint::select_unpredictable(size == 0, &NEUTRAL, entry);
            *negative |= (carry as u8) << lane;
        }
    }
}

vectorized! {
    /// Takes the same point in every lane.
    pub fn table(shape: Shape, point: &Point) -> Table {
        let mut row = Point::neutral();
        row.add_multiple(&point.multiples(), [1, 2, 3, 4, 5, 6, 7, 8]);
        let groups_in_row = shape.entries_in_row() / LANES;
        let mut groups = Vec::with_capacity(shape.rows() * groups_in_row);
        for number in 0..shape.rows() {
            if number > 0 {
                row.double((shape.bits * shape.passes) as u32);
            }
            // The last lane has eight times the row's point.
            let (mut next, eightfold) = (row, row.swap_lanes(7).first_lanes(1).sum_of_lanes());
            groups.push(next);
            for _ in 1..groups_in_row {
                next.add(&eightfold);
                groups.push(next);
            }
        }
        Point::normalize(&mut groups);
        let mut entries = Vec::with_capacity(LANES * groups.len());
        for group in &groups {
            let parts = group.affine_addend().map(|part| part.to_bytes());
            entries.extend((0..LANES).map(|lane| from_fn(|part| parts[part][lane])));
        }
        Table(entries)
    }

    /// The sum of both products, in each lane. That of the base point comes last, as it is not doubled.
    pub fn sum_of_products(of_keys: Terms, of_base: Terms) -> Point {
        let (mut steps, mut sum) = (Vec::with_capacity(ADDITIONS), Point::neutral());
        plan(&mut steps, OF_KEY, of_keys);
        plan(&mut steps, OF_BASE, of_base);
        steps[..AHEAD].iter().for_each(|step| fetch(step));
        for (at, step) in steps.iter().enumerate() {
            steps.get(at + AHEAD).into_iter().for_each(|step| fetch(step));
            add(&mut sum, step);
        }
        sum
    }

    fn fetch((_, entries, _): &Step) {
        for entry in entries {
            for byte in [&entry[0][0], &entry[1][16], &entry[2][31]] {
                _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast());
            }
        }
    }

    fn add(point: &mut Point, (doublings, entries, negative): &Step) {
        point.double(*doublings);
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
