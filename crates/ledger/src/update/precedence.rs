//! What an update says, under its signature, of its sender's earlier updates that are still open.
//!
//! A hostile site can have open updates executed in any order. **Rule:** an update that comes before one
//! which it follows, or would take the room that it reserves for earlier ones, is refused as
//! [out of turn](Refusal::OutOfTurn). That has no effect, so its sender can sign it again.
//! One that does not fit a limit anyway takes no room, so it gets that limit's refusal.
//! `docs/updates.md` gives the format.

use super::{Refusal, Request};
use crate::outcomes::page;
use bytes::BufMut;

/// It is the data of an EDNS option.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Precedence {
    /// What the earlier updates can take at most.
    pub reserve: Reserve,
    /// Each of these must have had its turn.
    pub follows: Vec<Predecessor>,
}

/// Room that an update leaves at each limit from which it takes itself.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reserve {
    /// In the quota of each owner.
    pub bytes: u32,
    /// At the brake.
    pub deletions: u32,
    /// At a limit on redirections.
    pub redirections: u32,
}

impl Reserve {
    /// Whether `wanted` `fits` a limit only by taking of what is `reserved` there.
    pub(crate) fn is_needed(wanted: i64, reserved: u32, fits: impl Fn(i64) -> bool) -> bool {
        wanted > 0 && !fits(wanted + i64::from(reserved)) && fits(wanted)
    }
}

/// Names an update as the remembered outcomes do. The default names none that can have one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Predecessor {
    pub(crate) expiry: u32,
    pub(crate) id: page::Id,
}

const PREDECESSOR_BYTES: usize = 4 + size_of::<page::Id>();

impl Predecessor {
    /// For an update that is to follow `request`.
    pub fn of(request: &Request) -> Self {
        Self { expiry: request.validity().expiration, id: page::id_of(request) }
    }
}

impl Precedence {
    /// From the range for local use (RFC 6891 section 9).
    pub const OPTION: u16 = 65_304;
    /// Each costs a look at the outcomes.
    pub const MAX_PREDECESSORS: usize = 8;

    /// The option's data.
    pub fn encode(&self) -> Vec<u8> {
        let Reserve { bytes, deletions, redirections } = self.reserve;
        let mut data = [bytes, deletions, redirections].map(u32::to_be_bytes).concat();
        for Predecessor { expiry, id } in &self.follows {
            data.put_u32(*expiry);
            data.put_slice(id);
        }
        data
    }

    pub(super) fn decode(data: &[u8]) -> Result<Self, Refusal> {
        let (numbers, rest) = data.split_first_chunk::<12>().ok_or(Refusal::Malformed)?;
        let (follows, rest) = rest.as_chunks::<PREDECESSOR_BYTES>();
        Refusal::Malformed.unless(rest.is_empty() && follows.len() <= Self::MAX_PREDECESSORS)?;
        let [bytes, deletions, redirections] =
            std::array::from_fn(|k| u32::from_be_bytes(numbers.as_chunks().0[k]));
        let predecessor = |&[a, b, c, d, id @ ..]: &[u8; PREDECESSOR_BYTES]| Predecessor {
            expiry: u32::from_be_bytes([a, b, c, d]),
            id,
        };
        let follows = follows.iter().map(predecessor).collect();
        Ok(Self { reserve: Reserve { bytes, deletions, redirections }, follows })
    }
}
