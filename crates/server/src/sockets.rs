//! The DNS sockets. The warden makes them and keeps them open, so that queries wait in the kernel
//! while a replica restarts. Each incarnation inherits UDP sockets of its own, and no listener.
//!
//! Rule: every socket has `IP_FREEBIND`. An anycast or IPv6 address may be taken off the machine at
//! any time, and the next incarnation must still get its sockets for all the others.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::process::Command;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockRef, Socket, Type};

use crate::{Hatch, Porter, sys};

/// Lists a child's descriptors, with commas between them: the hatches for HTTP and for DNS, then
/// the UDP sockets.
const VARIABLE: &str = "SEPTET_SOCKETS";
/// Each way. The kernel grants at most `net.core.rmem_max` and `net.core.wmem_max`.
const UDP_BUFFER_BYTES: usize = 4 << 20;
const TCP_BACKLOG: i32 = 4096;
/// What a client that does not read can make the kernel hold. It would otherwise be megabytes.
const TCP_UNSENT_BYTES: u32 = 32 << 10;
/// For port 0: how many free TCP ports are tried to find one that is free for UDP too.
const PORT_TRIES: usize = 32;

/// What a server listens on.
#[derive(Debug, Default)]
pub struct Sockets {
    /// There is a thread for each, and those of one address share the work.
    pub udp: Vec<UdpSocket>,
    /// One for each address.
    pub tcp: Vec<TcpListener>,
    /// In a replica, in place of the listeners.
    pub hatch: Option<Hatch>,
}

impl Sockets {
    /// Binds one TCP listener and `workers` UDP sockets, at least one, to each address. Port 0
    /// picks a free port. An IPv6 wildcard address does not stand for IPv4 too.
    pub fn bind(addresses: &[SocketAddr], workers: usize) -> io::Result<Sockets> {
        for &address in addresses {
            let mut any_port = address;
            any_port.set_port(0);
            UdpSocket::bind(any_port).map_err(|e| explain(address, e))?;
        }
        Self::bind_even_if_absent(addresses, workers)
    }

    /// As [`Self::bind`]. An address that the machine lacks is served from when it has it.
    pub fn bind_even_if_absent(addresses: &[SocketAddr], workers: usize) -> io::Result<Sockets> {
        let mut sockets = Sockets::default();
        for &address in addresses {
            let (tcp, udp) = bind_address(address, workers).map_err(|e| explain(address, e))?;
            sockets.tcp.push(tcp);
            sockets.udp.extend(udp);
        }
        Ok(sockets)
    }

    /// Another handle on the same sockets.
    pub fn try_clone(&self) -> io::Result<Sockets> {
        Ok(Sockets {
            udp: self.udp.iter().map(UdpSocket::try_clone).collect::<Result<_, _>>()?,
            tcp: self.tcp.iter().map(TcpListener::try_clone).collect::<Result<_, _>>()?,
            hatch: self.hatch.as_ref().map(|hatch| hatch.0.try_clone().map(Hatch)).transpose()?,
        })
    }

    /// Makes the child of `command` inherit the UDP sockets, which stay open here too, and a hatch
    /// each for the connections to these listeners and to `http`. See [`Sockets::inherit`].
    pub fn pass_to(&self, http: &TcpListener, command: &mut Command) -> io::Result<Porter> {
        let mut porter = Porter::new()?;
        let hatches = [porter.hatch(std::slice::from_ref(http))?, porter.hatch(&self.tcp)?];
        let hatches = hatches.iter().map(|hatch| hatch.0.as_fd());
        let all = hatches.chain(self.udp.iter().map(AsFd::as_fd));
        let copies = all.map(|fd| fd.try_clone_to_owned()).collect::<io::Result<Vec<_>>>()?;
        let numbers: Vec<String> = copies.iter().map(|fd| fd.as_raw_fd().to_string()).collect();
        command.env(VARIABLE, numbers.join(","));
        sys::bequeath(command, copies);
        Ok(porter)
    }

    /// Takes the DNS sockets and the hatch for HTTP that the parent passed. It works once.
    pub fn inherit() -> io::Result<(Sockets, Hatch)> {
        let failure = |what: String| {
            io::Error::other(format!(
                "cannot take over the sockets: {what}. A replica must be started by its warden"
            ))
        };
        let list =
            std::env::var(VARIABLE).map_err(|_| failure(format!("{VARIABLE} is not set")))?;
        let mut adopted = list.split(',').map(|number| {
            let fd = number.parse().map_err(io::Error::other).and_then(sys::adopt);
            fd.map_err(|error| failure(format!("descriptor {number:?} in {VARIABLE}: {error}")))
        });
        let mut hatch = || match adopted.next().transpose()? {
            Some(fd) if SockRef::from(&fd).r#type()? == Type::SEQPACKET => Ok(Hatch(fd)),
            _ => Err(failure(format!("{VARIABLE} names no hatch, as if the warden were older"))),
        };
        let (http, dns) = (hatch()?, hatch()?);
        let udp = adopted.map(|fd| fd.map(UdpSocket::from)).collect::<Result<_, _>>()?;
        Ok((Sockets { udp, tcp: Vec::new(), hatch: Some(dns) }, http))
    }
}

fn bind_address(address: SocketAddr, workers: usize) -> io::Result<(TcpListener, Vec<UdpSocket>)> {
    let mut tries_left = if address.port() == 0 { PORT_TRIES } else { 0 };
    loop {
        let tcp = bind_tcp(address)?;
        let bound = tcp.local_addr()?;
        match (0..workers.max(1)).map(|i| bind_udp(bound, i == 0)).collect() {
            Err(_) if tries_left > 0 => tries_left -= 1,
            udp => return Ok((tcp, udp?)),
        }
    }
}

/// Like [`TcpListener::bind`], but the machine need not have the address yet.
pub fn listen_even_if_absent(address: SocketAddr) -> io::Result<TcpListener> {
    // The standard library's `[::]` takes IPv4 too.
    if address.ip().is_unspecified() { TcpListener::bind(address) } else { bind_tcp(address) }
}

fn bind_tcp(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open(address, Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.set_tcp_notsent_lowat(TCP_UNSENT_BYTES)?;
    socket.bind(&address.into())?;
    socket.listen(TCP_BACKLOG)?;
    Ok(socket.into())
}

pub(crate) fn open_udp(address: SocketAddr) -> io::Result<Socket> {
    let socket = open(address, Type::DGRAM)?;
    socket.set_recv_buffer_size(UDP_BUFFER_BYTES)?;
    socket.set_send_buffer_size(UDP_BUFFER_BYTES)?;
    sys::ignore_path_mtu(&socket, address.is_ipv6())?;
    match address {
        _ if !address.ip().is_unspecified() => {}
        SocketAddr::V4(_) => setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?,
        SocketAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?,
    }
    Ok(socket)
}

fn bind_udp(address: SocketAddr, is_first: bool) -> io::Result<UdpSocket> {
    let socket = open_udp(address)?;
    // The first socket asks for the port alone, and only then agrees to share it. Otherwise we
    // would silently split the queries with any other server of the same user.
    socket.set_reuse_port(!is_first)?;
    socket.bind(&address.into())?;
    socket.set_reuse_port(true)?;
    Ok(socket.into())
}

fn open(address: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), kind, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(true)?;
    }
    // Linux takes this option for IPv6 too.
    socket.set_freebind_v4(true)?;
    Ok(socket)
}

pub(crate) fn explain(address: SocketAddr, error: io::Error) -> io::Error {
    let advice = match error.kind() {
        ErrorKind::AddrInUse => "Stop the program that has this port, or choose another",
        ErrorKind::PermissionDenied => "Grant CAP_NET_BIND_SERVICE, or choose a port above 1023",
        _ => "Check that this machine has that address",
    };
    io::Error::new(error.kind(), format!("cannot listen for DNS on {address}: {error}. {advice}"))
}

/// Raises this process's limit on open files: under the usual 1,024, strangers' connections could
/// leave none for the disk.
///
/// Also makes its table of them large. Linux doubles that on demand, and each time holds up every
/// thread that opens anything, a voter too, for tens of milliseconds.
pub fn make_room_for_files() -> io::Result<()> {
    const TABLE_FILES: u64 = 8_192;
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    let last = most.min(TABLE_FILES) as i32 - 1;
    Ok(rustix::io::fcntl_dupfd_cloexec(io::stderr(), last).map(drop)?)
}
