//! Keeps a recovery from destroying the only copy of a history, which restored sites have lost.
//!
//! Rule: a successor gets its ticket, and the earlier data folders are deleted for it, only when it has
//! shown a seal that agrees with the seals in those folders and is no lower. A lower seal may be that of
//! restored sites that have yet to fork. Only what an operator has [given up](GivenUp) is exempt.
//!
//! The rule is the same for warm and cold candidates, and so needs no memory of how a folder began.
//! A thief can write what it likes into its own, but only genuine seals count.
//!
//! After a rollback, those of the lost history are genuine too. Rule: a folder never changes its history
//! while the site is up. So from when a replica is established, the warden *follows* the seals that it
//! shows, and takes one of another history in its folder for a thief's.

use super::Warden;
use crate::{
    Folder,
    machine::{self, Event, Stage},
};
use anyhow::{Context, Result, anyhow};
use nix::libc;
use septet_ledger::{
    Cluster, SealedPauses,
    handover::{SEAL_FILES, StoredSeal},
};
use septet_zone::Claim;
use std::{collections::BTreeSet, fs, io::Read, os::unix::fs::OpenOptionsExt, path::Path};
use tracing::warn;

const MAX_SEAL_BYTES: u64 = 32 << 10;

/// The genuine seal in `file`. Fails only for a fault of the disk, which no replica can feign.
fn read(file: &Path, cluster: &Cluster) -> Result<Option<SealedPauses>> {
    match read_bytes(file) {
        Err(error) if is_fault(&error) => {
            Err(error).with_context(|| format!("cannot read {}", file.display()))
        }
        bytes => Ok(verify(&bytes.unwrap_or_default(), cluster)),
    }
}

/// The start of a seal file, in whose place a replica may have put anything.
pub(super) fn read_bytes(file: &Path) -> std::io::Result<Vec<u8>> {
    let (mut options, mut bytes) = (fs::File::options(), Vec::new());
    let opened = options.read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(file);
    opened?.take(MAX_SEAL_BYTES).read_to_end(&mut bytes).map(|_| bytes)
}

/// The others are what a replica gets by leaving no file, or something else under its name.
fn is_fault(error: &std::io::Error) -> bool {
    use libc::{EACCES, EAGAIN, EISDIR, ELOOP, ENOENT, ENOTDIR, ENXIO};
    !matches!(
        error.raw_os_error(),
        Some(ENOENT | ENOTDIR | EISDIR | ELOOP | ENXIO | EACCES | EAGAIN)
    )
}

pub(super) fn verify(seal: &[u8], cluster: &Cluster) -> Option<SealedPauses> {
    StoredSeal::decode(seal)?.verify(cluster)
}

/// Whether incarnation `number` has an image, and claims no seal of a whole zone.
pub(super) fn is_before_whole_seal(folder: &Folder, number: u64) -> bool {
    let seal = |name| StoredSeal::decode(&read_bytes(&folder.data_of(number).join(name)).ok()?);
    folder.data_of(number).join("images").is_dir()
        && !SEAL_FILES.into_iter().filter_map(seal).any(|it| it.claims_whole_zone())
}

/// The seals in data folder `number`, and the faults in reading them. If its files have none, the
/// warden's own copy stands in, which may be a second older.
fn seals_in(
    folder: &Folder,
    number: u64,
    cluster: &Cluster,
) -> impl Iterator<Item = Result<SealedPauses>> {
    let files = SEAL_FILES.map(|it| folder.data_of(number).join(it));
    let mut seals = Vec::from_iter(files.iter().filter_map(|file| read(file, cluster).transpose()));
    if seals.is_empty() {
        seals.extend(folder.noted_seal(number).and_then(|it| verify(&it, cluster)).map(Ok));
    }
    seals.into_iter()
}

/// The data folders that an operator has given up with `--erase-fork`.
///
/// Rule: no process runs on such a folder while the order stands. So nothing is saved there after the
/// order, and it covers whatever the folder holds, of any date.
pub(super) type GivenUp = BTreeSet<u64>;

impl Warden {
    /// The folders that would be deleted for incarnation `number`, and are not given up.
    fn kept_before(&self, number: u64) -> Result<Vec<u64>> {
        let is_kept = |it: &u64| !self.cleaner.is_removing(*it) && !self.given_up.contains(it);
        Ok(self.folder.data_numbers()?.range(..number).copied().filter(is_kept).collect())
    }

    /// The seals in those.
    fn seals_before(&self, number: u64) -> Result<Vec<SealedPauses>> {
        let kept_in = |number| {
            let seals = seals_in(&self.folder, number, self.releases.cluster());
            let followed = self.followed.as_ref().filter(move |it| it.0 == number);
            let is_planted = move |seal: &_| followed.is_some_and(|it| !it.1.agrees_with(seal));
            seals.filter(move |seal| !seal.as_ref().is_ok_and(is_planted))
        };
        self.kept_before(number)?.into_iter().flat_map(kept_in).collect()
    }

    /// The height of the site's history, unless a seal cannot be read.
    pub(super) fn height_before(&self, number: u64) -> Option<u64> {
        Some(self.seals_before(number).ok()?.iter().map(SealedPauses::height).max().unwrap_or(0))
    }

    /// Whether incarnation `number` has shown that it has the site's history, up to `height` at most.
    fn has_history(&mut self, number: u64, height: u64) -> bool {
        let kept = match self.seals_before(number) {
            Ok(kept) => kept,
            Err(error) => {
                warn!("{error:#}");
                // Rule: the replica that an operator wants replaced does not hold that recovery up.
                let is_candidate = number != self.machine.active();
                let held_up = self.calls.extract_if(.., |it| is_candidate || it.0 < number);
                for (_, call) in held_up {
                    call.reply(Err(anyhow!(
                        "{error:#}. The site may have the only copy of saved updates, so the recovery \
                         waits. To erase its disk all the same, add --erase-fork to a cold recovery"
                    )));
                }
                return false;
            }
        };
        // It speaks for its folder also if the seals there are destroyed.
        let followed = self.followed.as_ref().filter(|(of, _)| {
            *of < number && self.folder.data_of(*of).exists() && !self.given_up.contains(of)
        });
        let Some(shown) = self.shown_by(number) else {
            return kept.is_empty() && followed.is_none();
        };
        let witnessed = self.witnessed_before(number);
        let lacks = |last| kept.iter().any(|it| shown.rules_out(&it.seal.claim, last));
        let agrees = kept.iter().chain(followed.map(|it| &it.1)).all(|it| it.agrees_with(&shown))
            && !witnessed.iter().any(lacks);
        if !agrees {
            if self.forget_cold_order() {
                self.fail_calls(
                    "the site holds another history than its peers, and may have the only copy of saved \
                     updates: see docs/runbooks/rollback.md. To erase that history, add --erase-fork",
                );
            }
            // A warm candidate has read the thief's files, and may have been broken into that way.
            let is_warm = self.machine.stage() == Some(Stage::CatchingUp(number))
                && self.children.get(&number).is_some_and(|it| !it.is_cold);
            match is_warm && self.holds_fork.is_none() {
                true => self.on_proof_of_fork(number),
                false => self.on_fork(),
            }
        }
        agrees
            && kept.iter().all(|seal| shown.height() >= seal.height().min(height))
            && (kept.is_empty() || witnessed.iter().all(|last| shown.height() >= last.height))
    }

    /// The last versions that the witness has heard of from those folders whose own seals are destroyed.
    /// Only a watermark's seal counts, since its pauses are the replica's word.
    fn witnessed_before(&self, number: u64) -> Vec<Claim> {
        let cluster = self.releases.cluster();
        let is_unsealed = |it: &u64| {
            let files = SEAL_FILES.map(|name| self.folder.data_of(*it).join(name));
            self.followed.as_ref().is_none_or(|followed| followed.0 != *it)
                && files.iter().all(|file| matches!(read(file, cluster), Ok(None)))
        };
        let numbers = self.kept_before(number).into_iter().flatten().filter(is_unsealed);
        let watermarks =
            numbers.filter_map(|it| self.witness.with(|all| all.watermark(it).cloned()));
        watermarks
            .filter_map(|it| it.proven_height(cluster).map(|_| it.stored.seal.claim))
            .collect()
    }

    fn shown_by(&self, number: u64) -> Option<SealedPauses> {
        verify(&self.children.get(&number)?.shown_seal, self.releases.cluster())
    }

    /// Takes the seal that incarnation `number` has shown, if that goes on from the one that is followed.
    pub(super) fn follow_history(&mut self, number: u64) {
        let Some((_, last)) = self.followed.as_ref().filter(|it| it.0 == number) else { return };
        let goes_on = |it: &SealedPauses| it.height() > last.height() && it.agrees_with(last);
        if let Some(shown) = self.shown_by(number).filter(goes_on) {
            self.followed = Some((number, shown));
            self.copy_seal_of(number);
        }
    }

    /// A thread of its own does that, since the disk may hang.
    fn copy_seal_of(&mut self, number: u64) {
        let Some(child) = self.children.get(&number) else { return };
        if self.seal_copier.as_ref().is_none_or(|it| it.is_finished()) {
            let (folder, seal) = (self.folder.clone(), child.shown_seal.clone());
            let copy = move || folder.note_seal(number, &seal);
            self.seal_copier = std::thread::Builder::new().spawn(copy).ok();
        }
    }

    /// Incarnation `number` has shown two seals that disagree, which anyone can after a rollback.
    ///
    /// Rule: a warden that follows its site's history leaves it to a cold candidate to show whether the
    /// peers have another. Any other warden must believe the proof, since the folder's seals may be lost.
    /// So must this one when it follows no more, and the next.
    pub(super) fn on_proof_of_fork(&mut self, number: u64) {
        if self.followed.is_none() {
            return self.on_fork();
        }
        self.folder.fork_shown().set(true);
        if number != self.machine.active() {
            warn!("incarnation {number} has found a fork, so a cold candidate looks at the peers");
            self.step(Event::Recover { cold: true });
        }
    }

    /// Whether no candidate may be cold.
    pub(super) fn may_hold_fork(&self) -> bool {
        self.holds_fork.unwrap_or_else(|| {
            // The first may have been unreadable when this warden started.
            self.folder.forked().read().may_be_present()
                || self.followed.is_none() && self.folder.fork_shown().read().may_be_present()
        })
    }

    /// Acts on the reports of incarnation `number` that had to wait. False if one still has to.
    pub(super) fn go_on_if_history_is_kept(&mut self, number: u64) -> bool {
        let Some(child) = self.children.get(&number) else { return true };
        let to_reach = child.height_to_reach.or_else(|| self.height_before(number));
        let Some(child) = self.children.get_mut(&number) else { return true };
        child.height_to_reach = to_reach;
        let is_established = child.claims_to_be_established;
        // A predecessor that still runs could keep its height out of a candidate's reach.
        let height = to_reach.filter(|_| !is_established).unwrap_or(u64::MAX);
        if (is_established || child.held_keys.is_some()) && !self.has_history(number, height) {
            return false;
        }
        let Some(child) = self.children.get_mut(&number) else { return true };
        child.claims_to_be_established = false;
        if let Some(keys) = child.held_keys.take() {
            self.on_ready(number, keys);
        }
        if is_established && number == self.machine.active() {
            if self.followed.as_ref().is_none_or(|it| it.0 != number) {
                self.followed = self.shown_by(number).map(|seal| (number, seal));
            }
            self.on_established();
            self.step(Event::Report(number, machine::Report::Established));
        }
        true
    }

    /// Rule: an operator's order ends with its recovery, and says nothing of a later fork. True if there was one.
    pub(super) fn forget_cold_order(&mut self) -> bool {
        self.given_up = GivenUp::default();
        self.holds_fork.take_if(|holds| !*holds).is_some()
    }

    /// The site may hold the only copy of a history.
    fn on_fork(&mut self) {
        if self.holds_fork.is_none() {
            self.set_holds_fork(Some(true));
            self.end_cold_candidate();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thief_cannot_make_up_a_height_that_no_candidate_reaches() {
        let mut log = septet_ledger::testing::Log::serving(1, 0);
        while log.idle(500).is_none() {}
        let version = &log.versions.last().unwrap().0;
        let mut shown = borsh::to_vec(&StoredSeal::of(version).unwrap()).unwrap();
        assert_eq!(verify(&shown, &log.cluster).unwrap().height(), version.height());
        let claim = borsh::to_vec(&version.seal().claim).unwrap();
        let at = shown.windows(claim.len()).position(|it| it == claim).unwrap();
        let mut forged = version.seal().claim;
        forged.height += 1 << 40;
        shown[at..][..claim.len()].copy_from_slice(&borsh::to_vec(&forged).unwrap());
        assert_eq!(StoredSeal::decode(&shown).unwrap().proof.claimed_height(), forged.height);
        assert_eq!(verify(&shown, &log.cluster), None);
    }

    #[test]
    fn nothing_else_that_a_thief_leaves_in_place_of_a_seal_holds_its_warden_up() {
        let (dir, log) = (tempfile::tempdir().unwrap(), septet_ledger::testing::Log::serving(1, 0));
        let folder = Folder::new(dir.path());
        let traps: [fn(&Path); 6] = [
            |_| {},
            |path| fs::create_dir(path).unwrap(),
            |path| std::os::unix::fs::symlink("/proc/self/mem", path).unwrap(),
            |path| nix::unistd::mkfifo(path, nix::sys::stat::Mode::S_IRWXU).unwrap(),
            |path| fs::File::create(path).unwrap().set_len(1 << 40).unwrap(),
            |path| fs::write(path, [0xff; 4096]).unwrap(),
        ];
        for (number, trap) in (0..).zip(traps) {
            fs::create_dir_all(folder.data_of(number)).unwrap();
            SEAL_FILES.iter().for_each(|name| trap(&folder.data_of(number).join(name)));
        }
        assert_eq!((0..6).flat_map(|it| seals_in(&folder, it, &log.cluster)).count(), 0);
    }

    #[test]
    fn an_error_in_reading_does_not_pass_for_the_lack_of_a_seal() {
        let log = septet_ledger::testing::Log::serving(1, 0);
        // Its first page gives EIO.
        assert!(read(Path::new("/proc/self/mem"), &log.cluster).is_err());
    }
}
