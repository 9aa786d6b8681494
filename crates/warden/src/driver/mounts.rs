//! Follows the site's folder, `data/` and `secrets/` while volumes fail, go and come.
//!
//! Rule: a machine is good only for the three folders from which it was made. When another is in the
//! place of one, the warden keeps trying to start over, as a restart would. Until it can, the folders
//! are *away*: it begins, tickets and deletes nothing, and a process that has the zone answers on.
//!
//! It compares what is there now with what was, and so need not see every step in between.

use super::{Warden, inventory::Inventory, tickets::TicketWatch};
use crate::{
    Folder,
    files::Lock,
    machine::{Action, Event, Folders, Machine},
    volumes,
};
use anyhow::{Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use septet_ledger::{Problem, ProblemKind};
use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tracing::warn;

/// The warden looks this often, and before it acts on any message.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// `STATX_MNT_ID_UNIQUE`. Before Linux 6.8 the kernel gives an id that it may use again.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

/// A folder, as seen through one mount.
#[derive(Clone, Copy, PartialEq)]
struct Place {
    mount: u64,
    device: (u32, u32),
    inode: u64,
    /// File systems use inode numbers again.
    created: (i64, u32),
}

impl Place {
    fn at(path: &Path) -> Option<Self> {
        let wanted = StatxFlags::INO | StatxFlags::BTIME | StatxFlags::MNT_ID | UNIQUE_MOUNT_ID;
        let it = statx(CWD, path, AtFlags::empty(), wanted).ok()?;
        let (device, created) =
            ((it.stx_dev_major, it.stx_dev_minor), (it.stx_btime.tv_sec, it.stx_btime.tv_nsec));
        Some(Self { mount: it.stx_mnt_id, device, inode: it.stx_ino, created })
    }

    fn all(folder: &Folder) -> [Option<Self>; 3] {
        [folder.path(), &folder.data_dir(), &folder.secrets_dir()].map(Self::at)
    }
}

/// What the warden last saw of its folders.
pub(super) struct Mounts {
    places: [Option<Place>; 3],
    /// Why they cannot be used, while they are away.
    obstacle: Option<String>,
    /// The site's folder has been a mount point. No file can say so, since it would go with the volume.
    was_volume: bool,
    /// The warden's lock, and the site's folder in which it was taken.
    lock: Option<(Lock, Option<Place>)>,
    /// Tells the thread of the control socket to make that anew.
    pub socket_is_stale: Arc<AtomicBool>,
    /// What the machine has decided about its folders while they were away.
    postponed: Vec<Action>,
    /// A process was started while they were away, and so only answers queries.
    pub has_stand_in: bool,
}

impl Mounts {
    /// Takes the warden's lock.
    pub fn new(folder: &Folder) -> Result<Self> {
        let places = Place::all(folder);
        Ok(Self {
            places,
            obstacle: None,
            was_volume: false,
            lock: Some((folder.lock()?, places[0])),
            socket_is_stale: Arc::default(),
            postponed: Vec::new(),
            has_stand_in: false,
        })
    }

    pub fn obstacle(&self) -> Option<&str> {
        self.obstacle.as_deref()
    }

    pub fn problem(&self) -> Option<Problem> {
        Some(Problem { kind: ProblemKind::DamagedFile, text: self.obstacle.clone()? })
    }

    /// Whether the folders are those of the last look.
    pub fn are_in_place(&self, folder: &Folder) -> bool {
        Place::all(folder) == self.places
    }

    /// The warden itself has made the folders that were missing.
    pub fn note_made(&mut self, folder: &Folder) {
        for (place, now) in self.places.iter_mut().zip(Place::all(folder)) {
            *place = place.or(now);
        }
    }

    fn set_obstacle(&mut self, error: &anyhow::Error) {
        let text = format!("{error:#}");
        if self.obstacle.replace(text.clone()).as_ref() != Some(&text) {
            warn!("the site answers only in an outage for now, since {text}");
        }
    }
}

impl Warden {
    pub(super) fn follow_mounts(&mut self) {
        let now = Place::all(&self.folder);
        let has_changed = std::mem::replace(&mut self.mounts.places, now) != now;
        if !has_changed && self.mounts.obstacle.is_none() {
            return;
        }
        // Its open files would keep a failed file system from being mounted afresh.
        self.reserve.give_up();
        let has_zone = self.children.values().any(|child| child.is_loaded);
        let opened = self.open_folders().and_then(|_| {
            let is_of_use = !has_zone || !self.folder.is_unusable();
            ensure!(is_of_use, "a disk under {} takes no writes", self.folder.path().display());
            Ok(())
        });
        match opened {
            Ok(()) if self.must_run_on() && !self.mounts.has_stand_in => self.go_on(),
            Err(error) if has_zone || !has_changed => self.mounts.set_obstacle(&error),
            _ => {
                self.start_over("a folder has been moved or mounted again", !self.machine.is_down())
            }
        }
    }

    /// Returns the incarnations in the folders, if those are the site's own and can be listed.
    fn open_folders(&mut self) -> Result<Folders> {
        let (folder, mounts) = (&self.folder, &mut self.mounts);
        let is_volume = volumes::is_volume(&folder.path().join(".."), folder.path());
        ensure!(
            folder.holds_site() && (is_volume || !mounts.was_volume),
            "the site's files are not at {}: mount them, or restart the warden where they are",
            folder.path().display()
        );
        mounts.was_volume = is_volume;
        if mounts.lock.as_ref().is_none_or(|(_, place)| *place != mounts.places[0]) {
            // It may be the same folder, by way of another mount.
            mounts.lock = None;
            mounts.lock = Some((folder.lock()?, mounts.places[0]));
            mounts.socket_is_stale.store(true, Relaxed);
            self.log.reopen();
        }
        ensure!(!folder.has_withdrawn()?, "it has withdrawn from its cluster: restart the warden");
        volumes::check(folder)?;
        volumes::check_durable(
            folder,
            self.releases.newest().config.is_trial(&self.releases.cluster().genesis.sites),
        )?;
        folder.incarnations()
    }

    /// The new folders lack the active replica's files, so a restart would lose the version in its memory.
    fn go_on(&mut self) {
        self.mounts.obstacle = None;
        volumes::note(&self.folder);
        for action in std::mem::take(&mut self.mounts.postponed) {
            if !self.inventory.contradicts(action, false) {
                self.carry_out(action);
            }
        }
    }

    /// True if `action` is not to be carried out now, because the folders are away.
    pub(super) fn postpone(&mut self, action: Action) -> bool {
        match action {
            _ if self.mounts.obstacle.is_none() => return false,
            // The candidate may have been begun under a mount point.
            Action::Ticket(n) => self.children.get_mut(&n).into_iter().for_each(|it| it.kill()),
            Action::EraseSecrets(n) | Action::DeleteData(n) if !self.inventory.knows(n) => {}
            Action::EraseSecrets(_)
            | Action::DeleteData(_)
            | Action::MarkActive(_)
            | Action::Recovered(_) => self.mounts.postponed.push(action),
            _ => return false,
        }
        true
    }

    /// Ends all processes, and drops the machine for one that starts from the folders as they are now.
    pub(super) fn start_over(&mut self, cause: &str, is_to_run: bool) {
        let why = &format!("{cause} while the warden ran");
        warn!("{why}, so it starts again from the folders that are there now");
        self.children.clear();
        self.understudy = None;
        (self.vigil, self.followed) = (super::new_vigil(), None);
        self.folder.remove_pid_files();
        self.fail_calls(why);
        self.forget_cold_order();
        self.events.clear();
        self.events.extend(is_to_run.then_some(Event::Start));
        self.make_machine();
    }

    pub(super) fn make_machine(&mut self) {
        (self.mounts.places, self.inventory) =
            (Place::all(&self.folder), Inventory::take(&self.folder));
        let opened = self.open_folders();
        match &opened {
            Ok(_) => {
                self.mounts.obstacle = None;
                volumes::note(&self.folder);
                let _logged = crate::segments::kept::link(&self.folder);
                self.folder.strays().iter().for_each(|warning| warn!("{warning}"));
            }
            Err(error) => self.mounts.set_obstacle(error),
        }
        let none = |_| Folders::new([].into(), [].into(), self.folder.incarnation().ok());
        let incarnations = opened.unwrap_or_else(none);
        (self.mounts.postponed, self.mounts.has_stand_in) = (Vec::new(), false);
        let found = incarnations.with_secrets().map(|it| (it, self.folder.noted_ticket(it)));
        (self.tickets, self.unfit) = (TicketWatch::new(found), None);
        self.machine = Machine::new(self.policy, incarnations);
    }
}
