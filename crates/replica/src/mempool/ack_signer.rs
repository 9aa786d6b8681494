//! Vouches for what a replica tells its clients, so that they need not trust the network. It signs
//! the verdicts on updates that ask for it, and gives the server its key for guards.
//!
//! Rule: both use the voting key. An attacker who moves never has f + 1 of one key period.

use crate::secrets::Keyring;
use domain::base::iana::Rcode;
use ed25519_dalek::SigningKey;
use septet_follower::{Milestone, Node, runtime::Mutex};
use septet_ledger::{
    SizeClaim, Version,
    update::acknowledgment::{self, Acknowledgment, Finding, Remarks, SealedRoster, TreeSignature},
};
use septet_server::{Exposed, Verdict, tls::ServerKey};
use septet_threshold::with_clean_stack;
use septet_zone::{proof::VotingKey, trie::Hash};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

/// Verdicts signed in a second for senders that have not shown a registrar's signature: about 1%
/// of a core. The rest go unsigned.
const STRANGERS_PER_S: u32 = 500;

pub struct AckSigner {
    node: Arc<Node>,
    stored: Milestone,
    pub keyring: Arc<Keyring>,
    /// The current second, and the strangers served in it.
    strangers: Mutex<(u64, u32)>,
    gives_notice: AtomicBool,
}

impl AckSigner {
    pub fn new(node: Arc<Node>, stored: Milestone, keyring: Arc<Keyring>) -> Self {
        Self { node, stored, keyring, strangers: Mutex::default(), gives_notice: false.into() }
    }

    /// Whether one more stranger may have a signature.
    pub fn has_time_for_stranger(&self) -> bool {
        let (now_s, (second, served)) =
            (self.node.meter.now().as_secs(), &mut *self.strangers.lock());
        if *second != now_s {
            (*second, *served) = (now_s, 0);
        }
        *served = served.saturating_add(1);
        *served <= STRANGERS_PER_S
    }

    /// In an outage a guard may have seen a roster that this site cannot get. It counts only the keys
    /// of that, which this site has logged in advance.
    fn later_keys(
        &self,
        exposed: Exposed,
    ) -> impl Fn(&VotingKey) -> Option<Arc<SigningKey>> + use<> {
        let (site, stored, keyring) =
            (self.node.site, self.stored.clone(), Arc::downgrade(&self.keyring));
        move |key| {
            let version = stored.get().filter(|_| exposed.view().outage.is_some())?;
            keyring.upgrade()?.upcoming_statement_key(site, &version.state().affairs, key)
        }
    }

    /// Gives the server the key of the stored version. A guard learns the keys from the version that
    /// is served, so the server keeps its old one until that has the new one, or is out of date.
    pub async fn keep_key_current(&self, exposed: &Exposed, tls: &ServerKey) {
        tls.offer_later(self.later_keys(exposed.clone()));
        let (stored, mut views) = (&self.stored, exposed.subscribe_to_versions());
        let mut version = stored.after(0).await;
        loop {
            let roster = &version.state().affairs.roster;
            let keys = roster.voting_keys();
            let serves_older = || {
                let (view, height) = (exposed.view(), version.height());
                let served = view.exposed.as_ref().filter(|_| !view.cut_off);
                served.is_some_and(|it| it.height() < height && it.roster != keys)
            };
            while tls.is_set() && serves_older() {
                let _ = views.changed().await;
            }
            tls.set(self.keyring.statement_key(self.node.site, roster));
            let has_other_keys =
                |it: &Arc<Version>| it.state().affairs.roster.voting_keys() != keys;
            drop(version);
            version = stored.wait(|it| it.clone().filter(has_other_keys)).await;
        }
    }

    /// Says whether the warden is about to take this replica away.
    pub fn set_notice(&self, is_given: bool) {
        self.gives_notice.store(is_given, Relaxed);
    }

    /// The size of the stored version for a scout, if this incarnation is in force and is to stay.
    /// Scouts count the voters by that.
    pub fn sign_size(&self) -> Option<SizeClaim> {
        if self.gives_notice.load(Relaxed) {
            return None;
        }
        let (Node { cluster, site, .. }, version) = (&*self.node, self.stored.get()?);
        let state = version.state();
        let key = self.keyring.statement_key(*site, &state.affairs.roster)?;
        let bytes = septet_follower::store::state_bytes(state);
        Some(with_clean_stack(|| SizeClaim::sign(cluster, &version, *site, bytes, &key)))
    }

    /// The encoded [`Acknowledgment`] of a statement such as [a fence](acknowledgment::fence_digest).
    pub fn sign_statement(&self, digest: Hash) -> Option<Vec<u8>> {
        let mut verdict = Verdict::of(Rcode::NOERROR);
        self.sign(vec![(digest, Remarks::default(), &mut verdict)]);
        verdict.option.map(|(_, signed)| signed.into())
    }

    /// Its word that `version` is [its newest](acknowledgment::newest_digest), with the keys of that.
    pub fn sign_newest(
        &self,
        nonce: u64,
        version: &Version,
    ) -> Option<(TreeSignature, Vec<VotingKey>)> {
        let (site, roster) = (self.node.site, &version.state().affairs.roster);
        let key = self.keyring.statement_key(site, roster)?;
        let update = acknowledgment::newest_digest(nonce, version.seal());
        let finding = Finding { zone_key: version.key(), update, rcode: 0, extended_error: 0 };
        Some((with_clean_stack(|| finding.sign(site, &key)), roster.voting_keys()))
    }

    /// Adds a signature to each verdict that is final, if this incarnation is in force. Each comes
    /// with the [digest](acknowledgment::digest) of its update, and what else is said of it.
    pub fn sign(&self, mut verdicts: Vec<(Hash, Remarks, &mut Verdict)>) {
        verdicts.retain(|(.., verdict)| verdict.rcode != Rcode::SERVFAIL);
        let Some(version) = self.stored.get().filter(|_| !verdicts.is_empty()) else {
            return;
        };
        let (site, roster) = (self.node.site, &version.state().affairs.roster);
        let Some(key) = self.keyring.statement_key(site, roster) else { return };
        let zone_key = version.key();
        let findings = Vec::from_iter(verdicts.iter().map(|(update, remarks, verdict)| {
            let extended_error = verdict.reason.as_ref().map_or(0, |(code, _)| *code);
            let rcode = verdict.rcode.to_int();
            (Finding { zone_key, update: *update, rcode, extended_error }, *remarks)
        }));
        let signatures = with_clean_stack(|| Finding::sign_all(&findings, site, &key));
        let roster =
            SealedRoster { seal: version.seal().clone(), voting_keys: roster.voting_keys() };
        let signed = Acknowledgment::encode_each(&signatures, &roster);
        for ((.., verdict), signed) in verdicts.into_iter().zip(signed) {
            verdict.option = Some((acknowledgment::OPTION, signed));
        }
    }
}
