//! How the UDP port passes from one incarnation's sockets to the next one's, with no query lost.
//!
//! Rule: no socket serves two incarnations. For a moment both sets are in one `SO_REUSEPORT`
//! group, and a program steers all datagrams to the new while the old are read to their end. That
//! program is all that a hostile incarnation could leave behind, and it is removed last of all.

use std::io::{self, ErrorKind};
use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::{Duration, Instant};

use nix::libc::{self, sock_filter};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use socket2::SockRef;

use crate::sockets::{Sockets, explain, open_udp};
use crate::sys;

/// How long the old sockets have to be read to their end.
const DRAIN_LIMIT: Duration = Duration::from_millis(150);
/// For the kernel to free the last sockets of a dead process.
const BIND_LIMIT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(1);

impl Sockets {
    /// The same listeners, and as many new UDP sockets. Those get nothing until they [`Self::join`].
    pub fn successors(&self) -> io::Result<Sockets> {
        let mut successors = Sockets::default();
        for listener in &self.tcp {
            successors.tcp.push(listener.try_clone()?);
            for _ in 0..self.workers() {
                successors.udp.push(open_udp(listener.local_addr()?)?.into());
            }
        }
        Ok(successors)
    }

    /// Binds these sockets, calls `start_server`, and only then draws all new datagrams from the `old`
    /// ones. It fails if those refuse to share the port, which [`Self::replace`] then takes.
    pub fn join(&self, old: &Sockets, start_server: impl FnOnce()) -> io::Result<()> {
        let workers = self.workers() as u32;
        let _spoiled = old.steer(&to_any_from(0, workers));
        self.bind_all()?;
        start_server();
        self.steer(&to_any_from(workers, workers))
    }

    /// Gives the holder of these sockets a moment to read what waits in them.
    pub fn await_empty(&self) {
        let watch = |socket| PollFd::new(UdpSocket::as_fd(socket), PollFlags::POLLIN);
        let mut watched: Vec<_> = self.udp.iter().map(watch).collect();
        let deadline = Instant::now() + DRAIN_LIMIT;
        loop {
            // First of all, for datagrams that had been routed before the steering began.
            thread::sleep(PAUSE);
            if poll(&mut watched, PollTimeout::ZERO) == Ok(0) || Instant::now() > deadline {
                return;
            }
        }
    }

    /// Has the port to itself from now on, whatever was done to the `old` sockets. No other
    /// process may have those open any more. After an error, other successors must take the port.
    pub fn replace(&self, old: Sockets) -> io::Result<()> {
        // Each socket that leaves a group is replaced by the last. Only the first new one keeps
        // its place until all old ones have left, and then the place is gone.
        let _ = self.steer(&[step(libc::BPF_RET | libc::BPF_K, self.workers() as u32)]);
        drop(old);
        // The kernel looks for sockets that a dead process had sent to itself when a local one closes.
        drop(UnixStream::pair());
        let deadline = Instant::now() + BIND_LIMIT;
        while let Err(error) = self.bind_all() {
            if error.kind() != ErrorKind::AddrInUse || Instant::now() > deadline {
                return Err(error);
            }
            thread::sleep(PAUSE);
        }
        self.udp.iter().try_for_each(|socket| sys::stop_steering(socket).map(drop))?;
        self.udp.chunks(self.workers()).try_for_each(ensure_one_group)
    }

    fn workers(&self) -> usize {
        self.udp.len() / self.tcp.len().max(1)
    }

    fn bind_all(&self) -> io::Result<()> {
        for (listener, sockets) in self.tcp.iter().zip(self.udp.chunks(self.workers())) {
            let address = listener.local_addr()?;
            for socket in sockets.iter().filter(|s| s.local_addr().ok() != Some(address)) {
                SockRef::from(socket).set_reuse_port(true)?;
                SockRef::from(socket).bind(&address.into()).map_err(|e| explain(address, e))?;
            }
        }
        Ok(())
    }

    fn steer(&self, program: &[sock_filter]) -> io::Result<()> {
        self.udp.iter().step_by(self.workers()).try_for_each(|first| sys::steer(first, program))
    }
}

/// A socket that left its group while these were being bound has split them into several, of which
/// one gets all datagrams. A program that is given to the first is then missing at another.
fn ensure_one_group(sockets: &[UdpSocket]) -> io::Result<()> {
    // With a number that no socket has, the kernel chooses as if there were no program.
    let neutral = [step(libc::BPF_RET | libc::BPF_K, u32::MAX)];
    for socket in &sockets[1..] {
        sys::steer(&sockets[0], &neutral)?;
        if !sys::stop_steering(socket)? {
            return Err(io::Error::other("the sockets do not share the port evenly"));
        }
    }
    Ok(())
}

/// A group numbers its sockets in the order in which they joined.
fn to_any_from(first: u32, workers: u32) -> [sock_filter; 4] {
    let random = (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM) as u32;
    [
        step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, random),
        step(libc::BPF_ALU | libc::BPF_MOD | libc::BPF_K, workers),
        step(libc::BPF_ALU | libc::BPF_ADD | libc::BPF_K, first),
        step(libc::BPF_RET | libc::BPF_A, 0),
    ]
}

fn step(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{Ipv4Addr, SocketAddr};

    #[test]
    fn sockets_that_the_old_replica_has_split_into_two_groups_give_way_to_others() {
        let old = Sockets::bind(&[(Ipv4Addr::UNSPECIFIED, 0).into()], 3).unwrap();
        let (address, split) = (old.tcp[0].local_addr().unwrap(), old.successors().unwrap());
        let hostile = open_udp(address).unwrap();
        for socket in [SockRef::from(&split.udp[0]), SockRef::from(&hostile)] {
            socket.set_reuse_port(true).and_then(|()| socket.bind(&address.into())).unwrap();
        }
        // A socket leaves its group when its address changes, and back.
        hostile.connect(&SocketAddr::from((Ipv4Addr::LOCALHOST, 9)).into()).unwrap();
        rustix::net::connect_unspec(&hostile).unwrap();
        split.join(&old, || ()).unwrap();
        drop(hostile);
        assert!(split.replace(old).is_err());

        let sound = split.successors().unwrap();
        sound.join(&split, || ()).and_then(|()| sound.replace(split)).unwrap();
    }
}
