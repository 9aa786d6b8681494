//! What the seals of other sites prove about answers that no lease covers.
//!
//! Whatever answers without a lease keeps asking every address that it knows for [`Seals`], and
//! passes on what it has heard. Only the zone key's signature is believed, and no date is read.
//!
//! **Rule:** no pledge outweighs a seal with a later serial than the site can account for.
//!
//! | The seal is | The site refuses |
//! |---|---|
//! | a successor's, or that of a rescue's renewal | all |
//! | over [`MAX_BLOCKS`] above the site's version | all, until it has fetched a nearer version |
//! | less far ahead | the serial, and what has changed once it has fetched that version |
//! | of another history | nothing, unless more than f sites show such a seal as their own: then all |
//!
//! A hostile site may be the only one with a seal that is a little ahead, and may withhold its version.
//! It may also have kept seals of a history that a rollback has lost. Neither may darken an outage.
//! A seal that is far ahead cannot do that: one of any f + 1 honest sites has voted for its block, and
//! so has a version that is near enough.

use super::{Position, doubts::MAX_BLOCKS};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{Cluster, PausesProof, SealedPauses, Site, Version, rescue::SUCCESSORS_LEAD};
use septet_zone::{Claim, Seal};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

/// Serials wrap (RFC 1982), so between versions that are so many blocks apart the heights decide.
const WRAPPING_BLOCKS: u64 = 1 << 30;

/// What one site shows another. None of it has been verified.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Seals {
    /// That of its newest version.
    pub own: Option<PausesProof>,
    /// The latest that it has heard of from its cluster's log, and from a renewal.
    pub heard: [Option<PausesProof>; 2],
    /// The latest of a successor. Its history does not matter, so it may come from a DNS answer.
    pub successor: Option<Seal>,
}

/// Why a site refuses all queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Superseded {
    #[error("a cluster that was founded after this one serves the zone")]
    BySuccessor,
    #[error("the survivors of a rescue have signed a later version of the zone")]
    ByRenewal,
    #[error("other sites have sealed a much later version of the zone")]
    FarBehind,
    #[error("the other sites hold another history of the zone")]
    ByAnotherHistory,
}

/// What [`KnownSeals`] prove at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Proven {
    /// The height and the serial of the log's highest seal, if the site cannot account for that serial.
    pub(super) ahead: Option<(u64, u32)>,
    superseded: Option<Superseded>,
}

impl Proven {
    /// Why a site at `own` must refuse all queries, if it must.
    pub fn supersedes(&self, own: Position) -> Option<Superseded> {
        let is_far =
            |(height, serial)| height > own.height + MAX_BLOCKS as u64 && serial != own.serial;
        self.superseded.or(self.ahead.is_some_and(is_far).then_some(Superseded::FarBehind))
    }

    /// Whether a client may have seen a later serial than the site's.
    pub fn has_later_serial(&self) -> bool {
        self.ahead.is_some()
    }
}

/// A seal that has been verified, with the proof in which it is passed on.
struct Verified(SealedPauses, PausesProof);

/// The latest genuine seal of each kind, so that no kind can hide another.
#[derive(Default)]
pub struct KnownSeals {
    of_log: Option<Verified>,
    renewal: Option<Verified>,
    successor: Option<Seal>,
    /// What each port last showed as its own, while it answers.
    shown: BTreeMap<SocketAddr, (Site, SealedPauses)>,
}

/// By how many serials `theirs` is later than `own`.
fn lead(theirs: &Claim, own: &Claim) -> u32 {
    match theirs.height.abs_diff(own.height) < WRAPPING_BLOCKS {
        true => theirs.serial.wrapping_sub(own.serial).cast_signed().max(0).cast_unsigned(),
        false if theirs.height > own.height => u32::MAX,
        false => 0,
    }
}

/// The other half of the lead is for a site that is ahead of the estate.
fn succeeds(theirs: &Seal, own: &Seal) -> bool {
    lead(&theirs.claim, &own.claim) >= SUCCESSORS_LEAD / 2
}

impl KnownSeals {
    /// Takes what a site with the version `own` has been shown. Gives the sender's own seal, if that
    /// is genuine.
    pub fn hear(&mut self, cluster: &Cluster, own: &Version, seals: Seals) -> Option<SealedPauses> {
        let (key, history) = (own.key(), SealedPauses::of(own));
        let is_news = |seal: &Seal| {
            self.successor.as_ref().is_none_or(|known| lead(&seal.claim, &known.claim) > 0)
                && succeeds(seal, own.seal())
                && seal.claim.whole
                && seal.verify(&cluster.origin, &key)
        };
        if let Some(seal) = seals.successor.filter(is_news) {
            self.successor = Some(seal);
        }
        let mut take = |proof: PausesProof| {
            let theirs = proof.clone().verify(&cluster.origin, &key)?;
            let is_renewal = proof.is_of_renewal(&cluster.genesis.settings)?;
            let place = if is_renewal { &mut self.renewal } else { &mut self.of_log };
            place.take_if(|known| !history.agrees_with(&known.0));
            let is_news = place.as_ref().is_none_or(|Verified(known, _)| match is_renewal {
                true => lead(&theirs.seal.claim, &known.seal.claim) > 0,
                false => theirs.height() > known.height(),
            });
            // The books of a successor agree with these, also while it signs the zone and serves nothing.
            if is_news && theirs.seal.claim.whole && history.agrees_with(&theirs) {
                *place = Some(Verified(theirs.clone(), proof));
            }
            Some(theirs)
        };
        seals.heard.into_iter().flatten().for_each(|proof| drop(take(proof)));
        seals.own.and_then(take)
    }

    /// Notes what `site` has just shown as its own at `port`, or that it has shown nothing.
    pub fn note_shown(&mut self, site: Site, port: SocketAddr, seal: Option<SealedPauses>) {
        match seal {
            Some(seal) => self.shown.insert(port, (site, seal)),
            None => self.shown.remove(&port),
        };
    }

    /// What a site with the version `own` shows to a caller that has shown it `callers`.
    pub fn to_show(&self, own: &Version, callers: &Seal) -> Seals {
        let as_successor = Some(own.seal()).filter(|own| succeeds(own, callers));
        Seals {
            own: PausesProof::of(own).filter(|_| as_successor.is_none()),
            heard: [&self.of_log, &self.renewal].map(|it| it.as_ref().map(|it| it.1.clone())),
            successor: self.successor_of(own).or(as_successor).cloned(),
        }
    }

    fn successor_of(&self, own: &Version) -> Option<&Seal> {
        self.successor.as_ref().filter(|seal| succeeds(seal, own.seal()))
    }

    /// For a site whose newest version of the log is `own`, and which refuses all that has changed up
    /// to the serial `covered`.
    ///
    /// Rule: histories are compared anew each time, since this one may have forked meanwhile.
    pub fn proven(&self, own: &Version, covered: u32) -> Proven {
        let (history, covered) =
            (SealedPauses::of(own), Claim { serial: covered, ..own.seal().claim });
        let later = |known: &Option<Verified>| {
            let Verified(theirs, _) = known.as_ref().filter(|it| history.agrees_with(&it.0))?;
            Some(theirs.seal.claim).filter(|claim| lead(claim, &covered) > 0)
        };
        let is_fork = |theirs: &SealedPauses| {
            !history.agrees_with(theirs) && !succeeds(own.seal(), &theirs.seal)
        };
        let forked = self.shown.values().filter(|it| is_fork(&it.1)).map(|it| it.0);
        let faults = (own.state().affairs.roster.sites.len() - 1) / 3;
        let superseded = match () {
            _ if self.successor_of(own).is_some() => Some(Superseded::BySuccessor),
            _ if later(&self.renewal).is_some() => Some(Superseded::ByRenewal),
            _ if BTreeSet::from_iter(forked).len() > faults => Some(Superseded::ByAnotherHistory),
            _ => None,
        };
        Proven { ahead: later(&self.of_log).map(|it| (it.height, it.serial)), superseded }
    }
}

#[cfg(test)]
mod tests;
