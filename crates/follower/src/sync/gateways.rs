//! Lets a site use the transfer ports when its calls come from another address than its card's,
//! as through a gateway.
//!
//! 1. The source tells a stranger the address that it sees.
//! 2. The caller remembers that, and claims to be some site's incarnation.
//! 3. The source calls that incarnation at the address on its card, and asks what it was told.
//!
//! **Rule:** an address counts only while who answers at some site's card names it. So a claim gives
//! a stranger nothing, and a thief's accomplice is put out with the thief. For that, a caller also
//! names what a source has told it only while that incarnation of the source is in force.
//!
//! **Rule:** such an address has a share of its own. A hostile site can name another's gateway, and
//! must not decide whose share that uses. It gains two shares, since each port has one name at a time.

use super::{MAX_REQUEST_BYTES, Reply, Request, transfers::Told, transfers::card_in_force};
use crate::{
    runtime::{Runtime, Watched},
    sync::Transfers,
};
use commonware_macros::select;
use commonware_utils::sync::Mutex;
use futures::future::join_all;
use septet_ledger::Site;
use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    time::{Duration, SystemTime},
};

/// For so long a name counts, and cannot be changed. While it is in use it is confirmed at half time.
const LIFETIME: Duration = Duration::from_secs(20);
/// Strangers can cause one call to each port in this time. It serves the true site just as well.
const CALL_INTERVAL: Duration = Duration::from_millis(500);
const CALL_LIMIT: Duration = Duration::from_secs(3);

/// The source's side. Both tables are by the transfer address on a card.
#[derive(Default)]
pub struct Gateways {
    /// With the time until which each counts.
    named: Watched<BTreeMap<SocketAddr, (IpAddr, SystemTime)>>,
    called_at: Mutex<BTreeMap<SocketAddr, SystemTime>>,
}

impl Gateways {
    /// Whether some site names `address`.
    pub fn has(&self, address: IpAddr, now: SystemTime) -> bool {
        !self.ports_naming(address, now).is_empty()
    }

    /// Each with the time until which that counts.
    fn ports_naming(&self, address: IpAddr, now: SystemTime) -> Vec<(SocketAddr, SystemTime)> {
        self.named.with(|named| {
            named.retain(|_, (_, until)| now < *until);
            named.iter().filter(|(_, it)| it.0 == address).map(|(port, it)| (*port, it.1)).collect()
        })
    }

    /// A caller at `from` claims to be that incarnation of `site`. This must not be cancelled, or a
    /// stranger could waste every turn for a call.
    pub async fn check_claim(
        &self,
        ctx: &impl Runtime,
        transfers: &Transfers,
        from: IpAddr,
        (site, incarnation): (Site, u64),
    ) {
        let check = async |port| match self.take_turn(port, ctx.current()) {
            true => self.call(ctx, transfers, port).await,
            // Another's call may be under way.
            false => select! {
                _ = self.named.until(|named| named.values().any(|it| it.0 == from)) => {},
                _ = ctx.sleep(CALL_INTERVAL) => {},
            },
        };
        let roster = transfers.chain.head.get().affairs.roster;
        let cards = roster.cards().filter(|card| card.id == site);
        let ports = Vec::from_iter(cards.map(|card| card.transfer_address(incarnation)));
        join_all(ports.into_iter().map(&check)).await;
    }

    /// Returns when no site names `address` any more.
    pub async fn lapse(&self, ctx: &impl Runtime, transfers: &Transfers, address: IpAddr) {
        while self.has(address, ctx.current()) {
            let (now, roster) = (ctx.current(), transfers.chain.head.get().affairs.roster);
            let mut due = self.ports_naming(address, now);
            due.retain(|(port, until)| {
                *until < now + LIFETIME / 2
                    && roster.cards().any(|card| card.host == port.ip())
                    && self.take_turn(*port, now)
            });
            join_all(due.into_iter().map(|(port, _)| self.call(ctx, transfers, port))).await;
            ctx.sleep(CALL_INTERVAL).await;
        }
    }

    /// Asks who answers at `port` from where it calls.
    async fn call(&self, ctx: &impl Runtime, transfers: &Transfers, port: SocketAddr) {
        let exchange = async {
            let (mut sink, mut stream) = ctx.dial(transfers.node.hooks.route(port)).await.ok()?;
            let request = Request::Address { told_by: transfers.node.site };
            super::send(&mut sink, &(transfers.node.cluster.greeting(), request)).await.ok()?;
            super::receive(&mut stream, MAX_REQUEST_BYTES).await.ok()
        };
        let reply = select! {
            reply = exchange => reply,
            _ = ctx.sleep(CALL_LIMIT) => None,
        };
        let (Some(Reply::Address(address)), now) = (reply, ctx.current()) else { return };
        self.named.update(|named| {
            if named.get(&port).is_none_or(|(old, until)| *old == address || *until <= now) {
                named.insert(port, (address, now + LIFETIME));
            }
        });
    }

    fn take_turn(&self, port: SocketAddr, now: SystemTime) -> bool {
        let mut called_at = self.called_at.lock();
        called_at.retain(|_, at| now < *at + CALL_INTERVAL);
        let is_due = !called_at.contains_key(&port);
        called_at.entry(port).or_insert(now);
        is_due
    }
}

/// Notes that `site` has told it `address` at `port`.
pub fn remember(
    transfers: &Transfers,
    site: Site,
    port: SocketAddr,
    address: IpAddr,
    at: SystemTime,
) {
    let in_force = card_in_force(transfers, site)
        .filter(|card| card.transfer_address(card.member.incarnation) == port)
        .map(|card| card.member.incarnation);
    transfers.seen_as.update(|seen_as| {
        let before = seen_as.get(&site).filter(|it| it.address == address).and_then(|it| it.by);
        seen_as.insert(site, Told { address, by: in_force.or(before), at })
    });
}

/// The caller's answer to the question of `site`. Until it has caught up, it cannot know who is in force.
pub fn address_told_by(transfers: &Transfers, site: Site, now: SystemTime) -> Option<Reply> {
    let told = transfers.seen_as.with(|seen_as| seen_as.get(&site).copied())?;
    let is_in_force = told.by == Some(card_in_force(transfers, site)?.member.incarnation);
    let counts = is_in_force || now < told.at + LIFETIME || !transfers.chain.caught_up.get();
    counts.then_some(Reply::Address(told.address))
}
