//! Blocks that take long to send, or much work to sign.

use super::{
    Outcome, Plot, Promise, Violation, clients,
    faults::take_over,
    tap::Loss,
    unfinalized::vote_in,
    workload::{INTRUDER, stolen_key},
    world::World,
};
use crate::hostile::{
    Attack,
    moves::{MAX_PADDING_BYTES, padded_update},
};
use commonware_consensus::simplex::types::Vote;
use commonware_utils::sync::Mutex;
use futures::FutureExt as _;
use septet_ledger::{Block, Capacity, Delays, Site, update::Request};
use septet_protocol::wire::{BlockMessage, Lane};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const HOSTILE: Site = 7;
const SENDING: Duration = Duration::from_secs(3);

/// On links so thin that a block with updates takes 3 s, while all else is on time. No site is hostile.
pub fn on_thin_links(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_thin_links(world))), None, None)
}

async fn tell_thin_links(world: &World) -> Result<(), Violation> {
    const LENGTH: Duration = Duration::from_secs(40);
    clients::wait_until_all_is_well(world).await?;
    thin_links(world, SENDING, LENGTH);
    world.time.sleep(SENDING).await;
    let saved = || world.progress.saved.each_ref().map(|saved| saved.get());
    let before = saved();
    world.time.sleep(LENGTH - SENDING).await;
    let problem = format!("no update is saved in {LENGTH:?}");
    (saved() != before).then_some(()).ok_or(Violation { promise: Promise::Live, problem })
}

/// From now on each block with updates takes so long in `sending`. See [`impair`] for `length`.
pub(super) fn thin_links(world: &World, sending: Duration, length: Duration) {
    let (time, first_sent) = (world.time.clone(), Mutex::new(BTreeMap::new()));
    // Voters ask for it again and again, and so get it when that time is up.
    let is_on_its_way: Loss = Arc::new(move |lane, _, bytes: &[u8]| {
        let block = match borsh::from_slice(bytes) {
            Ok(BlockMessage::Block(block)) => block,
            other => return lane == Lane::Blocks && matches!(other, Ok(BlockMessage::Outline(_))),
        };
        let sent_at = || *first_sent.lock().entry(block.view).or_insert(time.now());
        lane == Lane::Blocks && !block.updates.is_empty() && time.now() < sent_at() + sending
    });
    impair(world, length, |_| is_on_its_way.clone());
}

/// Between far sites, no large block arrives. Its outline does, and every site has its updates.
pub fn by_outlines_alone(seed: u64) -> Outcome {
    let (delays, plot) = (
        Delays::uniform(Duration::from_millis(100)),
        Plot::Story(|world| Box::pin(tell_outlines(world))),
    );
    super::play_at(Some(delays), seed, plot, None, None)
}

async fn tell_outlines(world: &World) -> Result<(), Violation> {
    const LENGTH: Duration = Duration::from_secs(2);
    const UPDATES: u32 = 40;
    clients::wait_until_all_is_well(world).await?;
    // For each block that was lost, the sites that have voted to finalize it.
    let lost = Arc::new(Mutex::new(BTreeMap::<_, BTreeSet<Site>>::new()));
    impair(world, LENGTH, |site| {
        let lost = lost.clone();
        Arc::new(move |lane, _, bytes: &[u8]| {
            if let Some(Vote::Finalize(vote)) = vote_in(lane, bytes) {
                lost.lock().entry(vote.proposal.payload.0).and_modify(|it| it.extend([site]));
            } else if let Ok(BlockMessage::Block(block)) = borsh::from_slice(bytes)
                && (lane == Lane::Blocks && block.update_bytes() > 20_000)
            {
                lost.lock().entry(block.digest()).or_default();
                return true;
            }
            false
        })
    });
    let origin = &world.setup.cluster.origin;
    for number in 0..UPDATES {
        let key = stolen_key(INTRUDER - number as u16 % 2);
        let update =
            padded_update(origin, &key, number.into(), MAX_PADDING_BYTES, world.time.date());
        for process in world.sites().filter_map(|site| world.warden(site).answering()) {
            process.replica.submit(update.clone()).now_or_never();
        }
        // Two at a time, of two registrars, make a block that is large.
        world.time.sleep(2 * (number % 2) * LENGTH / UPDATES).await;
    }
    if lost.lock().values().filter(|voters| voters.len() == world.sites().count()).count() < 5 {
        let problem = "the voters wait for blocks whose updates they have".into();
        return Err(Violation { promise: Promise::Live, problem });
    }
    mend(world).await
}

/// The signers get nothing done, and a hostile leader fills each of its blocks with costly updates.
pub fn beside_stalled_signers(seed: u64) -> Outcome {
    super::play(seed, Plot::Story(|world| Box::pin(tell_stalled_signers(world))), None, None)
}

async fn tell_stalled_signers(world: &World) -> Result<(), Violation> {
    const LENGTH: Duration = Duration::from_secs(6);
    clients::wait_until_all_is_well(world).await?;
    super::seats::seat(world, HOSTILE).await?;
    // The cost of each block of the hostile site for which an honest one has voted, by view.
    let accepted = Arc::new(Mutex::new(BTreeMap::new()));
    impair(world, LENGTH, |site| {
        let hostile = Arc::downgrade(&world.warden(site).replica().expect("it runs").tap.hostile);
        let (accepted, origin) = (accepted.clone(), world.setup.cluster.origin.clone());
        Arc::new(move |lane, _, bytes: &[u8]| {
            if let Some(Vote::Notarize(vote)) = vote_in(lane, bytes)
                && let Some(inside) = hostile.upgrade().and_then(|it| it.inside())
                && let Some(block) = inside.block(&vote.proposal.payload.0)
                && (site != HOSTILE && block.leader == HOSTILE)
            {
                let updates =
                    block.updates.iter().flat_map(|it| Request::parse(it.clone(), &origin));
                accepted.lock().insert(block.view, updates.map(|it| it.cost_us()).sum::<u32>());
            }
            lane == Lane::Signing
        })
    });
    take_over(world, HOSTILE, [Attack::Stuff].into());
    world.time.sleep(LENGTH).await;
    let cost_us: u32 = accepted.lock().values().sum();
    // Nor may they refuse a block for which there is room.
    let most_us = Capacity::LEAST.unsealed_us;
    if !(most_us - Block::MAX_SIGNER_COST_US..=most_us).contains(&cost_us) {
        let problem = format!("voters have accepted {cost_us} µs of one leader's unsealed work");
        return Err(Violation { promise: Promise::Live, problem });
    }
    mend(world).await
}

async fn mend(world: &World) -> Result<(), Violation> {
    world.sites().for_each(|site| world.warden(site).processes().for_each(|it| it.tap.lose(None)));
    clients::wait_until_all_is_well(world).await
}

/// Gives each site a loss. For `length` the checker expects no update to be saved in time.
fn impair(world: &World, length: Duration, loss_at: impl Fn(Site) -> Loss) {
    for site in world.sites() {
        let loss = loss_at(site);
        world.warden(site).processes().for_each(|it| it.tap.lose(Some(loss.clone())));
        for to in world.sites() {
            world.network.link(site, to, |link| link.slow_until = world.time.now() + length);
        }
    }
}
