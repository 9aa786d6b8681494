//! Signs the verdicts on updates that ask for it, so that a registrar need not trust the network.

use crate::{secrets::Keyring, shared::Shared};
use commonware_utils::sync::Mutex;
use domain::base::iana::Rcode;
use septet_ledger::update::acknowledgment::{self, Acknowledgment, Finding, SealedRoster};
use septet_server::Verdict;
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

    /// Adds the signature to `verdict`, if that is final.
    pub fn sign(&self, update: &[u8], verdict: &mut Verdict) {
        let is_final = verdict.rcode != Rcode::SERVFAIL;
        let Some(version) = self.shared.stored.get().filter(|_| is_final) else { return };
        let finding = Finding {
            zone_key: version.key(),
            update: acknowledgment::digest(update),
            rcode: verdict.rcode.to_int(),
            extended_error: verdict.reason.as_ref().map_or(0, |(code, _)| *code),
        };
        let identities = version.state().affairs.roster.identities();
        let signed = Acknowledgment {
            signature: finding.sign(self.shared.site, self.keyring.identity()),
            roster: SealedRoster { seal: version.seal().clone(), identities },
        };
        verdict.option = Some((acknowledgment::OPTION, crate::encode(&signed).into()));
    }
}
