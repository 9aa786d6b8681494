//! The key that stands for a site, whichever incarnation runs there. No replica is given it.

use crate::{Folder, files};
use anyhow::{Context, Result};
use ed25519_dalek::SigningKey;
use rand::{Rng, rand_core::UnwrapErr, rngs::SysRng};
use septet_ledger::{Candidacy, Notice, Site, Statement};
use std::{fs::File, io::Read};
use zeroize::Zeroizing;

/// A site's Ed25519 key.
pub struct SiteKey(SigningKey);

impl SiteKey {
    /// Makes a key. It is on the disk before its public half can be asked for.
    pub fn create(folder: &Folder) -> Result<Self> {
        let mut seed = Zeroizing::new([0; 32]);
        UnwrapErr(SysRng).fill_bytes(&mut *seed);
        files::write_secret(&folder.site_key_file(), &*seed)?;
        Ok(Self(SigningKey::from_bytes(&seed)))
    }

    /// Reads the key of the site in `folder`.
    pub fn load(folder: &Folder) -> Result<Self> {
        let path = folder.site_key_file();
        let mut seed = Zeroizing::new([0; 32]);
        File::open(&path)
            .and_then(|mut file| file.read_exact(&mut *seed))
            .with_context(|| format!("cannot read the site key in {}", path.display()))?;
        Ok(Self(SigningKey::from_bytes(&seed)))
    }

    /// The half that goes on the site's card.
    pub fn public(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    /// Signs a digest that is apart from those of all other purposes.
    pub fn sign(&self, digest: &[u8; 32]) -> [u8; 64] {
        ed25519_dalek::Signer::sign(&self.0, digest).to_bytes()
    }

    /// The encoded notice that names the site's next incarnation.
    pub(crate) fn sign_ticket(&self, cluster: &[u8; 32], site: Site, keys: Candidacy) -> Vec<u8> {
        let ticket = Notice::sign(cluster, site, Statement::Ticket(keys), &self.0);
        borsh::to_vec(&ticket).expect("a vector takes any input")
    }
}
