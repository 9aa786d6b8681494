//! A site key in a PKCS#11 token.
//!
//! Rule: the token's library is never loaded into the warden. Each use starts a [`helper`] process,
//! which logs in, does one thing and ends. So a library that hangs or crashes stops nothing, a token
//! that was pulled out is found anew, and no replica inherits a descriptor, a session or the PIN.
//!
//! Rule: a PIN that the token has refused is not presented again until its file has changed, and no
//! PIN is presented on the token's last try. So Septet never locks a token.

mod helper;
mod pkcs11;

pub use helper::run as run_helper;

use crate::{Folder, files};
use anyhow::{Context, Result, anyhow, ensure};
use ed25519_dalek::{Signature, SigningKey, VerifyingKey};
use helper::{Failure, Operation, Outcome, Request};
use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};
use septet_ledger::Site;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs,
    num::NonZeroU16,
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    sync::{Mutex, PoisonError},
};

/// What the key signs to show that it works. All else that it signs is a digest of 32 bytes.
const TEST_MESSAGE: &[u8] = b"septet 1 token test";

/// The version of the PIN file that was last refused. This copy serves when the disk is full.
static REFUSED_PIN: Mutex<Option<String>> = Mutex::new(None);

/// How to reach a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Its PKCS#11 library.
    pub module: PathBuf,
    /// Its label, which no other token of that library may have.
    pub label: String,
    /// Holds the user's PIN.
    pub pin_file: PathBuf,
    /// How long one use may take, in seconds.
    pub timeout_s: NonZeroU16,
    /// Variables for the library. Those of the warden itself would reach its replicas too.
    #[serde(default)]
    pub environment: BTreeMap<String, String>,
}

/// The content of `warden/token.toml`. It is kept apart from site.toml, which replicas are given.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TokenKey {
    format: u32,
    /// The key's `CKA_ID`.
    #[serde(with = "hex")]
    key_id: [u8; 16],
    #[serde(with = "hex")]
    public_key: [u8; 32],
    token: Settings,
}

impl TokenKey {
    pub fn file(folder: &Folder) -> PathBuf {
        folder.warden_dir().join("token.toml")
    }

    /// Has the token generate a key, or take `existing`. Writes the file once that key has signed.
    pub fn create(
        folder: &Folder,
        site: Site,
        token: Settings,
        existing: Option<&SigningKey>,
    ) -> Result<()> {
        let key_id = UnwrapErr(SysRng).random();
        let mut key = Self { format: files::FORMAT, key_id, public_key: [0; 32], token };
        let label = format!("septet-site-{site}");
        let operation = match existing {
            Some(_) => Operation::Import { label, seed_file: folder.site_key_file() },
            None => Operation::Generate { label },
        };
        let Outcome { bytes, is_readable } = key.perform(folder, operation)?;
        ensure!(!is_readable, "the token has made a key that can be read out: use another token");
        key.public_key = match existing {
            Some(existing) => existing.verifying_key().to_bytes(),
            None => bytes.try_into().ok().context("the token has made no Ed25519 key")?,
        };
        key.test(folder)?;
        files::write_secret(&Self::file(folder), toml::to_string(&key)?.as_bytes())
    }

    /// `None` if the site has no token.
    pub fn load(folder: &Folder) -> Result<Option<Self>> {
        let path = Self::file(folder);
        files::exists(&path)?.then(|| files::read_toml(&path)).transpose()
    }

    pub fn public(&self) -> [u8; 32] {
        self.public_key
    }

    pub fn sign(&self, folder: &Folder, digest: &[u8; 32]) -> Result<[u8; 64]> {
        let outcome = self.perform(folder, Operation::Sign(digest.into()))?;
        self.verify(digest, &outcome)
    }

    /// Fails unless the key signs. Returns what is merely doubtful.
    pub fn test(&self, folder: &Folder) -> Result<Vec<String>> {
        let outcome = self.perform(folder, Operation::Sign(TEST_MESSAGE.into()))?;
        self.verify(TEST_MESSAGE, &outcome)?;
        let (mut warnings, pin_file) = (Vec::new(), &self.token.pin_file);
        if outcome.is_readable {
            warnings.push("the site key can be read out of its token: replace the site".into());
        }
        if pin_file.metadata().is_ok_and(|about| about.permissions().mode() & 0o007 != 0) {
            warnings.push(format!("others can read the PIN: chmod o= {}", files::quoted(pin_file)));
        }
        if folder.site_key_file().exists() {
            let file = folder.site_key_file();
            warnings.push(format!("{} is left: repeat `septet site move-key`", file.display()));
        }
        Ok(warnings)
    }

    /// A wrong signature would make a ticket that the log ignores, with no alert to say why.
    fn verify(&self, message: &[u8], outcome: &Outcome) -> Result<[u8; 64]> {
        let verified = Signature::from_slice(&outcome.bytes).and_then(|signature| {
            VerifyingKey::from_bytes(&self.public_key)?.verify_strict(message, &signature)?;
            Ok(signature.to_bytes())
        });
        verified.map_err(|_| anyhow!("the token: its signature is not the site key's"))
    }

    fn perform(&self, folder: &Folder, operation: Operation) -> Result<Outcome> {
        let record = folder.warden_dir().join("refused-pin");
        let mut refused = REFUSED_PIN.lock().unwrap_or_else(PoisonError::into_inner);
        let request = Request {
            site_dir: folder.path().into(),
            token: self.token.clone(),
            refused_pins: refused.iter().cloned().chain(fs::read_to_string(&record).ok()).collect(),
            key_id: self.key_id,
            operation,
        };
        helper::ask(&request).map_err(|Failure { text, refused_pin }| {
            if let Some(version) = refused_pin {
                let _ = files::write_secret(&record, version.as_bytes());
                *refused = Some(version);
            }
            // Not by its label, which may be the PIN in the wrong field.
            anyhow!("the token: {text}")
        })
    }
}
