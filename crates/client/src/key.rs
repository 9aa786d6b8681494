//! A registrar's SIG(0) key, in the two files that `dnssec-keygen -T KEY -a ED25519` writes and
//! `nsupdate -k` reads.

use crate::FileError;
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use ed25519_dalek::SigningKey;
use septet_ledger::update::key_tag;
use septet_zone::Name;
use std::{
    fmt, fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};
use zeroize::Zeroizing;

const HOW_TO_MAKE: &str = "make one with `dnssec-keygen -T KEY -n HOST -a ED25519 NAME`";

/// The key with which a registrar signs its updates, and the name that it signs under.
pub struct RegistrarKey {
    name: Name,
    pub(crate) secret: SigningKey,
}

impl RegistrarKey {
    /// Makes a new key.
    pub fn generate(name: Name) -> Self {
        Self { name, secret: SigningKey::from_bytes(&Zeroizing::new(rand::random())) }
    }

    /// Reads both files. `path` names either one, or leaves the ending off.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        let (name, public_key) = Self::load_public(path)?;
        let path = with_ending(path, "private");
        let text = Zeroizing::new(read(&path)?);
        let secret = parse_private(&text).ok_or_else(|| {
            FileError::new(&path, format!("not a private Ed25519 key: {HOW_TO_MAKE}"))
        })?;
        let key = Self { name, secret };
        if key.public_key() != public_key {
            return Err(FileError::new(&path, "it does not belong to the .key file beside it"));
        }
        Ok(key)
    }

    /// Reads the signer's name and public key from the `.key` file alone: all that a registrar
    /// hands to the registry.
    pub fn load_public(path: impl AsRef<Path>) -> Result<(Name, [u8; 32]), FileError> {
        let path = with_ending(path.as_ref(), "key");
        parse_public(&read(&path)?).ok_or_else(|| {
            FileError::new(&path, format!("not a KEY record for Ed25519: {HOW_TO_MAKE}"))
        })
    }

    /// The secret key, for signing messages that [`crate::Update`] cannot build.
    pub fn secret(&self) -> &SigningKey {
        &self.secret
    }

    /// Writes both files into `dir`, never over existing ones. Returns the private one's path.
    pub fn save(&self, dir: impl AsRef<Path>) -> Result<PathBuf, FileError> {
        let name = self.name.fmt_with_dot().to_string();
        let stem = format!("K{}+015+{:05}", name.replace('/', "%2F"), key_tag(&self.public_key()));
        let public = format!("{name} IN KEY 512 3 15 {}\n", BASE64.encode(self.public_key()));
        let mut private = Zeroizing::new(String::with_capacity(128));
        private.push_str("Private-key-format: v1.3\nAlgorithm: 15 (ED25519)\nPrivateKey: ");
        BASE64.encode_string(self.secret.as_bytes(), &mut private);
        private.push('\n');

        let write = |ending, text: &str, mode| {
            let path = dir.as_ref().join(format!("{stem}.{ending}"));
            create(&path, text, mode).map_err(|error| FileError::new(&path, error))?;
            Ok(path)
        };
        let path = write("private", &private, 0o600)?;
        write("key", &public, 0o644)?;
        Ok(path)
    }

    /// The signer's name.
    pub fn name(&self) -> &Name {
        &self.name
    }

    /// The public half.
    pub fn public_key(&self) -> [u8; 32] {
        self.secret.verifying_key().to_bytes()
    }
}

impl fmt::Debug for RegistrarKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("RegistrarKey").field("name", &self.name).finish_non_exhaustive()
    }
}

/// The stem, `Kname.+015+tag`, has dots of its own, so only a known ending is replaced.
fn with_ending(path: &Path, ending: &str) -> PathBuf {
    match path.extension() {
        Some(old) if old == "key" || old == "private" => path.with_extension(ending),
        _ => path.with_added_extension(ending),
    }
}

fn read(path: &Path) -> Result<String, FileError> {
    septet_server::text_file::read_to_string(path).map_err(|error| FileError::new(path, error))
}

fn create(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let mut file = fs::File::options().write(true).create_new(true).mode(mode).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

fn parse_public(text: &str) -> Option<(Name, [u8; 32])> {
    let lines = text.lines().filter_map(|line| line.split(';').next());
    let words: Vec<&str> = lines.flat_map(str::split_whitespace).collect();
    let (name, words) = words.split_first()?;
    let at = words.iter().position(|word| *word == "KEY")?;
    let [_flags, "3", "15", key @ ..] = &words[at + 1..] else { return None };
    let key = BASE64.decode(key.concat()).ok()?.try_into().ok()?;
    Some((name.to_ascii_lowercase().parse().ok()?, key))
}

fn parse_private(text: &str) -> Option<SigningKey> {
    let encoded = text.lines().find_map(|line| line.strip_prefix("PrivateKey:"))?;
    let secret = Zeroizing::new(BASE64.decode(encoded.trim()).ok()?);
    SigningKey::try_from(&secret[..]).ok()
}
