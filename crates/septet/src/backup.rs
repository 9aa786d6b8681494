//! The third file of a backup: the registrars' public keys, with their roles and limits.

use crate::{
    process::{CLOCK_TOLERANCE_S, note, now_s},
    registrar,
    text::{date, printable},
};
use anyhow::{Context, Result, ensure};
use septet_client::Fetched;
use septet_ledger::{Account, Genesis, MAX_DATE_STEP_MS, Registrar, Rights, Role};
use septet_warden::files;
use septet_zone::{
    Name,
    frame::{Frame, Version},
};
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, mem, path::Path};

/// What that file holds.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Registrars {
    origin: String,
    /// That of the export, as the other two files name it.
    version: String,
    /// The Unix time by which the sites judged updates. It is after the export's date if their clocks were behind.
    latest_date_s: Option<u64>,
    /// In the order in which they were admitted.
    pub registrars: Vec<Registrar>,
    pub rights: Rights,
    /// The keys that the operators have replaced. The founder may still have their files.
    #[serde(default)]
    pub revoked: Vec<Registrar>,
}

impl Registrars {
    /// Gives none if the site that sent `zone` did not tell the rights.
    pub fn of(zone: &Fetched) -> Option<Self> {
        let (accounts, rights, latest_date_s) = zone.keys.clone()?;
        let mut revoked = Vec::new();
        for Account { registrar, earlier_keys, .. } in &accounts {
            let keys = earlier_keys.iter().filter(|it| **it != registrar.public_key);
            revoked.extend(keys.map(|&public_key| Registrar { public_key, ..registrar.clone() }));
        }
        let registrars = accounts.into_iter().map(|it| it.registrar).collect();
        let origin = zone.snapshot.origin().fmt_with_dot().to_string();
        let version = Version::new(&zone.snapshot.seal().claim, zone.snapshot.key()).to_string();
        Some(Self { origin, version, latest_date_s, registrars, rights, revoked })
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

    /// Fails if one of the zone's files, which have these `frames`, is of another export.
    pub fn check_version<'a>(&self, frames: impl IntoIterator<Item = &'a Frame>) -> Result<()> {
        for version in frames.into_iter().filter_map(Frame::version) {
            ensure!(
                self.registrars.is_empty() || self.version == version.to_string(),
                "--restore-registrars and the zone's files are of different exports: it names `{}`, \
                 and they `{version}`. Use all three files of one backup",
                printable(&self.version)
            );
        }
        Ok(())
    }

    /// Notes in `genesis` which keys may have signed the updates in a zone with this `frame`, if that is an
    /// export: those of this file, or without one all.
    pub fn date_keys(&self, genesis: &mut Genesis, frame: &Frame) {
        let Some(version) = frame.version().or(self.version.parse().ok()) else { return };
        // Without that date nothing tells whether the sites' clocks were behind, as they can be by a day.
        let at_most_s = now_s().min((version.time_ms + MAX_DATE_STEP_MS) / 1000);
        let mut date_s = self.latest_date_s.unwrap_or(at_most_s).max(version.time_ms / 1000);
        // No key would work until that date.
        if date_s > now_s() + CLOCK_TOLERANCE_S {
            note(format_args!(
                "warning: the export is dated {}, which is ahead of this machine's clock, so the \
                 present counts as its date. If this clock is wrong, correct it and begin again. \
                 Otherwise change each key that has signed updates with future dates, since those \
                 can be repeated",
                date(date_s)
            ));
            date_s = now_s();
        }
        for it in &genesis.registrars {
            if self.registrars.is_empty() || self.registrars.contains(it) {
                genesis.rights.backup_dates.insert(it.name.clone(), date_s as u32);
            }
        }
    }

    /// Each of `keys` revokes the restored key of its name, or else is one more registrar. None may be revoked.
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
                Some(at) if self.registrars[at] == key => {}
                Some(at) => self.revoked.push(mem::replace(&mut self.registrars[at], key)),
                None => self.registrars.push(registrar::as_new(key)?),
            }
        }
        Ok(self)
    }
}

/// Names the keys that begin with power over others' names, or suspended, and tells when they begin to work.
pub(crate) fn note_rights(genesis: &Genesis) {
    let used = genesis.registrars.iter().filter_map(|it| genesis.rights.used_until_s(&it.name));
    if let Some(used_s) = used.max() {
        note(format_args!(
            "so that no update of the backup is repeated, a signature must begin after {}. \
             `septet update` dates it back by 1 minute, and `nsupdate` by 5",
            date(used_s.into())
        ));
    }
    for (name, rights) in &genesis.rights.keys {
        if rights.role != Role::Registrar {
            note(format_args!("{} begins with the role {}", printable(name), rights.role));
        }
        if rights.suspended {
            note(format_args!("{} begins suspended", printable(name)));
        }
    }
}
