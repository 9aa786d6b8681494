//! Keeps a replica away from its warden, and from the incarnations that come after it.
//!
//! Rule: a replica that is broken into must not reach the site key, or it could sign a ticket for
//! a successor of the attacker's own. The two run as one user, so the replica gives up its rights
//! before it reads anything that a stranger or its predecessor wrote. That cannot be undone.

use crate::Folder;
use anyhow::{Context, Result};
use landlock::{
    ABI, Access, AccessFs, BitFlags, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetStatus,
    Scope, path_beneath_rules,
};
use nix::libc;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule, sock_filter,
};
use std::path::PathBuf;

/// Linux 6.12. An older kernel enforces the part that it knows.
const LANDLOCK: ABI = ABI::V6;

/// Too new for `libc`, and the same on all architectures.
const SYS_FCHMODAT2: i64 = 452;
const SYS_SETXATTRAT: i64 = 463;

/// The bits in which `SOCK_DGRAM` and `SOCK_RAW`, which means the same here, agree.
const SOCKET_TYPE: u64 = 0b1110;

const DENIED: &[i64] = &[
    // A second process would outlive the recovery, with the site's sockets.
    libc::SYS_clone3,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_fork,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_vfork,
    // Traced by its warden, it could pass for dead, or never be reaped.
    libc::SYS_ptrace,
    // It could pin a program, with a socket in its map.
    libc::SYS_bpf,
    // Landlock does not guard a file's mode, with which the warden could be locked out.
    #[cfg(target_arch = "x86_64")]
    libc::SYS_chmod,
    libc::SYS_fchmod,
    libc::SYS_fchmodat,
    SYS_FCHMODAT2,
    libc::SYS_setxattr,
    libc::SYS_lsetxattr,
    libc::SYS_fsetxattr,
    SYS_SETXATTRAT,
    // Its operations pass no filter.
    libc::SYS_io_uring_setup,
];

/// How much of the confinement this kernel enforces.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Confinement {
    /// All.
    Full,
    /// The site key is out of reach, but the warden can be sent signals.
    Partial,
    /// No file is out of reach.
    None,
}

impl Confinement {
    /// What an operator should know, unless all is well.
    pub fn warning(self) -> Option<&'static str> {
        match self {
            Self::Full => None,
            Self::Partial => Some("a replica could stop its warden: use Linux 6.12 or later"),
            Self::None => Some("a replica can read the site key: enable Landlock in the kernel"),
        }
    }
}

/// Confines this thread, and all that it starts, to the two folders of `incarnation`. It may
/// also read the data folders `sources`.
pub fn confine(folder: &Folder, incarnation: u64, sources: &[PathBuf]) -> Result<Confinement> {
    let own = [folder.data_of(incarnation), folder.secrets_of(incarnation)];
    // To flush the entries of its own two.
    let parents = [folder.data_dir(), folder.secrets_dir()];
    limit(&[
        (&own, AccessFs::from_all(LANDLOCK) & !AccessFs::Execute),
        (&parents, AccessFs::ReadDir.into()),
        (sources, AccessFs::ReadFile | AccessFs::ReadDir),
    ])
}

/// As [`confine`], for a process that only reads what lies under `public`.
pub fn confine_to_reading(public: PathBuf) -> Result<Confinement> {
    limit(&[(&[public], AccessFs::ReadFile.into())])
}

/// As [`confine`], for a command that parses what replicas or other sites have written.
pub fn confine_to(writable: &[PathBuf], readable: &[PathBuf]) -> Result<Confinement> {
    limit(&[
        (writable, AccessFs::from_all(LANDLOCK) & !AccessFs::Execute),
        (readable, AccessFs::ReadFile.into()),
    ])
}

/// Some folders, and what may be done under them.
type Grant<'a> = (&'a [PathBuf], BitFlags<AccessFs>);

fn limit(grants: &[Grant]) -> Result<Confinement> {
    let confinement = limit_files(grants).context("cannot apply Landlock")?;
    limit_calls().context("cannot filter system calls")?;
    Ok(confinement)
}

/// Landlock also denies the memory and the descriptors of other processes, in /proc too.
fn limit_files(grants: &[Grant]) -> Result<Confinement> {
    let (all, read) = (AccessFs::from_all(LANDLOCK), AccessFs::ReadFile | AccessFs::ReadDir);
    let status = Ruleset::default()
        .handle_access(all)?
        .scope(Scope::from_all(LANDLOCK))?
        .create()?
        .add_rules(grants.iter().flat_map(|(paths, access)| path_beneath_rules(*paths, *access)))?
        // To count its cores.
        .add_rules(path_beneath_rules(["/proc", "/sys"], read))?
        .restrict_self()?;
    Ok(match status.ruleset {
        RulesetStatus::FullyEnforced => Confinement::Full,
        RulesetStatus::PartiallyEnforced => Confinement::Partial,
        RulesetStatus::NotEnforced => Confinement::None,
    })
}

fn limit_calls() -> Result<()> {
    let if_argument = |index, test, value: i32| {
        let condition = SeccompCondition::new(index, SeccompCmpArgLen::Dword, test, value as u64)?;
        SeccompRule::new(vec![condition]).map(|rule| vec![rule])
    };
    let if_first = |test, value| if_argument(0, test, value);
    let on_condition = [
        (libc::SYS_clone, if_first(SeccompCmpOp::MaskedEq(libc::CLONE_THREAD as u64), 0)?),
        // The warden's control socket.
        (libc::SYS_socket, if_first(SeccompCmpOp::Eq, libc::AF_UNIX)?),
        // A pair for datagrams can send to any local address, and so park a socket there.
        (
            libc::SYS_socketpair,
            if_argument(1, SeccompCmpOp::MaskedEq(SOCKET_TYPE), libc::SOCK_DGRAM)?,
        ),
        // Another process's limits.
        (libc::SYS_prlimit64, if_first(SeccompCmpOp::Ne, 0)?),
    ];
    let rules = DENIED.iter().map(|call| (*call, Vec::new())).chain(on_condition).collect();
    // On this error the C library falls back from clone3, whose flags no filter can see, to clone.
    let refusal = SeccompAction::Errno(libc::ENOSYS as u32);
    let machine = std::env::consts::ARCH.try_into()?;
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, refusal, machine)?;
    seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?;
    Ok(seccompiler::apply_filter(&no_second_numbers())?)
}

/// On x86-64 a kernel may know every call under a second number, for the x32 interface.
fn no_second_numbers() -> BpfProgram {
    use libc::{BPF_ABS, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    const X32: u32 = 1 << 30;
    let step = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    vec![
        step(BPF_LD | BPF_W | BPF_ABS, 0, 0), // The call's number.
        step(BPF_JMP | BPF_JGE, X32, 1),
        step(BPF_RET, libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32, 0),
        step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ]
}
