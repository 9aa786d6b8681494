//! The two files of one who approves orders. `NAME.secret` stays on their own machine, and
//! `NAME.operator` or `NAME.administrator` is public.

use anyhow::{Context, Result, ensure};
use ed25519_dalek::SigningKey;
use hex::FromHex;
use rand::Rng;
use septet_ledger::operators::Operator;
use septet_warden::files;
use std::path::{Path, PathBuf};
use zeroize::Zeroizing;

/// What a secret file starts with. The seed follows, in hex.
const HEADING: &str = "septet operator key 1: ";

/// For whom a key approves.
#[derive(Clone, Copy)]
pub(crate) enum Role {
    /// The registry.
    Operator,
    /// One site.
    Administrator,
}

impl Role {
    pub fn public_file(self, name: &str, dir: &Path) -> PathBuf {
        dir.join(match self {
            Self::Operator => format!("{name}.operator"),
            Self::Administrator => format!("{name}.administrator"),
        })
    }
}

/// Makes a key in `dir`, never over an earlier one's files, and gives its public half.
pub(crate) fn create(name: &str, role: Role, dir: &Path) -> Result<Operator> {
    let (secret_file, public_file) =
        (dir.join(format!("{name}.secret")), role.public_file(name, dir));
    for path in [&secret_file, &public_file] {
        ensure!(!path.exists(), "{} exists: choose another name, or --dir", path.display());
    }
    let mut seed = Zeroizing::new([0; 32]);
    rand::rng().fill_bytes(&mut *seed);
    let digits = Zeroizing::new(hex::encode(&seed[..]));
    files::write_secret(
        &secret_file,
        Zeroizing::new([HEADING, &digits, "\n"].concat()).as_bytes(),
    )?;
    let public_key = SigningKey::from_bytes(&seed).verifying_key().to_bytes();
    let operator = Operator { name: name.into(), public_key };
    files::write_json(&public_file, &operator)?;
    Ok(operator)
}

/// Reads a public key in hex, or else the public file of that name.
pub(crate) fn public_key(given: &Path) -> Result<[u8; 32]> {
    let digits = given.to_str().filter(|text| text.bytes().all(|c| c.is_ascii_hexdigit()));
    match digits.filter(|_| !given.exists()) {
        Some(digits) => FromHex::from_hex(digits).context("a public key has 64 hex digits"),
        None => Ok(files::read_json::<Operator>(given)?.public_key),
    }
}

pub(super) fn load(path: &Path) -> Result<SigningKey> {
    let (text, mut seed) = (Zeroizing::new(files::read(path)?), Zeroizing::new([0; 32]));
    let digits = text.trim_end().strip_prefix(HEADING);
    digits.and_then(|digits| hex::decode_to_slice(digits, &mut *seed).ok()).with_context(|| {
        format!("{} is no .secret file of an operator or administrator", path.display())
    })?;
    Ok(SigningKey::from_bytes(&seed))
}
