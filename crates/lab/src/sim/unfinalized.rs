//! An attack on the honest sites' descriptors, memory and disks, with views that are never finalized.
//!
//! Two hostile sites vote for every block and finalize none, while a third site is cut off. Then
//! that site returns, and the cluster must go on although the other two are still hostile.

use super::{Outcome, Plot, Promise, Violation, clients, faults::take_over, world::World};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::utils::mux;
use septet_ledger::Site;
use septet_replica::{Lane, Peer, wire::Scheme};
use std::{sync::Arc, time::Duration};

const CUT_OFF: Site = 1;
const VICTIM: Site = 2;
const GANG: [Site; 2] = [6, 7];
const LENGTH: Duration = Duration::from_secs(40);
/// At full speed there would be about twice as many.
const MAX_VOTE_FILES: usize = 500;

/// Runs the attack on seven sites.
pub fn attack(seed: u64) -> Outcome {
    super::play(seed, Plot::Unfinalized, None, None)
}

pub(super) async fn tell(world: &World) -> Result<(), Violation> {
    clients::wait_until_all_is_well(world).await?;
    GANG.into_iter().for_each(|site| take_over(world, site, [].into()));
    // The gang's replicas hear no such vote either, or they would finalize by themselves.
    for site in world.sites() {
        let loses = move |lane, to: Peer, bytes: &[u8]| {
            (GANG.contains(&site) || GANG.contains(&to.site)) && is_finalize_vote(lane, bytes)
        };
        world.warden(site).processes().for_each(|it| it.tap.lose(Some(Arc::new(loses))));
    }
    let end = world.time.now() + LENGTH;
    for other in world.sites().filter(|other| *other != CUT_OFF) {
        for (from, to) in [(CUT_OFF, other), (other, CUT_OFF)] {
            world.network.link(from, to, |link| link.cut_until = end);
        }
    }
    world.time.until(end).await;
    let files = world.warden(VICTIM).machine.disk.files("data");
    let count = files.iter().filter(|path| path.contains("/votes-")).count();
    if count > MAX_VOTE_FILES {
        let problem = format!("site {VICTIM} holds {count} files of votes after {LENGTH:?}");
        return Err(Violation { promise: Promise::Live, problem });
    }
    clients::wait_until_all_is_well(world).await
}

fn is_finalize_vote(lane: Lane, bytes: &[u8]) -> bool {
    lane == Lane::Votes
        && mux::parse(Bytes::copy_from_slice(bytes).into()).is_ok_and(|(_, vote)| {
            matches!(Vote::<Scheme, Digest>::decode(vote), Ok(Vote::Finalize(_)))
        })
}
