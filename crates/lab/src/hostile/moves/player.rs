//! Makes the moves that are within one replica's power. The simulator makes those of the warden, the
//! links and the registrar.

use super::{
    Kind, Lap, Move, Party, Phase, Verb,
    queue::{Queue, is_one_in},
};
use crate::hostile::{
    Behaviour, StolenKey,
    forge_updates::forgeries,
    letter::{Letter, Vote, encode},
    lock,
    scene::Scene,
};
use bytes::Bytes;
use commonware_consensus::{
    Viewable,
    simplex::types::{Finalize, Notarize, Nullify, Proposal},
    types::{Round, View},
};
use commonware_cryptography::sha256::Digest;
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use septet_ledger::{Affairs, Block, Site, update};
use septet_protocol::{
    Peer,
    leases::{Ceiling, ConditionalRelease, EarlyReport, Heights, Message},
    wire::{BlockMessage, Gossip, Lane, SigningMessage},
};
use septet_zone::{Name, Validity};
use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

/// With its signature an update of so much padding is just within the limit.
pub const MAX_PADDING_BYTES: u16 = 16_000;

pub struct Player {
    moves: Arc<[Move]>,
    /// The start of the attack, in Unix time.
    began: Duration,
    /// The latest that its replica has entered, as far as the certificates that it sends tell.
    round: Mutex<Round>,
    /// The epoch of its first move.
    first_epoch: OnceLock<u64>,
    queue: Mutex<Queue>,
}

/// What a move's conditions are held against.
struct Occasion<'a> {
    scene: &'a Scene,
    affairs: Affairs,
    phase: Phase,
    view: u64,
}

impl Occasion<'_> {
    fn leader(&self, terms_later: i64) -> Site {
        let views_later = terms_later * self.affairs.terms().length as i64;
        self.affairs.schedule.leader(self.view.saturating_add_signed(views_later))
    }

    fn names(&self, parties: &BTreeSet<Party>, site: Site) -> bool {
        let (is_hostile, me) = (|site| self.scene.is_hostile(site), self.scene.me().site);
        let leads_honestly = site == self.leader(0) && !is_hostile(site);
        let has_chair = self.affairs.terms().has_chair(self.view);
        let is = |party: &Party| match party {
            Party::First => is_hostile(site) && !(1..site).any(is_hostile),
            Party::Second => is_hostile(site) && (1..site).any(is_hostile),
            Party::Own => site == me,
            Party::Ally => is_hostile(site) && site != me,
            Party::Honest => !is_hostile(site),
            Party::Leader => site == self.leader(0),
            Party::Chair => site == self.leader(0) && has_chair,
            Party::Deputy => site == self.leader(0) && !has_chair,
            Party::Next => site == self.leader(1),
            Party::AfterGang => leads_honestly && is_hostile(self.leader(-1)),
            Party::BeforeGang => leads_honestly && is_hostile(self.leader(1)),
            numbered => *numbered as Site == site,
        };
        parties.is_empty() || parties.iter().any(is)
    }

    fn reaches(&self, step: &Move, peer: Peer) -> bool {
        match self.affairs.roster.card(peer.site) {
            Some(card) if card.member.identity == peer.identity => self.names(&step.to, peer.site),
            _ => step.to.is_empty() || step.to.contains(&Party::Candidate),
        }
    }

    /// What becomes of a message under [`Verb::Dangle`]: its delay, or nothing if it is dropped.
    fn dangle(&self, step: &Move, kind: Kind, to: Peer) -> Option<Duration> {
        let is_named = |peer: &Peer| !step.to.is_empty() && self.reaches(step, *peer);
        let mut shown = self.scene.victims();
        shown.sort_by_key(|peer| !is_named(peer));
        shown.truncate(self.scene.honest_needed());
        match kind {
            Kind::Proposal | Kind::Block => {
                shown.iter().any(|it| it.site == to.site).then_some(Duration::ZERO)
            }
            Kind::Notarize => (step.amount > 0 && self.reaches(step, to)).then(|| step.length()),
            _ => (!is_of_ordering(kind)).then_some(Duration::ZERO),
        }
    }
}

/// Whether it helps others to end a view. A proposal only begins one.
fn is_of_ordering(kind: Kind) -> bool {
    (Kind::Notarize..=Kind::Repair).contains(&kind)
}

impl Player {
    pub fn new(moves: Arc<[Move]>, began: Duration) -> Self {
        let (round, first_epoch, queue) = Default::default();
        Self { moves, began, round, first_epoch, queue }
    }

    fn occasion<'a>(&self, scene: &'a Scene, view: Option<u64>) -> Occasion<'a> {
        let view = view.unwrap_or_else(|| lock(&self.round).view().get());
        let (progress, affairs) = scene.head();
        let phase = match *self.first_epoch.get_or_init(|| progress.epoch) {
            _ if affairs.open.is_some() => Phase::Resharing,
            first if first < progress.epoch => Phase::After,
            _ => Phase::Before,
        };
        Occasion { scene, affairs, phase, view }
    }

    /// Whether all conditions hold that do not concern a message.
    fn applies(&self, step: &Move, at: &Occasion) -> bool {
        let laps = at.view.saturating_sub(1) / at.affairs.roster.sites.len() as u64;
        let lap = if laps.is_multiple_of(2) { Lap::Even } else { Lap::Odd };
        step.is_due(at.scene.unix_time().saturating_sub(self.began))
            && at.names(&step.by, at.scene.me().site)
            && at.names(&step.leader, at.leader(0))
            && (step.lap.is_empty() || step.lap.contains(&lap))
            && (step.phase.is_empty() || step.phase.contains(&at.phase))
    }

    /// Makes a move that keeps updates waiting.
    fn hold_back(&self, block: &mut Block, step: &Move, scene: &Scene) {
        let (mut queue, now) = (lock(&self.queue), scene.unix_time());
        queue.note(&block.updates, &scene.cluster().origin, now);
        let is_young = |update: &Bytes| queue.came_after(update, now.saturating_sub(step.length()));
        block.updates.retain(|update| match step.verb {
            Verb::Omit => !is_one_in(step.amount, update),
            Verb::Shun => !(queue.is_of_busiest(update) && (step.amount == 0 || is_young(update))),
            _ => !is_young(update),
        });
    }

    async fn gossip(&self, scene: &Scene, step: &Move) {
        for count in 0u64.. {
            let (at, mut hello) = (self.occasion(scene, None), [scene.me().site; 16]);
            hello[..8].copy_from_slice(&count.to_be_bytes());
            let said = if step.verb == Verb::Hello {
                Some(Gossip::Hello(hello))
            } else {
                scene.complaint()
            };
            for victim in scene.victims() {
                if let Some(said) = &said
                    && self.applies(step, &at)
                    && at.reaches(step, victim)
                {
                    scene.send(Lane::Gossip, victim, encode(said));
                }
            }
            scene.sleep(step.length().max(Duration::from_millis(10))).await;
        }
    }
}

impl Behaviour for Player {
    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        if let Some(entered) = begun_by(scene, &letter) {
            let mut round = lock(&self.round);
            *round = entered.max(*round);
        }
        if scene.is_hostile(letter.to.site) {
            return vec![letter];
        }
        let (kind, view) = classify(&letter);
        let at = self.occasion(scene, view);
        let is_proposal = kind == Kind::Notarize && at.leader(0) == scene.me().site;
        let (kind, to) = (if is_proposal { Kind::Proposal } else { kind }, letter.to);
        let (mut letter, mut is_dropped, mut added) = (letter, false, Vec::new());
        let concern = |step: &&Move| step.kind.is_empty() || step.kind.contains(&kind);
        for step in self.moves.iter().filter(concern) {
            if !self.applies(step, &at) {
                continue;
            }
            match step.verb {
                Verb::Dangle if scene.is_hostile(at.leader(0)) => match at.dangle(step, kind, to) {
                    Some(delay) => letter.delay += delay,
                    None => is_dropped = true,
                },
                _ if !at.reaches(step, to) => {}
                Verb::Abstain => {
                    is_dropped |=
                        is_of_ordering(kind) || [Kind::Nonces, Kind::Shares].contains(&kind)
                }
                Verb::Drop => is_dropped = true,
                Verb::Delay => letter.delay += step.length(),
                Verb::Nullify | Verb::Finalize => added.extend(extra_vote(scene, step, &letter)),
                verb => letter = rewrite(scene, verb, &letter).unwrap_or(letter),
            }
        }
        (!is_dropped).then_some(letter).into_iter().chain(added).collect()
    }

    fn propose(&self, scene: &Scene, block: &mut Block) {
        let at = self.occasion(scene, Some(block.view));
        for step in self.moves.iter().filter(|step| self.applies(step, &at)) {
            match step.verb {
                Verb::Omit | Verb::Shun | Verb::Drag => self.hold_back(block, step, scene),
                _ => change(block, step, &at),
            }
        }
        // Voters would not look at a larger one.
        let bytes = borsh::object_length(&*block).unwrap_or_default();
        let excess = bytes.saturating_sub(Block::MAX_OTHER_BYTES).div_ceil(16);
        block.hellos.truncate(block.hellos.len().saturating_sub(excess));
    }

    fn run<'a>(&'a self, scene: &'a Scene) -> BoxFuture<'a, ()> {
        let steps = self.moves.iter().filter(|it| matches!(it.verb, Verb::Hello | Verb::Complain));
        join_all(steps.map(|step| self.gossip(scene, step))).map(drop).boxed()
    }
}

/// A message's kind, and its view if it names one.
fn classify(letter: &Letter) -> (Kind, Option<u64>) {
    if let Some(vote) = letter.vote() {
        let kind = match vote {
            Vote::Notarize(_) => Kind::Notarize,
            Vote::Nullify(_) => Kind::Nullify,
            Vote::Finalize(_) => Kind::Finalize,
        };
        return (kind, Some(vote.view().get()));
    }
    if let Some((tag, round)) = letter.certificate() {
        let kinds = [Kind::Notarization, Kind::Nullification, Kind::Finalization];
        return (kinds[usize::from(tag)], Some(round.view().get()));
    }
    if let Some(block) = letter.blocks().first() {
        return (Kind::Block, Some(block.view));
    }
    let kind = match (letter.lane, letter.read(Lane::Gossip)) {
        (_, Some(Gossip::Updates(_) | Gossip::Overdue(_))) => Kind::Updates,
        (_, Some(Gossip::Notice(_) | Gossip::Uptime(_))) => Kind::Notice,
        (Lane::Gossip, _) => Kind::Hello,
        (Lane::Blocks, _) => Kind::Want,
        (Lane::Leases, _) => Kind::Lease,
        (Lane::Signing, _) => match letter.read::<SigningMessage>(Lane::Signing) {
            Some(message) if message.packet.round() == 1 => Kind::Nonces,
            _ => Kind::Shares,
        },
        _ => Kind::Repair,
    };
    (kind, None)
}

/// The view that a certificate begins. A nullification ends the whole term.
fn begun_by(scene: &Scene, letter: &Letter) -> Option<Round> {
    let (tag, round) = letter.certificate()?;
    let (view, terms) = (round.view().get(), scene.head().1.terms());
    let next = if tag == 1 { terms.next_start(view) } else { view.saturating_add(1) };
    Some(Round::new(round.epoch(), View::new(next)))
}

fn extra_vote(scene: &Scene, step: &Move, letter: &Letter) -> Option<Letter> {
    let (round, proposal) = match letter.vote() {
        Some(Vote::Notarize(vote)) => (vote.proposal.round, Some(vote.proposal)),
        _ => (begun_by(scene, letter)?, None),
    };
    let vote = match step.verb {
        Verb::Finalize => Vote::Finalize(Finalize::sign(&scene.voter()?, proposal?)?),
        _ => Vote::Nullify(Nullify::sign::<Digest>(&scene.voter()?, round)?),
    };
    Some(Letter { delay: step.length(), ..letter.voting(&vote) })
}

/// Gives nothing if `verb` does not concern such a message.
fn rewrite(scene: &Scene, verb: Verb, letter: &Letter) -> Option<Letter> {
    let lease = || letter.read::<Message>(Lane::Leases);
    let rival_proposal = |proposal: Proposal<Digest>| {
        let block = rival(scene, verb, &*scene.block(&proposal.payload.0)?)?;
        let parent = scene.block(&block.parent).filter(|parent| parent.epoch == block.epoch);
        let parent = View::new(parent.map_or(0, |parent| parent.view));
        Some(Proposal { payload: Digest(block.digest()), parent, ..proposal })
    };
    Some(match verb {
        Verb::HideFence => {
            let (fenced, early) = Default::default();
            letter.saying(&Message { fenced, early, ..lease()? })
        }
        Verb::HideRelease => {
            letter.saying(&Message { released: Heights::both(0), conditional: None, ..lease()? })
        }
        Verb::HideEarly => {
            let (early, round, lease) = (Default::default(), Default::default(), lease()?);
            let conditional = lease.conditional.map(|it| ConditionalRelease { round, ..it });
            letter.saying(&Message { early, conditional, ..lease })
        }
        Verb::FakeEarly => {
            let (lease, round) = (lease()?, Ceiling::MAX.round);
            let (epoch, view) = lease.early.round;
            let early =
                EarlyReport { round, accepted: Some(((epoch, view.saturating_add(1)), [0; 32])) };
            let release = ConditionalRelease { height: lease.released, round, holders: Vec::new() };
            letter.saying(&Message { early, conditional: Some(release), ..lease })
        }
        Verb::HideGrant => letter.saying(&Message { grant: None, ..lease()? }),
        Verb::Equivocate | Verb::Orphan => match letter.vote() {
            Some(Vote::Notarize(vote)) => {
                let proposal = rival_proposal(vote.proposal)?;
                letter.voting(&Vote::Notarize(Notarize::sign(&scene.voter()?, proposal)?))
            }
            Some(Vote::Finalize(vote)) => {
                let proposal = rival_proposal(vote.proposal)?;
                letter.voting(&Vote::Finalize(Finalize::sign(&scene.voter()?, proposal)?))
            }
            _ => {
                let block = rival(scene, verb, letter.blocks().first()?)?;
                letter.saying(&BlockMessage::Block(block.into()))
            }
        },
        _ => return None,
    })
}

/// It follows from the hostile leader's block, so accomplices agree on it without a word.
fn rival(scene: &Scene, verb: Verb, block: &Block) -> Option<Block> {
    let time_ms = block.time_ms.wrapping_add(1);
    let rival = Block { time_ms, updates: Vec::new(), ..block.clone() };
    match verb {
        _ if !scene.is_hostile(block.leader) => None,
        Verb::Orphan => scene.block(&block.parent).map(|skipped| Block {
            parent: skipped.parent,
            height: skipped.height,
            ..rival
        }),
        _ => Some(rival),
    }
}

fn change(block: &mut Block, step: &Move, at: &Occasion) {
    let (scene, count) = (at.scene, step.amount as usize);
    match step.verb {
        Verb::Censor => block.updates.truncate(count),
        Verb::CensorNotices => (block.notices, block.hellos) = Default::default(),
        Verb::Forge => drop(block.updates.splice(..0, forgeries(scene, count))),
        Verb::Repeat => {
            let before =
                std::iter::successors(scene.block(&block.parent), |b| scene.block(&b.parent));
            scene.add_legally(block, before.take(count).flat_map(|before| before.updates.clone()));
        }
        Verb::Stuff | Verb::StuffPadded => {
            let padding = if step.verb == Verb::Stuff { 8 } else { MAX_PADDING_BYTES };
            let (origin, first) = (&scene.cluster().origin, block.height << 32);
            let numbers = first..first + u64::from(step.amount);
            let update = |number| {
                Some(padded_update(origin, scene.registrar()?, number, padding, scene.unix_time()))
            };
            scene.add_legally(block, numbers.filter_map(update));
        }
        Verb::Inflate => block.hellos.resize(block.hellos.len().max(count * 1_000 / 16), [0; 16]),
        Verb::Postdate => block.time_ms = block.time_ms.saturating_add(step.amount.into()),
        Verb::Backdate => block.time_ms = block.time_ms.saturating_sub(step.amount.into()),
        Verb::Misplace => block.height += 1,
        _ => {}
    }
}

/// A genuine update that changes nothing. Its `number` is repeated in a record of `padding` bytes.
pub fn padded_update(
    origin: &Name,
    registrar: &StolenKey,
    number: u64,
    padding: u16,
    unix_time: Duration,
) -> Bytes {
    const ONE_ADDITIONAL_RECORD: [u8; 12] = [0, 0, 0x28, 0, 0, 1, 0, 0, 0, 0, 0, 1];
    const TXT_AT_THE_ROOT: [u8; 9] = [0, 0, 16, 0, 1, 0, 0, 0, 0];
    let zone = [origin.as_slice(), &[0, 6, 0, 1]].concat();
    let mut message =
        [&ONE_ADDITIONAL_RECORD[..], &zone, &TXT_AT_THE_ROOT, &padding.to_be_bytes()].concat();
    message.extend(number.to_be_bytes().iter().cycle().take(padding.into()));
    let now_s = unix_time.as_secs() as u32;
    let validity = Validity { inception: now_s - 60, expiration: now_s + 60 };
    update::sign(message, &registrar.name, &registrar.key, validity).into()
}
