//! Runs finalized blocks.
//!
//! Rule: execution is a pure function of the blocks. It reads no clock, and never needs a
//! signature that is still being made, so it runs ahead of signing by as many versions as it likes.

use crate::{
    Account, Affairs, Block, Cluster, Finalized, MAX_UPDATE_LIFETIME_S, Outcome, Pauses, Period,
    Progress, Roster, State, books,
    history::{self, Author},
    operators::{Mandate, Office},
    outcomes,
    update::{Refusal, Request, UpdateId, Verified},
};
use bytes::Bytes;
use septet_zone::{
    Claim, Draft, Unsigned, ZoneKey,
    trie::{Changes, Hash, Overlay},
};
use std::sync::Arc;

/// An idle zone is sealed anew once the date has moved this far either way, or after this many
/// blocks if a leader has pushed the date ahead.
const RESEAL_MS: u64 = 2_000;
const RESEAL_BLOCKS: u64 = 32;
/// What one block may cause. A unit is a changed leaf, an update, or so many bytes of one: each
/// takes up to about 0.1 ms to execute or sign.
const MAX_BLOCK_WORK: usize = 8192;
const BYTES_PER_WORK: usize = 64;

/// The state after the last executed block, signed or not.
#[derive(Clone)]
pub struct Ledger {
    cluster: Arc<Cluster>,
    zone: Draft,
    books: Overlay,
    progress: Progress,
    affairs: Affairs,
    /// As they were at the last version.
    written: (Progress, Affairs),
}

/// A version that waits for its signatures. Only a finalized block makes one.
pub struct Executed {
    /// Rule: a block's height fixes its key period. It is the one in force before the block.
    pub period: Arc<Period>,
    /// Who holds that period's shares.
    pub signers: Arc<Roster>,
    /// What to sign, and which leaves change.
    pub zone: Unsigned,
    /// The updates that got their outcome in it.
    pub decided: Vec<UpdateId>,
    pub(crate) books: Changes,
    pub(crate) progress: Progress,
    pub(crate) affairs: Affairs,
    pub(crate) claim: Claim,
    pub(crate) key: ZoneKey,
}

impl Executed {
    /// The height of its block.
    pub fn height(&self) -> u64 {
        self.progress.height
    }

    /// The digest of its block.
    pub fn digest(&self) -> Hash {
        self.progress.digest
    }
}

/// What a block will do if it is finalized. Its messages are fit for round 1 of signing, and
/// only [`Ledger::adopt`] gets anything else out of it.
pub struct Rehearsal {
    ledger: Ledger,
    executed: Option<Executed>,
}

type Messages = [Vec<u8>];

impl Rehearsal {
    /// Where the log would stand.
    pub fn progress(&self) -> &Progress {
        &self.ledger.progress
    }

    /// As [`Ledger::rehearse`], for a child of its block.
    pub fn rehearse(
        &self,
        block: &Block,
        digest: Hash,
        checked: impl Fn(usize) -> Option<Verified>,
    ) -> Self {
        self.ledger.rehearse(block, digest, checked)
    }

    /// As [`Ledger::rebase`].
    pub fn rebase(&mut self, signed: &State) {
        self.ledger.rebase(signed);
    }

    /// Whether it was made of this block.
    pub fn is_of(&self, finalized: &Finalized) -> bool {
        self.ledger.progress.digest == finalized.digest
    }

    /// What would have to be signed, in which key period, and by whom.
    pub fn to_sign(&self) -> Option<(&Messages, &Period, &Arc<Roster>)> {
        self.executed.as_ref().map(|next| (next.zone.messages(), &*next.period, &next.signers))
    }
}

impl Ledger {
    /// Goes on from a version, or from genesis.
    pub fn new(cluster: Arc<Cluster>, state: &State) -> Self {
        Self {
            zone: Draft::new(cluster.origin.clone(), state.zone.clone()),
            books: Overlay::new(state.books.clone()),
            progress: state.progress,
            affairs: state.affairs.clone(),
            written: (state.progress, state.affairs.clone()),
            cluster,
        }
    }

    /// Where the log stands.
    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    /// Who is in force, and how the key is shared.
    pub fn affairs(&self) -> &Affairs {
        &self.affairs
    }

    /// Drops the edits that `signed`, one of its own versions, now holds.
    pub fn rebase(&mut self, signed: &State) {
        self.zone.rebase(signed.zone.clone(), signed.height());
        self.books.rebase(signed.books.clone(), signed.height());
    }

    /// Executes the next block. `checked` is called for each update that execution comes to, and
    /// may spare the check of its signature.
    ///
    /// # Panics
    ///
    /// If the block does not follow the last one in this epoch.
    pub fn execute(
        &mut self,
        finalized: &Finalized,
        checked: impl Fn(usize) -> Option<Verified>,
    ) -> Option<Executed> {
        self.run(finalized.block(), finalized.digest, checked)
    }

    /// As [`Self::execute`], for a block that is not yet final. The ledger stays as it is.
    pub fn rehearse(
        &self,
        block: &Block,
        digest: Hash,
        checked: impl Fn(usize) -> Option<Verified>,
    ) -> Rehearsal {
        let mut ledger = self.clone();
        let executed = ledger.run(block, digest, checked);
        Rehearsal { ledger, executed }
    }

    /// As [`Self::execute`], with the work already done.
    ///
    /// # Panics
    ///
    /// If the block does not follow the last one, or is not the one that was rehearsed.
    pub fn adopt(&mut self, rehearsal: Rehearsal, finalized: &Finalized) -> Option<Executed> {
        assert!(rehearsal.is_of(finalized) && finalized.block().parent == self.progress.digest);
        *self = rehearsal.ledger;
        rehearsal.executed
    }

    fn run(
        &mut self,
        block: &Block,
        digest: Hash,
        checked: impl Fn(usize) -> Option<Verified>,
    ) -> Option<Executed> {
        let before = self.affairs.clone();
        assert_eq!((block.parent, block.epoch), (self.progress.digest, self.progress.epoch));
        self.progress.height = block.height;
        self.progress.digest = digest;
        let parent_ms = std::mem::replace(&mut self.progress.time_ms, block.time_ms);
        self.progress.clock.advance(block, parent_ms, self.cluster.faults());
        Pauses::note_in(&mut self.books, block.height, block.time_ms.abs_diff(parent_ms));
        let steady_ms = self.progress.clock.steady_ms;

        for notice in &block.notices {
            self.affairs.take_notice(&self.cluster, notice, block.height, steady_ms);
        }
        self.affairs.tick(&self.cluster, block.height, steady_ms);
        if self.progress.renewal.whole
            && let Some(schedule) = self.affairs.schedule.after(&self.cluster, block, steady_ms)
        {
            self.affairs.schedule = Arc::new(schedule);
        }
        if !self.affairs.votes_like(&before) {
            // What the old epoch goes on to finalize after this block is void.
            self.progress.epoch += 1;
            self.progress.anchor = digest;
            for (old, new) in before.roster.sites.iter().zip(&self.affairs.roster.sites) {
                if old.member.identity != new.member.identity {
                    self.progress.clock.forget_uptime(new.id);
                }
            }
            let Affairs { schedule, roster, .. } = &mut self.affairs;
            let rosters = [&*before.roster, &**roster];
            Arc::make_mut(schedule).begin_epoch(block, rosters);
        }

        let (key, period) = (before.zone_key(&self.cluster)?, before.period?);
        let (whole, mut changed) = (self.progress.renewal.whole, false);
        if self.written.0.height == 0 {
            self.zone.publish_key(&key);
            changed = true;
        }
        let mut decided = Vec::new();
        if whole {
            changed |= self.run_mandates(&block.mandates);
            decided = self.run_updates(&block.updates, checked);
            changed |= !decided.is_empty();
        } else if block.sign_more {
            self.progress.renewal.sign_first(&mut self.zone, self.progress.clock.signing_ms);
            changed = true;
        }
        let affairs = self.affairs.changes(Some(&self.written.1));
        if !changed && affairs.is_empty() && !self.is_seal_due() {
            return None;
        }
        if whole {
            let settings = &self.cluster.genesis.settings;
            let time_ms = self.progress.clock.signing_ms;
            self.progress.renewal.renew(&mut self.zone, settings, time_ms, block.sign_more);
        }
        Some(Executed { decided, ..self.finish(key, period, before.roster, affairs, whole) })
    }

    /// True if any was decided.
    fn run_mandates(&mut self, mandates: &[Mandate]) -> bool {
        let Self { cluster, zone, books, affairs, progress, .. } = self;
        let mut office =
            Office { cluster, zone, books, affairs, time_ms: progress.time_ms, progress };
        mandates.iter().filter(|mandate| office.take(mandate)).count() > 0
    }

    /// Gives those that got an outcome. Those that are left over stay pending, and are proposed again.
    fn run_updates(
        &mut self,
        updates: &[Bytes],
        checked: impl Fn(usize) -> Option<Verified>,
    ) -> Vec<UpdateId> {
        let (mut work, mut decided) = (0, Vec::new());
        for (index, update) in updates.iter().enumerate() {
            if work + self.zone.edited_leaves() >= MAX_BLOCK_WORK {
                break;
            }
            work += 1 + update.len() / BYTES_PER_WORK;
            match self.run_update(update, checked(index)) {
                Ok(id) => decided.extend(id),
                // No honest leader proposes a forgery, so one wasted check is all that it costs.
                Err(_) => break,
            }
        }
        decided
    }

    /// Gives nothing for an update that is known or must wait, and fails for one that no registrar signed.
    fn run_update(
        &mut self,
        bytes: &Bytes,
        checked: Option<Verified>,
    ) -> Result<Option<UpdateId>, Refusal> {
        let checked = checked.filter(|checked| checked.request().bytes() == bytes);
        let request = match &checked {
            Some(checked) => checked.request().clone(),
            None => Request::parse(bytes.clone(), &self.cluster.origin)?,
        };
        let (validity, now_s) = (request.validity(), self.progress.time_ms / 1000);
        let is_too_long = u64::from(validity.expiration) > now_s + MAX_UPDATE_LIFETIME_S;
        if is_too_long || self.progress.doubts_validity_of(&request) {
            return Ok(None);
        }
        let account: Account = books::decode(
            self.books.get(&books::account_key(request.signer())).ok_or(Refusal::UnknownKey)?,
        );
        // An honest leader may not know yet that the key has changed, so this is no forgery.
        if account.postdates(&request) || outcomes::is_replay(&self.books, account.owner, &request)
        {
            return Ok(None);
        }
        let key = &account.registrar.public_key;
        let update = match checked.filter(|checked| checked.public_key() == key) {
            Some(checked) => checked,
            None => request.verify(key)?,
        };
        let outcome = self.apply(&update, &account);
        let decided = (account.owner, update.request());
        outcomes::remember(&mut self.books, &self.progress, decided, outcome);
        Ok(Some(update.request().id()))
    }

    fn apply(&mut self, update: &Verified, account: &Account) -> Outcome {
        let (time_ms, author) = (self.progress.time_ms, Author::Registrar(account.owner));
        // Rule: a refusal is final. The date can go back, so one that rests on it is remembered too.
        let (validity, latest_s) =
            (update.request().validity(), self.progress.latest_inception_s());
        Refusal::Expired.unless(u64::from(validity.expiration) >= time_ms / 1000)?;
        Refusal::NotYetValid.unless(u64::from(validity.inception) <= latest_s)?;
        Refusal::Suspended.unless(!account.suspended)?;
        Refusal::Frozen.unless(self.books.get(&books::FROZEN).is_none())?;
        update.apply_noting(account.owner, &mut self.zone, |name, change| {
            history::note(&mut self.books, time_ms, author, name, change);
        })
    }

    fn is_seal_due(&self) -> bool {
        let (now, last) = (&self.progress, &self.written.0);
        now.renewal.behind
            || now.time_ms.abs_diff(last.time_ms) >= RESEAL_MS
            || now.height >= last.height + RESEAL_BLOCKS
    }

    fn finish(
        &mut self,
        key: ZoneKey,
        period: Arc<Period>,
        signers: Arc<Roster>,
        affairs: Changes,
        bump_serial: bool,
    ) -> Executed {
        outcomes::forget_expired(&mut self.books, &self.progress);
        for (key, value) in affairs {
            self.books.put(key, value);
        }
        self.books.put(books::PROGRESS, Some(books::encode(&self.progress)));
        self.written = (self.progress, self.affairs.clone());

        let Progress { height, time_ms, clock, renewal, .. } = self.progress;
        let validity = clock.validity(time_ms, &self.cluster.genesis.settings);
        let zone = self.zone.finish(height, &key, validity, bump_serial);
        let claim = Claim {
            height,
            serial: self.zone.serial(),
            time_ms,
            roster: self.affairs.roster.digest(),
            root: [0; 32],
            whole: renewal.whole,
            validity,
        };
        let (books, affairs) = (self.books.commit(height), self.affairs.clone());
        let (progress, decided) = (self.progress, Vec::new());
        Executed { period, signers, zone, decided, books, progress, affairs, claim, key }
    }
}
