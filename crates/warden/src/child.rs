//! One run of one incarnation, as a child process.
//!
//! Its standard input and output are pipes to the warden, and it ends when its input closes.
//! Whatever it writes is untrusted text, of which the warden keeps a bounded amount.

use crate::Log;
use anyhow::{Context, Result};
use nix::{
    fcntl::{FcntlArg, OFlag, fcntl},
    sys::signal::Signal,
};
use septet_ledger::handover::{Order, Report};
use septet_server::{Porter, Sockets};
use std::{
    fmt, fs,
    io::{BufRead, BufReader, Read, Write},
    os::unix::process::ExitStatusExt,
    process::{self, Command, ExitStatus, Stdio},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

const MAX_LINE_BYTES: u64 = 4096;

/// A dead child's last lines are read within this time, unless it left its pipe to another.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// A replica that is told to retire has this long to answer what it has taken in.
const RETIRE_TIMEOUT: Duration = Duration::from_millis(600);

/// After each report. An honest replica makes a few in a second.
const REPORT_PAUSE: Duration = Duration::from_millis(1);

/// A replica process. Dropping it kills it.
pub(crate) struct Child {
    process: process::Child,
    pub incarnation: u64,
    /// Its UDP sockets, until they have taken the site's port.
    pub unbound: Option<Sockets>,
    /// Brings it TCP connections, while it serves.
    pub porter: Option<Porter>,
    started: Instant,
    /// What it was last told of its successor.
    successor: Option<String>,
    last_words: mpsc::Receiver<Option<String>>,
    history: mpsc::Receiver<History>,
}

/// What a replica has reported that bears on why it ended.
#[derive(Default)]
struct History {
    has_voted: bool,
    is_unfit: bool,
}

impl Child {
    pub fn spawn(
        mut command: Command,
        incarnation: u64,
        log: &Arc<Log>,
        on_report: impl Fn(u32, Report) + Send + 'static,
    ) -> Result<Self> {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut process = command.spawn().context("cannot start a replica")?;
        let stdin = process.stdin.as_ref().expect("piped above");
        fcntl(stdin, FcntlArg::F_SETFL(OFlag::O_NONBLOCK)).expect("the pipe is open");
        let (stdout, pid) = (process.stdout.take().expect("piped above"), process.id());
        let (stderr, log) = (process.stderr.take().expect("piped above"), log.clone());
        let (sender, history) = mpsc::sync_channel(1);
        thread::spawn(move || sender.send(listen(stdout, |report| on_report(pid, report))));
        let (sender, last_words) = mpsc::sync_channel(1);
        thread::spawn(move || sender.send(relay(stderr, incarnation, &log)));
        Ok(Self {
            process,
            incarnation,
            unbound: None,
            porter: None,
            successor: None,
            started: Instant::now(),
            last_words,
            history,
        })
    }

    /// Never waits. A replica that lets its pipe fill up loses orders, and is killed in its turn.
    pub fn order(&mut self, order: &Order) {
        let line = serde_json::to_string(order).expect("an order has no map") + "\n";
        // If the child has died, that is dealt with when it is reaped.
        let _ = self.process.stdin.as_ref().map(|mut stdin| stdin.write_all(line.as_bytes()));
    }

    pub fn tell_of_successor(&mut self, progress: Option<String>) {
        if std::mem::replace(&mut self.successor, progress.clone()) != progress {
            self.order(&Order::Recovery(progress));
        }
    }

    /// Returns when it has ended. Rule: it cannot put that off.
    pub fn retire(mut self) {
        self.porter = None;
        self.order(&Order::Retire);
        let deadline = Instant::now() + RETIRE_TIMEOUT;
        while matches!(self.process.try_wait(), Ok(None)) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    /// Whether it has ended or is about to. A large process takes a while to die, and
    /// `site start` straight after `kill -9` must not find it running.
    pub fn is_dead(&mut self) -> bool {
        !matches!(self.process.try_wait(), Ok(None)) || has_fatal_signal(self.pid())
    }

    /// Ends the process if it still runs, paused or not, and says how it ended.
    pub fn end(mut self) -> Ending {
        let status = self.kill();
        let (signal, lifetime) =
            (status.and_then(|status| status.signal()), self.started.elapsed());
        let by_operator = signal.is_some_and(is_fatal);
        let last_words = self.last_words.recv_timeout(DRAIN_TIMEOUT).ok().flatten();
        let last_words = last_words.filter(|_| !by_operator);
        let History { has_voted, is_unfit } =
            self.history.recv_timeout(DRAIN_TIMEOUT).unwrap_or_default();
        let panicked_at_start = signal == Some(Signal::SIGABRT as i32) && !has_voted;
        Ending { status, last_words, lifetime, by_operator, is_unfit, panicked_at_start }
    }

    /// A replica must survive a crash at any moment, so this does no harm.
    pub fn kill(&mut self) -> Option<ExitStatus> {
        self.process.kill().and_then(|()| self.process.wait()).ok()
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.kill();
    }
}

/// How a run ended.
pub(crate) struct Ending {
    status: Option<ExitStatus>,
    last_words: Option<String>,
    pub lifetime: Duration,
    pub by_operator: bool,
    pub is_unfit: bool,
    pub panicked_at_start: bool,
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the replica ended")?;
        self.status.iter().try_for_each(|status| write!(f, " with {status}"))?;
        self.last_words.iter().try_for_each(|words| write!(f, ", saying \"{words}\""))
    }
}

/// Passes reports on until the pipe closes.
fn listen(pipe: impl Read, on_report: impl Fn(Report)) -> History {
    let (mut pipe, mut line, mut history) = (BufReader::new(pipe), Vec::new(), History::default());
    while matches!(pipe.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line), Ok(1..)) {
        match serde_json::from_slice(&line) {
            Ok(Report::Voting) => history.has_voted = true,
            Ok(Report::Unfit) => history.is_unfit = true,
            Ok(report) => on_report(report),
            Err(_) => {}
        }
        line.clear();
        thread::sleep(REPORT_PAUSE);
    }
    history
}

/// Copies lines to the log until the pipe closes. Returns the last error, or else the last line.
fn relay(pipe: impl Read, incarnation: u64, mut log: &Log) -> Option<String> {
    let mut pipe = BufReader::new(pipe);
    let (mut last_error, mut last_line) = (None, None);
    let mut bytes = Vec::new();
    while matches!(pipe.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut bytes), Ok(1..)) {
        // Control characters would reach an operator's terminal.
        let line = String::from_utf8_lossy(&bytes).trim_end().replace(char::is_control, " ");
        // On a full disk the line is lost to the log, but still shown when the replica ends.
        let _ = log.write_all(log.format.relayed(incarnation, &line).as_bytes());
        match line.strip_prefix("error: ") {
            Some(error) => last_error = Some(error.to_owned()),
            None => last_line = Some(line),
        }
        bytes.clear();
    }
    last_error.or(last_line)
}

/// The signals with which operators end a replica. It handles none of them.
const FATAL: [Signal; 3] = [Signal::SIGKILL, Signal::SIGTERM, Signal::SIGINT];

fn is_fatal(signal: i32) -> bool {
    FATAL.iter().any(|fatal| *fatal as i32 == signal)
}

/// A signal that kills a process stays in its pending set until it is reaped: see proc(5).
fn has_fatal_signal(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0);
    FATAL.iter().any(|signal| pending & 1 << (*signal as i32 - 1) != 0)
}
