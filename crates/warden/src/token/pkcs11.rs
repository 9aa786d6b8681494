//! The calls into a token's library. Only a helper process makes them.

use super::helper::{Operation, Outcome, Request};
use crate::{Folder, files};
use anyhow::{Context, Result, bail, ensure};
use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    types::AuthPin,
};
use std::{
    fmt, fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};
use zeroize::Zeroizing;

/// The two ways to name the curve in `CKA_EC_PARAMS`, in DER: by the OID of RFC 8410, and by the
/// name in RFC 8032. A token may know only one.
const CURVE: [&[u8]; 2] = [b"\x06\x03\x2b\x65\x70", b"\x13\x0cedwards25519"];
/// Most tokens give `CKA_EC_POINT` as a DER octet string, and some as the bare 32 bytes.
const OCTET_STRING_OF_32: &[u8] = b"\x04\x20";

/// The token has refused the PIN.
#[derive(Debug)]
pub(super) struct WrongPin {
    file: PathBuf,
    /// Changes whenever the file is written or touched. A hash would give a short PIN away.
    pub version: String,
}

impl fmt::Display for WrongPin {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let file = self.file.display();
        write!(f, "it has refused the PIN in {file}, which is not tried again until it changes")
    }
}

pub(super) fn perform(request: &Request) -> Result<Outcome> {
    let module = &request.token.module;
    for (path, what) in [(module, "library"), (&request.token.pin_file, "PIN file")] {
        // What is no file may be the PIN itself, so it is not repeated.
        path.metadata().with_context(|| format!("cannot read its {what}"))?;
        ensure_out_of_reach(&Folder::new(&request.site_dir), path)?;
    }
    let library =
        Pkcs11::new(module).with_context(|| format!("cannot load {}", module.display()))?;
    let arguments = CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK);
    library.initialize(arguments).map_err(brief).context("its library does not start")?;
    let outcome = log_in(&library, request).and_then(|session| operate(&session, request));
    let _ = library.finalize();
    outcome
}

/// A replica's sandbox grants no file outside these folders, apart from the kernel's.
fn ensure_out_of_reach(folder: &Folder, path: &Path) -> Result<()> {
    let real = path.canonicalize().with_context(|| format!("cannot read {}", path.display()))?;
    let granted = [folder.data_dir(), folder.secrets_dir()].map(fs::canonicalize);
    let is_within = granted.iter().flatten().any(|granted| real.starts_with(granted));
    ensure!(!is_within, "a replica could reach {}: move it", path.display());
    Ok(())
}

fn log_in(library: &Pkcs11, request: &Request) -> Result<Session> {
    let slots = library.get_slots_with_token().map_err(brief)?;
    let tokens = slots.into_iter().filter_map(|it| Some((it, library.get_token_info(it).ok()?)));
    let named: Vec<_> = tokens.filter(|(_, about)| about.label() == request.token.label).collect();
    let (slot, about) = match &named[..] {
        [] => bail!("it is not present: no token has its label"),
        [only] => only,
        _ => bail!("several tokens have that label"),
    };
    ensure!(!about.user_pin_locked(), "it is locked: its security officer must set the PIN anew");
    ensure!(
        !about.user_pin_final_try(),
        "one more wrong PIN would lock it: log in to it once with its vendor's tool"
    );

    let file = request.token.pin_file.clone();
    let stat = file.metadata().with_context(|| format!("cannot read {}", file.display()))?;
    let version = format!("{} {}.{:09}", stat.ino(), stat.mtime(), stat.mtime_nsec());
    if request.refused_pins.contains(&version) {
        bail!("{}", WrongPin { file, version });
    }
    let text = Zeroizing::new(files::read(&file)?);
    let pin = text.trim_end_matches(['\r', '\n']);
    // A file is empty for a moment while it is rewritten, and that must not cost a try.
    ensure!(!pin.is_empty(), "{} is empty", file.display());
    let session = match request.operation {
        Operation::Sign(_) => library.open_ro_session(*slot),
        _ => library.open_rw_session(*slot),
    };
    let session = session.map_err(brief)?;
    match session.login(UserType::User, Some(&AuthPin::from(pin))) {
        Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(session),
        Err(Error::Pkcs11(
            RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
            _,
        )) => bail!(WrongPin { file, version }),
        Err(error) => Err(brief(error)),
    }
}

fn operate(session: &Session, request: &Request) -> Result<Outcome> {
    let id = Attribute::Id(request.key_id.into());
    let (key, bytes) = match &request.operation {
        Operation::Generate { label } => generate(session, &names(id, label))?,
        Operation::Import { label, seed_file } => {
            let seed = fs::read(seed_file).context("cannot read the site key")?;
            (import(session, &names(id, label), &seed)?, Vec::new())
        }
        Operation::Sign(message) => {
            let template = [Attribute::Class(ObjectClass::PRIVATE_KEY), id];
            let found = session.find_objects(&template).map_err(brief)?;
            let key = *found.first().context("it does not hold the site key")?;
            let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
            (key, session.sign(&mechanism, key, message).map_err(brief)?)
        }
    };
    let asked = [AttributeType::Sensitive, AttributeType::Extractable];
    let is_readable = (session.get_attributes(key, &asked).map_err(brief)?.iter())
        .any(|it| matches!(it, Attribute::Sensitive(false) | Attribute::Extractable(true)));
    Ok(Outcome { bytes, is_readable })
}

/// What both halves of a key have in common.
fn names(id: Attribute, label: &str) -> [Attribute; 3] {
    [Attribute::Token(true), id, Attribute::Label(label.into())]
}

/// The private half only signs, and never leaves the token.
fn private_half(names: &[Attribute]) -> Vec<Attribute> {
    let limits = [
        Attribute::Private(true),
        Attribute::Sensitive(true),
        Attribute::Extractable(false),
        Attribute::Sign(true),
        Attribute::Derive(false),
    ];
    [names, &limits].concat()
}

/// Returns the private half's handle, and the public half.
fn generate(session: &Session, names: &[Attribute]) -> Result<(ObjectHandle, Vec<u8>)> {
    let attempt = |curve: &[u8]| {
        let public = [names, &[Attribute::Verify(true), Attribute::EcParams(curve.into())]];
        let mechanism = Mechanism::EccEdwardsKeyPairGen;
        session.generate_key_pair(&mechanism, &public.concat(), &private_half(names))
    };
    let made = attempt(CURVE[0]).or_else(|_| attempt(CURVE[1])).map_err(brief);
    let (public, private) = made.context("it cannot generate an Ed25519 key")?;
    let found = session.get_attributes(public, &[AttributeType::EcPoint]).map_err(brief)?;
    let [Attribute::EcPoint(point)] = &found[..] else { bail!("it does not show the public key") };
    let bare = point.strip_prefix(OCTET_STRING_OF_32).filter(|rest| rest.len() == 32);
    Ok((private, bare.unwrap_or(point).into()))
}

fn import(session: &Session, names: &[Attribute], seed: &[u8]) -> Result<ObjectHandle> {
    let attempt = |curve: &[u8]| {
        let key = [
            Attribute::Class(ObjectClass::PRIVATE_KEY),
            Attribute::KeyType(KeyType::EC_EDWARDS),
            Attribute::EcParams(curve.into()),
            Attribute::Value(seed.into()),
        ];
        session.create_object(&[&private_half(names)[..], &key].concat())
    };
    let made = attempt(CURVE[0]).or_else(|_| attempt(CURVE[1])).map_err(brief);
    made.context("it takes no Ed25519 key from outside: replace the site instead")
}

/// Names the call and its return value. The crate's own text is a paragraph of the standard.
fn brief(error: Error) -> anyhow::Error {
    match error {
        Error::Pkcs11(value, call) => anyhow::anyhow!("C_{call:?} has failed with {value:?}"),
        other => other.into(),
    }
}
