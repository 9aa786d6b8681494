//! What replicas say to each other about leases.

use super::{EarlyReport, Heights, Reach};
use crate::{
    Identity, Tag,
    ids::{Round, Run},
};
use borsh::{BorshDeserialize, BorshSerialize};

/// The longest recent stall of the link from each site, by its number and in units of 8 ms.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RecentStalls(pub [u8; 10]);

/// Each peer is sent one at every renewal, and one whenever the sender has fenced or released more.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Message {
    /// It repeats a renewal, on the link's other connection. See [`Self::is_copy_in`].
    pub is_copy: bool,
    /// The sender's.
    pub run: Run,
    /// The sender gives no unmarked answer that lacks a version up to this.
    pub fenced: Heights,
    /// Nor does any holder of its grants.
    pub released: Heights,
    /// What more the sender has fenced, of the blocks that it does not know to be final.
    pub early: EarlyReport,
    /// What more it releases, if the recipient hears from the holders before the sender does.
    pub conditional: Option<ConditionalRelease>,
    /// Asks for grants. This is the time of sending in microseconds, on the sender's clock.
    pub ask: Option<u64>,
    /// Queries wait for that ask, so it wants a grant at once. One with no length will do.
    pub is_urgent: bool,
    /// Answers the recipient's latest ask.
    pub grant: Option<Grant>,
    /// The sender's disk is slow. That bears on no lease, only on the timeouts of views.
    pub disk_is_slow: bool,
    /// The sender has not begun to vote, so it cannot lead. That too bears only on timeouts.
    pub is_starting: bool,
    /// How long its last flush and that of its witness took together. That too bears only on timeouts.
    pub flush_ms: u16,
    /// The sites that the sender has lately found late, with a bit for each number. That bears only on
    /// whether blocks are fenced early.
    pub late: u16,
    /// Those of the links to the sender. They bear only on timeouts.
    pub stalls: RecentStalls,
    /// The grant's MACs, one under each voting key that the sender has.
    pub tags: Vec<Tag>,
}

impl Message {
    /// So many fit in a message. A replica in force has about five voting keys.
    pub const MAX_TAGS: usize = 16;

    /// Whether this encoded message [is a copy](Self::is_copy).
    pub fn is_copy_in(bytes: &[u8]) -> bool {
        bytes.first() == Some(&1)
    }
}

/// Releases each version up to `height` or `round` that all of `holders` have fenced.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ConditionalRelease {
    /// The sender has fenced it.
    pub height: Heights,
    /// The sender has fenced it too, and has voted to finalize its block or a later one.
    pub round: Round,
    /// All runs that may use one of the sender's grants without having fenced both.
    pub holders: Vec<(Identity, Run)>,
}

impl ConditionalRelease {
    /// So many fit in a message. With more, peers wait for the sender's ordinary release.
    pub const MAX_HOLDERS: usize = 16;
}

/// A promise to release no version above `floor` for a while, unless the holder has fenced it.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// The run that asked.
    pub to: Run,
    /// As in the ask.
    pub asked_at_us: u64,
    /// From the ask's arrival to this grant.
    pub held_us: u64,
    /// How long the promise lasts from when it was given. Zero for a holder that is often late.
    pub length_us: u64,
    /// What the holder must have fenced before it may use the grant.
    pub floor: Heights,
    /// The same for the grantor's early releases that did not name the holder.
    pub early_floor: Reach,
    /// When the ask came, the grantor had released no version above both this and `floor`.
    pub released: u64,
}
