//! The options that name a PKCS#11 token, and `septet site move-key`.

use crate::process::say;
use anyhow::{Context, Result};
use septet_warden::{Config, Folder, SiteKey, files, token::Settings};
use std::{
    num::NonZeroU16,
    path::{self, PathBuf},
};

/// Which token holds the site key.
#[derive(Debug, clap::Args)]
#[group(id = "pkcs11", requires_all = ["token", "token_module", "token_pin_file"])]
#[command(next_help_heading = "To keep the site key in a PKCS#11 token")]
pub struct Options {
    /// The token's label
    #[arg(long, value_name = "LABEL", required = false)]
    token: String,
    /// The token's PKCS#11 library
    #[arg(long, value_name = "FILE", required = false)]
    token_module: PathBuf,
    /// A file that holds the user's PIN. It is read again at each use
    #[arg(long, value_name = "FILE", required = false)]
    token_pin_file: PathBuf,
    /// A variable that the library needs, such as SOFTHSM2_CONF. May be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = variable)]
    token_env: Vec<(String, String)>,
    /// How long the token may take to log in and sign
    #[arg(long, value_name = "SECONDS", default_value = "10")]
    token_timeout: NonZeroU16,
}

fn variable(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("it must be NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

impl Options {
    /// Paths are made absolute, since the warden runs in another folder.
    pub(super) fn settings(self) -> Result<Settings> {
        Ok(Settings {
            module: path::absolute(self.token_module)?,
            label: self.token,
            pin_file: path::absolute(self.token_pin_file)?,
            timeout_s: self.token_timeout,
            environment: self.token_env.into_iter().collect(),
        })
    }
}

/// Which site, and which token.
#[derive(Debug, clap::Args)]
pub struct MoveOptions {
    /// The site's folder
    #[arg(long, requires = "token")]
    dir: PathBuf,
    #[command(flatten)]
    token: Options,
}

pub(super) fn move_key(MoveOptions { dir, token }: MoveOptions) -> Result<()> {
    let folder = Folder::open(dir)?;
    let _owner = files::AsOwner::of(folder.path())?;
    let site = Config::load_or_last_good(&folder)?.id;
    SiteKey::move_to_token(&folder, site, token.settings()?)?;
    say(format_args!("the key of site {site} is in the token, and its file is erased"));
    say("next: destroy every backup of warden/site.key, since a copy still stands for the site");
    Ok(())
}
