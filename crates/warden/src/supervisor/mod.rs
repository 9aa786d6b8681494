//! The warden's loop. Signals, requests and reports arrive as events, and one thread acts on them.

mod doors;
mod recovery;

use crate::{
    Config, Folder, Log, SiteKey,
    binary::Binary,
    child::Child,
    control::{self, Call, Request},
    inheritance,
    listeners::Listeners,
    litter::Litter,
    record::Record,
    schedule::{Schedule, unix_ms},
};
use anyhow::{Context, Result, ensure};
use recovery::Recovery;
use septet_ledger::{
    Cluster, Genesis,
    handover::{Order, Report},
};
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};
use std::{
    fs,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};
use tracing::{info, warn};

/// The first restart is immediate. The pause before each further one doubles between these.
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(10);
/// While its replica is down the site is one of the f faults, so a restart never waits for long.
const MAX_RESTART_PAUSE: Duration = Duration::from_secs(1);

/// A replica that ran for this long did not die of what killed the one before.
const STEADY_AFTER: Duration = Duration::from_secs(10);

/// How often a recovery is looked at when nothing happens.
const RECOVERY_TICK: Duration = Duration::from_millis(20);

const MAX_EVENTS: usize = 16;

/// How one run of a warden behaves.
#[derive(Clone, Debug)]
pub struct Options {
    /// Each replica is run as `replica --dir DIR --incarnation N [--new]`, followed by these.
    pub replica_args: Vec<String>,
    /// Whether a replica that dies is started again unasked.
    pub restart: bool,
    /// Whether the replica stays down until it is asked for.
    pub stopped: bool,
    /// How often the replica is replaced, if at all.
    pub refresh: Option<Duration>,
}

enum Event {
    Shutdown,
    /// A child has changed its state, or something is due.
    Wake,
    Call(Call),
    /// From the process with this id.
    Report(u32, Box<Report>),
}

/// Supervises the site in `folder` until SIGINT or SIGTERM.
pub fn run(folder: Folder, config: Config, options: Options, log: Arc<Log>) -> Result<()> {
    let _lock = folder.lock()?;
    ensure!(!folder.has_withdrawn(), "it has withdrawn from its cluster, and runs no replica");
    // Connections that wait in any hatch of this user's count against it, another site's too.
    septet_server::make_room_for_files().context("cannot raise the limit on open files")?;
    let (sender, events) = mpsc::sync_channel(MAX_EVENTS);
    let mut warden = Warden::new(folder, config, options, log, sender.clone())?;
    subscribe(&warden.folder, sender)?;
    let report = if warden.options.stopped { warden.stop() } else { warden.start()? };
    info!("the warden has started: {report}");
    // Not when it serves: that takes a quorum, which may be waiting for this very site.
    crate::systemd::ready(&format!("site {} has started", warden.config.id));
    loop {
        match events.recv_timeout(warden.time_to_wait()).unwrap_or(Event::Wake) {
            Event::Shutdown => break,
            Event::Wake => {}
            Event::Call(call) => warden.serve(call),
            Event::Report(pid, report) => warden.hear(pid, *report),
        }
        // After every event, so that no flood of them can hold up what is due.
        warden.tick();
    }
    let report = warden.stop();
    info!("the warden ends: {report}");
    Ok(())
}

pub(crate) fn load_site_key(
    folder: &Folder,
    config: &Config,
    genesis: &Genesis,
) -> Result<SiteKey> {
    let key = SiteKey::load(folder)?;
    let replaced = folder.replaced(genesis)?;
    let card = replaced.iter().chain(&genesis.sites).find(|card| card.id == config.id);
    ensure!(
        card.is_some_and(|card| card.site_key == key.public()),
        "{} does not name this site's key as that of site {}: is it another cluster's, or has \
         the site been replaced?",
        folder.genesis_file().display(),
        config.id
    );
    Ok(key)
}

fn subscribe(folder: &Folder, sender: mpsc::SyncSender<Event>) -> Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGCHLD]).context("cannot take signals")?;
    let event_of = |signal| if signal == SIGCHLD { Event::Wake } else { Event::Shutdown };
    let signal_sender = sender.clone();
    thread::spawn(move || signals.forever().try_for_each(|s| signal_sender.send(event_of(s))));

    let listener = control::listen(folder)?;
    thread::spawn(move || {
        loop {
            match Call::accept(&listener).map(|call| sender.send(Event::Call(call))) {
                Ok(Ok(())) => {}
                Ok(Err(_warden_ended)) => return,
                Err(error) => {
                    warn!("on the control socket: {error:#}");
                    thread::sleep(MIN_BACKOFF);
                }
            }
        }
    });
    Ok(())
}

#[derive(Default)]
struct Backoff(Duration);

impl Backoff {
    fn next(&mut self) -> Duration {
        let after = (2 * self.0).clamp(MIN_BACKOFF, MAX_BACKOFF);
        std::mem::replace(&mut self.0, after)
    }
}

struct Warden {
    folder: Folder,
    config: Config,
    options: Options,
    log: Arc<Log>,
    events: mpsc::SyncSender<Event>,
    cluster: Cluster,
    site_key: SiteKey,
    binary: Binary,
    /// Open across a restart, so that queries wait for the next replica. Closed while none is
    /// coming, so that clients turn to another site at once.
    listeners: Option<Listeners>,

    /// The one in force, as far as the warden knows.
    incarnation: u64,
    replica: Option<Child>,
    restart_at: Option<Instant>,
    backoff: Backoff,
    /// It is left down while a recovery runs: it is unfit, or there is no memory for two.
    is_set_aside: bool,

    record: Record,
    schedule: Schedule,
    recovery: Option<Recovery>,
    litter: Litter,
}

impl Warden {
    fn new(
        folder: Folder,
        config: Config,
        options: Options,
        log: Arc<Log>,
        events: mpsc::SyncSender<Event>,
    ) -> Result<Self> {
        let (cluster, incarnation) = (folder.cluster()?, folder.incarnation()?);
        let site_key = load_site_key(&folder, &config, &cluster.genesis)?;
        let mut litter = Litter::default();
        // A handover may have been cut short after it was committed.
        inheritance::erase_before(&folder, incarnation, &mut litter)
            .unwrap_or_else(|e| warn!("{e:#}"));
        let record = Record::load(&folder);
        let mut schedule = Schedule::new(options.refresh, config.id, cluster.genesis.sites.len());
        schedule.plan(record.first_seal_ms);
        Ok(Self {
            cluster,
            binary: Binary::load(config.binary.as_ref())?,
            listeners: None,
            replica: None,
            restart_at: None,
            backoff: Backoff::default(),
            is_set_aside: false,
            recovery: None,
            folder,
            config,
            options,
            log,
            events,
            site_key,
            incarnation,
            record,
            schedule,
            litter,
        })
    }

    fn time_to_wait(&self) -> Duration {
        if self.recovery.is_some() {
            return RECOVERY_TICK;
        }
        let due = self.restart_at.into_iter().chain(self.schedule.due()).min();
        due.map_or(Duration::MAX, |due| due.saturating_duration_since(Instant::now()))
    }

    fn tick(&mut self) {
        self.reap();
        let is_past = |due: Instant| due <= Instant::now();
        if self.restart_at.is_some_and(is_past) {
            self.restart();
        }
        if self.schedule.due().is_some_and(is_past) {
            self.schedule.plan(self.record.first_seal_ms);
            if self.has_replica() {
                self.recover("it is this site's turn", true);
            }
        }
        self.advance_recovery();
        self.close_idle_sockets();
    }

    /// Whether the incarnation in force runs, or is about to.
    fn has_replica(&self) -> bool {
        self.replica.is_some() || self.restart_at.is_some()
    }

    fn close_idle_sockets(&mut self) {
        if !self.has_replica() && self.recovery.is_none() {
            self.listeners = None;
        }
    }

    fn serve(&mut self, call: Call) {
        self.reap();
        self.backoff = Backoff::default();
        let outcome = match call.request {
            Request::Start => self.start(),
            Request::Stop => Ok(self.stop()),
            Request::Recover { cold } => return self.recover_for(call, cold),
        };
        outcome.iter().for_each(|report| info!("on request: {report}"));
        call.reply(outcome);
    }

    fn hear(&mut self, pid: u32, report: Report) {
        let is_sender = |child: Option<&Child>| child.is_some_and(|child| child.pid() == pid);
        let from_replica = is_sender(self.replica.as_ref());
        let from_candidate = is_sender(self.recovery.as_ref().and_then(Recovery::child));
        match report {
            Report::Chartered(charter) => {
                let pinned = self.folder.pin_zone_key(&self.cluster, &charter);
                pinned.unwrap_or_else(|error| warn!("{error:#}"));
            }
            Report::Sealed if self.record.first_seal_ms.is_none() => {
                self.schedule.bring_forward(*self.record.first_seal_ms.insert(unix_ms()));
                self.record.save(&self.folder).unwrap_or_else(|error| warn!("{error:#}"));
            }
            Report::Superseded(_) if from_replica => {
                self.recover("the roster has superseded this incarnation", false);
            }
            report if from_candidate => self.hear_candidate(report),
            _ => {}
        }
    }

    fn start(&mut self) -> Result<String> {
        self.resume_recovery();
        if self.is_set_aside {
            return Ok("a new incarnation is taking over".into());
        }
        self.start_replica()
    }

    fn start_replica(&mut self) -> Result<String> {
        if let Some(replica) = &self.replica {
            return Ok(format!("the replica already runs, as process {}", replica.pid()));
        }
        self.recovery.iter_mut().for_each(Recovery::make_way);
        let mut replica = self.spawn(self.incarnation, false, false)?;
        self.hand_doors_to(&mut replica)?;
        let pid = replica.pid();
        self.folder.set_pid(pid)?;
        replica.order(&Order::Alone);
        (self.replica, self.restart_at, self.is_set_aside) = (Some(replica), None, false);
        Ok(format!("the replica runs, as process {pid}"))
    }

    fn spawn(&mut self, incarnation: u64, is_new: bool, is_cold: bool) -> Result<Child> {
        let mut command = self.binary.command();
        command.arg("replica").arg("--dir").arg(self.folder.path());
        command.arg("--incarnation").arg(incarnation.to_string());
        for source in inheritance::sources(&self.folder, incarnation).iter().filter(|_| !is_cold) {
            command.arg("--source").arg(source);
        }
        command.args(is_new.then_some("--new")).args(&self.options.replica_args);
        let (unbound, porter) = self.pass_doors(incarnation, &mut command)?;
        let events = self.events.clone();
        let on_report = move |pid, report| drop(events.send(Event::Report(pid, Box::new(report))));
        let mut child = Child::spawn(command, incarnation, &self.log, on_report)?;
        (child.unbound, child.porter) = (unbound, Some(porter));
        Ok(child)
    }

    /// An upgrade is a new pin in site.toml. A file that fails its check must not put off a
    /// recovery, so the last one that passed stays in use.
    fn follow_pin(&mut self) {
        let changed = Config::load(&self.folder).and_then(|Config { binary: pin, .. }| {
            (pin.as_ref() != self.binary.pin()).then(|| Binary::load(pin.as_ref())).transpose()
        });
        match changed {
            Ok(None) => {}
            Ok(Some(binary)) => {
                info!(sha256 = binary.pin().map(|pin| &pin.sha256), "the binary has changed");
                self.binary = binary;
            }
            Err(error) => warn!("{error:#}; the binary stays as it was"),
        }
    }

    fn stop(&mut self) -> String {
        self.remove_pid_file();
        self.remove_candidate_pid_file();
        let ended = self.replica.take().map(Child::end);
        let suspended = self.recovery.take().map(Recovery::suspend);
        (self.listeners, self.restart_at, self.is_set_aside) = (None, None, false);
        let ran = ended.is_some() || suspended.is_some();
        if ran { "the replica is stopped" } else { "no replica runs" }.into()
    }

    fn set_aside(&mut self) {
        if let Some(replica) = self.replica.take() {
            self.remove_pid_file();
            replica.retire();
        }
        (self.restart_at, self.is_set_aside) = (None, true);
    }

    fn reap(&mut self) {
        let Some(replica) = self.replica.take_if(Child::is_dead) else { return };
        self.remove_pid_file();
        let ending = replica.end();
        if ending.lifetime >= STEADY_AFTER {
            self.backoff = Backoff::default();
        }
        if ending.is_unfit {
            warn!("site {}: {ending}; a new incarnation takes over", self.config.id);
            self.is_set_aside = true;
            self.recover("the replica is unfit", false);
            return;
        }
        if ending.panicked_at_start {
            // That is how Simplex refuses some damage to its journal. It may also be a mere bug,
            // at all sites at once, so this incarnation is not given up.
            self.recover("the replica panicked before it voted", false);
        }
        self.on_failure(&ending.to_string());
    }

    fn restart(&mut self) {
        match self.start_replica() {
            Ok(report) => info!("restarted: {report}"),
            Err(error) => self.on_failure(&format!("{error:#}")),
        }
    }

    fn on_failure(&mut self, what: &str) {
        let id = self.config.id;
        if self.options.restart {
            let pause = self.backoff.next().min(MAX_RESTART_PAUSE);
            warn!("site {id}: {what}; it restarts in {pause:?}");
            self.restart_at = Some(Instant::now() + pause);
        } else {
            self.close_idle_sockets();
            warn!("site {id}: {what}; it stays down until `septet site start {id}`");
        }
    }

    /// A process id is soon another process's.
    fn remove_pid_file(&self) {
        let _ = fs::remove_file(self.folder.pid_file());
    }

    fn remove_candidate_pid_file(&self) {
        let _ = fs::remove_file(self.folder.candidate_pid_file());
    }
}
