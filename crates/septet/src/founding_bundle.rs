//! All that a site needs to join a new cluster, as one tar file.

use anyhow::{Context, Result, ensure};
use septet_warden::files;
use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};
use tempfile::TempDir;

const GENESIS: &str = "genesis.json";
const OWNERS: &str = "owners.txt";
const ZONE: &str = "zone";

/// The public files on which a cluster is founded.
#[derive(Debug, clap::Args)]
pub(crate) struct FoundingFiles {
    /// The file that `septet genesis` wrote
    #[arg(long, value_name = "FILE", required = false, requires = "zone")]
    pub genesis: PathBuf,
    /// The zone file that it was given
    #[arg(long, value_name = "FILE", required = false, requires = "genesis")]
    pub zone: PathBuf,
    /// The owners file that it was given, if any
    #[arg(long, value_name = "FILE", requires = "genesis")]
    pub owners: Option<PathBuf>,
}

impl FoundingFiles {
    /// The zone comes last, so a bundle that is cut short lacks at least some of that.
    pub fn pack(&self, bundle: &Path) -> Result<()> {
        files::write_with(bundle, |file| {
            let mut archive = tar::Builder::new(file);
            archive.mode(tar::HeaderMode::Deterministic);
            archive.append_path_with_name(&self.genesis, GENESIS)?;
            if let Some(owners) = &self.owners {
                archive.append_path_with_name(owners, OWNERS)?;
            }
            archive.append_path_with_name(&self.zone, ZONE)?;
            archive.finish()
        })
    }

    /// Rule: the founder is not trusted, so a bundle chooses no path, kind of file or mode.
    pub fn unpack(bundle: &Path, into: &TempDir) -> Result<Self> {
        let path = |name| into.path().join(name);
        let file =
            File::open(bundle).with_context(|| format!("cannot read {}", bundle.display()))?;
        let unpack = || {
            for entry in tar::Archive::new(file).entries()? {
                let mut entry = entry.ok().context("it is damaged, or of another kind")?;
                let is_named = |name: &&str| *entry.path_bytes() == *name.as_bytes();
                let name = [GENESIS, OWNERS, ZONE].into_iter().find(is_named);
                let name = name.context("it holds other files")?;
                let copied = io::copy(&mut entry, &mut File::create_new(path(name))?)?;
                ensure!(copied == entry.size(), "it is cut short");
            }
            ensure!(path(GENESIS).exists() && path(ZONE).exists(), "it is cut short");
            Ok(())
        };
        unpack().with_context(|| {
            format!("cannot unpack {} as a bundle of `septet genesis`", bundle.display())
        })?;
        let owners = Some(path(OWNERS)).filter(|path| path.exists());
        Ok(Self { genesis: path(GENESIS), zone: path(ZONE), owners })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    fn unpacked(bytes: &[u8]) -> Result<[String; 3]> {
        let (dir, into) = (TempDir::new()?, TempDir::new()?);
        fs::write(dir.path().join("bundle"), bytes)?;
        let found = FoundingFiles::unpack(&dir.path().join("bundle"), &into)?;
        let paths = [found.genesis, found.zone, found.owners.unwrap()];
        Ok(paths.map(|path| fs::read_to_string(path).unwrap()))
    }

    #[test]
    fn a_bundle_that_is_cut_anywhere_gives_all_its_files_or_an_error() {
        let dir = TempDir::new().unwrap();
        let texts = ["g", "z", "o"].map(|letter| letter.repeat(600));
        let [genesis, zone, owners] = texts.each_ref().map(|text| {
            let path = dir.path().join(&text[..1]);
            fs::write(&path, text).map(|()| path).unwrap()
        });
        let bundle = dir.path().join("bundle");
        FoundingFiles { genesis, zone, owners: Some(owners) }.pack(&bundle).unwrap();
        let bytes = fs::read(bundle).unwrap();
        let end_of_zone = bytes.iter().rposition(|byte| *byte == b'z').unwrap() + 1;
        for length in (0..=bytes.len()).step_by(64).chain([end_of_zone - 1]) {
            let expected = (length >= end_of_zone).then_some(&texts);
            let found = unpacked(&bytes[..length]).ok();
            assert!(found.is_none() || found.as_ref() == expected, "cut at {length}");
        }
        assert_eq!(unpacked(&bytes).unwrap(), texts);
    }

    #[test]
    fn a_bundle_with_another_file_is_refused() {
        let (mut archive, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
        header.set_size(0);
        archive.append_data(&mut header, "warden/site.key", io::empty()).unwrap();
        let error = unpacked(&archive.into_inner().unwrap()).unwrap_err();
        assert!(format!("{error:#}").contains("it holds other files"));
    }
}
