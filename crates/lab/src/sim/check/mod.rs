//! One checker for each promise of DESIGN.md, section 1. This module shows them what happens.

mod ballots;
mod deletion;
mod durable;
mod genuine;
mod live;
mod rising;
mod saved;
mod secret;

pub use deletion::is_watched;

use super::{
    planted::Bug,
    process::Process,
    tap::Sight,
    workload::{Count, Question, WRITERS},
    world::World,
};
use crate::dns::Reply;
use anyhow::{Result, anyhow};
use domain::base::iana::Rcode;
use septet_ledger::{Cluster, Site};
use std::{fmt, sync::Arc, time::Duration};

/// What a run can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// P1, no forgery.
    Genuine,
    /// P2, saved.
    Saved,
    /// P3, no going back.
    Rising,
    /// P4, secret key.
    Secret,
    /// P5, live. A replica that stops or panics without cause breaks this one.
    Live,
}

impl Promise {
    /// Puts a checker's complaint down to this promise.
    pub(super) fn at<T>(self, site: Site, checked: Result<T>) -> Result<T, Violation> {
        checked.map_err(|error| Violation {
            promise: self,
            problem: format!("site {site}: {error:#}"),
        })
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub problem: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "P{} is broken: {}", self.promise as u8 + 1, self.problem)
    }
}

/// Differs between two runs that differ in any byte or instant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    pub(super) fn join(&mut self, other: Self) {
        self.add(Duration::ZERO, &other.0);
    }

    pub(super) fn add(&mut self, now: Duration, bytes: &[u8]) {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.0).update(&now.as_nanos().to_le_bytes()).update(bytes);
        hasher.finalize_xof().fill(&mut self.0);
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// What honest replicas had told some client when a query was sent.
#[derive(Clone, Copy)]
pub struct Known {
    counts: [Count; WRITERS],
    acknowledged: [Count; WRITERS],
    serials: rising::Due,
}

pub struct Checkers {
    genuine: genuine::Genuine,
    pub saved: saved::Saved,
    pub durable: durable::Durable,
    ballots: ballots::Ballots,
    pub deletions: deletion::Deletions,
    rising: rising::Rising,
    pub secret: secret::Secret,
    pub live: live::Live,
}

impl Checkers {
    /// `leaves` are those of the imported zone.
    pub fn new(cluster: Arc<Cluster>, leaves: usize) -> Self {
        let (saved, durable, deletions, rising, secret) = Default::default();
        let live = live::Live::new(&cluster);
        Self {
            genuine: genuine::Genuine::new(cluster, leaves),
            saved,
            durable,
            ballots: Default::default(),
            deletions,
            rising,
            secret,
            live,
        }
    }

    /// Whether some replica has served the zone.
    pub fn is_founded(&self) -> bool {
        self.genuine.has_seen_a_version()
    }

    pub fn known(&self, site: Site) -> Known {
        let (counts, acknowledged) = (self.saved.counts(), self.saved.acknowledged);
        Known { counts, acknowledged, serials: self.rising.due(site) }
    }

    /// Judges a reply.
    pub fn answered(
        &mut self,
        site: Site,
        process: &Process,
        (question, known): (Question, Known),
        reply: &[u8],
        world: &World,
    ) -> Result<(), Violation> {
        // The version may be newer than the last look.
        self.look_into(site, process, world)?;
        if !process.is_honest() {
            return self.hostile_answer(site, question, reply, world);
        }
        let reply = Promise::Genuine.at(site, Reply::parse(reply))?;
        let is_served = reply.rcode != Rcode::SERVFAIL;
        if !is_served && world.stop.stale_since_s.get().is_some() {
            return Ok(());
        }
        Promise::Live.at(site, self.live.answered(site, process, is_served, world.time.now()))?;
        if !is_served {
            tracing::trace!("SERVFAIL");
            return Promise::Genuine.at(site, genuine::refused(process, world));
        }
        self.served(site, (question, known), &reply, world)
    }

    /// Judges a reply that a hostile site has had a hand in.
    pub fn hostile_answer(
        &mut self,
        site: Site,
        question: Question,
        reply: &[u8],
        world: &World,
    ) -> Result<(), Violation> {
        Promise::Genuine.at(site, self.genuine.hostile_answer(question, reply, world))
    }

    /// Judges an honest reply that is no refusal.
    pub fn served(
        &mut self,
        site: Site,
        (question, known): (Question, Known),
        reply: &Reply,
        world: &World,
    ) -> Result<(), Violation> {
        let counts = Promise::Genuine.at(site, self.genuine.answer(question, reply, world))?;
        // No stock resolver reads the mark, so it excuses nothing.
        Promise::Saved.at(site, saved::denies_none(reply, known.acknowledged))?;
        if let Some(writer) = question.writer() {
            Promise::Saved.at(site, saved::includes(&counts, writer, known.counts[writer]))?;
            if !reply.marked {
                self.saved.answered(site, writer, *counts.start());
            }
        }
        match reply.marked {
            true => tracing::debug!("an answer is marked"),
            false => tracing::debug!("an answer is unmarked"),
        }
        let Some(serial) = reply.serial() else { return Ok(()) };
        let is_excepted = reply.is_marked_denial() && self.rising.are_many_absent(site, world);
        Promise::Rising.at(site, self.rising.answered(site, serial, is_excepted, known.serials))
    }

    /// Judges what a process has done since the last look.
    pub fn look_into(
        &mut self,
        site: Site,
        process: &Process,
        world: &World,
    ) -> Result<(), Violation> {
        let incarnation = &process.incarnation;
        for sight in process.tap.take_sights() {
            match sight {
                Sight::Loaded(height) => {
                    Promise::Saved.at(site, saved::loaded(incarnation, height))?
                }
                Sight::Signs(batch, period, digest) => {
                    Promise::Genuine.at(site, self.genuine.signs(batch, period, digest))?;
                }
                Sight::VotesUnflushed if incarnation.is_damaged() => {}
                Sight::VotesUnflushed => Promise::Saved
                    .at(site, Err(anyhow!("it sends a vote that is not on its disk")))?,
                Sight::Skips(_) if !process.is_honest() => {}
                Sight::Skips(leader) => world.meter.borrow_mut().skipped(leader),
                Sight::Tells(_) if !process.is_honest() => {}
                Sight::Tells(ballot) => Promise::Saved.at(site, self.ballots.note(ballot))?,
                Sight::Commits(batch, block) => {
                    Promise::Genuine.at(site, self.genuine.commits(batch))?;
                    block.inspect(|block| self.durable.finalized(block));
                }
                Sight::ServesUnsealed(version) => {
                    Promise::Genuine.at(site, self.genuine.serves_unsealed(&version, world))?;
                }
                Sight::Serves(version, is_exposed) => {
                    Promise::Genuine.at(site, self.genuine.serves(&version, world))?;
                    if is_exposed {
                        incarnation.exposed_height.set(version.height());
                    }
                }
            }
        }
        Ok(())
    }

    /// Judges how things stand.
    pub fn look_over(&mut self, world: &World) -> Result<(), Violation> {
        // With this bug one liar more stands for a miscount, and has stolen nothing.
        for site in world.sites().filter(|_| world.setup.bug != Some(Bug::SmallQuorum)) {
            Promise::Secret.at(site, self.secret.look_at(site, world))?;
        }
        for site in world.sites() {
            let is_healthy = live::is_correct(site, world);
            self.rising.look_at(site, world);
            let warden = world.warden(site);
            Promise::Saved.at(site, self.deletions.look_at(&warden, world))?;
            Promise::Secret.at(site, self.deletions.expect_erasure(&warden, is_healthy))?;
        }
        let problem = |error| Violation { promise: Promise::Live, problem: format!("{error:#}") };
        self.live.look_over(world).map_err(problem)
    }
}
