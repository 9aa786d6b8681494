//! Keeps a replica away from its warden, and from the incarnations that come after it.
//!
//! Rule: a replica that is broken into must not reach the site key, or it could sign a ticket for
//! a successor of the attacker's own. The two run as one user, so the replica gives up its rights
//! before it reads anything that a stranger or its predecessor wrote. That cannot be undone.
//! It also puts a [token](crate::token) out of reach: its PIN, files, devices and Unix sockets.
//! A token on the network is out of reach too, since a replica of a site that has a token can call
//! only the TCP ports of its peers.
//!
//! Landlock limits the files that it opens and the processes that it reaches, and lets it bind no
//! TCP port. A seccomp filter limits it to the system calls in [`syscalls`]. Its memory, threads and
//! open files have [`limits`].

pub(crate) mod limits;
mod syscalls;

use crate::Folder;
use anyhow::{Context, Result};
use landlock::{
    ABI, Access, AccessFs, AccessNet, BitFlags, LandlockStatus, NetPort, Ruleset, RulesetAttr,
    RulesetCreatedAttr, Scope, make_bitflags, path_beneath_rules,
};
use std::{os::fd::RawFd, path::PathBuf};

/// Linux 6.12. An older kernel enforces the part that it knows.
const LANDLOCK: ABI = ABI::V6;

const READ: BitFlags<AccessFs> = make_bitflags!(AccessFs::{ReadFile | ReadDir});
/// Plain files and folders only: no link, device, pipe or socket can be made.
const READ_AND_WRITE: BitFlags<AccessFs> = make_bitflags!(AccessFs::{
    ReadFile | ReadDir | WriteFile | Truncate | MakeReg | MakeDir | RemoveFile | RemoveDir | Refer
});

/// A part of the sandbox that this kernel does not enforce.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Gap {
    /// There is no Landlock, so every file of the user is within reach.
    Files,
    /// A file that may only be read can still be truncated.
    Truncation,
    /// Any TCP port can be bound, and called.
    Ports,
    /// Other processes can be sent signals.
    Signals,
    /// There is no seccomp, so every system call is allowed.
    SystemCalls,
}

impl Gap {
    /// What an operator should know, and what closes the gap.
    pub fn warning(self) -> &'static str {
        match self {
            Self::Files => "a replica can read the site key: enable Landlock in the kernel",
            Self::Truncation => {
                "a replica can truncate its predecessor's data: use Landlock of Linux 6.2 or later"
            }
            Self::Ports => {
                "a replica can take its successor's ports: use Landlock of Linux 6.7 or later"
            }
            Self::Signals => "a replica can stop its warden: use Landlock of Linux 6.12 or later",
            Self::SystemCalls => {
                "a replica can start processes that outlive it: enable seccomp in the kernel"
            }
        }
    }
}

/// What this kernel does not enforce. Fails if an intruder would outlast every recovery, unless the
/// site [is a trial](crate::trial) or its administrator has agreed.
pub(crate) fn check(config: &crate::Config, is_trial: bool) -> Result<Vec<Gap>> {
    let tried = std::thread::spawn(|| confine_to_network(&[])).join();
    let gaps = tried.expect("a panic ends the process")?;
    if let Some(gap) = gaps.iter().find(|gap| matches!(gap, Gap::Files | Gap::SystemCalls)) {
        anyhow::ensure!(
            config.allow_no_sandbox.unwrap_or(is_trial),
            "{}, or set allow_no_sandbox = true in site.toml",
            gap.warning()
        );
    }
    Ok(gaps)
}

/// Why this process must not share segments with other replicas, if its sandbox has `gaps` and it may
/// take `memory_bytes`. Without seccomp, a call of `truncate` that Landlock refuses would still break
/// the lease of a successor, and end it.
pub fn obstacle_to_segments(gaps: &[Gap], memory_bytes: u64) -> Option<&'static str> {
    if gaps.iter().any(|gap| matches!(gap, Gap::Files | Gap::Truncation | Gap::SystemCalls)) {
        return Some(
            "each recovery copies the whole zone, since the kernel cannot protect segments: use \
             Landlock of Linux 6.2 or later, and seccomp",
        );
    }
    (!limits::can_lock(memory_bytes)).then_some(
        "each recovery copies the whole zone, unless the site may lock it in memory: set \
         LimitMEMLOCK=infinity in its unit",
    )
}

/// Confines this thread, and all that it starts, to the two folders of `incarnation`. It may
/// also read the stored versions in the data folders `sources`, and listen on the `listeners`, which
/// must have been bound to ports of the caller's choice.
pub fn confine(
    folder: &Folder,
    incarnation: u64,
    sources: &[PathBuf],
    listeners: &[RawFd],
) -> Result<Vec<Gap>> {
    confine_with_calls(folder, incarnation, sources, listeners, None)
}

/// As [`confine`]. If `calls` are given, it can call no other TCP ports, at any address.
pub fn confine_with_calls(
    folder: &Folder,
    incarnation: u64,
    sources: &[PathBuf],
    listeners: &[RawFd],
    calls: Option<&[u16]>,
) -> Result<Vec<Gap>> {
    let own = [folder.data_of(incarnation), folder.secrets_of(incarnation)];
    // To flush the entries of its own two.
    let mut parents = vec![folder.data_dir(), folder.secrets_dir()];
    parents.retain(|parent| parent.is_dir());
    // Not the whole folder: whoever can open the runtime's lock file there can keep its owner out.
    let versions = sources.iter().flat_map(|it| [it.join("images"), it.join("steps")]);
    let versions = Vec::from_iter(versions.chain([folder.segments_dir()]));
    let grants =
        [(&own[..], READ_AND_WRITE), (&parents, AccessFs::ReadDir.into()), (&versions, READ)];
    enter(&grants, &[], listeners, calls)
}

/// As [`confine`], for a process that only reads what lies in these `public` folders.
pub fn confine_to_reading(public: &[PathBuf], listeners: &[RawFd]) -> Result<Vec<Gap>> {
    enter(&[(public, READ)], &[], listeners, None)
}

/// As [`confine`], for a process that needs no file, and only `calls` these TCP ports.
pub fn confine_to_network(calls: &[u16]) -> Result<Vec<Gap>> {
    enter(&[], &[], &[], Some(calls))
}

/// As [`confine`], for a command that parses what replicas or other sites have written.
pub fn confine_to(writable: &[PathBuf], readable: &[PathBuf]) -> Result<Vec<Gap>> {
    let grants = [(writable, READ_AND_WRITE), (readable, AccessFs::ReadFile.into())];
    enter(&grants, syscalls::TO_WRITE_AS_OWNER, &[], None)
}

/// Some folders, and what may be done under them.
type Grant<'a> = (&'a [PathBuf], BitFlags<AccessFs>);

fn enter(
    grants: &[Grant],
    more_calls: &[i64],
    listeners: &[RawFd],
    ports: Option<&[u16]>,
) -> Result<Vec<Gap>> {
    limits::give_up_priority().context("cannot give up CAP_SYS_NICE")?;
    let abi = apply_landlock(grants, ports).context("cannot apply Landlock")?;
    let is_filtered =
        syscalls::filter(more_calls, listeners).context("cannot filter system calls")?;
    let gaps = [
        (Gap::Files, abi < ABI::V1),
        (Gap::Truncation, abi < ABI::V3),
        (Gap::Ports, abi < ABI::V4),
        // The filter allows no call that sends a signal to another process.
        (Gap::Signals, abi < ABI::V6 && !is_filtered),
        (Gap::SystemCalls, !is_filtered),
    ];
    Ok(gaps.into_iter().filter_map(|(gap, is_open)| is_open.then_some(gap)).collect())
}

/// Landlock also denies the memory and the descriptors of other processes, in /proc too. Returns
/// the version that the kernel has.
fn apply_landlock(grants: &[Grant], calls: Option<&[u16]>) -> Result<ABI> {
    let limited = calls.map_or(AccessNet::BindTcp.into(), |_| AccessNet::from_all(LANDLOCK));
    let call =
        |port: &u16| Ok::<_, landlock::RulesetError>(NetPort::new(*port, AccessNet::ConnectTcp));
    let status = Ruleset::default()
        .handle_access(AccessFs::from_all(LANDLOCK))?
        .handle_access(limited)?
        .scope(Scope::from_all(LANDLOCK))?
        .create()?
        .add_rules(grants.iter().flat_map(|(paths, access)| path_beneath_rules(*paths, *access)))?
        .add_rules(calls.unwrap_or_default().iter().map(call))?
        // To count its cores.
        .add_rules(path_beneath_rules(["/proc", "/sys"], READ))?
        .restrict_self()?;
    Ok(match status.landlock {
        LandlockStatus::Available { effective_abi, .. } => effective_abi,
        _ => ABI::Unsupported,
    })
}

#[cfg(test)]
pub(crate) mod tests {
    use super::Gap;
    use nix::{libc::MSG_FASTOPEN, sys::socket::*};
    use std::{
        io::IoSlice,
        net::{TcpListener, TcpStream},
        os::fd::AsRawFd,
    };

    /// Runs `work` on a thread where a system `call` fails with `error`, as on another kernel.
    pub fn with_refusal<T: Send>(
        call: (i64, Vec<seccompiler::SeccompRule>),
        error: i32,
        work: impl FnOnce() -> T + Send,
    ) -> T {
        use seccompiler::{
            BpfProgram,
            SeccompAction::{Allow, Errno},
            SeccompFilter,
        };
        let machine = std::env::consts::ARCH.try_into().unwrap();
        let filter = SeccompFilter::new([call].into(), Allow, Errno(error as u32), machine);
        let filtered = || {
            seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
            work()
        };
        std::thread::scope(|scope| scope.spawn(filtered).join().unwrap())
    }

    /// A token on the network locks itself after a few wrong PINs, from whoever they come.
    #[test]
    fn a_replica_cannot_call_a_token_on_the_network() {
        let [token, peer] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, peer] = [&token, &peer].map(|it| it.local_addr().unwrap());
        let dir = tempfile::tempdir().unwrap();
        let folder = crate::Folder::new(dir.path());
        let replica = std::thread::spawn(move || {
            let gaps = super::confine_with_calls(&folder, 1, &[], &[], Some(&[peer.port()]));
            assert!(TcpStream::connect(peer).is_ok());
            // TCP Fast Open connects without `connect`, which is all that Landlock sees.
            let open = || socket(AddressFamily::Inet, SockType::Stream, SockFlag::empty(), None);
            let [first, second] = [(); 2].map(|()| open().unwrap());
            let (to, flags) =
                (SockaddrStorage::from(address), MsgFlags::from_bits_retain(MSG_FASTOPEN));
            let is_reached = TcpStream::connect(address).is_ok()
                || sendto(first.as_raw_fd(), b"1234", &to, flags).is_ok()
                || sendmsg(second.as_raw_fd(), &[IoSlice::new(b"1234")], &[], flags, Some(&to))
                    .is_ok();
            is_reached && !gaps.unwrap().contains(&Gap::Ports)
        });
        assert!(!replica.join().unwrap(), "a replica reaches the token");
    }
}
