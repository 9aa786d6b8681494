//! The edge of the system, and with `shared_file` the only `unsafe` code: batches of datagrams,
//! sockets that pass from one process to another, and a thread's time slice.
//!
//! The `sendmmsg` of `nix` gives all datagrams of a batch the same control message, and each of
//! our replies needs its own source address. So this module calls libc.

#![allow(unsafe_code)]

use std::net::{IpAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Mutex, PoisonError};
use std::{io, mem, ptr};

use nix::errno::Errno;
use nix::libc::{self, c_int, cmsghdr, in_pktinfo, in6_pktinfo, iovec, mmsghdr, sockaddr_in6};
use nix::sys::socket::{setsockopt, sockopt};

/// The most datagrams for one system call.
pub const BATCH: usize = 32;
/// Holds any datagram, so that an update is never judged by a part of it. Pages that nothing
/// reaches cost no memory, and the odd size spreads the slots over the processor's cache.
const SLOT_BYTES: usize = (1 << 16) + 192;

/// The two ends of a datagram: who sent it, and which of our addresses it was for.
#[derive(Clone, Copy)]
pub struct Peer {
    /// Large enough for either family.
    address: sockaddr_in6,
    address_bytes: libc::socklen_t,
    control: Control,
    /// Zero unless the socket is bound to a wildcard address.
    control_bytes: usize,
}

/// Room for the one control message that our sockets ask for.
#[derive(Clone, Copy)]
#[repr(C)]
struct Control {
    header: cmsghdr,
    info: PacketInfo,
}

#[derive(Clone, Copy)]
#[repr(C)]
union PacketInfo {
    v4: in_pktinfo,
    v6: in6_pktinfo,
}

impl Peer {
    /// The sender's address.
    #[inline]
    pub fn ip(&self) -> IpAddr {
        match c_int::from(self.address.sin6_family) {
            // A `sockaddr_in` has its address where a `sockaddr_in6` has its flow.
            libc::AF_INET => self.address.sin6_flowinfo.to_ne_bytes().into(),
            _ => IpAddr::from(self.address.sin6_addr.s6_addr).to_canonical(),
        }
    }

    /// The sender's port, which both families have in the same place.
    pub fn port(&self) -> u16 {
        u16::from_be(self.address.sin6_port)
    }

    /// Turns the destination of a query into the source of its reply (RFC 2181 §4.1). The routing
    /// table chooses the interface, which need not be the one that the query came by.
    fn turn_around(&mut self) {
        match (self.control.header.cmsg_level, self.control.header.cmsg_type) {
            _ if self.control_bytes == 0 => {}
            (libc::IPPROTO_IP, libc::IP_PKTINFO) => self.control.info.v4.ipi_ifindex = 0,
            (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                // SAFETY: the union starts zeroed, and any bytes are a valid `in6_pktinfo`.
                let info = unsafe { &mut self.control.info.v6 };
                if !std::net::Ipv6Addr::from(info.ipi6_addr.s6_addr).is_unicast_link_local() {
                    info.ipi6_ifindex = 0;
                }
            }
            _ => self.control_bytes = 0,
        }
    }
}

/// A batch of datagrams, from one socket or several.
pub struct Inbox {
    slots: Vec<u8>,
    peers: [Peer; BATCH],
    lengths: [usize; BATCH],
    count: usize,
}

impl Default for Inbox {
    fn default() -> Inbox {
        // SAFETY: a `Peer` is made of integers.
        let peers = unsafe { mem::zeroed() };
        Inbox { slots: vec![0; BATCH * SLOT_BYTES], peers, lengths: [0; BATCH], count: 0 }
    }
}

impl Inbox {
    /// Makes room for the next batch.
    pub fn clear(&mut self) {
        self.count = 0;
    }

    /// Whether it has a whole batch.
    pub fn is_full(&self) -> bool {
        self.count == BATCH
    }

    /// Adds the datagrams that the socket holds, as far as there is room. It does not wait.
    pub fn receive(&mut self, socket: BorrowedFd) -> io::Result<()> {
        let (mut headers, mut vectors) = empty_batch();
        let places = self.peers.iter_mut().zip(self.slots.chunks_exact_mut(SLOT_BYTES));
        let places = places.skip(self.count);
        for ((header, vector), (peer, slot)) in headers.iter_mut().zip(&mut vectors).zip(places) {
            *vector = iovec { iov_base: slot.as_mut_ptr().cast(), iov_len: slot.len() };
            let header = &mut header.msg_hdr;
            (header.msg_iov, header.msg_iovlen) = (vector, 1);
            header.msg_name = (&raw mut peer.address).cast();
            header.msg_namelen = size_of::<sockaddr_in6>() as _;
            header.msg_control = (&raw mut peer.control).cast();
            header.msg_controllen = size_of::<Control>() as _;
        }
        let (fd, room, flags) = (socket.as_raw_fd(), BATCH - self.count, libc::MSG_DONTWAIT);
        // SAFETY: each of the first `room` headers points to buffers of the stated sizes, which
        // outlive the call and are not otherwise in use.
        let received = unsafe {
            libc::recvmmsg(fd, headers.as_mut_ptr(), room as _, flags as _, ptr::null_mut())
        };
        let received = match Errno::result(received) {
            // Another thread was faster.
            Err(Errno::EAGAIN) => 0,
            outcome => outcome? as usize,
        };
        for (i, header) in (self.count..).zip(&headers[..received]) {
            self.lengths[i] = header.msg_len as usize;
            let peer = &mut self.peers[i];
            peer.address_bytes = header.msg_hdr.msg_namelen.min(size_of::<sockaddr_in6>() as _);
            peer.control_bytes = size_of::<Control>().min(header.msg_hdr.msg_controllen as _);
            peer.turn_around();
        }
        self.count += received;
        Ok(())
    }

    /// Each with its sender.
    pub fn datagrams(&self) -> impl ExactSizeIterator<Item = (&Peer, &[u8])> {
        (0..self.count).map(|i| (&self.peers[i], &self.slots[i * SLOT_BYTES..][..self.lengths[i]]))
    }
}

/// Sends up to [`BATCH`] datagrams without waiting. One that the kernel refuses is dropped, as the
/// network might have done: a stranger chose its address.
#[inline]
pub fn send<'a>(socket: &impl AsRawFd, datagrams: impl IntoIterator<Item = (&'a Peer, &'a [u8])>) {
    let (mut headers, mut vectors) = empty_batch();
    let mut count = 0;
    for ((header, vector), (peer, bytes)) in headers.iter_mut().zip(&mut vectors).zip(datagrams) {
        *vector = iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let header = &mut header.msg_hdr;
        (header.msg_iov, header.msg_iovlen) = (vector, 1);
        header.msg_name = (&raw const peer.address).cast_mut().cast();
        header.msg_namelen = peer.address_bytes;
        header.msg_control = (&raw const peer.control).cast_mut().cast();
        header.msg_controllen = peer.control_bytes as _;
        count += 1;
    }
    let mut unsent = &mut headers[..count];
    while !unsent.is_empty() {
        let (fd, flags) = (socket.as_raw_fd(), libc::MSG_DONTWAIT);
        // SAFETY: each header points to bytes of the stated sizes, which are borrowed for the
        // whole of this function. The kernel only reads them.
        let sent =
            unsafe { libc::sendmmsg(fd, unsent.as_mut_ptr(), unsent.len() as _, flags as _) };
        unsent = &mut unsent[sent.max(1) as usize..];
    }
}

fn empty_batch() -> ([mmsghdr; BATCH], [iovec; BATCH]) {
    // SAFETY: both are made of integers and raw pointers.
    unsafe { mem::zeroed() }
}

/// Makes a socket ignore ICMP's reports of a small path MTU. A forged one would get our replies
/// fragmented, and a forged fragment could then replace NS records and glue, which are unsigned.
pub fn ignore_path_mtu(socket: &impl AsRawFd, ipv6: bool) -> io::Result<()> {
    let (level, option, value) = match ipv6 {
        false => (libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_OMIT),
        true => (libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_OMIT),
    };
    set_option(socket, level, option, value)
}

/// Has `program` choose among the sockets that share a port with this one.
pub fn steer(socket: &UdpSocket, program: &[libc::sock_filter]) -> io::Result<()> {
    let program = libc::sock_fprog { len: program.len() as _, filter: program.as_ptr().cast_mut() };
    Ok(setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
}

/// Removes any such program, whoever gave it. False if there was none.
pub fn stop_steering(socket: &UdpSocket) -> io::Result<bool> {
    match set_option(socket, libc::SOL_SOCKET, libc::SO_DETACH_REUSEPORT_BPF, 0) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

fn set_option(socket: &impl AsRawFd, level: c_int, option: c_int, value: c_int) -> io::Result<()> {
    let (value, size) = ((&raw const value).cast(), size_of::<c_int>() as _);
    // SAFETY: the value is a `c_int` that outlives the call.
    Errno::result(unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, value, size) })?;
    Ok(())
}

/// Leaves these descriptors open in the children of `command`, and in no others.
pub fn bequeath(command: &mut Command, descriptors: Vec<OwnedFd>) {
    let keep_open = move || descriptors.iter().try_for_each(|fd| set_flags(fd.as_raw_fd(), 0));
    // SAFETY: between fork and exec the closure only calls `fcntl`, which is async-signal-safe.
    unsafe { command.pre_exec(keep_open) };
}

/// Has the kernel kill the children of `command` when the thread that spawned them ends, from their
/// first instruction on.
pub fn kill_with_parent(command: &mut Command) {
    let fasten = || Ok(nix::sys::prctl::set_pdeathsig(nix::sys::signal::SIGKILL)?);
    // SAFETY: between fork and exec the closure makes one system call, and allocates nothing.
    unsafe { command.pre_exec(fasten) };
}

/// Takes a descriptor that the parent process left open. Each can be taken once.
pub fn adopt(fd: RawFd) -> io::Result<OwnedFd> {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _guard = ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner);
    // SAFETY: this reads no memory, and fails if the descriptor is not open.
    let flags = Errno::result(unsafe { libc::fcntl(fd, libc::F_GETFD) })?;
    if fd <= libc::STDERR_FILENO || flags & libc::FD_CLOEXEC != 0 {
        return Err(io::Error::other("it was not inherited, or has been taken already"));
    }
    set_flags(fd, libc::FD_CLOEXEC)?;
    // SAFETY: it is open, and has no owner: all that this process opens or adopts is marked
    // close-on-exec, and this was not.
    Ok(unsafe { OwnedFd::from_raw_fd(fd) })
}

fn set_flags(fd: RawFd, flags: c_int) -> io::Result<()> {
    // SAFETY: this reads no memory, and fails if the descriptor is not open.
    Errno::result(unsafe { libc::fcntl(fd, libc::F_SETFD, flags) })?;
    Ok(())
}

/// Whether a time daemon has set the clock: see adjtimex(2).
pub fn is_clock_synchronized() -> bool {
    // SAFETY: the structure holds only integers. With no mode set, the call only fills it in.
    let (state, clock) = unsafe {
        let mut clock: libc::timex = mem::zeroed();
        (libc::adjtimex(&raw mut clock), clock)
    };
    state >= 0 && are_measured(clock.maxerror, clock.esterror)
}

/// The kernel begins with errors of 16 s. Some releases of ntpd write that 16 as microseconds when they
/// start, before any reply. The flag `STA_UNSYNC` is no help: they clear it, and chrony may leave it set.
fn are_measured(max_error_us: libc::c_long, estimated_error_us: libc::c_long) -> bool {
    max_error_us < 16_000_000 && estimated_error_us != 16
}

/// Has a TCP socket that is not yet connected, or those that it accepts, begin with a receive buffer of
/// `bytes`, as far as `net.core.rmem_max` allows. The kernel may still enlarge it. Before Linux 5.14 it
/// could not, so there this fails and changes nothing.
pub fn start_with_receive_buffer(socket: &impl AsFd, bytes: usize) -> io::Result<()> {
    const SO_BUF_LOCK: c_int = 72;
    let unlock = || {
        let (descriptor, locks) = (socket.as_fd().as_raw_fd(), c_int::default());
        let (value, length) = ((&raw const locks).cast(), size_of_val(&locks) as libc::socklen_t);
        // SAFETY: the call reads only that integer.
        match unsafe { libc::setsockopt(descriptor, libc::SOL_SOCKET, SO_BUF_LOCK, value, length) }
        {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    unlock()?;
    socket2::SockRef::from(socket).set_recv_buffer_size(bytes)?;
    unlock()
}

/// Says whether the calling thread, and those that it starts, work in short bursts for which others wait.
///
/// Such a thread asks for a short time slice. From Linux 6.12 it then takes a busy core as soon as it wakes,
/// and not when the other's slice ends. Its share of the cores stays the same, so no thread can starve another.
pub fn set_thread_urgent(is_urgent: bool) {
    const SLICE_NS: u64 = 300_000;
    let Ok(nice) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: nice,
        sched_priority: 0,
        // Zero stands for the usual slice.
        sched_runtime: if is_urgent { SLICE_NS } else { 0 },
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, whose size it is told. A refusal changes nothing.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_start_of_ntpd_does_not_pass_for_a_clock_that_is_set() {
        let errors_us = [(16_000_000, 16_000_000), (16, 16), (1_516, 16), (25_000, 0), (900, 120)];
        let verdicts = errors_us.map(|(max, estimated)| super::are_measured(max, estimated));
        assert_eq!(verdicts, [false, false, false, true, true]);
    }
}
