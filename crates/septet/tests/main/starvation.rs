//! A replica that is broken into takes what its warden and its successor need. The test acts for it.

use crate::{
    harness::{
        Machine, Ports, Running, dig, parent, signal, stop_all_threads, wait_for, wait_for_answer,
    },
    liars::{process_of, ready_with_other_keys, seal_in, take_over},
};
use nix::sys::signal::Signal;
use septet_ledger::handover::Report;
use septet_warden::machine::HANDOVER_TIMEOUT;
use std::{
    fs::{self, File},
    io::{self, Read, Write},
    net::{TcpStream, UdpSocket},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

/// A cluster whose site 1 lies on a small disk, in a mount namespace that ends with the cluster.
struct SmallDisk {
    up: Running,
    machine: Machine,
    ports: Ports,
}

impl SmallDisk {
    /// Only its `folder` lies there.
    fn start(folder: &str, megabytes: u32) -> Self {
        Self::with_refresh(folder, megabytes, "off")
    }

    fn with_refresh(folder: &str, megabytes: u32, refresh: &str) -> Self {
        let (ports, machine) = (Ports::claim(), Machine::new());
        let options = format!("--dir c --sites 4 --port {}", ports.base);
        machine.up(&format!("{options} --refresh off")).stop(Signal::SIGTERM);
        // The site's turns are then counted from its next start.
        machine.shell("rm -f c/site-1/warden/first-seal");
        let script = format!(
            "D=c/site-1/{folder}; cp -a $D old
            mount -t tmpfs -o size={megabytes}m,nr_inodes=2000 none $D; cp -a old/. $D; exec \"$@\""
        );
        machine.write("mount.sh", &script);
        let wrappers = "unshare --map-root-user --mount sh -e mount.sh";
        let up = machine.spawn_under(wrappers, &format!("up {options} --refresh {refresh}"));
        wait_for("`ready`", || up.stdout().starts_with("ready").then_some(()));
        Self { up, machine, ports }
    }

    fn path(&self, name: &str) -> String {
        format!("/proc/{}/cwd/c/site-1/{name}", self.up.pid())
    }

    fn replica(&self) -> i32 {
        self.machine.pid_in(&self.path("replica.pid")).unwrap()
    }

    /// Takes every byte and every inode, with files whose names begin with `prefix`.
    fn fill(&self, prefix: &str) {
        let filler = |number: u32| File::create(self.path(&format!("{prefix}-{number}")));
        let no_bytes = io::copy(&mut io::repeat(1), &mut filler(0).unwrap()).unwrap_err();
        let no_inodes = (1..).find_map(|number| filler(number).err()).unwrap();
        assert_eq!([no_bytes.kind(), no_inodes.kind()], [io::ErrorKind::StorageFull; 2]);
    }

    /// Takes every byte that is free now, and says how many that were.
    fn hoard(&self, name: &str) -> u64 {
        let mut file = File::options().create(true).append(true).open(self.path(name)).unwrap();
        let before = file.metadata().unwrap().len();
        io::copy(&mut io::repeat(1), &mut file).unwrap_err();
        file.metadata().unwrap().len() - before
    }

    /// Begins a recovery on a disk that is too full for the candidate, and takes that one's process
    /// over, to say so. Site 2 is down, so the warden lends it nothing.
    fn recover_until_no_room(&self) -> (Running, i32) {
        let (recovery, warden) = (self.recover(), parent(self.replica()).unwrap());
        let candidate = wait_for("the candidate", || process_of(warden, 2));
        [Report::Loaded, Report::NoRoom].iter().for_each(|report| take_over(candidate, report));
        (recovery, candidate)
    }

    /// Runs the command that follows where the small disk is mounted.
    fn inside(&self) -> String {
        format!("nsenter -t {} --user --mount --wd --preserve-credentials", self.up.pid())
    }

    fn run_inside(&self, line: &str) {
        assert!(self.machine.spawn_under(&self.inside(), line).wait().success(), "{line}");
    }

    fn recover(&self) -> Running {
        self.machine.spawn_under(&self.inside(), "site recover 1 --dir c")
    }
}

#[test]
fn a_replica_that_takes_every_byte_and_inode_and_hangs_is_replaced_all_the_same() {
    let site = SmallDisk::start("", 160);
    let hostile = site.replica();
    signal(hostile, Signal::SIGSTOP);
    site.fill("data/1/filler");
    assert!(site.recover().wait().success());
    assert!(site.up.stderr().contains("incarnation 1 is restarted"));
    assert!(parent(hostile).is_none() && !fs::exists(site.path("data/1")).unwrap());
}

#[test]
fn a_replica_that_fills_the_disk_of_its_secrets_is_replaced_all_the_same() {
    let site = SmallDisk::start("secrets", 16);
    site.fill("secrets/1/filler");
    assert!(site.recover().wait().success());
}

/// It may have left files that break into each later process of its incarnation.
#[test]
fn a_replica_that_fills_the_disk_again_after_each_restart_is_replaced_all_the_same() {
    let site = SmallDisk::start("", 160);
    let warden = parent(site.replica()).unwrap();
    site.fill("data/1/filler");
    let mut filler = File::options().append(true).open(site.path("data/1/filler-0")).unwrap();
    thread::scope(|scope| {
        let recovery = scope.spawn(|| site.recover().wait());
        while !recovery.is_finished() {
            let hostile = process_of(warden, 1);
            while hostile.and_then(parent).is_some() && !recovery.is_finished() {
                let _full = filler.write_all(&[1; 1 << 20]);
            }
        }
        assert!(recovery.join().unwrap().success());
    });
}

/// The candidate gets a ticket that it does not present, takes every byte of its share, and ends
/// without secrets to start from. The test takes 70 s, mostly idle.
#[test]
fn a_candidate_that_fills_its_share_of_the_reserve_and_has_a_ticket_is_replaced_all_the_same() {
    let site = SmallDisk::with_refresh("", 200, "60s");
    site.machine.succeed("site stop 2 --dir c");
    site.hoard("data/1/filler");
    let (mut recovery, candidate) = site.recover_until_no_room();
    take_over(candidate, &seal_in(&site.machine, &site.path("data/1")));
    take_over(candidate, &ready_with_other_keys(&site.machine, &site.ports, 2));
    wait_for("the ticket", || recovery.stderr().contains("has a ticket").then_some(()));
    site.machine.succeed("site start 2 --dir c");
    let mut taken = 0;
    wait_for("it to take its share", || {
        taken += site.hoard("data/2/hoard");
        (taken >= 16 << 20).then_some(())
    });
    site.hoard("data/2/hoard");
    signal(candidate, Signal::SIGKILL);
    assert!(recovery.wait().success());
    assert!(!fs::exists(site.path("data/2")).unwrap());
}

/// The candidate has used 2 MB of its share when the suspension ends without a handover.
#[test]
fn a_replica_that_returns_from_a_suspension_has_the_room_that_it_had_and_not_the_reserve() {
    let site = SmallDisk::start("data", 160);
    let warden = parent(site.replica()).unwrap();
    site.machine.succeed("site stop 2 --dir c");
    let filler = site.hoard("data/filler");
    let own_room = 3 << 20;
    let file = File::options().write(true).open(site.path("data/filler")).unwrap();
    file.set_len(filler - own_room).unwrap();
    let (_recovery, _) = site.recover_until_no_room();
    site.machine.succeed("site start 2 --dir c");
    let free = || {
        let disk = nix::sys::statvfs::statvfs(site.path("data").as_str()).unwrap();
        disk.blocks_available() * disk.fragment_size()
    };
    wait_for("the loan", || (free() > 16 << 20).then_some(()));
    fs::write(site.path("data/2/copy"), vec![1; 2 << 20]).unwrap();
    wait_for("the replica to return", || process_of(warden, 1));
    let free = free();
    assert!((own_room - (1 << 20)..own_room + (1 << 20)).contains(&free), "{free} bytes are free");
}

/// One of four sites is down, so the other three are the quorum.
#[test]
fn a_replica_whose_vote_is_needed_is_not_suspended_for_a_candidate_without_room() {
    let site = SmallDisk::start("data", 160);
    let replica = site.replica();
    site.machine.succeed("site stop 2 --dir c");
    let filler = site.hoard("data/filler");
    let file = File::options().write(true).open(site.path("data/filler")).unwrap();
    file.set_len(filler - (3 << 20)).unwrap();
    let (recovery, candidate) = site.recover_until_no_room();
    take_over(candidate, &seal_in(&site.machine, &site.path("data/1")));
    take_over(candidate, &ready_with_other_keys(&site.machine, &site.ports, 2));
    wait_for("the ticket", || recovery.stderr().contains("has a ticket").then_some(()));
    thread::sleep(HANDOVER_TIMEOUT + Duration::from_secs(3));
    assert!(parent(replica).is_some(), "{}", site.up.stderr());
}

/// That is the least that docs/deploy.md advises.
#[test]
fn a_replica_that_fills_a_disk_of_100_mb_is_replaced_all_the_same() {
    let site = SmallDisk::start("data", 100);
    site.hoard("data/1/filler");
    assert!(site.recover().wait().success());
}

const QUERY: &[u8] = b"\0\0\0\0\0\x01\0\0\0\0\0\0\x05quill\0\0\x02\0\x01";

/// A replica that ends for its disk's sake takes no more connections for its last moments.
#[test]
fn a_connection_that_a_replica_has_not_taken_when_it_ends_is_served_by_its_next_process() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    let replica = machine.pid_in("c/site-1/replica.pid").unwrap();
    stop_all_threads(replica);
    let mut client = TcpStream::connect(("127.0.0.1", ports.base + 1)).unwrap();
    client.write_all(&[&[0, QUERY.len() as u8], QUERY].concat()).unwrap();
    // For the warden to pass it on.
    thread::sleep(Duration::from_millis(300));
    signal(replica, Signal::SIGKILL);
    client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    client.read_exact(&mut [0; 14]).expect("a query is lost");
}

/// Fails if a query to site 1 gets no reply during `scene`. Each client sends its next query when it
/// has the last reply, so no queue overflows however busy the machine is.
fn assert_replies_to_every_query(site: &SmallDisk, scene: impl FnOnce() + Send) {
    let is_over = AtomicBool::new(false);
    let ask = || {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(("127.0.0.1", site.ports.base + 1)).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        while !is_over.load(Relaxed) {
            socket.send(QUERY).and_then(|_| socket.recv(&mut [0; 512])).expect("a query is lost");
        }
    };
    thread::scope(|scope| {
        (0..4).for_each(|_| drop(scope.spawn(ask)));
        let played = scope.spawn(scene).join();
        is_over.store(true, Relaxed);
        played.unwrap();
    });
}

/// Room appears from the reserve, so the candidate that stands in ends and starts again.
#[test]
fn a_site_whose_turn_comes_on_a_full_disk_replies_to_every_query() {
    let site = SmallDisk::start("data", 160);
    site.hoard("data/filler");
    assert_replies_to_every_query(&site, || assert!(site.recover().wait().success()));
    assert!(site.up.stderr().contains("has room again"), "the scene is not set");
}

#[test]
fn a_replica_that_ends_when_its_disk_has_room_again_replies_to_every_query() {
    let site = SmallDisk::start("data", 30);
    let status = format!("curl -s -m 1 http://127.0.0.1:{}/status || true", site.ports.base + 81);
    let shows = |word| site.machine.shell(&status).contains(word).then_some(());
    assert_replies_to_every_query(&site, || {
        for _ in 0..4 {
            wait_for("it to serve", || shows("serving"));
            let replica = site.replica();
            wait_for("it to find the disk full", || {
                site.hoard("data/filler");
                shows("disk-failing")
            });
            fs::remove_file(site.path("data/filler")).unwrap();
            wait_for("it to end", || parent(replica).is_none().then_some(()));
        }
    });
}

/// The disk is too small for a reserve, and the files that fill it are not the replica's. The other
/// sites save updates, so this one refuses what it cannot vouch for, and never leaves a query unanswered.
#[test]
fn a_site_whose_disk_stays_full_answers_while_its_replica_is_restarted() {
    let site = SmallDisk::start("", 30);
    let (first, port) = (site.replica(), site.ports.base + 1);
    let warden = parent(first).unwrap();
    site.fill("filler");
    let mut recovery = site.recover();
    let mut answers_in_between = 0;
    wait_for("the restarted replica to serve", || {
        let reply = dig("127.0.0.1", port, "quill. DNSKEY +dnssec +time=20");
        assert!(reply.contains("RRSIG") || reply.contains("EDE: 14"), "{reply}");
        let replica = process_of(warden, 1);
        answers_in_between += usize::from(replica.is_none());
        replica.filter(|pid| *pid != first)?;
        let status =
            format!("curl -s -m 1 http://127.0.0.1:{}/status || true", site.ports.base + 81);
        site.machine.shell(&status).contains("disk").then_some(())
    });
    assert!(answers_in_between > 0);
    (0..200).for_each(|number| fs::remove_file(site.path(&format!("filler-{number}"))).unwrap());
    assert!(recovery.wait().success());
}

/// A crash may leave either.
#[test]
fn neither_a_file_nor_a_folder_named_probe_misleads_a_replica_about_its_disk() {
    let site = SmallDisk::start("data", 30);
    let status = || {
        let port = site.ports.base + 81;
        site.machine.shell(&format!("curl -s -m 1 http://127.0.0.1:{port}/status || true"))
    };
    let is_failing = || status().contains("disk-failing").then_some(());
    site.run_inside("site stop 1 --dir c");
    fs::write(site.path("data/1/probe"), [0]).unwrap();
    site.run_inside("site start 1 --dir c");
    let replica = site.replica();
    wait_for("it to serve", || status().contains("serving").then_some(()));
    site.fill("data/filler");
    wait_for("it to find the disk full", is_failing);
    (0..200)
        .for_each(|number| fs::remove_file(site.path(&format!("data/filler-{number}"))).unwrap());
    wait_for("it to find the disk sound", || parent(replica).is_none().then_some(()));

    site.run_inside("site stop 1 --dir c");
    fs::create_dir_all(site.path("data/1/probe")).unwrap();
    site.machine.shell(&format!("{} mount -o remount,bind,ro c/site-1/data", site.inside()));
    site.run_inside("site start 1 --dir c");
    wait_for("it to stand in on a read-only disk", is_failing);
}

/// Bug 2141. The kernel's report is a file of the test's, so nothing really runs out.
#[test]
fn on_a_machine_without_memory_candidates_give_way_and_the_recovery_ends_all_the_same() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.write("meminfo", "MemAvailable: 0 kB\nSwapFree: 0 kB\n");
    machine.write("mount.sh", "mount --bind meminfo /proc/meminfo; exec \"$@\"");
    let line = format!("up --dir c --sites 4 --port {} --refresh off", ports.base);
    let up = machine.spawn_under("unshare --map-root-user --mount sh -e mount.sh", &line);
    wait_for("`ready`", || up.stdout().starts_with("ready").then_some(()));
    let site = SmallDisk { up, machine, ports };
    assert!(site.recover().wait().success());
    assert!(site.up.stderr().contains("lacks the memory for two replicas"));
}

/// Starts four sites, of which the first `short` have too little memory for their zone.
fn up_short_of_memory(machine: &Machine, ports: &Ports, short: u16) -> Running {
    let mut zone = "quill. 60 SOA ns.example. a.example. 1 1 1 1 1\n".to_owned();
    zone += "quill. 60 NS ns.example.\n";
    zone.extend((0..4000).map(|k| format!("d{k}.quill. 60 NS ns.example.\n")));
    machine.write("zone", &zone);
    let options = format!("--dir c --sites 4 --zone zone --refresh off --port {}", ports.base);
    machine.up(&options).stop(Signal::SIGTERM);
    machine.shell(&format!("sed -i 's/^#memory_mb.*/memory_mb = 1/' c/site-[1-{short}]/site.toml"));
    let up = machine.up("--dir c --refresh off");
    for port in ports.base + 81..=ports.base + 80 + short {
        let status = || machine.shell(&format!("curl -s http://127.0.0.1:{port}/status || true"));
        wait_for("the site to say so", || status().contains("takes no updates").then_some(()));
    }
    up
}

/// Site 4 takes updates, as a hostile site would.
#[test]
fn one_site_cannot_grow_the_zone_beyond_the_memory_of_the_others() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = up_short_of_memory(&machine, &ports, 3);
    let script = "update add new.quill. 3600 NS ns.example.\nsend\n";
    let has_grown = |_| {
        machine.update("c", "r1", "--timeout 3s", script);
        dig("127.0.0.1", ports.base + 1, "new.quill. NS").contains("NOERROR")
    };
    assert!(!(0..5).any(has_grown), "the zone has grown");
    // Its blocks fail for as long as it has those updates, and that holds up no recovery.
    machine.shell("sed -i 's/^memory_mb.*/memory_mb = 1000/' c/site-*/site.toml");
    (1..=2).for_each(|site| drop(machine.succeed(&format!("site recover {site} --dir c"))));
    assert_eq!(machine.update("c", "r1", "", script).code, Some(0));
}

#[test]
fn sites_whose_zone_has_reached_their_memory_take_no_updates_say_why_and_go_on_answering() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = up_short_of_memory(&machine, &ports, 4);
    let script = "update add new.quill. 3600 NS ns.example.\nsend\n";
    let update = machine.update("c", "r1", "--timeout 3s", script);
    assert_ne!(update.code, Some(0), "{update:?}");
    let status = machine.run("status --cluster c/cluster.json", "");
    assert!(status.stdout.contains("short-of-memory"), "{status:?}");
    wait_for_answer("127.0.0.1", ports.base + 1, "new.quill. NS", "NXDOMAIN");
    machine.shell("sed -i 's/^memory_mb.*/memory_mb = 1000/' c/site-*/site.toml");
    (1..=4).for_each(|site| drop(machine.succeed(&format!("site recover {site} --dir c"))));
    assert_eq!(machine.update("c", "r1", "", script).code, Some(0));
}

#[test]
fn sites_whose_zone_has_reached_their_memory_take_deletions_that_add_nothing() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = up_short_of_memory(&machine, &ports, 4);
    let swap = "update delete d2.quill.\nupdate add new.quill. 3600 NS ns.example.\nsend\n";
    assert_ne!(machine.update("c", "r1", "--timeout 3s", swap).code, Some(0));
    let deletion = machine.update("c", "r1", "", "update delete d1.quill.\nsend\n");
    assert_eq!(deletion.code, Some(0), "{deletion:?}");
    wait_for_answer("127.0.0.1", ports.base + 1, "d1.quill. NS", "NXDOMAIN");
    wait_for_answer("127.0.0.1", ports.base + 1, "new.quill. NS", "NXDOMAIN");
}

#[test]
fn a_replica_has_bounds_on_its_memory_threads_files_and_log() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = machine.up(&format!("--dir c --sites 4 --port {}", ports.base));
    let replica = machine.pid_in("c/site-1/replica.pid").unwrap();
    let about = |pid: i32, name: &str| machine.read(&format!("/proc/{pid}/{name}"));
    let hard_limit = |pid, name: &str| {
        let limits = about(pid, "limits");
        let line = limits.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        line.split_whitespace().nth(1).unwrap().parse().unwrap_or(u64::MAX)
    };
    for name in ["Max address space", "Max processes"] {
        assert!(hard_limit(replica, name) < hard_limit(parent(replica).unwrap(), name), "{name}");
    }
    assert!(hard_limit(replica, "Max open files") <= 10_000);
    assert_eq!(about(replica, "oom_score_adj").trim(), "1000");

    let mut log = File::options().write(true).open(format!("/proc/{replica}/fd/2")).unwrap();
    (0..6000).for_each(|_| writeln!(log, "{}", "x".repeat(4000)).unwrap());
    assert!(machine.read("c/site-1/site.log").contains("the warden has started"));
}
