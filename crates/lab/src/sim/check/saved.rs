//! P2: a saved update survives any crash, and every answer includes it, marked or not.
//!
//! This asks for more, as the design does: one honest acknowledgment or answer is enough to bind
//! all honest replicas. The NSEC3 records in an answer for another name are bound by acknowledgments.

use crate::{
    dns::Reply,
    model::{denies, nsec3_hash},
    sim::{
        process::Incarnation,
        workload::{Count, ORIGIN, WRITERS, added_by},
    },
};
use anyhow::{Result, ensure};
use domain::base::iana::{Rcode, Rtype};
use septet_ledger::Site;
use std::{collections::BTreeMap, ops::RangeInclusive};

#[derive(Default)]
pub struct Saved {
    /// The most that a client has been told.
    counts: [Count; WRITERS],
    /// The most that an honest replica has acknowledged.
    pub acknowledged: [Count; WRITERS],
    /// The most that each site has shown in an unmarked answer.
    served: BTreeMap<Site, [Count; WRITERS]>,
}

impl Saved {
    pub fn counts(&self) -> [Count; WRITERS] {
        self.counts
    }

    pub fn has_served(&self, site: Site, goals: [Count; WRITERS]) -> bool {
        self.served
            .get(&site)
            .is_some_and(|most| most.iter().zip(goals).all(|(k, goal)| *k >= goal))
    }

    /// True if no client knew of it yet.
    pub fn acknowledged(&mut self, writer: usize, count: Count, rcode: Rcode) -> Result<bool> {
        // Its prerequisite fails if the one before is lost, or if it is executed twice.
        ensure!(rcode == Rcode::NOERROR, "update {count} of writer {writer} gets {rcode}");
        let is_news = count > self.counts[writer];
        self.counts[writer] = self.counts[writer].max(count);
        self.acknowledged[writer] = self.acknowledged[writer].max(count);
        Ok(is_news)
    }

    /// An unmarked answer has shown so many updates.
    pub fn answered(&mut self, site: Site, writer: usize, shown: Count) {
        for most in [&mut self.counts, self.served.entry(site).or_default()] {
            most[writer] = most[writer].max(shown);
        }
    }
}

/// `due` were known when the query was sent.
pub fn includes(included: &RangeInclusive<Count>, writer: usize, due: Count) -> Result<()> {
    ensure!(*included.end() >= due, "an answer lacks update {due} of writer {writer}");
    Ok(())
}

/// No NSEC3 record in an answer covers a name that was `acknowledged` when it was asked for.
pub fn denies_none(reply: &Reply, acknowledged: [Count; WRITERS]) -> Result<()> {
    if reply.records(Rtype::NSEC3).next().is_none() {
        return Ok(());
    }
    for (writer, most) in acknowledged.into_iter().enumerate() {
        for name in (1..=most).map(|count| added_by(writer, count)) {
            let is_denied = denies(reply, ORIGIN, nsec3_hash(&name));
            ensure!(!is_denied, "an NSEC3 record in an answer denies {name}");
        }
    }
    Ok(())
}

/// A sealed version that a replica has published is on its own disk. [`super::durable`] covers the
/// time between an acknowledgment and the seal.
pub fn loaded(incarnation: &Incarnation, height: u64) -> Result<()> {
    let exposed = incarnation.exposed_height.get();
    ensure!(
        height >= exposed || incarnation.is_tampered.get(),
        "it published height {exposed}, and starts again from {height}"
    );
    Ok(())
}
