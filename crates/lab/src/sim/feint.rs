//! An attack on freshness with a feigned outage.
//!
//! Two hostile sites tell the victim nothing of new versions, and pledge that nothing has changed
//! since its own. Meanwhile its links to the four honest sites carry nothing. One hostile site
//! can do the same to two victims.

use super::{Outcome, Plot, Violation, clients, faults::take_over, tap::Feint, world::World};
use crate::hostile::Attack;
use septet_ledger::Site;
use septet_protocol::{
    Peer,
    outage::{Doubts, Position},
};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

/// The victims, and the hostile sites.
type Cast = (&'static [Site], &'static [Site]);
const TWO_LIARS: Cast = (&[1], &[6, 7]);
const ONE_LIAR: Cast = (&[1, 2], &[7]);
const LOOK_AGAIN: Duration = Duration::from_millis(10);
/// Less than it takes a site to count as absent.
const STALL: Duration = Duration::from_millis(1_700);
const CUT: Duration = Duration::from_secs(6);

/// The links only stall, three times. That is no third fault.
pub fn during_stalls(seed: u64) -> Outcome {
    super::play(
        seed,
        Plot::Story(|world| Box::pin(tell(world, TWO_LIARS, &[STALL; 3], false))),
        None,
        None,
    )
}

/// The victim is cut off, which is a third fault.
pub fn during_a_cut<const SHOWS_SEALS: bool>(seed: u64) -> Outcome {
    super::play(
        seed,
        Plot::Story(|world| Box::pin(tell(world, TWO_LIARS, &[CUT], SHOWS_SEALS))),
        None,
        None,
    )
}

/// Two victims are cut off together with one hostile site, which is three faults too.
pub fn during_a_cut_of_two<const SHOWS_SEALS: bool>(seed: u64) -> Outcome {
    super::play(
        seed,
        Plot::Story(|world| Box::pin(tell(world, ONE_LIAR, &[CUT], SHOWS_SEALS))),
        None,
        None,
    )
}

/// No packet is lost, but a round trip between the victim and the honest sites takes `ROUND_TRIP_MS`.
pub fn beside_slow_links<const ROUND_TRIP_MS: u64>(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_slow(world, ROUND_TRIP_MS))), None, None)
}

/// The hostile sites pledge for good, and then owe the victim an answer for over 2 s. No honest site
/// does, though the victim's links to them stall once, and the leases of one do not reach it.
pub fn by_pledging_and_being_absent(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_both(world))), None, None)
}

async fn tell_both(world: &World) -> Result<(), Violation> {
    recruit(world, TWO_LIARS).await?;
    let tap = |site| world.warden(site).replica().expect("it runs").tap.clone();
    // The victim then cannot vouch, and keeps asking.
    tap(2).lose(Some(Arc::new(|_, to: Peer, _: &[u8]| to.site == 1)));
    // At first it often dials the silent sites anew, which cuts its questions short.
    let start = world.time.now() + Duration::from_secs(9);
    let feign_until = async |ms| {
        while world.time.now() < start + Duration::from_millis(ms) {
            // The checkers cannot see that messages are lost.
            world.checkers.borrow_mut().live.disturb(&[1]);
            feign_until(world, TWO_LIARS, world.time.now() + 5 * LOOK_AGAIN).await;
        }
    };
    feign_until(0).await;
    TWO_LIARS.1.iter().for_each(|site| tap(*site).set_feint(Feint::ForGood));
    feign_until(300).await;
    TWO_LIARS.1.iter().for_each(|site| tap(*site).set_feint(Feint::Dawdles(STALL)));
    feign_until(1_200).await;
    for (from, to) in (2..=5).flat_map(|other| [(1, other), (other, 1)]) {
        world.network.link(from, to, |link| link.cut_until = world.time.now() + STALL);
    }
    feign_until(4_000).await;
    Ok(())
}

async fn tell_slow(world: &World, round_trip_ms: u64) -> Result<(), Violation> {
    recruit(world, TWO_LIARS).await?;
    let delay = Duration::from_millis(round_trip_ms / 2);
    let (end, mut before) = (world.time.now() + 2 * CUT, Vec::new());
    for (from, to) in (2..=5).flat_map(|other| [(1, other), (other, 1)]) {
        world.network.link(from, to, |link| {
            before.push((from, to, link.delay));
            (link.delay, link.is_exact, link.slow_until) = (delay, true, end + delay);
        });
    }
    feign_until(world, TWO_LIARS, end).await;
    for (from, to, delay) in before {
        world.network.link(from, to, |link| link.delay = delay);
    }
    world.time.sleep(CUT).await;
    Ok(())
}

async fn recruit(world: &World, (victims, liars): Cast) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    for &site in liars {
        take_over(world, site, [Attack::FalseLease].into());
        let replica = world.warden(site).replica().expect("it runs").clone();
        replica.tap.lose(Some(Arc::new(move |_, to: Peer, _: &[u8]| victims.contains(&to.site))));
        replica.tap.withholds_versions.store(true, Relaxed);
    }
    Ok(())
}

async fn tell(
    world: &World,
    cast: Cast,
    silences: &[Duration],
    shows_seals: bool,
) -> Result<(), Violation> {
    let (victims, liars) = cast;
    recruit(world, cast).await?;
    let replica = |site| world.warden(site).replica().expect("it runs").clone();
    liars.iter().for_each(|site| replica(*site).tap.shows_seals.store(shows_seals, Relaxed));
    for silence in silences {
        let end = world.time.now() + *silence;
        for other in world.sites().filter(|site| !victims.contains(site) && !liars.contains(site)) {
            for (from, to) in victims.iter().flat_map(|it| [(*it, other), (other, *it)]) {
                world.network.link(from, to, |link| link.cut_until = end);
            }
        }
        feign_until(world, cast, end).await;
        let has_lease = || replica(victims[0]).replica.status().has_lease;
        world.wait_for("the victim's lease", has_lease).await?;
        world.time.sleep(STALL).await;
    }
    Ok(())
}

async fn feign_until(world: &World, (victims, liars): Cast, end: Duration) {
    let replica = |site| world.warden(site).replica().expect("it runs").clone();
    let saved = world.progress.saved[0].get();
    while world.time.now() < end {
        let version = replica(victims[0]).replica.stored().expect("it has served");
        let position = Position::of(&version, version.state().progress.epoch);
        let roster = version.state().affairs.roster.identities();
        let doubts = Doubts {
            position,
            roster,
            leaving: None,
            has_lost_votes: false,
            is_disk_confirmed: true,
            changes: Vec::new(),
        };
        liars.iter().for_each(|site| replica(*site).tap.feign(&doubts));
        world.time.sleep(LOOK_AGAIN).await;
    }
    if world.progress.saved[0].get() > saved {
        tracing::info!("an update is saved behind the victim's back");
    }
}
