//! HTTP replies that no seal proves, and that someone on the path must not be able to forge.
//!
//! Rule: a reply counts only if its site has signed it together with the request and a new nonce, under
//! the roster that f + 1 sites have just shown, or a later one.
//!
//! Sites of release 0.1.0 sign nothing. So unsigned replies count while those sites' seals show a level
//! at which that release can run.

use crate::{
    Cluster, ReplicaEntry,
    http::{self, NewestSeal},
    trust::Vouched,
};
use septet_ledger::{
    Level, Status,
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
    may_be_old_release: bool,
}

pub(crate) struct Reply {
    pub status: u16,
    pub body: Vec<u8>,
    is_signed: bool,
}

/// As [`crate::status`], with only the reports that nobody on the path can have forged, unless they
/// are of release 0.1.0. A site that has no key in force has none.
pub fn signed_status(cluster: &Cluster) -> Vec<Option<Status>> {
    let signers = Signers::ask(cluster);
    http::at_all(cluster, |site| signers.as_ref()?.status(site))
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
            let may_be_old_release = newest.level.is_some_and(|it| it < Level::V8);
            Some(Self { cluster, key, claim: claim(newest), may_be_old_release })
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
        across_handover(|| match self.exchange(site, path, body, max_bytes) {
            Some(reply) if !reply.is_signed && !self.may_be_old_release => None,
            reply => Some(reply),
        })?
    }

    /// The JSON at `path` of each site.
    pub fn ask_all<T: DeserializeOwned + Send>(
        &self,
        path: &str,
        max_bytes: u64,
    ) -> Vec<Option<T>> {
        http::at_all(self.cluster, |site| self.request(site, path, None, max_bytes)?.json())
    }

    /// A release that knows level 8 signs at every level, so no forgery gets the level raised early.
    pub fn status(&self, site: &ReplicaEntry) -> Option<Status> {
        across_handover(|| {
            let Some(reply) = self.request(site, "/status", None, http::MAX_STATUS_BYTES) else {
                return Some(None);
            };
            match reply.json::<Status>() {
                Some(status) if !reply.is_signed && status.max_level >= Level::V8 => None,
                status => Some(status),
            }
        })?
    }

    fn exchange(
        &self,
        site: &ReplicaEntry,
        path: &str,
        request: Option<&[u8]>,
        max_bytes: u64,
    ) -> Option<Reply> {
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
        let signature = head.headers.get(Exchange::SIGNATURE);
        let is_signed = signature.and_then(|it| self.verify(site, digest, it.as_bytes())).is_some();
        Some(Reply { status, body, is_signed })
    }

    fn verify(&self, site: &ReplicaEntry, update: [u8; 32], header: &[u8]) -> Option<()> {
        let Acknowledgment { signature, roster } =
            borsh::from_slice(&hex::decode(header).ok()?).ok()?;
        let claim = roster.seal.claim;
        (claim.roster == self.claim.roster || claim.height > self.claim.height).then_some(())?;
        let finding = Finding { zone_key: self.key, update, rcode: 0, extended_error: 0 };
        let roster = Vouched::new(roster, &self.cluster.origin, &self.key)?;
        roster.has_signed(site.id, &finding, &signature).then_some(())
    }
}

impl Reply {
    /// Its body, unless it is an error's.
    pub fn content(&self) -> Option<&[u8]> {
        (self.status == 200).then_some(&self.body)
    }

    fn json<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_slice(self.content()?).ok()
    }
}
