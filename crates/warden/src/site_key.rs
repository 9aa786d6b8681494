//! The key that stands for a site, whichever incarnation runs there. No replica is given it.
//!
//! It is in the file `warden/site.key`, unless `warden/token.toml` names a [token](crate::token).

use crate::{
    Folder, Handout, files,
    token::{Settings, TokenKey},
};
use anyhow::{Context, Result, ensure};
use ed25519_dalek::{Signer, SigningKey};
use rand::{Rng, rand_core::UnwrapErr, rngs::SysRng};
use septet_ledger::{Site, SiteCard};
use std::{
    fs::{self, File},
    io::{Read, Write},
    path::PathBuf,
};
use zeroize::Zeroizing;

/// A site's Ed25519 key.
pub struct SiteKey {
    folder: Folder,
    place: Place,
}

enum Place {
    File(SigningKey),
    Token(TokenKey),
}

impl SiteKey {
    /// Makes a key in a file. It is on the disk before its public half can be asked for.
    pub fn create(folder: &Folder) -> Result<Self> {
        let mut seed = Zeroizing::new([0; 32]);
        UnwrapErr(SysRng).fill_bytes(&mut *seed);
        files::write_secret(&folder.site_key_file(), &*seed)?;
        Self::load(folder)
    }

    /// Has a token make a key that never leaves it.
    pub fn create_in_token(folder: &Folder, site: Site, token: Settings) -> Result<Self> {
        TokenKey::create(folder, site, token, None)?;
        Self::load(folder)
    }

    /// Puts the key into a token, and erases its file once the token has signed with it. A move
    /// that was interrupted can be repeated.
    pub fn move_to_token(folder: &Folder, site: Site, token: Settings) -> Result<()> {
        let path = folder.site_key_file();
        let Self { place, .. } = Self::load(folder)?;
        match place {
            Place::File(key) => {
                let card: SiteCard = files::read_json(&folder.card_file())?;
                let is_sound = key.verifying_key().to_bytes() == card.site_key;
                ensure!(is_sound, "{} is not the key on card.json: restore it", path.display());
                TokenKey::create(folder, site, token, Some(&key))?;
            }
            Place::Token(key) => {
                ensure!(path.exists(), "the key is in a token already, and cannot leave it");
                // An interrupted move may have left zeros.
                let in_file = read_key(folder)?;
                ensure!(
                    in_file.verifying_key().to_bytes() == key.public()
                        || *in_file.as_bytes() == [0; 32],
                    "{} names another key than the one in {}, so nothing was erased: if it was \
                     copied from another folder, remove it",
                    TokenKey::file(folder).display(),
                    path.display()
                );
                key.test(folder)?;
            }
        }
        let erase = || {
            let mut file = File::options().write(true).open(&path)?;
            file.write_all(&[0; 32]).and_then(|()| file.sync_all())?;
            fs::remove_file(&path).and_then(|()| files::sync_entry(&path))
        };
        erase().with_context(|| format!("cannot erase {}", path.display()))
    }

    /// Reads the key of the site in `folder`, or where it is. This never waits for a token.
    pub fn load(folder: &Folder) -> Result<Self> {
        if let Some(key) = TokenKey::load(folder)? {
            return Ok(Self { folder: folder.clone(), place: Place::Token(key) });
        }
        Ok(Self { folder: folder.clone(), place: Place::File(read_key(folder)?) })
    }

    /// As [`Self::load`], and fails unless it is the key that the cluster knows for this site.
    pub fn load_checked(folder: &Folder) -> Result<Self> {
        let last_good = Handout::last_good(folder).unwrap_or_default();
        last_good.map_or_else(|| Handout::load(folder), Ok)?.site_key(folder)
    }

    /// The file that it was loaded from.
    pub(crate) fn file(&self) -> PathBuf {
        match self.place {
            Place::File(_) => self.folder.site_key_file(),
            Place::Token(_) => TokenKey::file(&self.folder),
        }
    }

    /// The half that goes on the site's card.
    pub fn public(&self) -> [u8; 32] {
        match &self.place {
            Place::File(key) => key.verifying_key().to_bytes(),
            Place::Token(key) => key.public(),
        }
    }

    /// Signs a digest that is apart from those of all other purposes. A token may take as long as
    /// its timeout.
    pub fn sign(&self, digest: &[u8; 32]) -> Result<[u8; 64]> {
        match &self.place {
            Place::File(key) => Ok(key.sign(digest).to_bytes()),
            Place::Token(key) => key.sign(&self.folder, digest),
        }
    }

    /// Fails unless it can sign now. Returns what is merely doubtful.
    pub fn test(&self) -> Result<Vec<String>> {
        match &self.place {
            Place::File(_) => Ok(Vec::new()),
            Place::Token(key) => key.test(&self.folder),
        }
    }
}

fn read_key(folder: &Folder) -> Result<SigningKey> {
    let (path, mut seed) = (folder.site_key_file(), Zeroizing::new([0; 32]));
    File::open(&path)
        .and_then(|mut file| file.read_exact(&mut *seed))
        .with_context(|| format!("cannot read the site key in {}", path.display()))?;
    Ok(SigningKey::from_bytes(&seed))
}
