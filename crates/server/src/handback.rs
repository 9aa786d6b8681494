//! How an update that is open at a handover gets its reply from the successor.
//!
//! `nsupdate -v` sends one update to one site, and never again. So a replica that retires hands such a
//! connection back to its warden, with its open updates. The successor takes them like any others, replies and closes it.
//!
//! Rule: a hostile replica gains nothing by this that a client lacks. The warden looks only once that
//! replica has ended, passes on only connections to the DNS port, and reads none of the bytes.

use std::io;
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::process::Command;

use rustix::net::SendFlags;
use socket2::{Domain, Protocol, SockRef, Socket, Type};

use crate::hatch::{Porter, receive, send};
use crate::sys;

/// Names the descriptor of the replica's end.
const VARIABLE: &str = "SEPTET_HANDBACK";
/// About as many as a hatch holds.
const MAX_CONNECTIONS: usize = 256;

/// The replica's end.
#[derive(Debug)]
pub struct HandBack(OwnedFd);

/// The warden's end. All that a replica has sent stays open until this is dropped.
#[derive(Debug)]
pub struct HandedBack(Socket);

impl HandBack {
    /// Takes the one that the parent made, if it made one. It works once.
    pub fn inherit() -> Option<Self> {
        crate::shared_file::inherit_named(VARIABLE).map(|channel| Self(channel.into()))
    }

    /// The `updates` are as they came, with their lengths. Never waits.
    pub fn give(&self, connection: impl AsFd, updates: &[u8]) -> io::Result<()> {
        send(&self.0, connection, updates, SendFlags::DONTWAIT)
    }
}

impl HandedBack {
    /// Makes both ends.
    pub fn pair() -> io::Result<(Self, HandBack)> {
        let (own, replicas) = Socket::pair(Domain::UNIX, Type::SEQPACKET, None)?;
        Ok((Self(own), HandBack(replicas.into())))
    }

    /// The child of `command` [inherits](HandBack::inherit) the other end.
    pub fn by_child_of(command: &mut Command) -> io::Result<Self> {
        let (own, HandBack(childs)) = Self::pair()?;
        command.env(VARIABLE, childs.as_raw_fd().to_string());
        sys::bequeath(command, vec![childs]);
        Ok(own)
    }

    /// Call it once the replica has ended, with its successor's `porter`. Never waits.
    pub fn pass_to(self, porter: &Porter) {
        let is_tcp = |it: &TcpStream| {
            SockRef::from(it).protocol().is_ok_and(|protocol| protocol == Some(Protocol::TCP))
        };
        let callers = std::iter::from_fn(|| receive(&self.0).ok()?).take(MAX_CONNECTIONS);
        for caller in callers.filter(|it| is_tcp(&it.stream) && !it.update.is_empty()) {
            let _its_client_sees_it_closed = porter.pass_again(&caller);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, UdpSocket};

    use super::*;

    #[test]
    fn only_connections_to_the_dns_port_reach_the_successor_and_all_else_is_closed() {
        let [http, dns] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [(_other, to_http), (client, to_dns)] = [&http, &dns].map(|listener| {
            let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            (client, listener.accept().unwrap().0)
        });
        let udp = UdpSocket::bind(dns.local_addr().unwrap()).unwrap();
        udp.connect(client.local_addr().unwrap()).unwrap();
        let mut porter = Porter::new().unwrap();
        let hatches = [&http, &dns].map(|it| porter.hatch(std::slice::from_ref(it)).unwrap());

        let (left, replica) = HandedBack::pair().unwrap();
        for other in [to_http.as_fd(), dns.as_fd(), udp.as_fd(), replica.0.as_fd()] {
            replica.give(other, b"forged").unwrap();
        }
        replica.give(&to_dns, b"update").unwrap();
        drop((replica, udp));
        left.pass_to(&porter);

        let caller = receive(&hatches[1].0).unwrap().unwrap();
        assert_eq!(caller.stream.peer_addr().unwrap(), client.local_addr().unwrap());
        assert_eq!(caller.update, b"update");
        assert!(hatches.iter().all(|hatch| receive(&hatch.0).is_err()), "more has come");
        UdpSocket::bind(dns.local_addr().unwrap()).expect("the old socket is closed");
    }
}
