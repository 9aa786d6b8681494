//! How `septet site` talks to a running warden: a line over a Unix socket, and for an answer
//! any lines of progress and then the outcome.
//!
//! The socket lies in the warden's private folder, whose permissions decide who may use it.

use crate::Folder;
use anyhow::{Context, Result, bail};
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, ErrorKind, Read, Write},
    os::{
        fd::AsRawFd,
        unix::net::{UnixListener, UnixStream},
    },
    path::Path,
    thread,
    time::{Duration, Instant},
};

const MAX_LINE_BYTES: u64 = 4096;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// After this long the warden looks whether its socket must be made anew.
const ACCEPT_TIMEOUT: Duration = Duration::from_millis(500);
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);

/// A warden may be about to start, or to replace one that was killed.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(3);

/// What an operator can ask of a warden.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    /// Run the replica.
    Start,
    /// End the replica, and leave it down.
    Stop,
    /// Replace it with a new incarnation.
    Recover {
        /// All state comes from the peers.
        cold: bool,
    },
    /// A cold recovery that erases the site's history even if the new incarnation has another.
    EraseFork,
    /// Take the administrator's word that the site's disk was not restored.
    ConfirmDisk,
    /// Leave the cluster for good. The replica runs on until it is stopped, and tells its peers.
    Withdraw,
}

/// Is told what is going on and, if that is known, which fraction of it is done.
pub type OnProgress<'a> = &'a mut dyn FnMut(&str, Option<f64>);

impl Request {
    const ALL: [Self; 7] = [
        Self::Start,
        Self::Stop,
        Self::Recover { cold: false },
        Self::Recover { cold: true },
        Self::EraseFork,
        Self::ConfirmDisk,
        Self::Withdraw,
    ];

    fn word(self) -> &'static str {
        match self {
            Self::Start => "start",
            Self::Stop => "stop",
            Self::Recover { cold: false } => "recover",
            Self::Recover { cold: true } => "recover-cold",
            Self::EraseFork => "erase-fork",
            Self::ConfirmDisk => "confirm-disk",
            Self::Withdraw => "withdraw",
        }
    }

    /// Waits until the warden has done it, and returns its report. `None` if no warden runs.
    pub fn send(self, folder: &Folder, show: OnProgress) -> Result<Option<String>> {
        use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, NotFound, UnexpectedEof};
        let absent = [NotFound, ConnectionRefused, ConnectionReset, BrokenPipe, UnexpectedEof];
        let mut heard_at = Instant::now();
        let reply = loop {
            let mut show = |what: &str, done| {
                heard_at = Instant::now();
                show(what, done);
            };
            match self.exchange(folder, &mut show) {
                Err(error) if absent.contains(&error.kind()) => {}
                reply => break reply.context("no answer from its warden")?,
            }
            if heard_at.elapsed() > ARRIVAL_TIMEOUT {
                return Ok(None);
            }
            thread::sleep(Duration::from_millis(20));
        };
        match reply.strip_prefix("ok ") {
            Some(report) => Ok(Some(report.into())),
            None => bail!("{}", reply.trim_start_matches("error ")),
        }
    }

    fn exchange(self, folder: &Folder, show: OnProgress) -> io::Result<String> {
        let mut stream = with_socket_path(folder, |path| UnixStream::connect(path))?;
        writeln!(stream, "{}", self.word())?;
        stream.set_read_timeout(Some(REPLY_TIMEOUT))?;
        let mut lines = BufReader::new(stream);
        loop {
            let line = read_line(&mut lines)?;
            match line.strip_prefix("progress ").and_then(|rest| rest.split_once(' ')) {
                Some((done, what)) => show(what, done.parse().ok()),
                None => return Ok(line),
            }
        }
    }
}

/// A request whose sender is waiting.
pub(crate) struct Call {
    pub request: Request,
    stream: UnixStream,
}

impl Call {
    /// Waits for the next connection, and reads its request. `None` after [`ACCEPT_TIMEOUT`].
    pub fn accept(listener: &UnixListener) -> Result<Option<Self>> {
        let (stream, _) = match listener.accept() {
            Err(error)
                if [ErrorKind::WouldBlock, ErrorKind::Interrupted].contains(&error.kind()) =>
            {
                return Ok(None);
            }
            accepted => accepted?,
        };
        stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        let line = read_line(&mut BufReader::new(&stream))?;
        // A caller that reads nothing must not hold up the warden.
        stream.set_nonblocking(true)?;
        let request = Request::ALL.into_iter().find(|r| r.word() == line);
        let request = request.with_context(|| format!("unknown request {line:?}"))?;
        Ok(Some(Self { request, stream }))
    }

    /// False if the caller has gone.
    pub fn show(&mut self, what: &str, done: Option<f64>) -> bool {
        let done = done.map_or("-".into(), |done| done.to_string());
        self.stream.write_all(format!("progress {done} {what}\n").as_bytes()).is_ok()
    }

    pub fn reply(mut self, outcome: Result<String>) {
        // The caller may have given up, which changes nothing.
        let _ = match outcome {
            Ok(report) => writeln!(self.stream, "ok {report}"),
            Err(error) => writeln!(self.stream, "error {error:#}"),
        };
    }
}

/// Opens the socket, in place of a dead warden's. The caller holds the folder's lock.
pub(crate) fn listen(folder: &Folder) -> Result<UnixListener> {
    let bound = with_socket_path(folder, |path| {
        let _ = fs::remove_file(path);
        let listener = UnixListener::bind(path)?;
        set_socket_timeout(&listener, Timeout::Recv, Some(ACCEPT_TIMEOUT))?;
        Ok(listener)
    });
    bound.with_context(|| format!("cannot open a socket in {}", folder.warden_dir().display()))
}

/// A socket's path is limited to 107 bytes and a folder's is not, so go by way of a descriptor.
fn with_socket_path<T>(
    folder: &Folder,
    action: impl FnOnce(&Path) -> io::Result<T>,
) -> io::Result<T> {
    let dir = File::open(folder.warden_dir())?;
    action(Path::new(&format!("/proc/self/fd/{}/control.sock", dir.as_raw_fd())))
}

fn read_line(stream: &mut impl BufRead) -> io::Result<String> {
    let mut line = String::new();
    match stream.take(MAX_LINE_BYTES).read_line(&mut line)? {
        0 => Err(ErrorKind::UnexpectedEof.into()),
        _ => Ok(line.trim_end().into()),
    }
}
