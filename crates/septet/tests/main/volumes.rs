//! Volumes that fail, go and come, and folders that are not what they seem.

use crate::harness::{Machine, Ports, Running, descendants, dig, parent, signal, wait_for};
use nix::sys::signal::Signal;

/// Four sites in a mount namespace of their own. Site 1 has some folders on volumes.
struct Rig {
    up: Running,
    machine: Machine,
    ports: Ports,
}

impl Rig {
    /// The files of the volume at `c/site-1/NAME` are in `volumes/NAME`.
    fn start(names: &[&str]) -> Self {
        let (ports, machine) = (Ports::claim(), Machine::new());
        let options = format!("--dir c --sites 4 --port {} --refresh off", ports.base);
        machine.up(&options).stop(Signal::SIGTERM);
        let mount = |name| {
            let (at, volume) = (format!("c/site-1/{name}"), format!("volumes/{name}"));
            format!("mkdir -p {volume}; mv {at}/* {volume}; mount --bind {volume} {at}\n")
        };
        machine.write("mount.sh", &(String::from_iter(names.iter().map(mount)) + "exec \"$@\""));
        let wrappers = "unshare --map-root-user --mount sh -e mount.sh";
        let up = machine.spawn_under(wrappers, &format!("up {options}"));
        wait_for("`ready`", || up.stdout().starts_with("ready").then_some(()));
        Self { up, machine, ports }
    }

    fn nsenter(&self) -> String {
        format!("nsenter -t {} -U -m --wd --preserve-credentials", self.up.pid())
    }

    #[track_caller]
    fn shell(&self, script: &str) -> String {
        self.machine.shell(&format!("{} sh -ec '{script}'", self.nsenter()))
    }

    #[track_caller]
    fn succeed(&self, line: &str) {
        assert!(self.machine.spawn_under(&self.nsenter(), line).wait().success(), "{line}");
    }

    fn replica(&self) -> i32 {
        self.shell("cat c/site-1/replica.pid").trim().parse().unwrap()
    }

    /// Runs `script` between two looks of the warden, and two writes of its replica.
    fn unseen(&self, script: &str) {
        let processes = [parent(self.replica()).unwrap(), self.replica()];
        processes.into_iter().for_each(crate::harness::stop_all_threads);
        self.shell(script);
        processes.iter().rev().for_each(|pid| signal(*pid, Signal::SIGCONT));
    }

    fn restart_warden(&self, after: &str) {
        let (replica, warden) = (self.replica(), parent(self.replica()).unwrap());
        [warden, replica].iter().for_each(|pid| signal(*pid, Signal::SIGSTOP));
        self.shell(after);
        signal(warden, Signal::SIGKILL);
        wait_for("the replica's end", || parent(replica).is_none().then_some(()));
    }

    fn wait_for_log(&self, words: &str) {
        wait_for(words, || self.up.stderr().contains(words).then_some(()));
    }

    /// Site 1 refuses while the others go on. Without site 2 there is an outage, and it answers `question`.
    fn expect_marked_answer_in_an_outage(&self, question: &str, words: &str) {
        let ask = || dig("127.0.0.1", self.ports.base + 1, question);
        wait_for("a refusal", || {
            ask().contains("cannot tell whether its data is current").then_some(())
        });
        self.succeed("site stop 2 --dir c");
        wait_for("a marked answer", || {
            let reply = ask();
            (reply.contains(words) && reply.contains("(outage)")).then_some(())
        });
        self.succeed("site start 2 --dir c");
    }

    fn wait_for_marked_answer(&self) {
        self.expect_marked_answer_in_an_outage("quill. SOA", "status: NOERROR");
    }

    /// Without site 2 an update takes site 1's vote, and no candidate could be named meanwhile.
    fn expect_vote_of_first_incarnation(&self) {
        self.succeed("site stop 2 --dir c");
        let script = "update add new.quill. 60 NS ns.example.\nsend\n";
        let is_saved = || self.machine.update("c", "r1", "--timeout 2s", script).code == Some(0);
        wait_for("an update to be saved", || is_saved().then_some(()));
        assert_eq!(self.shell("echo c/site-1/secrets/[0-9]*"), "c/site-1/secrets/1\n");
    }
}

/// The replica's sandbox names the old volume's folders, so it could never write again.
#[test]
fn a_volume_that_comes_back_at_once_as_another_device_is_used() {
    let rig = Rig::start(&["data"]);
    // It stays paused, or it would vote on the old volume, and the copy would be an old disk.
    let (replica, warden) = (rig.replica(), parent(rig.replica()).unwrap());
    [warden, replica].iter().for_each(|pid| signal(*pid, Signal::SIGSTOP));
    rig.shell("cp -a volumes/data new; umount -l c/site-1/data; mount --bind new c/site-1/data");
    signal(warden, Signal::SIGCONT);
    rig.wait_for_log("mounted again");
    rig.expect_vote_of_first_incarnation();
}

/// A file in a folder's place fails every listing, as a dead device does.
#[test]
fn a_warden_keeps_trying_until_it_can_list_both_folders() {
    let rig = Rig::start(&["data"]);
    rig.unseen("umount -l c/site-1/data; mv c/site-1/secrets .; touch c/site-1/secrets");
    signal(rig.replica(), Signal::SIGKILL);
    rig.wait_for_log("no volume is mounted");
    rig.shell("mount --bind volumes/data c/site-1/data");
    rig.wait_for_log("cannot list");
    rig.wait_for_marked_answer();
    rig.unseen("rm c/site-1/secrets; mv secrets c/site-1");
    rig.expect_vote_of_first_incarnation();
}

#[test]
fn a_site_that_starts_without_its_data_volume_answers_from_its_peers_and_says_why() {
    let rig = Rig::start(&["data"]);
    rig.restart_warden("umount -l c/site-1/data");
    rig.wait_for_log("no volume is mounted");
    wait_for("status to give the reason", || {
        let screen = rig.machine.run("status --cluster c/cluster.json", "").stdout;
        screen.contains("no volume is mounted").then_some(())
    });
    let script = "update add away.quill. 60 NS ns.example.\nsend\n";
    assert_eq!(rig.machine.update("c", "r1", "", script).code, Some(0));
    rig.expect_marked_answer_in_an_outage("away.quill. NS", "ns.example");
    rig.shell("mount --bind volumes/data c/site-1/data");
    rig.expect_vote_of_first_incarnation();
}

/// Two of four sites are as many as an outage needs, and both have the zone.
#[test]
#[should_panic(expected = "the zone is dark")]
fn known_bug_09_a_site_that_only_stands_in_counts_for_an_outage() {
    let rig = Rig::start(&["data"]);
    rig.restart_warden("umount -l c/site-1/data");
    rig.wait_for_log("no volume is mounted");
    let serves =
        |site| dig("127.0.0.1", rig.ports.base + site, "quill. NS").contains("status: NOERROR");
    rig.succeed("site stop 2 --dir c");
    wait_for("both to serve", || (serves(1) && serves(4)).then_some(()));
    rig.succeed("site stop 3 --dir c");
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(serves(1) || serves(4), "the zone is dark");
}

#[test]
fn nothing_is_begun_under_the_volume_of_a_whole_site() {
    let rig = Rig::start(&["."]);
    let replica = rig.replica();
    rig.unseen("umount -l c/site-1");
    signal(replica, Signal::SIGKILL);
    expect_nothing_under_the_mount_point(&rig);
}

/// The warden reads `/proc/vmstat` when a replica has died. A pipe in its place holds it there.
#[test]
fn nothing_is_begun_under_a_volume_that_goes_just_after_the_warden_has_looked() {
    let rig = Rig::start(&["."]);
    rig.machine.write("go.sh", "exec 3> gate; umount -l /proc/vmstat c/site-1");
    rig.shell("mkfifo gate; mount --bind gate /proc/vmstat");
    signal(rig.replica(), Signal::SIGKILL);
    rig.shell("timeout 120 sh -e go.sh");
    expect_nothing_under_the_mount_point(&rig);
}

fn expect_nothing_under_the_mount_point(rig: &Rig) {
    let has_begun = || rig.machine.path("c/site-1/secrets").exists();
    let waits = || rig.up.stderr().contains("the site's files are not at");
    wait_for("the warden's decision", || (waits() || has_begun()).then_some(()));
    rig.shell("cp -a volumes new; mount --bind new c/site-1");
    rig.expect_vote_of_first_incarnation();
    assert!(!has_begun());
    rig.succeed("site stop 1 --dir c");
    assert!(rig.machine.read("new/site.log").contains("on request: the replica is stopped"));
    let mut second = rig.machine.spawn_under(&rig.nsenter(), "site run --dir c/site-1");
    assert!(!second.wait().success() && second.stderr().contains("is in use"));
}

#[test]
fn a_volume_is_given_up_by_moving_its_files_and_an_older_copy_is_not_taken_for_that() {
    let rig = Rig::start(&["secrets"]);
    rig.unseen("cp -a volumes/secrets older");
    let label = || rig.machine.read("volumes/secrets/volume-label");
    let (first, first_replica) = (label(), rig.replica());
    rig.restart_warden("true");
    wait_for("a new label", || (label() != first).then_some(()));
    let runs = || rig.machine.pid_in("c/site-1/replica.pid").filter(|pid| *pid != first_replica);
    wait_for("a new replica", runs);

    rig.restart_warden("umount -l c/site-1/secrets; cp -a older/. c/site-1/secrets");
    rig.wait_for_log("no volume is mounted");
    rig.wait_for_marked_answer();
    rig.restart_warden("rm -r c/site-1/secrets/*; mv volumes/secrets/* c/site-1/secrets");
    rig.expect_vote_of_first_incarnation();
    assert!(!rig.machine.path("c/site-1/warden/secrets-is-a-volume").exists());
}

#[test]
fn a_site_that_starts_on_a_read_only_disk_answers_marked_until_it_is_writable() {
    let rig = Rig::start(&[]);
    let mount = "mount --bind c/site-1/data c/site-1/data; mount -o remount,bind,ro c/site-1/data";
    rig.restart_warden(mount);
    rig.wait_for_marked_answer();
    rig.shell("mount -o remount,bind,rw c/site-1/data");
    rig.expect_vote_of_first_incarnation();
}

/// A folder in the place of the runtime's lock file fails as a bad sector there would.
#[test]
fn a_folder_that_the_runtime_cannot_open_is_blamed_on_its_disk() {
    let rig = Rig::start(&[]);
    rig.restart_warden("rm c/site-1/data/1/.hold; mkdir c/site-1/data/1/.hold");
    rig.wait_for_log("the replica ended");
    let log = rig.up.stderr();
    assert!(log.contains("site-1/data/1: failed") && log.contains("check its disk"), "{log}");
    assert!(!log.contains("a bug in Septet"), "{log}");
}

#[test]
fn a_dated_backup_is_no_incarnation_and_holds_up_no_recovery() {
    let rig = Rig::start(&[]);
    rig.restart_warden("cp -a c/site-1/data/1 c/site-1/data/20270101");
    rig.succeed("site recover 1 --dir c");
    assert!(rig.machine.path("c/site-1/data/20270101/stamp").exists());
    assert!(rig.machine.run("site check --dir c/site-1", "").stderr.contains("20270101"));

    // A copy of the secrets is a share that no recovery would erase, and so it goes. While the site
    // has no peers, the request waits for a candidate with a number above the copy's.
    (2..=4).for_each(|site| rig.succeed(&format!("site stop {site} --dir c")));
    rig.succeed("site stop 1 --dir c");
    rig.shell("cp -a c/site-1/secrets/2 c/site-1/secrets/20270102");
    rig.succeed("site start 1 --dir c");
    let mut recovery = rig.machine.spawn("site recover 1 --dir c");
    (2..=4).for_each(|site| rig.succeed(&format!("site start {site} --dir c")));
    assert!(recovery.wait().success());
    assert!(!rig.machine.path("c/site-1/secrets/20270102").exists());
}

/// Had that been done at all sites, they would be the only copy of what was saved since the backup.
#[test]
fn folders_that_were_moved_aside_for_a_restore_are_kept() {
    let rig = Rig::start(&[]);
    let restore = "mv $it/1 $it/270101; cp -a $it/270101 $it/1; cp -a $it/1 $it/0";
    rig.restart_warden(&format!("cd c/site-1; for it in data secrets; do {restore}; done"));
    let has_recovered = || rig.machine.run("site recover 1 --dir c", "").code == Some(0);
    wait_for("a recovery", || has_recovered().then_some(()));
    let warnings = rig.machine.run("site check --dir c/site-1", "").stderr;
    for name in ["270101", "0"] {
        assert!(rig.machine.path(format!("c/site-1/data/{name}/stamp")).exists(), "{name}");
        assert!(rig.machine.path(format!("c/site-1/secrets/{name}/identity")).exists(), "{name}");
        assert!(warnings.contains(&format!("secrets/{name}")), "{warnings}");
    }
}

/// Bug 1231. A fresh file system is root's. In a user namespace, a mode binds root too.
#[test]
fn the_check_fails_on_a_folder_that_the_sites_user_may_not_write() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.up(&format!("--dir c --sites 4 --port {}", ports.base)).stop(Signal::SIGTERM);
    for folder in ["data", "secrets"] {
        machine.shell(&format!("chmod u-w c/site-1/{folder}"));
        let mut check = machine.spawn_under("unshare --user", "site check --dir c/site-1");
        let has_passed = check.wait().success();
        machine.shell(&format!("chmod u+w c/site-1/{folder}"));
        assert!(!has_passed && check.stderr().contains("chown"), "{}", check.stderr());
    }
}

/// Bugs H46 and K58.
#[test]
fn the_check_fails_on_a_volume_that_takes_no_writes() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.up(&format!("--dir c --sites 4 --port {}", ports.base)).stop(Signal::SIGTERM);
    let read_only = |dir| format!("mount --bind {dir} {dir}; mount -o remount,bind,ro {dir}");
    let full =
        "mount -t tmpfs -o size=4m none c/site-1/data; fallocate -l 4m c/site-1/data/ballast";
    let no_inodes = "mount -t tmpfs -o nr_inodes=1 none c/site-1/secrets";
    for (harm, cause) in [
        (full.to_owned(), "c/site-1/data is full"),
        (no_inodes.to_owned(), "c/site-1/secrets is full"),
        (read_only("c/site-1/data"), "read-only"),
        (read_only("c/witnesses"), "Read-only"),
    ] {
        machine.write("harm.sh", &format!("{harm}; exec \"$@\""));
        let wrappers = "unshare --map-root-user --mount sh -e harm.sh";
        let mut check = machine.spawn_under(wrappers, "site check --dir c/site-1");
        assert!(
            !check.wait().success() && check.stderr().contains(cause),
            "{harm}: {}",
            check.stderr()
        );
    }
    machine.succeed("site check --dir c/site-1");
}

#[test]
fn a_site_outlives_an_edited_genesis_and_the_deletion_of_its_last_good_settings() {
    let rig = Rig::start(&[]);
    let has_worked = || rig.machine.path("c/site-1/warden/last-good-settings").exists();
    wait_for("settings that have worked", || has_worked().then_some(()));
    rig.restart_warden("cd c/site-1; sed -i s/r3/r4/ genesis.json; rm warden/last-good-settings");
    rig.machine.fail("site check --dir c/site-1", "genesis.json has changed");
    rig.expect_vote_of_first_incarnation();
    rig.wait_for_log("genesis.json has changed");
}

/// Bugs 23 and 373.
#[test]
fn a_real_site_is_made_without_a_witness_only_on_request() {
    let machine = Machine::with_env("SEPTET_ALLOW_TMPFS", "1");
    machine.succeed("operator keygen dee --administrator");
    let init = "site init 1 --dir site --host 192.0.2.1 --administrator dee.administrator";
    machine.fail(init, "--no-witness");
    machine.succeed(&format!("{init} --no-witness"));
    let settings = std::fs::read_to_string(machine.path("site/site.toml")).unwrap();
    assert!(settings.contains("\nno_witness = true\n"), "{settings}");
}

#[test]
fn a_real_site_is_made_in_memory_only_on_request() {
    let (memory, machine) = (tempfile::tempdir_in("/dev/shm").unwrap(), Machine::new());
    machine.succeed("operator keygen dee --administrator");
    let (dir, key) = (memory.path().display(), machine.path("dee.administrator"));
    let init = format!(
        "site init 1 --dir {dir} --host 192.0.2.1 --no-witness --administrator {}",
        key.display()
    );
    machine.fail(&init, "lies in memory");
    Machine::with_env("SEPTET_ALLOW_TMPFS", "0").fail(&init, "lies in memory");
    Machine::with_env("SEPTET_ALLOW_TMPFS", "1").succeed(&init);
}

/// A stand-in would have no key with which to pledge.
#[test]
fn a_replica_whose_secrets_volume_has_gone_stays_and_counts_for_an_outage() {
    let rig = Rig::start(&["secrets"]);
    let replica = rig.replica();
    rig.shell("umount -l c/site-1/secrets");
    wait_for("it to wait or end", || {
        let waits = rig.machine.read("c/site-1/site.log").contains("until the disk takes writes");
        (waits || parent(replica).is_none()).then_some(())
    });
    assert!(parent(replica).is_some(), "the replica has ended");
    ["site stop 2 --dir c", "site stop 3 --dir c"].iter().for_each(|line| rig.succeed(line));
    crate::harness::wait_for_answer("127.0.0.1", rig.ports.base + 4, "quill. NS", "(outage)");
    rig.succeed("site start 3 --dir c");
    rig.shell("mount --bind volumes/secrets c/site-1/secrets");
    rig.expect_vote_of_first_incarnation();
}

#[test]
fn a_site_returns_after_a_full_disk_even_under_no_restart() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let options = format!("--dir c --sites 4 --port {} --refresh off --no-restart", ports.base);
    machine.up(&options).stop(Signal::SIGTERM);
    let script =
        "mv c/site-1/data .; mkdir c/site-1/data; mount -t tmpfs -o size=32m none c/site-1/data
        cp -a data/. c/site-1/data; exec \"$@\"";
    machine.write("mount.sh", script);
    let wrappers = "unshare --map-root-user --mount sh -e mount.sh";
    let up = machine.spawn_under(wrappers, &format!("up {options}"));
    wait_for("`ready`", || up.stdout().starts_with("ready").then_some(()));
    let rig = Rig { up, machine, ports };
    wait_for("a write to fail", || {
        rig.shell("cat /dev/zero >> c/site-1/data/filler || true");
        rig.machine.read("c/site-1/site.log").contains("until the disk takes writes").then_some(())
    });
    rig.shell("rm c/site-1/data/filler");
    rig.wait_for_log("the replica ended");
    assert!(!rig.up.stderr().contains("it stays down"), "{}", rig.up.stderr());
    rig.expect_vote_of_first_incarnation();
}

/// The replica's output is its reports, so the test can make one. A folder in the place of the
/// note's draft fails each write, as a full disk does.
#[test]
fn a_missed_pause_that_cannot_be_noted_binds_the_next_replica_and_is_noted_later() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = machine.up(&format!("--dir c --sites 4 --port {} --refresh off", ports.base));
    let knows = || {
        let page = format!("curl -s --noproxy '*' {}/status || true", http_of(&machine));
        let status = serde_json::from_str::<serde_json::Value>(&machine.shell(&page)).ok()?;
        status["clock"]["has_missed_a_pause"].as_bool()
    };
    machine.shell(
        "cd c/site-1; mkdir missed-pause.new; echo '\"missed-pause\"' > /proc/$(cat replica.pid)/fd/1",
    );
    wait_for("the failure", || {
        machine.read("c/site-1/site.log").contains("missed-pause").then_some(())
    });
    machine.succeed("site recover 1 --dir c");
    assert!(wait_for("its status", knows));

    machine.shell("rmdir c/site-1/missed-pause.new");
    wait_for("the note", || machine.path("c/site-1/missed-pause").exists().then_some(()));
    machine.shell("rm c/site-1/missed-pause");
    machine.succeed("site recover 1 --dir c");
    assert!(!wait_for("its status", knows));
}

fn http_of(machine: &Machine) -> std::net::SocketAddr {
    septet_warden::Config::read(&machine.path("c/site-1/site.toml")).unwrap().http_listen
}

/// The state of [`up_on_a_disk_of`]'s zone once it is signed, in MB.
const STATE_MB: usize = 28;

/// Founds seven sites on one disk, which has room for so many `states` of each.
fn up_on_a_disk_of(states: usize, machine: &Machine, ports: &Ports) -> Running {
    let mut zone =
        "$TTL 3600\n@ SOA ns.example. h.example. 1 1800 900 604800 900\n@ NS ns.example.\n"
            .to_owned();
    for n in 0..100_000 {
        zone += &format!("d{n} NS ns1.h{0}.example.net.\nd{n} NS ns2.h{0}.example.net.\n", n % 999);
        zone.extend((n % 5 < 3).then(|| format!("d{n} DS 1 13 2 {n:064x}\n")));
    }
    machine.write("zone", &zone);
    let size_mb = 7 * states * STATE_MB;
    machine.write(
        "mount.sh",
        &format!("mkdir v; mount -t tmpfs -o size={size_mb}000k v v; exec \"$@\""),
    );
    let line = format!("up --dir v/c --zone zone --port {} --refresh off", ports.base);
    machine.spawn_under("unshare --map-root-user --mount sh -e mount.sh", &line)
}

/// Bug 1093. Each warden took its reserve as if the free room were its own site's.
#[test]
fn sites_that_share_a_disk_of_the_advised_size_sign_their_zone() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let up = up_on_a_disk_of(5, &machine, &ports);
    // Few cores take long for this, so only a standstill counts.
    let progress = || up.stderr().lines().rfind(|it| it.ends_with('%')).map(String::from);
    let is_ready = || up.stdout().starts_with("ready");
    while !is_ready() {
        assert!(!up.stderr().contains("too full"), "{}", up.stderr());
        let before = progress();
        wait_for("progress", || (is_ready() || progress() != before).then_some(()));
    }
    // Whether the disk filled hung on the order of the wardens' starts, and this does not.
    let open = String::from_iter(descendants(up.pid()).iter().map(|it| format!(" /proc/{it}/fd")));
    let unnamed =
        format!("find -L{open} -maxdepth 1 -type f -links 0 -perm 600 -printf '%k\\n' || true");
    let held_kb: usize = machine.shell(&unnamed).lines().flat_map(str::parse::<usize>).sum();
    assert!((1..7 * 5 * STATE_MB / 2).contains(&(held_kb / 1000)), "{held_kb} kB are reserved");
}

/// Bug 1093.
#[test]
fn up_ends_with_the_cause_if_the_disk_is_too_small_for_the_first_signing() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = up_on_a_disk_of(1, &machine, &ports);
    wait_for("a refusal", || up.stderr().contains("too full to sign the zone").then_some(()));
    assert!(!up.wait().success());
}
