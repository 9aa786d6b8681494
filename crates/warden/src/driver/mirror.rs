//! The warden of a mirror. Like a site's, it holds the public sockets and never reads them, runs the
//! process that answers as a confined child, and replaces that with a clean one once a period.
//!
//! The old process writes its zone into a pipe to the new one, which believes none of it until its
//! replica has shown the same hashes. So a replacement costs the replica little, and needs no disk.
//!
//! Rule: a process cannot put off its replacement for long. If its successor fails or is late, the next
//! gets nothing from it, and after that it is ended in any case. Only a primary of secondaries gets the
//! time for one transfer more, and its clean successor says how large the zone is.

use super::{binary::Binary, child::Child, sockets::PublicSockets};
use crate::{
    Listeners, Log, MirrorFolder, MirrorHandout,
    files::{self, Lock},
    notes::Notes,
    systemd,
};
use anyhow::{Context, Result};
use septet_ledger::{
    Cluster, RosterProof,
    handover::{Order, Report},
};
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};
use std::{
    fs,
    io::{self, PipeReader},
    os::fd::{AsRawFd, OwnedFd},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};
use tracing::{info, warn};

/// How long a successor may take to catch up, if the period is shorter.
const MIN_PATIENCE: Duration = Duration::from_secs(60);
/// Processes that keep failing are started no more often than this.
const START_INTERVAL: Duration = Duration::from_millis(500);
/// What the longest table of delays allows. A hostile process can put its end off by no more.
const MAX_QUERY_WAIT: Duration = Duration::from_secs(17);
/// For the last replies of a process that retires.
const SENDING_TIME: Duration = Duration::from_millis(100);
/// A successor waits so long for its predecessor's transfers, and a second more for each so many bytes of
/// the unpacked zone. An AXFR has 1.4 times as many, so that suffices for a link of 170 Mbit/s.
const MIN_TRANSFER_TIME: Duration = Duration::from_secs(10);
const TRANSFER_BYTES_PER_S: u64 = 15_000_000;
/// No transfer may take longer.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(3600);
const MAX_EVENTS: usize = 64;

enum Event {
    Report(u64, Report),
    Signal(i32),
}

/// With the pipe from which its successor can read its zone.
type Process = Child<Option<PipeReader>>;

struct Warden {
    folder: MirrorFolder,
    notes: Notes,
    handout: MirrorHandout,
    cluster: Cluster,
    log: Arc<Log>,
    events: mpsc::SyncSender<Event>,
    period: Option<Duration>,
    sockets: PublicSockets,
    serving: Option<Process>,
    successor: Option<Process>,
    /// Counts the sets of UDP sockets. A process that is only restarted gets its predecessor's.
    number: u64,
    due: Option<Instant>,
    /// Of successors, in this replacement.
    failures: u32,
    next_start: Instant,
    /// The run that has last said that it is sending a transfer.
    transferring: Option<u64>,
    /// A successor's run, and until when that waits for such a transfer.
    waiting: Option<(u64, Instant)>,
}

/// Runs the mirror in `folder` until SIGINT or SIGTERM, and replaces it once a `period`.
pub fn run_mirror(folder: MirrorFolder, period: Option<Duration>, log: Arc<Log>) -> Result<()> {
    septet_server::make_room_for_files().context("cannot raise the limit on open files")?;
    let handout = folder.load()?;
    let _lock = Lock::take(&folder.0, &format!("{} is in use", folder.0.display()))?;
    let (config, cores) = (&handout.config, thread::available_parallelism().map_or(1, usize::from));
    let workers = config.workers.map_or(cores, usize::from);
    let listeners = Listeners::bind_at(&config.dns_listen, config.http_listen, workers)?;
    let (events, heard) = mpsc::sync_channel(MAX_EVENTS);
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGCHLD]).context("cannot take signals")?;
    let sender = events.clone();
    thread::spawn(move || signals.forever().all(|it| sender.send(Event::Signal(it)).is_ok()));
    let mut warden = Warden {
        cluster: Cluster::new(handout.genesis.clone())?,
        sockets: PublicSockets::held_by(1, listeners),
        // Mirrors that start together should not all be replaced together.
        due: period.map(|it| Instant::now() + it.mul_f64(rand::random_range(0.5..1.0))),
        next_start: Instant::now(),
        serving: None,
        successor: None,
        number: 1,
        failures: 0,
        transferring: None,
        waiting: None,
        notes: Notes::default(),
        folder,
        handout,
        log,
        events,
        period,
    };
    systemd::ready("its sockets are open");
    loop {
        warden.tend().unwrap_or_else(|error| warn!("{error:#}"));
        warden.notes.repeat_writes();
        match heard.recv_timeout(START_INTERVAL / 2) {
            Ok(Event::Report(run, report)) => warden.hear(run, report),
            Ok(Event::Signal(SIGINT | SIGTERM)) => break,
            _ => {}
        }
    }
    warden.serving.iter_mut().for_each(Process::retire);
    let _ = fs::remove_file(warden.folder.pid_file());
    Ok(())
}

impl Warden {
    fn tend(&mut self) -> Result<()> {
        let patience = self.period.unwrap_or_default().max(2 * MIN_PATIENCE) / 2;
        let is_late = |it: &Process| !it.is_loaded && it.age() > patience;
        if let Some(failed) = self.successor.take_if(|it| it.is_dead() || is_late(it)) {
            warn!("a successor has not caught up, and {}", failed.end().manner());
            self.failures += 1;
        }
        if let Some(mut ended) = self.serving.take_if(Process::is_dead) {
            let _ = fs::remove_file(self.folder.pid_file());
            self.sockets.take_back_from(self.number, &mut ended);
            warn!("the mirror {}; it is started again", ended.end().manner());
        }
        let now = Instant::now();
        if self.successor.is_none() && now >= self.next_start {
            // A restart needs no new sockets, so it works even if no successor can be started.
            if self.serving.is_none() {
                let restarted = self.start(self.number)?;
                return self.serve(restarted);
            } else if self.due.is_some_and(|due| now >= due) {
                self.successor = Some(self.start(self.number + 1)?);
            }
        }
        // Neither answers, and each would halve the other's rate.
        let fetches = |it: &Option<Process>| it.as_ref().is_some_and(|it| it.is_in_first_fetch);
        let both_fetch = fetches(&self.serving) && fetches(&self.successor);
        let cannot_wait = self.serving.is_none() || self.failures >= 2 || both_fetch;
        let transfers = self.serving.as_ref().is_some_and(|it| Some(it.run) == self.transferring);
        let waits = |run| transfers && self.waiting.is_some_and(|it| it.0 == run && now < it.1);
        let is_ready = |it: &mut Process| (it.is_loaded && !waits(it.run)) || cannot_wait;
        let Some(successor) = self.successor.take_if(is_ready) else {
            return Ok(());
        };
        (self.number, self.failures) = (self.number + 1, 0);
        self.due = self.period.map(|period| now + period);
        self.serve(successor).inspect(|()| info!("a clean process has taken over"))
    }

    fn start(&mut self, number: u64) -> Result<Process> {
        self.next_start = Instant::now() + START_INTERVAL;
        let mut command = Binary::Own.command();
        command.args(["mirror", "serve"]);
        let counts = septet_server::totals::channel_to(&mut command)?;
        let (udp, porter) = self.sockets.pass_to(&mut command, number, true)?;
        let inheritance = self.serving.as_mut().and_then(|predecessor| {
            predecessor.order(&Order::Recovery(Some("a successor has started".into())));
            predecessor.release.take().map(OwnedFd::from)
        });
        let (for_successor, bequest) = io::pipe()?;
        let booted =
            UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(septet_server::since_boot());
        self.handout.booted_ms = self.handout.booted_ms.max(booted.as_millis() as u64);
        let handout = MirrorHandout {
            inheritance: inheritance.as_ref().map(AsRawFd::as_raw_fd),
            bequest: Some(bequest.as_raw_fd()),
            ..self.handout.clone()
        };
        septet_server::bequeath(
            &mut command,
            inheritance.into_iter().chain([bequest.into()]).collect(),
        );
        let (events, line) = (self.events.clone(), serde_json::to_string(&handout)? + "\n");
        let on_report = move |run, report| drop(events.send(Event::Report(run, report)));
        let input = (line, &handout.genesis.settings);
        let mut child =
            Child::spawn(command, number, input, Some(for_successor), &self.log, on_report)?;
        (child.udp, child.connections) = (udp, Some(porter));
        septet_server::totals::keep(counts)?;
        Ok(child)
    }

    fn serve(&mut self, mut process: Process) -> Result<()> {
        let (file, pid) = (self.folder.pid_file(), process.pid());
        let note = || files::write(&file, format!("{pid}\n"));
        // A successor is named only when its predecessor takes no more connections.
        let noted = self.serving.is_none().then(note);
        process.serves = true;
        self.sockets.hand_to(self.number, &mut process, self.serving.take().as_mut())?;
        self.serving = Some(process);
        noted.unwrap_or_else(note)
    }

    fn hear(&mut self, run: u64, report: Report) {
        match report {
            Report::Loaded => {
                self.successor.iter_mut().for_each(|it| it.is_loaded |= it.run == run);
            }
            Report::Transferring(transfers)
                if self.serving.as_ref().is_some_and(|it| it.run == run) =>
            {
                self.transferring = transfers.then_some(run);
            }
            Report::StateBytes(bytes)
                if self.successor.as_ref().is_some_and(|it| it.run == run && !it.is_loaded)
                    && self.handout.config.dns.secondaries != Default::default() =>
            {
                let time = MIN_TRANSFER_TIME + Duration::from_secs(bytes / TRANSFER_BYTES_PER_S);
                self.waiting = Some((run, Instant::now() + time.min(MAX_TRANSFER_TIME)));
            }
            Report::FirstFetch(fetches) => {
                let processes = self.serving.iter_mut().chain(&mut self.successor);
                processes.filter(|it| it.run == run).for_each(|it| it.is_in_first_fetch = fetches);
            }
            Report::QueryWait(wait) => {
                let limit = wait.min(MAX_QUERY_WAIT) + SENDING_TIME;
                let mut processes = self.serving.iter_mut().chain(&mut self.successor);
                if let Some(process) = processes.find(|it| it.run == run) {
                    process.retirement_limit = process.retirement_limit.max(limit);
                }
            }
            Report::MissedPause => {
                self.handout.has_missed_a_pause = true;
                self.folder.missed_pause(&self.notes).set(true);
            }
            // Rule: a later process does not go back to an incarnation that has been replaced.
            Report::Moved(roster) if self.is_later(&roster) => {
                let kept = files::write(&self.folder.roster_file(), &roster);
                kept.unwrap_or_else(|error| warn!("{error:#}"));
                self.handout.roster = roster;
            }
            _ => {}
        }
    }

    /// Whether the cluster has sealed `roster`, after the one that is kept.
    fn is_later(&self, roster: &[u8]) -> bool {
        let [new, kept] = [roster, &self.handout.roster].map(|bytes| {
            borsh::from_slice::<RosterProof>(bytes)
                .ok()
                .filter(|it| it.verify(&self.cluster).is_some())
        });
        let date_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        new.is_some_and(|new| kept.is_none_or(|kept| new.may_follow(&kept, date_ms)))
    }
}
