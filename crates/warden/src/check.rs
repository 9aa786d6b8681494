//! Finds what would keep a site from starting, without disturbing one that runs.

use crate::{Config, Folder, binary::Binary, confine, supervisor::load_site_key};
use anyhow::{Context, Result};
use std::{net::UdpSocket, os::unix::fs::PermissionsExt, thread};

/// Fails on what the warden would fail on. Returns what is merely doubtful.
pub fn check(folder: &Folder) -> Result<Vec<String>> {
    let (config, genesis) = (Config::load(folder)?, folder.genesis()?);
    load_site_key(folder, &config, &genesis)?;
    Binary::load(config.binary.as_ref())?;
    let addresses = config.dns_listen.iter().chain([&config.http_listen]).map(|to| to.ip());
    for address in addresses.chain([config.peer_listen]) {
        UdpSocket::bind((address, 0)).with_context(|| {
            format!("cannot listen on {address}: give site.toml an address of this machine")
        })?;
    }

    let mut warnings = Vec::new();
    let replaced = folder.replaced(&genesis)?;
    let card = replaced.iter().chain(&genesis.sites).find(|card| card.id == config.id);
    let card = card.expect("its key is on one");
    if config.dns_listen.iter().all(|address| address.port() != card.dns_port) {
        warnings.push(format!("clients ask port {}, which is not in dns_listen", card.dns_port));
    }
    if config.http_listen.port() != card.http_port {
        warnings.push(format!("operators ask port {}, which is not http_listen", card.http_port));
    }
    let secret_config = config.holds_secrets().then(|| folder.config_file());
    for path in [folder.warden_dir(), folder.secrets_dir()].into_iter().chain(secret_config) {
        if path.metadata().is_ok_and(|about| about.permissions().mode() & 0o077 != 0) {
            warnings.push(format!("others can read secrets: chmod go= {}", path.display()));
        }
    }
    let incarnation = folder.incarnation()?;
    let tried = thread::scope(|scope| scope.spawn(|| confine(folder, incarnation, &[])).join());
    warnings.extend(tried.expect("a panic ends the process")?.warning().map(String::from));
    Ok(warnings)
}
