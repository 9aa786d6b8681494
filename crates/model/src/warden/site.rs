//! The state of one site: its warden, its disk and its processes.

use super::{
    Promise, Scenario,
    log::{Identity, Log, Peers, Roster},
};
use septet_warden::machine::{Action, Folders, Machine};
use std::{collections::BTreeMap, time::Duration};

/// The incarnation that is in force when the model begins. Backups hold it and those before it.
pub const FIRST: u64 = 3;

/// The content of a folder under `secrets/`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Secrets {
    Keys {
        identity: Identity,
        has_ticket: bool,
    },
    /// Half made, half erased or damaged.
    Useless,
}

/// The content of a folder under `data/`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Data {
    /// The incarnation that its newest version names.
    pub version: Option<Identity>,
    /// Updates are not modelled one by one. Instead, whenever an incarnation with a ticket runs, it
    /// is taken to store a version that no other has. That holds until it has ended, and another
    /// has stored a block that was proposed after that.
    pub may_be_newest: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub secrets: BTreeMap<u64, Secrets>,
    pub data: BTreeMap<u64, Data>,
    pub mark: Option<u64>,
    /// Its flushes fail, so no process loads, stores or votes.
    pub fails: bool,
}

impl Disk {
    pub fn folders(&self) -> Folders {
        let (secrets, data) = (self.secrets.keys().copied(), self.data.keys().copied());
        Folders::new(secrets.collect(), data.collect(), self.mark)
    }

    pub fn identity(&self, number: u64) -> Option<Identity> {
        match self.secrets.get(&number)? {
            Secrets::Keys { identity, .. } => Some(*identity),
            Secrets::Useless => None,
        }
    }

    pub fn has_ticket(&self, number: u64) -> bool {
        matches!(self.secrets.get(&number), Some(Secrets::Keys { has_ticket: true, .. }))
    }

    pub fn version(&self, number: u64) -> Option<Identity> {
        self.data.get(&number)?.version
    }

    pub fn versions(&self) -> impl Iterator<Item = Identity> {
        self.data.values().filter_map(|data| data.version)
    }

    /// Unpacks the folders of `number`, as they were when it was in force.
    pub fn restore(&mut self, number: u64) {
        let identity = Identity { number, serial: 0 };
        self.secrets.insert(number, Secrets::Keys { identity, has_ticket: true });
        self.data.insert(number, Data { version: Some(identity), may_be_newest: true });
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Conduct {
    #[default]
    Correct,
    /// It does nothing for any length of time, as when it is paused or has much to load.
    Frozen,
    /// It does not vote, and reports what it likes.
    Hostile,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Process {
    pub conduct: Conduct,
    pub is_cold: bool,
    pub is_loaded: bool,
    /// It was an understudy, so queries wait for it until it has loaded.
    pub is_preloaded: bool,
    /// How many of the reports about its stored roster the warden has heard.
    pub reports_heard: u8,
    pub has_asked: bool,
    pub has_found_no_source: bool,
    pub has_sockets: bool,
    pub is_alone: bool,
    pub is_established: bool,
    /// It was told to end. It may still vote and store, but it is no longer heard.
    pub is_ending: bool,
}

/// What has happened since the site was last settled, as far as it suspends a promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    /// Something other than an outage or an ordinary recovery has happened to the site.
    pub had_fault: bool,
    /// A backup has replaced the disk or its mark.
    pub had_restore: bool,
    /// A backup has replaced the mark alone, and one the folders alone, at all sites.
    pub had_old_mark: bool,
    pub had_old_folders: bool,
    /// The incarnation in force may stay down until the recovery is overdue: see `healing`.
    pub may_be_slow: bool,
    pub had_liar: bool,
    /// A process had not loaded when its recovery was overdue, so the warden allows it more time.
    pub had_slow_load: bool,
}

/// A process that was broken into is still running, or its files will break into the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Exposure {
    pub age: Duration,
    /// Turns cost no budget meanwhile, and come by the clock.
    pub turn_in: Duration,
    /// The files of this incarnation break into each of its processes, until they are erased.
    pub infected: Option<u64>,
    /// No scout can work while one of those processes runs.
    pub blinds_scouts: bool,
}

/// One site and the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Site {
    pub machine: Machine,
    /// Actions that the driver has still to carry out. The first has an effect that outlasts a crash.
    pub todo: Vec<Action>,
    pub disk: Disk,
    pub processes: BTreeMap<u64, Process>,
    pub log: Log,
    /// An operator has stopped the site.
    pub is_stopped: bool,
    pub has_scout: bool,
    /// The incarnation whose next process waits for its cue.
    pub understudy: Option<u64>,
    pub history: History,
    pub exposure: Option<Exposure>,
    pub broken: Option<Promise>,
}

impl Site {
    /// The warden has not been told to start yet.
    pub fn new(scenario: &Scenario, peers: Peers) -> Self {
        let mut disk = Disk { mark: Some(FIRST), ..Disk::default() };
        disk.restore(FIRST);
        Self {
            machine: Machine::new(scenario.policy, disk.folders()),
            todo: Vec::new(),
            disk,
            processes: BTreeMap::new(),
            log: Log::new(peers, Identity { number: FIRST, serial: 0 }),
            is_stopped: true,
            has_scout: false,
            understudy: None,
            history: History { had_fault: true, ..History::default() },
            exposure: None,
            broken: None,
        }
    }

    pub fn check(&mut self, promise: Promise, is_kept: bool) {
        self.broken = self.broken.or((!is_kept).then_some(promise));
    }

    pub fn has_keys_of(&self, identity: Identity) -> bool {
        self.disk.identity(identity.number) == Some(identity)
    }

    /// Whether a correct process of `identity` has loaded a version.
    pub fn follows(&self, identity: Identity) -> bool {
        let works = |it: &Process| it.is_loaded && it.conduct == Conduct::Correct;
        !self.disk.fails
            && self.has_keys_of(identity)
            && self.processes.get(&identity.number).is_some_and(works)
    }

    pub fn votes(&self, identity: Identity) -> bool {
        self.follows(identity) && self.disk.version(identity.number) == Some(identity)
    }

    pub fn answers(&self) -> bool {
        let has_zone = |it: &Process| it.is_loaded || it.is_preloaded;
        self.processes.values().any(|it| it.has_sockets && has_zone(it) && !it.is_ending)
            || self.understudy.is_some()
    }

    /// Whether the site could be one of a quorum, if its warden ran the right incarnation.
    pub fn is_sound(&self) -> bool {
        self.has_keys_of(self.log.sealed)
            && self.has_keys_of(self.log.finalized.in_force)
            && self.exposure.is_none()
    }

    /// The incarnation in force votes and answers, and no recovery is pending. Nothing else is left
    /// but, after a crash, data of a discarded candidate, which goes with the next recovery.
    pub fn is_settled(&self) -> bool {
        let in_force = self.log.finalized.in_force;
        let is_done = |it: &Process| it.is_established && it.has_sockets && !it.is_ending;
        self.machine.stage().is_none()
            && self.todo.is_empty()
            && self.votes(in_force)
            && self.processes.values().all(is_done)
            && (self.processes.len(), self.disk.secrets.len()) == (1, 1)
            && self.disk.data.keys().all(|number| *number >= in_force.number)
            && self.log.sealed == in_force
            && self.log.finalized == Roster::naming(in_force)
            && self.log.tickets.is_empty()
    }

    pub fn forget_history_if_settled(&mut self) {
        if self.is_settled() {
            self.history = History::default();
        }
    }

    /// New keys for `number`, which differ from all that a backup or any roster may hold.
    pub fn new_identity(&self, number: u64) -> Identity {
        let is_used = |identity: Identity| {
            self.log.may_need(identity) || self.disk.versions().any(|named| named == identity)
        };
        let mut identities = (1..).map(|serial| Identity { number, serial });
        identities.find(|identity| !is_used(*identity)).expect("only a few are in use")
    }
}
