//! AXFR for the clients that hold the TSIG key, so that a tool such as octoDNS can read the zone
//! where it sends its updates.
//!
//! Rule: a transfer is an answer like any other. It is checked against its seal, has every update that
//! was saved before the request, and keeps and raises the floors. So nothing is sent until all of it has
//! been fetched. Its serial names it, so it is never a version from between two ticks.

use super::Core;
use crate::{
    Cluster,
    current::Present,
    export::{Traced, fetch_since},
};
use domain::base::iana::{ExtendedErrorCode, Rcode};
use septet_server::{Messages, tsig::Authentic};
use septet_zone::{Records, Snapshot, nsec3};
use std::{
    sync::{self, Arc, PoisonError, Weak},
    thread,
};
use tokio::sync::{Mutex, mpsc};

/// How far the thread runs ahead of the connection.
const QUEUED_MESSAGES: usize = 8;
const UNVOUCHED: &str = "too few sites vouch that the zone is the newest";

pub(super) struct Transfers {
    cluster: Cluster,
    /// Held while the sites are asked what is current, which takes a thread for each.
    asking: Mutex<()>,
    /// Transfers take turns with one copy of the zone, which lasts while any of them waits. So those that
    /// came before a tick all get its version, also behind one whose client has left.
    copy: sync::Mutex<Weak<Mutex<Option<Traced>>>>,
}

/// What a transfer must cover.
struct Needs {
    present: Present,
    floor: u64,
}

impl Transfers {
    pub fn new(cluster: &Cluster) -> Self {
        Self { cluster: cluster.clone(), asking: Mutex::default(), copy: sync::Mutex::default() }
    }

    fn copy(&self) -> Arc<Mutex<Option<Traced>>> {
        let mut shared = self.copy.lock().unwrap_or_else(PoisonError::into_inner);
        let copy = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&copy);
        copy
    }
}

impl Needs {
    fn are_met_by(&self, (zone, history): &Traced) -> bool {
        let claim = &zone.snapshot.seal().claim;
        claim.is_exact()
            && claim.height >= self.floor
            && history.as_ref().is_some_and(|it| self.present.vouches_for(it))
    }
}

impl Core {
    /// The replies to `request`. Dropping them ends it.
    pub(super) fn transfer(
        self: Arc<Self>,
        request: &[u8],
        tsig: Authentic,
    ) -> mpsc::Receiver<Vec<u8>> {
        let (sender, replies) = mpsc::channel(QUEUED_MESSAGES);
        let mut messages = Messages::new(request, &[], Some(tsig.signer));
        let (floor, copy) = (self.rollbacks.floor.height(), self.transfers.copy());
        tokio::spawn(async move {
            let turn = async { (self.clone().ask_present().await, copy.lock_owned().await) };
            let (present, mut copy) = tokio::select! {
                turn = turn => turn,
                () = sender.closed() => return,
            };
            // A guard that stops does not wait for this thread.
            let _thread = thread::Builder::new().spawn(move || {
                let send = || {
                    let needs = Needs { present: present.ok_or(UNVOUCHED)?, floor };
                    let zone = self.zone_for(&needs, &mut copy)?;
                    let records = Records::new(zone).ok_or("the zone has no SOA")?;
                    self.raise_floors_to(zone);
                    let sent = messages.send(records.transfer(), &sender);
                    sent.ok_or(String::from("it was not read to its end"))
                };
                if let Err(why) = send() {
                    tracing::warn!("a client's AXFR has failed: {why}");
                    let code = ExtendedErrorCode::NO_REACHABLE_AUTHORITY;
                    let refusal = messages.refusal(Rcode::SERVFAIL, code, &why);
                    let _clients_business = refusal.map(|it| sender.blocking_send(it));
                }
            });
        });
        replies
    }

    async fn ask_present(self: Arc<Self>) -> Option<Present> {
        let (_turn, core) = (self.transfers.asking.lock().await, self.clone());
        let ask = move || Present::ask(&core.transfers.cluster, core.trust.key);
        tokio::task::spawn_blocking(ask).await.ok()?
    }

    fn zone_for<'a>(
        &self,
        needs: &Needs,
        copy: &'a mut Option<Traced>,
    ) -> Result<&'a Snapshot, String> {
        let (cluster, present) = (&self.transfers.cluster, Some(&needs.present));
        let fetch = || fetch_since(cluster, present, needs.floor, <_>::default(), <_>::default());
        let fit = copy.take().filter(|it| needs.are_met_by(it));
        let traced @ (zone, later) =
            &*copy.insert(fit.map_or_else(fetch, Ok).map_err(|it| it.to_string())?);
        let is_remembered = later.as_ref().and_then(|it| self.rollbacks.is_remembered(it));
        if is_remembered == Some(false) || self.rollbacks.rollback().is_some() {
            return Err("the cluster was rolled back".into());
        }
        needs.are_met_by(traced).then_some(&zone.snapshot).ok_or(UNVOUCHED.into())
    }

    fn raise_floors_to(&self, zone: &Snapshot) {
        let claim = &zone.seal().claim;
        if let Some(roster) = self.trust.newest() {
            self.rollbacks.exposed_floor.raise(self.sites.exposed_by_enough(claim.height, &roster));
        }
        self.rollbacks.floor.raise(claim.height);
        // The thread that saves the seals reports a failure.
        let _ = self.rollbacks.floor.flush();
        self.passed_soa
            .note_serial(claim, || zone.trie().get(&nsec3::hash(zone.origin().as_slice())));
    }
}
