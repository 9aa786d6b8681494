//! What a warden does when its replica dies, and when an operator asks.

use crate::harness::{Machine, Ports, dig, parent, signal, wait_for, wait_for_answer};
use nix::sys::signal::Signal;
use septet_ledger::{Member, handover::Report};
use std::{fs, net::TcpStream};

fn wait_until_serving(port: u16) {
    wait_for_answer("127.0.0.1", port, "quill. SOA", "status: NOERROR");
}

fn is_open(port: u16) -> bool {
    TcpStream::connect(("127.0.0.1", port)).is_ok()
}

#[test]
fn a_dead_replica_is_restarted_behind_open_sockets_and_its_error_is_shown() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let up = machine.up(&format!("--dir c --sites 4 --port {}", ports.base));
    let (pid, port) = (|| machine.pid_in("c/site-1/replica.pid"), ports.base + 1);
    let first = pid().unwrap();
    signal(first, Signal::SIGKILL);
    let second = wait_for("a restart", || pid().filter(|pid| *pid != first));
    wait_until_serving(port);

    // A folder in place of a file is an error that passes, and no sign of a lost disk.
    let (identity, aside) = (machine.path("c/site-1/secrets/1/identity"), machine.path("identity"));
    fs::rename(&identity, &aside).and_then(|()| fs::create_dir(&identity)).unwrap();
    signal(second, Signal::SIGKILL);
    wait_for("a longer pause", || up.stderr().contains("restarts in 800ms").then_some(()));
    assert!(up.stderr().contains("secrets/1/identity: Is a directory"), "{}", up.stderr());
    assert!(machine.read("c/site-1/site.log").contains("secrets/1/identity: Is a directory"));
    assert!(is_open(port));
    fs::remove_dir(&identity).and_then(|()| fs::rename(&aside, &identity)).unwrap();
    wait_until_serving(port);

    let third = pid().unwrap();
    signal(parent(third).unwrap(), Signal::SIGKILL);
    wait_for("a new warden's replica", || pid().filter(|pid| *pid != third));
    wait_until_serving(port);
}

/// A site that has been awake all the while needs no confirmation for a leap of the date.
#[test]
fn a_site_whose_files_may_have_been_restored_does_not_count_as_awake_meanwhile() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let options = format!("--sites 4 --no-restart --refresh off --port {}", ports.base);
    let up = machine.up(&format!("--dir c {options}"));
    let pid = || machine.pid_in("c/site-1/replica.pid");
    let awake_since = |pid: i32| {
        let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        line.split('\0').find_map(|it| it.strip_prefix("--awake-since=")?.parse::<u64>().ok())
    };
    let kill = || {
        signal(pid().unwrap(), Signal::SIGKILL);
        wait_for("its end", || up.stderr().contains("it stays down").then_some(()));
        machine.succeed("site start 1 --dir c");
    };
    let exchange = || {
        crate::harness::stop_all_threads(pid().unwrap());
        machine.shell("cd c/site-1; cp -a secrets new; mv secrets old; mv new secrets");
    };
    let is_counted_anew = [&kill as &dyn Fn(), &exchange].map(|restore| {
        let old = pid().unwrap();
        let before = awake_since(old).unwrap();
        restore();
        wait_for("a restart", || pid().filter(|new| *new != old).and_then(awake_since)) > before
    });
    assert_eq!(is_counted_anew, [true; 2]);
}

#[test]
fn start_and_stop_can_be_repeated_and_are_done_when_they_return() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    // Longer than the path of a Unix socket may be.
    let dir = "long".repeat(40);
    let mut up = machine.up(&format!("--dir {dir} --sites 4 --no-restart --port {}", ports.base));
    let (pid, port) = (|| machine.pid_in(&format!("{dir}/site-2/replica.pid")), ports.base + 2);
    let (start, stop) = (format!("site start 2 --dir {dir}"), format!("site stop 2 --dir {dir}"));

    let first = pid().unwrap();
    machine.succeed(&start);
    assert_eq!(pid(), Some(first));
    signal(first, Signal::SIGSTOP);
    for _ in 0..2 {
        machine.succeed(&stop);
        assert_eq!((pid(), parent(first), is_open(port)), (None, None, false));
    }

    machine.succeed(&start);
    for _ in 0..5 {
        let killed = pid().unwrap();
        signal(killed, Signal::SIGKILL);
        machine.succeed(&start);
        assert_ne!(pid().unwrap(), killed);
    }
    wait_until_serving(port);

    let last = pid().unwrap();
    let warden = parent(last).unwrap();
    signal(last, Signal::SIGKILL);
    wait_for("the sockets to close", || (!is_open(port)).then_some(()));
    assert_eq!(pid(), None);

    signal(warden, Signal::SIGKILL);
    machine.succeed(&start);
    assert_ne!(pid().and_then(parent).unwrap(), warden);

    assert!(up.stop(Signal::SIGTERM).success());
    machine.succeed(&stop);
    machine.fail(&start, "has no warden running");
    machine.fail(&format!("site start 5 --dir {dir}"), "holds no site 5");
}

/// The kernel counts the descriptors that are in flight for all of a user's processes together,
/// against the sender's limit on open files. Only root is exempt.
#[test]
fn connections_that_wait_for_a_hung_replica_cost_no_other_site_its_own() {
    const FILES: usize = 128;
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut wrappers = format!("prlimit --nofile={FILES}:");
    if machine.shell("id -u").trim() == "0" {
        wrappers += " setpriv --bounding-set=-sys_resource,-sys_admin";
    }
    // Founding a cluster raises the limit, so this one is resumed.
    let options = format!("--dir c --sites 4 --workers 1 --port {}", ports.base);
    machine.up(&options).stop(Signal::SIGINT);
    let up = machine.spawn_under(&wrappers, &format!("up {options}"));
    wait_for("`ready`", || up.stdout().starts_with("ready").then_some(()));

    signal(machine.pid_in("c/site-1/replica.pid").unwrap(), Signal::SIGSTOP);
    let call = |_| TcpStream::connect(("127.0.0.1", ports.base + 1)).unwrap();
    let _waiting = Vec::from_iter((0..2 * FILES).map(call));
    for _ in 0..10 {
        let reply = dig("127.0.0.1", ports.base + 2, "quill. DNSKEY +tcp");
        assert!(reply.contains("status: NOERROR"), "{reply}");
    }
}

/// A wrong `chown` or `chmod` has this effect. Root is made to obey the mode as any user does.
#[test]
fn a_replica_that_could_not_start_again_is_not_ended_for_a_recovery() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let wrappers = match machine.shell("id -u").trim() {
        "0" => "setpriv --bounding-set=-dac_override,-dac_read_search",
        _ => "",
    };
    let up = machine.spawn_under(wrappers, &format!("up --dir c --sites 4 --port {}", ports.base));
    wait_for("`ready`", || up.stdout().starts_with("ready").then_some(()));
    let serving = machine.pid_in("c/site-1/replica.pid");
    machine.shell("chmod 0 c/site-1/data");
    let mut recover = machine.spawn("site recover 1 --dir c");
    let failures = || machine.read("c/site-1/site.log").matches("given up for another").count();
    wait_for("five candidates to fail", || (failures() >= 5).then_some(()));
    assert_eq!(machine.pid_in("c/site-1/replica.pid"), serving);
    // It has no lease, but still has the zone, and serves that in an outage.
    machine.succeed("site stop 2 --dir c");
    wait_for_answer("127.0.0.1", ports.base + 1, "quill. SOA", "status: NOERROR");
    machine.succeed("site start 2 --dir c");
    machine.shell("chmod 700 c/site-1/data");
    assert!(recover.wait().success());
}

/// A replica that has only just started makes that report. The test writes it to the replica's pipe.
#[test]
fn a_recovery_is_not_failed_for_the_replica_that_it_replaces() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let wrappers = match machine.shell("id -u").trim() {
        "0" => "setpriv --bounding-set=-dac_override,-dac_read_search",
        _ => "",
    };
    let up = machine.spawn_under(wrappers, &format!("up --dir c --sites 4 --port {}", ports.base));
    wait_for("`ready`", || up.stdout().starts_with("ready").then_some(()));
    machine.shell("chmod 0 c/site-1/data");
    let mut recover = machine.spawn("site recover 1 --dir c");
    let logged = |words| machine.read("c/site-1/site.log").matches(words).count();
    wait_for("a candidate to fail", || (logged("given up for another") > 0).then_some(()));
    let (waits, report) = (logged("and waits"), serde_json::to_string(&Report::Established));
    let pipe = format!("/proc/{}/fd/1", machine.pid_in("c/site-1/replica.pid").unwrap());
    fs::write(pipe, report.unwrap() + "\n").unwrap();
    wait_for("the report to be heard", || (logged("and waits") > waits).then_some(()));
    machine.shell("chmod 700 c/site-1/data");
    assert!(recover.wait().success());
}

/// The test writes to the replica's pipe, as whoever has broken into it could.
#[test]
fn a_false_alarm_ends_with_the_replica_that_raised_it() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = machine.up(&format!("--dir c --sites 4 --port {}", ports.base));
    let member =
        Member { incarnation: 9, identity: [1; 32], one_time_key: [1; 32], voting_key: [1; 32] };
    let lie = serde_json::to_string(&Report::Ticketed(member, Vec::new())).unwrap() + "\n";
    fs::write(format!("/proc/{}/fd/1", machine.pid_in("c/site-1/replica.pid").unwrap()), lie)
        .unwrap();
    let status = || machine.shell(&format!("curl -s http://127.0.0.1:{}/status", ports.base + 81));
    wait_for("the alarm", || status().contains("foreign-ticket").then_some(()));
    machine.succeed("site recover 1 --dir c");
    assert!(!status().contains("foreign-ticket"));
}

#[test]
fn a_dns_address_at_which_no_client_asks_is_refused_and_a_broken_redirection_is_a_fault() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    let restart_on = |site: u16, address: &str| {
        let has_worked =
            || machine.path(format!("c/site-{site}/warden/last-good-settings")).exists();
        wait_for("the first settings to have worked", || has_worked().then_some(()));
        let line = format!("dns_listen = [\"{address}\"]");
        machine.shell(&format!("sed -i 's/^dns_listen = .*/{line}/' c/site-{site}/site.toml"));
        let replica = machine.pid_in(&format!("c/site-{site}/replica.pid")).unwrap();
        signal(parent(replica).unwrap(), Signal::SIGKILL);
    };
    let wait_for_status = |words: [&str; 2]| {
        wait_for(words[0], || {
            let screen = machine.run("status --cluster c/cluster.json", "").stdout;
            words.iter().all(|words| screen.contains(words)).then_some(())
        });
    };
    restart_on(1, &format!("127.0.0.2:{}", ports.base + 1));
    machine.fail("site check --dir c/site-1", "cannot reach dns_listen");
    wait_for_status(["Site 1, settings-rejected", "4 of 4 sites serving"]);
    wait_until_serving(ports.base + 1);

    restart_on(3, &format!("127.0.0.1:{}", ports.base + 98));
    machine.fail("site check --dir c/site-3", "has another port");
    wait_for_status(["Site 3, settings-rejected", "4 of 4 sites serving"]);
    wait_until_serving(ports.base + 3);

    machine.shell("sed -i 's/^dns_redirected = .*/dns_redirected = true/' c/site-2/site.toml");
    restart_on(2, &format!("127.0.0.1:{}", ports.base + 99));
    wait_for_status([
        "Site 2 runs, but answers no query",
        "3 of 4 sites serving; can take no more",
    ]);
}

/// Leaves a stopped cluster, whose site 1 has last worked with the executable at `path`. Returns
/// the options for `up`.
fn last_worked_with(machine: &Machine, ports: &Ports, path: &str) -> String {
    let options = format!("--dir c --sites 4 --port {} --refresh off", ports.base);
    let mut up = machine.up(&options);
    let has_worked = || machine.path("c/site-1/warden/last-good-settings").exists();
    wait_for("settings that have worked", || has_worked().then_some(()));
    up.stop(Signal::SIGTERM);
    let script = r#"cd c/site-1; sum() { sha256sum | cut -d' ' -f1; }; pin=$(sum < "$path")
        sed -i "1i binary = { path = '$path', sha256 = '$pin' }" site.toml
        sed "1d; s|\"binary\":null|\"binary\":{\"path\":\"$path\",\"sha256\":\"$pin\"}|" \
            warden/last-good-settings > line
        { sum < line; cat line; } > warden/last-good-settings"#;
    machine.shell(&format!("path='{path}'; {script}"));
    options
}

/// The replica of a warden that was killed holds its ports until the kernel has ended it.
#[test]
fn a_peer_port_that_is_still_taken_does_not_set_the_pinned_executable_aside() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    last_worked_with(&machine, &ports, env!("CARGO_BIN_EXE_septet"));
    let take = || std::net::TcpListener::bind(("127.0.0.1", ports.base + 22)).ok();
    let _taken = wait_for("the link port of its first incarnation", take);
    let _warden = machine.spawn("site run --dir c/site-1");
    let log = wait_for("the replica to fail", || {
        let log = machine.read("c/site-1/site.log");
        log.contains("saying \"cannot listen").then_some(log)
    });
    assert!(!log.contains("does not start under this warden"), "{log}");
}

/// `false` stands for an old release that worked under the last warden, and cannot read this one's settings.
#[test]
fn a_warden_that_is_upgraded_before_its_pin_still_runs_a_replica() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let options = last_worked_with(&machine, &ports, "/bin/false");
    let _up = machine.spawn(&format!("up {options}"));
    wait_until_serving(ports.base + 1);
    wait_for("status to give the reason", || {
        let screen = machine.run("status --cluster c/cluster.json", "").stdout;
        screen.contains("does not start under this warden").then_some(())
    });
}

#[test]
fn a_warden_goes_on_when_nobody_reads_its_standard_error() {
    use std::{io::Write, os::unix::fs::OpenOptionsExt};
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.up(&format!("--dir c --sites 4 --port {}", ports.base)).stop(Signal::SIGTERM);
    machine.shell("mkfifo pipe");
    let mut options = fs::File::options();
    let options = options.read(true).write(true).custom_flags(nix::libc::O_NONBLOCK);
    let mut pipe = options.open(machine.path("pipe")).unwrap();
    while pipe.write(b"\n").is_ok() {}
    machine.write("piped.sh", "exec \"$@\" 2>pipe");
    let mut warden = machine.spawn_under("sh piped.sh", "site run --dir c/site-1");
    let pid = || machine.pid_in("c/site-1/replica.pid");
    let first = wait_for("a replica", pid);
    signal(first, Signal::SIGKILL);
    wait_for("a restart", || pid().filter(|pid| *pid != first));
    assert!(warden.stop(Signal::SIGTERM).success());
}

fn is_pinned(pid: i32) -> Option<bool> {
    Some(fs::read_link(format!("/proc/{pid}/exe")).ok()?.to_str()?.starts_with("/memfd:"))
}

/// No peer runs, so the first candidate never catches up, like one that lacks the cluster's level.
#[test]
fn a_recovery_that_is_under_way_changes_to_the_executable_that_an_operator_asks_for() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    last_worked_with(&machine, &ports, env!("CARGO_BIN_EXE_septet"));
    let _warden = machine.spawn("site run --dir c/site-1");
    wait_for("a replica", || machine.pid_in("c/site-1/replica.pid"));
    let candidate = || is_pinned(machine.pid_in("c/site-1/candidate.pid")?);
    let _first = machine.spawn("site recover 1 --dir c");
    wait_for("a candidate on the pin", || candidate().filter(|is_pinned| *is_pinned));
    machine.shell("sed -i /^binary/d c/site-1/site.toml");
    let _second = machine.spawn("site recover 1 --dir c");
    wait_for("a candidate on the new executable", || candidate().filter(|is_pinned| !is_pinned));
}

/// The file stands for release 0.2.0, whose pin was left in site.toml at the upgrade.
#[test]
fn a_pin_of_an_older_release_is_refused_and_the_wardens_own_program_runs() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.write("old", "Which incarnation to run");
    let options = last_worked_with(&machine, &ports, machine.path("old").to_str().unwrap());
    machine.fail("site check --dir c/site-1", "is of another release");
    let _up = machine.up(&options);
    assert_eq!(is_pinned(machine.pid_in("c/site-1/replica.pid").unwrap()), Some(false));
    machine.fail("site recover 1 --dir c", "remove the `binary` line");
}
