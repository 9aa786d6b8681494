//! Updates from stock clients: signed with the registrar's key if need be, sent to every site,
//! and answered NOERROR only on the signatures of f+1.
//!
//! Each signing makes a new update. So what was signed for a message is remembered, and a
//! retransmission or a replay of that message gets the same update, or its outcome.

use super::tsig::Authentic;
use crate::{Client, Cluster, DEFAULT_LIFETIME, Outcome, RegistrarKey, SignedUpdate, trust::Trust};
use bytes::Bytes;
use domain::base::iana::Rcode;
use septet_ledger::update::Refusal;
use septet_zone::Name;
use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::{Arc, Mutex, OnceLock, PoisonError},
    time::{Duration, Instant, SystemTime},
};
use tokio::sync::Semaphore;

/// `nsupdate` gives up on UDP after twelve seconds.
const PATIENCE: Duration = Duration::from_secs(8);
const MAX_IN_FLIGHT: usize = 2_048;
const MAX_REMEMBERED_BYTES: usize = 128 << 20;
/// What a remembered update is taken to cost besides two copies of its bytes.
const OVERHEAD_BYTES: usize = 512;
const SWEEP_GAP: Duration = Duration::from_secs(1);

/// A reply's code and the text of its Extended DNS Error.
type Verdict = (Rcode, Option<String>);

pub(super) struct Gateway {
    own: Lane,
    /// Replicas slow down a connection that brings forgeries, and anyone can have one relayed.
    relayed: Lane,
    origin: Name,
    key: Option<RegistrarKey>,
    requires_tsig: bool,
    memory: Mutex<Memory>,
}

/// Connections to all sites, and a bound on the updates that wait for them.
struct Lane {
    client: Client,
    in_flight: Semaphore,
}

/// A local client's message, and what became of it.
struct Errand {
    update: SignedUpdate,
    settled: OnceLock<Verdict>,
    kept_until: SystemTime,
}

/// The hash of a message, and its sender unless it has a TSIG.
type Recall = ([u8; 32], Option<SocketAddr>);

#[derive(Default)]
struct Memory {
    errands: HashMap<Recall, Arc<Errand>>,
    /// The last errand for each hash, whoever sent it.
    latest: HashMap<[u8; 32], Arc<Errand>>,
    bytes: usize,
    swept: Option<Instant>,
}

impl Gateway {
    pub fn new(
        cluster: &Cluster,
        trust: &Arc<Trust>,
        key: Option<RegistrarKey>,
        requires_tsig: bool,
    ) -> Self {
        let [own, relayed] = [(); 2].map(|()| Lane {
            client: Client::new(cluster).trusting(trust.clone()),
            in_flight: Semaphore::new(MAX_IN_FLIGHT),
        });
        let (origin, memory) = (cluster.origin.clone(), Mutex::default());
        Self { own, relayed, origin, key, requires_tsig, memory }
    }

    pub async fn pass_on(
        &self,
        message: &[u8],
        tsig: Option<&Authentic>,
        from: SocketAddr,
    ) -> Verdict {
        let message = tsig.map_or(message, |tsig| &tsig.message);
        match SignedUpdate::from_bytes(Bytes::copy_from_slice(message), &self.origin) {
            Ok(update) => self.relayed.submit(&update).await,
            Err(Refusal::Unsigned) => match self.errand(message, tsig, from) {
                Ok(errand) => self.run(&errand).await,
                Err(verdict) => verdict,
            },
            Err(Refusal::Tsig) => refused("this guard has no TSIG key: see --tsig-key"),
            Err(refusal) => (refusal.rcode(), Some(refusal.to_string())),
        }
    }

    fn errand(
        &self,
        message: &[u8],
        tsig: Option<&Authentic>,
        from: SocketAddr,
    ) -> Result<Arc<Errand>, Verdict> {
        let key = self.key.as_ref().ok_or_else(|| refused("this guard has no key: see --key"))?;
        if tsig.is_none() && (self.requires_tsig || !from.ip().to_canonical().is_loopback()) {
            return Err(refused("sign the update with TSIG or SIG(0)"));
        }
        let signed_at_s = tsig.map_or(0, |tsig| tsig.signed_at_s);
        let hash =
            blake3::Hasher::new().update(&signed_at_s.to_be_bytes()).update(message).finalize();
        let (recall, now) = ((hash.into(), tsig.is_none().then_some(from)), SystemTime::now());
        let memory = &mut *self.memory.lock().unwrap_or_else(PoisonError::into_inner);
        memory.sweep(now);
        if let Some(errand) = memory.errands.get(&recall) {
            return Ok(errand.clone());
        }
        if memory.bytes > MAX_REMEMBERED_BYTES {
            return Err(busy());
        }
        // From another port, the same bytes are a second try as long as the first has no outcome.
        // After that they are more likely a new update whose 16-bit ID happens to be the same.
        let errand = match memory.latest.get(&recall.0).filter(|e| e.settled.get().is_none()) {
            Some(errand) => errand.clone(),
            None => {
                let update = SignedUpdate::adopt(message, &self.origin, key, now)
                    .map_err(|refusal| (refusal.rcode(), Some(refusal.to_string())))?;
                let kept_until = tsig.map_or(now, |t| t.valid_until).max(now + DEFAULT_LIFETIME);
                Arc::new(Errand { update, settled: OnceLock::new(), kept_until })
            }
        };
        memory.bytes += errand.bytes();
        memory.latest.insert(recall.0, errand.clone());
        memory.errands.insert(recall, errand.clone());
        Ok(errand)
    }

    async fn run(&self, errand: &Errand) -> Verdict {
        if let Some(verdict) = errand.settled.get() {
            return verdict.clone();
        }
        match self.own.submit(&errand.update).await {
            unknown @ (Rcode::SERVFAIL, _) => unknown,
            verdict => errand.settled.get_or_init(|| verdict).clone(),
        }
    }
}

impl Lane {
    async fn submit(&self, update: &SignedUpdate) -> Verdict {
        let Ok(_place) = self.in_flight.try_acquire() else { return busy() };
        match self.client.submit(update, Instant::now() + PATIENCE).await {
            Outcome::Saved { .. } => (Rcode::NOERROR, None),
            Outcome::Refused { rcode, reason, .. } => (rcode, reason),
            Outcome::Unknown { until, .. } => {
                let until = humantime::format_rfc3339_seconds(until);
                (
                    Rcode::SERVFAIL,
                    Some(format!("outcome unknown: it may take effect until {until}")),
                )
            }
        }
    }
}

impl Errand {
    fn bytes(&self) -> usize {
        2 * self.update.bytes().len() + OVERHEAD_BYTES
    }
}

impl Memory {
    fn sweep(&mut self, now: SystemTime) {
        if self.swept.is_none_or(|swept| swept.elapsed() > SWEEP_GAP) {
            self.swept = Some(Instant::now());
            self.errands.retain(|_, errand| errand.kept_until >= now);
            self.latest.retain(|_, errand| errand.kept_until >= now);
            self.bytes = self.errands.values().map(|errand| errand.bytes()).sum();
        }
    }
}

fn busy() -> Verdict {
    (Rcode::SERVFAIL, Some(septet_server::BUSY.into()))
}

fn refused(reason: &str) -> Verdict {
    (Rcode::REFUSED, Some(reason.into()))
}
