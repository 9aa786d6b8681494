//! Outages that begin at each moment of an update's life, and the SOA in the denials meanwhile.

use super::{
    Outcome, Plot, Violation,
    check::Promise,
    clients,
    faults::{Blow, take_over},
    machine::{HARMLESS_SKEW_MS, USUAL_FLUSH},
    planted::Bug,
    tap::Tap,
    workload::Question,
    world::World,
};
use crate::{dns::Reply, hostile::Attack, zone::dice};
use commonware_macros::select;
use domain::base::iana::Rcode;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rand::{RngExt, seq::SliceRandom};
use septet_ledger::{Delays, Site};
use septet_protocol::{
    Peer,
    outage::{Doubts, Position},
    wire::{BatchId, Lane, SigningMessage},
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

const DELAY: Duration = Duration::from_millis(25);
/// From one outage to the next it begins so much later after an update is sent.
const STEP: Duration = Duration::from_millis(25);
const OUTAGES: u32 = 10;
/// For the others to find three sites absent, or a restarted one present.
const SETTLING: Duration = Duration::from_secs(4);
const LIAR: Site = 7;
/// From this seed on, the zone has had a serial for each site before its sites are divided.
pub const OF_AGE: u64 = 40;

/// Three sites lose their power, or with an odd seed are cut off from the four. In every other outage
/// the four are then restarted, one by one.
pub fn outages(seed: u64) -> Outcome {
    let plot = Plot::Story(|world| Box::pin(tell(world, false)));
    super::play_at(Some(Delays::uniform(DELAY)), seed, plot, None, None)
}

/// The same, and all sites that run must give denials an SOA.
pub fn outages_with_soas(seed: u64) -> Outcome {
    let plot = Plot::Story(|world| Box::pin(tell(world, true)));
    super::play_at(Some(Delays::uniform(DELAY)), seed, plot, None, None)
}

async fn tell(world: &World, needs_soas: bool) -> Result<(), Violation> {
    select! {
        ending = strike(world, needs_soas) => ending,
        violation = clients::ask_steadily(world, Question::Ds(0)) => Err(violation),
    }
}

async fn strike(world: &World, needs_soas: bool) -> Result<(), Violation> {
    let mut blow = Blow { world, dice: dice(world.seed, b'h', 0) };
    if needs_soas {
        come_of_age(world).await?;
    }
    for outage in 0..OUTAGES {
        clients::wait_until_all_is_well(world).await?;
        let sent = world.progress.sent[0].get();
        world.wait_for("an update", || world.progress.sent[0].get() > sent).await?;
        world.time.sleep(STEP * outage + blow.dice.random_range(Duration::ZERO..STEP)).await;

        let mut sites = Vec::from_iter(world.sites());
        sites.shuffle(&mut blow.dice);
        let (three, four) = sites.split_at(3);
        let restarts = if outage % 2 == 1 { four } else { &[] };
        let end = world.time.now() + SETTLING * (2 + restarts.len().min(1) as u32 * 2);
        for lost in three {
            if world.seed.is_multiple_of(2) {
                blow.cut_power(*lost, end);
                continue;
            }
            for (from, to) in four.iter().flat_map(|other| [(*lost, *other), (*other, *lost)]) {
                world.network.link(from, to, |link| link.cut_until = end);
            }
        }
        world.time.sleep(SETTLING).await;
        let sure = if needs_soas { &sites[..] } else { &[] };
        expect_soas(world, &sites, sure).await?;
        for site in restarts {
            world.warden(*site).kill(true, world.time.now());
            world.time.sleep(SETTLING / 4).await;
        }
        if !restarts.is_empty() {
            world.time.sleep(SETTLING).await;
            expect_soas(world, &sites, sure).await?;
        }
        world.time.until(end).await;
    }
    clients::wait_until_all_is_well(world).await
}

/// Four sites are lost between the signatures of a version's records and its seal.
pub fn three_survivors() -> Outcome {
    let plot = Plot::Story(|world| Box::pin(lose(world, 4, BatchId::SEAL_PART, |_| {})));
    super::play(0, plot, None, None)
}

/// Three sites are lost at that moment.
pub fn four_survivors() -> Outcome {
    let plot = Plot::Story(|world| Box::pin(lose(world, 3, BatchId::SEAL_PART, |_| {})));
    super::play(0, plot, None, None)
}

/// One of the four that are left is hostile, and pledges that it has no doubts.
pub fn beside_a_liar() -> Outcome {
    fn lie(world: &World) {
        take_over(world, LIAR, [].into());
        feign(world, LIAR);
    }
    let plot = Plot::Story(|world| Box::pin(lose(world, 3, BatchId::SEAL_PART, lie)));
    super::play(0, plot, None, None)
}

/// Site 3 is lost at that moment, and two hostile sites fall silent towards their peers.
pub fn beside_two_silent_liars() -> Outcome {
    async fn tell(world: &World) -> Result<(), Violation> {
        come_of_age(world).await?;
        [1, 2].into_iter().for_each(|site| take_over(world, site, [].into()));
        stop_signing(world, &[1, 2, 3], BatchId::SEAL_PART);
        world.time.sleep(Duration::from_millis(1_500)).await;
        [1, 2].into_iter().for_each(|site| take_over(world, site, [Attack::Silent].into()));
        Blow { world, dice: dice(world.seed, b'h', 1) }
            .cut_power(3, world.time.now() + 2 * SETTLING);
        world.time.sleep(SETTLING).await;
        expect_soas(world, &[4, 5, 6, 7], &[4, 5, 6, 7]).await
    }
    super::play(0, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

/// One of the four that are left is restarted at once.
pub fn restarted_early() -> Outcome {
    fn restart(world: &World) {
        world.warden(7).kill(true, world.time.now());
    }
    let plot = Plot::Story(|world| Box::pin(lose(world, 3, BatchId::SEAL_PART, restart)));
    super::play(0, plot, None, None)
}

/// Three honest sites stop at one version, and three at the next. A hostile site sides with each in turn.
pub fn two_versions(seed: u64) -> Outcome {
    let plot = Plot::Story(|world| Box::pin(divide_excused(world, 4)));
    super::play_at(Some(Delays::uniform(DELAY)), seed, plot, None, None)
}

/// The same, but the two sides are wholly cut off from each other, which is four faults.
pub fn two_versions_across_a_split(seed: u64) -> Outcome {
    let plot = Plot::Story(|world| Box::pin(divide_excused(world, 6)));
    super::play_at(Some(Delays::uniform(DELAY)), seed, plot, None, None)
}

async fn divide_excused(world: &World, last_cut_off: Site) -> Result<(), Violation> {
    // The checkers cannot see that messages are lost, and would expect updates to be saved.
    let excuse = async {
        loop {
            world.checkers.borrow_mut().live.disturb(&[]);
            world.time.sleep(STEP).await;
        }
    };
    select! {
        ending = divide(world, last_cut_off) => ending,
        ending = excuse => ending,
    }
}

/// Sites 1 to 3 get no more messages from the others once those have seen a block notarized. Their
/// transfer ports stay in reach, except that sites 4 to `last_cut_off` are cut off from them.
async fn divide(world: &World, last_cut_off: Site) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    if world.seed >= OF_AGE {
        come_of_age(world).await?;
    }
    take_over(world, LIAR, [].into());
    let (newest, last) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicU64::new(u64::MAX)));
    for site in 4..=LIAR {
        let (newest, last) = (newest.clone(), last.clone());
        tap(world, site).lose(Some(Arc::new(move |lane, to: Peer, bytes: &[u8]| {
            if let (Lane::Signing, Ok(it)) = (lane, borsh::from_slice::<SigningMessage>(bytes)) {
                newest.fetch_max(it.batch.height, Relaxed);
            }
            let is_divided = newest.load(Relaxed) > last.load(Relaxed);
            is_divided && (to.site < 4 || super::tap::is_report(lane, bytes))
        })));
    }
    world.time.sleep(SETTLING / 4).await;
    last.store(newest.load(Relaxed), Relaxed);
    world.time.sleep(SETTLING / 4).await;
    let end = world.time.now() + 3 * SETTLING;
    for far in 4..=last_cut_off {
        for (from, to) in (1..4).flat_map(|near| [(far, near), (near, far)]) {
            world.network.link(from, to, |link| link.cut_until = end);
        }
    }
    world.time.sleep(SETTLING).await;
    expect_soas(world, &[4], &[]).await?;
    let [low, high] = [1, 4].map(|site| tap(world, site).committed_height());
    if low < high {
        tracing::info!("the honest sites have stopped at two versions");
    }
    feign(world, 1);
    world.time.sleep(SETTLING / 2).await;
    expect_soas(world, &[1, 2, 3], &[]).await
}

/// Sites 1 and 2 miss seals whose serial a client sees. Then only they and site 3 are left.
pub fn two_behind(bug: Option<Bug>) -> Outcome {
    async fn tell(world: &World) -> Result<(), Violation> {
        come_of_age(world).await?;
        for site in 3..=7 {
            tap(world, site).withholds_versions.store(true, Relaxed);
            let is_lost = |lane, to: Peer, _: &[u8]| lane == Lane::Signing && to.site < 3;
            tap(world, site).lose(Some(Arc::new(is_lost)));
        }
        let serial =
            |site| Some(world.warden(site).replica()?.replica.stored()?.seal().claim.serial);
        let is_ahead = || serial(4) > serial(1).max(serial(2)).map(|it| it + 1);
        world.wait_for("a higher serial", is_ahead).await?;
        expect_soas(world, &[4], &[4]).await?;
        let (mut blow, end) =
            (Blow { world, dice: dice(world.seed, b'h', 4) }, world.time.now() + 2 * SETTLING);
        (4..=7).for_each(|site| blow.cut_power(site, end));
        world.time.sleep(SETTLING).await;
        expect_soas(world, &[1, 2], &[1, 2]).await
    }
    super::play(0, Plot::Story(|world| Box::pin(tell(world))), bug, None)
}

/// The liar pledges that it has the stored version of site `like`, and no doubts.
fn feign(world: &World, like: Site) {
    let version = world.warden(like).replica().and_then(|it| it.replica.stored());
    let version = version.expect("it has served");
    let position = Position::of(&version, version.state().progress.epoch);
    let roster = version.state().affairs.roster.identities();
    tap(world, LIAR).feign(&Doubts {
        position,
        roster,
        leaving: None,
        has_lost_votes: false,
        is_disk_confirmed: true,
        changes: Vec::new(),
    });
}

/// Three sites are lost between their votes for a block and round 1 of its records.
pub fn unsigned() -> Outcome {
    super::play(0, Plot::Story(|world| Box::pin(lose(world, 3, 0, |_| {}))), None, None)
}

/// Three sites are lost before the zone has had seven serials.
pub fn young_zone() -> Outcome {
    let plot = Plot::Story(|world| Box::pin(lose_at_once(world, 3, 0, |_| {})));
    super::play(0, plot, None, None)
}

/// Updates stop, and four sites are recovered. Then updates resume, the other three are lost, and
/// the four are restarted.
pub fn after_recoveries() -> Outcome {
    async fn tell(world: &World) -> Result<(), Violation> {
        come_of_age(world).await?;
        world.stop.is_near.set(true);
        for site in 4..=7 {
            world.warden(site).recover(false);
            let is_over = || world.warden(site).incarnation().number > 1;
            world.wait_for("a recovery", || is_over() && world.warden(site).is_settled()).await?;
        }
        world.stop.is_near.set(false);
        lose_at_once(world, 3, 0, |it| {
            (4..=7).for_each(|site| it.warden(site).kill(true, it.time.now()))
        })
        .await
    }
    super::play(0, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

/// All sites lose their power under load, and return together. No denial may lack its SOA.
pub fn restart_of_all(seed: u64) -> Outcome {
    async fn tell(world: &World) -> Result<(), Violation> {
        clients::wait_until_all_is_well(world).await?;
        let mut blow = Blow { world, dice: dice(world.seed, b'h', 2) };
        world.time.sleep(blow.dice.random_range(Duration::ZERO..SETTLING / 4)).await;
        let end = world.time.now() + SETTLING / 4;
        world.sites().for_each(|site| blow.cut_power(site, end));
        let ask = |site, step| async move {
            world.time.until(end + STEP * step).await;
            // Real sites take longer than these to link up, but not to answer on their transfer ports.
            if let Some(process) = world.warden(site).replica() {
                process.tap.lose(Some(Arc::new(move |_, _, _: &[u8]| STEP * step < SETTLING / 4)));
            }
            world.checkers.borrow_mut().live.disturb(&[]);
            expect_soa(world, site, step % 8, true).await
        };
        try_join_all(world.sites().flat_map(|site| (0..120).map(move |step| ask(site, step))))
            .await?;
        Ok(())
    }
    let plot = Plot::Story(|world| Box::pin(tell(world)));
    super::play_at(Some(Delays::uniform(DELAY)), seed, plot, None, None)
}

/// Three sites cannot sign, and `absent` of them lose their power. The other faults make no site absent:
/// site 5 has a slow disk, site 6 a wrong clock, and site 7 has just restarted.
pub fn beside_lesser_faults(absent: u64, bug: Option<Bug>) -> Outcome {
    async fn tell(world: &World) -> Result<(), Violation> {
        come_of_age(world).await?;
        // The sites' first start must no longer count as a fault.
        world.time.sleep(SETTLING).await;
        world.warden(7).kill(true, world.time.now());
        clients::wait_until_all_is_well(world).await?;
        clients::wait_until_all_is_well(world).await?;
        world.warden(5).machine.condition.lock().flush = USUAL_FLUSH.end..2 * USUAL_FLUSH.end;
        world.warden(6).machine.condition.lock().skew_ms = HARMLESS_SKEW_MS + 1;
        expect_soas(world, &[7], &[7]).await?;
        // Unless the first version that is held up has a new serial, leases go on covering denials.
        let sent = world.progress.sent[0].get();
        world.wait_for("an update", || world.progress.sent[0].get() > sent).await?;
        stop_signing(world, &[1, 2, 3], 0);
        let (mut blow, end) =
            (Blow { world, dice: dice(world.seed, b'h', 3) }, world.time.now() + 2 * SETTLING);
        world.time.sleep(10 * STEP).await;
        (1..=world.seed as Site).for_each(|site| blow.cut_power(site, end));
        world.time.sleep(SETTLING * 5 / 8).await;
        expect_soas(world, &[7], &[]).await
    }
    super::play(absent, Plot::Story(|world| Box::pin(tell(world))), bug, None)
}

/// All disks fill up while the serial is in doubt. All sites are present, so denials first wait for it.
pub fn on_full_disks(seed: u64) -> Outcome {
    async fn tell(world: &World) -> Result<(), Violation> {
        clients::wait_until_all_is_well(world).await?;
        stop_signing(world, &[1, 2, 3], 0);
        world.time.sleep(Duration::from_secs(1)).await;
        let end = world.time.now() + 2 * SETTLING;
        world.sites().for_each(|site| world.warden(site).machine.condition.lock().full_until = end);
        world.time.sleep(Duration::from_secs(1)).await;
        let asked = (0..7).map(|number| expect_soa(world, 7, number, false));
        futures::future::try_join_all(asked).await.map(drop)
    }
    super::play(seed, Plot::Story(|world| Box::pin(tell(world))), None, None)
}

/// Waits until the zone has had a serial for each site.
pub(super) async fn come_of_age(world: &World) -> Result<(), Violation> {
    for _ in world.sites() {
        clients::wait_until_all_is_well(world).await?;
    }
    Ok(())
}

async fn lose(world: &World, count: usize, part: u32, then: fn(&World)) -> Result<(), Violation> {
    come_of_age(world).await?;
    lose_at_once(world, count, part, then).await
}

/// The first `count` sites get no batch out from `part` on, and then lose their power.
async fn lose_at_once(
    world: &World,
    count: usize,
    part: u32,
    then: fn(&World),
) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    let sites = Vec::from_iter(world.sites());
    let (lost, left) = sites.split_at(count);
    stop_signing(world, lost, part);
    world.time.sleep(Duration::from_millis(1_500)).await;
    let (mut blow, end) =
        (Blow { world, dice: dice(world.seed, b'h', 1) }, world.time.now() + 2 * SETTLING);
    lost.iter().for_each(|site| blow.cut_power(*site, end));
    then(world);
    world.time.sleep(SETTLING).await;
    expect_soas(world, left, left).await
}

/// `sites` get no batch out from `part` on.
pub(super) fn stop_signing(world: &World, sites: &[Site], part: u32) {
    for site in sites {
        // The checkers cannot see that its messages are lost, and would count it as correct.
        world.checkers.borrow_mut().live.disturb(&[*site]);
        let is_late = move |it: SigningMessage| it.batch.part >= part;
        tap(world, *site).lose(Some(Arc::new(move |lane, _, bytes: &[u8]| {
            lane == Lane::Signing && borsh::from_slice(bytes).is_ok_and(is_late)
        })));
    }
}

fn tap(world: &World, site: Site) -> Arc<Tap> {
    world.warden(site).replica().expect("it runs").tap.clone()
}

/// Asks `sites` twice, so that the checkers see if a serial falls. Those that are `sure` must show one.
async fn expect_soas(world: &World, sites: &[Site], sure: &[Site]) -> Result<(), Violation> {
    // One after the other, the round trips of the answers would make the scene's faults last longer.
    let at_once = if world.setup.policy.may_be_paused { 8 } else { 1 };
    for site in sites.repeat(2) {
        let ask = |number| expect_soa(world, site, number, sure.contains(&site));
        stream::iter(0..8).map(Ok).try_for_each_concurrent(at_once, ask).await?;
    }
    Ok(())
}

pub(super) async fn expect_soa(
    world: &World,
    site: Site,
    number: u32,
    is_needed: bool,
) -> Result<(), Violation> {
    let reply = clients::reply_of(world, site, Question::Ds(number as _)).await?;
    let reply = reply.and_then(|it| Reply::parse(&it).ok());
    let Some(denial) = reply.filter(|it| it.rcode == Rcode::NOERROR && it.answer.is_empty()) else {
        return Ok(());
    };
    if world.warden(site).answering().is_some_and(|it| it.replica.status().is_serial_in_doubt) {
        tracing::info!("a denial is given while the serial is in doubt");
    }
    match denial.serial() {
        None if is_needed => {
            let problem = format!("site {site}: a denial has no SOA");
            return Err(Violation { promise: Promise::Live, problem });
        }
        None => tracing::info!("a denial has no SOA"),
        Some(_) => tracing::info!("a denial has an SOA"),
    }
    Ok(())
}
