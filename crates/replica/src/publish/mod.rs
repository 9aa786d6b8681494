//! The last stage: gives queries their view, and tells the mempool what it may acknowledge.
//!
//! [`Publication`] makes those decisions, beside the signing rounds. This module brings it the news
//! from the other stages and from the peers, and carries out each of its steps.

mod findings;
mod mailbox;
mod pauses;
mod seal_age;

pub use findings::Findings;

use crate::{
    consensus::{Ballots, PeerHealth, RETAINED_BLOCKS},
    dates::Dates,
    hooks::VoterHooks,
    mempool::{Held, Mempool},
    net::{
        links::{Channel, Outbox},
        outgoing::{Departure, Urgency},
    },
    outage::OutageState,
    secrets::Keyring,
    vote_gate::{VoteGate, fitness::witness::Witnessed},
};
use commonware_macros::select;
use mailbox::{Awaited, Mailbox};
use pauses::Pauses;
use seal_age::SealAge;
use septet_follower::{
    Chain, Node,
    runtime::{Runtime, Uptime, Watched},
};
use septet_ledger::{Affairs, Rehearsal, Signed, State};
use septet_protocol::{
    Identity, Peer, Timing,
    leases::{
        Ballot, Bystanders, EarlyReport, Fence, Heights, Leases, Message, Prospect, Run, Tip,
    },
    publication::{Circumstances, Event, Progress, Publication, Step, Touched},
    timetable::Errand,
    wire::{Gossip, Round},
};
use septet_server::{Exposed, View};
use std::{sync::Arc, time::Duration};

/// Timers are no finer than this.
const MIN_SLEEP: Duration = Duration::from_millis(1);
/// While blocks stream between far sites, news that no update waits for is read with the next that one
/// does, and after this time at the latest. To wake the thread costs more than a step.
const MAX_UNREAD: Duration = Duration::from_millis(15);

/// What the other stages have to tell this one.
#[derive(Default)]
pub struct Freshness(Watched<News>);

#[derive(Default)]
struct News {
    events: Vec<Event>,
    progress: Progress,
    /// It has executed a block, and so learns of new versions as soon as its peers do.
    follows_blocks: bool,
    /// A random number that no block can hold unless it was proposed after this run's start. Only a
    /// restarted replica draws it, and only while its predecessor may be running.
    early_hello: Option<Run>,
    /// The same for a block that was proposed after [`Freshness::alone`].
    hello: Option<Run>,
    greeted: bool,
    seal_age: SealAge,
    withholds_versions: bool,
    surrendered: bool,
    /// There is something above that the task has not seen.
    unread: bool,
}

impl News {
    /// Whether the task must read it now. A block after the round `voted` can wait for this replica's vote.
    fn is_due(&self, voted: Round) -> bool {
        let is_to_be_fenced = |event: &Event| matches!(event, Event::Rehearsed(it, _) if it.may_be_early && it.round <= voted);
        self.unread || self.events.iter().any(is_to_be_fenced)
    }
}

impl Freshness {
    fn tell(&self, news: impl FnOnce(&mut News)) {
        self.0.update(|all| {
            news(all);
            all.unread = true;
        });
    }

    /// The log begins at `state`, which is on disk.
    pub fn begin_at(&self, state: &State) {
        self.0.with(|news| news.events.push(Event::Executed(tip_at(state), None)));
    }

    /// The log goes on from `state`, which a peer has sealed.
    pub fn fetched(&self, state: &State, touched: Touched) {
        let fence = Some((Fence::fetched(state).into(), touched));
        self.tell(|news| news.events.push(Event::Executed(tip_at(state), fence)));
    }

    /// A block that is not final yet would have this `result`. Unless it `may_be_early`, neither it
    /// nor any block after it is fenced before it is final.
    pub fn rehearsed(&self, held: &Held, result: &Rehearsal, may_be_early: bool, faults: usize) {
        let changes = result.changes().filter(|_| may_be_early);
        let touched = changes.map(|(facts, revision)| (facts.to_vec(), revision.serial));
        let prospect = Prospect {
            round: held.round(),
            digest: held.digest,
            parent: held.block.parent,
            bystanders: bystanders(held, result.affairs(), faults),
            fence: touched.as_ref().map(|_| Fence::executed(result.progress(), result.affairs())),
            may_be_early,
            is_awaited: touched.is_some() && !held.block.updates.is_empty(),
        };
        self.0.update(|news| news.events.push(Event::Rehearsed(prospect.into(), touched)));
    }

    /// The records of all versions up to `height` are signed.
    pub fn signed(&self, height: u64) {
        self.tell(|news| news.progress.signed = news.progress.signed.max(height));
    }

    /// What held its releases back has ended.
    pub fn resume(&self) {
        self.tell(|_| {});
    }

    /// `version` may be published before it is sealed.
    pub fn offer(&self, version: Signed) {
        self.tell(|news| {
            news.progress.signed = news.progress.signed.max(version.claim.height);
            news.events.push(Event::Offered(version.into()));
        });
    }

    /// A final block has been executed. The newest `version` is its own if it has a `fence`. One
    /// without can wait until the next renewal, unless blocks are fenced early.
    pub fn executed(
        &self,
        node: &Node,
        (held, affairs): (&Held, &Affairs),
        version: u64,
        fence: Option<(Box<Fence>, Touched)>,
    ) {
        let Held { block, digest, .. } = held;
        let is_urgent = fence.is_some() || node.timing.fences_early();
        let round = Some((held.round(), bystanders(held, affairs, node.cluster.faults())));
        self.0.with(|news| {
            let tip = Tip { digest: *digest, round, version };
            news.events.push(Event::Executed(tip, fence));
            news.seal_age.executed(block, *digest);
            news.follows_blocks = true;
        });
        if is_urgent {
            self.resume();
        }
        let holds = |hello: Option<Run>| hello.is_some_and(|hello| block.hellos.contains(&hello));
        let (is_early, greets) = self.0.with(|news| (holds(news.early_hello), holds(news.hello)));
        if is_early || greets {
            self.tell(|news| {
                (news.progress.is_start_confirmed, news.greeted) = (true, news.greeted || greets)
            });
        }
    }

    /// No earlier run or incarnation of this site is running any more.
    pub fn alone(&self) {
        self.tell(|news| news.progress.is_alone = true);
    }

    /// While this is set, no version is published, so queries wait and no update is acknowledged.
    pub fn withhold_versions(&self, withholds: bool) {
        self.tell(|news| news.withholds_versions = withholds);
    }

    /// Returns once it has executed a block that was proposed after [`Self::alone`].
    pub async fn start_confirmed(&self) {
        self.0.until(|news| news.greeted).await;
    }

    /// Gives this replica's leases back. If it is being replaced, it also releases the handover.
    pub async fn surrender(&self) {
        self.tell(|news| news.progress.is_surrendering = true);
        self.0.until(|news| news.surrendered).await;
    }
}

pub struct Publisher {
    pub node: Arc<Node>,
    pub chain: Arc<Chain>,
    pub dates: Arc<Dates>,
    pub outage: Arc<OutageState>,
    pub health: Arc<PeerHealth>,
    pub gate: Arc<VoteGate>,
    pub witnessed: Arc<Witnessed>,
    pub findings: Arc<Findings>,
    pub ballots: Arc<Ballots>,
    pub hooks: Arc<dyn VoterHooks>,
    pub freshness: Arc<Freshness>,
    pub keyring: Arc<Keyring>,
    pub mempool: Arc<Mempool>,
    pub gossip: Arc<Outbox<Gossip>>,
    pub exposed: Exposed,
    pub uptime: Uptime,
    /// This run began before its incarnation had a ticket.
    pub is_first_run: bool,
    /// See [`septet_protocol::outage::Policy::may_be_paused`].
    pub may_be_paused: bool,
}

/// A message for one peer, or for all.
type Addressed = (Option<Identity>, Message);

/// What the peers were last told.
#[derive(Default)]
struct Told {
    fenced: Heights,
    released: Heights,
    early: (EarlyReport, Round),
}

impl Told {
    /// What the next `message` is needed for, if it has only one errand.
    fn errand_of(&self, message: &Message, leases: &Leases) -> Option<Errand> {
        let is_accepted = message.early.accepted > self.early.0.accepted;
        match (early_part(message) > self.early, message.fenced != self.fenced) {
            (true, false) if is_accepted => Some(Errand::Acceptance),
            (true, false) => Some(Errand::Release),
            (false, true) => leases.has_released_early().then_some(Errand::Attestation),
            (false, false) => leases.agreed().reaches(message.released).then_some(Errand::Spare),
            (true, true) => None,
        }
    }
}

impl Publisher {
    /// `on_disk` is the version from which the pipeline starts.
    pub async fn run(
        self,
        mut ctx: impl Runtime,
        (outbox, inbox): Channel<Message>,
        on_disk: Fence,
    ) {
        let timing = Timing::new(&self.node.cluster.genesis.settings);
        let me = Peer { site: self.node.site, identity: self.node.identity };
        let (run, faults) = (random(&mut ctx), self.node.cluster.faults());
        let mut leases = Leases::new(me, run, self.node.cluster.quorum(), timing, on_disk);
        let mut pauses = Pauses::new(self.exposed.clone(), self.may_be_paused, run, faults);
        match self.is_first_run {
            true => leases.on_first_run(),
            false => leases.on_restart((self.uptime)()),
        }
        let publication =
            &mut Publication::new(self.node.cluster.clone(), leases, self.may_be_paused);
        let (mut renew_at, mut said_hello, mut stored_height) = (Duration::ZERO, None, 0);
        let mailbox = Mailbox::start(ctx.child("mailbox"), inbox, self.uptime.clone());
        let (mut told, mut voted) = (Told::default(), Round::default());
        loop {
            if let Some(version) = self.chain.stored.get().filter(|it| it.height() > stored_height)
            {
                stored_height = version.height();
                publication.handle(Event::Stored(version), (self.uptime)());
            }
            for ballot in self.ballots.take() {
                let is_used = self.node.timing.fences_early();
                let ballot = if is_used { self.hooks.ballot(ballot) } else { ballot };
                if let Ballot::Accepted(round, _) | Ballot::Voted(round) = ballot {
                    voted = voted.max(round);
                }
                publication.handle(Event::Ballot(ballot), (self.uptime)());
            }
            let (is_surrendering, hello) = self.read_news(&mut ctx, publication);
            self.node.timing.follow(publication.leases().timing());
            let now = (self.uptime)();
            pauses.limit_grants(publication, &self.witnessed, now);
            let is_renewing = now >= renew_at;
            if is_renewing {
                renew_at = now + timing.renewal;
                self.renew(publication, Vec::from_iter(outbox.linked()), now);
            }
            // The first goes out at once: with f sites down, all leases hang on its return.
            if let Some(hello) = hello.filter(|it| is_renewing || said_hello != Some(*it)) {
                said_hello = Some(hello);
                self.mempool.hello(self.node.site, hello);
                self.gossip.broadcast(&Gossip::Hello(hello));
            }
            pauses.attend(publication, || Vec::from_iter(outbox.linked()), now);
            let messages = self.step(publication, now);
            publication.handle(Event::Shown, (self.uptime)());
            let leases = publication.leases();
            self.send(messages, is_renewing, leases, &outbox, &mut told);
            if is_surrendering && !leases.owes_release(now) && !leases.owes_report() {
                self.freshness.0.update(|news| news.surrendered = true);
            }

            let wake_at = publication.next_step_at(now).map_or(renew_at, |at| at.min(renew_at));
            let ask_at = pauses.ask_due_at();
            let wake_at = ask_at.map_or(wake_at, |at| at.clamp(now, wake_at));
            let can_dawdle = publication.can_dawdle(now + MAX_UNREAD)
                && !(is_surrendering || pauses.has_just_asked(now));
            let (wake_at, voted) = match can_dawdle {
                true => (wake_at.min(now + MAX_UNREAD), voted),
                false => (wake_at, (u64::MAX, u64::MAX)),
            };
            let awaited = match told.released.lower(leases.agreed()).reaches(told.fenced) {
                _ if can_dawdle && !publication.awaits_release() => Awaited::UrgentAsks,
                true => Awaited::AsksAndGrants,
                _ => Awaited::All,
            };
            let ballots = async {
                match leases.timing().fences_early() {
                    true => self.ballots.news(can_dawdle).await,
                    false => std::future::pending().await,
                }
            };
            select! {
                _ = pauses.demanded(ask_at) => {},
                _ = self.freshness.0.once(move |news| news.is_due(voted)) => {},
                _ = self.chain.stored.after(stored_height) => {},
                _ = self.outage.news() => {},
                _ = ballots => {},
                _ = mailbox.due(awaited) => {},
                _ = ctx.sleep((wake_at - now).max(MIN_SLEEP)) => {},
            }
            for (peer, message, came_at) in mailbox.take() {
                // A longer wait shows busy cores, which the deadlines are to allow for as for a slow link.
                // An urgent ask is granted as it is read, and so at the present time.
                let (now, most) = ((self.uptime)(), MAX_UNREAD * u32::from(!message.is_urgent));
                let ago = now.saturating_sub(came_at).min(most);
                if !message.is_copy {
                    pauses.hear(peer, &message, now - ago);
                    self.health.note_heartbeat(peer, &message, ago);
                }
                self.receive(publication, peer, message, now - ago);
            }
        }
    }

    /// Renews the leases, and passes on what they show of the peers.
    fn renew(&self, publication: &mut Publication, linked: Vec<Identity>, now: Duration) {
        let (Node { site, cluster, timing, .. }, is_saturated) =
            (&*self.node, self.mempool.is_saturated());
        let is_ordering_slow = self.health.are_timeouts_longer();
        publication.handle(Event::Renewal { linked, is_saturated, is_ordering_slow }, now);
        self.note_silence(publication.leases());
        self.health.note_paces(*site, publication.leases().paces(now), cluster.quorum(), now);
        let stretch = self.findings.round_trips.lock().growth(*site, timing, cluster.faults());
        self.health.note_stretch(stretch);
        publication.handle(Event::Stretched(stretch), now);
    }

    /// Carries out the next step, but for its messages, which it returns.
    fn step(&self, publication: &mut Publication, now: Duration) -> Vec<Addressed> {
        let (outage, is_conclusion_new) = self.outage.take_conclusion();
        let (withholds_versions, is_roster_old) = (self.freshness.0)
            .with(|news| (news.withholds_versions, news.seal_age.is_roster_old(now)));
        let circumstances = Circumstances {
            withholds_versions,
            is_roster_old,
            is_in_force: self.chain.is_in_force(),
            is_fetching: self.chain.fetched.get().is_some(),
            is_sublease_wanted: self.exposed.is_sublease_wanted(now),
            has_caught_up: self.chain.caught_up.get(),
            outage,
            expiry_time_s: self.dates.expiry_time_s(),
        };
        let Step { is_view_new, acknowledged, messages } =
            publication.step(circumstances, |fenced| self.outage.admit(fenced, now), now);
        self.note_standing(publication, now);
        let view = publication.view();
        if is_view_new || is_conclusion_new || self.exposed.view().fenced != view.fenced {
            self.exposed.publish(self.node.hooks.publish(view.clone()));
        }
        self.findings.released.set(publication.released());
        self.mempool.note_lease(&publication.lease_of_executed_log());
        if let Some(state) = acknowledged {
            self.mempool.settle_soon(Arc::new(state));
        }
        messages
    }

    /// Tells the other stages, and the log, whether the replica can vouch for its answers.
    fn note_standing(&self, publication: &Publication, now: Duration) {
        let (leases, view) = (publication.leases(), publication.view());
        if view.granted_until > now {
            self.witnessed.note_lease();
            self.outage.confirm_no_successor();
        }
        let is_cut_off = |view: &View| view.cut_off && view.exposed.is_some();
        let (has_lease, is_stalled) = (!leases.is_cut_off(), view.awaits_grants);
        match (is_cut_off(&self.exposed.view()), is_cut_off(view)) {
            (false, true) => {
                let is_in_force = self.chain.is_in_force();
                tracing::info!(has_lease, is_stalled, is_in_force, "queries wait no more");
            }
            (true, false) => tracing::info!("queries wait for fresh answers again"),
            _ => {}
        }
        self.outage.set_vouching(!view.cut_off && !leases.has_lapsed());
        self.outage.set_missed(self.node.peers().filter(|it| leases.misses(*it, now)).collect());
    }

    fn send(
        &self,
        messages: Vec<Addressed>,
        is_renewing: bool,
        leases: &Leases,
        outbox: &Outbox<Message>,
        told: &mut Told,
    ) {
        let urgency = match &messages[..] {
            [] => return,
            [(None, it)] if early_part(it) > told.early => Urgency::Now,
            // Peers that hear what this replica hears have concluded that release themselves.
            [(None, it)] if it.fenced == told.fenced && leases.agreed().reaches(it.released) => {
                Urgency::Soon
            }
            // A report that has waited for mirrors waits no longer.
            _ if self.exposed.view().offers_sublease => Urgency::Now,
            // Nothing is published before the signature shares, which follow at once.
            [(None, it)] if it.fenced.records > told.fenced.records => Urgency::WithOthers,
            _ => Urgency::Now,
        };
        let errand = match &messages[..] {
            [(None, it)] if !self.exposed.view().offers_sublease => told.errand_of(it, leases),
            _ => None,
        };
        let (disk_is_slow, flush_ms) = (self.health.own_disk_is_slow(), self.gate.flush_ms());
        self.health.note_flush_time(self.node.site, flush_ms);
        let (is_starting, stalls) = (self.health.is_starting(), self.health.recent_stalls());
        let complete = |(to, message): (Option<_>, Message)| {
            let early = early_part(&message).max(told.early);
            *told = Told { fenced: message.fenced, released: message.released, early };
            let tags = to.zip(message.grant).map(|(to, it)| self.keyring.tag_grant(&to, &it));
            let tags = tags.unwrap_or_default();
            (to, Message { disk_is_slow, is_starting, flush_ms, stalls, tags, ..message })
        };
        match is_renewing {
            true => outbox.post_with_heartbeats(messages.into_iter().map(complete)),
            false => outbox.post(Departure(urgency, errand), messages.into_iter().map(complete)),
        }
    }

    /// Rule: a grant counts only if its grantor has a voting key that the newest fence names.
    fn receive(
        &self,
        publication: &mut Publication,
        from: Peer,
        mut message: Message,
        at: Duration,
    ) {
        self.health.note_flush_time(from.site, message.flush_ms);
        let key = publication.leases().voting_key_of(&from.identity);
        let Message { grant, tags, .. } = &mut message;
        grant.take_if(|grant| !key.is_some_and(|key| self.keyring.is_tagged_by(key, grant, tags)));
        publication.handle(Event::Received(from, message.into()), at);
    }

    /// Returns whether this replica is surrendering, and the nonce that it waits to see in a block.
    fn read_news(
        &self,
        ctx: &mut impl Runtime,
        publication: &mut Publication,
    ) -> (bool, Option<Run>) {
        let (sealed, date_ms) = (self.chain.sealed.get(), self.node.date_ms());
        let is_in_force = self.chain.is_in_force();
        self.freshness.0.with(|news| {
            news.unread = false;
            let now = (self.uptime)();
            // A candidate that follows only sealed versions would hold up every release.
            news.progress.keeps_up |= is_in_force || news.follows_blocks;
            for event in news.events.drain(..).chain([Event::Progressed(news.progress)]) {
                publication.handle(event, now);
            }
            if news.progress.is_alone && news.hello.is_none() {
                news.hello = Some(random(ctx));
            }
            if let Some(sealed) = &sealed {
                news.seal_age.sealed(&sealed.state().progress, date_ms, now);
            }
            // A candidate must have all that it needs for a lease, and for grants, by its handover.
            let nonce = match () {
                _ if news.progress.is_alone && !news.greeted => news.hello,
                _ if !news.follows_blocks => None,
                _ if !publication.leases().is_granting() => {
                    Some(*news.early_hello.get_or_insert_with(|| random(ctx)))
                }
                _ => news.seal_age.nonce_to_send(now, || random(ctx)),
            };
            (news.progress.is_surrendering, nonce)
        })
    }

    /// A missing link between two sites shows in nothing else until two more have failed.
    fn note_silence(&self, leases: &Leases) {
        let silent: Vec<_> = self.node.peers().filter(|site| !leases.hears(*site)).collect();
        let before = self.findings.silent.update(|old| std::mem::replace(old, silent.clone()));
        let behind = self.node.peers().filter(|site| leases.trails(*site, RETAINED_BLOCKS));
        self.health.note_absent(&silent, behind.collect(), self.node.meter.now());
        if before != silent {
            tracing::info!(?silent, "the sites in reach have changed");
        }
        let is_peer = |site| site != self.node.site && leases.hears(site);
        self.findings.round_trips.lock().note(leases.round_trips().filter(|it| is_peer(it.0)));
    }
}

/// What a message says of blocks that are not final. It only grows.
fn early_part(message: &Message) -> (EarlyReport, Round) {
    (message.early, message.conditional.as_ref().map(|it| it.round).unwrap_or_default())
}

/// `affairs` are those after the block.
fn bystanders(held: &Held, affairs: &Affairs, faults: usize) -> Bystanders {
    Bystanders::of(held.block.view, (&affairs.schedule, affairs.terms()), faults)
}

fn tip_at(state: &State) -> Tip {
    Tip { digest: state.progress.digest, round: None, version: state.height() }
}

fn random(ctx: &mut impl Runtime) -> Run {
    let mut run = Run::default();
    ctx.fill_bytes(&mut run);
    run
}
