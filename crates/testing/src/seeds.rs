//! Seeds that follow from the sources. Each change is tried on new ones, and a second run of the
//! same code cannot hide a failure.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    fs,
    path::{Path, PathBuf},
};

/// Random numbers that are the same in every copy of these sources.
pub fn dice() -> StdRng {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    StdRng::from_seed(hash_of_sources(&root))
}

/// The first of them, for the simulator.
pub fn new_seeds() -> [u64; 8] {
    dice().random::<[u32; 8]>().map(u64::from)
}

fn hash_of_sources(root: &Path) -> [u8; 32] {
    let mut files = files_under(&root.join("crates"));
    files.sort();
    let mut hasher = blake3::Hasher::new();
    for file in files.iter().chain([&root.join("Cargo.lock")]) {
        let bytes = fs::read(file).unwrap_or_else(|error| panic!("{}: {error}", file.display()));
        hasher.update(blake3::hash(&bytes).as_bytes());
    }
    hasher.finalize().into()
}

/// Without what builds and editors leave there.
fn files_under(path: &Path) -> Vec<PathBuf> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if name.starts_with('.') || name.ends_with('~') || ["target", "__pycache__"].contains(&&*name) {
        return Vec::new();
    }
    if !path.is_dir() {
        return vec![path.into()];
    }
    let entries = fs::read_dir(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    entries.flat_map(|entry| files_under(&entry.expect("a readable folder").path())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_with(changes: &[(&str, &str)]) -> [u8; 32] {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in [("Cargo.lock", "1"), ("crates/a/lib.rs", "2")].iter().chain(changes) {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        hash_of_sources(root.path())
    }

    #[test]
    fn the_seeds_change_with_the_crates_and_the_lock_file_and_with_nothing_else() {
        for name in ["Cargo.lock", "crates/a/lib.rs", "crates/b/tests/plan.txt"] {
            assert_ne!(hash_with(&[(name, "3")]), hash_with(&[]), "{name}");
        }
        for name in ["README.md", "crates/a/.lib.rs.swp", "crates/a/__pycache__/a.pyc"] {
            assert_eq!(hash_with(&[(name, "3")]), hash_with(&[]), "{name}");
        }
    }
}
