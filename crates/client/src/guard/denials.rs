//! Chooses the SOA for a denial whose serial the sites doubt. Validating resolvers need one, and the
//! guard's serial must never fall.
//!
//! Rule: it is the proof's own if an honest site has exposed that and it is the newer, and it then raises
//! the floor like any other serial. Otherwise it is the newest SOA that this run has passed on, and
//! failing that the proof's own all the same.
//!
//! Rule: the proof's own is used only if the floor is *complete*, that is, covers every serial that was
//! ever passed on. A loss of power can cost the floor its last second, and a new folder may replace a
//! lost one. So it is complete only if the sites have vouched for a serial since the machine was started,
//! or if the administrator has given it up by removing that file alone.

use super::inquiry::Finding;
use crate::{RollbackDetector, state_files, trust::Trust};
use septet_zone::{Claim, SignedSerial, answer::Shows};
use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Default)]
pub(super) struct PassedSoa {
    /// That of the highest version whose serial has been passed on, if the proof had its SOA.
    newest: Mutex<Option<SignedSerial>>,
    /// The height of that version. It changes only under the lock.
    height: AtomicU64,
    is_floor_complete: AtomicBool,
    /// Names the boot in which the floor was last complete. It need not outlast that, so it is not flushed.
    boot_file: Option<PathBuf>,
}

impl PassedSoa {
    /// Call it before the floor is first raised.
    pub fn open(rollbacks: &RollbackDetector) -> Self {
        let boot_file = rollbacks.path().map(|path| path.with_extension("boot"));
        let noted = boot_file.as_ref().and_then(|path| fs::read(path).ok());
        let passed = Self { boot_file, ..Self::default() };
        let is_given_up =
            rollbacks.floor.create() && (noted.is_some() || passed.boot_file.is_none());
        if is_given_up || (noted.is_some() && noted == fs::read(BOOT_ID).ok()) {
            passed.complete_floor();
        } else if let Some(path) = &passed.boot_file {
            let _only_the_next_run_suffers =
                state_files::open_to_lock(path, File::options().write(true));
        }
        passed
    }

    pub fn is_floor_complete(&self) -> bool {
        self.is_floor_complete.load(SeqCst)
    }

    pub fn complete_floor(&self) {
        if !self.is_floor_complete.swap(true, SeqCst)
            && let Some(path) = &self.boot_file
        {
            let _only_the_next_run_suffers =
                state_files::open_to_lock(path, File::options().write(true))
                    .and_then(|file| file.write_all_at(&fs::read(BOOT_ID)?, 0));
        }
    }

    /// The SOA to show in place of that of `finding`. It may change the finding to show its own.
    pub fn choose(
        &self,
        finding: &mut Finding,
        trust: &Trust,
        floor: u64,
        now_s: u32,
    ) -> Option<SignedSerial> {
        let (apex, newest) = (finding.proof.leaf(&trust.origin)?, *self.newest());
        let fits =
            |it: &SignedSerial| newest == SignedSerial::of(apex) || it.fits(apex, &trust.key);
        let passed = newest.filter(|it| it.is_valid_at(now_s) && fits(it));
        let is_high_enough = finding.proof.seal().claim.height >= floor;
        let is_newer =
            finding.is_withheld_serial_exposed && finding.serial_height > self.height.load(SeqCst);
        if (passed.is_none() || is_newer) && is_high_enough && self.is_floor_complete() {
            (finding.withholds_serial, finding.height) = (false, finding.serial_height);
            return None;
        }
        passed
    }

    /// To be called once the floor covers `finding`, and before that goes out.
    pub fn note(&self, finding: &Finding, trust: &Trust) {
        let Finding { proof, withholds_serial, .. } = finding;
        if !withholds_serial && proof.shows() != Shows::Leaves {
            self.note_serial(&proof.seal().claim, || proof.leaf(&trust.origin));
        }
    }

    /// The same for whatever shows the serial of `claim`. `apex` gives that leaf, if it is at hand.
    pub fn note_serial<'a>(&self, claim: &Claim, apex: impl FnOnce() -> Option<&'a [u8]>) {
        let is_newer = || claim.height > self.height.load(SeqCst);
        if !is_newer() {
            return;
        }
        self.complete_floor();
        let mut newest = self.newest();
        if is_newer() {
            let same = newest.filter(|it| it.serial == claim.serial);
            *newest = apex().and_then(SignedSerial::of).or(same);
            self.height.store(claim.height, SeqCst);
        }
    }

    pub fn serial(&self) -> Option<u32> {
        self.newest().map(|it| it.serial)
    }

    fn newest(&self) -> MutexGuard<'_, Option<SignedSerial>> {
        self.newest.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
