//! Sets room aside on the disk, so that a replica cannot keep its successor out by filling it.
//!
//! What a hostile replica has written can be deleted only once its successor is in force, since no
//! warden can tell it from versions and votes. So the warden holds a file with the room for one
//! more copy of the zone, and closes it while the old replica is suspended for a recovery, and
//! so cannot take that room too. The file has no name, so no replica can reach
//! it, no backup copies it, and it goes when the warden does.
//!
//! A warm candidate shares the [segments](crate::segments) of a large zone. So on a disk that has no
//! room to spare for a copy of those, the reserve covers only what differs from them.
//!
//! A candidate may be hostile too, and once it has a ticket its folders stay as well. So there is
//! one such file, a *share*, for each candidate that a recovery may keep.
//!
//! Rule: the old replica never gets that room. Before it runs again the warden takes back what the
//! candidate has left, and if the candidate is discarded, the warden keeps its files.
//!
//! Rule: the warden takes back only what exceeds the room that was free before the loan. The old
//! replica had that room anyway, and needs it to vote.

use super::history::is_before_whole_seal;
use crate::{Folder, machine::MAX_PARKED};
use anyhow::{Context, Result, ensure};
use nix::{
    fcntl::{FallocateFlags, OFlag, fallocate, open},
    sys::{
        resource::{Resource, getrlimit},
        stat::Mode,
        statvfs::{fstatvfs, statvfs},
    },
};
use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, Weak},
    thread,
    time::Duration,
};

const SHARES: usize = MAX_PARKED + 1;
/// How often the reserve is fitted to the zone.
const INTERVAL: Duration = Duration::from_secs(1);
/// For votes, blocks and the shortest journal.
const MIN_BYTES: u64 = 16 << 20;
const SECRETS_BYTES: u64 = 1 << 20;
/// A share takes at most one part in so many of the free room, or of its site's part of that.
const FREE_ROOM_RATIO: u64 = 8;
/// The first may take more, so that it fits on a disk of the size that docs/deploy.md advises.
const FIRST_FREE_ROOM_RATIO: u64 = 2;
/// The first signing triples the zone, and a share cannot shrink. So until then it takes so many times less.
const FIRST_SIGNING_RATIO: u64 = 4;
/// A disk can also run out of inodes. So many are set aside, as empty files.
const SPARE_FILES: u64 = 256;
/// They take at most one part in so many of the warden's limit on open files.
const OPEN_FILES_RATIO: u64 = 16;
/// An honest replica has two images at most.
const MAX_IMAGES: usize = 16;
/// An image holds up to about one part in so many of the size of its segments.
const IMAGE_RATIO: u64 = 16;
/// Of a discarded candidate's segments it holds no more than one for so many files that it may open.
const SEGMENT_FILES_RATIO: u64 = 8;

/// The two folders may lie on different disks, so each has a reserve.
#[derive(Clone, Copy)]
enum Disk {
    Data,
    Secrets,
}

impl Disk {
    const ALL: [Self; 2] = [Self::Data, Self::Secrets];

    fn dir(self, folder: &Folder) -> PathBuf {
        match self {
            Self::Data => folder.data_dir(),
            Self::Secrets => folder.secrets_dir(),
        }
    }

    /// The least that is of use, and all that it may need.
    fn wanted_bytes(self, folder: &Folder, active: u64) -> [u64; 2] {
        match self {
            Self::Data => copy_bytes(folder, active),
            Self::Secrets => [SECRETS_BYTES; 2],
        }
    }
}

/// One share's room on each [`Disk`].
type Share = [Arc<Mutex<Hold>>; 2];

/// All shares. A thread for each [`Disk`] fits them to the zone.
pub(super) struct Reserve {
    shares: [Share; SHARES],
    threads: [thread::Thread; 2],
    /// The incarnation for whose successor room is kept.
    kept_for: Option<u64>,
    /// The last share that was lent since that one took over.
    loan: Option<Loan>,
    is_lent: bool,
}

#[derive(Clone, Copy)]
struct Loan {
    share: usize,
    candidate: u64,
    /// The candidate's folders are deleted, so the next one gets the same share.
    is_repaid: bool,
}

impl Reserve {
    /// It holds no room yet. See [`super::Options::sites_on_disk`].
    pub fn start(folder: Folder, sites_on_disk: u8) -> Self {
        let hold = |disk| Arc::new(Mutex::new(Hold::new(disk, folder.clone(), sites_on_disk)));
        let shares: [Share; SHARES] = std::array::from_fn(|_| Disk::ALL.map(hold));
        let threads = Disk::ALL.map(|disk| {
            let holds = shares.each_ref().map(|share| Arc::downgrade(&share[disk as usize]));
            let keep = move || {
                let fit = |(index, hold): (usize, &Weak<_>)| {
                    hold.upgrade().map(|hold| lock(&hold).fit(index == 0))
                };
                while holds.iter().enumerate().try_for_each(fit).is_some() {
                    thread::park_timeout(INTERVAL);
                }
            };
            thread::spawn(keep).thread().clone()
        });
        Self { shares, threads, kept_for: None, loan: None, is_lent: false }
    }

    fn holds(&self) -> impl Iterator<Item = MutexGuard<'_, Hold>> {
        self.shares.iter().flatten().map(|hold| lock(hold))
    }

    /// Keeps room for copies of what incarnation `active` stores, if the disk has plenty.
    pub fn keep_for(&mut self, active: u64) {
        let is_new = self.kept_for.replace(active) != Some(active);
        self.loan.take_if(|_| is_new);
        if std::mem::take(&mut self.is_lent) || is_new {
            for mut hold in self.holds() {
                if is_new {
                    (hold.lent, hold.may_shrink) = (ReservedSpace::default(), true);
                }
                (hold.active, hold.is_lent) = (Some(active), false);
            }
            self.threads.iter().for_each(thread::Thread::unpark);
        }
    }

    /// Gives all of it up, so that the disk can be unmounted.
    pub fn give_up(&mut self) {
        self.is_lent = true;
        self.holds().for_each(|mut hold| hold.note_free_room());
        self.holds().for_each(|mut hold| hold.lend());
    }

    /// Rule: a candidate gets one share at most, and none after a later candidate has had one.
    pub fn lend_to(&mut self, candidate: u64) {
        let fullest = || {
            let bytes =
                |index: &usize| self.shares[*index].each_ref().map(|it| lock(it).room().bytes);
            (0..SHARES).rev().max_by_key(bytes).expect("there are shares")
        };
        let share = match self.loan {
            _ if self.has_lent_after(candidate) => return,
            Some(loan) if loan.candidate == candidate && self.is_lent => return,
            Some(loan) if loan.candidate == candidate || loan.is_repaid => loan.share,
            _ => fullest(),
        };
        (self.loan, self.is_lent) = (Some(Loan { share, candidate, is_repaid: false }), true);
        // A share that is not whole must not grow into the room of this one.
        self.holds().for_each(|mut hold| hold.active = None);
        // Both may lie on one disk.
        self.shares[share].iter().for_each(|hold| lock(hold).note_free_room());
        self.shares[share].iter().for_each(|hold| lock(hold).lend());
    }

    /// Whether a share has gone to a later incarnation than `number`, which must not get that room.
    pub fn has_lent_after(&self, number: u64) -> bool {
        self.loan.is_some_and(|loan| loan.candidate > number)
    }

    /// Takes as much of what it has lent as has become free since.
    pub fn take_back(&mut self) {
        self.holds().filter(|hold| hold.is_lent).for_each(|mut hold| hold.take_back());
    }

    /// Keeps the room of a candidate whose data is about to be deleted, if that had been lent.
    pub fn adopt_files_of(&mut self, number: u64) {
        if let Some(loan) = self.loan.as_mut().filter(|loan| loan.candidate <= number) {
            loan.is_repaid |= loan.candidate == number;
            lock(&self.shares[loan.share][Disk::Data as usize]).adopt_files_of(number);
        }
    }

    /// Whether a further candidate would find room, if it were lent a share.
    pub fn has_room_for_a_copy(&self) -> bool {
        self.shares.iter().any(|share| {
            let hold = lock(&share[Disk::Data as usize]);
            let (held, active) = (hold.room().bytes, self.kept_for.unwrap_or_default());
            // A replica can make its images seem large, but it cannot make a share grow by that.
            let wanted = match held.max(hold.lent.bytes) {
                0 => data_bytes(&hold.folder, active),
                whole => whole,
            };
            held + free_room(&hold.dir()).bytes >= wanted
        })
    }
}

fn lock(hold: &Mutex<Hold>) -> MutexGuard<'_, Hold> {
    hold.lock().expect("a panic ends the process")
}

#[derive(Clone, Copy, Default)]
struct ReservedSpace {
    bytes: u64,
    files: usize,
}

/// One share on one disk.
struct Hold {
    disk: Disk,
    folder: Folder,
    sites_on_disk: u8,
    /// The incarnation to whose copy it is fitted, unless it is lent.
    active: Option<u64>,
    file: Option<File>,
    /// Empty files, and those of discarded candidates.
    spares: Vec<File>,
    /// The segments that only those candidates had.
    segments: Vec<File>,
    /// The most that it has lent since that incarnation took over.
    lent: ReservedSpace,
    /// What was free on the disk just before it was last lent.
    free_before: ReservedSpace,
    is_lent: bool,
    may_shrink: bool,
    has_warned: bool,
}

impl Hold {
    fn new(disk: Disk, folder: Folder, sites_on_disk: u8) -> Self {
        let (active, file, spares, lent, is_lent, may_shrink, has_warned) = Default::default();
        Self {
            disk,
            folder,
            sites_on_disk,
            active,
            file,
            spares,
            segments: Vec::new(),
            lent,
            free_before: lent,
            is_lent,
            may_shrink,
            has_warned,
        }
    }

    fn dir(&self) -> PathBuf {
        self.disk.dir(&self.folder)
    }

    /// How many sites need the free room. This one may have been given a volume of its own.
    fn sharers(&self) -> u64 {
        let device = |dir: PathBuf| fs::metadata(dir).ok().map(|about| about.dev());
        match self.sites_on_disk {
            sites @ 2.. if device(self.dir()) == device(self.folder.path().join("..")) => {
                sites.into()
            }
            _ => 1,
        }
    }

    fn room(&self) -> ReservedSpace {
        let bytes = |file: &File| file.metadata().map_or(0, |about| about.blocks() * 512);
        ReservedSpace {
            bytes: self.file.iter().chain(&self.spares).chain(&self.segments).map(bytes).sum(),
            files: self.spares.len(),
        }
    }

    /// Only the lack of the first share is worth a warning.
    fn fit(&mut self, is_first: bool) {
        let Some(active) = self.active else { return };
        let (dir, [least, all]) = (self.dir(), self.disk.wanted_bytes(&self.folder, active));
        let may_shrink = std::mem::take(&mut self.may_shrink);
        if may_shrink {
            self.segments.clear();
            self.spares.retain(|file| file.metadata().is_ok_and(|about| about.len() == 0));
        }
        let ratio = if is_first { FIRST_FREE_ROOM_RATIO } else { FREE_ROOM_RATIO };
        let is_signing = active == 1 && is_before_whole_seal(&self.folder, active);
        let ratio = ratio * self.sharers() * if is_signing { FIRST_SIGNING_RATIO } else { 1 };
        let fitted = fit(&mut self.file, &dir, all, ratio, may_shrink);
        match fitted.or_else(|_| fit(&mut self.file, &dir, least, ratio, false)) {
            Err(_) if is_signing => {}
            Err(error) if is_first && !self.has_warned => {
                tracing::warn!("{WARNING}: {error:#}");
                self.has_warned = true;
            }
            fitted => self.has_warned = fitted.is_err(),
        }
        // Just after a handover, the only free inodes may be those that the new replica needs.
        let free_inodes = free_room(&dir).files as u64;
        let count =
            SPARE_FILES.min(max_open_files() / OPEN_FILES_RATIO).min(free_inodes / FREE_ROOM_RATIO);
        self.add_spares(count as usize);
    }

    fn add_spares(&mut self, count: usize) {
        let dir = self.dir();
        self.spares.extend((self.spares.len()..count).map_while(|_| create(&dir).ok()));
    }

    fn note_free_room(&mut self) {
        if !self.is_lent {
            self.free_before = free_room(&self.dir());
        }
    }

    fn lend(&mut self) {
        let (held, lent) = (self.room(), self.lent);
        self.lent =
            ReservedSpace { bytes: held.bytes.max(lent.bytes), files: held.files.max(lent.files) };
        (self.active, self.file, self.spares, self.is_lent) = (None, None, Vec::new(), true);
        self.segments.clear();
    }

    fn take_back(&mut self) {
        self.is_lent = false;
        let free = free_room(&self.dir());
        self.file = create(&self.dir()).ok();
        let mut bytes = self.lent.bytes.min(free.bytes.saturating_sub(self.free_before.bytes));
        // The candidate may be writing, and the file's own index takes room.
        while bytes > 0 && self.file.as_ref().is_some_and(|file| grow(file, bytes).is_err()) {
            bytes -= bytes.div_ceil(16);
        }
        let gained = free.files.saturating_sub(self.free_before.files + 1);
        self.add_spares(self.lent.files.min(gained));
    }

    /// The files lose their names and stay open, so their room is never free.
    fn adopt_files_of(&mut self, number: u64) {
        let data = self.folder.data_of(number);
        let folders = ["images", "steps"].map(|name| data.join(name));
        let entries = folders.iter().filter(|it| !it.is_symlink()).flat_map(fs::read_dir).flatten();
        let flags = OFlag::O_RDONLY | OFlag::O_NOFOLLOW | OFlag::O_NONBLOCK | OFlag::O_CLOEXEC;
        for path in entries.flatten().take(MAX_IMAGES).map(|entry| entry.path()) {
            if !self.is_lent && self.room().bytes < self.lent.bytes {
                let file = open(&path, flags, Mode::empty()).map(File::from).ok();
                self.spares.extend(file.filter(|_| fs::remove_file(&path).is_ok()));
            }
        }
        let mut missing =
            if self.is_lent { 0 } else { self.lent.bytes.saturating_sub(self.room().bytes) };
        if missing == 0 || crate::segments::kept::link(&self.folder).is_err() {
            return;
        }
        let most =
            ((max_open_files() / SEGMENT_FILES_RATIO) as usize).saturating_sub(self.segments.len());
        let links = fs::read_dir(self.folder.segments_of(number)).into_iter().flatten().flatten();
        for path in links.take(most).map(|entry| entry.path()) {
            if missing > 0
                && let Ok(file) = open(&path, flags, Mode::empty()).map(File::from)
                && let Some(about) = file.metadata().ok().filter(|it| it.nlink() == 1)
                && fs::remove_file(&path).is_ok()
            {
                missing = missing.saturating_sub(about.len());
                self.segments.push(file);
            }
        }
    }
}

fn max_open_files() -> u64 {
    getrlimit(Resource::RLIMIT_NOFILE).map_or(0, |(soft, _)| soft)
}

fn free_room(dir: &Path) -> ReservedSpace {
    statvfs(dir).map_or(ReservedSpace::default(), |disk| ReservedSpace {
        bytes: disk.blocks_available() * disk.fragment_size(),
        files: disk.files_available() as usize,
    })
}

/// Fails if a warden that started now could keep no reserve. Takes hardly any room itself.
pub(crate) fn check(folder: &Folder, active: u64) -> Result<()> {
    let tried = Disk::ALL.into_iter().try_for_each(|disk| {
        let (dir, [wanted, _]) = (disk.dir(folder), disk.wanted_bytes(folder, active));
        let file = create(&dir)?;
        ensure_room(&file, &dir, wanted, FIRST_FREE_ROOM_RATIO)?;
        grow(&file, 64 << 10)
    });
    tried.context(WARNING)
}

const WARNING: &str = "a replica can keep its successor out by filling the disk";

/// A replica can make its images seem small or large. So the reserve shrinks only when a new
/// incarnation takes over, and then by half at most.
fn fit(
    reserve: &mut Option<File>,
    dir: &Path,
    wanted: u64,
    ratio: u64,
    may_shrink: bool,
) -> Result<()> {
    let file = match reserve {
        Some(file) => file,
        None => reserve.insert(create(dir)?),
    };
    let held = file.metadata()?.len();
    if wanted > held {
        ensure_room(file, dir, wanted, ratio)?;
        grow(file, wanted)?;
    } else if may_shrink && wanted < held / 2 {
        file.set_len(held / 2)?;
    }
    Ok(())
}

/// The room that a warm recovery needs.
pub(crate) fn data_bytes(folder: &Folder, active: u64) -> u64 {
    copy_bytes(folder, active)[0]
}

/// Room for an image, and for a copy of the zone. Half as much again is for the journals of both replicas.
fn copy_bytes(folder: &Folder, active: u64) -> [u64; 2] {
    let (image, segments) =
        (image_bytes(folder, active), crate::segments::size_bytes(folder, active));
    [segments / IMAGE_RATIO, segments]
        .map(|it| it.max(image))
        .map(|it| it.saturating_add(it / 2 + MIN_BYTES))
}

/// The size of an incarnation's largest image.
pub(crate) fn image_bytes(folder: &Folder, number: u64) -> u64 {
    image_sizes(folder, number).max().unwrap_or(0)
}

/// What it takes besides, while it writes a new one.
pub(crate) fn second_image_bytes(folder: &Folder, number: u64) -> u64 {
    let sizes = Vec::from_iter(image_sizes(folder, number));
    sizes.iter().min().copied().filter(|_| sizes.len() > 1).unwrap_or(0)
}

fn image_sizes(folder: &Folder, number: u64) -> impl Iterator<Item = u64> {
    let images = fs::read_dir(folder.data_of(number).join("images")).into_iter().flatten();
    images.take(MAX_IMAGES).filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()))
}

fn create(dir: &Path) -> Result<File> {
    let flags = OFlag::O_TMPFILE | OFlag::O_WRONLY | OFlag::O_CLOEXEC;
    let file = open(dir, flags, Mode::S_IRUSR | Mode::S_IWUSR).map(File::from);
    file.with_context(|| format!("cannot make a file without a name in {}", dir.display()))
}

fn ensure_room(file: &File, dir: &Path, wanted: u64, ratio: u64) -> Result<()> {
    let disk = fstatvfs(file)?;
    let free = disk.blocks_available() * disk.fragment_size() + file.metadata()?.len();
    let needed = wanted.saturating_mul(ratio);
    ensure!(
        free >= needed,
        "a reserve needs {} MB free for {}",
        needed.div_ceil(1_000_000),
        dir.display()
    );
    Ok(())
}

fn grow(file: &File, bytes: u64) -> Result<()> {
    fallocate(file, FallocateFlags::empty(), 0, bytes.try_into()?)
        .context("cannot set room aside")?;
    // ZFS takes the call, and only sets the file's length.
    ensure!(file.metadata()?.blocks() * 512 >= bytes, "this file system sets no room aside");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_room_of_a_discarded_candidate_stays_in_the_reserve() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        let image = folder.data_of(2).join("images/1");
        fs::create_dir_all(image.parent().unwrap()).unwrap();
        fs::write(&image, vec![1; 1 << 20]).unwrap();
        let mut hold = Hold::new(Disk::Data, folder, 1);
        hold.adopt_files_of(2);
        assert!(image.exists(), "nothing had been lent");
        hold.lent.bytes = 2 << 20;
        hold.adopt_files_of(2);
        assert!(!image.exists() && hold.room().bytes >= 1 << 20);
    }

    #[test]
    fn so_does_the_room_of_the_segments_that_only_it_had() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        let [own, shared] = ["a", "b"].map(|name| folder.segments_of(2).join(name));
        fs::create_dir_all(folder.segments_of(2)).unwrap();
        [&own, &shared].iter().for_each(|path| fs::write(path, vec![1; 1 << 20]).unwrap());
        fs::hard_link(&shared, dir.path().join("another link")).unwrap();
        let mut hold = Hold::new(Disk::Data, folder, 1);
        hold.lent.bytes = 4 << 20;
        hold.adopt_files_of(2);
        assert!(!own.exists() && shared.exists() && hold.room().bytes == 1 << 20);
    }

    #[test]
    fn a_disk_without_room_for_a_copy_of_the_segments_gets_a_reserve_for_an_image() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        fs::create_dir_all(folder.segments_of(1)).unwrap();
        // The file is sparse, and this site gets one part in 255 of the free room.
        let bytes = free_room(dir.path()).bytes / 255;
        File::create(folder.segments_of(1).join("a")).unwrap().set_len(bytes).unwrap();
        let mut hold = Hold::new(Disk::Data, folder, 255);
        hold.active = Some(1);
        hold.fit(true);
        assert!((bytes / IMAGE_RATIO..bytes).contains(&hold.room().bytes) && !hold.has_warned);
    }

    #[test]
    fn the_reserve_leaves_the_first_signing_its_room() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, log) = (Folder::new(dir.path()), septet_ledger::testing::Log::serving(1, 0));
        let (data, image) = (folder.data_of(1), folder.data_of(1).join("images/0"));
        fs::create_dir_all(image.parent().unwrap()).unwrap();
        // The file is sparse. Its copy needs 6 of the 16 parts of this site's room.
        let bytes = (free_room(dir.path()).bytes / 255 / 4).saturating_sub(MIN_BYTES * 2 / 3);
        File::create(image).unwrap().set_len(bytes).unwrap();
        let mut hold = Hold::new(Disk::Data, folder, 255);
        hold.active = Some(1);
        hold.fit(true);
        assert_eq!((hold.room().bytes, hold.has_warned), (0, false));
        let seal = septet_ledger::handover::StoredSeal::of(&log.versions.last().unwrap().0);
        let file = data.join(septet_ledger::handover::SEAL_FILES[0]);
        fs::write(file, borsh::to_vec(&seal.unwrap()).unwrap()).unwrap();
        hold.fit(true);
        assert!(hold.room().bytes > bytes);
    }

    #[test]
    fn each_candidate_that_stays_on_the_disk_gets_one_share() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        Disk::ALL.iter().for_each(|disk| fs::create_dir_all(disk.dir(&folder)).unwrap());
        let mut reserve = Reserve::start(folder, 1);
        for mut hold in reserve.holds() {
            hold.active = Some(1);
            hold.fit(false);
        }
        for (candidate, shares_left) in [(2, 2), (2, 2), (4, 1), (2, 1), (6, 1), (8, 0)] {
            reserve.lend_to(candidate);
            assert_eq!(reserve.holds().filter(|hold| hold.file.is_some()).count(), 2 * shares_left);
            // That candidate is discarded, and the others are parked.
            reserve.adopt_files_of(if candidate == 4 { 4 } else { 0 });
        }
    }

    #[test]
    fn a_replica_that_lies_about_its_size_neither_empties_the_reserve_nor_fills_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let mut file = None;
        let mut held_after = |wanted, may_shrink| {
            let _ = fit(&mut file, dir.path(), wanted, FREE_ROOM_RATIO, may_shrink);
            file.as_ref().unwrap().metadata().unwrap().len()
        };
        assert_eq!(held_after(8192, false), 8192);
        assert_eq!(held_after(u64::MAX / 2, false), 8192);
        assert_eq!(held_after(1, false), 8192);
        assert_eq!(held_after(1, true), 4096);
    }
}
