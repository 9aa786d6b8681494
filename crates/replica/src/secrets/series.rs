//! An incarnation's keys of one kind, numbered in the order in which it made them.

use super::{GrantKeys, Vault, key_in, numbered};
use crate::unfit::Unfit;
use anyhow::Context as _;
use commonware_codec::{Copying, DecodeExt as _};
use commonware_cryptography::ed25519::PrivateKey;
use commonware_utils::sync::Mutex;
use ed25519_dalek::SigningKey;
use rand_core::CryptoRng;
use septet_threshold::{OneTimeSecret, with_clean_stack};
use std::{collections::BTreeMap, sync::Arc};
use zeroize::Zeroizing;

type Public = [u8; 32];

/// A private key that any 32 bytes make, and that zeroises itself.
pub trait Secret: Sized {
    /// A key's name in the vault is this, and then its index.
    const PREFIX: &str;

    fn with_public(seed: &[u8; 32]) -> (Public, Self);
}

impl Secret for OneTimeSecret {
    const PREFIX: &str = "one-time-key-";

    fn with_public(seed: &[u8; 32]) -> (Public, Self) {
        let secret = Self::from_bytes(seed);
        (secret.public().0, secret)
    }
}

/// One Ed25519 key in the forms of two libraries. What Simplex signs starts with a namespace, and is
/// longer than the digests that the other form signs.
pub struct VotingSecret {
    pub for_votes: Arc<PrivateKey>,
    pub for_statements: Arc<SigningKey>,
    /// For the grants that it gives.
    pub grant_keys: GrantKeys,
}

impl Secret for VotingSecret {
    const PREFIX: &str = "voting-key-";

    fn with_public(seed: &[u8; 32]) -> (Public, Self) {
        let for_votes = PrivateKey::decode(Copying(&seed[..])).expect("any 32 bytes are a key");
        let for_statements = Arc::new(SigningKey::from_bytes(seed));
        let public = for_statements.verifying_key().to_bytes();
        (
            public,
            Self { for_votes: for_votes.into(), for_statements, grant_keys: GrantKeys::default() },
        )
    }
}

/// One task makes and erases keys. Others only read, and never wait for the disk.
pub struct Series<S>(Mutex<BTreeMap<u64, (Public, Arc<S>)>>);

impl<S> Default for Series<S> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<S: Secret> Series<S> {
    pub fn read(vault: &dyn Vault) -> anyhow::Result<Self> {
        let series = Self::default();
        for index in numbered(vault, S::PREFIX)? {
            with_clean_stack(|| {
                key_in(vault, &Self::name(index)).map(|it| series.add(index, &it))
            })?;
        }
        Ok(series)
    }

    pub fn public(&self, index: u64) -> Option<Public> {
        self.0.lock().get(&index).map(|(public, _)| *public)
    }

    pub fn secrets(&self) -> Vec<Arc<S>> {
        self.0.lock().values().map(|(_, secret)| secret.clone()).collect()
    }

    pub fn secret(&self, public: &Public) -> anyhow::Result<Arc<S>> {
        let found = self.0.lock().values().find(|key| key.0 == *public).map(|key| key.1.clone());
        let missing =
            || format!("a key that the log names is not among the secrets {}*", S::PREFIX);
        found.with_context(missing).context(Unfit)
    }

    /// The public half of the key with this index, which is made and stored if there is none.
    pub fn make(
        &self,
        vault: &dyn Vault,
        index: u64,
        rng: &mut impl CryptoRng,
    ) -> anyhow::Result<Public> {
        if let Some(public) = self.public(index) {
            return Ok(public);
        }
        with_clean_stack(|| {
            let mut seed = Zeroizing::new([0; 32]);
            rng.fill_bytes(&mut *seed);
            vault.write(&Self::name(index), &*seed)?;
            Ok(self.add(index, &seed))
        })
    }

    /// Erases the keys with an index below `end`, except those whose public halves are `kept`.
    pub fn erase_below(
        &self,
        vault: &dyn Vault,
        end: u64,
        kept: Vec<Public>,
    ) -> anyhow::Result<()> {
        let is_needless = |_: &u64, (public, _): &mut (Public, _)| !kept.contains(public);
        let needless: Vec<u64> =
            self.0.lock().extract_if(..end, is_needless).map(|key| key.0).collect();
        needless.into_iter().try_for_each(|index| vault.erase(&Self::name(index)))
    }

    fn add(&self, index: u64, seed: &[u8; 32]) -> Public {
        let (public, secret) = S::with_public(seed);
        self.0.lock().insert(index, (public, Arc::new(secret)));
        public
    }

    fn name(index: u64) -> String {
        format!("{}{index}", S::PREFIX)
    }
}
