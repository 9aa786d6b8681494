//! What the seals of other sites prove about answers that no lease covers.
//!
//! Whatever answers without a lease keeps asking every address that it knows for [`Seals`], and
//! passes on what it has heard. Only the zone key's signature is believed.
//!
//! **Rule:** no pledge outweighs a seal with a later revision than the site can account for.
//!
//! | The seal is | The site refuses |
//! |---|---|
//! | a successor's, or that of a rescue's renewal | all |
//! | over [`MAX_BLOCKS`] above the site's version | all, until it has fetched a nearer version |
//! | less far ahead | the serial, and what has changed once it has fetched that version. A replica refuses all while it lacks the block too |
//! | of another history | nothing, unless more than f sites show such a seal as their own: then all |
//!
//! A hostile site may be the only one with a seal that is a little ahead, and may withhold its version.
//! It may also have kept seals of a history that a rollback has lost. Neither may darken an outage.
//! A seal that is far ahead cannot do that: one of any f + 1 honest sites has voted for its block, and
//! so has a version that is near enough.
//!
//! An update can be saved and never sealed. So a site also refuses all if more than f sites say that they
//! have withdrawn with a later revision than its own doubts reach. Forging that only causes refusals.

use super::{Doubts, Position, doubts::MAX_BLOCKS};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{Cluster, PausesProof, SealedPauses, Site, Version, rescue::SUCCESSORS_LEAD};
use septet_zone::{Claim, Revision, Seal};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

/// Serials wrap (RFC 1982), so between versions that are so many blocks apart the heights decide.
const WRAPPING_BLOCKS: u64 = 1 << 30;
/// A founding above a serial that the operators have named can leap by a little over half the range.
const MAX_LEAP: u32 = 3 << 30;

/// What one site shows another. None of it has been verified.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Seals {
    /// That of its newest version.
    pub own: Option<PausesProof>,
    /// The latest that it has heard of from its cluster's log, and from a renewal.
    pub heard: [Option<PausesProof>; 2],
    /// The latest of a successor. Its history does not matter, so it may come from a DNS answer.
    pub successor: Option<Seal>,
    /// It has withdrawn, and its estate or its own last blocks end with this revision.
    pub estate_revision: Option<Revision>,
}

/// What a site has shown of itself.
pub struct Shown {
    own: SealedPauses,
    estate_revision: Option<Revision>,
}

impl Shown {
    /// False proves that it is of another history than `own`.
    pub fn agrees_with(&self, own: &Version) -> bool {
        SealedPauses::of(own).agrees_with(&self.own)
    }
}

/// Why a site refuses all queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Superseded {
    #[error("a cluster that was founded after this one serves the zone")]
    BySuccessor,
    #[error("the survivors of a rescue have signed a later version of the zone")]
    ByRenewal,
    #[error("the survivors of a rescue hold updates that it lacks")]
    ByEstate,
    #[error("other sites have sealed a much later version of the zone")]
    FarBehind,
    #[error("the other sites hold another history of the zone")]
    ByAnotherHistory,
}

/// What [`KnownSeals`] prove at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Proven {
    /// The height and the revision of the log's highest seal, if the site cannot account for that.
    pub(super) ahead: Option<(u64, Revision)>,
    /// A replica has neither that version nor its block.
    pub(super) lacks_a_block: bool,
    /// More than f sites hold a later revision than the site has fetched, or can account for.
    pub(super) is_outrun: bool,
    /// A later revision that more than f sites have withdrawn with.
    estate_revision: Option<Revision>,
    superseded: Option<Superseded>,
}

impl Proven {
    /// For a replica, which refuses all that its `own` doubts list.
    pub fn allow_for(&mut self, own: &Doubts) {
        let lists = |theirs: Revision| own.changes.iter().any(|it| it.revision == theirs);
        self.estate_revision.take_if(|theirs| lists(*theirs));
        self.lacks_a_block = self.ahead.is_some_and(|(_, theirs)| !lists(theirs));
    }

    /// Why a site at `own` must refuse all queries, if it must.
    pub fn supersedes(&self, own: Position) -> Option<Superseded> {
        let is_far = |(height, revision)| {
            height > own.height + MAX_BLOCKS as u64 && revision != own.revision
        };
        self.superseded
            .or(self.ahead.is_some_and(is_far).then_some(Superseded::FarBehind))
            .or(self.estate_revision.map(|_| Superseded::ByEstate))
    }

    /// Whether a client may have seen a later revision than the site's.
    pub fn has_later_revision(&self) -> bool {
        self.ahead.is_some()
    }
}

/// A seal that has been verified, with the proof in which it is passed on.
struct Verified(SealedPauses, PausesProof);

/// The latest genuine seal of each kind, so that no kind can hide another.
#[derive(Default)]
pub struct KnownSeals {
    /// What this site says as its [`Seals::estate_revision`].
    pub estate_revision: Option<Revision>,
    of_log: Option<Verified>,
    renewal: Option<Verified>,
    successor: Option<Seal>,
    /// What each port last showed as its own, while it answers.
    shown: BTreeMap<SocketAddr, (Site, Shown)>,
    /// The same for the DNS ports of the sites whose transfer ports do not answer.
    served: BTreeMap<SocketAddr, (Site, Claim)>,
}

/// By how many serials `theirs` is later than `own`.
fn lead(theirs: &Claim, own: &Claim) -> u32 {
    match theirs.height.abs_diff(own.height) < WRAPPING_BLOCKS {
        true => theirs.serial.wrapping_sub(own.serial).cast_signed().max(0).cast_unsigned(),
        false if theirs.height > own.height => u32::MAX,
        false => 0,
    }
}

/// A version's height and revision.
type Place = (u64, Revision);

fn place(claim: &Claim) -> Place {
    (claim.height, claim.revision())
}

/// Whether the first has a later zone than the second.
fn is_later((height, theirs): Place, (own_height, own): Place) -> bool {
    match height.abs_diff(own_height) < WRAPPING_BLOCKS {
        true => theirs.is_after(own),
        false => height > own_height,
    }
}

/// Whether a founding lies between two seals. Half its lead is left for a site that is ahead of the estate.
///
/// A history that a rollback has lost can lead by as much, and its seals are public. But it is dated
/// earlier, and took a block for each serial. A successor that a wrong clock has dated earlier did not.
fn succeeds(Seal { claim: theirs, .. }: &Seal, Seal { claim: own, .. }: &Seal) -> bool {
    let (least, blocks) = (SUCCESSORS_LEAD / 2, theirs.height.saturating_sub(own.height));
    if theirs.time_ms <= own.time_ms {
        return u64::from(lead(theirs, own)) >= blocks.saturating_add(least.into());
    }
    let leap = theirs.serial.wrapping_sub(own.serial);
    lead(theirs, own) >= least || (blocks > 0 && (least..MAX_LEAP).contains(&leap))
}

/// Whether a genuine `seal` can say anything about `cluster`. A predecessor's serial may seem later,
/// and a successor serves nothing until it has signed the whole zone.
fn is_relevant(cluster: &Cluster, seal: &Seal) -> bool {
    let heritage = cluster.genesis.heritage.as_ref();
    seal.claim.whole && heritage.is_none_or(|it| seal.claim.height > it.height)
}

/// The latest revision that more than `faults` sites have reached, if that is later than `own`.
fn revision_of_more_than(
    faults: usize,
    places: impl Iterator<Item = (Site, Place)>,
    own: Place,
) -> Option<Revision> {
    let later = BTreeMap::from_iter(places.filter(|it| is_later(it.1, own)));
    let mut later = Vec::from_iter(later.into_values().map(|(_, revision)| revision));
    later.sort_unstable_by_key(|it| (it.serial.wrapping_sub(own.1.serial), it.pending));
    later.into_iter().nth_back(faults)
}

impl KnownSeals {
    /// Takes what a site with the version `own` has been shown. Gives the sender's own seal, if that
    /// is genuine.
    pub fn hear(&mut self, cluster: &Cluster, own: &Version, seals: Seals) -> Option<Shown> {
        let (key, history) = (own.key(), SealedPauses::of(own));
        let is_news = |seal: &Seal| {
            self.successor_of(own).is_none_or(|known| lead(&seal.claim, &known.claim) > 0)
                && succeeds(seal, own.seal())
                && is_relevant(cluster, seal)
                && seal.verify(&cluster.origin, &key)
        };
        if let Some(seal) = seals.successor.filter(is_news) {
            self.successor = Some(seal);
        }
        let mut take = |proof: PausesProof| {
            let theirs = proof.clone().verify(&cluster.origin, &key);
            let theirs = theirs.filter(|it| is_relevant(cluster, &it.seal))?;
            let is_renewal = proof.is_of_renewal(&cluster.genesis.settings)?;
            let slot = if is_renewal { &mut self.renewal } else { &mut self.of_log };
            slot.take_if(|known| !history.agrees_with(&known.0));
            let is_news = slot.as_ref().is_none_or(|Verified(known, _)| match is_renewal {
                true => is_later(place(&theirs.seal.claim), place(&known.seal.claim)),
                false => theirs.height() > known.height(),
            });
            if is_news && history.agrees_with(&theirs) {
                *slot = Some(Verified(theirs.clone(), proof));
            }
            Some(theirs)
        };
        seals.heard.into_iter().flatten().for_each(|proof| drop(take(proof)));
        seals.own.and_then(take).map(|own| Shown { own, estate_revision: seals.estate_revision })
    }

    /// Notes what `site` has just shown as its own at `port`, or that it has shown nothing.
    pub fn note_shown(&mut self, site: Site, port: SocketAddr, shown: Option<Shown>) {
        let Some(shown) = shown else { return drop(self.shown.remove(&port)) };
        self.shown.insert(port, (site, shown));
        self.served.retain(|dns_port, it| (it.0, dns_port.ip()) != (site, port.ip()));
    }

    /// The same for a DNS port, whose `seal` has not been verified.
    pub fn note_served(
        &mut self,
        cluster: &Cluster,
        own: &Version,
        (site, port): (Site, SocketAddr),
        seal: Option<&Seal>,
    ) {
        match seal.filter(|it| is_relevant(cluster, it) && it.verify(&cluster.origin, &own.key())) {
            Some(seal) => self.served.insert(port, (site, seal.claim)),
            None => self.served.remove(&port),
        };
    }

    /// What a site with the version `own` shows to a caller that has shown it `callers`.
    pub fn to_show(&self, own: &Version, callers: &Seal) -> Seals {
        let as_successor = Some(own.seal()).filter(|own| succeeds(own, callers));
        Seals {
            own: PausesProof::of(own).filter(|_| as_successor.is_none()),
            heard: [&self.of_log, &self.renewal].map(|it| it.as_ref().map(|it| it.1.clone())),
            successor: self.successor_of(own).or(as_successor).cloned(),
            estate_revision: self.estate_revision,
        }
    }

    /// Whether a later seal of the log of `own` names another roster.
    pub fn has_later_roster(&self, own: &Version) -> bool {
        self.of_log.as_ref().is_some_and(|Verified(theirs, _)| {
            theirs.height() > own.height()
                && theirs.seal.claim.roster != own.seal().claim.roster
                && theirs.agrees_with(&SealedPauses::of(own))
        })
    }

    /// The latest seal that the survivors of a rescue have made.
    pub fn renewal(&self) -> Option<&PausesProof> {
        self.renewal.as_ref().map(|it| &it.1)
    }

    /// The seal of a cluster that was founded after the version `own`.
    pub fn successor_of(&self, own: &Version) -> Option<&Seal> {
        self.successor.as_ref().filter(|seal| succeeds(seal, own.seal()))
    }

    /// For a site whose newest version of the log is `own`, and which refuses all that has changed up
    /// to the revision `covered`.
    ///
    /// Rule: histories are compared anew each time, since this one may have forked meanwhile.
    pub fn proven(&self, own: &Version, covered: Revision) -> Proven {
        let (history, covered) = (SealedPauses::of(own), (own.seal().claim.height, covered));
        let later = |known: &Option<Verified>| {
            let Verified(theirs, _) = known.as_ref().filter(|it| history.agrees_with(&it.0))?;
            Some(place(&theirs.seal.claim)).filter(|theirs| is_later(*theirs, covered))
        };
        let is_fork = |theirs: &SealedPauses| {
            !history.agrees_with(theirs) && !succeeds(own.seal(), &theirs.seal)
        };
        let forked = self.shown.values().filter(|it| is_fork(&it.1.own)).map(|it| it.0);
        let faults = (own.state().affairs.roster.sites.len() - 1) / 3;
        let superseded = match () {
            _ if self.successor_of(own).is_some() => Some(Superseded::BySuccessor),
            _ if later(&self.renewal).is_some() => Some(Superseded::ByRenewal),
            _ if BTreeSet::from_iter(forked).len() > faults => Some(Superseded::ByAnotherHistory),
            _ => None,
        };
        let held = self.shown.values().map(|(site, it)| (*site, it.own.seal.claim));
        let held = held.chain(self.served.values().copied()).map(|it| (it.0, place(&it.1)));
        let unfetched = held.filter(|it| is_later(it.1, place(&own.seal().claim)));
        let estates = self
            .shown
            .values()
            .filter_map(|(site, it)| Some((*site, (it.own.height(), it.estate_revision?))));
        Proven {
            ahead: later(&self.of_log),
            lacks_a_block: false,
            is_outrun: revision_of_more_than(faults, unfetched, covered).is_some(),
            estate_revision: revision_of_more_than(faults, estates, covered),
            superseded,
        }
    }
}

#[cfg(test)]
mod tests;
