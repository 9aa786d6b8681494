//! A source's side of the archive of changes. It hands out its files unread.

use super::{Reply, Request};
use septet_ledger::{
    chain::MAX_VOLUMES,
    handover::{VolumeName, volume_of_file},
};
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{Read, Seek, SeekFrom},
    path::PathBuf,
};

/// A source's other replies to that site wait while a piece is paid for.
pub(super) const PIECE_BYTES: usize = 512 << 10;

/// A site's archive, as far as its processes may read it.
pub struct Shelf {
    /// Its folder.
    pub dir: PathBuf,
    /// Opens one of its files. Blocks.
    pub open: Box<dyn Fn(VolumeName) -> Option<File> + Send + Sync>,
}

impl Shelf {
    /// The volumes that it has files for. Blocks.
    pub fn list(&self) -> BTreeSet<VolumeName> {
        let files = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        files.filter_map(|file| volume_of_file(file.file_name().to_str()?)).collect()
    }

    /// Blocks.
    pub(super) fn answer(&self, request: &Request) -> Option<Reply> {
        match *request {
            Request::Volumes { first, last } => {
                let all = self.list().into_iter().filter(|it| (first..=last).contains(&it.0));
                Some(Reply::Volumes(all.rev().take(MAX_VOLUMES as usize).collect()))
            }
            Request::Volume { name, offset } => {
                let (mut file, mut piece) = ((self.open)(name)?, Vec::new());
                file.seek(SeekFrom::Start(offset)).ok()?;
                file.take(PIECE_BYTES as u64).read_to_end(&mut piece).ok()?;
                Some(Reply::Volume(piece.into()))
            }
            _ => None,
        }
    }
}
