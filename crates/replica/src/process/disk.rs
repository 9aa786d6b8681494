//! Opens an incarnation's two folders, and makes sure that they belong together.

use crate::{
    files::{FileSystem, OsFiles},
    secrets::{self, Folder, Keyring, Vault},
    unfit::OrUnfit,
};
use anyhow::{Context as _, ensure};
use rand_core::CryptoRng;
use septet_ledger::{Cluster, Site, handover::LOST_VOTES};
use std::{
    fs,
    io::{self, Write as _},
    panic::{self, PanicHookInfo},
    path::Path,
    sync::Arc,
};

/// In the data folder. It names the cluster, site and identity whose votes lie beside it.
const STAMP: &str = "stamp";

/// The secrets that go with the folder `data`. If the incarnation `is_new`, they may be made.
pub fn open_secrets(
    secrets_dir: &Path,
    data: &Path,
    owner: (&Cluster, Site, u64),
    is_new: bool,
) -> anyhow::Result<Arc<dyn Vault>> {
    open_secrets_on(
        Arc::new(OsFiles),
        &mut commonware_utils::sys_rng(),
        secrets_dir,
        data,
        owner,
        is_new,
    )
}

/// Opens an incarnation's secrets on any file system, and checks the stamp in its folder `data`.
/// If the incarnation `is_new` and has no keys, they are drawn from `rng`.
pub fn open_secrets_on(
    files: Arc<dyn FileSystem>,
    rng: &mut impl CryptoRng,
    secrets_dir: &Path,
    data: &Path,
    (cluster, site, incarnation): (&Cluster, Site, u64),
    is_new: bool,
) -> anyhow::Result<Arc<dyn Vault>> {
    let vault: Arc<dyn Vault> = Arc::new(Folder::open_on(files.clone(), secrets_dir, incarnation)?);
    if is_new && !secrets::exist_in(&*vault)? {
        secrets::create_in(&*vault, incarnation, rng)?;
    }
    let keyring = Keyring::open(vault.clone()).or_unfit()?;
    let identity = hex::encode(keyring.identity().verifying_key());
    let stamp = format!("{} {site} {incarnation} {identity}\n", hex::encode(cluster.id));
    let has_run = keyring.has_run().or_unfit()?;
    if !is_stamped(&*files, data, &stamp, has_run).or_unfit()? {
        write_stamp(&*files, data, &stamp)
            .with_context(|| format!("cannot write to {}", data.display()))?;
    }
    if !has_run {
        // An earlier run may have been killed between the stamp's rename and this flush.
        files.flush_dir(data).with_context(|| format!("cannot flush {}", data.display()))?;
        keyring.set_mark(Default::default())?;
    }
    Ok(vault)
}

/// The runtime panics if it cannot lock or flush its `folder`. Until the result is dropped, a panic
/// therefore ends the process as an error of that folder's disk does, and not as a bug.
pub fn blame_for_panics(folder: &Path) -> impl Drop + use<> {
    type Hook = Box<dyn Fn(&PanicHookInfo) + Send + Sync>;
    struct Restore(Option<Hook>);
    impl Drop for Restore {
        fn drop(&mut self) {
            self.0.take().into_iter().for_each(panic::set_hook);
        }
    }
    let (usual, folder) = (panic::take_hook(), folder.display().to_string());
    panic::set_hook(Box::new(move |panic| {
        let cause = panic.payload_as_str().unwrap_or_default();
        let _ = writeln!(io::stderr(), "error: cannot open {folder}: {cause}; check its disk");
        std::process::exit(1);
    }));
    Restore(Some(usual))
}

/// The Unix time of the incarnation's first run.
pub fn born_s(data: &Path) -> Option<u64> {
    let written = fs::metadata(data.join(STAMP)).and_then(|stamp| stamp.modified()).ok()?;
    Some(written.duration_since(std::time::UNIX_EPOCH).ok()?.as_secs())
}

/// Only before its first run, or once its votes are known to be lost, may an incarnation's folder lack the stamp.
fn is_stamped(
    files: &dyn FileSystem,
    data: &Path,
    stamp: &str,
    has_run: bool,
) -> anyhow::Result<bool> {
    let path = data.join(STAMP);
    let name = path.display();
    let found = match files.read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let loss = || format!("{name} is missing: the folder has lost the record of its votes");
            let names = files.list(data);
            let is_known =
                names.as_ref().is_ok_and(|names| names.iter().any(|it| it == LOST_VOTES));
            if has_run && !is_known {
                // Its next run, if one is needed, begins with an empty folder, and may rejoin.
                if names.is_ok() {
                    let _unnoted = files.create_dir(&data.join(LOST_VOTES));
                }
                anyhow::bail!(loss());
            }
            if is_known {
                files.flush_dir(data).with_context(loss)?;
            }
            return names.map(|_| false).with_context(loss);
        }
        found => found.with_context(|| format!("cannot read {name}"))?,
    };
    ensure!(found == stamp.as_bytes(), "{name} and its secrets are not both this replica's own");
    Ok(true)
}

fn write_stamp(files: &dyn FileSystem, data: &Path, stamp: &str) -> io::Result<()> {
    let draft = data.join(STAMP).with_extension("new");
    // An earlier run may have left a draft.
    let _absent = files.remove(&draft);
    let mut file = files.create(&draft)?;
    file.write(stamp.as_bytes())?;
    file.flush()?;
    files.rename(&draft, &data.join(STAMP))
}
