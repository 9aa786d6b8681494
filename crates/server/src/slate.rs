//! A page of memory on which a replica chalks up the blocks that it is working on.
//!
//! Its warden reads the page once the replica has died, and so learns what may have killed it. On the
//! next replica's page the warden lists the blocks that are to be left alone.
//!
//! Rule: a hostile replica can write anything here, and any bytes are valid.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use crate::{shared_file, sys};

/// Names the page's descriptor.
const VARIABLE: &str = "SEPTET_SLATE";
/// The page begins with so many marks of blocks to leave alone.
pub const MAX_SHUNNED: usize = 32;
/// The rest has a slot for each thread that is at work.
const WORDS: usize = MAX_SHUNNED + 32;
const WORD: usize = size_of::<u64>();

/// The start of a block's digest. It is never zero, which stands for an empty slot.
pub type Mark = u64;

fn mark_of(digest: &[u8; 32]) -> Mark {
    u64::from_be_bytes(*digest.first_chunk().expect("it is longer")).max(1)
}

/// The warden's end.
pub struct Slate(File);

impl Slate {
    /// Makes one for the child of `command`, which is to leave the `shunned` blocks alone.
    pub fn for_child_of(command: &mut Command, shunned: &[Mark]) -> io::Result<Self> {
        let slate = Self::new(shunned)?;
        let childs = slate.0.try_clone()?;
        command.env(VARIABLE, childs.as_raw_fd().to_string());
        sys::bequeath(command, vec![childs.into()]);
        Ok(slate)
    }

    fn new(shunned: &[Mark]) -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let made = match memfd_create("slate", flags | MemfdFlags::NOEXEC_SEAL) {
            // Linux knows that flag since 6.3, and may insist on it.
            Err(rustix::io::Errno::INVAL) => memfd_create("slate", flags),
            made => made,
        };
        let file = File::from(made?);
        let marks = shunned.iter().take(MAX_SHUNNED).flat_map(|mark| mark.to_ne_bytes());
        file.write_all_at(&Vec::from_iter(marks), 0)?;
        file.set_len((WORDS * WORD) as u64)?;
        fcntl_add_seals(&file, SealFlags::GROW | SealFlags::SHRINK | SealFlags::SEAL)?;
        Ok(Self(file))
    }

    /// The blocks that the child is working on, or was when it died.
    pub fn at_work(&self) -> io::Result<Vec<Mark>> {
        let mut slots = [[0; WORD]; WORDS - MAX_SHUNNED];
        self.0.read_exact_at(slots.as_flattened_mut(), (MAX_SHUNNED * WORD) as u64)?;
        Ok(slots.map(Mark::from_ne_bytes).into_iter().filter(|mark| *mark != 0).collect())
    }
}

/// The replica's end. It has no words in a process without a warden.
#[derive(Clone, Copy, Default)]
struct Page(&'static [AtomicU64]);

static PAGE: OnceLock<Page> = OnceLock::new();

impl Page {
    fn is_shunned(self, digest: &[u8; 32]) -> bool {
        self.0.iter().take(MAX_SHUNNED).any(|word| word.load(SeqCst) == mark_of(digest))
    }

    fn work_on<T>(self, digest: &[u8; 32], work: impl FnOnce() -> T) -> T {
        let take =
            |slot: &&AtomicU64| slot.compare_exchange(0, mark_of(digest), SeqCst, SeqCst).is_ok();
        let slot = self.0.iter().skip(MAX_SHUNNED).find(take);
        let result = work();
        slot.inspect(|slot| slot.store(0, SeqCst));
        result
    }
}

/// Takes the page that the warden has made, if it has made one.
pub fn inherit() -> io::Result<()> {
    if let Some(descriptor) = std::env::var(VARIABLE).ok().and_then(|it| it.parse().ok()) {
        let words = shared_file::map_words(&sys::adopt(descriptor)?.into())?;
        PAGE.get_or_init(|| Page(words));
    }
    Ok(())
}

/// Whether the warden has told this process to leave the block with this `digest` alone.
pub fn is_shunned(digest: &[u8; 32]) -> bool {
    PAGE.get().is_some_and(|page| page.is_shunned(digest))
}

/// Keeps the block with this `digest` chalked up while `work` runs. It makes no system call.
pub fn work_on<T>(digest: &[u8; 32], work: impl FnOnce() -> T) -> T {
    PAGE.get().copied().unwrap_or_default().work_on(digest, work)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_warden_sees_the_blocks_in_hand_and_the_replica_those_to_leave_alone() {
        let [first, second, shunned] = [[1; 32], [0; 32], [3; 32]];
        let slate = Slate::new(&[mark_of(&shunned)]).unwrap();
        let page = Page(shared_file::map_words(&slate.0).unwrap());
        let seen = page.work_on(&first, || page.work_on(&second, || slate.at_work().unwrap()));
        assert_eq!(seen, [first, second].each_ref().map(mark_of));
        assert!(slate.at_work().unwrap().is_empty());
        assert_eq!([first, second, shunned].map(|it| page.is_shunned(&it)), [false, false, true]);
    }

    #[test]
    fn a_replica_can_neither_grow_the_page_nor_cut_it() {
        let slate = Slate::new(&[]).unwrap();
        assert!(slate.0.set_len(0).is_err() && slate.0.write_all_at(&[1], 1 << 30).is_err());
    }
}
