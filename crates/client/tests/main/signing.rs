//! The keys of a make-believe cluster, and what they sign.

use super::origin;
use bytes::{BufMut, Bytes};
use domain::base::iana::Rcode;
use ed25519_dalek::{Signer, SigningKey};
use septet_ledger::update::acknowledgment::{self, Acknowledgment, Finding, Room, SealedRoster};
use septet_zone::{Claim, Seal, ZoneKey};
use std::time::{SystemTime, UNIX_EPOCH};

/// The key of `septet_zone::testing::LocalSigner`.
fn zone_secret() -> SigningKey {
    SigningKey::from_bytes(&[7; 32])
}

pub fn zone_key() -> ZoneKey {
    ZoneKey(zone_secret().verifying_key().to_bytes())
}

pub fn identity(site: u8, incarnation: u8) -> SigningKey {
    SigningKey::from_bytes(blake3::hash(&[site, incarnation]).as_bytes())
}

pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

/// Seals `claim` with the roster in which each site has the given incarnation.
pub fn seal(incarnations: &[u8], claim: Claim) -> SealedRoster {
    let keys = incarnations.iter().zip(1..).map(|(incarnation, site)| identity(site, *incarnation));
    let voting_keys: Vec<_> = keys.map(|key| key.verifying_key().to_bytes()).collect();
    let roster = septet_zone::proof::roster_digest(&voting_keys);
    let claim = Claim { roster, ..claim };
    let signature = zone_secret().sign(&claim.message(&origin(), &zone_key())).to_bytes();
    SealedRoster { seal: Seal { claim, signature }, voting_keys }
}

/// An rcode, and the code and text of an Extended DNS Error.
pub type Answer = (Rcode, u16, &'static str);
pub const SAVED: Answer = (Rcode::NOERROR, 0, "");

/// Who signs a verdict, as which site, and what roster it shows.
#[derive(Clone)]
pub struct Voice {
    pub site: u8,
    pub key: SigningKey,
    pub roster: SealedRoster,
    /// What it says is left of any quota.
    pub room_bytes: i64,
    /// What it says to a client that waits itself. An earlier release says nothing.
    pub must_wait: Option<bool>,
    pub is_overtaken: bool,
}

impl Voice {
    /// The incarnation of `site` that a roster names, sealed just now at `height`.
    pub fn new(site: u8, incarnations: &[u8], height: u64) -> Self {
        let claim = Claim { height, time_ms: now_ms(), whole: true, ..Claim::default() };
        let key = identity(site, incarnations[usize::from(site) - 1]);
        Self {
            site,
            key,
            roster: seal(incarnations, claim),
            room_bytes: i64::MAX,
            must_wait: Some(false),
            is_overtaken: false,
        }
    }

    /// Its reply to `message`, framed for TCP.
    pub fn reply(&self, message: &[u8], (rcode, extended_error, text): Answer) -> Vec<u8> {
        let update = acknowledgment::asked_for(&Bytes::copy_from_slice(message)).unwrap();
        let update = acknowledgment::digest(&update);
        let finding =
            Finding { zone_key: zone_key(), update, rcode: rcode.to_int(), extended_error };
        let must_wait = self.must_wait.filter(|_| acknowledgment::waits_itself(message));
        let room = Some(Room::of(self.room_bytes));
        let is_overtaken = self.is_overtaken;
        let said = [(finding, acknowledgment::Remarks { room, must_wait, is_overtaken })];
        let signature = Finding::sign_all(&said, self.site, &self.key).remove(0);
        let signed = borsh::to_vec(&Acknowledgment { signature, roster: self.roster.clone() });
        let error = [&extended_error.to_be_bytes(), text.as_bytes()].concat();
        let mut options = Vec::new();
        for (code, data) in [(15, error), (acknowledgment::OPTION, signed.unwrap())] {
            options.put_u16(code);
            options.extend(framed(&data));
        }
        let header = [message[0], message[1], 0xa8, rcode.to_int(), 0, 0, 0, 0, 0, 0, 0, 1];
        framed(&[&header[..], &[0, 0, 41, 4, 208, 0, 0, 0, 0], &framed(&options)].concat())
    }
}

pub fn framed(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}
