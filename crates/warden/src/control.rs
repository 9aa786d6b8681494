//! How `septet site` talks to a running warden: one line each way over a Unix socket.
//!
//! The socket lies in the warden's private folder, whose permissions decide who may use it.

use crate::Folder;
use anyhow::{Context, Result, bail};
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
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);

/// A warden may be about to start, or to replace one that was killed.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(3);

/// What an operator can ask of a warden. Asking twice does no harm.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    /// Run the replica.
    Start,
    /// End the replica, and leave it down.
    Stop,
}

impl Request {
    fn word(self) -> &'static str {
        match self {
            Self::Start => "start",
            Self::Stop => "stop",
        }
    }

    /// Waits until the warden has done it, and returns its report. `None` if no warden runs.
    pub fn send(self, folder: &Folder) -> Result<Option<String>> {
        use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, NotFound, UnexpectedEof};
        let absent = [NotFound, ConnectionRefused, ConnectionReset, BrokenPipe, UnexpectedEof];
        let deadline = Instant::now() + ARRIVAL_TIMEOUT;
        let reply = loop {
            match self.exchange(folder) {
                Err(error) if absent.contains(&error.kind()) => {}
                reply => break reply.context("no answer from its warden")?,
            }
            if Instant::now() > deadline {
                return Ok(None);
            }
            thread::sleep(Duration::from_millis(20));
        };
        match reply.strip_prefix("ok ") {
            Some(report) => Ok(Some(report.into())),
            None => bail!("{}", reply.trim_start_matches("error ")),
        }
    }

    fn exchange(self, folder: &Folder) -> io::Result<String> {
        let mut stream = with_socket_path(folder, |path| UnixStream::connect(path))?;
        writeln!(stream, "{}", self.word())?;
        read_line(&stream, REPLY_TIMEOUT)
    }
}

/// A request whose sender is waiting.
pub(crate) struct Call {
    pub request: Request,
    stream: UnixStream,
}

impl Call {
    /// Waits for the next connection, and reads its request.
    pub fn accept(listener: &UnixListener) -> Result<Self> {
        let (stream, _) = listener.accept()?;
        let line = read_line(&stream, REQUEST_TIMEOUT)?;
        let request = [Request::Start, Request::Stop].into_iter().find(|r| r.word() == line);
        Ok(Self { request: request.with_context(|| format!("unknown request {line:?}"))?, stream })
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
        UnixListener::bind(path)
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

fn read_line(stream: &UnixStream, timeout: Duration) -> io::Result<String> {
    stream.set_read_timeout(Some(timeout))?;
    let mut line = String::new();
    match BufReader::new(stream.take(MAX_LINE_BYTES)).read_line(&mut line)? {
        0 => Err(ErrorKind::UnexpectedEof.into()),
        _ => Ok(line.trim_end().into()),
    }
}
