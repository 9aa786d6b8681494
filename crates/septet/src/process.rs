//! What every process of Septet does first and last, and how it speaks to people.

use crate::text::for_terminal;
use anyhow::Result;
use nix::sys::{
    resource::{Resource, setrlimit},
    stat::{Mode, umask},
};
use septet_warden::{Log, LogFormat, Stderr, tether};
use std::{
    backtrace::{Backtrace, BacktraceStatus},
    fmt::Display,
    io::{self, Write},
    panic,
    process::{self, ExitCode},
    sync::{Arc, OnceLock},
    thread,
    time::{SystemTime, UNIX_EPOCH},
};
use tracing::Level;
use tracing_subscriber::{
    EnvFilter,
    fmt::{MakeWriter, writer::MakeWriterExt},
};

/// Takes a filter such as `debug` or `septet_replica=trace`.
const LOG_VARIABLE: &str = "SEPTET_LOG";
/// These libraries warn of each bad message, so a hostile peer could push all else out of the log.
const DEFAULT_LOG_FILTER: &str = "warn,septet=info,\
    commonware_consensus=error,commonware_p2p=error,commonware_resolver=error";

/// From sysexits.h. A plain failure would say of a saved update that it was refused.
const EX_IOERR: u8 = 74;

/// Why a result could not be printed, as on a full disk.
static LOST_OUTPUT: OnceLock<io::Error> = OnceLock::new();

/// It asks for huge pages, which speed up lookups in a large zone: see `journal/query-speed.md`.
#[global_allocator]
static ALLOCATOR: septet_alloc::Allocator = septet_alloc::Allocator;

/// Runs `command` as the whole of this process, and reports its error.
pub fn main(command: impl FnOnce() -> Result<ExitCode>) -> ExitCode {
    abort_on_panic();
    leave_no_core_dump();
    // No umask may keep a file's owner from what Septet writes for it.
    umask(umask(Mode::S_IRWXG | Mode::S_IRWXO) - Mode::S_IRWXU);
    // With a handler, a write past `ulimit -f` fails with an error and does not kill silently.
    let _ = signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default());
    let code = tether::fasten().and_then(|_| command()).unwrap_or_else(|error| {
        note(crate::discretion::without_secrets(&format!("error: {error:#}")));
        ExitCode::FAILURE
    });
    let Some(error) = LOST_OUTPUT.get() else { return code };
    note(format_args!("error: the command has run, but its output could not be written: {error}"));
    if code == ExitCode::SUCCESS { EX_IOERR.into() } else { code }
}

/// A dump would keep a share of the key, or an operator's key, where nothing ever erases it.
fn leave_no_core_dump() {
    setrlimit(Resource::RLIMIT_CORE, 0, 0).expect("a limit can always be lowered");
    // The limit does not bind a dump that the kernel pipes to a program: see core(5).
    let _ = std::fs::write("/proc/self/coredump_filter", "0");
}

/// A process that has lost one thread may break a promise with the others. A dead one cannot.
fn abort_on_panic() {
    panic::set_hook(Box::new(|panic| {
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            note(backtrace);
        }
        let thread = thread::current();
        let problem = format!("thread {} {panic}", thread.name().unwrap_or("without a name"));
        let problem = problem.replace('\n', " ");
        note(format_args!("error: {problem} (a bug in Septet: please report it)"));
        // A warden's log is not its standard error.
        tracing::error!(target: "septet::panic", "{problem}");
        if !septet_ledger::contained::is_running() {
            process::abort();
        }
    }));
}

/// Logs to standard error, which for a replica leads to its site's log.
pub(crate) fn log_to_stderr() {
    log_to(|| Stderr);
}

/// Logs to a site's file, and repeats on standard error what is at least as grave as `shown`.
pub(crate) fn log_to_file(log: Arc<Log>, shown: Level) {
    Stderr::never_block();
    if log.has_file() { log_to(log.and((|| Stderr).with_max_level(shown))) } else { log_to(log) }
}

fn log_to(writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) {
    let filter = EnvFilter::try_from_env(LOG_VARIABLE).unwrap_or(DEFAULT_LOG_FILTER.into());
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        .with_ansi(false)
        .log_internal_errors(false);
    if matches!(LogFormat::chosen(), Ok(LogFormat::Json)) { log.json().init() } else { log.init() }
}

/// The Unix time.
pub(crate) fn now_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// A date in a file counts as wrong if it is more than this ahead of this machine's clock.
pub(crate) const CLOCK_TOLERANCE_S: u64 = 300;

/// Prints a result. Unlike `println!`, it does not panic when the reader has gone.
pub(crate) fn say(text: impl Display) {
    if let Err(error) = io::stdout().write_all(for_terminal(text).as_bytes())
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        LOST_OUTPUT.get_or_init(|| error);
    }
}

/// Prints progress or advice, on standard error, in one piece.
pub(crate) fn note(text: impl Display) {
    let _ = Stderr.write_all(for_terminal(text).as_bytes());
}
