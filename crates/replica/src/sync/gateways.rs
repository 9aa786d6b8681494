//! Lets a site use the transfer ports when its calls come from another address than its card's,
//! as through a gateway.
//!
//! 1. The source tells a stranger the address that it sees.
//! 2. The caller remembers that, and claims to be some site's incarnation.
//! 3. The source calls that incarnation at the address on its card, and asks what it was told.
//!
//! **Rule:** an address counts as a site's only on the word of who answers at the site's card, and
//! it then uses that site's share. So a claim gives a stranger nothing, and a hostile site no more.

use super::{MAX_REQUEST_BYTES, Reply, Request};
use crate::{Runtime, shared::Shared};
use commonware_utils::sync::Mutex;
use septet_ledger::Site;
use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    time::{Duration, SystemTime},
};

/// What a hostile incarnation has named soon counts no more. A sound one claims again.
const LIFETIME: Duration = Duration::from_secs(60);
/// Strangers can cause one call to each port in this time. It serves the true site just as well.
const CALL_INTERVAL: Duration = Duration::from_millis(500);
/// For a stranger's connection in all.
pub const STRANGERS_TIME: Duration = Duration::from_secs(3);

/// The source's side. Both tables are by the transfer address on a card.
#[derive(Default)]
pub struct Gateways {
    /// With the time until which each counts.
    named: Mutex<BTreeMap<SocketAddr, (IpAddr, SystemTime)>>,
    called_at: Mutex<BTreeMap<SocketAddr, SystemTime>>,
}

impl Gateways {
    /// The hosts on the cards of the sites that have named `from`.
    pub fn hosts_behind(&self, from: IpAddr, now: SystemTime) -> Vec<IpAddr> {
        let mut named = self.named.lock();
        named.retain(|_, (_, until)| now < *until);
        named.iter().filter(|(_, it)| it.0 == from).map(|(port, _)| port.ip()).collect()
    }

    /// Asks that incarnation of `site` from where it calls.
    pub async fn ask(&self, ctx: &impl Runtime, shared: &Shared, site: Site, incarnation: u64) {
        let roster = shared.head.get().affairs.roster;
        let cards = roster.cards().filter(|card| card.id == site);
        let ask = async |port: SocketAddr| {
            self.take_turn(port, ctx.current()).then_some(())?;
            let (mut sink, mut stream) = ctx.dial(shared.conduct.route(port)).await.ok()?;
            let request = Request::Address { told_by: shared.site };
            super::send(&mut sink, &(shared.cluster.id, request)).await.ok()?;
            let reply = super::receive(&mut stream, MAX_REQUEST_BYTES).await.ok()?;
            let Reply::Address(address) = reply else { return None };
            self.named.lock().insert(port, (address, ctx.current() + LIFETIME))
        };
        let ports = Vec::from_iter(cards.map(|card| card.transfer_address(incarnation)));
        futures::future::join_all(ports.into_iter().map(&ask)).await;
    }

    fn take_turn(&self, port: SocketAddr, now: SystemTime) -> bool {
        let mut called_at = self.called_at.lock();
        called_at.retain(|_, at| now < *at + CALL_INTERVAL);
        let is_due = !called_at.contains_key(&port);
        called_at.entry(port).or_insert(now);
        is_due
    }
}

/// The caller's answer to the question of `site`.
pub fn address_told_by(shared: &Shared, site: Site) -> Option<Reply> {
    shared.seen_as.with(|seen_as| seen_as.get(&site).copied()).map(Reply::Address)
}
