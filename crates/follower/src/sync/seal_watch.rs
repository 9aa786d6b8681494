//! Asks other sites for their newest seals, for [the rule on stale answers](septet_protocol::outage::KnownSeals).
//!
//! The question is answered at any transfer port, also at that of another cluster, since a successor
//! may have taken a site's address. A firewall may keep that port from this site. So where no
//! transfer port answers, the DNS port is asked for the seal, as any client could.
//!
//! Rule: a successor's seal passes between releases, since it must stop a lost site of any. So the layouts
//! of this question and of its answer never change.

use super::Transfers;
use crate::runtime::{Runtime, Watched};
use bytes::Buf;
use commonware_macros::select;
use commonware_runtime::{Sink, Stream};
use domain::base::{
    Message, MessageBuilder, Name as DomainName, Rtype, UnknownRecordData, iana::Class,
};
use futures::{
    StreamExt,
    future::{join, join_all},
    stream::FuturesUnordered,
};
use septet_ledger::{Greeting, PausesProof, Site, SiteCard, Tenure, Version, rescue::Predecessors};
use septet_protocol::{
    outage::{Fellow, Fellows, KnownSeals, Proven, Seals, Shown},
    wire::{Reply, Request},
};
use septet_zone::{Name, Revision, Seal, seal::SEAL_LABEL};
use std::{
    collections::BTreeSet,
    net::{IpAddr, SocketAddr},
    ops::DerefMut,
    sync::Arc,
    time::Duration,
};

/// From one question to the next, at a port that answers at once.
const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// An old site that leaves a call unanswered for this long is not waited for.
const OUT_OF_REACH: Duration = Duration::from_millis(1_500);
/// A survivor's word counts for at least so long from when it was asked for.
const FELLOWS_WORD: Duration = Duration::from_secs(2);
/// Several times what [`Seals`] take.
const MAX_REPLY_BYTES: usize = 64 << 10;
/// That of no cluster. Every release answers the question for seals under it.
const STRANGERS_GREETING: Greeting = [0; 32];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Port {
    Transfer(SocketAddr),
    Dns(SocketAddr),
}

impl Transfers {
    /// Takes seals from anyone.
    pub fn hear_seals(&self, seals: Seals) {
        if let Some(own) = self.chain.sealed.get() {
            self.hear(&mut self.known(&own), &own, seals);
        }
    }

    fn hear(&self, known: &mut KnownSeals, own: &Version, seals: Seals) -> Option<Shown> {
        let knew_of_successor = known.successor_of(own).is_some();
        let last_renewal = known.renewal().map(PausesProof::claimed_height);
        let shown = known.hear(&self.node.cluster, own, seals);
        let successor = known.successor_of(own).filter(|_| !knew_of_successor).cloned();
        let renewal = known.renewal().filter(|it| Some(it.claimed_height()) != last_renewal);
        if let Some(store) = self.store_seals.get()
            && (successor.is_some() || renewal.is_some())
        {
            store(Seals { successor, heard: [None, renewal.cloned()], ..Seals::default() });
        }
        shown
    }

    /// What is recalled can be verified only once there is a version.
    fn known(&self, own: &Version) -> impl DerefMut<Target = KnownSeals> + use<'_> {
        let mut known = self.known_seals.lock();
        for seals in std::mem::take(&mut *self.recalled_seals.lock()) {
            known.hear(&self.node.cluster, own, seals);
        }
        known
    }

    /// Gives it seals that an earlier run has stored. They are trusted no more than a stranger's.
    pub fn recall_seals(&self, seals: Seals) {
        self.recalled_seals.lock().push(seals);
    }

    /// `store` gets the first seal of a successor that it verifies, and that of each later renewal.
    /// It must not wait.
    pub fn store_seals_with(&self, store: impl Fn(Seals) + Send + Sync + 'static) {
        self.store_seals.get_or_init(|| Box::new(store));
    }

    /// Sets what it says as its [`Seals::estate_revision`].
    pub fn show_estate_revision(&self, revision: Option<Revision>) {
        self.known_seals.lock().estate_revision = revision;
    }

    /// The last of those that each other site has said.
    pub fn fellows(&self) -> Fellows {
        self.fellows.lock().clone()
    }

    /// Also asks these sites for their seals, in place of those that were given before.
    pub fn also_ask(&self, sites: Vec<SiteCard>) {
        *self.further_sites.lock() = sites;
    }

    /// Also asks these sites of earlier clusters. Anyone may have their addresses by now, so only
    /// the seals that they pass on count, and never their number.
    pub fn ask_predecessors(&self, sites: Vec<SiteCard>) {
        *self.predecessors.lock() = sites;
    }

    /// All that it asks.
    pub fn known_sites(&self) -> Vec<SiteCard> {
        [self.counted_sites(), self.predecessors.lock().clone()].concat()
    }

    /// Whether one of those is at `host`.
    pub fn knows_site_at(&self, host: IpAddr) -> bool {
        let is_there = |card: &SiteCard| card.host == host;
        self.chain.head.with(|head| head.affairs.roster.cards().any(is_there))
            || [&self.further_sites, &self.predecessors]
                .iter()
                .any(|it| it.lock().iter().any(is_there))
    }

    /// Those of its roster, those that have moved, and the [further ones](Self::also_ask).
    fn counted_sites(&self) -> Vec<SiteCard> {
        let roster = self.chain.head.with(|head| head.affairs.roster.clone());
        roster
            .cards()
            .chain(&*self.further_sites.lock())
            .cloned()
            .chain(self.moved_sites())
            .collect()
    }

    /// See [`septet_protocol::outage::KnownSeals::proven`].
    pub fn proven(&self, own: &Version, covered: Revision) -> Proven {
        self.known(own).proven(own, covered)
    }

    /// Whether it has heard of a seal of its log with a later revision than its newest version has.
    pub fn knows_later_revision(&self) -> bool {
        let own = self.chain.sealed.get();
        own.is_some_and(|own| self.proven(&own, own.seal().claim.revision()).has_later_revision())
    }

    /// The same for a later roster.
    pub(crate) fn knows_later_roster(&self) -> bool {
        self.chain.sealed.get().is_some_and(|own| self.known(&own).has_later_roster(&own))
    }

    /// The seal of a cluster that has succeeded this one, if it knows of one.
    pub(super) fn successor(&self) -> Option<Seal> {
        let own = self.chain.sealed.get()?;
        self.known(&own).successor_of(&own).cloned()
    }

    /// The answer to a caller whose own seal is `callers`.
    pub(super) fn show_seals(&self, callers: Seal) -> Option<Reply> {
        let own = self.chain.sealed.get()?;
        let seals = self.known(&own).to_show(&own, &callers);
        self.hear_seals(Seals { successor: Some(callers), ..Seals::default() });
        Some(Reply::Seals(seals.into()))
    }
}

/// Shows a re-founded cluster's seal at the addresses of its predecessors, until no signature of those
/// is valid any more. A site that was given up may come back there, and knows no address of this cluster.
///
/// Rule: `on_told` is called once no old site in reach answers queries any more. Each address has then
/// been called with a seal of the whole zone, or has long been silent, and the old sites have had the time
/// to pass the seal on to those that a firewall keeps from this one.
pub async fn keep_telling(
    ctx: &impl Runtime,
    transfers: &Transfers,
    predecessors: &Predecessors,
    on_told: impl FnOnce(),
) {
    let (node, timing) = (&transfers.node, &transfers.node.timing);
    let ports = |card: &SiteCard| [0, 1].map(|incarnation| card.transfer_address(incarnation));
    let untold = &Watched::new(BTreeSet::from_iter(predecessors.sites.iter().flat_map(ports)));
    let is_whole =
        |own: &Option<Arc<Version>>| own.as_ref().is_some_and(|it| it.seal().claim.whole);
    let tell = |address| async move {
        while node.date_ms() / 1000 < predecessors.expiry_s {
            // Calls begin before there is a seal, so that silent addresses are known by then.
            let own = transfers.chain.sealed.get();
            let blank = Seal { claim: Default::default(), signature: [0; 64] };
            let seal = own.as_ref().map_or(blank, |own| own.seal().clone());
            let was_whole = is_whole(&{ own });
            let has_ended = select! {
                _ = ask_transfer_port(ctx, transfers, address, seal) => true,
                _ = ctx.sleep(timing.silence.max(OUT_OF_REACH)) => false,
            };
            if was_whole || !has_ended {
                untold.update(|untold| untold.remove(&address));
            } else {
                untold.update(|untold| untold.insert(address));
            }
            if has_ended {
                select! {
                    _ = transfers.chain.sealed.until(|own| is_whole(own) && !was_whole) => {},
                    _ = ctx.sleep(2 * ASK_INTERVAL) => {},
                }
            }
        }
        untold.update(|untold| untold.remove(&address));
    };
    let wait = async {
        transfers.chain.sealed.until(is_whole).await;
        untold.until(BTreeSet::is_empty).await;
        ctx.sleep(ASK_INTERVAL + timing.retry + 2 * timing.delay).await;
        on_told();
    };
    join(join_all(untold.get().into_iter().map(tell)), wait).await;
}

/// Asks all sites that it knows. Never ends.
pub async fn keep_asking(ctx: &impl Runtime, transfers: &Transfers) {
    let (mut asks, mut busy) = (FuturesUnordered::new(), BTreeSet::new());
    let mut failed = BTreeSet::new();
    loop {
        let mut pause = std::pin::pin!(ctx.sleep(ASK_INTERVAL));
        loop {
            let next = async {
                let Some(ended) = asks.next().await else { return std::future::pending().await };
                ended
            };
            select! {
                _ = &mut pause => break,
                (port, has_answered) = next => {
                    busy.remove(&port);
                    if has_answered { failed.remove(&port) } else { failed.insert(port) };
                },
            }
        }
        let own = transfers.node.card().site_key;
        let counted = transfers.counted_sites();
        for card in transfers.known_sites().iter().filter(|card| card.site_key != own) {
            let site = counted.contains(card).then_some(card.id);
            for port in ports_of(card, &failed).filter(|port| busy.insert(*port)) {
                asks.push(async move { (port, ask(ctx, transfers, site, port).await) });
            }
        }
    }
}

fn ports_of(card: &SiteCard, failed: &BTreeSet<Port>) -> impl Iterator<Item = Port> + use<> {
    let ports = [0, 1].map(|incarnation| Port::Transfer(card.transfer_address(incarnation)));
    let is_silent = ports.iter().all(|port| failed.contains(port));
    ports.into_iter().chain(is_silent.then_some(Port::Dns((card.host, card.dns_port).into())))
}

/// True if it was answered.
async fn ask(ctx: &impl Runtime, transfers: &Transfers, site: Option<Site>, port: Port) -> bool {
    let Some(own_seal) = transfers.chain.sealed.get().map(|own| own.seal().clone()) else {
        return true;
    };
    let (asked_at, own_key) = (transfers.node.meter.now(), transfers.node.card().site_key);
    let exchange = async {
        match port {
            Port::Transfer(address) => ask_transfer_port(ctx, transfers, address, own_seal).await,
            Port::Dns(address) => {
                let successor =
                    Some(ask_dns_port(ctx, &transfers.node.cluster.origin, address).await?);
                Some(Seals { successor, ..Seals::default() })
            }
        }
    };
    let seals = select! {
        seals = exchange => seals,
        _ = ctx.sleep(transfers.node.timing.silence) => None,
    };
    let (has_answered, Some(own)) = (seals.is_some(), transfers.chain.sealed.get()) else {
        return true;
    };
    let (cluster, seals) = (&transfers.node.cluster, seals.unwrap_or_default());
    let (mut known, served) = (transfers.known(&own), seals.successor.clone());
    let estate_revision = seals.estate_revision;
    let epoch = seals.own.as_ref().and_then(|proof| proof.epoch());
    let shown = transfers.hear(&mut known, &own, seals);
    let Some(site) = site else { return has_answered };
    if let Some(shown) = shown.as_ref().filter(|_| site != transfers.node.site) {
        let until = asked_at + FELLOWS_WORD.max(2 * transfers.node.timing.silence);
        let Fellows { words, of_one_history } = &mut *transfers.fellows.lock();
        words.extend(estate_revision.map(|revision| (site, Fellow { revision, until })));
        // A handover that it has missed may have replaced this machine.
        let is_in_force = epoch <= Some(own.state().progress.epoch)
            && own.state().affairs.roster.tenure(&own_key) == Tenure::InForce;
        match shown.agrees_with(&own) && is_in_force {
            true => of_one_history.insert(site),
            false => of_one_history.remove(&site),
        };
    }
    match port {
        Port::Transfer(address) => known.note_shown(site, address, shown),
        Port::Dns(address) => known.note_served(cluster, &own, (site, address), served.as_ref()),
    }
    has_answered
}

/// A site that hangs up may run another release. It is called again, only to trade successors' seals.
pub(super) async fn ask_transfer_port(
    ctx: &impl Runtime,
    transfers: &Transfers,
    address: SocketAddr,
    own: Seal,
) -> Option<Seals> {
    let greeting = transfers.node.cluster.greeting();
    let seals = call(ctx, transfers, address, greeting, own.clone()).await?;
    if seals.is_none() {
        let shown = transfers.successor().unwrap_or(own);
        let Seals { successor, .. } =
            call(ctx, transfers, address, STRANGERS_GREETING, shown).await??;
        transfers.hear_seals(Seals { successor, ..Seals::default() });
    }
    seals
}

/// On a new connection, since a stranger gets only one reply. The outer `None` is for no connection.
async fn call(
    ctx: &impl Runtime,
    transfers: &Transfers,
    address: SocketAddr,
    greeting: Greeting,
    shown: Seal,
) -> Option<Option<Seals>> {
    let (mut sink, mut stream) = ctx.dial(transfers.node.hooks.route(address)).await.ok()?;
    super::send(&mut sink, &(greeting, Request::Seals(shown.into()))).await.ok()?;
    Some(match super::receive(&mut stream, MAX_REPLY_BYTES).await {
        Ok(Reply::Seals(seals)) => Some(*seals),
        // It has no place for the connection.
        Ok(Reply::Newest(summary, own)) => {
            Some(Seals { own: Some(*own), successor: Some(summary.seal), ..Seals::default() })
        }
        _ => None,
    })
}

/// After a rollover the seal is only in class CH.
async fn ask_dns_port(ctx: &impl Runtime, origin: &Name, address: SocketAddr) -> Option<Seal> {
    match ask_in_class(ctx, origin, address, Class::IN).await? {
        None => ask_in_class(ctx, origin, address, Class::CH).await?,
        seal => seal,
    }
}

async fn ask_in_class(
    ctx: &impl Runtime,
    origin: &Name,
    address: SocketAddr,
    class: Class,
) -> Option<Option<Seal>> {
    let (mut sink, mut stream) = ctx.dial(address).await.ok()?;
    sink.send(seal_query(origin, class)?).await.ok()?;
    let length = stream.recv(2).await.ok()?.get_u16();
    let reply = stream.recv(length.into()).await.ok()?.coalesce();
    seal_in(&Message::from_octets(reply.as_ref()).ok()?)
}

/// The query for a zone's seal, behind its length as TCP carries it.
pub fn seal_query(origin: &Name, class: Class) -> Option<Vec<u8>> {
    let name = DomainName::from_octets([SEAL_LABEL, origin.as_slice()].concat()).ok()?;
    let mut query = MessageBuilder::new_stream_vec().question();
    query.push((name, Rtype::TXT, class)).ok()?;
    let mut query = query.additional();
    let ask_for_signatures = query.opt(|opt| {
        opt.set_dnssec_ok(true);
        Ok(())
    });
    ask_for_signatures.ok().map(|()| query.finish().as_stream_slice().to_vec())
}

/// The unverified seal in the reply to that. The inner `None` is for a signed record that is no seal.
pub fn seal_in(reply: &Message<&[u8]>) -> Option<Option<Seal>> {
    let mut records = reply.answer().ok()?.limit_to::<UnknownRecordData<_>>();
    let (txt, rrsig) = (records.next()?.ok()?, records.next()?.ok()?);
    Some(Seal::parse(txt.data().data(), rrsig.data().data()))
}
