//! The third file of a backup: the registrars' public keys, with their roles and limits.

use crate::{process::note, registrar, text::printable};
use anyhow::{Context, Result, ensure};
use septet_client::Fetched;
use septet_ledger::{Account, Genesis, Registrar, Rights, Role};
use septet_warden::files;
use septet_zone::Name;
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, path::Path};

/// What that file holds.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Registrars {
    origin: String,
    /// In the order in which they were admitted.
    pub registrars: Vec<Registrar>,
    pub rights: Rights,
    /// The keys that the operators have replaced. The founder may still have their files.
    #[serde(default)]
    revoked: Vec<Registrar>,
}

impl Registrars {
    /// Gives none if the site that sent `zone` did not tell the rights.
    pub fn of(zone: &Fetched) -> Option<Self> {
        let (accounts, rights) = zone.keys.clone()?;
        let mut revoked = Vec::new();
        for Account { registrar, earlier_keys, .. } in &accounts {
            let keys = earlier_keys.iter().filter(|it| **it != registrar.public_key);
            revoked.extend(keys.map(|&public_key| Registrar { public_key, ..registrar.clone() }));
        }
        let registrars = accounts.into_iter().map(|it| it.registrar).collect();
        let origin = zone.snapshot.origin().fmt_with_dot().to_string();
        Some(Self { origin, registrars, rights, revoked })
    }

    /// Reads a backup of the zone `origin`. With no file there are no registrars.
    pub fn load(file: Option<&Path>, origin: &Name) -> Result<Self> {
        let Some(path) = file else { return Ok(Self::default()) };
        let (backup, name): (Self, _) = (files::read_json(path)?, path.display());
        ensure!(
            backup.origin == origin.fmt_with_dot().to_string(),
            "{name} has the registrars of another zone, {}",
            printable(&backup.origin)
        );
        ensure!(!backup.registrars.is_empty(), "{name} has no registrars");
        for it in &backup.registrars {
            registrar::parse_name(&printable(&it.name)).with_context(|| name.to_string())?;
        }
        Ok(backup)
    }

    /// Each of `keys` replaces the restored key of its name, or else is one more registrar. None may be revoked.
    pub fn with_keys(mut self, keys: Vec<Registrar>) -> Result<Self> {
        let names = self.registrars.iter().map(|it| it.name.clone());
        let mut unreplaced: HashMap<String, usize> = names.zip(0..).collect();
        for key in keys {
            ensure!(
                !self.revoked.contains(&key),
                "the operators had replaced this key of {} before the backup: leave its file out \
                 of --registrars",
                key.name
            );
            match unreplaced.remove(&key.name) {
                Some(at) => self.registrars[at] = key,
                None => self.registrars.push(key),
            }
        }
        Ok(self)
    }
}

/// Names the keys that begin with power over others' names, or suspended.
pub(crate) fn note_rights(genesis: &Genesis) {
    for (name, rights) in &genesis.rights.keys {
        if rights.role != Role::Registrar {
            note(format_args!("{} begins with the role {}", printable(name), rights.role));
        }
        if rights.suspended {
            note(format_args!("{} begins suspended", printable(name)));
        }
    }
}
