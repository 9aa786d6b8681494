//! A site has moved to a new machine, whose warden cannot end the replica on the old one.

use septet_ledger::{
    Notice, Site, SiteCard, Statement,
    operators::Action,
    testing::{self, Log},
};
use septet_protocol::{
    Peer, Timing,
    leases::{Fence, Grant, Heights, Leases, Message},
};
use std::time::Duration;

const MOVED: Site = 3;

fn in_force(log: &Log, site: Site) -> Peer {
    Peer { site, identity: log.affairs().roster.card(site).unwrap().member.identity }
}

/// Honest replicas that have restarted at the end of `log`, and hear only each other and the liars 6
/// and 7 for a second. Gives whether the first has a lease then, and what it may publish.
fn side<const N: usize>(members: [Peer; N], log: &Log) -> (bool, u64) {
    let fence = Fence::fetched(log.state());
    let liars = [6, 7].map(|site| in_force(log, site));
    let (timing, mut now) = (Timing::new(&Default::default()), Duration::from_secs(10));
    let mut replicas = members.map(|me| {
        let mut leases = Leases::new(me, [me.site; 16], 5, timing, fence.clone());
        leases.on_alone(now);
        leases.on_start_confirmed();
        leases.begin_asking();
        leases
    });
    for _ in 0..20 {
        now += timing.renewal;
        for (index, me) in members.into_iter().enumerate() {
            let grant = Grant { to: [me.site; 16], asked_at_us: u64::MAX, ..Grant::default() };
            let lie = Message { released: Heights::MAX, grant: Some(grant), ..Message::default() };
            liars.into_iter().for_each(|it| replicas[index].receive(it, lie.clone(), now));
            replicas[index].renew(members.map(|it| it.identity), now);
            replicas[index].settle(now);
            for (to, message) in replicas[index].take_messages() {
                let is_for =
                    |it: &Peer| to.map_or(it.identity != me.identity, |to| to == it.identity);
                let recipients = members.iter().zip(&mut replicas).filter(|it| is_for(it.0));
                recipients.for_each(|(_, leases)| leases.receive(me, message.clone(), now));
            }
        }
    }
    (replicas[0].lease_until() >= now, replicas[0].agreed().records)
}

#[test]
fn a_new_machine_releases_nothing_while_a_holder_may_count_the_old_ones_grants() {
    let mut log = Log::serving(1, 0);
    let [one, two, old, four, five] = [1, 2, MOVED, 4, 5].map(|site| in_force(&log, site));
    let (site_key, member) = (testing::site_key(9), log.keys.member(1));
    let (new, card) = (Peer { identity: member.identity, ..old }, &log.affairs().roster.sites[2]);
    let card = SiteCard { site_key: site_key.verifying_key().to_bytes(), ..card.clone() };
    let mandate = log.mandate(Action::ReplaceSite(card));
    log.append(|block| block.mandates.push(mandate));
    let ticket = Statement::Ticket(log.candidacy(MOVED, member));
    log.post([Notice::sign(&log.cluster.id, MOVED, ticket, &site_key)]);
    let ticketed = log.state().height();
    assert_eq!(side([one, two, old], &log), (true, ticketed));

    // The site cannot move while such a holder may be left.
    log.idle(5_000);
    let opened = log.state().height();
    assert!(!log.affairs().may_acknowledge(opened - 1) && log.affairs().may_acknowledge(opened));
    assert_eq!(side([one, two, old], &log), (false, opened));
    assert_eq!(side([one, two, new], &log), (false, 0));
    assert_eq!(side([one, two, old, new], &log), (true, opened));

    // So its new machine needs neither a sixth site nor anything that an earlier run knew.
    log.finish_resharing();
    assert_eq!(in_force(&log, MOVED).identity, new.identity);
    assert_eq!(side([four, five, new], &log), (true, log.state().height()));
}

#[test]
fn a_resharing_that_moves_no_site_waits_for_no_release() {
    let mut log = Log::serving(1, 0);
    log.open_refresh(MOVED);
    assert!(log.affairs().may_acknowledge(0));
}
