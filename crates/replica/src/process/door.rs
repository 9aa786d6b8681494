//! Keeps the number of HTTP connections bounded, which axum does not.

use axum::serve::Listener;
use commonware_utils::sync::Mutex;
use septet_server::Entrance;
use std::{
    future::poll_fn,
    io,
    net::{Shutdown, SocketAddr},
    os::fd::AsFd,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
    time::Instant,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// One more closes the one that has been sent nothing for longest. Refusing the newcomer instead
/// would let anyone lock the port with idle connections.
const MAX_CONNECTIONS: usize = 128;

pub struct Door {
    entrance: Entrance,
    seats: Vec<Weak<Seat>>,
}

pub struct Visitor {
    stream: TcpStream,
    seat: Arc<Seat>,
}

struct Seat {
    /// A second handle, with which the door can end the connection.
    socket: std::net::TcpStream,
    written_at: Mutex<Instant>,
}

impl Door {
    pub fn new(entrance: Entrance) -> Self {
        Self { entrance, seats: Vec::new() }
    }

    fn make_room(&mut self) {
        let mut seats: Vec<_> = self.seats.iter().filter_map(Weak::upgrade).collect();
        if seats.len() >= MAX_CONNECTIONS {
            let idlest = (0..seats.len()).min_by_key(|at| *seats[*at].written_at.lock());
            let _ = seats.swap_remove(idlest.expect("it is full")).socket.shutdown(Shutdown::Both);
        }
        self.seats = seats.iter().map(Arc::downgrade).collect();
    }
}

impl Listener for Door {
    type Io = Visitor;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Visitor, SocketAddr) {
        loop {
            let Ok(stream) = poll_fn(|task| self.entrance.poll_accept(task)).await else {
                tokio::task::yield_now().await;
                continue;
            };
            self.make_room();
            if let (Ok(socket), Ok(from)) =
                (stream.as_fd().try_clone_to_owned(), stream.peer_addr())
            {
                let written_at = Mutex::new(Instant::now());
                let seat = Arc::new(Seat { socket: socket.into(), written_at });
                self.seats.push(Arc::downgrade(&seat));
                return (Visitor { stream, seat }, from);
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Err(io::Error::other("the listener is the warden's"))
    }
}

impl AsyncRead for Visitor {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(task, buffer)
    }
}

impl AsyncWrite for Visitor {
    fn poll_write(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        *self.seat.written_at.lock() = Instant::now();
        Pin::new(&mut self.stream).poll_write(task, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(task)
    }
}
