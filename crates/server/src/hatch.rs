//! How TCP connections get from a warden to its replica.
//!
//! Rule: no replica ever holds a listener, so none can spoil one for its successors. A thread of
//! the warden accepts each connection and passes it on unread, over a pair of local sockets.
//! Those that a process has not taken when it ends go to the next process of its incarnation.
//! One that it has [handed back](crate::HandBack) goes to its successor, with the updates that were read.

use std::io::{self, IoSlice, IoSliceMut, PipeReader, PipeWriter};
use std::mem::MaybeUninit;
use std::net::{self, Shutdown};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::mpsc;
use std::task::{Context, Poll, ready};
use std::thread;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream, UnixStream};

const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(1));
/// For the updates that go with one connection: the longest DNS message, with its length.
pub(crate) const MAX_UPDATE_BYTES: usize = 2 + u16::MAX as usize;
/// The wait after the system has run out of descriptors or memory.
const SHORTAGE_PAUSE: Duration = Duration::from_millis(10);
/// A replica that takes no connections can hold up its porter's threads, but not its warden.
const STOP_LIMIT: Duration = Duration::from_millis(50);

/// The replica's end. The kernel bounds the connections that wait in it, at a few hundred.
#[derive(Debug)]
pub struct Hatch(pub(crate) OwnedFd);

/// The warden's end, for one run of one replica. Dropping it leaves new connections to the next.
#[derive(Debug)]
#[must_use = "a replica gets no connections until its porter is started"]
pub struct Porter {
    rounds: Vec<Round>,
    /// Closed to stop the threads.
    going_on: Option<PipeWriter>,
    stopped: PipeReader,
    /// Disconnects when all of them have ended.
    ended: Option<mpsc::Receiver<()>>,
    /// The replica's end of each hatch, so that the connections in it outlast the replica.
    far_ends: Vec<OwnedFd>,
    /// Its own end of the last hatch, which is for DNS, and the addresses of that one's listeners.
    dns: Option<(Socket, Vec<net::SocketAddr>)>,
}

/// A connection on its way to a server.
#[derive(Debug)]
pub(crate) struct Caller<Stream> {
    pub stream: Stream,
    /// What a predecessor has read from it and not answered. Mostly nothing.
    pub update: Vec<u8>,
}

/// For each hatch, the connections that a process has left in it.
#[derive(Debug)]
pub struct Unserved(Vec<Vec<Caller<net::TcpStream>>>);

/// The work of one thread.
#[derive(Debug)]
struct Round {
    listeners: Vec<net::TcpListener>,
    hatch: Socket,
    stopped: PipeReader,
    /// These are passed first.
    unserved: Vec<Caller<net::TcpStream>>,
}

impl Porter {
    pub(crate) fn new() -> io::Result<Porter> {
        let (stopped, going_on) = io::pipe()?;
        let (rounds, far_ends, dns) = Default::default();
        Ok(Porter { rounds, going_on: Some(going_on), stopped, ended: None, far_ends, dns })
    }

    /// A hatch for the connections of `listeners`.
    pub(crate) fn hatch(&mut self, listeners: &[net::TcpListener]) -> io::Result<Hatch> {
        let (hatch, theirs) = Socket::pair(Domain::UNIX, Type::SEQPACKET, None)?;
        // A socket that the replica sent back would stay open here after its death.
        hatch.shutdown(Shutdown::Read)?;
        listeners.iter().try_for_each(|listener| listener.set_nonblocking(true))?;
        let addresses = listeners.iter().map(|each| each.local_addr()).collect::<Result<_, _>>()?;
        self.dns = Some((hatch.try_clone()?, addresses));
        let listeners = listeners.iter().map(|each| each.try_clone()).collect::<Result<_, _>>()?;
        let stopped = self.stopped.try_clone()?;
        self.far_ends.push(theirs.try_clone()?.into());
        self.rounds.push(Round { listeners, hatch, stopped, unserved: Vec::new() });
        Ok(Hatch(theirs.into()))
    }

    /// Stops, and gives what its replica, which has ended, had not taken.
    pub fn take_back(mut self) -> Unserved {
        self.stop();
        let left_in = |end: &OwnedFd| std::iter::from_fn(|| receive(end).ok()?).collect();
        Unserved(self.far_ends.iter().map(left_in).collect())
    }

    /// Passes these before all others, if it has not been started yet.
    pub fn begin_with(&mut self, Unserved(of_hatches): Unserved) {
        self.rounds.iter_mut().zip(of_hatches).for_each(|(round, left)| round.unserved = left);
    }

    /// Passes a connection that a DNS listener has accepted earlier, and no other. Never waits.
    pub(crate) fn pass_again(&self, caller: &Caller<net::TcpStream>) -> io::Result<()> {
        let (called, _is_connected) = (caller.stream.local_addr()?, caller.stream.peer_addr()?);
        let is_called = |it: &net::SocketAddr| {
            it.port() == called.port() && (it.ip().is_unspecified() || it.ip() == called.ip())
        };
        let dns = self.dns.as_ref().filter(|(_, addresses)| addresses.iter().any(is_called));
        let (hatch, _) = dns.ok_or(io::ErrorKind::InvalidInput)?;
        send(hatch, &caller.stream, &caller.update, SendFlags::DONTWAIT)
    }

    fn stop(&mut self) {
        self.going_on = None;
        let _ = self.ended.take().map(|ended| ended.recv_timeout(STOP_LIMIT));
    }

    /// Begins to accept, unless it has already.
    pub fn start(&mut self) -> io::Result<()> {
        let (running, ended) = mpsc::sync_channel(0);
        self.ended.get_or_insert(ended);
        for round in self.rounds.drain(..) {
            let running = running.clone();
            thread::Builder::new().name("porter".into()).spawn(move || {
                round.run();
                drop(running);
            })?;
        }
        Ok(())
    }
}

impl Drop for Porter {
    fn drop(&mut self) {
        self.far_ends.clear();
        self.stop();
    }
}

impl Round {
    /// Ends when it is stopped, or the replica has shut its hatch.
    fn run(mut self) {
        for Caller { stream, update } in std::mem::take(&mut self.unserved) {
            let _already_gone = self.pass(&stream, &update);
        }
        let ends = [self.stopped.as_fd(), self.hatch.as_fd()];
        let ends = ends.map(|end| PollFd::new(end, PollFlags::empty()));
        let listeners = self.listeners.iter().map(|l| PollFd::new(l.as_fd(), PollFlags::POLLIN));
        let mut watched: Vec<_> = ends.into_iter().chain(listeners).collect();
        loop {
            if poll(&mut watched, PollTimeout::NONE).is_err() {
                continue;
            }
            let (ends, listeners) = watched.split_at(2);
            if ends.iter().any(|end| end.any() != Some(false)) {
                return;
            }
            let ready = self.listeners.iter().zip(listeners).filter(|(_, l)| l.any() == Some(true));
            for (listener, _) in ready {
                let passed = listener.accept().and_then(|(stream, _)| self.pass(&stream, &[]));
                if passed.is_err_and(|error| is_shortage(&error)) {
                    thread::sleep(SHORTAGE_PAUSE);
                }
            }
        }
    }

    /// Waits while the hatch is full. Further connections then wait in the listener.
    fn pass(&self, stream: &net::TcpStream, update: &[u8]) -> io::Result<()> {
        send(&self.hatch, stream, update, SendFlags::empty())
    }
}

/// Each message begins with one byte, since an empty one would look like the end.
pub(crate) fn send(
    hatch: impl AsFd,
    stream: impl AsFd,
    update: &[u8],
    flags: SendFlags,
) -> io::Result<()> {
    let (mut space, streams) = ([MaybeUninit::uninit(); CONTROL_BYTES], [stream.as_fd()]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&streams));
    let parts = [IoSlice::new(&[0]), IoSlice::new(update)];
    let send = || sendmsg(&hatch, &parts, &mut control, flags | SendFlags::NOSIGNAL);
    rustix::io::retry_on_intr(send)?;
    Ok(())
}

/// Any other error is that of one connection, which is gone.
pub(crate) fn is_shortage(error: &io::Error) -> bool {
    [Errno::MFILE, Errno::NFILE, Errno::NOBUFS, Errno::NOMEM, Errno::TOOMANYREFS]
        .iter()
        .any(|errno| error.raw_os_error() == Some(errno.raw_os_error()))
}

/// Where a server's connections come from. Must be made inside a tokio runtime.
#[derive(Debug)]
pub struct Entrance(Source);

#[derive(Debug)]
enum Source {
    Listener(TcpListener),
    /// Not a stream, but the runtime only has to say when it is readable.
    Hatch(UnixStream),
}

impl Entrance {
    /// For a socket of the process's own.
    pub fn of_listener(listener: net::TcpListener) -> io::Result<Entrance> {
        listener.set_nonblocking(true)?;
        Ok(Entrance(Source::Listener(TcpListener::from_std(listener)?)))
    }

    /// For what a porter passes.
    pub fn of_hatch(hatch: Hatch) -> io::Result<Entrance> {
        let hatch = std::os::unix::net::UnixStream::from(hatch.0);
        hatch.set_nonblocking(true)?;
        Ok(Entrance(Source::Hatch(UnixStream::from_std(hatch)?)))
    }

    /// The next connection. It stays pending once the porter has stopped.
    pub fn poll_accept(&self, context: &mut Context) -> Poll<io::Result<TcpStream>> {
        self.poll_caller(context).map_ok(|caller| caller.stream)
    }

    pub(crate) fn poll_caller(&self, context: &mut Context) -> Poll<io::Result<Caller<TcpStream>>> {
        let unread = |(stream, _)| Caller { stream, update: Vec::new() };
        let hatch = match &self.0 {
            Source::Listener(listener) => return listener.poll_accept(context).map_ok(unread),
            Source::Hatch(hatch) => hatch,
        };
        loop {
            ready!(hatch.poll_read_ready(context))?;
            match hatch.try_io(Interest::READABLE, || take(hatch)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                taken => return taken.transpose().map_or(Poll::Pending, Poll::Ready),
            }
        }
    }

    /// A connection that no other server can take any more.
    pub(crate) fn straggler(&self) -> Option<Caller<TcpStream>> {
        let Source::Hatch(hatch) = &self.0 else { return None };
        take(hatch).ok()?
    }
}

/// None if the porter has stopped.
fn take(hatch: &UnixStream) -> io::Result<Option<Caller<TcpStream>>> {
    let Some(Caller { stream, update }) = receive(hatch)? else { return Ok(None) };
    stream.set_nonblocking(true)?;
    Ok(Some(Caller { stream: TcpStream::from_std(stream)?, update }))
}

/// Never waits.
pub(crate) fn receive(hatch: impl AsFd) -> io::Result<Option<Caller<net::TcpStream>>> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
    let mut message = [0; 1 + MAX_UPDATE_BYTES];
    let length = recvmsg(hatch, &mut [IoSliceMut::new(&mut message)], &mut control, flags)?.bytes;
    let Some((_, update)) = message[..length].split_first() else { return Ok(None) };
    let passed = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    // The kernel leaves out a descriptor for which this process has no room.
    Ok(Some(Caller { stream: passed.ok_or(Errno::MFILE)?.into(), update: update.into() }))
}
