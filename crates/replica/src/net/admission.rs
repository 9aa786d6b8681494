//! Which incarnations may have a link.
//!
//! A new one is admitted as soon as its ticket is executed. One that is replaced has no vote any
//! more, but may have queries to finish and leases to give back, and so is cut off later.

use super::{
    Net,
    directory::{Addresses, Directory, Link},
};
use commonware_macros::select;
use septet_follower::runtime::Runtime;
use septet_protocol::Identity;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

/// For each site: in force at the stored version and at the head, with a ticket, and being dealt to.
const MAX_INCARNATIONS_PER_SITE: usize = 4;

#[derive(Default)]
struct Admitted {
    peers: Addresses,
    /// Those of them that the log no longer names, and when each is cut off.
    leaving: BTreeMap<Identity, SystemTime>,
}

impl Admitted {
    /// True if that changes who is admitted.
    fn follow(&mut self, mut peers: Addresses, grace: Duration, now: SystemTime) -> bool {
        let mut leaving = BTreeMap::new();
        for (identity, &(site, address)) in &self.peers {
            let until = self.leaving.get(identity).copied().unwrap_or(now + grace);
            let of_site = peers.values().filter(|peer| peer.0 == site).count();
            if !peers.contains_key(identity) && now < until && of_site < MAX_INCARNATIONS_PER_SITE {
                peers.insert(*identity, (site, address));
                leaving.insert(*identity, until);
            }
        }
        std::mem::replace(self, Self { peers, leaving }).peers != self.peers
    }
}

/// Keeps the `directory` current, and passes each new link to `begin`. Never ends.
pub async fn follow_rosters(ctx: &impl Runtime, directory: &Directory, begin: impl Fn(Arc<Link>)) {
    let (net, mut admitted) = (&directory.net, Admitted::default());
    loop {
        let (height, stored_height) =
            (net.chain.head.with(|head| head.progress.height), net.chain.stored.height());
        if admitted.follow(named(net), net.node.timing.farewell, ctx.current()) {
            directory.admit(&admitted.peers).into_iter().for_each(&begin);
        }
        directory.announce_cut_off();
        select! {
            _ = net.chain.head.until(|head| head.progress.height != height) => {},
            _ = net.chain.stored.after(stored_height) => {},
            _ = ctx.sleep(net.node.timing.retry) => {},
        }
    }
}

fn named(net: &Net) -> Addresses {
    let (head, stored) = (net.chain.head.get(), net.chain.stored.get());
    let in_force_on_disk = stored.iter().flat_map(|v| &v.state().affairs.roster.sites);
    let at_head = head
        .affairs
        .incarnations()
        .filter_map(|(site, member)| Some((head.affairs.roster.machine_of(site, member)?, member)));
    (in_force_on_disk.map(|card| (card, &card.member)).chain(at_head))
        .filter(|(card, member)| !net.peers.is_forked_peer(card.id, &member.identity))
        .map(|(card, member)| {
            let address = card.link_address(member.incarnation);
            (member.identity, (card.id, net.hooks.route(address)))
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_does_not_wait_for_those_that_leave() {
        let mut admitted = Admitted::default();
        let mut admitted_with = |named: u8, now_s| {
            let named = [([named; 32], (1, ([0; 4], 0).into()))].into();
            let now = SystemTime::UNIX_EPOCH + Duration::from_secs(now_s);
            admitted.follow(named, Duration::from_secs(2), now);
            Vec::from_iter(admitted.peers.keys().map(|identity| identity[0]))
        };
        assert_eq!(admitted_with(1, 0), [1]);
        assert_eq!(admitted_with(2, 5), [1, 2]);
        assert_eq!(admitted_with(3, 6), [1, 2, 3]);
        assert_eq!(admitted_with(3, 7), [2, 3]);
        assert_eq!(admitted_with(3, 8), [3]);
        let most = (4..20).map(|named| admitted_with(named, 9).len()).max();
        assert_eq!(most, Some(MAX_INCARNATIONS_PER_SITE));
    }
}
