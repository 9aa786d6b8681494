//! Replies to updates, and receipts.

use std::sync::LazyLock;

use domain::base::iana::Rcode;
use septet_client::{Receipt, testing};
use septet_ledger::testing::site_key;
use septet_ledger::update::acknowledgment::{self, Acknowledgment, Finding, SealedRoster};
use septet_zone::{Claim, ZoneKey, proof::roster_digest, testing::LocalSigner};

use crate::audit::VALIDITY;
use crate::{encode, origin, query, update};

static GENUINE: LazyLock<(ZoneKey, Receipt)> = LazyLock::new(|| {
    let voting_keys: Vec<_> =
        (1..=7).map(|site| site_key(site).verifying_key().to_bytes()).collect();
    let claim =
        Claim { roster: roster_digest(&voting_keys), time_ms: 1_000_000, ..Claim::default() };
    let header = [0, 0, 0x28, 0, 0, 1, 0, 0, 0, 0, 0, 0];
    let update = update::signed(&[&header[..], b"\x05quill\0\0\x06\0\x01"].concat(), VALIDITY);
    let (zone_key, digest) = (LocalSigner::new(VALIDITY).key(), acknowledgment::digest(&update));
    let finding = Finding { zone_key, update: digest, rcode: 0, extended_error: 0 };
    let receipt = Receipt {
        origin: origin(),
        update,
        rcode: Rcode::NOERROR,
        extended_error: 0,
        roster: SealedRoster { seal: query::seal(claim), voting_keys },
        signatures: [1, 4, 7].map(|site| (site, finding.sign(site, &site_key(site)))).into(),
    };
    (zone_key, receipt)
});

/// Only the one receipt that was signed verifies, and only its roster. A reason that will be
/// printed cannot steer a terminal.
pub fn run(input: &[u8]) -> bool {
    let (key, genuine) = &*GENUINE;
    if let Some(receipt) = testing::parse_receipt(input) {
        let is_believed = receipt.verify(key).is_ok();
        assert_eq!(is_believed, receipt == *genuine);
        return is_believed;
    }
    let Some((reason, acknowledgment)) = testing::parse_reply(input) else { return false };
    assert!(!reason.unwrap_or_default().contains(char::is_control));
    acknowledgment.is_some_and(|Acknowledgment { roster, .. }| {
        let is_believed = roster.verify(&origin(), key);
        assert_eq!(is_believed, roster == genuine.roster);
        is_believed
    })
}

pub fn seeds() -> Vec<Vec<u8>> {
    let receipt = &GENUINE.1;
    let signed = Acknowledgment {
        signature: receipt.signatures[&1].clone(),
        roster: receipt.roster.clone(),
    };
    let framed = |data: &[u8]| [&(data.len() as u16).to_be_bytes(), data].concat();
    let option = |code: u16, data: &[u8]| [code.to_be_bytes().into(), framed(data)].concat();
    let options =
        [option(15, b"\0\x12not yours"), option(acknowledgment::OPTION, &encode(&signed))];
    let start = [0, 1, 0xa8, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 41, 4, 208, 0, 0, 0, 0];
    let mut too_few = receipt.clone();
    too_few.signatures.pop_first();
    vec![
        receipt.to_json().into(),
        too_few.to_json().into(),
        [start.into(), framed(&options.concat())].concat(),
    ]
}
