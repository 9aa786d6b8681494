//! AXFR for the clients that hold the TSIG key, so that a tool such as octoDNS can read the zone
//! where it sends its updates.
//!
//! Rule: like any answer of the guard, the zone is checked against its seal, and has every update
//! that was saved before the request. So nothing is sent until all of it has been fetched.

use crate::{Cluster, export::fetch};
use domain::base::iana::{ExtendedErrorCode, Rcode};
use septet_server::{Messages, tsig::Authentic};
use septet_zone::Records;
use std::{sync::Arc, thread};
use tokio::sync::{Semaphore, mpsc};

/// How far the thread runs ahead of the connection.
const QUEUED_MESSAGES: usize = 8;

pub(super) struct Transfers {
    cluster: Arc<Cluster>,
    /// Each transfer holds a copy of the zone, so they take turns.
    turn: Arc<Semaphore>,
}

impl Transfers {
    pub fn new(cluster: &Cluster) -> Self {
        Self { cluster: cluster.clone().into(), turn: Semaphore::new(1).into() }
    }

    /// The replies to `request`, of a version at `min_height` or above. Dropping them ends it.
    pub fn start(
        &self,
        request: &[u8],
        tsig: Authentic,
        min_height: u64,
    ) -> mpsc::Receiver<Vec<u8>> {
        let (sender, replies) = mpsc::channel(QUEUED_MESSAGES);
        let mut messages = Messages::new(request, &[], Some(tsig.signer));
        let (cluster, turn) = (self.cluster.clone(), self.turn.clone());
        tokio::spawn(async move {
            let turn = tokio::select! {
                turn = turn.acquire_owned() => turn,
                () = sender.closed() => return,
            };
            // A guard that stops does not wait for this thread.
            let _thread = thread::Builder::new().spawn(move || {
                if let Err(why) = send(&cluster, min_height, &mut messages, &sender) {
                    tracing::warn!("a client's AXFR has failed: {why}");
                    let code = ExtendedErrorCode::NO_REACHABLE_AUTHORITY;
                    let refusal = messages.refusal(Rcode::SERVFAIL, code, &why);
                    let _clients_business = refusal.map(|it| sender.blocking_send(it));
                }
                drop(turn);
            });
        });
        replies
    }
}

fn send(
    cluster: &Cluster,
    min_height: u64,
    messages: &mut Messages,
    sender: &mpsc::Sender<Vec<u8>>,
) -> Result<(), String> {
    let zone = fetch(cluster, Default::default(), |_| {}).map_err(|error| error.to_string())?;
    if !zone.is_fresh || zone.snapshot.seal().claim.height < min_height {
        return Err("too few sites vouch that the zone is the newest".into());
    }
    let records = Records::new(&zone.snapshot).ok_or("the zone has no SOA")?;
    messages.send(records.transfer(), sender).ok_or("it was not read to its end".into())
}
