//! P2 at the instant of an acknowledgment, which may come before any site has stored the version.
//!
//! The update must be in a finalized block, and 2f + 1 sites must have flushed that block or a version
//! that covers it. Then f + 1 are left when f disks are lost, which is enough to finalize the block
//! again, and any f + 1 survivors of a rescue include one. A site that is hostile or damaged
//! already is among the f, and counts whatever it holds.

use crate::sim::{warden::Warden, world::World};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use septet_ledger::Block;
use std::{collections::BTreeMap, sync::Arc};

#[derive(Default)]
pub struct Durable {
    /// By update: the first finalized block that has it.
    blocks: BTreeMap<Bytes, Arc<Block>>,
    acknowledged_height: u64,
}

impl Durable {
    pub fn finalized(&mut self, block: &Arc<Block>) {
        for update in &block.updates {
            self.blocks.entry(update.clone()).or_insert_with(|| block.clone());
        }
    }

    /// That of the newest block with an update that an honest replica has acknowledged.
    pub fn acknowledged_height(&self) -> u64 {
        self.acknowledged_height
    }

    /// An honest replica has just acknowledged `update`.
    pub fn acknowledged(&mut self, update: &Bytes, world: &World) -> Result<()> {
        let block =
            self.blocks.get(update).context("it acknowledges an update in no final block")?;
        let (height, record) = (block.height, borsh::to_vec(block)?);
        self.acknowledged_height = self.acknowledged_height.max(height);
        // The journal compresses large blocks.
        let short = std::cell::LazyCell::new(|| lz4_flex::compress_prepend_size(&record));
        let (mut holders, others): (Vec<_>, Vec<_>) = world.sites().partition(|site| {
            let warden = world.warden(*site);
            let holds = |it| {
                let (disk, path) = (&warden.machine.disk, format!("data/{it}/blocks"));
                disk.safely_holds(&path, &record) || disk.safely_holds(&path, &short)
            };
            is_faulty(&warden) || ticketed(&warden).any(holds)
        });
        // Loading a version costs far more, so only as many are loaded as it takes.
        let has_version = |site: &_| {
            let warden = world.warden(*site);
            let disk = warden.machine.disk.safe_part("data");
            ticketed(&warden)
                .filter_map(|it| world.version_on(&disk, it))
                .any(|it| it.height() >= height)
        };
        let quorum = world.setup.cluster.quorum();
        let lacking = quorum.saturating_sub(holders.len());
        holders.extend(others.into_iter().filter(has_version).take(lacking));
        ensure!(
            holders.len() >= quorum,
            "it acknowledges height {height}, which only the sites {holders:?} have flushed"
        );
        Ok(())
    }
}

fn is_faulty(warden: &Warden) -> bool {
    warden.is_damaged() || warden.incarnation().is_compromised.get()
}

/// The folder of an incarnation without a ticket may be deleted at any time.
fn ticketed(warden: &Warden) -> impl Iterator<Item = u64> {
    warden.machine.disk.incarnations("data").into_iter().filter(|it| warden.has_ticket(*it))
}
