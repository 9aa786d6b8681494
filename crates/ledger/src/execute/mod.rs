//! Runs finalized blocks.
//!
//! Rule: execution is a pure function of the blocks. It reads no clock, and never needs a
//! signature that is still being made, so it runs ahead of signing by as many versions as it likes.

mod planning;
mod updates;

use crate::{
    Affairs, Block, Cluster, Finalized, Level, Pauses, Period, Progress, Roster, Site, State,
    UptimeReport, books, census,
    chain::Recorder,
    import,
    index::Index,
    keys::{Caches, KeyNumber, Stopwatch, ZoneKeys},
    legacy,
    operators::{Mandate, Office},
    outcomes,
    reckoning::MAX_JITTER_MS,
    registry::brake,
    renewal::Turn,
    salt,
    ticker::Ticker,
    update::{UpdateId, Verified},
};
use septet_zone::{
    Claim, Draft, Owner, Revision, Unsigned, ZoneKey,
    trie::{Changes, Hash, Overlay},
};
use std::sync::Arc;

/// An idle zone is sealed anew once the date has moved this far either way, or after this many
/// blocks if a leader has pushed the date ahead.
const RESEAL_MS: u64 = 2_000;
const RESEAL_BLOCKS: u64 = 32;
/// A missed stall puts a seal off for this many blocks at most. After twice as many without a seal
/// the replicas stop voting, and no later block could bring one.
const MAX_UNDATED_BLOCKS: u64 = 128;
/// The steady time has leapt if one block has moved it so much further than the date.
const LEAP_MS: u64 = 1_000;

/// The state after the last executed block, signed or not.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) zone: Draft,
    pub(crate) books: Overlay,
    pub(crate) progress: Progress,
    pub(crate) affairs: Affairs,
    index: Index,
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
    pub decided: Vec<Decided>,
    /// Those that got none because their registrar must wait. They are to be proposed again.
    pub deferred: Vec<Decided>,
    /// Those that got none because the pool behind the default quotas is used up. Their senders
    /// may send them again.
    pub crowded_out: Vec<Decided>,
    /// The keys that sign its records.
    keys: Vec<KeyNumber>,
    block_name: Vec<u8>,
    pub(crate) books: Changes,
    pub(crate) index: Index,
    pub(crate) progress: Progress,
    pub(crate) affairs: Affairs,
    pub(crate) claim: Claim,
    pub(crate) key: ZoneKey,
}

/// An update that execution has dealt with.
#[derive(Clone, Copy, Debug)]
pub struct Decided {
    /// Which update.
    pub id: UpdateId,
    /// Its registrar.
    pub owner: Owner,
    /// See [`Request::cost_us`](crate::update::Request::cost_us).
    pub cost_us: u32,
    /// It took effect.
    pub is_saved: bool,
}

impl Executed {
    /// The height of its block.
    pub fn height(&self) -> u64 {
        self.progress.height
    }

    /// The serial of its SOA.
    pub fn serial(&self) -> u32 {
        self.claim.serial
    }

    /// The digest of its block.
    pub fn digest(&self) -> Hash {
        self.progress.digest
    }

    /// All that is signed before the seal: each key's messages, and with the last key's the block's own name if
    /// it decided any update.
    ///
    /// **Rule:** no update is answered unless the zone key has signed for its block. A refusal
    /// changes no record, so the records' signatures would not show that the block is genuine.
    pub fn messages(&self) -> Messages<'_> {
        let name = self.decides_updates().then_some(&self.block_name);
        let (all, count) = (self.zone.messages(), self.zone.messages().len() / self.keys.len());
        let of_key = |(index, key): (usize, &KeyNumber)| {
            let name = name.filter(|_| index + 1 == self.keys.len());
            (*key, all[index * count..][..count].iter().chain(name).map(Vec::as_slice).collect())
        };
        self.keys.iter().enumerate().map(of_key).collect()
    }

    /// Whether any update got its outcome in it.
    pub fn decides_updates(&self) -> bool {
        !self.decided.is_empty()
    }
}

/// What a block will do if it is finalized. Its messages are fit for round 1 of signing, and
/// only [`Ledger::adopt`] gets anything else out of it.
pub struct Rehearsal {
    ledger: Ledger,
    executed: Option<Executed>,
}

/// What each key must sign.
pub type Messages<'a> = Vec<(KeyNumber, Vec<&'a [u8]>)>;

/// A copy of a ledger that can only rehearse, on any thread.
pub struct Fork(Ledger);

impl Fork {
    /// As [`Ledger::rehearse`].
    pub fn rehearse(
        mut self,
        block: &Block,
        digest: Hash,
        checked: impl Fn(usize) -> Option<Verified>,
    ) -> Rehearsal {
        let executed = self.0.run(block, digest, checked);
        Rehearsal { ledger: self.0, executed }
    }
}

impl Rehearsal {
    /// For a child of its block.
    pub fn fork(&self) -> Fork {
        self.ledger.fork()
    }

    /// Where the log would stand.
    pub fn progress(&self) -> &Progress {
        &self.ledger.progress
    }

    /// Who would be in force.
    pub fn affairs(&self) -> &Affairs {
        &self.ledger.affairs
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

    /// The facts that it would change, and the revision afterwards, if it would make a version.
    pub fn changes(&self) -> Option<(&[septet_zone::Fact], Revision)> {
        self.executed.as_ref().map(|next| (next.zone.touched(), next.claim.revision()))
    }

    /// Where the ledger's serial would stand.
    pub fn serial(&self) -> u32 {
        self.ledger.serial()
    }

    /// Whether it was made of this block.
    pub fn is_of(&self, finalized: &Finalized) -> bool {
        self.ledger.progress.digest == finalized.digest
    }

    /// What would have to be signed, in which key period, and by whom.
    pub fn to_sign(&self) -> Option<(Messages<'_>, &Period, &Arc<Roster>)> {
        self.executed.as_ref().map(|next| (next.messages(), &*next.period, &next.signers))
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
            index: state.index.clone(),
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

    /// That of the zone's SOA.
    pub fn serial(&self) -> u32 {
        self.zone.serial()
    }

    /// What is left of each quota.
    pub fn rooms(&self) -> crate::Rooms {
        crate::Rooms(self.books.clone(), self.progress.clock.steady_ms)
    }

    /// Drops the edits that `signed`, one of its own versions, now holds.
    pub fn rebase(&mut self, signed: &State) {
        self.zone.rebase(signed.zone.clone(), signed.height());
        self.books.rebase(signed.books.clone(), signed.height());
    }

    /// Executes the next block. `checked` is called with the index of each update, and may spare
    /// the check of its signature. If it is called in a pool of `rayon`'s, it shares the work with
    /// that pool's threads.
    ///
    /// # Panics
    ///
    /// If the block does not follow the last one in this epoch, or if it raises the cluster to a
    /// level that this release [does not know](Cluster::knows_raise_in).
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
        self.fork().rehearse(block, digest, checked)
    }

    /// For the next block. It shares nearly all its memory with this ledger.
    pub fn fork(&self) -> Fork {
        Fork(self.clone())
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
        self.cluster.knows_raise_in(block).unwrap_or_else(|unknown| panic!("{unknown}"));
        self.progress.height = block.height;
        self.progress.digest = digest;
        let parent_ms = std::mem::replace(&mut self.progress.time_ms, block.time_ms);
        let parent_steady_ms = self.progress.clock.steady_ms;
        let has_missed_stall = self.progress.clock.advance_and_check(
            block,
            self.cluster.faults(),
            self.progress.level,
        );
        let reports = self.read_reports(block);
        let pause_ms = block.time_ms.abs_diff(parent_ms);
        Pauses::note_in(&mut self.books, self.progress.level, block.height, pause_ms);
        let steady_ms = self.progress.clock.steady_ms;
        let leap_ms =
            (steady_ms - parent_steady_ms).saturating_sub(block.time_ms.saturating_sub(parent_ms));
        // Rule: the steady time takes in a stall a few blocks late. What those blocks began is not aged by it.
        if leap_ms > LEAP_MS && !legacy::blocks::ignores_leaps(self.progress.level) {
            Ticker::allow_for_leap(&mut self.books, [parent_steady_ms, steady_ms], block.time_ms);
            brake::allow_for_leap(&mut self.books, [parent_steady_ms, steady_ms]);
        }
        if !legacy::blocks::notes_no_steps(self.progress.level) {
            let dates_ms = [parent_ms, block.time_ms];
            crate::history::Steps::note(&mut self.books, dates_ms, steady_ms - parent_steady_ms);
        }
        let gap_ms = steady_ms.saturating_sub(self.written.0.clock.steady_ms);
        legacy::turns::end_bench_in_stall(self, block);
        // In a log of very slow blocks each looks like a stall, and the steady time keeps up with them.
        let may_wait =
            gap_ms <= MAX_JITTER_MS && block.height < self.written.0.height + MAX_UNDATED_BLOCKS;
        if has_missed_stall && block.is_idle() && may_wait {
            // Whatever else it changed would have to be sealed, with a date that is too early.
            return None;
        }

        for notice in &block.notices {
            self.affairs.take_notice(&self.cluster, notice, block.height, steady_ms);
        }
        self.affairs.tick(&self.cluster, block.height, steady_ms);
        if !self.affairs.votes_like(&before) {
            // What the old epoch goes on to finalize after this block is void.
            self.progress.epoch += 1;
            self.progress.anchor = digest;
            for (old, new) in before.roster.sites.iter().zip(&self.affairs.roster.sites) {
                if old.member.identity != new.member.identity {
                    self.progress.clock.forget_uptime(new.id, self.progress.level);
                }
            }
        }
        legacy::turns::advance(self, block, &before);
        let heard = Vec::from_iter(reports.iter().map(|(site, _)| *site).chain([block.leader]));
        self.advance_seats(block, &heard);

        let (key, period) = (before.zone_key(&self.cluster)?, before.period.clone()?);
        let (whole, mut changed) = (self.progress.renewal.whole, false);
        if self.written.0.height == 0 || (!whole && block.sign_more && self.zone.has_attached()) {
            self.take_import(&key);
            // With a salt the zone is hashed anew, which only its true leaves need.
            if !(legacy::blocks::has_no_salt(self.progress.level) || self.zone.has_attached()) {
                salt::choose(&mut self.books, &period, block);
            }
            changed = true;
        }
        changed |= whole && legacy::raise::run(self, block, &key);
        let (mut results, mut next_level) = (updates::Results::default(), self.progress.level);
        let mut recorder = Recorder::new(&self.books, &self.index, &self.progress);
        let books_before = self.books.clone();
        self.zone.weighs_leaves = !legacy::work::renews_by_count_alone(self.progress.level);
        if whole {
            self.zone.has_pending_changes = Ticker::read(&self.books).pending().is_some();
            let mandates = legacy::bar::let_through(self, &block.mandates);
            changed |= self.run_mandates(&mandates, &mut recorder, &mut next_level);
            crate::operators::keep_thaw_in_the_past(&mut self.books, &self.progress);
            let Self { cluster, zone, books, progress, index, written, .. } = self;
            let dates = [progress, &written.0];
            let (origin, books) = (&cluster.origin, (books, &*index, &mut recorder));
            results = updates::run(origin, zone, books, dates, &block.updates, checked);
            // Until a version follows an update, leaders take it for work in flight.
            let updates::Results { decided, deferred, crowded_out, has_overdue } = &results;
            changed |= has_overdue;
            changed |= !(decided.is_empty() && deferred.is_empty() && crowded_out.is_empty());
            changed |= crate::look_alikes::hold_after_block(self, block, &mut recorder);
            Ticker::take_requests(self, block);
        } else if block.sign_more && !self.zone.has_attached() {
            let Progress { renewal, clock, level, .. } = &mut self.progress;
            let delegations = census::delegations(|key| self.books.get(key));
            let delegations = delegations.filter(|_| !legacy::blocks::has_small_batches(*level));
            renewal.sign_first(&mut self.zone, delegations.unwrap_or(0), clock.signing_ms);
            changed = true;
            self.seat_anew_if_founded(block);
        }
        let keys = self.advance_keys((block, &reports), &key, &before, gap_ms);
        let affairs = self.affairs.changes(Some(&self.written.1));
        if !changed && affairs.is_empty() && !self.is_seal_due() {
            return None;
        }
        if whole {
            let settings = &self.cluster.genesis.settings;
            let time_ms = self.progress.clock.signing_ms;
            let may_gather = !legacy::blocks::never_gathers_renewals(self.progress.level);
            let turn = Turn { time_ms, gap_ms, has_room: block.sign_more, may_gather };
            self.progress.renewal.renew(&mut self.zone, settings, turn);
        }
        let updates::Results { decided, deferred, crowded_out, .. } = results;
        recorder.finish(&mut self.books);
        outcomes::forget_expired(&mut self.books, &self.progress, decided.len());
        legacy::raise::run_ordered(self, block, &key, next_level);
        Some(Executed {
            decided,
            deferred,
            crowded_out,
            keys,
            ..self.finish(key, period, before.roster, affairs, (whole, &books_before))
        })
    }

    /// Lets the clock read the uptimes that the replicas in force have signed. Gives those that counted.
    fn read_reports<'a>(&mut self, block: &'a Block) -> Vec<(Site, &'a UptimeReport)> {
        let Self { cluster, affairs, progress, .. } = self;
        progress.clock.read_reports(block, (cluster.faults(), progress.level), |notice| {
            let card = affairs.roster.card(notice.site);
            card.is_some_and(|card| notice.is_signed_by(cluster, &card.member.identity))
        })
    }

    /// For the first versions. A cluster that is founded again has inherited all that this makes.
    fn take_import(&mut self, key: &ZoneKey) {
        if legacy::raise::take_import(self, key) || self.cluster.genesis.heritage.is_some() {
            return;
        }
        let level = self.progress.level;
        let Some(held_ttl_s) = import::take(&mut self.books, &mut self.zone, level) else { return };
        crate::quota::Pool::count_members(&mut self.books, level);
        self.affairs.zone_keys().expect("the key is made").publish(&mut self.zone, key);
        Caches::begin(&mut self.zone, &mut self.books, &self.cluster.genesis.settings, held_ttl_s);
    }

    /// Takes a rollover's next step, and publishes the keys. Gives those that sign this version.
    ///
    /// Rule: they are the keys from before the block, like its key period. So a new key's walk
    /// begins only after the block that has made it.
    fn advance_keys(
        &mut self,
        (block, reports): (&Block, &[(Site, &UptimeReport)]),
        key: &ZoneKey,
        before: &Affairs,
        gap_ms: u64,
    ) -> Vec<KeyNumber> {
        let (now_ms, whole) = (self.progress.clock.steady_ms, self.written.0.renewal.whole);
        let may_step = whole && self.affairs.keys == before.keys;
        if let Some(keys) = &mut self.affairs.keys {
            let (turn, faults) = ((block, now_ms), self.cluster.faults());
            Stopwatch::run(&mut self.books, keys, turn, reports, (&before.roster, faults));
            if may_step && keys.is_step_due(now_ms) {
                let settings = &self.cluster.genesis.settings;
                let caches = Caches::of(&self.zone, &self.books, &self.progress, settings);
                let has_room = block.sign_more
                    && !self.progress.renewal.wants_batches()
                    && !legacy::blocks::has_small_batches(self.progress.level);
                Arc::make_mut(keys).advance(&mut self.zone, caches, now_ms, gap_ms, has_room);
            }
            if self.progress.clock.has_uptimes(faults)
                && !legacy::keys::has_no_stopwatch(self.progress.level)
            {
                Stopwatch::start(&mut self.books, keys, turn);
            }
        }
        if self.written.0.height == 0 || self.affairs.keys != before.keys {
            self.affairs.zone_keys().expect("the key is made").publish(&mut self.zone, key);
        }
        ZoneKeys::sign(before.keys.as_deref(), &mut self.zone)
    }

    /// True if any was decided.
    fn run_mandates(
        &mut self,
        mandates: &[Mandate],
        recorder: &mut Recorder,
        next_level: &mut Level,
    ) -> bool {
        let Self { cluster, zone, books, affairs, progress, .. } = self;
        let mut office = Office {
            cluster,
            zone,
            books,
            affairs,
            time_ms: progress.time_ms,
            progress,
            recorder,
            next_level,
        };
        mandates.iter().filter(|mandate| office.take(mandate)).count() > 0
    }

    fn is_seal_due(&self) -> bool {
        let (now, last) = (&self.progress, &self.written.0);
        now.renewal.behind
            || Ticker::read(&self.books).is_due(now.clock.steady_ms)
            || now.time_ms.abs_diff(last.time_ms) >= RESEAL_MS
            || now.height >= last.height + RESEAL_BLOCKS
    }

    fn finish(
        &mut self,
        key: ZoneKey,
        period: Arc<Period>,
        signers: Arc<Roster>,
        affairs: Changes,
        (was_whole, books_before): (bool, &Overlay),
    ) -> Executed {
        for (key, value) in affairs {
            self.books.put(key, value);
        }
        self.books.put(books::PROGRESS, Some(books::encode(&self.progress)));
        let last_level = self.written.0.level;
        self.written = (self.progress, self.affairs.clone());

        let Progress { height, time_ms, clock, renewal, .. } = self.progress;
        let validity = clock.validity(time_ms, &self.cluster.genesis.settings);
        let mut ticker = Ticker::read(&self.books);
        if !was_whole {
            ticker.start_over();
        } else if ticker.count(self.zone.is_changed(), height, clock.steady_ms) {
            self.zone.advance_serial(Ticker::step(self.zone.serial(), last_level));
            if !ticker.period.is_off() && !legacy::blocks::leaves_ticks_undated(last_level) {
                self.books.put(books::TICK_DATE, Some(books::encode(&time_ms)));
            }
        }
        ticker.write(&mut self.books);
        let zone = self.zone.finish(height, &key, validity, false);
        let claim = Claim {
            height,
            serial: self.zone.serial(),
            time_ms,
            roster: self.affairs.roster.digest(),
            root: [0; 32],
            whole: renewal.whole,
            has_later_keys: self.zone.has_later_keys(),
            validity,
            pending: ticker.pending(),
        };
        let (books, affairs) = (self.books.commit(height), self.affairs.clone());
        self.index = self.index.after(&books, [books_before, &self.books]);
        let (progress, decided) = (self.progress, Vec::new());
        Executed {
            period,
            signers,
            zone,
            decided,
            deferred: Vec::new(),
            crowded_out: Vec::new(),
            keys: Vec::new(),
            block_name: [&b"septet 1 block"[..], &books::encode(&(height, progress.digest))]
                .concat(),
            books,
            index: self.index.clone(),
            progress,
            affairs,
            claim,
            key,
        }
    }
}
