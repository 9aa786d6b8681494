//! An operator's two files: `NAME.secret` stays on their machine, and `NAME.operator` is public.

use anyhow::{Context, Result, ensure};
use ed25519_dalek::SigningKey;
use rand::Rng;
use septet_ledger::operators::Operator;
use septet_warden::files;
use std::path::Path;
use zeroize::Zeroizing;

/// What a secret file starts with. The seed follows, in hex.
const HEADING: &str = "septet operator key 1: ";

/// Makes a key in `dir`, and gives its entry for the genesis.
pub(crate) fn create(name: &str, dir: &Path) -> Result<Operator> {
    let secret_file = dir.join(format!("{name}.secret"));
    ensure!(!secret_file.exists(), "{} exists: choose another name", secret_file.display());
    let mut seed = Zeroizing::new([0; 32]);
    rand::rng().fill_bytes(&mut *seed);
    let digits = Zeroizing::new(hex::encode(&seed[..]));
    files::write_secret(
        &secret_file,
        Zeroizing::new([HEADING, &digits, "\n"].concat()).as_bytes(),
    )?;
    let public_key = SigningKey::from_bytes(&seed).verifying_key().to_bytes();
    let operator = Operator { name: name.into(), public_key };
    files::write_json(&dir.join(format!("{name}.operator")), &operator)?;
    Ok(operator)
}

pub(super) fn load(path: &Path) -> Result<SigningKey> {
    let (text, mut seed) = (Zeroizing::new(files::read(path)?), Zeroizing::new([0; 32]));
    let digits = text.trim_end().strip_prefix(HEADING);
    digits
        .and_then(|digits| hex::decode_to_slice(digits, &mut *seed).ok())
        .with_context(|| format!("{} is no operator's .secret file", path.display()))?;
    Ok(SigningKey::from_bytes(&seed))
}
