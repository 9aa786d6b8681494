//! What the replicas agree on.

use crate::{Capacity, Notice, Site, operators::Mandate, update::Request};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_zone::{Name, trie::Hash};
use std::{
    collections::BTreeMap,
    io::{BufWriter, Write},
    sync::Arc,
};

/// One entry of the log. Voters hold its updates to the [`BlockLimits`]. Otherwise its contents are
/// claims, and execution checks each of them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The consensus epoch in which it was proposed.
    pub epoch: u64,
    /// The view of that epoch.
    pub view: u64,
    /// One more than its parent's.
    pub height: u64,
    /// The digest of the block before it, or of the genesis file.
    pub parent: Hash,
    /// Its date: close to the wall clocks of those who voted for it, and so perhaps before its
    /// parent's.
    pub time_ms: u64,
    /// Its leader's uptime, on that leader's word.
    pub uptime_ms: u64,
    /// Names the boot from which that uptime counts. Uptimes of two boots are not compared.
    pub boot_id: u32,
    /// Shows a stall that its date hides.
    pub witness: Option<ClockEvidence>,
    /// Who proposed it.
    pub leader: Site,
    /// The leader has room for another batch of the first signing, an urgent renewal, a rollover or queued glue.
    pub sign_more: bool,
    /// Only [old levels](crate::legacy::turns) read it. Their stored blocks fix this encoding.
    pub accusations: BTreeMap<Site, u8>,
    /// Random numbers from replicas that have just started, or that cannot tell a seal's age by
    /// their date. One that finds its own here knows that the block was proposed since.
    pub hellos: Vec<[u8; 16]>,
    /// What sites have to say.
    pub notices: Vec<Notice>,
    /// What registrars have to say.
    pub updates: Vec<Bytes>,
    /// What operators have to say. It takes effect before the updates.
    pub mandates: Vec<Mandate>,
}

/// The dates that a replica has seen in the log, carried on by its own uptime.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ClockEvidence {
    /// The date that people had last given then. The next one voids this.
    pub given_ms: u64,
    /// The reckoned date that it saw.
    pub seen_ms: u64,
    /// The date that has surely been reached since.
    pub date_ms: u64,
    /// The same for the steady time.
    pub steady_ms: u64,
    /// The same for the date by which the log judged expiry.
    pub latest: Sighting,
}

/// The later of the log's date and the presumed one, as a replica has seen it. It may hold a step
/// forward, so it goes back by whatever the log refutes afterwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Sighting {
    /// The sum of all that the log had refuted then.
    pub refuted_ms: u64,
    /// The date that it saw.
    pub seen_ms: u64,
    /// That date, carried on.
    pub date_ms: u64,
}

impl Sighting {
    /// What is left of it when the log has refuted `refuted_ms` in all.
    pub(crate) fn after(self, refuted_ms: u64) -> Self {
        let since_ms = refuted_ms.saturating_sub(self.refuted_ms);
        Self {
            refuted_ms: self.refuted_ms + since_ms,
            seen_ms: self.seen_ms.saturating_sub(since_ms),
            date_ms: self.date_ms.saturating_sub(since_ms),
        }
    }
}

impl Block {
    /// What a block may cost between near sites. See [`Capacity`].
    pub const MAX_COST_US: u32 = Capacity::LEAST.cost_us;
    /// What [`Self::sign_more`] takes of that.
    pub const BATCH_COST_US: u32 = 240_000;
    /// What one signer's updates may cost between near sites.
    pub const MAX_SIGNER_COST_US: u32 = Capacity::LEAST.signer_cost_us;
    /// The most notices in a block.
    pub const MAX_NOTICES: usize = 128;
    /// The most mandates in a block.
    pub const MAX_MANDATES: usize = 4;
    /// The most bytes that a leader gives to notices.
    pub const MAX_NOTICE_BYTES: usize = 512 << 10;
    /// The longest encoding of a block. Its updates have two bytes at most for each microsecond of cost.
    pub const MAX_BYTES: usize = 4 << 20;
    /// The part of that which may be other than updates.
    pub const MAX_OTHER_BYTES: usize = 2 << 20;

    /// The greatest epoch, view, height or date of a block. No log comes near it, and no sum of a few such overflows.
    pub const MAX_NUMBER: u64 = 1 << 60;

    /// What votes name.
    pub fn digest(&self) -> Hash {
        // BLAKE3 uses all its lanes only if it is given many kilobytes at once.
        let hasher = blake3::Hasher::new_derive_key("septet 1 block");
        let mut buffered = BufWriter::with_capacity(self.update_bytes().min(128 << 10), hasher);
        self.serialize(&mut buffered)
            .and_then(|()| buffered.flush())
            .expect("a hasher takes any input");
        buffered.get_ref().finalize().into()
    }

    /// Whether it carries nothing that would have to be signed.
    pub fn is_idle(&self) -> bool {
        !self.sign_more
            && self.updates.len() + self.mandates.len() == 0
            && self.notices.iter().all(Notice::is_uptime)
    }

    /// What it costs besides its updates.
    pub fn batch_cost_us(&self) -> u32 {
        if self.sign_more { Self::BATCH_COST_US } else { 0 }
    }

    /// The length of its updates together.
    pub fn update_bytes(&self) -> usize {
        self.updates.iter().map(Bytes::len).sum()
    }

    /// Whether its epoch, view, height and date are at most [`Self::MAX_NUMBER`].
    ///
    /// Rule: a replica holds no other block. So it may reckon with these numbers before it has judged them.
    pub fn has_bounded_numbers(&self) -> bool {
        [self.epoch, self.view, self.height, self.time_ms].iter().all(|it| *it <= Self::MAX_NUMBER)
    }

    /// Whether it is small enough to be held before it is judged. That does not depend on the
    /// cluster's [`Capacity`], which a replica that is behind may not know.
    pub fn is_within_limits(&self) -> bool {
        const SIGNATURE_BYTES: usize = 64;
        let update_bytes = self.update_bytes();
        let max_updates =
            (update_bytes / SIGNATURE_BYTES).clamp(Capacity::LEAST.updates, Capacity::MOST.updates);
        let max_bytes = Self::MAX_BYTES.min(Self::MAX_OTHER_BYTES + update_bytes);
        self.has_bounded_numbers()
            && self.updates.len() <= max_updates
            && self.mandates.len() <= Self::MAX_MANDATES
            && self.mandates.iter().all(Mandate::is_within_limits)
            && self.notices.len() <= Self::MAX_NOTICES
            && borsh::object_length(self).is_ok_and(|bytes| bytes <= max_bytes)
    }
}

/// Why a voter refuses the updates of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum Flaw {
    #[error("a block with a malformed update")]
    Malformed,
    #[error("a block with an update that is signed for more than a day")]
    TooLongLived,
    #[error("a block with more than one registrar's share")]
    OverShare,
    #[error("a block with too many updates")]
    Full,
    #[error("a block whose updates are mostly forged")]
    Forgeries,
    #[error("a block with more than deletions, since the zone needs all of this site's memory")]
    OutOfMemory,
    #[error("a block that raises the cluster to another level than that of this release")]
    Level,
}

/// The limits that follow from a block's bytes alone, applied to one update after another.
///
/// Rule: leaders fill blocks by these, and voters judge by them. Execution never stops early, so
/// every genuine update in a block that wins votes gets an outcome.
pub struct BlockLimits {
    capacity: Capacity,
    time_ms: u64,
    updates: usize,
    cost_us: u32,
    /// By the last 16 bytes of the key of its account.
    cost_us_by_signer: BTreeMap<[u64; 2], u32>,
    is_out_of_memory: bool,
}

impl BlockLimits {
    /// For an empty block of this date, between near sites.
    pub fn at(time_ms: u64) -> Self {
        let (updates, cost_us, cost_us_by_signer, is_out_of_memory) = Default::default();
        Self {
            capacity: Capacity::LEAST,
            time_ms,
            updates,
            cost_us,
            cost_us_by_signer,
            is_out_of_memory,
        }
    }

    /// The same with another capacity.
    pub fn within(self, capacity: Capacity) -> Self {
        Self { capacity, ..self }
    }

    /// For a site that is out of memory, it takes only updates that [make room](Request::only_deletes).
    pub fn if_out_of_memory(self, is_out_of_memory: bool) -> Self {
        Self { is_out_of_memory, ..self }
    }

    /// Counts other work of the block's leader.
    pub fn beside(self, cost_us: u32) -> Self {
        Self { cost_us: self.cost_us + cost_us, ..self }
    }

    /// The block's date.
    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// All that has been counted.
    pub fn cost_us(&self) -> u32 {
        self.cost_us
    }

    /// Counts `update`, unless the block cannot take it.
    pub fn add(&mut self, update: &Request) -> Result<(), Flaw> {
        let cost_us = self.cost_us + update.cost_us();
        // Numbers are compared faster than names.
        let (_, words) = update.account_key().as_rchunks();
        let signer = [words[0], words[1]].map(u64::from_le_bytes);
        let signer_cost_us = self.cost_us_by_signer.entry(signer).or_default();
        if self.is_out_of_memory && !update.only_deletes() {
            Err(Flaw::OutOfMemory)
        } else if update.is_too_long_lived(self.time_ms) {
            Err(Flaw::TooLongLived)
        } else if *signer_cost_us + update.cost_us() > self.capacity.signer_cost_us {
            Err(Flaw::OverShare)
        } else if self.updates == self.capacity.updates || cost_us > self.capacity.cost_us {
            Err(Flaw::Full)
        } else {
            *signer_cost_us += update.cost_us();
            (self.updates, self.cost_us) = (self.updates + 1, cost_us);
            Ok(())
        }
    }

    /// Parses and counts `update`, unless the block cannot take it.
    pub fn add_bytes(&mut self, update: &Bytes, origin: &Name) -> Result<Request, Flaw> {
        let request = Request::parse(update.clone(), origin).map_err(|_| Flaw::Malformed)?;
        self.add(&request).map(|()| request)
    }
}

/// A block that consensus has made final. Nothing else is executed, and so nothing else is signed.
#[derive(Clone, Debug)]
pub struct Finalized {
    pub(crate) block: Arc<Block>,
    pub(crate) digest: Hash,
}

impl Finalized {
    /// The caller holds a finalization of `block` or of one of its descendants.
    pub fn by_consensus(block: Arc<Block>, digest: Hash) -> Self {
        Self { block, digest }
    }

    /// The block.
    pub fn block(&self) -> &Block {
        &self.block
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_block_is_held_whose_numbers_could_overflow_a_sum() {
        let are_held = |number| {
            let blocks = [
                Block { epoch: number, ..Block::default() },
                Block { view: number, ..Block::default() },
                Block { height: number, ..Block::default() },
                Block { time_ms: number, ..Block::default() },
            ];
            blocks.map(|it| it.is_within_limits())
        };
        assert_eq!(are_held(Block::MAX_NUMBER), [true; 4]);
        assert_eq!(are_held(Block::MAX_NUMBER + 1), [false; 4]);
    }
}
