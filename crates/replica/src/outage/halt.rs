//! Which serial denials show in an outage that began while updates were under way.
//!
//! The newest sealed version is then behind what a lost site may have shown. But three sites can
//! finish signing a version's records, where its seal takes five. So the survivors have the signed SOA
//! of the last version that they have executed, and only need to know that it is the last.
//!
//! A site has *halted* at a version if it has executed none above it, and fenced it so long ago that no
//! grant or pledge of a lower one counts. Its pledge says so. Towards a majority that counts for
//! [`Timing::silence`](crate::Timing::silence) beyond its end, since no query waits for the fourth site.
//!
//! **Rule:** a denial shows the serial of a version at which a majority of all sites have halted, and
//! as many as the outage needs. Unless f sites are absent some may be hostile, and the majority must be
//! so large that it has an honest site in common with any other: five of seven.
//!
//! | No site shows | Because one of them is among |
//! |---|---|
//! | a higher serial under a lease | the 2f + 1 that must release it |
//! | a lower one under a lease | the 2f + 1 that grant the lease |
//! | a higher one that is sealed, in an outage | the 2f + 1 that have signed its records |
//! | another by this rule | any other majority |
//!
//! And a lower one that is sealed stays in doubt, since one of any f + 1 sites has voted for this block.
//!
//! A restarted replica knows neither what it had executed, nor the signatures. The warden restarts
//! each in a long outage, so a halt that a majority shares is noted on disk until it ends.

use crate::{
    Runtime, encode,
    served::{served, served_unsealed},
    shared::{Head, Shared},
    store::{FROM_DISK, Reader, Writer},
    watched::Watched,
};
use anyhow::Context as _;
use commonware_utils::sync::Mutex;
use septet_ledger::{Signed, Version};
use septet_zone::answer::LaterSoa;
use std::sync::Arc;

const PARTITION: &str = "halt";

/// What the pipeline shares with the task that pledges.
#[derive(Default)]
pub struct Halt {
    /// The last version whose records are signed, unless it is sealed.
    pub signed: Mutex<Option<Signed>>,
    /// What the note says.
    noted: Mutex<Option<LaterSoa>>,
    /// What was last to be noted, and whether the pipeline has yet to learn that.
    wanted: Watched<Option<(LaterSoa, bool)>>,
}

impl Halt {
    /// Has the pipeline note it, unless that has moved on.
    pub(super) fn keep(&self, soa: LaterSoa) {
        if self.wanted.get().is_none_or(|(last, _)| last != soa) {
            self.wanted.set(Some((soa, true)));
        }
    }

    /// Waits for something to note.
    pub async fn wanted(&self) -> LaterSoa {
        let take = |(soa, is_new): &mut (_, bool)| std::mem::take(is_new).then_some(*soa);
        self.wanted.wait(|wanted| wanted.as_mut().and_then(take)).await
    }
}

impl Shared {
    /// The height of the version at which it has halted, if it has.
    pub(super) fn halted_at(&self, sealed: &Version, head: &Head) -> Option<u64> {
        let (wait, now) = (self.timing.longest_grant() + self.timing.silence, self.meter.now());
        // Rule: until its handover is sealed, its predecessor may count for another majority.
        // And a handover that is only known to be final is a later version, which it may release.
        if head.progress.epoch != sealed.state().progress.epoch {
            return None;
        }
        let has_halted = self.outage.pledges.lock().has_halted_at(head.version_height, wait, now);
        let noted = self.outage.halt.noted.lock().map(|soa| soa.height);
        // With a failed disk it follows its peers in memory, past the note.
        let noted = noted.filter(|height| *height >= head.version_height.max(sealed.height()));
        noted.or(has_halted.then_some(head.version_height))
    }

    /// The SOA of the version at `height`, if it has that.
    pub(super) fn soa_at(&self, height: u64, sealed: &Version) -> Option<LaterSoa> {
        let Halt { signed, noted, .. } = &self.outage.halt;
        let soa = match (*noted.lock(), &*signed.lock()) {
            (Some(soa), _) => soa,
            (None, Some(signed)) if signed.claim.height == height => {
                let version = served_unsealed(&self.cluster, signed)?;
                self.conduct.halt(&version);
                version.snapshot.soa()?
            }
            (None, _) => served(&self.cluster, sealed)?.snapshot.soa()?,
        };
        Some(soa).filter(|soa| soa.height == height)
    }
}

/// The note of a halt on disk. Only the pipeline touches it, so no version can slip past.
pub struct HaltNote<E> {
    storage: E,
    shared: Arc<Shared>,
    /// Whether there may be a file.
    may_exist: bool,
}

impl<E: Runtime> HaltNote<E> {
    /// Reads what an earlier run has left.
    pub async fn open(storage: E, shared: Arc<Shared>) -> anyhow::Result<Self> {
        let mut files = Reader::own_files(&storage, PARTITION).await?;
        for file in &mut files {
            for (_, record) in file.read(FROM_DISK).await?.unwrap_or_default() {
                *shared.outage.halt.noted.lock() = borsh::from_slice(&record).ok();
            }
        }
        Ok(Self { may_exist: !files.is_empty(), storage, shared })
    }

    /// A disk that takes no note costs only the SOA after a restart.
    pub async fn write(&mut self, soa: LaterSoa) {
        let noted = &self.shared.outage.halt.noted;
        if noted.lock().is_some() || self.shared.head.with(|it| it.version_height) != soa.height {
            return;
        }
        (self.may_exist, *noted.lock()) = (true, Some(soa));
        let write = async {
            Writer::create(&self.storage, PARTITION, 0).await?.append([&encode(&soa)]).await
        };
        write.await.unwrap_or_else(|error| tracing::warn!("{error:#}"));
    }

    /// Rule: the note is off the disk before a later version is fenced or signed.
    pub async fn pass(&mut self, height: u64) -> anyhow::Result<()> {
        let noted = &self.shared.outage.halt.noted;
        if !self.may_exist || noted.lock().is_some_and(|soa| height <= soa.height) {
            return Ok(());
        }
        (self.may_exist, *noted.lock()) = (false, None);
        for number in crate::store::list(&self.storage, PARTITION).await? {
            let removed = self.storage.remove(PARTITION, Some(&number.to_be_bytes())).await;
            removed.with_context(|| format!("cannot empty {PARTITION}"))?;
        }
        Ok(())
    }
}
