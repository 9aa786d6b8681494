//! Completes a link only once its peer has shown that it holds this replica's history.
//!
//! A cluster that is rolled back goes on with the same keys, so the certificates and lease requests of
//! the lost history are genuine in the new one. One such certificate would stop the log for good.
//!
//! Rule: a replica that may have been restored neither reads from nor writes to a peer in force until
//! that has [answered its mark](crate::vote_gate::fitness) with no seal of another history. Of two
//! processes with different histories, at least one was started or restored after they last agreed.
//! A site from before the fork agrees with both, and `consensus/horizon.rs` keeps it from joining them.

use super::Net;
use septet_protocol::Identity;

/// A candidate is not waited for. It may be on a new machine, which is asked for no mark.
pub async fn wait_for(net: &Net, peer: &Identity) {
    let roster = net.chain.head.with(|head| head.affairs.roster.clone());
    if let Some(site) = roster.site_of(peer) {
        net.peers.until_same_history(site).await;
    }
}
