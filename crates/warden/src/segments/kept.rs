//! Keeps the segments of a data folder that an administrator has renamed, as before a restore.
//!
//! Rule: no segment is unlinked until each such folder has links of its own. It may hold the only copy
//! of saved updates, and loads nothing without its segments. Only the administrator deletes those
//! links, since a folder that has gone from `data/` may be put back.

use super::entries;
use crate::{Folder, files};
use std::{
    fs::{self, DirEntry, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Mutex,
};

const PREFIX: &str = "kept-for-";
const DRAFT: &str = "keeping";

/// The folders that hold such links.
pub fn folders(folder: &Folder) -> impl Iterator<Item = PathBuf> + use<> {
    let is_kept = |entry: &DirEntry| entry.file_name().to_string_lossy().starts_with(PREFIX);
    entries(&folder.segments_dir()).filter(is_kept).map(|entry| entry.path())
}

/// Gives each renamed folder that has no links yet a link to every segment in use. The warden reads
/// no image, so it cannot tell which of them that folder lists.
pub fn link(folder: &Folder) -> io::Result<()> {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    let is_renamed = |entry: &DirEntry| {
        let number = entry.file_name().to_str().and_then(|name| name.parse().ok());
        number.is_none_or(|it| folder.data_of(it) != entry.path() || folder.is_stray(it))
            && entry.path().join("images").is_dir()
    };
    let linked = entries(&folder.data_dir()).filter(is_renamed).try_for_each(|entry| {
        // A rename sets this time, so a name that is used again gets new links.
        let (name, renamed_s) = (entry.file_name(), entry.metadata()?.ctime());
        let kept = folder.segments_dir().join(format!("{PREFIX}{}-{renamed_s}", name.display()));
        if kept.try_exists()? { Ok(()) } else { link_all(folder, &kept) }
    });
    linked.inspect_err(|error| {
        tracing::warn!("no segment is freed until a renamed folder in data/ has its own: {error}");
    })
}

/// `kept` has its name only when it is whole.
fn link_all(folder: &Folder, kept: &Path) -> io::Result<()> {
    let is_in_use = |links: &DirEntry| links.file_name().to_string_lossy().parse::<u64>().is_ok();
    let in_use = entries(&folder.segments_dir()).filter(is_in_use);
    let segments = Vec::from_iter(in_use.flat_map(|links| entries(&links.path())));
    if segments.is_empty() {
        return Ok(());
    }
    let draft = kept.with_file_name(DRAFT);
    files::create_private_dir(&draft).map_err(io::Error::other)?;
    for segment in segments {
        if let Err(error) = fs::hard_link(segment.path(), draft.join(segment.file_name()))
            && !matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound)
        {
            return Err(error);
        }
    }
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, kept)?;
    File::open(folder.segments_dir())?.sync_all()
}
