//! Finds out that a cluster was rolled back as a whole, by remembering its newest seal in a file.
//!
//! [`SealedPauses::agrees_with`] tells whether a site's seal is of the remembered history. One that
//! is not proves a fork, since only the cluster can seal. Even so it takes f + 1 sites to raise the
//! alarm, or a hostile site could replay a lost history for ever after operators have given it up.
//!
//! A restored cluster that has sealed nothing yet shows no fork, only old seals. So the file also
//! holds the highest version that n - f sites have shown as stored. At least f + 1 honest sites have stored
//! that one, so no lag, lie or loss of power can make n - f sites that are asked afterwards show
//! less as their newest.
//!
//! Rule: a history that is known to have forked stays so, even when its seals no longer prove that.
//!
//! Sites count together only if their seals have one roster. An attacker who moves has the old keys
//! of many sites, but not of one key period.

use crate::{Cluster, FileError, RECENT, floor::Floor, state_files, trust::age};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{SealedPauses, Site};
use septet_zone::{Claim, ZoneKey};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fmt, fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// The file starts with a hash of the rest. Its context also names the format.
const CHECKSUM_CONTEXT: &str = "septet remembered seal 2";

/// What a client remembers of one cluster, and what each site has shown it last.
pub struct RollbackDetector {
    threshold: usize,
    quorum: usize,
    state: RwLock<State>,
    /// The file, and what it is known to hold.
    file: Option<(PathBuf, Mutex<Memory>)>,
    /// The highest version that a guard has passed on. It belongs to the remembered history, and
    /// is given up with that, as is the next.
    pub(crate) floor: Floor,
    /// The highest up to `floor` that f + 1 sites had exposed. Only liars may have those above it.
    pub(crate) exposed_floor: Floor,
    /// The highest above that from which a marked answer about a name has come.
    pub(crate) marked_floor: Floor,
    /// Why the disk could not read the file at the start.
    fault: Option<FileError>,
}

#[derive(Default)]
struct State {
    new_rosters: u64,
    memory: Memory,
    shown: BTreeMap<Site, SealedPauses>,
    /// The sites that may not have stored what they have shown.
    unstored: BTreeSet<Site>,
    /// The newest seals of the sites that lack the version at `stored_height`.
    behind: BTreeMap<Site, SealedPauses>,
    rollback: Option<Rollback>,
    /// The newest seal of the history that this run has given up.
    given_up: Option<SealedPauses>,
}

/// The content of the file.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Memory {
    newest: Option<SealedPauses>,
    /// The highest version of that history that a quorum of sites has shown.
    stored_height: u64,
    /// The seal that the sites showed at a rollback. Accepting it makes it the newest.
    rival: Option<SealedPauses>,
}

/// The finding that f + 1 sites serve another history, or that n - f have gone back in this one.
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct Rollback {
    /// The height of the remembered version. [`RollbackDetector::accept`] asks for it.
    pub lost_height: u64,
    /// Its serial.
    pub lost_serial: u32,
    /// Its Unix time.
    pub lost_time_s: u32,
    /// The sites that have shown that.
    pub sites: Vec<Site>,
}

impl fmt::Display for Rollback {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { lost_height, lost_serial, lost_time_s, sites } = self;
        let date = UNIX_EPOCH + Duration::from_secs((*lost_time_s).into());
        write!(
            f,
            "The cluster was rolled back: the history at sites {sites:?} lacks the version that was \
             seen here before (height {lost_height}, serial {lost_serial}, sealed at {}), so saved \
             updates may be missing. Keep every disk, confirm no date, and read \
             docs/runbooks/rollback.md. To give up the lost history, run this command once with \
             --accept-rollback {lost_height}.",
            humantime::format_rfc3339_seconds(date)
        )
    }
}

impl RollbackDetector {
    /// One that remembers nothing once it is dropped.
    pub fn in_memory(cluster: &Cluster) -> Self {
        let threshold = cluster.threshold();
        let quorum = cluster.replicas.len() + 1 - threshold;
        let (state, floor, exposed_floor, marked_floor) = Default::default();
        Self {
            threshold,
            quorum,
            state,
            file: None,
            floor,
            exposed_floor,
            marked_floor,
            fault: None,
        }
    }

    /// Reads this cluster's file in `folder`. If that fails, the error is returned beside a
    /// detector that starts afresh, and a damaged file is kept under another name.
    pub fn open(folder: &Path, cluster: &Cluster, key: &ZoneKey) -> (Self, Option<FileError>) {
        // The key outlives a re-founding and every change of address.
        let path = folder.join(format!("{}.seal", hex::encode(key.0)));
        let read = Memory::read(&path);
        let fault = read.as_ref().err().and_then(|error| state_files::fault(&path, error));
        let error = read.as_ref().err().map(|error| FileError::new(&path, error));
        let memory = read.unwrap_or_default();
        let state = RwLock::new(State { memory: memory.clone(), ..State::default() });
        let [floor, exposed_floor, marked_floor] = ["floor", "exposed", "marked"]
            .map(|extension| Floor::open(path.with_extension(extension)));
        let file = Some((path, memory.into()));
        (
            Self {
                state,
                file,
                floor,
                exposed_floor,
                marked_floor,
                fault,
                ..Self::in_memory(cluster)
            },
            error,
        )
    }

    /// Why it may have forgotten what its files still hold.
    pub(crate) fn fault(&self) -> Option<&FileError> {
        [&self.fault, &self.floor.fault, &self.exposed_floor.fault, &self.marked_floor.fault]
            .into_iter()
            .flatten()
            .next()
    }

    /// Takes the newest seal of `site`, which has been verified.
    pub fn observe(&self, site: Site, sealed: SealedPauses) {
        self.observe_reply(site, &sealed, Some(self.stored_height()), true);
    }

    /// Takes a verified seal that `site` has shown. If that is its newest, `asked_at_height` is what
    /// [`Self::stored_height`] was before it was asked: a reply may have been overtaken since.
    pub fn observe_reply(
        &self,
        site: Site,
        sealed: &SealedPauses,
        asked_at_height: Option<u64>,
        is_stored: bool,
    ) {
        let is_behind = |Memory { stored_height, .. }: &Memory| {
            asked_at_height == Some(*stored_height)
                && sealed.height() < *stored_height
                && age(&sealed.seal, SystemTime::now()) > RECENT
        };
        let state = self.read();
        let is_news = state.shown.get(&site).is_none_or(|last| last.seal != sealed.seal)
            || state.unstored.contains(&site) == is_stored
            || (is_behind(&state.memory) && !state.behind.contains_key(&site));
        drop(state);
        if is_news {
            let state = &mut *self.write();
            if is_behind(&state.memory) {
                state.behind.insert(site, sealed.clone());
            } else if sealed.height() >= state.memory.stored_height {
                state.behind.remove(&site);
            }
            state.shown.insert(site, sealed.clone());
            match is_stored {
                true => state.unstored.remove(&site),
                false => state.unstored.insert(site),
            };
            let roster = |it: &State| it.memory.newest.as_ref().map(|it| it.seal.claim.roster);
            let before = roster(state);
            state.reconsider(self.threshold, self.quorum);
            state.new_rosters += u64::from(self.file.is_some() && roster(state) != before);
        }
    }

    /// Counts the rosters that it has learnt of, and must [save](Self::save).
    pub(crate) fn new_rosters(&self) -> u64 {
        self.read().new_rosters
    }

    /// Whether `sealed` is of the remembered history. None until f + 1 sites have shown one.
    pub(crate) fn is_remembered(&self, sealed: &SealedPauses) -> Option<bool> {
        let memory = &self.read().memory;
        memory.newest.is_some().then(|| memory.has(sealed))
    }

    /// Whether a later seal has named another roster, in this run or an earlier one.
    pub(crate) fn knows_later_roster(&self, claim: &Claim) -> bool {
        let newest = self.read().memory.newest.as_ref().map(|it| it.seal.claim);
        newest.is_some_and(|it| it.height > claim.height && it.roster != claim.roster)
    }

    /// The highest version that a quorum of sites has shown, in this run or an earlier one.
    pub fn stored_height(&self) -> u64 {
        self.read().memory.stored_height
    }

    /// A name for other files of this cluster's, once its extension is changed.
    pub(crate) fn path(&self) -> Option<&Path> {
        self.file.as_ref().map(|(path, _)| path.as_path())
    }

    /// Present for as long as the sites show it.
    pub fn rollback(&self) -> Option<Rollback> {
        self.read().rollback.clone()
    }

    /// Gives up the remembered history for the one that the sites have shown. False, and nothing
    /// changes, unless a rollback was found and `lost_height` is the one that it named.
    pub fn accept(&self, lost_height: u64) -> bool {
        let state = &mut *self.write();
        let Memory { newest, stored_height, rival } = &mut state.memory;
        let is_named = newest.as_ref().is_some_and(|newest| newest.height() == lost_height);
        let Some(rival) = rival.take_if(|_| is_named) else { return false };
        (state.given_up, *stored_height) = (newest.replace(rival), 0);
        state.behind.clear();
        self.floor.forget();
        self.exposed_floor.forget();
        self.marked_floor.forget();
        state.reconsider(self.threshold, self.quorum);
        true
    }

    /// Writes the file and flushes it, if there is anything new to remember.
    pub fn save(&self) -> Result<(), FileError> {
        let Some((path, saved)) = &self.file else { return Ok(()) };
        let mut saved = saved.lock().unwrap_or_else(PoisonError::into_inner);
        let state = self.read();
        let (memory, given_up) = (state.memory.clone(), state.given_up.clone());
        drop(state);
        if memory != *saved {
            memory.add_to(path, given_up.as_ref()).map_err(|error| FileError::new(path, error))?;
            *saved = memory;
        }
        self.floor.flush().and(self.exposed_floor.flush()).and(self.marked_floor.flush())
    }

    fn read(&self) -> RwLockReadGuard<'_, State> {
        self.state.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write(&self) -> RwLockWriteGuard<'_, State> {
        self.state.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn reconsider(&mut self, threshold: usize, quorum: usize) {
        let Self { memory, shown, unstored, behind, rollback, .. } = self;
        if memory.newest.is_none() {
            memory.newest = highest_confirmed(&shown.iter().collect(), threshold);
        }
        let Some(newest) = memory.newest.clone() else { return };
        let (same, other): (BTreeMap<_, _>, BTreeMap<_, _>) =
            shown.iter().partition(|(_, sealed)| memory.has(sealed));
        let lacking = [(other, threshold), (behind.iter().collect(), quorum)];
        let finding = lacking.into_iter().find_map(|(sites, needed)| {
            let has_enough = |it: &&SealedPauses| with_roster_of(it, &sites).count() >= needed;
            sites.values().copied().find(has_enough)?;
            Some((highest_confirmed(&sites, threshold)?, sites))
        });
        *rollback = None;
        if let Some((rival, sites)) = finding {
            let claim @ Claim { height: lost_height, serial: lost_serial, .. } = newest.seal.claim;
            let sites = sites.into_keys().copied().collect();
            *rollback =
                Some(Rollback { lost_height, lost_serial, lost_time_s: claim.time_s(), sites });
            // One seal from after the fork stands for the whole of the other history.
            let stands = |it: &SealedPauses| it.agrees_with(&rival) && !it.agrees_with(&newest);
            if !memory.rival.as_ref().is_some_and(stands) {
                memory.rival = Some(rival);
            }
            return;
        }
        let mut ranked: Vec<_> = same.into_iter().collect();
        ranked.sort_by_key(|(_, sealed)| Reverse(sealed.height()));
        if let Some(&(_, next)) = ranked.first().filter(|it| it.1.height() > newest.height()) {
            (memory.newest, memory.rival) = (Some(next.clone()), None);
        }
        ranked.retain(|(site, _)| !unstored.contains(site));
        if let Some((_, stored)) = ranked.get(quorum - 1)
            && stored.height() > memory.stored_height
        {
            memory.stored_height = stored.height();
            behind.clear();
        }
    }
}

/// The highest seal with which those of `threshold` sites agree, its own included.
fn highest_confirmed(
    shown: &BTreeMap<&Site, &SealedPauses>,
    threshold: usize,
) -> Option<SealedPauses> {
    let is_confirmed = |sealed: &&SealedPauses| {
        with_roster_of(sealed, shown).filter(|other| other.agrees_with(sealed)).count() >= threshold
    };
    shown.values().copied().filter(is_confirmed).max_by_key(|sealed| sealed.height()).cloned()
}

fn with_roster_of<'a>(
    sealed: &SealedPauses,
    shown: &BTreeMap<&Site, &'a SealedPauses>,
) -> impl Iterator<Item = &'a SealedPauses> {
    shown.values().copied().filter(|other| other.seal.claim.roster == sealed.seal.claim.roster)
}

impl Memory {
    /// Whether `sealed` may be of the remembered history, and not of one that has forked from it.
    fn has(&self, sealed: &SealedPauses) -> bool {
        let Some(newest) = &self.newest else { return false };
        let has_forked = |it: &&SealedPauses| !it.agrees_with(newest);
        newest.agrees_with(sealed)
            && !self.rival.as_ref().filter(has_forked).is_some_and(|it| it.agrees_with(sealed))
    }

    /// Rule: programs share the file, so a seal in it gives way only to one that goes on from it, unless
    /// its history has been `given_up`.
    fn add_to(&self, path: &Path, given_up: Option<&SealedPauses>) -> io::Result<()> {
        let folder = path.parent().unwrap_or(path);
        fs::create_dir_all(folder)?;
        let lock = path.with_extension("lock");
        let lock = state_files::open_to_lock(&lock, fs::File::options().read(true))?;
        let _unsupported = lock.lock();
        let found = Self::read(path)?;
        let is_part_of = |it: &SealedPauses, history: &SealedPauses| {
            it.height() <= history.height() && it.agrees_with(history)
        };
        let is_kept = |it: &&SealedPauses| given_up.is_none_or(|lost| !is_part_of(it, lost));
        let (stored_height, rival) = (self.stored_height.max(found.stored_height), &self.rival);
        let merged = match (found.newest.as_ref().filter(is_kept), &self.newest) {
            (None, _) => self.clone(),
            (Some(theirs), Some(ours)) if is_part_of(theirs, ours) => {
                Self { stored_height, ..self.clone() }
            }
            (Some(theirs), Some(ours)) if is_part_of(ours, theirs) => {
                Self { stored_height, rival: found.rival.or(rival.clone()), ..found }
            }
            _ => return Ok(()),
        };
        merged.write(path)?;
        fs::File::open(folder)?.sync_all()
    }

    fn read(path: &Path) -> io::Result<Self> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            bytes => bytes?,
        };
        let sound = bytes
            .split_first_chunk()
            .filter(|(sum, body)| **sum == blake3::derive_key(CHECKSUM_CONTEXT, body));
        if let Some(memory) = sound.and_then(|(_, body)| borsh::from_slice(body).ok()) {
            return Ok(memory);
        }
        fs::rename(path, path.with_extension("damaged"))?;
        let problem = "its checksum or its format is wrong, so it was renamed to *.damaged";
        Err(io::Error::new(io::ErrorKind::InvalidData, problem))
    }

    /// Several users may share the file, so each writes under a temporary name of its own.
    fn write(&self, path: &Path) -> io::Result<()> {
        let (folder, body) = (path.parent().unwrap_or(path), borsh::to_vec(self)?);
        let readable = std::os::unix::fs::PermissionsExt::from_mode(0o644);
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        // Whatever the umask, since nobody replaces a file that it cannot read.
        let _unsupported = file.as_file().set_permissions(readable);
        file.write_all(&[&blake3::derive_key(CHECKSUM_CONTEXT, &body)[..], &body].concat())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    }
}
