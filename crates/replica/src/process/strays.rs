//! Deals with entries in the data folder whose names the runtime would refuse to list, such as an
//! operator's `0000000000000007.bak`. Nothing that may hold data is deleted here.

use std::{fs, io, path::Path};

/// Removes whatever has the name of the store's probe, which would fail on a file there for ever.
pub fn remove_probe(data: &Path) {
    let path = data.join(septet_follower::store::PROBE);
    let _absent = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
}

/// Gives each stray image or segment a free number, so that the store judges it by its contents.
/// Moves any other stray out of its partition, to a name that begins with `stray.`.
pub fn rename(data: &Path) {
    let entries = |dir: &Path| Vec::from_iter(fs::read_dir(dir).into_iter().flatten().flatten());
    for partition in entries(data) {
        let name = partition.file_name().to_string_lossy().into_owned();
        let holds_versions = ["images", "steps"].contains(&&name[..]);
        if !holds_versions && name != "blocks" && !name.starts_with("votes-") {
            continue;
        }
        for entry in entries(&partition.path()) {
            let is_file = entry.file_type().is_ok_and(|kind| kind.is_file());
            let old = entry.file_name().to_string_lossy().into_owned();
            if is_file && u64::from_str_radix(&old, 16).is_ok_and(|n| format!("{n:016x}") == old) {
                continue;
            }
            let path_for = |number: u64| match is_file && holds_versions {
                true => partition.path().join(format!("{number:016x}")),
                false => data.join(format!("stray.{name}.{number}")),
            };
            let free = (0..).map(path_for).find(|path| path.symlink_metadata().is_err());
            let to = free.expect("a folder has only so many entries");
            let outcome: io::Result<()> = fs::rename(entry.path(), &to);
            tracing::warn!(from = ?entry.path(), ?to, ?outcome, "renaming a stray file");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stray_versions_get_a_number_and_other_strays_leave_their_partition() {
        let data = tempfile::tempdir().unwrap();
        let path = |name: &str| data.path().join(name);
        ["images/folder", "votes-3"].iter().for_each(|dir| fs::create_dir_all(path(dir)).unwrap());
        for name in ["images/0000000000000000", "images/old.bak", "votes-3/notes"] {
            fs::write(path(name), name).unwrap();
        }
        rename(data.path());
        let read = |name| fs::read_to_string(path(name)).unwrap();
        assert_eq!(read("images/0000000000000000"), "images/0000000000000000");
        assert_eq!(read("images/0000000000000001"), "images/old.bak");
        assert_eq!(read("stray.votes-3.0"), "votes-3/notes");
        assert!(path("stray.images.0").is_dir());
    }
}
