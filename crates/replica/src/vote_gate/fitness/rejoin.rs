//! Lets a replica that has lost votes, and still has its keys, vote again if nothing else can help.
//!
//! Such a replica is normally replaced, but with more than f of them no quorum is left to do that.
//! So until it sees the log move, it follows the zone and asks all other sites where they stand.
//!
//! Rule: it rejoins only if *every* other site has either lost its votes too, or has given up one
//! and the same view and got no further, and 2f have done that. Every certificate needs one
//! of those, so the lost votes of this epoch were cast in the next term at the latest. From that view
//! to the end of that term it only votes to nullify: see [`Standstill`].
//!
//! Rule: it votes in a later epoch only if this one has ended in that view or after it. Otherwise
//! the next may have begun long ago, with newcomers whose sites' old replicas know nothing of it.
//!
//! Rule: it rejoins only in the epoch of its own head, and on the word of that epoch's roster. If the others
//! stand in the next, it first executes the blocks that ended this one, as a candidate does: without a vote.
//!
//! Rule: a site that has lost its keys says so by its candidate, whose ticket the log must still have use for.
//! It counts among the lost, and never rejoins. One that has kept its keys makes the quorum that admits it.
//!
//! No silent site is passed over, since f hostile sites and the lost votes could be most of a quorum
//! with it. So this is safe unless the hostile and the lost sites are a whole quorum, which takes all f
//! hostile ones, since no more than f + 1 may be lost. Such a quorum may have gone on alone, so it
//! never rejoins if one of its own marks says that it has, and ends if it is shown such a mark later.
//! `septet-model rejoin` checks this argument.

use super::{Marks, Unfit, exchange::ask_standings};
use crate::{secrets::Keyring, vote_gate::VoteGate};
use commonware_macros::select;
use commonware_runtime::Error;
use commonware_utils::sync::Mutex;
use ed25519_dalek::{Signature, Signer, VerifyingKey};
use septet_follower::{
    Head,
    runtime::{Runtime, Watched},
    store::Writer,
};
use septet_ledger::{DiskState, Notice, ProblemKind, Site, Statement, handover::LOST_VOTES};
use septet_protocol::{
    Identity, encode,
    rejoin::Standstill,
    wire::{Nonce, Reply, Round, SignedVoteStatus, VoteStatus},
};
use septet_zone::trie::Hash;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// A log that has grown by so many blocks has a quorum without this replica.
const MOVING_BLOCKS: u64 = 32;

/// This replica's own part.
#[derive(Default)]
pub struct Rejoining {
    pub(in crate::vote_gate) is_waiting: bool,
    /// Its disk may have gone back, and it has yet to hear its peers and to fetch what they show.
    pub may_lack_saved_updates: bool,
    /// Unless this is empty, all that it may lack are the versions of these blocks, whose seals it has seen.
    pub lacks_only: Vec<Hash>,
    /// Rule: a replica whose witness has shown lost votes gives no pledge until it holds a lease or has
    /// rejoined. An update is saved before it is sealed, and every peer may have missed it or lost it too.
    is_found_out: bool,
    /// It waits, and a peer says that it stands in a later epoch than this replica's head.
    pub trails_by_an_epoch: bool,
    /// A peer has shown a mark that it had forgotten, or a version that a quorum may have.
    pub(super) is_contradicted: bool,
    /// The latest view that it has voted to nullify.
    pub given_up: Option<Standstill>,
    /// The view in which it has rejoined, until that epoch has ended.
    rejoined: Option<Standstill>,
}

impl Rejoining {
    /// Whether it waits to rejoin, or has rejoined in an epoch that has yet to end.
    pub fn has_lost_votes(&self) -> bool {
        self.is_waiting || self.rejoined.is_some()
    }

    /// Whether it may lack saved updates besides those of the blocks that it `lists`.
    pub fn may_lack_more_than(&self, lists: impl Fn(&Hash) -> bool) -> bool {
        let lists_all = !self.lacks_only.is_empty() && self.lacks_only.iter().all(lists);
        self.is_found_out || (self.may_lack_saved_updates && !lists_all)
    }

    /// The disk has failed, and that has ended its check. Only what was found until then counts.
    pub fn end_check(&mut self) {
        self.may_lack_saved_updates &= self.is_waiting || self.is_contradicted;
    }

    /// Where it has rejoined, if that was in `epoch`. `anchor` is where the block was proposed that ended
    /// the epoch before, if that is known.
    pub fn view_in(
        &mut self,
        epoch: u64,
        anchor: Option<Round>,
    ) -> anyhow::Result<Option<Standstill>> {
        match self.rejoined.map(|it| it.round) {
            Some((rejoined_epoch, _)) if rejoined_epoch == epoch => return Ok(self.rejoined),
            Some(round) if anchor.is_none_or(|it| it.0 != round.0 || it < round) => {
                let finding =
                    format!("its disk has gone back, and epoch {epoch} may have begun before that");
                return Err(anyhow::anyhow!(finding).context(Unfit));
            }
            _ => self.rejoined = None,
        }
        Ok(None)
    }
}

fn message(gate: &VoteGate, nonce: Nonce, standing: VoteStatus) -> [u8; 32] {
    blake3::derive_key("septet 1 standing", &encode(&(gate.node.cluster.id, nonce, standing)))
}

/// This replica's, if it is in force and has one.
pub(crate) fn standing(
    gate: &VoteGate,
    keyring: &Keyring,
    nonce: Nonce,
) -> Option<SignedVoteStatus> {
    let Rejoining { is_waiting, given_up, .. } = *gate.rejoining.lock();
    let given_up = given_up.filter(|it| it.holds(gate.journaled_view.get())).map(|it| it.round);
    let standing = is_waiting.then_some(VoteStatus::HasLostVotes);
    let standing = standing.or(given_up.map(VoteStatus::HasGivenUp))?;
    let signature = keyring.identity().sign(&message(gate, nonce, standing));
    gate.chain.is_in_force().then_some(SignedVoteStatus(standing, signature.to_bytes()))
}

/// What a candidate's warden has told it.
#[derive(Default)]
pub struct Candidate {
    pub ticket: Option<Notice>,
    /// The site's incarnation in force has ended, since it has lost its votes or its keys.
    pub is_predecessor_unfit: bool,
}

/// The word of a candidate whose predecessor cannot speak for itself.
pub(crate) fn standing_of_predecessor(
    gate: &VoteGate,
    keyring: &Keyring,
    nonce: Nonce,
) -> Option<Reply> {
    let candidate = gate.candidate.lock();
    let speaks = candidate.is_predecessor_unfit && !gate.chain.is_in_force();
    let ticket = candidate.ticket.clone().filter(|_| speaks)?;
    let signature = keyring.identity().sign(&message(gate, nonce, VoteStatus::HasLostVotes));
    let signed = SignedVoteStatus(VoteStatus::HasLostVotes, signature.to_bytes());
    Some(Reply::StandingByTicket(signed, ticket.into()))
}

/// The standing, and the incarnation that it is about.
fn verify(
    (signed, ticket): (SignedVoteStatus, Option<&Notice>),
    gate: &VoteGate,
    site: Site,
    nonce: Nonce,
) -> Option<(Identity, VoteStatus)> {
    let affairs = gate.chain.head.get().affairs;
    let card = affairs.roster.card(site)?;
    let signer = match ticket {
        None => card.member.identity,
        Some(ticket @ Notice { statement: Statement::Ticket(candidacy), .. })
            if (ticket.site, signed.0) == (site, VoteStatus::HasLostVotes)
                && affairs.is_acceptable(&gate.node.cluster, ticket) =>
        {
            candidacy.member.identity
        }
        Some(_) => return None,
    };
    let key = VerifyingKey::from_bytes(&signer).ok()?;
    key.verify_strict(&message(gate, nonce, signed.0), &Signature::from(signed.1)).ok()?;
    Some((card.member.identity, signed.0))
}

pub(super) async fn has_lost_votes(ctx: &impl Runtime) -> anyhow::Result<bool> {
    match ctx.scan(LOST_VOTES).await {
        Err(Error::PartitionMissing(_)) => Ok(false),
        found => Ok(found.map(|_| true)?),
    }
}

/// Notes for its next run that it has lost votes, and gives the error with which this check ends.
pub(super) async fn convict(ctx: &impl Runtime, finding: anyhow::Error) -> anyhow::Error {
    if let Err(error) = Writer::create(ctx, LOST_VOTES, 0).await {
        tracing::warn!("{error:#}");
    }
    finding
}

/// Returns the view in which it may vote again. Fails if the others go on without it, and so can replace it.
pub(super) async fn wait(
    ctx: &impl Runtime,
    gate: &Arc<VoteGate>,
    marks: &Watched<Marks>,
) -> anyhow::Result<Standstill> {
    let text = "its disk has gone back, and it waits to hear whether the others need its vote";
    gate.node.problems.raise(ProblemKind::Unfit, text);
    *gate.rejoining.lock() =
        Rejoining { is_waiting: true, may_lack_saved_updates: true, ..Default::default() };
    gate.disk_is_sound.set(true);
    gate.chain.caught_up.until(|caught_up| *caught_up).await;

    let (mut nonce, standings) = (Nonce::default(), Mutex::new(BTreeMap::new()));
    rand_core::Rng::fill_bytes(&mut ctx.child("nonce"), &mut nonce);
    let hear = |site, signed, ticket: Option<&Notice>| {
        standings.lock().extend(verify((signed, ticket), gate, site, nonce).map(|it| (site, it)));
    };
    let at_start = gate.chain.sealed.height();
    let shown_by_peers = |marks: &mut Marks| marks.proven(gate).map(|it| it.0).max().unwrap_or(0);
    // To catch up with a peer that stands still is not to see the log move.
    let moving_above = |shown: u64| at_start.max(shown) + MOVING_BLOCKS;
    let stuck = async {
        loop {
            select! {
                _ = ctx.sleep(gate.node.timing.retry) => {},
                _ = gate.chain.sealed.after(moving_above(marks.with(shown_by_peers))) => {},
            }
            let (shown, heard) = marks.with(|it| (shown_by_peers(it), it.unsealed.len()));
            if gate.chain.sealed.height() > moving_above(shown) {
                let finding = "its disk has gone back, and the others can admit a new incarnation";
                return Err(anyhow::anyhow!(finding).context(Unfit));
            }
            let Head { progress, affairs, .. } = gate.chain.head.get();
            standings.lock().retain(|site, it| affairs.roster.site_of(&it.0) == Some(*site));
            let standings = Vec::from_iter(standings.lock().values().map(|it| it.1));
            let is_later =
                |it: &VoteStatus| matches!(it, VoteStatus::HasGivenUp(at) if at.0 > progress.epoch);
            gate.rejoining.lock().trails_by_an_epoch = standings.iter().any(is_later);
            let is_found_out = gate.witnessed.disk() == DiskState::Old;
            gate.rejoining.lock().is_found_out = is_found_out;
            if heard == gate.node.peers().count() && shown <= gate.chain.sealed.height() {
                gate.rejoining.lock().may_lack_saved_updates = false;
            }
            let heard = marks.with(|it| (it.highest_heard.epoch, it.highest_heard.view));
            if let Some(round) = stuck_in(gate, &standings).filter(|it| it.0 == progress.epoch)
                && let standstill = (Standstill { terms: affairs.terms(), round })
                && !gate.rejoining.lock().may_lack_saved_updates
                && standstill.explains(heard)
            {
                return Ok(standstill);
            }
        }
    };
    let standstill @ Standstill { round: (epoch, view), .. } = select! {
        standstill = stuck => standstill?,
        _ = ask_standings(ctx, gate, nonce, hear) => unreachable!("it has peers"),
    };
    tracing::warn!(epoch, view, "no quorum is left without lost votes, so it votes again");
    *gate.rejoining.lock() = Rejoining { rejoined: Some(standstill), ..Default::default() };
    gate.witnessed.excuse();
    gate.has_rejoined.set(true);
    let text = "it votes again though its disk has gone back, and may lack its next keys";
    gate.node.problems.raise(ProblemKind::Rejoined, text);
    gate.node.problems.clear(ProblemKind::Unfit);
    Ok(standstill)
}

/// Lets a sound replica's engine leap to the others' view, if too few voters are left to vouch for that.
#[derive(Default)]
pub struct Straggler {
    /// The round in which its engine has long stood while peers showed far later ones, until that is looked into.
    pub stuck_in: Watched<Option<Round>>,
    /// The same, once more than f sites have said that they have lost their votes.
    pub may_leap_from: Mutex<Option<Round>>,
}

/// Asks the peers for their standings whenever the engine is stuck. Never ends.
pub(super) async fn look_after_straggler(ctx: &impl Runtime, gate: &Arc<VoteGate>) {
    loop {
        let round = gate.straggler.stuck_in.wait(|round| *round).await;
        let (mut nonce, lost) = (Nonce::default(), Mutex::new(BTreeSet::new()));
        rand_core::Rng::fill_bytes(&mut ctx.child("nonce"), &mut nonce);
        let hear = |site, signed, ticket: Option<&Notice>| {
            if let Some((_, VoteStatus::HasLostVotes)) = verify((signed, ticket), gate, site, nonce)
                && lost.lock().insert(site)
                && lost.lock().len() > gate.node.cluster.faults()
            {
                *gate.straggler.may_leap_from.lock() = Some(round);
            }
        };
        select! {
            _ = ask_standings(ctx, gate, nonce, hear) => {},
            _ = ctx.sleep(2 * gate.node.timing.exchange) => {},
        }
        gate.straggler.stuck_in.set(None);
    }
}

/// The view in which it may rejoin, by the Rule above. A quorum that has given a view up goes on.
fn stuck_in(gate: &VoteGate, standings: &[VoteStatus]) -> Option<Round> {
    let given_up = standings.iter().filter_map(|standing| match standing {
        VoteStatus::HasLostVotes => None,
        VoteStatus::HasGivenUp(round) => Some(*round),
    });
    let (rounds, epoch) = (Vec::from_iter(given_up), gate.chain.head.with(|it| it.progress.epoch));
    let is_known = standings.len() == gate.node.peers().count()
        && (2 * gate.node.cluster.faults()..gate.node.cluster.quorum()).contains(&rounds.len())
        && rounds.iter().all(|round| *round == rounds[0] && round.0 == epoch);
    is_known.then(|| rounds[0])
}

#[cfg(test)]
mod tests {
    use super::{VoteStatus::*, *};

    #[test]
    fn it_rejoins_only_when_all_sites_are_heard_and_2f_stand_in_one_view() {
        let (gate, lost, at) =
            (crate::Replica::for_test(0).gate, HasLostVotes, |view| HasGivenUp((0, view)));
        let stuck = |standings: &[VoteStatus]| stuck_in(&gate, standings);
        assert_eq!(stuck(&[at(9), at(9), at(9), at(9), lost, lost]), Some((0, 9)));
        // Four lost sites and one liar may have been a quorum.
        assert_eq!(stuck(&[at(9), at(9), at(9), lost, lost, lost]), None);
        assert_eq!(stuck(&[at(9), at(9), lost, lost, lost, lost]), None);
        assert_eq!(stuck(&[at(9), at(9), at(9), at(9), lost]), None);
        assert_eq!(stuck(&[at(9), at(9), at(9), at(10), lost, lost]), None);
        assert_eq!(stuck(&[HasGivenUp((1, 9)); 6]), None);
        let later = HasGivenUp((1, 9));
        assert_eq!(stuck(&[later, later, later, later, lost, lost]), None);
    }

    #[test]
    fn it_does_not_rejoin_a_quorum_that_has_just_given_a_view_up() {
        let (gate, at) = (crate::Replica::for_test(0).gate, HasGivenUp((0, 9)));
        assert_eq!(stuck_in(&gate, &[at; 6]), None);
        assert_eq!(stuck_in(&gate, &[at, at, at, at, at, HasLostVotes]), None);
    }
}
