//! Founds a cluster by the steps of docs/deploy.md, but imports the zone only once.

use super::{
    Options,
    dir::{Dir, Memory},
    ports::{HOST, Ports},
    sample,
};
use crate::{
    backup::{self, Registrars},
    genesis, import,
    operator::{self, Role},
    owners::{Owners, Strangers},
    progress::Progress,
    registrar, site,
    wholeness::Counts,
};
use anyhow::{Context, Result, ensure};
use septet_ledger::{Genesis, Registrar, Site, SiteCard};
use septet_warden::{files, tether};
use septet_zone::Trie;
use std::{
    path::{Path, PathBuf},
    process::Stdio,
    thread,
};

const DEFAULT_ORIGIN: &str = "quill.";
const DEFAULT_SITES: Site = 7;
const DEFAULT_REGISTRARS: u32 = 3;

pub(super) fn run(dir: &Dir, options: &Options, program: &Path) -> Result<(Genesis, Memory)> {
    let port = options.port.unwrap_or(Ports::DEFAULT_BASE);
    let ids = 1..=options.sites.unwrap_or(DEFAULT_SITES);
    dir.make_room()?;
    ids.clone().try_for_each(|id| Ports::of(id, port).check_free())?;
    let mirrors = options.mirrors.unwrap_or(0);
    super::mirrors::plan(dir, *ids.end(), mirrors, port)?;

    let origin = options.origin.clone().map_or_else(|| import::parse_name(DEFAULT_ORIGIN), Ok)?;
    let numbered = (1..=options.registrars.unwrap_or(DEFAULT_REGISTRARS)).map(|k| format!("r{k}"));
    let restored = Registrars::load(options.restore_registrars.as_deref(), &origin)?;
    let names = match &restored.registrars[..] {
        [] => numbered.collect(),
        restored => restored.iter().map(|it| it.name.clone()).collect(),
    };
    let owners = Owners::load(options.owners.as_deref(), &origin, names, Strangers::Admit)?;
    let zone = match &options.zone {
        Some(path) => {
            let zone = import::from_file(path, &origin, &owners, import::Flaws::Refuse)?;
            Counts::default().check(&zone, &owners, HOST.is_loopback())?;
            zone
        }
        None => import::from_text(
            sample::zone(&origin).as_bytes(),
            "a sample",
            &origin,
            &owners,
            import::Flaws::Refuse,
        )?,
    };

    restored.check_version(owners.frame().into_iter().chain([&zone.frame]))?;

    dir.begin_set_up()?;
    let mut progress = Progress::new();
    progress.show("making keys", None);
    let (registrars, private_key_files) = make_registrars(dir, owners.registrars())?;
    files::create_private_dir(&dir.administrators_dir())?;
    let cards = ids.map(|id| make_site(dir, id, port, program)).collect::<Result<_>>()?;
    files::create_private_dir(&dir.operators_dir())?;
    let operators =
        ["o1", "o2", "o3"].map(|name| operator::create(name, Role::Operator, &dir.operators_dir()));
    let operators = operators.into_iter().collect::<Result<_>>()?;
    let registrars = restored.with_keys(registrars)?;
    let genesis = genesis::assemble(&origin, cards, registrars, operators, &options.timing)?;
    backup::note_rights(&genesis);
    let genesis = Genesis { zone_digest: zone.trie.root(), ..genesis };
    files::write_json(&dir.genesis_file(), &genesis)?;

    progress.show("writing the zone to each site", None);
    install_everywhere(dir, &genesis, &zone.trie)?;
    let memory = Memory { port, mirrors, private_key_files };
    dir.finish_set_up(&memory)?;
    Ok((genesis, memory))
}

fn make_registrars(dir: &Dir, names: &[String]) -> Result<(Vec<Registrar>, Vec<PathBuf>)> {
    files::create_private_dir(&dir.registrars_dir())?;
    let keys = names.iter().map(|name| registrar::create(name, &dir.registrars_dir()));
    keys.map(|key| key.map(|(registrar, file)| (registrar, dir.relative(&file)))).collect()
}

/// A process of its own makes each site's keys, so that no process ever holds those of two.
fn make_site(dir: &Dir, id: Site, port: u16, program: &Path) -> Result<SiteCard> {
    let (folder, ports) = (dir.site(id), Ports::of(id, port));
    let (name, administrators) = (format!("site-{id}"), dir.administrators_dir());
    operator::create(&name, Role::Administrator, &administrators)?;
    let status = tether::command(program)
        .args(["site", "init", &id.to_string(), "--host", &HOST.to_string()])
        .args(["--dns-port", &ports.dns.to_string(), "--http-port", &ports.http.to_string()])
        .args(["--peer-port", &ports.first_peer.to_string(), "--dir"])
        .arg(folder.path())
        .arg("--administrator")
        .arg(Role::Administrator.public_file(&name, &administrators))
        .stdout(Stdio::null())
        .status()
        .with_context(|| format!("cannot run {}", program.display()))?;
    ensure!(status.success(), "cannot make site {id}: `site init` ended with {status}");
    files::read_json(&folder.card_file())
}

fn install_everywhere(dir: &Dir, genesis: &Genesis, zone: &Trie) -> Result<()> {
    thread::scope(|scope| {
        let install = |card: &SiteCard| {
            let folder = dir.site(card.id);
            scope.spawn(move || site::install(&folder, genesis, [zone, &Trie::default()]))
        };
        let installs: Vec<_> = genesis.sites.iter().map(install).collect();
        installs.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
    })
}
