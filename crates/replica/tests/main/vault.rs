//! Secrets as files.

use septet_replica::secrets::{Folder, Vault};
use std::{fs, os::unix::fs::PermissionsExt};

#[test]
fn a_secret_is_private_pinned_and_checked() {
    let dir = tempfile::tempdir().unwrap();
    let (vault, path) = (Folder::open(dir.path(), 1).unwrap(), dir.path().join("1/key"));
    vault.write("key", b"secret").unwrap();
    assert_eq!(*vault.read("key").unwrap(), b"secret");
    for path in [&path, &dir.path().join("1")] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
    }
    let sound = fs::read(&path).unwrap();
    assert_eq!(sound, [b"\x01secret", &blake3::hash(b"\x01secret").as_bytes()[..]].concat());

    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped, &sound[..at]] {
            fs::write(&path, damaged).unwrap();
            assert!(vault.read("key").unwrap_err().to_string().ends_with("1/key is damaged"));
        }
    }
}

#[test]
fn what_is_erased_or_was_left_unfinished_is_overwritten() {
    let dir = tempfile::tempdir().unwrap();
    let vault = Folder::open(dir.path(), 1).unwrap();
    vault.write("key", b"secret").unwrap();
    // A second name shows what becomes of a file's blocks.
    let witness = |name: &str| {
        fs::hard_link(dir.path().join("1").join(name), dir.path().join(name)).unwrap();
        dir.path().join(name)
    };
    let erased = witness("key");
    vault.erase("key").unwrap();
    fs::write(dir.path().join("1/unfinished"), b"\x01sec").unwrap();
    let unfinished = witness("unfinished");

    assert!(Folder::open(dir.path(), 1).unwrap().list().unwrap().is_empty());
    assert_eq!(fs::read(erased).unwrap(), [0; 39]);
    assert_eq!(fs::read(unfinished).unwrap(), [0; 4]);
}
