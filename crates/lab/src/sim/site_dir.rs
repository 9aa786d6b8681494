//! The warden's own work on a site's disk, as the same series of steps that the real one takes.

use super::{
    machine::{Life, Machine},
    warden::VERSIONS,
};
use septet_replica::files::WritableFile;
use std::{io, sync::Arc};

/// Holds an empty file `active-N` for each incarnation that was marked as active.
const MARKS: &str = "warden";

#[derive(Clone, Copy, Debug)]
pub enum Chore {
    MarkActive(u64),
    EraseSecrets(u64),
    DeleteData(u64),
    /// Only planted bugs do these two.
    DropVersions(u64),
    DropShares(u64),
}

impl Chore {
    /// Returns whether it is done.
    pub fn carry_out(self, warden: &Arc<Life>) -> bool {
        let outcome = match self {
            Self::MarkActive(number) => warden
                .make_dirs(MARKS)
                .and_then(|()| warden.make_file(&format!("{MARKS}/active-{number}")))
                .and_then(|_| warden.sync_dir(MARKS))
                .and_then(|()| warden.sync_dir("")),
            Self::EraseSecrets(number) => {
                let files = warden.machine.disk.files(&format!("secrets/{number}"));
                let overwritten = files.iter().try_for_each(|path| overwrite(warden, path));
                remove(warden, "secrets", &number.to_string()).and(overwritten)
            }
            Self::DeleteData(number) => ["data", "data/segments"]
                .iter()
                .try_for_each(|dir| remove(warden, dir, &number.to_string())),
            Self::DropVersions(number) => {
                VERSIONS.iter().try_for_each(|name| remove(warden, &format!("data/{number}"), name))
            }
            Self::DropShares(number) => {
                shares(&warden.machine, number).try_for_each(|path| warden.remove_all(&path))
            }
        };
        if let Err(error) = &outcome {
            tracing::info!(site = warden.machine.site, chore = ?self, %error, "a chore fails");
        }
        outcome.is_ok()
    }
}

pub fn make_folders(warden: &Life, number: u64) -> io::Result<()> {
    ["secrets", "data"].into_iter().try_for_each(|dir| {
        warden.make_dirs(&format!("{dir}/{number}"))?;
        warden.sync_dir(dir)
    })?;
    warden.sync_dir("")
}

pub fn marked(machine: &Machine) -> Option<u64> {
    let names = machine.disk.list(MARKS).unwrap_or_default();
    names.iter().filter_map(|name| name.strip_prefix("active-")?.parse().ok()).max()
}

/// The paths of an incarnation's shares.
pub fn shares(machine: &Machine, number: u64) -> impl Iterator<Item = String> {
    let files = machine.disk.files(&format!("secrets/{number}"));
    files.into_iter().filter(|path| path.contains("/summands-"))
}

fn overwrite(warden: &Arc<Life>, path: &str) -> io::Result<()> {
    let mut file = warden.handle(path)?;
    match file.write(&vec![0; file.size()? as usize]).and_then(|()| file.flush()) {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
        written => written,
    }
}

fn remove(warden: &Life, dir: &str, name: &str) -> io::Result<()> {
    match warden.remove_all(&format!("{dir}/{name}")).and_then(|()| warden.sync_dir(dir)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
