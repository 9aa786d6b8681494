//! The warden's loop. Signals and requests arrive as events, and one thread acts on them all.

use crate::{
    Config, Folder, Log, SiteKey,
    child::Child,
    control::{self, Call, Request},
    files,
    listeners::{Listeners, retry_while_replica_dies},
    tether,
};
use anyhow::{Context, Result, ensure};
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};
use std::{
    fs,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};
use tracing::{info, warn};

/// The first restart is immediate. The pause before each further one doubles between these.
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(10);

/// A replica that ran for this long did not die of what killed the one before.
const STEADY_AFTER: Duration = Duration::from_secs(10);

const MAX_EVENTS: usize = 16;

/// How one run of a warden behaves.
#[derive(Clone, Debug)]
pub struct Options {
    /// Run as `program replica --dir DIR --incarnation N`, followed by `replica_args`.
    pub program: PathBuf,
    /// Further arguments for each replica.
    pub replica_args: Vec<String>,
    /// Whether a replica that dies is started again unasked.
    pub restart: bool,
    /// Whether the replica stays down until it is asked for.
    pub stopped: bool,
}

enum Event {
    Shutdown,
    ChildChanged,
    RestartDue,
    Call(Call),
}

/// Supervises the site in `folder` until SIGINT or SIGTERM.
pub fn run(folder: Folder, config: Config, options: Options, log: Arc<Log>) -> Result<()> {
    let _lock = folder.lock()?;
    check_site_key(&folder, &config)?;
    let events = subscribe(&folder)?;
    let mut warden = Warden {
        folder,
        config,
        options,
        log,
        replica: None,
        listeners: None,
        restart_at: None,
        backoff: Duration::ZERO,
    };
    let report = if warden.options.stopped { warden.stop() } else { warden.start()? };
    info!("the warden has started: {report}");
    loop {
        let wait = warden.restart_at.map(|due| due.saturating_duration_since(Instant::now()));
        match events.recv_timeout(wait.unwrap_or(Duration::MAX)).unwrap_or(Event::RestartDue) {
            Event::Shutdown => break,
            Event::ChildChanged => warden.reap(),
            Event::RestartDue => warden.restart(),
            Event::Call(call) => warden.serve(call),
        }
    }
    let report = warden.stop();
    info!("the warden ends: {report}");
    Ok(())
}

fn check_site_key(folder: &Folder, config: &Config) -> Result<()> {
    let key = SiteKey::load(folder)?.public();
    ensure!(
        folder.genesis()?.sites.iter().any(|card| card.id == config.id && card.site_key == key),
        "{} does not name this site's key as that of site {}: is it another cluster's?",
        folder.genesis_file().display(),
        config.id
    );
    Ok(())
}

fn subscribe(folder: &Folder) -> Result<mpsc::Receiver<Event>> {
    let (sender, events) = mpsc::sync_channel(MAX_EVENTS);
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGCHLD]).context("cannot take signals")?;
    let event_of = |signal| if signal == SIGCHLD { Event::ChildChanged } else { Event::Shutdown };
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
    Ok(events)
}

struct Warden {
    folder: Folder,
    config: Config,
    options: Options,
    log: Arc<Log>,
    replica: Option<Child>,
    /// Open across a restart, so that queries wait for the next replica. Closed while none is
    /// coming, so that clients turn to another site at once.
    listeners: Option<Listeners>,
    restart_at: Option<Instant>,
    backoff: Duration,
}

impl Warden {
    fn serve(&mut self, call: Call) {
        self.reap();
        self.backoff = Duration::ZERO;
        let outcome = match call.request {
            Request::Start => self.start(),
            Request::Stop => Ok(self.stop()),
        };
        outcome.iter().for_each(|report| info!("on request: {report}"));
        call.reply(outcome);
    }

    fn start(&mut self) -> Result<String> {
        if let Some(replica) = &self.replica {
            return Ok(format!("the replica already runs, as process {}", replica.pid()));
        }
        let started = self.spawn_replica();
        if started.is_err() && self.restart_at.is_none() {
            self.listeners = None;
        }
        let pid = self.replica.insert(started?).pid();
        self.restart_at = None;
        Ok(format!("the replica runs, as process {pid}"))
    }

    fn spawn_replica(&mut self) -> Result<Child> {
        let listeners = match &self.listeners {
            Some(listeners) => listeners,
            None => {
                let bound =
                    retry_while_replica_dies(&self.folder, || Listeners::bind(&self.config));
                self.listeners.insert(bound?)
            }
        };
        let mut command = tether::command(&self.options.program);
        command.arg("replica").arg("--dir").arg(self.folder.path());
        command.arg("--incarnation").arg(self.folder.incarnation()?.to_string());
        command.args(&self.options.replica_args);
        listeners.pass_to(&mut command)?;
        let replica = Child::spawn(command, &self.log)?;
        files::write(&self.folder.pid_file(), format!("{}\n", replica.pid()))?;
        Ok(replica)
    }

    fn stop(&mut self) -> String {
        self.remove_pid_file();
        let ended = self.replica.take().map(Child::end);
        (self.listeners, self.restart_at) = (None, None);
        if ended.is_some() { "the replica is stopped" } else { "no replica runs" }.into()
    }

    fn reap(&mut self) {
        let Some(replica) = self.replica.take_if(Child::is_dead) else { return };
        self.remove_pid_file();
        let ending = replica.end();
        if ending.lifetime >= STEADY_AFTER {
            self.backoff = Duration::ZERO;
        }
        self.on_failure(&ending.to_string());
    }

    fn restart(&mut self) {
        match self.start() {
            Ok(report) => info!("restarted: {report}"),
            Err(error) => self.on_failure(&format!("{error:#}")),
        }
    }

    fn on_failure(&mut self, what: &str) {
        let id = self.config.id;
        if self.options.restart {
            warn!("site {id}: {what}; it restarts in {:?}", self.backoff);
            self.restart_at = Some(Instant::now() + self.backoff);
            self.backoff = (2 * self.backoff).clamp(MIN_BACKOFF, MAX_BACKOFF);
        } else {
            self.stop();
            warn!("site {id}: {what}; it stays down until `septet site start {id}`");
        }
    }

    /// A process id is soon another process's.
    fn remove_pid_file(&self) {
        let _ = fs::remove_file(self.folder.pid_file());
    }
}
