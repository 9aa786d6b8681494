//! The proof of an update's outcome, to keep and to show. `docs/receipts.md` gives the format.

use crate::{
    FileError,
    trust::{RECENT, Vouched},
};
use bytes::Bytes;
use domain::base::iana::Rcode;
use septet_ledger::{
    MAX_CLOCK_SKEW_MS, Site,
    update::{
        Request,
        acknowledgment::{self, Finding, SealedRoster, TreeSignature},
    },
};
use septet_server::Amount;
use septet_zone::{Name, Seal, ZoneKey};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

const FORMAT: u32 = 1;

/// The signatures of f+1 sites on one outcome, and the seal that vouches for their keys.
#[derive(Clone, Debug, PartialEq)]
pub struct Receipt {
    /// The zone's name.
    pub origin: Name,
    /// The whole update, with its SIG(0).
    pub update: Bytes,
    /// NOERROR if it was saved.
    pub rcode: Rcode,
    /// The code of the refusal's Extended DNS Error, or 0.
    pub extended_error: u16,
    /// The keys that signed.
    pub roster: SealedRoster,
    /// By site.
    pub signatures: BTreeMap<Site, TreeSignature>,
}

/// Why a receipt proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum InvalidReceipt {
    #[error("its roster was not sealed with this zone key")]
    Roster,
    #[error("its roster was sealed long before the update was signed")]
    OldRoster,
    #[error("the signature of site {0} does not verify")]
    Signature(Site),
    #[error("too few sites have signed it")]
    TooFew,
    #[error("it says only that the update had expired, which is also said of saved updates")]
    Expired,
}

impl Receipt {
    /// Checks it against the zone's public key, with no network and no clock.
    pub fn verify(&self, zone_key: &ZoneKey) -> Result<(), InvalidReceipt> {
        let roster = Vouched::new(self.roster.clone(), &self.origin, zone_key);
        let roster = roster.ok_or(InvalidReceipt::Roster)?;
        let finding = self.finding(*zone_key);
        if !finding.is_outcome() {
            return Err(InvalidReceipt::Expired);
        }
        for (&site, signature) in &self.signatures {
            if !roster.has_signed(site, &finding, signature) {
                return Err(InvalidReceipt::Signature(site));
            }
        }
        if self.signatures.len() < roster.threshold() {
            return Err(InvalidReceipt::TooFew);
        }
        if self.rcode == Rcode::NOERROR && !self.is_roster_of_its_time() {
            return Err(InvalidReceipt::OldRoster);
        }
        Ok(())
    }

    /// At least so much was left in the registrar's quota and at its brake, if its sites have said so.
    pub(crate) fn room(&self) -> Option<Amount> {
        let room = self.signatures.values().next()?.room()?;
        Some(Amount { bytes: room.bytes(), deletions: room.deletions() })
    }

    /// What its sites have signed.
    pub(crate) fn finding(&self, zone_key: ZoneKey) -> Finding {
        let (update, rcode) = (acknowledgment::digest(&self.update), self.rcode.to_int());
        Finding { zone_key, update, rcode, extended_error: self.extended_error }
    }

    /// A refused update may have any times, or none.
    fn is_roster_of_its_time(&self) -> bool {
        Request::parse(self.update.clone(), &self.origin).is_ok_and(|request| {
            let inception = UNIX_EPOCH + Duration::from_secs(request.validity().inception.into());
            self.sealed_at() + RECENT + Duration::from_millis(MAX_CLOCK_SKEW_MS) >= inception
        })
    }

    /// When the roster was sealed, which is about when the outcome was given.
    pub fn sealed_at(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_millis(self.roster.seal.claim.time_ms)
    }

    /// The text of its file.
    pub fn to_json(&self) -> String {
        let hex_of = |(site, signature): (&Site, &TreeSignature)| (*site, Hex::of(signature));
        let form = Form {
            septet_receipt: FORMAT,
            origin: self.origin.clone(),
            update: Hex(self.update.to_vec()),
            rcode: self.rcode.to_int(),
            extended_error: self.extended_error,
            seal: Hex::of(&self.roster.seal),
            roster: self.roster.voting_keys.iter().map(|key| Hex(key.to_vec())).collect(),
            signatures: self.signatures.iter().map(hex_of).collect(),
        };
        serde_json::to_string_pretty(&form).expect("all of it has a JSON form") + "\n"
    }

    /// Reads a file, and does not [verify](Self::verify) it.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        let text =
            septet_server::text_file::read(path).map_err(|error| FileError::new(path, error))?;
        Self::from_json(&text).map_err(|problem| FileError::new(path, problem))
    }

    pub(crate) fn from_json(text: &[u8]) -> Result<Self, String> {
        let form: Form =
            serde_json::from_slice(text).map_err(|error| format!("not a receipt: {error}"))?;
        if form.septet_receipt != FORMAT {
            return Err("a receipt of another format: use a newer release".into());
        }
        form.decode().ok_or_else(|| "not a receipt: a field is malformed".into())
    }

    /// Writes it durably into `dir`, under a name made from the update, and gives the path.
    pub fn save(&self, dir: impl AsRef<Path>) -> Result<PathBuf, FileError> {
        let name = hex::encode(&acknowledgment::digest(&self.update)[..16]);
        let path = dir.as_ref().join(name + ".receipt");
        let write = || -> io::Result<()> {
            let mut file = File::create(&path)?;
            file.write_all(self.to_json().as_bytes())?;
            file.sync_all()?;
            File::open(dir.as_ref())?.sync_all()
        };
        write().map_err(|error| FileError::new(&path, error))?;
        Ok(path)
    }
}

#[derive(Serialize, Deserialize)]
struct Form {
    septet_receipt: u32,
    #[serde(with = "crate::cluster::name_with_dot")]
    origin: Name,
    update: Hex,
    rcode: u8,
    extended_error: u16,
    seal: Hex,
    roster: Vec<Hex>,
    signatures: BTreeMap<Site, Hex>,
}

#[derive(Serialize, Deserialize)]
struct Hex(#[serde(with = "hex")] Vec<u8>);

impl Hex {
    fn of(value: &impl borsh::BorshSerialize) -> Self {
        Self(borsh::to_vec(value).expect("memory takes any input"))
    }
}

impl Form {
    fn decode(self) -> Option<Receipt> {
        let seal: Seal = borsh::from_slice(&self.seal.0).ok()?;
        let voting_keys = self.roster.into_iter().map(|key| key.0.try_into().ok());
        let signatures = self.signatures.into_iter();
        let signatures =
            signatures.map(|(site, hex)| Some((site, borsh::from_slice(&hex.0).ok()?)));
        Some(Receipt {
            origin: self.origin,
            update: self.update.0.into(),
            rcode: Rcode::checked_from_int(self.rcode)?,
            extended_error: self.extended_error,
            roster: SealedRoster { seal, voting_keys: voting_keys.collect::<Option<_>>()? },
            signatures: signatures.collect::<Option<_>>()?,
        })
    }
}
