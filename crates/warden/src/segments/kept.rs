//! Keeps the segments of a data folder that an administrator has renamed or moved, as before a restore.
//!
//! Rule: no segment is unlinked until each such folder has links of its own. It may hold the only copy
//! of saved updates, and loads nothing without its segments. Only the administrator deletes those
//! links, since a folder that has gone from `data/` may be put back.
//!
//! A folder that has left `data/` is noticed by its links, which name it in an extended attribute.

use super::entries;
use crate::{Folder, files, site_dir::attribute};
use rustix::fs::{XattrFlags, lremovexattr, lsetxattr};
use std::{
    fs::{self, DirEntry, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Mutex,
    time::{SystemTime, UNIX_EPOCH},
};

const PREFIX: &str = "kept-for-";
const DRAFT: &str = "keeping";
/// The [`identity`] of a folder of links, and that of its data folder. A copy of both has neither.
const OWNER_ATTRIBUTE: &str = "user.septet.owner";

/// The folders that hold such links.
pub fn folders(folder: &Folder) -> impl Iterator<Item = PathBuf> + use<> {
    let is_kept = |entry: &DirEntry| entry.file_name().to_string_lossy().starts_with(PREFIX);
    entries(&folder.segments_dir()).filter(is_kept).map(|entry| entry.path())
}

/// Gives each renamed or moved folder that has no links yet a link to every segment in use. The warden reads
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
    linked.and_then(|()| link_for_moved(folder)).inspect_err(|error| {
        tracing::warn!(
            "no segment is freed until a renamed or moved data folder has its own: {error}"
        );
    })
}

/// What a rename leaves as it is. File systems use an inode's number again.
fn identity(dir: &Path) -> io::Result<Vec<u8>> {
    let about = fs::metadata(dir)?;
    let created = about.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok([about.ino(), created.unwrap_or_default().as_nanos() as u64].map(u64::to_be_bytes).concat())
}

/// Notes that the links of incarnation `number` belong to the data folder that it has now, unless
/// they still belong to another.
pub fn note_owner(folder: &Folder, number: u64) {
    let links = folder.segments_of(number);
    if let (Ok(own), Ok(data)) = (identity(&links), identity(&folder.data_of(number)))
        && owner(&links).is_none()
    {
        let _unsupported =
            lsetxattr(links, OWNER_ATTRIBUTE, &[own, data].concat(), XattrFlags::empty());
    }
}

fn owner(links: &Path) -> Option<Vec<u8>> {
    Some(attribute(links, OWNER_ATTRIBUTE)?.strip_prefix(&identity(links).ok()?[..])?.into())
}

/// The warden is about to delete data folder `number`, which must not then pass for a moved one.
pub fn forget_owner(folder: &Folder, number: u64) {
    let links = folder.segments_of(number);
    if identity(&folder.data_of(number)).is_ok_and(|data| owner(&links) == Some(data)) {
        let _kept_otherwise = lremovexattr(links, OWNER_ATTRIBUTE);
    }
}

/// One that an administrator has deleted looks the same.
fn link_for_moved(folder: &Folder) -> io::Result<()> {
    let is_in_data = |owner: &[u8]| {
        entries(&folder.data_dir()).any(|it| identity(&it.path()).is_ok_and(|it| it == owner))
    };
    let numbers =
        entries(&folder.segments_dir()).filter_map(|it| it.file_name().to_str()?.parse().ok());
    for number in Vec::from_iter(numbers) {
        let (links, in_place) =
            (folder.segments_of(number), identity(&folder.data_of(number)).ok());
        let Some(owner) = owner(&links).filter(|it| Some(it) != in_place.as_ref()) else {
            continue;
        };
        if !is_in_data(&owner) {
            let now_ms =
                SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
            let kept = folder.segments_dir().join(format!("{PREFIX}{number}-{now_ms}"));
            link_all(folder, &kept)?;
            tracing::warn!("data/{number} has gone: keep or delete {} with it", kept.display());
        }
        lremovexattr(links, OWNER_ATTRIBUTE)?;
        note_owner(folder, number);
    }
    Ok(())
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
