//! Opens an incarnation's two folders, and makes sure that they belong together.

use crate::{
    Unfit,
    secrets::{self, Folder, Keyring, Vault},
};
use anyhow::{Context as _, ensure};
use septet_ledger::{Cluster, Site};
use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::Arc,
};

/// In the data folder. It names the cluster, site and identity whose votes lie beside it.
const STAMP: &str = "stamp";

/// The secrets that go with the folder `data`. If the incarnation `is_new`, they may be made.
pub fn open_secrets(
    secrets_dir: &Path,
    data: &Path,
    (cluster, site, incarnation): (&Cluster, Site, u64),
    is_new: bool,
) -> anyhow::Result<Arc<dyn Vault>> {
    let vault: Arc<dyn Vault> = Arc::new(Folder::open(secrets_dir, incarnation)?);
    if is_new && !secrets::exist_in(&*vault)? {
        secrets::create_in(&*vault, incarnation, &mut rand::rng())?;
    }
    let keyring = Keyring::open(vault.clone()).context(Unfit)?;
    let identity = hex::encode(keyring.identity().verifying_key());
    let stamp = format!("{} {site} {incarnation} {identity}\n", hex::encode(cluster.id));
    let has_run = keyring.has_run().context(Unfit)?;
    if !is_stamped(data, &stamp, has_run).context(Unfit)? {
        write_stamp(data, &stamp).with_context(|| format!("cannot write to {}", data.display()))?;
    }
    if !has_run {
        keyring.set_mark(Default::default())?;
    }
    Ok(vault)
}

/// The Unix time of the incarnation's first run.
pub fn born_s(data: &Path) -> Option<u64> {
    let written = fs::metadata(data.join(STAMP)).and_then(|stamp| stamp.modified()).ok()?;
    Some(written.duration_since(std::time::UNIX_EPOCH).ok()?.as_secs())
}

/// Only before its first run may an incarnation's folder lack the stamp.
fn is_stamped(data: &Path, stamp: &str, has_run: bool) -> anyhow::Result<bool> {
    let name = data.display();
    let Ok(found) = fs::read(data.join(STAMP)) else {
        ensure!(data.is_dir() && !has_run, "{name} has lost the record of its votes");
        return Ok(false);
    };
    ensure!(found == stamp.as_bytes(), "{name} and its secrets are not both this replica's own");
    Ok(true)
}

fn write_stamp(data: &Path, stamp: &str) -> io::Result<()> {
    let draft = data.join(STAMP).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(stamp.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, data.join(STAMP))?;
    File::open(data)?.sync_all()
}
