//! The mirrors of `septet up`: each has a folder, two ports, and its place in its site's site.toml.

use super::{
    dir::Dir,
    ports::{self, HOST, Ports},
};
use crate::mirror::new_config;
use anyhow::{Context, Result};
use septet_client::MirrorEntry;
use septet_ledger::{Genesis, Site};
use septet_warden::{Config, MirrorConfig, MirrorFolder, Mirrors, retry_while_processes_die};
use std::num::NonZeroUsize;

/// Begins the name of each, and of its folder.
const PREFIX: &str = "mirror-";

/// One mirror.
pub(super) struct Planned {
    pub name: String,
    pub folder: MirrorFolder,
    /// For cluster.json.
    pub entry: MirrorEntry,
}

/// So many for `each` of the `sites`, if their ports are free. All DNS ports come before those for HTTP.
pub(super) fn plan(dir: &Dir, sites: Site, each: u16, base: u16) -> Result<Vec<Planned>> {
    let all = u32::from(sites) * u32::from(each);
    let port = |index: u32| {
        let port = u16::try_from(u32::from(base) + 100 + index);
        port.context("there are too few ports for these mirrors: choose a lower --port")
    };
    let numbers = (1..=sites).flat_map(|site| (1..=each).map(move |number| (site, number)));
    let one = |((site, number), index)| {
        let (dns_port, http_port) = (port(index)?, port(all + index)?);
        let name = format!("{PREFIX}{site}-{number}");
        let folder = MirrorFolder(dir.path().join(&name));
        let check = || ports::check_free(dns_port, [http_port].into_iter());
        retry_while_processes_die(&[folder.pid_file()], check)?;
        let pid_file = Some(dir.relative(&folder.pid_file()));
        let entry =
            MirrorEntry { site, host: HOST, dns_port, http_port: Some(http_port), pid_file };
        Ok(Planned { name, folder, entry })
    };
    numbers.zip(0..).map(one).collect()
}

/// Makes the folders that the mirrors of `site` lack, and has its `config` admit them. Mirrors that
/// its administrator has admitted stay.
pub(super) fn admit(
    planned: &[Planned],
    genesis: &Genesis,
    ports: Ports,
    workers: Option<NonZeroUsize>,
    config: &mut Config,
) -> Result<()> {
    let (before, listen) = (config.mirrors.take(), (HOST, ports.first_feed).into());
    let mut mirrors = before.unwrap_or(Mirrors { listen, admit: Vec::new() });
    mirrors.admit.retain(|card| !card.name.starts_with(PREFIX));
    if mirrors.admit.is_empty() {
        mirrors.listen = listen;
    }
    for Planned { name, folder, entry } in planned.iter().filter(|it| it.entry.site == config.id) {
        let (replica, dns_listen) = (mirrors.listen, ports::dns_addresses(entry.dns_port));
        let http_listen = (HOST, entry.http_port.unwrap_or_default()).into();
        let Config { timekeeper, never_paused, .. } = *config;
        let place = |it| MirrorConfig {
            replica,
            dns_listen,
            http_listen,
            workers,
            timekeeper,
            never_paused,
            ..it
        };
        match folder.config_file().exists().then(|| folder.load()).transpose()? {
            Some(old) if old.genesis == *genesis => folder.save(&place(old.config))?,
            _ => {
                let new = new_config(name.clone(), config.id, replica, http_listen);
                folder.create(genesis, &place(new))?;
            }
        }
        mirrors.admit.push(folder.load()?.card(HOST));
    }
    config.mirrors = Some(mirrors).filter(|it| !it.admit.is_empty());
    Ok(())
}
