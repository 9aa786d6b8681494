//! P1: the zone key signs only committed data, and every answer that validates reflects a prefix
//! of the one committed history.

use crate::{
    dns::Reply,
    model::Validator,
    sim::{
        process::Process,
        workload::{self, Count, ORIGIN, Question, WRITERS},
        world::World,
    },
};
use anyhow::{Context, Result, ensure};
use domain::base::iana::Rtype;
use septet_ledger::Cluster;
use septet_protocol::wire::BatchId;
use septet_server::{Response, Served, View, Wait};
use septet_zone::{Claim, Leaf, ZoneKey, answer::Transport, seal, trie::Hash};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

pub struct Genuine {
    cluster: Arc<Cluster>,
    imported_leaves: usize,
    /// The key period and the digest of each batch, as the first replica to sign it had them.
    batches: BTreeMap<BatchId, (u64, blake3::Hash)>,
    /// By height: the one block for which round 2 was opened. Round 1 may run for several.
    committed: BTreeMap<u64, Hash>,
    /// By height: every version that was served, and how many of each writer's updates it holds.
    history: BTreeMap<u64, (Claim, [Count; WRITERS])>,
    /// By serial and pending versions: the root of the one zone that has that revision.
    zones: BTreeMap<(u32, u32), Hash>,
    /// The heights whose seals have been verified.
    sealed: BTreeSet<u64>,
    key: Option<(ZoneKey, Validator)>,
}

impl Genuine {
    pub fn new(cluster: Arc<Cluster>, imported_leaves: usize) -> Self {
        let (batches, committed, history, zones, sealed, key) = Default::default();
        Self { cluster, imported_leaves, batches, committed, history, zones, sealed, key }
    }

    pub fn has_seen_a_version(&self) -> bool {
        !self.history.is_empty()
    }

    pub fn signs(&mut self, batch: BatchId, period: u64, digest: blake3::Hash) -> Result<()> {
        let first = self.batches.entry(batch).or_insert((period, digest));
        ensure!(*first == (period, digest), "it signs other data at height {}", batch.height);
        Ok(())
    }

    pub fn commits(&mut self, BatchId { height, block, .. }: BatchId) -> Result<()> {
        let first = self.committed.entry(height).or_insert(block);
        ensure!(*first == block, "it opens round 2 for a second block at height {height}");
        Ok(())
    }

    pub fn serves(&mut self, version: &Arc<Served>, world: &World) -> Result<()> {
        let (snapshot, origin, height) =
            (&version.snapshot, &self.cluster.origin, version.height());
        if self.sealed.insert(height) {
            if self.key.is_none() {
                let validator = Validator::new(ORIGIN, &snapshot.key().dnskey_text(origin))?;
                self.key = Some((*snapshot.key(), validator));
            }
            let is_sealed = |(key, _): &(ZoneKey, _)| snapshot.seal().verify(origin, key);
            ensure!(self.key.as_ref().is_some_and(is_sealed), "height {height} has a false seal");
        }
        self.serves_unsealed(version, world)
    }

    /// All that holds of a sealed version must hold already, and the seal must later say the same.
    pub fn serves_unsealed(&mut self, version: &Arc<Served>, world: &World) -> Result<()> {
        let snapshot = &version.snapshot;
        let (claim, zone) = (snapshot.seal().claim, snapshot.trie());
        let height = claim.height;
        let root = seal::root(&zone.root(), &version.books_root);
        ensure!(root == claim.root, "what it serves at height {height} is not what was sealed");
        if let Some((first, _)) = self.history.get(&height) {
            ensure!(*first == claim, "there are two versions at height {height}");
            return Ok(());
        }

        let revision = claim.revision();
        let first = self.zones.entry((revision.serial, revision.pending)).or_insert(zone.root());
        ensure!(*first == zone.root(), "there are two zones with the revision {revision}");

        if let Some((_, validator)) = self.key.as_mut().filter(|_| claim.has_later_keys) {
            let apex = self.cluster.apex(zone).map(Leaf::new).context("there is no apex")?;
            let dnskeys = apex.rrset(Rtype::DNSKEY).context("there is no DNSKEY")?;
            dnskeys.rdatas().for_each(|rdata| validator.roll_to(rdata));
        }

        // All signatures that a version adds have the validity of its seal.
        let (validity, now_s) = (claim.validity, world.time.date().as_secs() as u32);
        let lasts = now_s <= validity.expiration || world.stop.stale_since_s.get().is_some();
        let is_valid = validity.inception <= now_s && lasts;
        ensure!(is_valid, "height {height} is signed for {validity:?}, and it is {now_s}");

        let counts = counts_in(version, !world.stop.has_begun.get())?;
        let added = counts.iter().map(|count| usize::from(*count)).sum::<usize>();
        let added = added + workload::contested_names_in(zone);
        world.progress.registry.borrow_mut().serves(height, zone)?;
        let added = added + crate::sim::registry::leaves_in(zone).count();
        ensure!(zone.len() == self.imported_leaves + added, "height {height} has stray names");
        let this = (claim, counts);
        let sent = (claim, world.progress.sent.each_ref().map(|sent| sent.get()));
        let (before, after) =
            (self.history.range(..height).last(), self.history.range(height..).next());
        let in_order = before.is_none_or(|before| precedes(before.1, &this))
            && precedes(&this, after.map_or(&sent, |after| after.1));
        ensure!(in_order, "height {height}, with {counts:?} updates, is of no one history");
        self.history.insert(height, this);
        Ok(())
    }

    /// An honest answer validates. Gives how many of its writer's updates it includes.
    pub fn answer(
        &mut self,
        question: Question,
        reply: &Reply,
        world: &World,
    ) -> Result<RangeInclusive<Count>> {
        self.validate(reply, world).with_context(|| format!("its answer to {question:?}"))?;
        self.find_in_history(question, reply)
    }

    /// A hostile one may be anything that does not validate.
    pub fn hostile_answer(
        &mut self,
        question: Question,
        reply: &[u8],
        world: &World,
    ) -> Result<()> {
        match Reply::parse(reply) {
            Ok(reply) if self.validate(&reply, world).is_ok() => {
                self.find_in_history(question, &reply).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// At the true date. Until the renewal after a long stop, the date of its start will do too.
    fn validate(&mut self, reply: &Reply, world: &World) -> Result<()> {
        ensure!(reply.records(Rtype::RRSIG).next().is_some(), "it is not signed");
        let (_, validator) = self.key.as_mut().context("no version was served")?;
        let checked = validator.check_signatures_at(reply, world.time.date().as_secs() as u32);
        match world.stop.stale_since_s.get() {
            Some(then_s) => checked.or_else(|_| validator.check_signatures_at(reply, then_s)),
            None => checked,
        }
    }

    fn find_in_history(&self, question: Question, reply: &Reply) -> Result<RangeInclusive<Count>> {
        let (counts, serial) = (question.counts(reply)?, reply.serial());
        // P3's checker judges whether it may be.
        let may_be_older = reply.is_marked_denial();
        let fits = |(claim, held): &(Claim, [Count; WRITERS])| {
            question.writer().is_none_or(|writer| counts.contains(&held[writer]))
                && serial.is_none_or(|it| it == claim.serial || (may_be_older && it < claim.serial))
        };
        ensure!(
            self.history.values().rev().any(fits),
            "no version answers {question:?} as it does"
        );
        Ok(counts)
    }
}

/// A replica answers SERVFAIL in place of an expired signature. With right clocks none may expire.
pub fn refused(process: &Process, world: &World) -> Result<()> {
    let (expiry_s, now_s) =
        (process.replica.status().earliest_expiry_s, world.time.date().as_secs());
    if let Some(expiry_s) = expiry_s.filter(|_| !world.stop.has_begun.get()) {
        ensure!(now_s <= expiry_s, "its signatures expired at {expiry_s}, and it is {now_s}");
    }
    Ok(())
}

fn precedes(one: &(Claim, [Count; WRITERS]), other: &(Claim, [Count; WRITERS])) -> bool {
    one.0.serial <= other.0.serial
        && !one.0.revision().is_after(other.0.revision())
        && one.1.iter().zip(other.1).all(|(one, other)| *one <= other)
}

/// With `dnssec` it fails for a version that holds an expired signature for one of the counts.
fn counts_in(version: &Arc<Served>, dnssec: bool) -> Result<[Count; WRITERS]> {
    let view = View { exposed: Some(version.clone()), ..View::default() };
    let (mut counts, mut buffer, now) = ([0; WRITERS], [0; 1024], Duration::ZERO);
    for (writer, count) in counts.iter_mut().enumerate() {
        let (question, wait) = (Question::Count(writer), &mut Wait::new(now));
        let query = question.query_with(dnssec);
        let response = view.respond(&query, Transport::Tcp, wait, now, &mut buffer);
        let Response::Reply(length) = response else { anyhow::bail!("a version gives no answer") };
        *count = *question.counts(&Reply::parse(&buffer[..length])?)?.start();
    }
    Ok(counts)
}
