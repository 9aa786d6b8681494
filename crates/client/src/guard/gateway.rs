//! Updates from stock clients: signed with the registrar's key if need be, sent to every site,
//! and answered NOERROR only on the signatures of f+1.
//!
//! `errands` decides whether a message that the guard signs is a new update, and `relay` passes on
//! those that are signed already.

use super::{
    Sender,
    errands::{Errand, Errands},
    older_sites::OlderSites,
    relay::Relay,
    signed::Signed,
    told::Told,
};
use crate::{
    Client, Cluster, Outcome, RegistrarKey, SignedUpdate,
    update::{Wait, claim_of},
};
use bytes::Bytes;
use domain::base::iana::{ExtendedErrorCode, Rcode};
use septet_ledger::update::Refusal;
use septet_server::{Claim, OVERTAKEN_FOR, REPEAT_WAIT, tsig::Authentic};
use septet_zone::Name;
use std::{
    sync::{Mutex, MutexGuard, OnceLock, PoisonError},
    time::Duration,
};
use tokio::{sync::Semaphore, time::Instant};

/// `nsupdate` gives up on UDP after twelve seconds.
const PATIENCE: Duration = Duration::from_secs(8);
/// For the updates that wait in one lane, as [`size_kib`] counts them.
pub(super) const LANE_KIB: usize = 2_048;
const OVER_BY_THIS_CLOCK: &str =
    "expired by this guard's clock, but the log's date decides: check the clocks";

/// A reply's code and its Extended DNS Error.
#[derive(Clone)]
pub(super) struct Verdict {
    pub rcode: Rcode,
    pub reason: Option<(ExtendedErrorCode, String)>,
    /// Why its reply [must wait](SignedUpdate::wait_after), and until when at most.
    pub wait: Option<(Wait, Instant)>,
}

impl Verdict {
    pub fn of(rcode: Rcode) -> Self {
        Self { rcode, reason: None, wait: None }
    }

    fn new(rcode: Rcode, text: impl Into<String>) -> Self {
        Self { reason: Some((ExtendedErrorCode::OTHER, text.into())), ..Self::of(rcode) }
    }

    pub fn unknown(text: impl Into<String>) -> Self {
        Self::new(Rcode::SERVFAIL, text)
    }
}

impl From<Refusal> for Verdict {
    fn from(refusal: Refusal) -> Self {
        let reason = Some((refusal.extended_error().into(), refusal.to_string()));
        Self { reason, ..Self::of(refusal.rcode()) }
    }
}

/// Takes the bytes that are left in an update's quota, if the sites tell that with its outcome.
pub(super) type Room = OnceLock<septet_server::Amount>;

pub(super) struct Gateway {
    own: Lane,
    pub relayed: Relay,
    origin: Name,
    key: Option<RegistrarKey>,
    signs_plain: bool,
    errands: Mutex<Errands>,
    older_sites: OlderSites,
    told: Told,
}

/// Connections to all sites, and a bound on the updates that wait for them.
pub(super) struct Lane {
    client: Client,
    room_kib: Semaphore,
}

impl Gateway {
    /// What its clients learn of the roster stays with them. An acknowledgment does not show which
    /// history its seal is of, so it must not decide whose answers count.
    pub fn new(
        cluster: &Cluster,
        key: Option<RegistrarKey>,
        signs_plain: bool,
        signed: Signed,
    ) -> Self {
        let client = Client::new(cluster).unordered();
        let (own, relayed) =
            (Lane::new(client.sibling(cluster), LANE_KIB), Relay::new(cluster, client));
        let (origin, errands) = (cluster.origin.clone(), Errands::new(signed).into());
        let older_sites = OlderSites::new(cluster);
        Self { own, relayed, origin, key, signs_plain, errands, older_sites, told: Told::new() }
    }

    /// None if `message` can take nothing of any quota.
    pub fn claim(&self, message: &[u8]) -> Option<Claim> {
        let claim = claim_of(message, &self.origin)?;
        let signer = claim.signer.or_else(|| Some(self.key.as_ref()?.name().clone()))?;
        Some(Claim { signer: Some(signer), ..claim })
    }

    /// Whether a copy of `message` could become another update. One with a SIG(0) or a TSIG cannot.
    pub fn signs_anew(&self, message: &[u8]) -> bool {
        self.signs_plain && claim_of(message, &self.origin).is_none_or(|it| it.signer.is_none())
    }

    pub async fn pass_on(
        &self,
        message: &[u8],
        tsig: Option<&Authentic>,
        from: Sender,
        room: &Room,
    ) -> Verdict {
        let message = tsig.map_or(message, |tsig| &tsig.message);
        let deadline = Instant::now() + PATIENCE;
        let verdict = match SignedUpdate::from_bytes(Bytes::copy_from_slice(message), &self.origin)
        {
            Ok(update) => {
                let update = self.told.recall(update);
                let verdict = self.relayed.submit(&update, from, deadline, room).await;
                self.told.note(&update, verdict.rcode);
                verdict
            }
            Err(Refusal::Unsigned) => {
                self.sign_and_submit(message, tsig, from, deadline, room).await
            }
            Err(refusal) => refusal.into(),
        };
        if let Some((Wait::OlderSites, _)) = verdict.wait {
            self.older_sites.report();
        }
        verdict
    }

    async fn sign_and_submit(
        &self,
        message: &[u8],
        tsig: Option<&Authentic>,
        from: Sender,
        deadline: Instant,
        room: &Room,
    ) -> Verdict {
        let Some(key) = &self.key else { return refused("this guard has no key: see --key") };
        // Linux drops what comes over a link from 127.0.0.0/8 or ::1, but not from ::ffff:127.0.0.1.
        // The sockets take one address family each, so no true client has such an address.
        if tsig.is_none() && !(self.signs_plain && from.address.ip().is_loopback()) {
            return refused(
                "sign the update with SIG(0), or with TSIG: see the guard's --tsig-key",
            );
        }
        let errand = match self.errands().find_or_sign(message, tsig, from, (&self.origin, key)) {
            Ok(errand) => errand,
            Err(verdict) => return verdict,
        };
        let verdict = self.run(&errand, deadline, room).await;
        if verdict.rcode != Rcode::SERVFAIL {
            self.errands().note_told(message, from, &errand);
        }
        verdict
    }

    /// Copies wait for the one that is under way, so they take no room from other updates.
    ///
    /// Rule 3.6: a message with a TSIG that comes just after its outcome may have been made anew, so
    /// the sites are asked again.
    async fn run(&self, errand: &Errand, deadline: Instant, room: &Room) -> Verdict {
        let came_at = Instant::now();
        let submit = async || {
            let update = self.told.recall(errand.update.clone());
            let verdict = self.own.submit(&update, deadline, room).await;
            self.told.note(&update, verdict.rcode);
            verdict
        };
        let is_young = |(_, at): &(_, Instant)| came_at < *at + OVERTAKEN_FOR;
        if errand.update.may_be_made_twice && errand.settled.get().is_some_and(is_young) {
            let mut last = errand.asked_again.lock().await;
            last.take_if(|(_, asked_at)| *asked_at < came_at);
            let asked_at = Instant::now();
            return match &*last {
                Some((verdict, _)) => verdict.clone(),
                None => last.insert((submit().await, asked_at)).0.clone(),
            };
        }
        let settle = async || match submit().await {
            unknown @ Verdict { rcode: Rcode::SERVFAIL, .. } => Err(unknown),
            verdict => Ok((verdict, Instant::now())),
        };
        let settled = errand.settled.get_or_try_init(settle).await;
        settled.map_or_else(|unknown| unknown, |(verdict, _)| verdict.clone())
    }

    fn errands(&self) -> MutexGuard<'_, Errands> {
        self.errands.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Lane {
    pub fn new(client: Client, room_kib: usize) -> Self {
        Self { client, room_kib: Semaphore::new(room_kib) }
    }

    pub async fn submit(&self, update: &SignedUpdate, deadline: Instant, room: &Room) -> Verdict {
        let Ok(_place) = self.room_kib.try_acquire_many(size_kib(update) as u32) else {
            return busy();
        };
        let due_at = Instant::now() + REPEAT_WAIT;
        let (outcome, receipt) = self.client.decide(update, deadline).await;
        let wait = receipt.as_ref().and_then(|it| Some((update.wait_after(it)?, due_at)));
        let code = receipt.as_ref().map_or(0, |it| it.extended_error);
        let _only_once = receipt.and_then(|it| it.room()).map(|left| room.set(left));
        match outcome {
            Outcome::Saved { .. } => Verdict { wait, ..Verdict::of(Rcode::NOERROR) },
            Outcome::Refused { rcode, reason, .. } => {
                let reason = reason.or((code != 0).then(String::new));
                Verdict { reason: reason.map(|text| (code.into(), text)), ..Verdict::of(rcode) }
            }
            Outcome::Unknown { until, reason } => {
                let has_expired = until <= std::time::SystemTime::now();
                let reason = reason.or(has_expired.then(|| OVER_BY_THIS_CLOCK.into()));
                let until = humantime::format_rfc3339_seconds(until);
                let reason = reason.map_or(String::new(), |reason| format!(" ({reason})"));
                let text = format!("outcome unknown: the log takes it in until {until}{reason}");
                Verdict::unknown(text)
            }
        }
    }
}

/// An update counts as its length and 1 KiB, rounded down.
pub(super) fn size_kib(update: &SignedUpdate) -> usize {
    1 + update.bytes().len() / 1024
}

pub(super) fn busy() -> Verdict {
    Verdict::unknown(septet_server::BUSY)
}

fn refused(reason: &str) -> Verdict {
    Verdict::new(Rcode::REFUSED, reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No ordinary socket sends from such an address, so this calls the gateway itself.
    #[tokio::test]
    async fn a_loopback_address_that_can_come_over_a_link_gets_nothing_signed() {
        let origin: Name = "quill.".parse().unwrap();
        let (dnskey, replicas, registrars) = Default::default();
        let cluster = Cluster {
            origin,
            dnskey,
            replicas,
            mirrors: Vec::new(),
            query_wait_ms: None,
            registrars,
        };
        let key = RegistrarKey::generate("r1.".parse().unwrap());
        let gateway = Gateway::new(&cluster, Some(key), true, Signed::default());
        let update = b"\0\0\x28\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x06\0\x01";
        for (address, is_local) in [
            ("127.0.0.1:1", true),
            ("[::1]:1", true),
            ("[::ffff:127.0.0.1]:1", false),
            ("[::127.0.0.1]:1", false),
            ("192.0.2.1:1", false),
        ] {
            let from = Sender {
                address: address.parse().unwrap(),
                connection: None,
                earliest_arrival: septet_server::uptime(),
            };
            let Verdict { rcode, .. } = gateway.pass_on(update, None, from, &Room::new()).await;
            assert_eq!(rcode != Rcode::REFUSED, is_local, "{address}");
        }
    }
}
