//! A thread plays a replica that has been broken into.

use crate::{deploy::init, harness::Machine};
use nix::{
    errno::Errno,
    sys::{
        ptrace,
        signal::kill,
        socket::{AddressFamily, SockFlag, SockType, socketpair},
    },
    unistd::Pid,
};
use septet_warden::{Confinement, Folder, confine, confine_to_reading};
use std::{
    fs::{self, File, Permissions},
    os::unix::{
        fs::PermissionsExt,
        net::{UnixDatagram, UnixListener, UnixStream},
    },
    process::Command,
    thread,
};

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
        ("plant a successor", fs::create_dir(path("data").join(round)).is_ok()),
        ("change a source", File::options().append(true).open(path("data/0/steps/0")).is_ok()),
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
    let _control = UnixListener::bind(site.path("control.sock")).unwrap();
    let _store = UnixDatagram::bind(site.path("store")).unwrap();

    let warden = site.spawn("history quill. --cluster /dev/stdin"); // It waits for its input.
    let pid = warden.pid();
    for (attack, has_worked) in attack(&site, pid, "free") {
        assert!(has_worked, "even a free process cannot {attack}");
    }
    let confined = || {
        let confinement =
            confine(&Folder::new(site.path("site")), 1, &[site.path("site/data/0")]).unwrap();
        assert_eq!(site.read("site/data/0/steps/0"), "inherited");
        site.write("site/data/1/votes/1", "its own");
        site.write("site/secrets/1/share", "its own");
        // Threads that it starts are bound too.
        let attacks = thread::scope(|scope| scope.spawn(|| attack(&site, pid, "bound")).join());
        for (attack, has_worked) in attacks.unwrap() {
            let is_excused = match confinement {
                Confinement::Full => false,
                Confinement::Partial => attack == "signal the warden",
                Confinement::None => ![
                    "lock out",
                    "give orders",
                    "park a socket elsewhere",
                    "trace",
                    "start a process",
                ]
                .contains(&attack),
            };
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
        let is_free = confine_to_reading(site.path("site/rescue")).unwrap() == Confinement::None;
        assert_eq!(site.read("site/rescue/version"), "public");
        for secret in ["site/secrets/1/one-time-key-0", "site/warden/site.key"] {
            assert!(site.path(secret).exists());
            assert_eq!(File::open(site.path(secret)).is_ok(), is_free, "{secret}");
        }
        assert_eq!(fs::write(site.path("site/rescue/used.json"), "").is_ok(), is_free);
    };
    thread::scope(|scope| scope.spawn(confined).join()).unwrap();
}
