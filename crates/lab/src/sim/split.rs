//! An attack on freshness at a handover, in which a site's two incarnations grant leases to
//! different sides of the cluster.
//!
//! Two hostile sites grant and release everything. The honest ones form two sides, between which
//! every renewal of a lease is lost. Each side has a quorum only with the recovering site, of which
//! it gets one incarnation. The victim then stops hearing of new blocks, just before or just after
//! the handover, while its side goes on granting it leases. The other side must publish nothing
//! that the victim's answers lack, marked or not.

use super::{Outcome, Plot, Violation, clients, faults::take_over, script::Script, world::World};
use crate::hostile::Attack;
use septet_ledger::{Affairs, Site};
use septet_protocol::{Peer, leases::Message, wire::Lane};
use std::{sync::Arc, time::Duration};

const VICTIM: Site = 1;
const VICTIMS_SIDE: [Site; 2] = [VICTIM, 2];
const RECOVERING: Site = 3;
const LIARS: [Site; 2] = [6, 7];
/// Far below the setting, so that several updates are saved within one lease.
const DELAY: Duration = Duration::from_millis(2);
const LOOK_AGAIN: Duration = Duration::from_millis(1);
const SPLIT_LIMIT: Duration = Duration::from_secs(10);
const DEAFNESS: Duration = Duration::from_millis(500);

/// Runs four handovers: with each incarnation on the victim's side, and each time of deafness.
pub fn attack(seed: u64) -> Outcome {
    super::play(seed, Plot::Split, None, None)
}

pub(super) fn script() -> Script {
    let (poll, max_thinking) = (Duration::from_millis(20), Duration::from_millis(20));
    Script { poll, max_thinking, ..Script::quiet(7) }
}

pub(super) async fn tell(world: &World) -> Result<(), Violation> {
    for from in world.sites() {
        world.sites().for_each(|to| world.network.link(from, to, |link| link.delay = DELAY));
    }
    clients::wait_until_all_is_well(world).await?;
    LIARS.into_iter().for_each(|site| take_over(world, site, [Attack::FalseLease].into()));
    for victim_has_successor in [false, true] {
        for is_deaf_early in [false, true] {
            let old = world.warden(RECOVERING).incarnation().number;
            let old_identity = identity_in_force(&victims_affairs(world));
            let mut split = Split { old_identity, victim_has_successor, is_deaf: false };
            world.warden(RECOVERING).recover(false);
            let is_time = || {
                let affairs = victims_affairs(world);
                let is_near = affairs.open.as_ref().is_some_and(|open| !open.dealings.is_empty());
                identity_in_force(&affairs) != old_identity || (is_deaf_early && is_near)
            };
            split.hold_until(world, is_time).await;
            world.wait_for("the handover's last blocks", is_time).await?;
            split.is_deaf = true;
            tracing::info!(victim_has_successor, is_deaf_early, "the victim hears only of leases");
            let end = world.time.now() + DEAFNESS;
            split.hold_until(world, || world.time.now() >= end).await;
            each_process(world, |_, tap| tap.lose(None));
            let is_over = || world.warden(RECOVERING).incarnation().number > old;
            world.wait_for("a handover", is_over).await?;
            clients::wait_until_all_is_well(world).await?;
        }
    }
    Ok(())
}

#[derive(Clone, Copy)]
struct Split {
    old_identity: [u8; 32],
    victim_has_successor: bool,
    is_deaf: bool,
}

impl Split {
    async fn hold_until(self, world: &World, is_over: impl Fn() -> bool) {
        let deadline = world.time.now() + SPLIT_LIMIT;
        while !is_over() && world.time.now() < deadline {
            each_process(world, |from, tap| {
                tap.lose(Some(Arc::new(move |lane, to, bytes| self.loses(from, lane, to, bytes))));
            });
            if self.is_deaf {
                world.checkers.borrow_mut().live.note_deafness(VICTIM);
            }
            world.time.sleep(LOOK_AGAIN).await;
        }
    }

    fn loses(self, from: Peer, lane: Lane, to: Peer, bytes: &[u8]) -> bool {
        if lane != Lane::Leases {
            return self.is_deaf && to.site == VICTIM;
        }
        let is_renewal = borsh::from_slice(bytes).is_ok_and(|it: Message| it.ask.is_some());
        let are_honest = !LIARS.contains(&from.site) && !LIARS.contains(&to.site);
        is_renewal && are_honest && self.is_with_victim(from) != self.is_with_victim(to)
    }

    fn is_with_victim(self, peer: Peer) -> bool {
        match peer.site {
            RECOVERING => (peer.identity != self.old_identity) == self.victim_has_successor,
            site => VICTIMS_SIDE.contains(&site),
        }
    }
}

fn each_process(world: &World, act: impl Fn(Peer, &super::tap::Tap)) {
    for site in world.sites() {
        for process in world.warden(site).processes() {
            process.tap.hostile.inside().inspect(|inside| act(inside.me(), &process.tap));
        }
    }
}

fn victims_affairs(world: &World) -> Affairs {
    let inside = world.warden(VICTIM).replica().and_then(|it| it.tap.hostile.inside());
    inside.expect("it runs").head().1
}

fn identity_in_force(affairs: &Affairs) -> [u8; 32] {
    affairs.roster.card(RECOVERING).expect("a roster names every site").member.identity
}
