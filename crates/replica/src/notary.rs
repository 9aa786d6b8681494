//! Vouches for what a replica tells its clients, so that they need not trust the network. It signs
//! the verdicts on updates that ask for it, and gives the server its key for guards.
//!
//! Rule: both use the voting key. An attacker who moves never has f + 1 of one key period.

use crate::{secrets::Keyring, shared::Shared};
use commonware_utils::sync::Mutex;
use domain::base::iana::Rcode;
use septet_ledger::{
    Version,
    update::acknowledgment::{self, Acknowledgment, Finding, SealedRoster},
};
use septet_server::{Exposed, Verdict, tls::ServerKey};
use septet_threshold::with_clean_stack;
use std::sync::Arc;

/// Verdicts signed in a second for senders that have not shown a registrar's signature: about 1%
/// of a core. The rest go unsigned.
const STRANGERS_PER_S: u32 = 500;

pub struct Notary {
    shared: Arc<Shared>,
    keyring: Arc<Keyring>,
    /// The current second, and the strangers served in it.
    strangers: Mutex<(u64, u32)>,
}

impl Notary {
    pub fn new(shared: Arc<Shared>, keyring: Arc<Keyring>) -> Self {
        Self { shared, keyring, strangers: Mutex::default() }
    }

    /// Whether one more stranger may have a signature.
    pub fn has_time_for_stranger(&self, now_ms: u64) -> bool {
        let (second, served) = &mut *self.strangers.lock();
        if *second != now_ms / 1000 {
            (*second, *served) = (now_ms / 1000, 0);
        }
        *served = served.saturating_add(1);
        *served <= STRANGERS_PER_S
    }

    /// Gives the server the key of the stored version. A guard learns the keys from the version that
    /// is served, so the server keeps its old one until that has the new one, or is out of date.
    pub async fn keep_key_current(&self, exposed: &Exposed, tls: &ServerKey) {
        let (stored, mut views) = (&self.shared.stored, exposed.subscribe());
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
            tls.set(self.keyring.statement_key(self.shared.site, roster));
            let has_other_keys =
                |it: &Arc<Version>| it.state().affairs.roster.voting_keys() != keys;
            drop(version);
            version = stored.wait(|it| it.clone().filter(has_other_keys)).await;
        }
    }

    /// Adds the signature to `verdict`, if that is final and this incarnation is in force.
    pub fn sign(&self, update: &[u8], verdict: &mut Verdict) {
        let is_final = verdict.rcode != Rcode::SERVFAIL;
        let Some(version) = self.shared.stored.get().filter(|_| is_final) else { return };
        let (site, roster) = (self.shared.site, &version.state().affairs.roster);
        let Some(key) = self.keyring.statement_key(site, roster) else { return };
        let finding = Finding {
            zone_key: version.key(),
            update: acknowledgment::digest(update),
            rcode: verdict.rcode.to_int(),
            extended_error: verdict.reason.as_ref().map_or(0, |(code, _)| *code),
        };
        let signed = Acknowledgment {
            signature: with_clean_stack(|| finding.sign(site, &key)),
            roster: SealedRoster {
                seal: version.seal().clone(),
                voting_keys: roster.voting_keys(),
            },
        };
        verdict.option = Some((acknowledgment::OPTION, crate::encode(&signed).into()));
    }
}
