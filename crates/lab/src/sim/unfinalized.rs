//! An attack on the honest sites' descriptors, memory and disks, with views that are never finalized.
//!
//! Two hostile sites vote for every block and finalize none, while a third site is cut off. Later
//! they also come and go, to end the pauses. Then the third site returns, and
//! the cluster must go on although the other two are still hostile.

use super::{Outcome, Plot, Promise, Violation, clients, faults::take_over, world::World};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::{Viewable, simplex::types::Vote};
use commonware_cryptography::sha256::Digest;
use commonware_p2p::utils::mux;
use septet_ledger::Site;
use septet_replica::{Lane, Peer, wire::Scheme};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

const CUT_OFF: Site = 1;
const VICTIM: Site = 2;
const GANG: [Site; 2] = [6, 7];
const STEADY_TIME: Duration = Duration::from_secs(40);
/// At full speed there would be about twice as many.
const MAX_STEADY_VIEWS: u64 = 500;
/// How often the gang then returns, and for how long it is away and then in reach.
const RETURNS: u32 = 16;
const HALF_PERIOD: Duration = Duration::from_secs(3);
/// If every return ended a pause there would be more.
const MAX_VIEWS: u64 = 600;
/// One for each epoch, and the next while it replaces that.
const MAX_VOTE_FILES: usize = 4;

/// Runs the attack on seven sites.
pub fn attack(seed: u64) -> Outcome {
    super::play(seed, Plot::Unfinalized, None, None)
}

pub(super) async fn tell(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    GANG.into_iter().for_each(|site| take_over(world, site, [].into()));
    let latest_view = Arc::new(AtomicU64::new(0));
    // The gang's replicas hear no such vote either, or they would finalize by themselves.
    for site in world.sites() {
        let latest_view = latest_view.clone();
        let loses = Arc::new(move |lane, to: Peer, bytes: &[u8]| {
            let Some(vote) = vote_in(lane, bytes) else { return false };
            latest_view.fetch_max(vote.view().get(), Relaxed);
            (GANG.contains(&site) || GANG.contains(&to.site)) && matches!(vote, Vote::Finalize(_))
        });
        world.warden(site).processes().for_each(|it| it.tap.lose(Some(loses.clone())));
    }
    let expect_at_most = |max_views| {
        let files = world.warden(VICTIM).machine.disk.files("data");
        let files = files.iter().filter(|path| path.contains("/votes-")).count();
        let views = latest_view.load(Relaxed);
        tracing::info!(views, files, "views have piled up");
        let problem = format!("site {VICTIM} holds {views} views in {files} files");
        let violation = Violation { promise: Promise::Live, problem };
        (views <= max_views && files <= MAX_VOTE_FILES).then_some(()).ok_or(violation)
    };
    let end = world.time.now() + STEADY_TIME + 2 * RETURNS * HALF_PERIOD;
    cut_off(world, CUT_OFF, end);
    world.time.sleep(STEADY_TIME).await;
    expect_at_most(MAX_STEADY_VIEWS)?;
    for _ in 0..RETURNS {
        GANG.into_iter().for_each(|site| cut_off(world, site, world.time.now() + HALF_PERIOD));
        world.time.sleep(2 * HALF_PERIOD).await;
    }
    expect_at_most(MAX_VIEWS)?;
    clients::wait_until_all_is_well(world).await
}

fn cut_off(world: &World, site: Site, until: Duration) {
    for other in world.sites().filter(|other| *other != site) {
        for (from, to) in [(site, other), (other, site)] {
            world.network.link(from, to, |link| link.cut_until = until.max(link.cut_until));
        }
    }
}

fn vote_in(lane: Lane, bytes: &[u8]) -> Option<Vote<Scheme, Digest>> {
    let bytes = (lane == Lane::Votes).then(|| Bytes::copy_from_slice(bytes))?;
    Vote::decode(mux::parse(bytes.into()).ok()?.1).ok()
}
