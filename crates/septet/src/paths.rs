//! What several commands do with the files that they are given.

use anyhow::{Context, Result, ensure};
use septet_warden::files;
use serde::de::DeserializeOwned;
use std::{
    fs,
    path::{Path, PathBuf},
};

/// Reads each as JSON.
pub(crate) fn read_all<T: DeserializeOwned>(paths: &[PathBuf]) -> Result<Vec<T>> {
    paths.iter().map(|path| files::read_json(path)).collect()
}

/// Fails if writing to `--out` would replace something.
pub(crate) fn ensure_free(out: &Path) -> Result<()> {
    ensure!(!out.exists(), "{} exists: move it away, or choose another --out", out.display());
    Ok(())
}

/// Makes the folder and those above it, unless they are there.
pub(crate) fn create_dir(dir: &Path) -> Result<()> {
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))
}
