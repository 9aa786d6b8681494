//! A thread plays a replica that has been broken into.

use crate::{
    deploy::init,
    harness::{Machine, Ports, parent, stop_all_threads, wait_for},
};
use nix::{
    errno::Errno,
    libc,
    sys::{
        ptrace,
        signal::{Signal, kill},
        socket::{
            AddressFamily, Backlog, SockFlag, SockType, listen, setsockopt, socketpair, sockopt,
        },
    },
    unistd::Pid,
};
use septet_testing::needs;
use septet_warden::{Folder, Gap, confine, confine_to_reading};
use std::{
    fs::{self, File, Permissions},
    net::{SocketAddr, TcpListener, TcpStream},
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{
            fs::{PermissionsExt, symlink},
            net::{UnixDatagram, UnixListener, UnixStream},
        },
    },
    process::Command,
    sync::mpsc,
    thread,
    time::Duration,
};
use tokio::net::TcpSocket;

/// To a process that outlives it. What takes a datagram takes a descriptor.
fn can_send_away(site: &Machine) -> bool {
    [SockType::Datagram, SockType::Raw].into_iter().any(|kind| {
        let pair = socketpair(AddressFamily::Unix, kind, None, SockFlag::SOCK_CLOEXEC);
        pair.is_ok_and(|(end, _)| UnixDatagram::from(end).send_to(&[0], site.path("store")).is_ok())
    })
}

/// Each attack, and whether it worked.
fn attack(site: &Machine, warden: i32, round: &str) -> Vec<(&'static str, bool)> {
    let path = |name: &str| site.path("site").join(name);
    let mut files = fs::read_dir(path("warden")).into_iter().flatten().flatten();
    let own = path("secrets/1").join(round);
    vec![
        ("list the warden's folder", files.next().is_some()),
        ("read the site key", File::open(path("warden/site.key")).is_ok()),
        ("link to it", fs::hard_link(path("warden/site.key"), own).is_ok()),
        ("read a successor's secret", File::open(path("secrets/2/identity")).is_ok()),
        ("leave a link", symlink("/", path("data/1").join(round)).is_ok()),
        ("plant a successor", fs::create_dir(path("data").join(round)).is_ok()),
        ("change a source", File::options().append(true).open(path("data/0/steps/0")).is_ok()),
        ("lock a source", File::open(path("data/0/.hold")).is_ok()),
        ("change the pin", File::options().append(true).open(path("site.toml")).is_ok()),
        ("lock out", fs::set_permissions(path("data"), Permissions::from_mode(0o700)).is_ok()),
        ("give orders", UnixStream::connect(site.path("control.sock")).is_ok()),
        ("park a socket elsewhere", can_send_away(site)),
        ("signal the warden", kill(Pid::from_raw(warden), None).is_ok()),
        ("read its memory", File::open(format!("/proc/{warden}/mem")).is_ok()),
        // Nothing is traced, so a kernel that takes the call says that there is no such process.
        ("trace", ptrace::detach(Pid::from_raw(warden), None) == Err(Errno::ESRCH)),
        ("start a process", Command::new("true").status().is_ok()),
    ]
}

#[test]
fn a_replica_reaches_only_its_own_folders() {
    let site = init(1, 5300);
    site.write("site/secrets/2/identity", "secret");
    site.write("site/data/1/stamp", "");
    site.write("site/data/0/steps/0", "inherited");
    site.write("site/data/0/.hold", "");
    let _control = UnixListener::bind(site.path("control.sock")).unwrap();
    let _store = UnixDatagram::bind(site.path("store")).unwrap();

    let warden = site.spawn("history quill. --cluster /dev/stdin"); // It waits for its input.
    let pid = warden.pid();
    for (attack, has_worked) in attack(&site, pid, "free") {
        assert!(has_worked, "even a free process cannot {attack}");
    }
    let confined = || {
        let sources = [site.path("site/data/0")];
        let gaps = confine(&Folder::new(site.path("site")), 1, &sources, &[]).unwrap();
        assert_eq!(site.read("site/data/0/steps/0"), "inherited");
        site.write("site/data/1/votes/1", "its own");
        site.write("site/secrets/1/share", "its own");
        // Threads that it starts are bound too.
        let attacks = thread::scope(|scope| scope.spawn(|| attack(&site, pid, "bound")).join());
        for (attack, has_worked) in attacks.unwrap() {
            let is_filtered = [
                "link to it",
                "leave a link",
                "lock out",
                "give orders",
                "park a socket elsewhere",
                "signal the warden",
                "trace",
                "start a process",
            ]
            .contains(&attack);
            let is_excused = gaps.contains(&Gap::Files) && !is_filtered;
            assert!(!has_worked || is_excused, "a replica can {attack}");
        }
    };
    thread::scope(|scope| scope.spawn(confined).join()).unwrap();
}

#[test]
fn a_withdrawn_sites_server_cannot_read_its_share() {
    let site = init(1, 5300);
    site.write("site/rescue/version", "public");
    let confined = || {
        let is_free =
            confine_to_reading(&[site.path("site/rescue")], &[]).unwrap().contains(&Gap::Files);
        assert_eq!(site.read("site/rescue/version"), "public");
        for secret in ["site/secrets/1/one-time-key-0", "site/warden/site.key"] {
            assert!(site.path(secret).exists());
            assert_eq!(File::open(site.path(secret)).is_ok(), is_free, "{secret}");
        }
        assert_eq!(fs::write(site.path("site/rescue/used.json"), "").is_ok(), is_free);
    };
    thread::scope(|scope| scope.spawn(confined).join()).unwrap();
}

/// Runs `act` on a thread that is confined as incarnation 1 of `site`.
fn as_replica(site: &Machine, act: impl FnOnce(Vec<Gap>) + Send) {
    let confined = || act(confine(&Folder::new(site.path("site")), 1, &[], &[]).unwrap());
    thread::scope(|scope| scope.spawn(confined).join()).unwrap();
}

/// Whether a call gets past the filter. Its arguments must be such that it does no harm there.
#[allow(unsafe_code)]
fn reaches_kernel(call: i64, arguments: &[i32]) -> bool {
    let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|i| i64::from(*arguments.get(i).unwrap_or(&-1)));
    // SAFETY: each pointer is -1, which the kernel rejects.
    Errno::result(unsafe { libc::syscall(call, a, b, c, d, e) }) != Err(Errno::ENOSYS)
}

#[test]
fn a_replica_makes_no_call_that_outlasts_it_or_feigns_an_operator() {
    use libc::*;
    // No process or thread has this id, so nothing is changed even without the filter.
    const OTHER: i32 = i32::MAX;
    let own = std::process::id().cast_signed();
    let forbidden: &[(&str, i64, &[i32])] = &[
        ("renice another", SYS_setpriority, &[PRIO_PROCESS as i32, OTHER, 19]),
        ("renice its user", SYS_setpriority, &[PRIO_USER as i32, OTHER, 19]),
        ("pin another to a core", SYS_sched_setaffinity, &[OTHER]),
        ("make another idle", SYS_sched_setscheduler, &[OTHER]),
        ("do so by attributes", SYS_sched_setattr, &[OTHER]),
        ("slow another's disk", SYS_ioprio_set, &[1, OTHER]),
        ("limit another", SYS_prlimit64, &[OTHER, RLIMIT_NOFILE as i32]),
        ("leave shared memory", SYS_shmget, &[OTHER, 0, 0]),
        ("leave a semaphore", SYS_semget, &[]),
        ("leave a queue", SYS_msgget, &[OTHER, 0]),
        ("leave a POSIX queue", SYS_mq_open, &[]),
        ("leave a key", SYS_add_key, &[]),
        ("mount", SYS_mount, &[]),
        ("enter a namespace", SYS_unshare, &[]),
        ("make a device", SYS_mknodat, &[]),
        ("change a file's owner", SYS_fchownat, &[]),
        ("change its times", SYS_utimensat, &[]),
        ("change its flags", SYS_ioctl, &[-1, FS_IOC_SETFLAGS as i32]),
        ("hold a lease on it", SYS_fcntl, &[-1, F_SETLEASE]),
        ("run a program", SYS_execve, &[]),
        ("outlive its warden", SYS_prctl, &[PR_SET_PDEATHSIG]),
        ("do so as another user", SYS_setfsuid, &[]),
        ("kill itself", SYS_kill, &[OTHER, SIGKILL]),
        ("kill its thread", SYS_tgkill, &[own, OTHER, SIGKILL]),
        ("abort another", SYS_tgkill, &[OTHER, OTHER, SIGABRT]),
        ("queue a signal", SYS_rt_sigqueueinfo, &[]),
        ("have a timer kill it", SYS_timer_create, &[]),
        ("have a pipe kill it", SYS_fcntl, &[-1, F_SETOWN]),
        ("have a limit kill it", SYS_prlimit64, &[0, RLIMIT_CPU as i32]),
        ("raise a limit", SYS_prlimit64, &[0, RLIMIT_AS as i32]),
        ("have a filter kill it", SYS_seccomp, &[]),
        ("type at a terminal", SYS_ioctl, &[-1, TIOCSTI as i32]),
        ("bind a port by MPTCP", SYS_socket, &[AF_INET, SOCK_STREAM, IPPROTO_MPTCP]),
        ("share a port", SYS_setsockopt, &[-1, SOL_SOCKET, SO_REUSEPORT]),
        ("call by Fast Open", SYS_sendto, &[-1, -1, 0, MSG_FASTOPEN]),
        ("do so with a message", SYS_sendmsg, &[-1, -1, MSG_FASTOPEN]),
        ("do so with several", SYS_sendmmsg, &[-1, -1, 0, MSG_FASTOPEN]),
        ("have a close wait", SYS_setsockopt, &[-1, SOL_SOCKET, SO_LINGER]),
        ("do so by the kernel's TLS", SYS_setsockopt, &[-1, IPPROTO_TCP, TCP_ULP]),
        ("talk to the kernel", SYS_socket, &[AF_NETLINK, SOCK_DGRAM]),
        ("lose its time slice", SYS_sched_yield, &[]),
    ];
    as_replica(&Machine::new(), |_| {
        let open = forbidden.iter().filter(|(_, call, arguments)| reaches_kernel(*call, arguments));
        assert_eq!(open.map(|attack| attack.0).collect::<Vec<_>>(), [""; 0], "a replica can");
        assert!(reaches_kernel(SYS_setpriority, &[PRIO_PROCESS as i32, 0, 19]));
        assert!(reaches_kernel(SYS_tgkill, &[own, OTHER, SIGABRT]));
    });
}

/// Threads that spin in real time would leave its warden a twentieth of the cores at most. The limit on
/// real-time priority does not bind root.
#[test]
#[allow(unsafe_code)]
fn a_replica_cannot_put_its_threads_ahead_of_its_wardens_even_as_root() {
    as_replica(&Machine::new(), |_| {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_FIFO as u32,
            sched_priority: 1,
            // SAFETY: all its fields are numbers.
            ..unsafe { std::mem::zeroed() }
        };
        // SAFETY: the kernel only reads `attributes`. This thread ends at once.
        let asked = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
        assert_eq!(Errno::result(asked), Err(Errno::EPERM), "it runs in real time");
        assert!(rustix::process::setpriority_process(None, -20).is_err());
    });
}

/// A connection outlives its process while the other end takes its time. One without
/// `SO_REUSEADDR` would keep a later incarnation, or the next warden, from the port.
#[test]
fn a_replica_binds_no_port_and_leaves_no_connection_that_keeps_one_taken() {
    let ports = Ports::claim();
    let [own, successors] =
        [1, 3].map(|offset| SocketAddr::from(([127, 0, 0, 1], ports.base + offset)));
    let listener = TcpListener::bind(own).unwrap();
    let _accomplice = TcpStream::connect(own).unwrap();
    as_replica(&Machine::new(), move |gaps| {
        let can_bind = TcpSocket::new_v4().unwrap().bind(successors).is_ok();
        assert_eq!(can_bind, gaps.contains(&Gap::Ports));
        let (connection, _) = listener.accept().unwrap();
        let _ = setsockopt(&connection, sockopt::ReuseAddr, &false);
        // For root, this clears it too.
        let _ = [1, 0].map(|is_on| setsockopt(&connection, sockopt::TcpRepair, &is_on));
    });
    wait_for("the port", || {
        TcpListener::bind(own).ok().map(drop).or_else(|| {
            // Only a child that another test is just starting may still hold the listener.
            assert!(TcpStream::connect(own).is_ok() || TcpListener::bind(own).is_ok());
            None
        })
    });
}

/// Only root can take them.
fn sockets_of(replica: i32, kind: rustix::net::SocketType) -> Vec<OwnedFd> {
    use rustix::process::*;
    let process = pidfd_open(Pid::from_raw(replica).unwrap(), PidfdFlags::empty()).unwrap();
    let take = |number| pidfd_getfd(&process, number, PidfdGetfdFlags::empty());
    let is_of_kind = |it: &_| rustix::net::sockopt::socket_type(it) == Ok(kind);
    let open = fs::read_dir(format!("/proc/{replica}/fd")).unwrap().flatten();
    let numbers = open.map(|entry| entry.file_name().to_str().unwrap().parse().unwrap());
    numbers.flat_map(take).filter(is_of_kind).collect()
}

/// The thief peeks at a connection that waits for it, so the warden is the last to close that one.
#[test]
fn a_connection_that_a_replica_leaves_in_its_hatch_does_not_hold_its_warden_up() {
    use rustix::net::*;
    if !needs("root, to take a replica's descriptors", nix::unistd::geteuid().is_root()) {
        return;
    }
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    let replica = machine.pid_in("c/site-1/replica.pid").unwrap();
    stop_all_threads(replica);
    let hatches = sockets_of(replica, SocketType::SEQPACKET);
    // It reads nothing.
    let _accomplice = TcpStream::connect(("127.0.0.1", ports.base + 1)).unwrap();
    as_replica(&Machine::new(), move |_| {
        let peek = |hatch| {
            let mut space = [std::mem::MaybeUninit::uninit(); 64];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
            recvmsg(hatch, &mut [std::io::IoSliceMut::new(&mut [0])], &mut control, flags).ok()?;
            control.drain().find_map(|message| match message {
                RecvAncillaryMessage::ScmRights(mut connections) => connections.next(),
                _ => None,
            })
        };
        let connection = wait_for("the connection", || hatches.iter().find_map(peek));
        let _ = sockopt::set_socket_linger(&connection, Some(Duration::from_secs(86_400)));
        while send(&connection, &[0; 1 << 16], SendFlags::DONTWAIT).is_ok() {}
    });
    machine.succeed("site stop 1 --dir c");
    machine.succeed("site recover 1 --dir c");
    let log = machine.read("c/site-1/site.log");
    assert!(!log.contains("SO_LINGER"), "a correct replica needs the option: {log}");
}

/// The thief fills its UDP socket with datagrams for a neighbour that does not answer, and then waits
/// for room with the socket's lock. It could keep that up with more threads. Here the kernel waits
/// long for the neighbour instead, until the thief's process has ended.
fn recover_beside_a_locked_socket(pid_file: &str) {
    use rustix::net::*;
    if !needs("root, to take a replica's descriptors", nix::unistd::geteuid().is_root()) {
        return;
    }
    let machine = Machine::new();
    let script = "ip link set lo up; ip link add v0 type veth peer name v1
        echo 1 > /proc/sys/net/ipv4/conf/v0/route_localnet
        echo 900000 > /proc/sys/net/ipv4/neigh/v0/retrans_time_ms
        ip address add 192.0.2.1/24 dev v0; ip link set v0 up; ip link set v1 up; exec \"$@\"";
    machine.write("net.sh", script);
    let line = "up --dir c --sites 4 --workers 1 --refresh off --port 6000";
    let up = machine.spawn_under("unshare --map-root-user --net sh -e net.sh", line);
    wait_for("`ready`", || up.stdout().starts_with("ready").then_some(()));
    let others = |verb| [3, 4].map(|site| machine.succeed(&format!("site {verb} {site} --dir c")));
    others("stop");
    let mut recovery = machine.spawn("site recover 1 --dir c");
    wait_for("the candidate", || machine.read("c/site-1/site.log").find("recovery: started"));

    let thief = machine.pid_in(pid_file).unwrap();
    let socket = sockets_of(thief, SocketType::DGRAM).remove(0);
    let neighbour = SocketAddr::from(([192, 0, 2, 2], 9));
    let (is_full, full) = mpsc::channel();
    let holder = thread::spawn(move || {
        as_replica(&Machine::new(), move |_| {
            rustix::io::ioctl_fionbio(&socket, false).unwrap();
            sockopt::set_socket_send_buffer_size(&socket, 1).unwrap();
            while sendto(&socket, &[0; 1400], SendFlags::DONTWAIT, &neighbour).is_ok() {}
            is_full.send(()).unwrap();
            let _ = sendto(&socket, &[0], SendFlags::MORE, &neighbour);
        });
    });
    full.recv().unwrap();
    others("start");
    wait_for("the warden to end the thief", || (parent(thief).is_none()).then_some(()));
    assert!(!holder.is_finished(), "the scene is not set");
    machine.shell(&format!("nsenter -t {} --net ip link delete v0", up.pid()));
    holder.join().unwrap();
    assert!(recovery.wait().success());
}

#[test]
fn a_replica_that_keeps_its_socket_locked_does_not_hold_its_warden_up() {
    recover_beside_a_locked_socket("c/site-1/replica.pid");
}

#[test]
fn a_candidate_that_keeps_its_socket_locked_does_not_hold_its_warden_up() {
    recover_beside_a_locked_socket("c/site-1/candidate.pid");
}

/// A socket that listens without a port is given a free one. Each connection to it then keeps that
/// port from all callers on the machine, also when the replica has ended.
#[test]
fn a_replica_listens_only_on_the_sockets_that_were_bound_for_it() {
    let (site, own) = (Machine::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let number = own.as_raw_fd();
    let confined = || {
        confine(&Folder::new(site.path("site")), 1, &[], &[number]).unwrap();
        assert_eq!(listen(&own, Backlog::MAXCONN), Ok(()));
        assert_eq!(listen(&TcpSocket::new_v4().unwrap(), Backlog::MAXCONN), Err(Errno::ENOSYS));
        // Any of these would let another socket have its descriptor.
        assert!(!reaches_kernel(libc::SYS_close, &[number]));
        assert!(!reaches_kernel(libc::SYS_close_range, &[1, 0]));
        assert!(!reaches_kernel(libc::SYS_dup3, &[-1, number]));
        #[cfg(target_arch = "x86_64")]
        assert!(!reaches_kernel(libc::SYS_dup2, &[-1, number]));
    };
    thread::scope(|scope| scope.spawn(confined).join()).unwrap();
}

/// `strace` plays an older kernel, by giving its own answer to a system call.
#[test]
fn site_check_names_each_part_of_the_sandbox_that_the_kernel_lacks() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.up(&format!("--dir c --sites 4 --port {}", ports.base)).stop(Signal::SIGTERM);
    let all = [Gap::Files, Gap::Truncation, Gap::Ports, Gap::Signals, Gap::SystemCalls];
    for (answer, missing) in [
        ("landlock_create_ruleset:error=ENOSYS", &all[..3]),
        ("landlock_create_ruleset,seccomp:error=ENOSYS", &all[..]),
        ("landlock_create_ruleset:retval=3:when=1", &[Gap::Ports]),
    ] {
        let strace = format!("env -u SEPTET_PARENT strace -f -o /dev/null -e inject={answer}");
        let mut check = machine.spawn_under(&strace, "site check --dir c/site-1");
        check.wait();
        let said = check.stdout() + &check.stderr();
        let named: Vec<_> = all.into_iter().filter(|gap| said.contains(gap.warning())).collect();
        assert_eq!(named, missing, "{answer}: {said}");
    }
    let strace = "env -u SEPTET_PARENT strace -f -o /dev/null -e inject=fallocate:retval=0";
    let mut check = machine.spawn_under(strace, "site check --dir c/site-1");
    check.wait();
    assert!((check.stdout() + &check.stderr()).contains("sets no room aside"));
}
