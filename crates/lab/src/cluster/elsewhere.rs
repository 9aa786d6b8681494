//! A cluster that somebody else has started. It can be asked and updated, but has no processes here.

use super::{Cluster, Launch, Ports, executable};
use anyhow::{Context, Result};
use septet_client::RegistrarEntry;
use std::{fs, path::Path};

impl Cluster {
    /// From a folder with its `cluster.json`, its `genesis.json` and the registrars' private keys.
    pub fn elsewhere(folder: &Path) -> Result<Self> {
        let (folder, dir) = (std::path::absolute(folder)?, tempfile::tempdir()?);
        for name in ["cluster.json", "genesis.json"] {
            fs::copy(folder.join(name), dir.path().join(name))
                .with_context(|| format!("cannot read {name} in {}", folder.display()))?;
        }
        let mut description = septet_client::Cluster::load(folder.join("cluster.json"))?;
        let files = fs::read_dir(&folder)?.flatten();
        description.registrars = files.filter_map(|file| registrar_of(&file.path())).collect();
        let (program, ports) = (executable("septet")?, Ports::reserve()?);
        let launch = Launch {
            program,
            args: Vec::new(),
            patience: None,
            verbose: true,
            port: ports.first(),
            _ports: ports,
            dir,
        };
        Ok(Self { up: None, launch, description: description.into(), is_elsewhere: true })
    }
}

/// From a file with a name like `Kr1.+015+12345.private`.
fn registrar_of(file: &Path) -> Option<RegistrarEntry> {
    let stem = file.file_name()?.to_str()?.strip_prefix('K')?.strip_suffix(".private")?;
    let name = stem.split_once('.')?.0;
    Some(RegistrarEntry {
        name: name.into(),
        sig0_name: format!("{name}."),
        sig0_private_key_file: Some(file.into()),
    })
}
