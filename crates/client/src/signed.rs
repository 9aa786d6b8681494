//! HTTP replies that no seal proves, and that someone on the path must not be able to forge.
//!
//! Rule: a reply counts only if its site has signed it together with the request and a new nonce, under
//! the roster that f + 1 sites have just shown, or a later one.

use crate::{
    Cluster, ReplicaEntry,
    http::{self, NewestSeal},
    trust::Vouched,
};
use septet_ledger::{
    Status,
    update::acknowledgment::{Acknowledgment, Exchange, Finding},
};
use septet_zone::{Claim, ZoneKey};
use serde::de::DeserializeOwned;
use std::{
    thread,
    time::{Duration, Instant},
};

/// Sites whose keys are changing are asked again for so long.
const HANDOVER: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(100);

/// Whose signatures count just now.
pub(crate) struct Signers<'a> {
    cluster: &'a Cluster,
    key: ZoneKey,
    /// That of a seal with their roster.
    claim: Claim,
}

pub(crate) struct Reply {
    pub status: u16,
    pub body: Vec<u8>,
}

/// As [`crate::status`], with only the reports that nobody on the path can have forged.
/// A site that has no key in force has none.
pub fn signed_status(cluster: &Cluster) -> Vec<Option<Status>> {
    let signers = Signers::ask(cluster);
    http::at_all(cluster, |site| signers.as_ref()?.status(site))
}

/// A site's report, as it has arrived.
#[derive(Clone)]
pub struct Report {
    /// What it says.
    pub status: Status,
    /// Whether [`signed_status`] would give it. Otherwise its site has no key in force, or it is forged.
    pub is_genuine: bool,
}

/// Asks for reports, also of sites that cannot sign them.
pub struct Reporters<'a> {
    cluster: &'a Cluster,
    signers: Option<Signers<'a>>,
}

impl<'a> Reporters<'a> {
    /// Also gives each site's report as of this call, in the order of [`Cluster::replicas`]. Blocks.
    pub fn ask(cluster: &'a Cluster) -> (Self, Vec<Option<Report>>) {
        let (signers, replies) = thread::scope(|scope| {
            let signers = scope.spawn(|| Signers::ask(cluster));
            let replies = http::at_all(cluster, Unverified::status);
            (signers.join().ok().flatten(), replies)
        });
        let reporters = Self { cluster, signers };
        let replies = cluster.replicas.iter().zip(replies);
        let reports = replies.map(|(site, reply)| reporters.read(site, reply?)).collect();
        (reporters, reports)
    }

    /// A new report of the replica at `index`.
    pub fn ask_again(&self, index: usize) -> Option<Report> {
        let site = &self.cluster.replicas[index];
        self.read(site, Unverified::status(site)?)
    }

    fn read(&self, site: &ReplicaEntry, reply: Unverified) -> Option<Report> {
        let status = reply.reply.json()?;
        let signers = self.signers.as_ref();
        let is_genuine = signers.is_some_and(|it| it.verify(site, reply).is_some());
        Some(Report { status, is_genuine })
    }
}

/// A reply, with what its signature must cover.
struct Unverified {
    reply: Reply,
    digest: [u8; 32],
    signature: Option<Acknowledgment>,
}

impl Unverified {
    fn status(site: &ReplicaEntry) -> Option<Self> {
        Self::ask(site, "/status", None, http::MAX_STATUS_BYTES)
    }

    fn ask(
        site: &ReplicaEntry,
        path: &str,
        request: Option<&[u8]>,
        max_bytes: u64,
    ) -> Option<Self> {
        let (nonce, url): (u64, _) = (rand::random(), http::url(site, path));
        let agent = http::config(http::REQUEST_TIMEOUT, Duration::ZERO);
        let agent = agent.http_status_as_error(false).build().new_agent();
        let response = match request {
            Some(body) => agent.post(url).header(Exchange::NONCE, nonce).send(body),
            None => agent.get(url).header(Exchange::NONCE, nonce).call(),
        };
        let (head, body) = response.ok()?.into_parts();
        let body = body.into_with_config().limit(max_bytes).read_to_vec().ok()?;
        let (status, request) = (head.status.as_u16(), request.unwrap_or_default());
        let digest = Exchange { nonce, path, request, status, reply: &body }.digest();
        let header = head.headers.get(Exchange::SIGNATURE);
        let signature = header.and_then(|it| borsh::from_slice(&hex::decode(it).ok()?).ok());
        Some(Self { reply: Reply { status, body }, digest, signature })
    }
}

fn across_handover<T>(attempt: impl Fn() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            None if began.elapsed() < HANDOVER => thread::sleep(PAUSE),
            result => return result,
        }
    }
}

impl<'a> Signers<'a> {
    /// None unless f + 1 sites show one roster. Blocks.
    pub fn ask(cluster: &'a Cluster) -> Option<Self> {
        let (key, nonce) = (cluster.zone_key().ok()?, rand::random());
        let claim = |it: &NewestSeal| it.sealed.seal.claim;
        let sharing = |all: &[Option<NewestSeal>], one: &NewestSeal| {
            all.iter().flatten().filter(|it| claim(it).roster == claim(one).roster).count()
        };
        across_handover(|| {
            let asked = cluster.clone();
            let ask = move |site: &ReplicaEntry| http::newest_seal(&asked, key, site, nonce);
            let shown = http::at_enough(cluster, ask, |all| {
                all.iter().flatten().any(|it| sharing(all, it) >= 2 * it.roster.threshold() - 1)
            });
            let is_shared = |it: &&NewestSeal| sharing(&shown, it) >= it.roster.threshold();
            let newest =
                shown.iter().flatten().filter(is_shared).max_by_key(|it| claim(it).height)?;
            Some(Self { cluster, key, claim: claim(newest) })
        })
    }

    /// The reply to a GET, or to a POST of `body`.
    pub fn request(
        &self,
        site: &ReplicaEntry,
        path: &str,
        body: Option<&[u8]>,
        max_bytes: u64,
    ) -> Option<Reply> {
        // A site that does not reply is not asked again.
        across_handover(|| match Unverified::ask(site, path, body, max_bytes) {
            Some(reply) => self.verify(site, reply).map(Some),
            None => Some(None),
        })?
    }

    pub fn status(&self, site: &ReplicaEntry) -> Option<Status> {
        self.request(site, "/status", None, http::MAX_STATUS_BYTES)?.json()
    }

    fn verify(&self, site: &ReplicaEntry, unverified: Unverified) -> Option<Reply> {
        let Unverified { reply, digest: update, signature } = unverified;
        let Acknowledgment { signature, roster } = signature?;
        let claim = roster.seal.claim;
        (claim.roster == self.claim.roster || claim.height > self.claim.height).then_some(())?;
        let finding = Finding { zone_key: self.key, update, rcode: 0, extended_error: 0 };
        let roster = Vouched::new(roster, &self.cluster.origin, &self.key)?;
        roster.has_signed(site.id, &finding, &signature).then_some(reply)
    }
}

impl Reply {
    /// Its body, unless it is an error's.
    pub fn content(&self) -> Option<&[u8]> {
        (self.status == 200).then_some(&self.body)
    }

    pub fn json<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_slice(self.content()?).ok()
    }
}
