//! `septet registrar`: a registrar makes its own key, and hands in the public half.

use crate::{paths, process::say};
use anyhow::{Result, ensure};
use septet_client::RegistrarKey;
use septet_ledger::Registrar;
use septet_zone::{Name, marks::NO_OWNER};
use std::path::{Path, PathBuf};

/// What a registrar can do.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a SIG(0) key, in the two files that BIND's tools use
    Keygen {
        /// The registrar's name, as in the owners file
        #[arg(value_parser = parse_name)]
        name: String,
        /// Where to put the files
        #[arg(long, default_value = ".")]
        dir: PathBuf,
    },
}

/// Runs the command.
pub fn run(Command::Keygen { name, dir }: Command) -> Result<()> {
    paths::create_dir(&dir)?;
    let (_, private_file) = create(&name, &dir)?;
    say(format_args!("keep secret:            {}", private_file.display()));
    say(format_args!("hand to the registry:   {}", private_file.with_extension("key").display()));
    Ok(())
}

/// A registrar is known by the name on its key, in lower case and without the final dot.
pub(crate) fn parse_name(text: &str) -> Result<String> {
    let name = text.trim_end_matches('.').to_ascii_lowercase();
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
    ensure!(
        !name.is_empty() && name.chars().all(is_plain) && septet_zone::names::parse(&name).is_ok(),
        "{text} cannot name a registrar: use a host name of up to 253 characters, such as r1 or acme.example"
    );
    Ok(name)
}

/// Fails if no further registrar may have the name of this one.
pub(crate) fn as_new(it: Registrar) -> Result<Registrar> {
    let name = &it.name;
    ensure!(
        name != NO_OWNER,
        "{name} cannot name a registrar, since it means none in an owners file"
    );
    Ok(it)
}

/// Makes a key in `dir`. Returns its entry for the genesis, and the path of its private file.
pub(crate) fn create(name: &str, dir: &Path) -> Result<(Registrar, PathBuf)> {
    let key = RegistrarKey::generate(name.parse()?);
    let private_file = key.save(dir)?;
    Ok((entry(key.name(), key.public_key())?, private_file))
}

/// Reads a public `K*.key` file.
pub(crate) fn load_public(path: &Path) -> Result<Registrar> {
    let (name, public_key) = RegistrarKey::load_public(path)?;
    entry(&name, public_key)
}

fn entry(signer: &Name, public_key: [u8; 32]) -> Result<Registrar> {
    let name = parse_name(&signer.to_string())?;
    Ok(Registrar { sig0_name: format!("{name}."), name, public_key })
}
