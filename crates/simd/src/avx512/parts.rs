//! Loads the blocks of sixteen messages that have two parts each.
//!
//! The lengths differ from message to message, and a branch on them would be mispredicted half of the time.
//! So each load has a mask, which may be empty.

use super::blake3::{Words, splat, words};
use super::{from_register, to_register};
use crate::hash::{LANES, Message};
use std::{arch::x86_64::*, marker::PhantomData};

/// A masked load is slow beside memory that is not mapped, as at the address of an empty slice.
static NOTHING: [u8; 2 << 10] = [0; _];

/// For the heads and for the tails of messages of at most one chunk.
pub struct Parts<'a> {
    /// Where the message would begin, if all of it lay beside this part.
    bases: [[*const u8; LANES]; 2],
    /// The offset in the message at which this part ends.
    ends: [[u64; LANES]; 2],
    messages: PhantomData<Message<'a>>,
}

impl<'a> Parts<'a> {
    vectorized! {
        pub fn of(group: &[Message<'a>]) -> Self {
            let (mut bases, mut ends) = ([[NOTHING.as_ptr(); LANES]; 2], [[0; LANES]; 2]);
            let base = |part: &[u8], start| {
                std::hint::select_unpredictable(part.is_empty(), NOTHING.as_ptr(), part.as_ptr().wrapping_sub(start))
            };
            for (lane, [head, tail]) in group.iter().enumerate().take(LANES) {
                (bases[0][lane], bases[1][lane]) = (base(head, 0), base(tail, head.len()));
                (ends[0][lane], ends[1][lane]) = (head.len() as u64, (head.len() + tail.len()) as u64);
            }
            Self { bases, ends, messages: PhantomData }
        }

        pub fn lengths(&self) -> Words {
            words(self.ends[1].map(|end| end as u32))
        }

        /// The 64 bytes of each message from `start` on, with zeros after its end.
        pub fn blocks(&self, start: usize) -> [Words; LANES] {
            let (mut blocks, mut earlier) = ([splat(0); LANES], [_mm512_setzero_si512(); 2]);
            for (bases, ends) in self.bases.iter().zip(&self.ends) {
                let (mut masks, mut any) = ([[0; 8]; 2], 0);
                for (half, ends) in ends.as_chunks().0.iter().enumerate() {
                    let up_to_end = bytes_before(to_register(*ends), start);
                    let own = _mm512_andnot_si512(earlier[half], up_to_end);
                    (masks[half], earlier[half]) = (from_register(own), up_to_end);
                    any |= _mm512_test_epi64_mask(own, own);
                }
                if any == 0 {
                    continue;
                }
                // From memory a mask is loaded without the ports that the hash needs.
                let masks = std::hint::black_box(&masks).as_flattened();
                for ((block, mask), base) in blocks.iter_mut().zip(masks).zip(bases) {
                    // SAFETY: only the bytes in the mask are read. Their offsets in the message are from the end
                    // of the part before up to the end of this one, so they lie in this part's slice.
                    *block = unsafe { _mm512_mask_loadu_epi8(*block, *mask, base.wrapping_add(start).cast()) };
                }
            }
            blocks
        }
    }
}

vectorized! {
    /// For each of the `ends`, a mask of those bytes from `start` on that lie before it.
    fn bytes_before(ends: __m512i, start: usize) -> __m512i {
        let (start, all) = (_mm512_set1_epi64(start as i64), _mm512_set1_epi64(-1));
        let count = _mm512_sub_epi64(_mm512_max_epu64(ends, start), start);
        // A shift by 64 or more gives zero.
        _mm512_andnot_si512(_mm512_sllv_epi64(all, count), all)
    }
}
