//! A site has moved to a new machine, whose warden cannot end the replica on the old one.

use septet_ledger::{Affairs, Site, testing::Log};
use septet_replica::{
    Peer, Timing,
    leases::{Fence, Grant, Leases, MAX_ROSTER_AGE, Message},
};
use std::time::Duration;

const MOVED: Site = 3;
const NEW: Peer = Peer { site: MOVED, identity: [33; 32] };

fn peer(site: Site) -> Peer {
    Peer { site, identity: [site; 32] }
}

/// Three honest replicas that have fenced `fence`, and hear only each other and the liars 6 and 7 for
/// a second. Gives whether the first has a lease then, and what it may publish.
fn side(members: [Peer; 3], fence: &Fence) -> (bool, u64) {
    let (timing, mut now) = (Timing::new(&Default::default()), Duration::from_secs(10));
    let mut replicas = members.map(|me| {
        let mut leases = Leases::new(me, [me.site; 16], 5, timing, Fence::default());
        leases.on_first_run();
        leases.on_alone(now);
        leases.begin_asking();
        leases.fence(fence.clone());
        leases
    });
    for _ in 0..20 {
        now += timing.renewal;
        for (index, me) in members.into_iter().enumerate() {
            let grant = Grant { to: [me.site; 16], asked_at_us: u64::MAX, ..Grant::default() };
            let lie = Message { released: u64::MAX, grant: Some(grant), ..Message::default() };
            [6, 7].into_iter().for_each(|it| replicas[index].receive(peer(it), lie.clone(), now));
            replicas[index].renew(members.map(|it| it.identity), now);
            replicas[index].settle(now);
            for (to, message) in replicas[index].take_messages() {
                let is_for = |it: &Peer| to.map_or(it.site != me.site, |to| to == it.identity);
                let recipients = members.iter().zip(&mut replicas).filter(|it| is_for(it.0));
                recipients.for_each(|(_, leases)| leases.receive(me, message.clone(), now));
            }
        }
    }
    (replicas[0].lease_until() >= now, replicas[0].agreed())
}

#[test]
fn a_new_machine_releases_nothing_while_a_holder_may_count_the_old_ones_grants() {
    let roster = (1..=7).map(|site| peer(site).identity).collect();
    let before = Fence { height: 1, roster, ..Fence::default() };
    assert_eq!(side([1, 2, MOVED].map(peer), &before), (true, 1));

    let log = Log::serving(1, 0);
    let (mut progress, mut affairs): (_, Affairs) = (log.state().progress, log.affairs().clone());
    let roster = std::sync::Arc::make_mut(&mut affairs.roster);
    for card in &mut roster.sites {
        card.member.identity = if card.id == MOVED { NEW.identity } else { [card.id; 32] };
    }
    let moved_at_ms = progress.clock.steady_ms;
    roster.moved_at_ms.insert(MOVED, moved_at_ms);
    let mut is_published_after = |time: Duration| {
        progress.clock.steady_ms = moved_at_ms + time.as_millis() as u64;
        side([peer(4), peer(5), NEW], &Fence::executed(&progress, &affairs)).1 > 1
    };
    assert!(!is_published_after(MAX_ROSTER_AGE));
    assert!(is_published_after(2 * MAX_ROSTER_AGE));
}
