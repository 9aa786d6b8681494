//! A process that answers queries and can never get a lease, because it has no keys: one that stands
//! in for a replica, or a site that has withdrawn for a rescue.
//!
//! It writes nothing. It follows its peers' versions in memory and hands them on, and keeps asking for
//! pledges and seals. [`septet_protocol::outage`] decides from those what it may serve.

use crate::{
    Follower, Node,
    runtime::{Clocked, Reader, Runtime, Watched},
    sync::{Bystander, CHUNK_BYTES, Source, seal_watch, snapshot::Fetcher},
};
use commonware_macros::select;
use commonware_runtime::{Spawner, Supervisor};
use commonware_utils::sync::Mutex;
use futures::future::{join, join_all, join3, select_all};
use septet_ledger::{PausesProof, Phase, Site, Status, Version};
use septet_protocol::{
    outage::{
        Conclusion, Holding, Inquiry, PledgeClient, Policy, Position, Presence, Seals, Tally,
        Withdrawn,
    },
    served, status_of_view,
    timing::as_ms,
    wire::{Reply, Request},
};
use septet_server::Exposed;
use septet_zone::Claim;
use std::{net::IpAddr, sync::Arc, time::Duration};

/// How long it takes the sites in reach to hear of a seal: a pause, and two round trips between continents.
pub const NOTICE: Duration = Duration::from_secs(1);

/// Gives the time by which a version's signatures expire, if the process has held it for so long.
pub type ExpiryClock = Box<dyn Fn(&Version, Duration) -> u32 + Send + Sync>;

/// See the [module](self).
pub struct Standby {
    /// Give it the first version and the cards before [`Self::run`].
    pub follower: Follower,
    /// What queries see.
    pub exposed: Exposed,
    policy: Policy,
    expiry: ExpiryClock,
    state: Mutex<State>,
    has_listened: Watched<bool>,
    has_news: Watched<bool>,
}

struct State {
    duty: Duty,
    /// With the epoch whose incarnations it asks.
    inquiry: Option<(u64, Inquiry)>,
    /// The height of the version that it serves, and the uptime at which it got that.
    got: (u64, Duration),
    conclusion: Conclusion,
    has_listened: bool,
}

enum Duty {
    /// It serves its newest version while its peers pledge an outage.
    StandIn,
    /// It serves what it holds, if anything. While it may have missed a founding, it backs nobody either.
    Withdrawn { testified_height: u64, holds: Option<Box<Withdrawn>>, presence: Presence },
}

impl Standby {
    /// One that stands in for a replica.
    pub fn new(node: Node, policy: Policy, expiry: ExpiryClock) -> Self {
        let (exposed, has_listened, has_news, got) = Default::default();
        let state = State {
            duty: Duty::StandIn,
            inquiry: None,
            got,
            conclusion: Conclusion::REFUSAL,
            has_listened: false,
        };
        let (follower, state) =
            (Follower::new(node, Arc::default(), Reader::default()), Mutex::new(state));
        Self { follower, exposed, policy, expiry, state, has_listened, has_news }
    }

    /// One that serves nothing, and only [looks out](Self::look_out).
    pub fn lookout(node: Node) -> Self {
        Self::new(node, Policy::default(), Box::new(|version, _| version.seal().claim.time_s()))
    }

    /// Keeps asking the other sites, to learn which of them are absent. Never ends.
    pub async fn look_out(&self, ctx: &impl Runtime) {
        let Follower { node, chain, .. } = &self.follower;
        let following = async {
            let mut height = 0;
            loop {
                let newest = chain.sealed.after(height).await;
                height = newest.height();
                self.inquiry_at(&mut self.state.lock().inquiry, &newest);
            }
        };
        join(following, join_all(node.peers().map(|site| self.ask_for_pledges(ctx, site)))).await;
    }

    /// What it has heard so far. It must still be asking.
    pub fn tally(&self) -> Option<Tally> {
        let mut tally = self.state.lock().inquiry.as_ref()?.1.tally.clone();
        tally.listen(self.follower.node.meter.now());
        Some(tally)
    }

    /// A site that has withdrawn with the version `testified`. It refuses until it is told what to [hold](Self::hold).
    pub fn withdrawn(node: Node, policy: Policy, testified: &Arc<Version>) -> Self {
        // No log will confirm a date any more, and a rescue can take weeks. So the machine's date counts.
        let date = node.date.clone();
        let expiry = move |version: &Version, held: Duration| {
            let claim = version.seal().claim;
            let time_ms = as_ms(date()).max(claim.time_ms + held.as_millis() as u64);
            Claim { time_ms, ..claim }.time_s()
        };
        let standby = Self::new(node, policy, Box::new(expiry));
        standby.follower.adopt(testified);
        standby.state.lock().duty = Duty::Withdrawn {
            testified_height: testified.height(),
            holds: None,
            presence: Presence::default(),
        };
        standby
    }

    /// A withdrawn site answers from `holding` from now on. With none it refuses all queries.
    pub fn hold(&self, holding: Option<Holding>) {
        if let Duty::Withdrawn { holds, .. } = &mut self.state.lock().duty {
            *holds = holding.map(|holding| Withdrawn::new(holding).into());
        }
        self.publish();
    }

    /// Tells a withdrawn site that no successor has served so far. It refuses until then, and again
    /// after a long absence.
    pub fn confirm_no_successor(&self) {
        if let Duty::Withdrawn { presence, .. } = &mut self.state.lock().duty {
            *presence = Presence::since(self.follower.node.meter.now());
        }
    }

    /// False if it has withdrawn, and may have missed a founding since.
    pub fn is_present(&self) -> bool {
        match &mut self.state.lock().duty {
            Duty::Withdrawn { presence, .. } => presence.note(self.follower.node.meter.now()),
            Duty::StandIn => true,
        }
    }

    /// Shows the seal of `version` to all who ask, and heeds it itself.
    pub fn announce(&self, version: &Version) {
        let heard = [PausesProof::of(version), None];
        self.follower.transfers.hear_seals(Seals { heard, ..Seals::default() });
    }

    /// Waits until a withdrawn site has heard the sites in reach. It refuses until then.
    pub async fn until_it_has_listened(&self) {
        self.has_listened.until(|has_listened| *has_listened).await;
    }

    /// The port on which it hands out versions and seals.
    pub fn transfer_port(&self) -> u16 {
        let node = &self.follower.node;
        node.card().transfer_address(node.incarnation).port()
    }

    /// Whether a site that it knows is at `address`.
    pub fn is_site(&self, address: IpAddr) -> bool {
        self.follower.transfers.knows_site_at(address)
    }

    /// Completes `status` with what it serves.
    pub fn status(&self, mut status: Status) -> Status {
        let Node { cluster, site, .. } = &*self.follower.node;
        let settings = &cluster.genesis.settings;
        (status.id, status.state) = (*site, Phase::CutOff);
        status.release = Some(env!("CARGO_PKG_VERSION").into());
        (status.protocol, status.max_level) = (cluster.protocol, cluster.max_level);
        status.signature_lifetime_s = settings.signature_lifetime_s;
        status.is_disk_unconfirmed |= !self.is_present();
        if let Some(version) = self.version(&self.state.lock()) {
            let (claim, state) = (version.seal().claim, version.state());
            (status.serial, status.height) = (Some(claim.serial), claim.height);
            status.pending_versions = claim.revision().pending;
            status.key_period = state.affairs.period.as_ref().map_or(0, |period| period.number);
            status.level = state.progress.level;
            status.dnskey = Some(version.key().dnskey_text(&cluster.origin));
            // A rescue's renewal signs all records at once, and notes nothing in the books.
            let proof = PausesProof::of(&version);
            status.earliest_expiry_s =
                Some(match proof.and_then(|it| it.is_of_renewal(settings)) {
                    Some(true) => claim.validity.expiration.into(),
                    _ => state.progress.renewal.earliest_expiry_s(settings),
                });
        }
        status_of_view(&self.exposed.view(), status)
    }

    /// Returns only if one of its tasks has panicked or could not be started.
    pub async fn run(self: Arc<Self>, ctx: impl Runtime, listen: IpAddr) {
        let ctx = Clocked::steady(ctx, self.follower.node.uptime.clone());
        let (follows, server) =
            (self.clone(), self.follower.server(Arc::new(Bystander), CHUNK_BYTES));
        let tasks = [
            ctx.child("serve")
                .dedicated()
                .spawn(move |ctx| server.run_when_port_is_free(ctx, listen)),
            ctx.child("follow").dedicated().spawn(move |ctx| async move {
                let following = follows.follower.follow_in_memory(&ctx, Arc::new(Bystander));
                join(following, follows.fetch_what_is_proven(&ctx)).await;
            }),
            ctx.child("outage").dedicated().spawn(move |ctx| async move {
                let Follower { node, transfers, .. } = &self.follower;
                let sites = node.cluster.genesis.sites.iter();
                let pledges = join_all(sites.map(|card| self.ask_for_pledges(&ctx, card.id)));
                let seals = seal_watch::keep_asking(&ctx, transfers);
                join3(pledges, seals, self.keep_publishing(&ctx)).await;
            }),
        ];
        let _ended = select_all(tasks).await;
    }

    /// Fetches its first version. Later it fetches at once what a seal has proven to exist and no steps
    /// have brought. A replica waits for a second before it does so, since its pipeline may only be slow.
    async fn fetch_what_is_proven(&self, ctx: &impl Runtime) {
        let Follower { node, chain, transfers, .. } = &self.follower;
        let (mut fetcher, mut unfinished, mut before) = (Fetcher::impatient(), None, 0);
        loop {
            let (own, height) = (chain.sealed.get(), chain.sealed.height());
            if std::mem::replace(&mut before, height) != height {
                unfinished = None;
            } else if self.is_behind() || self.lacks_only_a_roster() {
                let own = own.map(|it| [it.state().zone.clone(), it.state().books.clone()]);
                let mut tries = unfinished.take().or(own).unwrap_or_default();
                match fetcher.newer_than(ctx, transfers, height, &mut tries, |_| async {}).await {
                    Some(version) => _ = self.follower.adopt(&version),
                    None => unfinished = Some(tries),
                }
            } else {
                // It may give stale answers from the moment that it hears of a seal.
                ctx.sleep(node.timing.renewal / 2).await;
                continue;
            }
            ctx.sleep(2 * node.timing.retry).await;
        }
    }

    /// Its own site is asked too, where a candidate may stand in beside the replica.
    async fn ask_for_pledges(&self, ctx: &impl Runtime, site: Site) {
        let Follower { node, chain, transfers, .. } = &self.follower;
        let (mut witness, mut dice) = (PledgeClient::default(), ctx.child("nonce"));
        let mut source = Source::new(ctx.child("source"), transfers.clone(), site);
        loop {
            let version = chain.sealed.after(0).await;
            let (epoch, affairs) = (version.state().progress.epoch, &version.state().affairs);
            let Some(to) = affairs.roster.card(site).map(|card| card.member) else {
                return;
            };
            let (mut nonce, asked_at) = ([0; 16], node.meter.now());
            rand_core::Rng::fill_bytes(&mut dice, &mut nonce);
            let question = witness.question(to.voting_key, epoch, nonce);
            self.with_inquiry(epoch, |it| it.tally.note_question(site, asked_at));
            let on_step =
                || self.with_inquiry(epoch, |it| it.tally.note_step(site, node.meter.now()));
            let reply =
                source.ask_step_by_step(Request::Pledge(question), node.timing.absence, on_step);
            let answer =
                if let Ok(Reply::Pledge(answer)) = reply.await { Some(answer) } else { None };
            let successors =
                affairs.incarnations().filter(|it| it.0 == site && it.1.identity != to.identity);
            let successors = Vec::from_iter(successors.map(|(_, it)| (it.identity, it.voting_key)));
            let word = witness.hear(&question, &successors, answer, asked_at).lasting(
                &node.cluster,
                &version,
                self.policy,
            );
            let (pause, now) = (word.pause(&node.timing), node.meter.now());
            self.with_inquiry(epoch, |it| it.tally.hear(site, word, now));
            self.has_news.set(true);
            ctx.sleep((asked_at + pause).saturating_sub(now)).await;
        }
    }

    /// Rule: a replaced incarnation's pledge does not bind its successor.
    fn with_inquiry(&self, epoch: u64, work: impl FnOnce(&mut Inquiry)) {
        if let Some((_, inquiry)) = self.state.lock().inquiry.as_mut().filter(|it| it.0 == epoch) {
            work(inquiry);
        }
    }

    /// Begins a new one in `slot` if the `newest` version is of another epoch.
    fn inquiry_at<'a>(
        &self,
        slot: &'a mut Option<(u64, Inquiry)>,
        newest: &Version,
    ) -> &'a mut Inquiry {
        let (node, state) = (&self.follower.node, newest.state());
        slot.take_if(|it| it.0 != state.progress.epoch);
        let begin = || {
            let (cluster, roster) = (node.cluster.clone(), &state.affairs.roster);
            Inquiry::new(cluster, node.site, self.policy, roster, node.meter.now())
        };
        &mut slot.get_or_insert_with(|| (state.progress.epoch, begin())).1
    }

    async fn keep_publishing(&self, ctx: &impl Runtime) {
        let node = &self.follower.node;
        let began = node.meter.now();
        loop {
            // A version that it has heard of gets some time to come.
            let patience = if self.is_behind() { 3 * NOTICE } else { NOTICE };
            if !self.has_listened.get() && node.meter.now() >= began + patience {
                self.state.lock().has_listened = true;
                self.publish();
                self.has_listened.set(true);
            }
            self.publish();
            select! {
                _ = self.has_news.wait(|has_news| std::mem::take(has_news).then_some(())) => {},
                _ = ctx.sleep(node.timing.renewal) => {},
            }
        }
    }

    /// Whether it has no version, or knows of a seal with a later revision.
    fn is_behind(&self) -> bool {
        self.follower.chain.sealed.height() == 0 || self.follower.transfers.knows_later_revision()
    }

    /// Whether it answers from a version of the log that has its estate's zone, and an older roster than
    /// another survivor's. No renewal need follow, and a new guard counts only seals of one roster together.
    fn lacks_only_a_roster(&self) -> bool {
        let height = self.follower.chain.sealed.height();
        let is_whole = |it: &Holding| it.is_of_estate && it.version.height() <= height;
        matches!(&self.state.lock().duty, Duty::Withdrawn { holds: Some(it), .. } if is_whole(it.holding()))
            && self.follower.transfers.knows_later_roster()
    }

    /// The version that it holds, or else the newest that it has.
    pub fn newest(&self) -> Option<Arc<Version>> {
        self.version(&self.state.lock())
    }

    /// The one from which it answers.
    fn version(&self, state: &State) -> Option<Arc<Version>> {
        match &state.duty {
            Duty::Withdrawn { holds: Some(it), .. } => Some(it.holding().version.clone()),
            _ => self.follower.chain.sealed.get(),
        }
    }

    /// Shows queries what follows from all that it knows.
    fn publish(&self) {
        let Follower { node, chain, transfers, .. } = &self.follower;
        let (state, now) = (&mut *self.state.lock(), node.meter.now());
        let mut is_present = true;
        if let Duty::Withdrawn { presence, holds, .. } = &mut state.duty {
            is_present = presence.note(now);
            let holds = holds.as_ref().filter(|it| is_present && it.holding().backs_others);
            transfers.show_estate_revision(holds.map(|it| it.holding().covered));
        }
        let Some((newest, version)) = chain.sealed.get().zip(self.version(state)) else { return };
        let epoch = newest.state().progress.epoch;
        let inquiry = self.inquiry_at(&mut state.inquiry, &newest);
        let fellows = transfers.fellows();
        inquiry.tally.note_fellows(&fellows);
        let mut fallback = served(&node.cluster, &version);
        let conclusion = match &mut state.duty {
            Duty::StandIn => {
                inquiry.tally.proven = transfers.proven(&newest, newest.seal().claim.revision());
                inquiry.conclude(&newest, epoch, None, now)
            }
            Duty::Withdrawn { testified_height, holds: Some(holds), .. }
                if state.has_listened && (is_present || self.policy.serve_stale) =>
            {
                let proven = transfers.proven(&newest, holds.holding().covered);
                // Its own testimony proves nothing: its administrator may have given that up.
                let is_shown = newest.height() > *testified_height || proven.has_later_revision();
                if is_shown
                    && holds.heeded(proven).supersedes(Position::of(&version, epoch)).is_none()
                    && !self.policy.serve_stale
                {
                    holds.note_version(&newest);
                }
                inquiry.tally.proven = proven;
                holds.conclude(
                    &node.cluster,
                    self.policy,
                    inquiry,
                    &fellows,
                    Position::of(&newest, epoch),
                    now,
                )
            }
            Duty::Withdrawn { .. } => {
                fallback = None;
                Conclusion::REFUSAL
            }
        };
        if state.got.0 != version.height() {
            state.got = (version.height(), now);
        }
        let expiry_time_s = (self.expiry)(&version, now.saturating_sub(state.got.1));
        let view = conclusion.unleased_view(fallback, Some(expiry_time_s), &node.timing);
        self.exposed.publish(node.hooks.publish(view));
        conclusion.log_change_from(&state.conclusion);
        state.conclusion = conclusion;
    }
}
