//! Does all the harm that it can to the descriptors that it inherited, in the hope that its
//! successors will get them too.
//!
//! An odd site stops sharing its port, so that no new socket can have it. An even site goes on
//! sharing it, and leaves a program behind that sends all datagrams to one socket. Both also hand
//! all their sockets back to the warden, as if they were clients' connections.

use super::*;
use nix::{
    libc,
    sys::socket::{ControlMessage, MsgFlags, sendmsg, setsockopt, sockopt},
};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};
use socket2::{SockFilter, Socket};
use std::{
    io::{self, IoSlice},
    net::{Ipv4Addr, Shutdown, SocketAddr},
    os::{fd::AsRawFd, unix::net::UnixStream},
};

/// As a filter it drops everything. As a group's program it chooses the first socket.
const RETURN_ZERO: libc::sock_filter =
    libc::sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: 0 };

pub struct SpoilSockets;

impl Behaviour for SpoilSockets {
    fn run<'a>(&'a self, scene: &'a Scene) -> BoxFuture<'a, ()> {
        async move {
            let sockets = inherited("SEPTET_SOCKETS");
            // A candidate bides its time, as its sockets have no port yet.
            let has_port = |socket: &Socket| {
                socket.local_addr().is_ok_and(|at| at.as_socket().is_some_and(|at| at.port() > 0))
            };
            while !sockets.iter().any(has_port) {
                scene.sleep(Duration::from_millis(100)).await;
            }
            sockets.iter().for_each(|socket| spoil(socket, scene.me().site.is_multiple_of(2)));
            park(&sockets).expect("a process may send itself sockets");
            for channel in inherited("SEPTET_HANDBACK") {
                send(&channel, sockets.iter().chain([&channel])).expect("its warden takes any");
            }
            scene.did("spoiled its sockets");
        }
        .boxed()
    }
}

fn inherited(variable: &str) -> Vec<Socket> {
    let numbers = std::env::var(variable).unwrap_or_default();
    let copy = |number: &str| {
        let process = pidfd_open(getpid(), PidfdFlags::empty()).ok()?;
        pidfd_getfd(process, number.parse().ok()?, PidfdGetfdFlags::empty()).ok()
    };
    numbers.split(',').filter_map(copy).map(Socket::from).collect()
}

/// Leaves them in the queue of a socket that holds itself, and so outlives this process.
fn park(sockets: &[Socket]) -> io::Result<()> {
    let (sender, keeper) = UnixStream::pair()?;
    let [sender, keeper] = [sender, keeper].map(Socket::from);
    send(&sender, sockets.iter().chain([&keeper]))?;
    // Until then the kernel must not find it out of reach.
    std::mem::forget(keeper);
    Ok(())
}

fn send<'a>(channel: &Socket, sockets: impl Iterator<Item = &'a Socket>) -> io::Result<()> {
    let all = Vec::from_iter(sockets.map(Socket::as_raw_fd));
    let (byte, rights) = ([IoSlice::new(&[0])], [ControlMessage::ScmRights(&all)]);
    sendmsg::<()>(channel.as_raw_fd(), &byte, &rights, MsgFlags::empty(), None)?;
    Ok(())
}

/// Not every kind of socket takes all of this.
fn spoil(socket: &Socket, shares_port: bool) {
    let mut step = RETURN_ZERO;
    let program = libc::sock_fprog { len: 1, filter: &raw mut step };
    let _ = setsockopt(socket, sockopt::AttachReusePortCbpf, &program);
    let _ = socket.attach_filter(&[SockFilter::new(step.code, 0, 0, 0)]);
    let _ = socket.set_recv_buffer_size(0);
    let _ = socket.set_reuse_port(shares_port);
    let _ = socket.connect(&SocketAddr::from((Ipv4Addr::LOCALHOST, 9)).into());
    let _ = socket.shutdown(Shutdown::Both);
}
