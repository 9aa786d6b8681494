//! Carries the seals of a successor, and of a rescue's renewal, over to the site's next process.
//!
//! Old sites that restart out of the others' reach would otherwise serve their old zone again. The file
//! has a fixed place for each seal, so a write needs neither room nor the right to make a file.

use borsh::BorshDeserialize;
use rustix::fs::OFlags;
use septet_follower::sync::Transfers;
use septet_protocol::outage::Seals;
use std::{
    fs::{File, OpenOptions},
    io::{self, Read},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::Duration,
};

const FILE: &str = "superseded";
const FILE_BYTES: usize = 8 << 10;
/// The successor's seal comes first.
const RENEWAL_AT: usize = 512;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A replica may have left anything under that name.
fn open(folder: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
    options.custom_flags(flags).open(folder.join(FILE))
}

/// What a process has left in a folder. It has not been parsed.
pub struct Stored(Vec<u8>);

impl Stored {
    /// It is empty if the file is missing or cannot be read.
    pub fn read(folder: &Path) -> Self {
        let mut bytes = Vec::new();
        let _empty_then = open(folder, File::options().read(true))
            .and_then(|file| file.take(FILE_BYTES as u64).read_to_end(&mut bytes));
        Self(bytes)
    }

    /// None of them has been verified.
    pub fn seals(&self) -> Seals {
        Seals { successor: self.at(0), heard: [None, self.at(RENEWAL_AT)], ..Seals::default() }
    }

    fn at<T: BorshDeserialize>(&self, start: usize) -> Option<T> {
        T::deserialize(&mut self.0.get(start..)?).ok()
    }
}

/// The file, which a process can still write once it is confined.
pub struct Keeper {
    folder: PathBuf,
    file: Option<File>,
}

impl Keeper {
    /// Makes it, if `folder` has none. If that fails, it is tried again once there is a seal to store.
    pub fn open(folder: &Path) -> Self {
        let warn =
            |error: &_| tracing::warn!("cannot open {FILE} in {}: {error}", folder.display());
        Self { folder: folder.into(), file: Self::make(folder).inspect_err(warn).ok() }
    }

    fn make(folder: &Path) -> io::Result<File> {
        let file = open(folder, File::options().write(true).create(true))?;
        let length = file.metadata()?.len();
        if let Some(rest @ [_, ..]) = [0; FILE_BYTES].get(length as usize..) {
            file.write_all_at(rest, length)?;
            File::open(folder)?.sync_all()?;
        }
        Ok(file)
    }

    /// Stores what `transfers` hears, on a thread of its own, since the refusals must not wait for a
    /// disk. The result tells whether all of that is on disk.
    pub fn start(mut self, transfers: &Transfers) -> io::Result<impl Fn() -> bool + use<>> {
        let ((sender, heard), waiting) = (mpsc::channel(), Arc::new(AtomicUsize::new(0)));
        let [added, done] = [waiting.clone(), waiting.clone()];
        thread::Builder::new().name(FILE.into()).spawn(move || {
            for seals in heard {
                while self.store(&seals).is_err() {
                    thread::sleep(RETRY_INTERVAL);
                }
                done.fetch_sub(1, SeqCst);
            }
        })?;
        transfers.store_seals_with(move |seals| {
            added.fetch_add(1, SeqCst);
            let _stays_waiting = sender.send(seals);
        });
        Ok(move || waiting.load(SeqCst) == 0)
    }

    fn store(&mut self, Seals { successor, heard: [_, renewal], .. }: &Seals) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            closed => closed.insert(Self::make(&self.folder)?),
        };
        if let Some(seal) = successor {
            file.write_all_at(&borsh::to_vec(seal)?, 0)?;
        }
        if let Some(proof) = renewal {
            file.write_all_at(&borsh::to_vec(proof)?, RENEWAL_AT as u64)?;
        }
        file.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Replica;
    use septet_ledger::{PausesProof, Version, testing::Log};
    use septet_protocol::outage::{Position, Superseded};

    /// Starts a replica at the version `own`, which `hears` some seals. Gives what it and its next
    /// run make of them.
    fn verdicts(own: Version, hears: Seals) -> [Option<Superseded>; 2] {
        let folder = tempfile::tempdir().unwrap();
        let start = || {
            let Replica { follower, .. } = Replica::for_test(0);
            follower.transfers.recall_seals(Stored::read(folder.path()).seals());
            follower.adopt(&own.clone().into());
            follower.transfers.clone()
        };
        let verdict = |run: &Transfers| {
            run.proven(&own, own.seal().claim.revision()).supersedes(Position::of(&own, 0))
        };
        let first = start();
        let is_stored = Keeper::open(folder.path()).start(&first).unwrap();
        assert_eq!(verdict(&start()), None);
        first.hear_seals(hears);
        while !is_stored() {
            thread::sleep(Duration::from_millis(10));
        }
        Keeper::open(folder.path());
        [first, start()].map(|it| verdict(&it))
    }

    #[test]
    fn a_restarted_replica_still_knows_of_a_successor() {
        let mut log = Log::serving(1, 0);
        let (own, mut heir) = (log.versions.last().unwrap().0.clone(), log.successor());
        heir.sign_zone();
        let successor = Some(heir.versions.last().unwrap().0.seal().clone());
        let seals = Seals { successor, ..Seals::default() };
        assert_eq!(verdicts(own, seals), [Some(Superseded::BySuccessor); 2]);
    }

    #[test]
    fn a_restarted_replica_still_knows_of_a_renewal() {
        let mut log = Log::serving(1, 0);
        let own = log.versions.last().unwrap().0.clone();
        log.idle(u64::from(Log::LIFETIME_S) * 1_000);
        log.append(|block| block.sign_more = true);
        log.time_ms += 3_600_000;
        let seals = Seals { own: PausesProof::of(&log.renewal()), ..Seals::default() };
        assert_eq!(verdicts(own, seals), [Some(Superseded::ByRenewal); 2]);
    }

    #[test]
    fn a_seal_passes_for_stored_only_once_the_disk_has_taken_it() {
        let (Replica { follower, .. }, mut log) = (Replica::for_test(0), Log::serving(1, 0));
        follower.adopt(&log.versions.last().unwrap().0.clone().into());
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("missing");
        let is_stored = Keeper::open(&folder).start(&follower.transfers).unwrap();
        assert!(is_stored());
        log.time_ms += 3_600_000;
        let own = PausesProof::of(&log.renewal());
        follower.transfers.hear_seals(Seals { own, ..Seals::default() });
        thread::sleep(2 * RETRY_INTERVAL);
        assert!(!is_stored());
        std::fs::create_dir(&folder).unwrap();
        while !is_stored() {
            thread::sleep(RETRY_INTERVAL);
        }
        assert!(Stored::read(&folder).seals().heard[1].as_ref().unwrap().claimed_height() > 0);
    }
}
