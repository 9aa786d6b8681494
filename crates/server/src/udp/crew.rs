//! The threads of one address share all its sockets, and only as many work as the load needs.
//!
//! Being woken costs as much as several answers, and so does a cold cache. So one thread, the
//! lead, reads all the sockets while it can keep up. A thread that falls behind calls a helper,
//! which works until the backlog is gone. That also evens out what the kernel spreads unevenly: a
//! flood from one port reaches one socket, and all threads. See `journal/query-crew.md`.

use std::collections::BTreeMap;
use std::io;
use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use crate::bell::Bell;
use crate::sys::Inbox;

/// Sockets that are bound to the same address, so that any of them can send any reply.
pub struct Crew {
    pub sockets: Vec<Arc<UdpSocket>>,
    /// Rings when a view may have ended some waits.
    pub bell: Arc<Bell>,
    is_dismissed: Mutex<bool>,
    call: Condvar,
}

impl Crew {
    fn new(sockets: Vec<Arc<UdpSocket>>) -> io::Result<Crew> {
        let bell = Bell::new()?.into();
        Ok(Crew { sockets, bell, is_dismissed: Mutex::new(false), call: Condvar::new() })
    }

    /// One for each address.
    pub fn form(sockets: Vec<UdpSocket>) -> io::Result<Vec<Crew>> {
        let mut by_address = BTreeMap::<_, Vec<_>>::new();
        for socket in sockets {
            by_address.entry(socket.local_addr()?).or_default().push(Arc::new(socket));
        }
        by_address.into_values().map(Crew::new).collect()
    }

    /// Wakes one helper, if any rests. A thread that stays behind calls again.
    pub fn call_helper(&self) {
        self.call.notify_one();
    }

    /// Blocks a helper until it is called, or for at most `limit`.
    pub fn rest(&self, limit: Duration) {
        let is_dismissed = self.is_dismissed.lock().unwrap_or_else(PoisonError::into_inner);
        if !*is_dismissed {
            drop(self.call.wait_timeout(is_dismissed, limit));
        }
    }

    /// Ends all rest, for good.
    pub fn dismiss(&self) {
        *self.is_dismissed.lock().unwrap_or_else(PoisonError::into_inner) = true;
        self.call.notify_all();
    }
}

/// One thread's way around the sockets.
pub struct Round<'a> {
    /// The sockets, and last the bell.
    watched: Vec<PollFd<'a>>,
    bell: &'a Bell,
    /// Each batch starts behind where the last one ended, so that no flood starves a socket.
    next: usize,
}

impl<'a> Round<'a> {
    pub fn new(crew: &'a Crew, first: usize) -> Self {
        let all = crew.sockets.iter().map(AsFd::as_fd).chain([crew.bell.as_fd()]);
        let watched = all.map(|fd| PollFd::new(fd, PollFlags::POLLIN)).collect();
        Round { watched, bell: &crew.bell, next: first }
    }

    /// Fills the inbox with what has come, having waited up to `patience` for that or the bell.
    pub fn gather(&mut self, inbox: &mut Inbox, patience: Duration) -> io::Result<()> {
        inbox.clear();
        let patience_ms = patience.as_nanos().div_ceil(1_000_000);
        poll(&mut self.watched, PollTimeout::try_from(patience_ms).unwrap_or(PollTimeout::MAX))?;
        let (bell, sockets) = self.watched.split_last().expect("there is a bell");
        if bell.any() != Some(false) {
            self.bell.silence();
        }
        for _ in 0..sockets.len() {
            let socket = &sockets[self.next];
            self.next = (self.next + 1) % sockets.len();
            if socket.any() != Some(false) {
                inbox.receive(socket.as_fd())?;
            }
            if inbox.is_full() {
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sys::BATCH;

    #[test]
    fn a_flood_at_one_socket_does_not_starve_the_next() {
        let bind = || UdpSocket::bind("127.0.0.1:0").unwrap();
        let (client, sockets) = (bind(), [bind(), bind()].map(Arc::new));
        for (socket, count, message) in [(&sockets[0], 3 * BATCH, b"f"), (&sockets[1], 1, b"q")] {
            for _ in 0..count {
                client.send_to(message, socket.local_addr().unwrap()).unwrap();
            }
            socket.peek(&mut [0]).unwrap();
        }
        let crew = Crew::new(sockets.into()).unwrap();
        let (mut round, mut inbox) = (Round::new(&crew, 0), Inbox::default());
        let mut gather = || {
            round.gather(&mut inbox, Duration::ZERO).unwrap();
            inbox.datagrams().any(|(_, message)| message == b"q")
        };
        assert!(gather() || gather());
    }
}
