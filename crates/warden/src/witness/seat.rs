//! Tells a witness's volume from the folder underneath it, which shows when the volume is not mounted.
//!
//! That folder may lie on a system disk, which the machine's snapshots hold although the site keeps no
//! file there. So the warden notes where the witness has been, and takes no folder underneath for it.
//! Another volume may take the place of the noted one, with the witness at its root or at the same path.

use super::volume::Mount;
use crate::notes::Note;
use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

/// Where a witness's folder lies.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(super) struct Seat {
    /// The folder, without links.
    folder: String,
    mount_point: String,
    /// The folder's path within its file system, which no bind mount changes.
    inner_path: String,
}

impl Seat {
    fn of(dir: &Path, mount: &Mount) -> Self {
        let below = dir.components().skip(mount.place.components().count());
        let inner = PathBuf::from_iter(mount.root.components().chain(below));
        let [folder, mount_point, inner_path] =
            [dir, &mount.place, &inner].map(|it| it.to_string_lossy().into());
        Self { folder, mount_point, inner_path }
    }

    /// The one in this `note`, if it has been written.
    pub fn noted_in(note: &Note) -> Result<Option<Self>> {
        let damaged =
            || format!("{} is damaged: mount the witness, and delete it", note.path().display());
        note.read()
            .known()?
            .map(|text| serde_json::from_str(&text).with_context(damaged))
            .transpose()
    }

    pub fn text(&self) -> String {
        serde_json::to_string(self).expect("it has only strings") + "\n"
    }

    /// Whether this may be what shows once the `noted` volume is gone. A container's mount point stays
    /// then, so only the inner path tells. The root of a file system is a volume, and lies under none.
    fn lies_under(&self, noted: &Self) -> bool {
        self.folder == noted.folder && self.inner_path != noted.inner_path && self.inner_path != "/"
    }
}

/// A folder's path, mount, device and inode.
type Signs = (PathBuf, u64, u64, u64);

/// A helper's view of the seat.
#[derive(Default)]
pub(super) struct SeatWatch {
    /// It comes with each request.
    pub noted: Option<Seat>,
    /// The table of mounts is too long to read for each vote, so this is kept while its signs stay.
    last: Option<(Signs, Seat)>,
}

impl SeatWatch {
    /// Where the folder was at the last look.
    pub fn seen(&self) -> Option<&Seat> {
        self.last.as_ref().map(|it| &it.1)
    }

    /// Whether `dir`, which has no links, is not on the volume that was noted, nor on one in its place.
    pub fn is_volume_away(&mut self, dir: &Path) -> bool {
        self.last = self.look(dir);
        self.noted.as_ref().is_some_and(|noted| self.seen().is_none_or(|it| it.lies_under(noted)))
    }

    fn look(&mut self, dir: &Path) -> Option<(Signs, Seat)> {
        let about = fs::metadata(dir).ok()?;
        let signs = (dir.to_owned(), Mount::id_of(dir)?, about.dev(), about.ino());
        self.last.take().filter(|it| it.0 == signs).or_else(|| {
            let mount = Mount::all().into_iter().find(|it| it.id == signs.1)?;
            Some((signs, Seat::of(dir, &mount)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Real volumes are tried in the tests of the `septet` command.
    #[test]
    fn the_folder_under_a_volume_is_told_from_another_volume_in_its_place() {
        // The folder, what is mounted, and where.
        let seat = |[dir, root, place]: [&str; 3]| {
            let mount = Mount::parse(&format!("2 1 8:1 {root} {place} rw - ext4 x rw")).unwrap();
            Seat::of(dir.as_ref(), &mount)
        };
        let (volume, bare) = (["/srv/w", "/", "/srv/w"], ["/srv/w", "/", "/"]);
        for (noted, now, is_under) in [
            (volume, volume, false),
            (volume, bare, true),
            (bare, volume, false),
            (["/srv/w", "/", "/srv"], bare, true),
            (["/srv/w", "/a/b/c", "/srv/w"], bare, true),
            (["/srv/w", "/a", "/srv/w"], ["/srv/w", "/a", "/srv/w"], false),
            (["/srv/w", "/a", "/srv/w"], volume, false),
            // A container's host has not mounted it.
            (volume, ["/srv/w", "/mnt/w", "/srv/w"], true),
            (["/srv/w", "/a", "/srv/w"], ["/srv/w", "/b", "/srv/w"], true),
            // A service sees it through a bind mount, and a command does not.
            (["/srv/w", "/w", "/srv/w"], ["/srv/w", "/", "/srv"], false),
            (volume, ["/mnt/other/w", "/", "/mnt/other"], false),
        ] {
            assert_eq!(seat(now).lies_under(&seat(noted)), is_under, "{noted:?}, then {now:?}");
        }
    }
}
