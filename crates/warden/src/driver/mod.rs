//! Runs the [`Machine`] on a real system. Signals, requests and reports arrive as messages, and one
//! thread turns them into the machine's events and carries out its actions.

mod binary;
mod child;
mod cleaner;
mod operators;
mod release;
pub(crate) mod reserve;
mod shrink;
mod sockets;
mod tickets;

pub(crate) use binary::Binary;

use crate::{
    Folder, Log, SiteKey,
    control::{self, Call},
    files,
    machine::{self, Action, Event, Exit, Machine, Policy, Reason, Schedule, Stage},
};
use anyhow::{Context, Result, ensure};
use child::Child;
use cleaner::{Cleaner, Job};
use release::Releases;
use reserve::Reserve;
use septet_ledger::{
    Problem, ProblemKind,
    handover::{Order, Report},
};
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};
use sockets::PublicSockets;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};
use tickets::TicketWatch;
use tracing::{info, warn};

/// How often waiting operators and the status hear how far a recovery has come.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// The pause after an error on the control socket.
const CONTROL_PAUSE: Duration = Duration::from_secs(1);
const MAX_MESSAGES: usize = 16;

/// How one run of a warden behaves.
#[derive(Clone, Debug)]
pub struct Options {
    /// Each replica is run as `replica --dir DIR --incarnation N ...`, followed by these.
    pub replica_args: Vec<String>,
    /// Whether a replica that dies is started again unasked.
    pub restart: bool,
    /// Whether the replica stays down until it is asked for.
    pub stopped: bool,
    /// How often the replica is replaced, if at all.
    pub refresh: Option<Duration>,
}

enum Message {
    Shutdown,
    /// A child has changed its state, or something is due.
    Wake,
    Call(Call),
    /// From the process with this id.
    Report(u32, Box<Report>),
    /// The cleaner has tried all that came before [`Action::Recovered`] for this incarnation.
    Cleaned(u64),
}

/// Supervises the site in `folder` until SIGINT or SIGTERM.
pub fn run(folder: Folder, options: Options, log: Arc<Log>) -> Result<()> {
    let _lock = folder.lock()?;
    ensure!(!folder.has_withdrawn(), "it has withdrawn from its cluster, and runs no replica");
    // Descriptors in flight over SCM_RIGHTS are counted for each user against RLIMIT_NOFILE.
    septet_server::make_room_for_files().context("cannot raise the limit on open files")?;
    let (sender, messages) = mpsc::sync_channel(MAX_MESSAGES);
    let mut warden = Warden::new(folder, options, log, sender.clone())?;
    subscribe(&warden.folder, sender)?;
    let report = if warden.options.stopped { warden.stop() } else { warden.start()? };
    info!("the warden has started: {report}");
    // Not when it serves: that takes a quorum, which may be waiting for this very site.
    crate::systemd::ready(&format!("site {} has started", warden.releases.site()));
    loop {
        let message = messages.recv_timeout(warden.time_to_wait()).unwrap_or(Message::Wake);
        // Before every message, so that no flood of them can hold up what is due.
        warden.catch_up_with_time();
        match message {
            Message::Shutdown => break,
            Message::Wake => {}
            Message::Call(call) => warden.on_call(call),
            Message::Report(pid, report) => warden.on_report(pid, *report),
            Message::Cleaned(number) => warden.on_recovered(number),
        }
        warden.show_progress();
    }
    let report = warden.stop();
    info!("the warden ends: {report}");
    Ok(())
}

fn subscribe(folder: &Folder, sender: mpsc::SyncSender<Message>) -> Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGCHLD]).context("cannot take signals")?;
    let message_of = |signal| if signal == SIGCHLD { Message::Wake } else { Message::Shutdown };
    let signal_sender = sender.clone();
    thread::spawn(move || signals.forever().try_for_each(|s| signal_sender.send(message_of(s))));

    // A full disk may have no room for the socket, and the site must run all the same.
    let (folder, mut listener) = (folder.clone(), control::listen(folder));
    thread::spawn(move || {
        loop {
            let open = listener.as_ref().map_err(|error| anyhow::anyhow!("{error:#}"));
            match open.and_then(Call::accept).map(|call| sender.send(Message::Call(call))) {
                Ok(Ok(())) => {}
                Ok(Err(_warden_ended)) => return,
                Err(error) if listener.is_ok() => warn!("on the control socket: {error:#}"),
                Err(error) => {
                    warn!("{error:#}");
                    thread::sleep(CONTROL_PAUSE);
                    listener = control::listen(&folder);
                }
            }
        }
    });
    Ok(())
}

struct Warden {
    folder: Folder,
    options: Options,
    log: Arc<Log>,
    messages: mpsc::SyncSender<Message>,
    machine: Machine,
    /// When the machine last heard how much time had passed.
    stepped_at: Instant,
    /// Events that the machine's own actions have caused.
    events: VecDeque<Event>,

    releases: Releases,
    children: BTreeMap<u64, Child>,
    sockets: PublicSockets,
    cleaner: Cleaner,
    reserve: Reserve,
    tickets: TicketWatch,
    /// Why the active incarnation cannot run, until a replica takes part in consensus again.
    unfit: Option<(u64, Problem)>,
    /// A replica has found the disk too small, and no recovery has gone through since.
    no_room: Option<Problem>,
    /// Operators who wait for a recovery, each for an incarnation above the number.
    calls: Vec<(u64, Call)>,
    shown_at: Instant,
    /// A handover's last step is still to be logged.
    has_handed_over: bool,

    schedule: Schedule,
    /// The Unix time from which the schedule counts.
    first_seal_ms: Option<u64>,
    turn_at: Option<Instant>,
}

impl Warden {
    fn new(
        folder: Folder,
        options: Options,
        log: Arc<Log>,
        messages: mpsc::SyncSender<Message>,
    ) -> Result<Self> {
        let releases = Releases::load(&folder)?;
        let (restart, refresh) = (options.restart, options.refresh);
        let policy = Policy { restart, refresh, stop_first: releases.newest().config.stop_first };
        let cleaned = messages.clone();
        let incarnations = folder.incarnations()?;
        let mut warden = Self {
            tickets: TicketWatch::new(incarnations.with_secrets()),
            machine: Machine::new(policy, incarnations),
            stepped_at: Instant::now(),
            events: VecDeque::new(),
            children: BTreeMap::new(),
            sockets: PublicSockets::default(),
            cleaner: Cleaner::start(folder.clone(), move |n| {
                drop(cleaned.send(Message::Cleaned(n)))
            }),
            reserve: Reserve::start(folder.clone()),
            unfit: None,
            no_room: None,
            calls: Vec::new(),
            shown_at: Instant::now(),
            has_handed_over: false,
            schedule: Schedule::new(
                refresh,
                releases.site(),
                releases.cluster().genesis.sites.len(),
            ),
            first_seal_ms: folder.first_seal_ms(),
            turn_at: None,
            folder,
            options,
            log,
            messages,
            releases,
        };
        warden.turn_at = warden.next_turn();
        Ok(warden)
    }

    fn next_turn(&self) -> Option<Instant> {
        self.schedule.next_turn(self.first_seal_ms, unix_ms()).map(|wait| Instant::now() + wait)
    }

    fn time_to_wait(&self) -> Duration {
        let is_busy =
            self.machine.stage().is_some() || !self.calls.is_empty() || self.releases.is_on_trial();
        let timeouts =
            self.machine.timeout().into_iter().chain(is_busy.then_some(PROGRESS_INTERVAL));
        let due = timeouts.map(|timeout| self.stepped_at + timeout).chain(self.turn_at).min();
        due.map_or(Duration::MAX, |due| due.saturating_duration_since(Instant::now()))
    }

    fn catch_up_with_time(&mut self) {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.stepped_at, now);
        let is_due = self.machine.timeout().is_some_and(|timeout| timeout <= elapsed);
        if is_due && self.machine.stage().is_some() {
            self.step(Event::CannotStart(self.cannot_restart()));
        }
        self.step(Event::Elapsed(elapsed));
        self.reap();
        if self.turn_at.is_some_and(|due| due <= now) {
            self.turn_at = self.next_turn();
            self.releases.forget_rejection();
            self.step(Event::Turn);
        }
    }

    /// A replica whose data folder is gone may have the only copy of the zone, until a candidate has
    /// loaded it. No replica can remove that folder itself.
    fn cannot_restart(&self) -> bool {
        let active = self.machine.active();
        let has_only_copy = self.children.get(&active).is_some_and(|child| child.is_loaded)
            && !self.folder.data_of(active).exists()
            && self.children.iter().all(|(number, child)| *number == active || !child.is_loaded);
        has_only_copy || self.folder.is_unusable()
    }

    /// Gives the machine `event`, and all that follows from what it decides.
    fn step(&mut self, event: Event) {
        self.events.push_back(event);
        while let Some(event) = self.events.pop_front() {
            for action in self.machine.step(event) {
                self.carry_out(action);
            }
        }
        if self.machine.is_down() {
            self.sockets.close();
        } else if self.machine.stage().is_none() {
            self.reserve.keep_for(Some(self.machine.active()));
        }
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Start { number, is_new, is_cold, serve } => {
                // The process that may have filled the disk has ended.
                if number == self.machine.active() && self.machine.stage().is_some() {
                    self.reserve.keep_for(None);
                }
                if let Err((exit, error)) = self.spawn(number, is_new, is_cold, serve) {
                    self.note_exit(number, exit, &format!("{error:#}"));
                }
            }
            Action::Serve(number) => self.serve(number),
            Action::Retire(number) | Action::Kill(number) => {
                if let Some(mut child) = self.children.remove(&number) {
                    self.folder.remove_pid(child.pid());
                    if matches!(action, Action::Retire(_)) {
                        child.retire();
                    }
                    // It may hang, and so never fail by itself.
                    if !child.is_loaded && self.machine.is_overdue() {
                        self.releases.reject(&child.release, "it never loaded the zone");
                    }
                    drop(child);
                    self.events.push_back(Event::Exited(number, Exit::Killed));
                }
            }
            Action::Alone(number) => self.order(number, &Order::Alone),
            Action::Ticket(number) => self.sign_ticket(number),
            Action::MarkActive(number) => {
                info!(incarnation = number, "recovery: handed over");
                self.has_handed_over = true;
                let _ = std::fs::remove_file(self.folder.candidate_pid_file());
                self.folder.set_incarnation(number).unwrap_or_else(|error| warn!("{error:#}"));
                self.turn_at = self.next_turn();
            }
            Action::EraseSecrets(number) => self.cleaner.add(Job::EraseSecrets(number)),
            Action::DeleteData(number) => self.cleaner.add(Job::DeleteData(number)),
            Action::Recovered(number) => self.cleaner.add(Job::Announce(number)),
        }
    }

    fn order(&mut self, number: u64, order: &Order) {
        self.children.get(&number).into_iter().for_each(|child| child.order(order));
    }

    fn spawn(
        &mut self,
        number: u64,
        is_new: bool,
        is_cold: bool,
        serve: bool,
    ) -> Result<(), (Exit, anyhow::Error)> {
        let secrets = self.folder.secrets_of(number);
        if is_new {
            self.make_folders(number, is_cold).map_err(|error| (Exit::Failed, error))?;
        } else if secrets.try_exists().is_ok_and(|exists| !exists) {
            let lost = anyhow::anyhow!("its identity is lost: {} is missing", secrets.display());
            return Err((Exit::Unfit, lost));
        }
        self.spawn_process(number, is_new, is_cold, serve).map_err(|error| (Exit::Failed, error))
    }

    /// A later warden takes any folder under `secrets/` for a recovery that it must finish.
    fn make_folders(&mut self, number: u64, is_cold: bool) -> Result<()> {
        ensure!(!self.cleaner.is_removing(number), "its folders are still being removed");
        if !self.folder.secrets_of(number).exists() {
            files::create_private_dir(&self.folder.secrets_of(number))?;
            info!(incarnation = number, cold = is_cold, "recovery: candidate");
        }
        self.cleaner.hurry();
        files::create_private_dir(&self.folder.data_of(number))?;
        info!(incarnation = number, "recovery: prepared");
        self.releases.reload(&self.folder, Some(self.machine.active()));
        Ok(())
    }

    fn spawn_process(
        &mut self,
        number: u64,
        is_new: bool,
        is_cold: bool,
        serve: bool,
    ) -> Result<()> {
        self.open_sockets()?;
        let release = self.releases.of(number);
        let mut command = release.binary.command();
        command.arg("replica").arg("--dir").arg(self.folder.path());
        command.arg("--incarnation").arg(number.to_string()).args(is_new.then_some("--new"));
        let is_source =
            |other: &u64| !is_cold && *other != number && !self.cleaner.is_removing(*other);
        for source in self.folder.data_numbers()?.into_iter().rev().filter(is_source) {
            command.arg("--source").arg(self.folder.data_of(source));
        }
        command.args(&self.options.replica_args);
        let (udp, connections) = self.sockets.pass_to(&mut command, number, serve)?;
        let (messages, handout) = (self.messages.clone(), self.releases.handout(&release));
        let on_report =
            move |pid, report| drop(messages.send(Message::Report(pid, Box::new(report))));
        let spawned =
            Child::spawn(command, number, &handout, release.clone(), &self.log, on_report);
        let mut child =
            spawned.inspect_err(|error| self.reject(&release, &format!("{error:#}")))?;
        (child.udp, child.connections) = (udp, Some(connections));
        let pid = child.pid();
        self.children.insert(number, child);
        if number != self.machine.active() {
            self.folder.set_pid(&self.folder.candidate_pid_file(), pid);
            info!(incarnation = number, process = pid, "recovery: started");
        }
        if serve {
            self.serve(number);
        }
        Ok(())
    }

    /// Tells the machine of each process that has ended unasked.
    fn reap(&mut self) {
        let hangs = |child: &&mut Child| child.is_mute() && self.releases.is_trial(&child.release);
        if let Some(child) = self.children.values_mut().find(hangs) {
            child.kill();
            let release = child.release.clone();
            self.reject(&release, "it did not start in time");
        }
        let dead: Vec<_> = self.children.extract_if(.., |_, child| child.is_dead()).collect();
        for (number, child) in dead {
            self.folder.remove_pid(child.pid());
            let (release, ending) = (child.release.clone(), child.end());
            if ending.lacks_room {
                let text = format!("incarnation {number} has no room: {ending}");
                self.no_room = Some(Problem { kind: ProblemKind::DiskFull, text });
            } else if ending.exit != Exit::Killed || release.was_killed.swap(true, Relaxed) {
                // One kill may be an operator's. A second is more likely the kernel's, for lack of memory.
                self.reject(&release, &ending.to_string());
            }
            self.note_exit(number, ending.exit, &ending.to_string());
        }
        self.step(Event::Elapsed(Duration::ZERO));
    }

    fn note_exit(&mut self, number: u64, exit: Exit, what: &str) {
        let (site, is_active) = (self.releases.site(), number == self.machine.active());
        let stays_down = is_active && exit != Exit::Unfit && !self.options.restart;
        let fate = stays_down.then(|| format!("; it stays down until `septet site start {site}`"));
        warn!("site {site}, incarnation {number}: {what}{}", fate.unwrap_or_default());
        if is_active && exit == Exit::Unfit {
            let text = format!("incarnation {number} cannot run: {what}");
            self.unfit = Some((number, Problem { kind: ProblemKind::Unfit, text }));
        }
        if exit == Exit::Failed && self.machine.stage().is_some() {
            self.events.push_back(Event::CannotStart(self.cannot_restart()));
        }
        self.events.push_back(Event::Exited(number, exit));
    }

    fn on_report(&mut self, pid: u32, report: Report) {
        let sender = self.children.iter_mut().find(|(_, child)| child.pid() == pid);
        let Some((&number, child)) = sender else { return };
        let decisive = machine::Report::of(&report);
        child.has_reported = true;
        match report {
            Report::Fetching(done) => child.fetched = Some(done.clamp(0.0, 1.0)),
            Report::Loaded => child.is_loaded = true,
            Report::Ready(keys) => child.keys = Some(keys),
            // A site that has lost its secrets no longer knows which tickets it signed.
            Report::Ticketed(member) if self.unfit.is_none() => {
                self.tickets.on_logged(&member, self.machine.active())
            }
            Report::Established => {
                self.releases.approve(&self.folder, &child.release, self.sockets.settings());
                self.unfit = None;
                self.no_room.take_if(|_| self.machine.stage().is_none());
            }
            Report::Chartered(charter) => self.releases.learn_zone_key(&self.folder, &charter),
            Report::Moved(proof) => {
                let learned = self.releases.learn_cards(&self.folder, &proof);
                learned.unwrap_or_else(|error| warn!("{error:#}"));
            }
            // Rule: no replica can put off its replacement, so this only brings a turn forward.
            Report::Sealed if self.first_seal_ms.is_none() => {
                self.folder.set_first_seal_ms(*self.first_seal_ms.insert(unix_ms()));
                self.turn_at = self.turn_at.min(self.next_turn());
            }
            Report::Replaced => self.on_replaced(),
            // There is nothing to recover before the zone has been signed.
            Report::TooEarly if self.first_seal_ms.is_none() && number != self.machine.active() => {
                self.step(Event::CallOff(Reason::Turn));
            }
            _ => {}
        }
        decisive.into_iter().for_each(|report| self.step(Event::Report(number, report)));
    }

    /// The site key is read anew each time, so that a damaged file can be restored at any moment.
    fn sign_ticket(&mut self, number: u64) {
        let Some(child) = self.children.get_mut(&number) else { return };
        let Some(keys) = child.keys.take() else { return };
        let (cluster, site) = (self.releases.cluster().id, self.releases.site());
        if keys.member.incarnation != number || !keys.is_valid(&cluster, site) {
            warn!("incarnation {number} has asked for a ticket with invalid keys, and is ended");
            return child.kill();
        }
        self.tickets.on_signed(&keys.member, self.machine.active());
        let sign = |key: SiteKey| Order::Ticket(key.sign_ticket(&cluster, site, keys));
        if let Some(ticket) = self.releases.site_key(&self.folder).map(sign) {
            info!(incarnation = number, "recovery: ticket signed");
            child.order(&ticket);
        }
    }

    fn problems(&self) -> Vec<Problem> {
        let overdue = self.machine.is_overdue().then(|| Problem {
            kind: ProblemKind::RecoveryOverdue,
            text: format!("incarnation {} should have been replaced by now", self.machine.active()),
        });
        let of_files =
            self.releases.problems().chain(self.cleaner.problem()).chain(self.no_room.clone());
        let unfit = self.unfit.clone().filter(|(number, _)| *number == self.machine.active());
        let unfit = unfit.map(|(_, problem)| problem);
        of_files.chain(unfit).chain(overdue).chain(self.tickets.problem()).collect()
    }

    /// What the recovery is doing, and which fraction of that is done.
    fn progress(&self) -> Option<(String, Option<f64>)> {
        let fetched = |number| self.children.get(&number).filter(|it| !it.is_loaded)?.fetched;
        Some(match self.machine.stage()? {
            Stage::Pausing => ("another candidate is about to begin: see site.log".into(), None),
            Stage::CatchingUp(number) => match fetched(number) {
                Some(done) => (format!("incarnation {number} fetches the zone"), Some(done)),
                None => (format!("incarnation {number} is catching up"), None),
            },
            Stage::Ticketed(number) => (
                format!("incarnation {number} has a ticket, and waits for a quorum of sites"),
                None,
            ),
        })
    }

    fn show_progress(&mut self) {
        let (progress, problems) = (self.progress(), self.problems());
        if self.shown_at.elapsed() >= PROGRESS_INTERVAL {
            self.shown_at = Instant::now();
            let last_step = || ("the old incarnation is being removed".into(), None);
            let (text, done) = progress.clone().unwrap_or_else(last_step);
            self.calls.retain_mut(|(_, call)| call.show(&text, done));
        }
        let recovery = progress.map(|(text, done)| {
            text + &done.map(|done| format!(", {:.0}%", 100.0 * done)).unwrap_or_default()
        });
        self.children.values_mut().for_each(|child| child.tell(&recovery, &problems));
    }
}

fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
