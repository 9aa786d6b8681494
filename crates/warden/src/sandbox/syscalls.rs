//! The system calls that a confined process may make. Any other fails with `ENOSYS`.
//!
//! Rule: a call is listed only if all that it does ends with the process, or lies in files that
//! Landlock guards. Harmless calls are listed even if Septet makes none of them today, since
//! another version of a library may.
//!
//! These are left out on purpose:
//!
//! - New processes, programs and namespaces, mounts, System V and POSIX IPC, keyrings and `bpf`.
//!   Each can outlive the process.
//! - Links, devices, and a file's mode, owner, times and attributes. Landlock guards only some.
//! - Every way to send or arrange a signal, except `abort`. Under `--no-restart` the warden takes
//!   a replica that dies of SIGKILL, SIGTERM or SIGINT to have been stopped by an operator.
//! - Changes of credentials, and most of `prctl`. They clear the signal that ends a replica when
//!   its warden dies.
//! - `listen`, except on the sockets that were bound before. On any other it takes a free port,
//!   which a connection then keeps from the whole machine. No other socket can get the descriptor
//!   of one of those, since they cannot be closed or replaced.
//! - `SO_LINGER` and `TCP_ULP`. Whoever closes such a connection last would wait for its other end,
//!   and that may be the warden or the kernel's collector.
//! - `io_uring` and `clone3`, whose arguments no filter can see. On `ENOSYS` the C library falls
//!   back to `clone`.
//! - `sched_yield`, which costs its thread the rest of its time slice. Libraries call it while they
//!   spin before a sleep, and ignore its result. See `journal/yields.md`.

use anyhow::Result;
use nix::libc::*;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen,
    SeccompCmpOp::{self, Eq, Lt, MaskedEq, Ne},
    SeccompCondition, SeccompFilter, SeccompRule,
};
use std::{collections::BTreeMap, os::fd::RawFd};

/// A command that root runs makes files as the owner of the site: see [`crate::files::AsOwner`].
pub(super) const TO_WRITE_AS_OWNER: &[i64] = &[SYS_setfsuid, SYS_setfsgid];

#[rustfmt::skip]
const WITH_ANY_ARGUMENTS: &[i64] = &[
    // Memory.
    SYS_brk, SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_msync, SYS_mincore, SYS_mbind,
    SYS_get_mempolicy, SYS_membarrier, SYS_mlock,
    // Threads and signal handlers.
    SYS_futex, SYS_set_robust_list, SYS_set_tid_address, SYS_rseq, SYS_exit,
    SYS_exit_group, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending,
    SYS_rt_sigsuspend, SYS_rt_sigtimedwait, SYS_sigaltstack, SYS_restart_syscall,
    // Questions about itself and the machine.
    SYS_getpid, SYS_getppid, SYS_gettid, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid,
    SYS_getresuid, SYS_getresgid, SYS_getgroups, SYS_getcwd, SYS_getcpu, SYS_getpriority,
    SYS_getrusage, SYS_times, SYS_sched_getaffinity, SYS_sched_getparam, SYS_sched_getscheduler,
    SYS_sched_get_priority_min, SYS_sched_get_priority_max, SYS_uname, SYS_sysinfo, SYS_getrandom,
    // Time, and waiting.
    SYS_clock_gettime, SYS_clock_getres, SYS_gettimeofday, SYS_nanosleep, SYS_clock_nanosleep,
    SYS_timerfd_create, SYS_timerfd_settime, SYS_timerfd_gettime, SYS_ppoll, SYS_pselect6,
    SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_eventfd2,
    // Descriptors.
    SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_write, SYS_writev, SYS_pwrite64,
    SYS_pwritev, SYS_pwritev2, SYS_lseek, SYS_copy_file_range, SYS_dup, SYS_pipe2,
    // Files. The runtime reads past the page cache with asynchronous I/O.
    SYS_mkdirat, SYS_unlinkat, SYS_getdents64, SYS_readlinkat, SYS_faccessat,
    SYS_faccessat2, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_statfs, SYS_fstatfs, SYS_ftruncate,
    SYS_fallocate, SYS_flock, SYS_fsync, SYS_fdatasync, SYS_syncfs, SYS_readahead, SYS_io_setup,
    SYS_io_submit, SYS_io_getevents, SYS_io_cancel, SYS_io_destroy,
    // Sockets.
    SYS_bind, SYS_accept, SYS_accept4, SYS_connect, SYS_shutdown, SYS_getsockname,
    SYS_getpeername, SYS_getsockopt, SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg,
];

/// Mostly the older forms of the calls above.
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const OF_THIS_ARCHITECTURE: &[i64] = &[
    SYS_mkdir, SYS_rmdir, SYS_unlink, SYS_rename, SYS_renameat, SYS_readlink, SYS_access,
    SYS_stat, SYS_lstat, SYS_getdents, SYS_fadvise64, SYS_sync_file_range, SYS_pipe,
    SYS_poll, SYS_select, SYS_pause, SYS_epoll_create, SYS_epoll_wait, SYS_eventfd, SYS_time,
    SYS_getrlimit,
];

/// `renameat`, `sync_file_range`, `getrlimit` and `fadvise64` in the kernel's generic table, which
/// aarch64 and riscv64 use. The `libc` crate does not name them for every such target.
#[cfg(not(target_arch = "x86_64"))]
const OF_THIS_ARCHITECTURE: &[i64] = &[38, 84, 163, 223];

/// The index of an argument, and a test of its lower 32 bits against a value.
type Test = (u8, SeccompCmpOp, c_int);

/// Calls that are allowed if all the tests of any one of their entries hold.
fn with_some_arguments(listeners: &[RawFd]) -> Vec<(i64, Vec<Test>)> {
    const NEW_NAMESPACES: c_int = CLONE_NEWNS
        | CLONE_NEWCGROUP
        | CLONE_NEWUTS
        | CLONE_NEWIPC
        | CLONE_NEWUSER
        | CLONE_NEWPID
        | CLONE_NEWNET;
    /// The bits of a socket's type that are no flags.
    const TYPE: SeccompCmpOp = MaskedEq(0xf);
    /// IP options from here on belong to the packet filter, which root could change.
    const FIRST_NETFILTER_OPTION: c_int = 64;
    /// Only tells where the blocks of a file lie.
    const FS_IOC_FIEMAP: c_int = 0xc020_660b_u32.cast_signed();
    const PR_GET_AUXV: c_int = 0x4155_5856;

    let own_pid = std::process::id().cast_signed();
    let mut calls = vec![
        (SYS_clone, vec![(0, MaskedEq((CLONE_THREAD | NEW_NAMESPACES) as u64), CLONE_THREAD)]),
        (SYS_tgkill, vec![(0, Eq, own_pid), (2, Eq, SIGABRT)]),
        // Zero stands for the calling thread.
        (SYS_setpriority, vec![(0, Eq, PRIO_PROCESS as c_int), (1, Eq, 0)]),
        (SYS_sched_setaffinity, vec![(0, Eq, 0)]),
        (SYS_sched_setattr, vec![(0, Eq, 0)]),
        // From there on, advice takes pages away from the whole machine.
        (SYS_madvise, vec![(2, Lt, MADV_HWPOISON)]),
        (SYS_renameat2, vec![(4, MaskedEq(!u64::from(RENAME_NOREPLACE)), 0)]),
        // A pair for datagrams could send to any local address, and so park a socket there.
        (SYS_socketpair, vec![(0, Eq, AF_UNIX), (1, TYPE, SOCK_STREAM)]),
    ];
    // Landlock lets any file be opened in the fourth access mode, and that breaks a lease on it.
    for mode in [O_RDONLY, O_WRONLY, O_RDWR] {
        calls.push((SYS_openat, vec![(2, MaskedEq(3), mode)]));
        #[cfg(target_arch = "x86_64")]
        calls.push((SYS_open, vec![(1, MaskedEq(3), mode)]));
    }
    // TCP Fast Open would connect without asking Landlock.
    for (call, flags) in [(SYS_sendto, 3), (SYS_sendmsg, 2), (SYS_sendmmsg, 3)] {
        calls.push((call, vec![(flags, MaskedEq(MSG_FASTOPEN as u64), 0)]));
    }
    calls.extend(listeners.iter().map(|socket| (SYS_listen, vec![(0, Eq, *socket)])));
    let spares_listeners = |index| {
        // An entry needs at least one test.
        Vec::from_iter(listeners.iter().chain(&[-1]).map(|socket| (index, Ne, *socket)))
    };
    calls.extend([(SYS_close, spares_listeners(0)), (SYS_dup3, spares_listeners(1))]);
    #[cfg(target_arch = "x86_64")]
    calls.push((SYS_dup2, spares_listeners(1)));
    // Landlock's rules for ports do not bind other protocols, such as MPTCP.
    for family in [AF_INET, AF_INET6] {
        for (kind, protocol) in [(SOCK_STREAM, IPPROTO_TCP), (SOCK_DGRAM, IPPROTO_UDP)] {
            let tests = |protocol| vec![(0, Eq, family), (1, TYPE, kind), (2, Eq, protocol)];
            calls.extend([0, protocol].map(|protocol| (SYS_socket, tests(protocol))));
        }
    }
    for level in [IPPROTO_IP, IPPROTO_IPV6] {
        calls.push((SYS_setsockopt, vec![(1, Eq, level), (2, Lt, FIRST_NETFILTER_OPTION)]));
    }
    // A connection that lacks the first option keeps all others from its port, and outlives the process.
    // With the second, new sockets could join those of the successor, and split their group.
    let tests =
        vec![(1, Eq, SOL_SOCKET), (2, Ne, SO_REUSEADDR), (2, Ne, SO_REUSEPORT), (2, Ne, SO_LINGER)];
    calls.push((SYS_setsockopt, tests));
    // Root clears `SO_REUSEADDR` by ending a repair.
    calls.push((SYS_setsockopt, vec![(1, Eq, IPPROTO_TCP), (2, Ne, TCP_ULP), (2, Ne, TCP_REPAIR)]));
    let mut one_of = |call, index, values: &[c_int]| {
        calls.extend(values.iter().map(|value| (call, vec![(index, Eq, *value)])));
    };
    one_of(SYS_setsockopt, 1, &[IPPROTO_UDP]);
    one_of(SYS_fcntl, 1, &[F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_DUPFD, F_DUPFD_CLOEXEC]);
    let requests = [FIONBIO, FIONREAD, FIOCLEX, TIOCOUTQ, TCGETS, TCGETS2, TIOCGWINSZ];
    one_of(SYS_ioctl, 1, &requests.map(|request| request as c_int));
    one_of(SYS_ioctl, 1, &[FS_IOC_FIEMAP]);
    one_of(SYS_prctl, 0, &[PR_SET_NAME, PR_GET_NAME, PR_SET_VMA, PR_GET_AUXV]);
    one_of(SYS_prctl, 0, &[PR_SET_THP_DISABLE, PR_GET_THP_DISABLE, PR_SET_TIMERSLACK]);
    calls
}

/// Limits this thread, and all that it starts, to the calls above and to `more`. Returns false if
/// the kernel has no seccomp filters.
pub(super) fn filter(more: &[i64], listeners: &[RawFd]) -> Result<bool> {
    let always = [WITH_ANY_ARGUMENTS, OF_THIS_ARCHITECTURE, more].concat();
    let mut rules: BTreeMap<_, _> = always.into_iter().map(|call| (call, Vec::new())).collect();
    for (call, tests) in with_some_arguments(listeners) {
        let condition = |(index, test, value): Test| {
            SeccompCondition::new(
                index,
                SeccompCmpArgLen::Dword,
                test,
                value.cast_unsigned().into(),
            )
        };
        let conditions = tests.into_iter().map(condition).collect::<Result<_, _>>()?;
        rules.entry(call).or_default().push(SeccompRule::new(conditions)?);
    }
    // It may read its own limits. Root could raise them, and one on CPU time ends in SIGKILL.
    let is_zero = |index| SeccompCondition::new(index, SeccompCmpArgLen::Qword, Eq, 0);
    rules.insert(SYS_prlimit64, vec![SeccompRule::new(vec![is_zero(0)?, is_zero(2)?])?]);
    let refusal = SeccompAction::Errno(ENOSYS as u32);
    let machine = std::env::consts::ARCH.try_into()?;
    let filter = SeccompFilter::new(rules, refusal, SeccompAction::Allow, machine)?;
    match seccompiler::apply_filter(&BpfProgram::try_from(filter)?) {
        Err(seccompiler::Error::Seccomp(error))
            if matches!(error.raw_os_error(), Some(ENOSYS | EINVAL)) =>
        {
            Ok(false)
        }
        applied => Ok(applied.map(|()| true)?),
    }
}
