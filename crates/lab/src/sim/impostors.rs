//! An attack on freshness with identities that were stolen in two key periods.
//!
//! The victim hears of no new version. The attacker holds two sites until their handover, goes on
//! speaking as their replaced incarnations, and then takes two more. It has never exposed more than
//! f sites in one key period, and yet it has four identities of the roster that the victim still
//! believes. With the victim's own, their grants would be a quorum.

use super::{Outcome, Plot, Violation, clients, faults::take_over, world::World};
use crate::hostile::Attack;
use septet_ledger::Site;
use septet_protocol::{Peer, wire::Lane};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

const VICTIM: Site = 1;
const OUT_OF_REACH: [Site; 2] = [2, 3];
const TAKEN_FIRST: [Site; 2] = [4, 5];
const TAKEN_LATER: [Site; 2] = [6, 7];
const LOOK_AGAIN: Duration = Duration::from_millis(1);
const FOR_GOOD: Duration = Duration::from_secs(86_400);
/// Time for a site to erase the last period's secrets, and for its last honest grant to run out.
const ERASING: Duration = Duration::from_millis(500);
/// Time for several updates to be saved, and for the victim to be asked for them.
const ATTACK: Duration = Duration::from_secs(4);

/// Runs the attack on seven sites.
pub fn attack(seed: u64) -> Outcome {
    super::play(seed, Plot::Impostors, None, None)
}

pub(super) async fn tell(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    for other in OUT_OF_REACH {
        for (from, to) in [(VICTIM, other), (other, VICTIM)] {
            world.network.link(from, to, |link| link.cut_until = FOR_GOOD);
        }
        world.network.break_between(VICTIM, other);
    }
    commonware_macros::select! {
        ending = move_on(world) => ending,
        never = keep_the_victim_behind(world) => never,
    }
}

async fn move_on(world: &World) -> Result<(), Violation> {
    let take = |site| take_over(world, site, [Attack::FalseLease].into());
    for site in TAKEN_FIRST {
        take(site);
        world.warden(site).recover(false);
        world.warden(site).keeps_its_replica = true;
    }
    let has_new_roster = |site| {
        let stored = world.warden(site).replica().and_then(|process| process.replica.stored());
        stored.is_some_and(|version| {
            let cards = TAKEN_FIRST.map(|site| version.state().affairs.roster.card(site));
            cards.into_iter().flatten().all(|card| card.member.incarnation > 1)
        })
    };
    world.wait_for("the handover", || TAKEN_LATER.into_iter().all(has_new_roster)).await?;
    world.time.sleep(ERASING).await;
    TAKEN_LATER.into_iter().for_each(take);
    let saved = || world.progress.saved[0].get();
    let before = saved();
    world.time.sleep(ATTACK).await;
    world.wait_for("a saved update", || saved() > before).await?;
    let victim = world.warden(VICTIM).replica().expect("it runs").replica.status();
    if victim.silent == OUT_OF_REACH && victim.roster.iter().all(|number| *number == 1) {
        tracing::info!("the victim hears four identities of its roster");
    }
    Ok(())
}

/// The network loses all that the four sites in its reach send it, except what concerns leases.
/// It also loses their reports on whom they hear, so that none of them relays the links that are cut.
async fn keep_the_victim_behind(world: &World) -> Result<(), Violation> {
    loop {
        for site in TAKEN_FIRST.into_iter().chain(TAKEN_LATER) {
            for process in world.warden(site).processes() {
                let loses = |lane, to: Peer, bytes: &[u8]| {
                    (to.site == VICTIM && lane != Lane::Leases)
                        || super::tap::is_report(lane, bytes)
                };
                process.tap.lose(Some(Arc::new(loses)));
                process.tap.withholds_versions.store(true, Relaxed);
            }
        }
        world.time.sleep(LOOK_AGAIN).await;
    }
}
