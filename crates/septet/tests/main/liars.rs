//! A replica or a candidate that is broken into misleads its warden. The test acts for it.

use crate::harness::{Machine, Ports, Running, descendants, signal, wait_for, wait_for_answer};
use nix::sys::signal::Signal;
use septet_ledger::{
    Candidacy, RosterProof,
    handover::{Report, SEAL_FILES, StoredSeal},
    testing::Keys,
};
use septet_warden::Folder;
use std::{fs, io::Write, thread, time::Duration};

/// The process of the incarnation with this `number` under `warden`.
pub fn process_of(warden: i32, number: u64) -> Option<i32> {
    let wanted = format!("--incarnation\0{number}\0");
    let arguments = |pid: &i32| fs::read_to_string(format!("/proc/{pid}/cmdline"));
    descendants(warden).into_iter().find(|pid| arguments(pid).is_ok_and(|it| it.contains(&wanted)))
}

/// Stops the process, and writes to its warden in its name.
pub fn take_over(pid: i32, report: &Report) {
    signal(pid, Signal::SIGSTOP);
    let _ended = fs::write(format!("/proc/{pid}/fd/1"), line_of(report));
}

fn line_of(report: &Report) -> String {
    serde_json::to_string(report).unwrap() + "\n"
}

/// Asks for a ticket of site 1 for a thief's own keys. Site 3 must run.
pub fn ready_with_other_keys(machine: &Machine, ports: &Ports, number: u64) -> Report {
    machine.shell(&format!("curl -s -o proof http://127.0.0.1:{}/roster", ports.base + 83));
    let proof: RosterProof = borsh::from_slice(&fs::read(machine.path("proof")).unwrap()).unwrap();
    let cluster = Folder::new(machine.path("c/site-3")).cluster().unwrap().id;
    let mut keys = Keys::new(number);
    let member = keys.member(number);
    let identity = &keys.identities[&member.identity];
    Report::Ready(Candidacy::sign(&cluster, 1, member, identity, &proof.summary.seal))
}

/// Shows the newest seal in a folder of `data`, without which a candidate gets no ticket.
pub fn seal_in(machine: &Machine, data: &str) -> Report {
    let cluster = Folder::new(machine.path("c/site-3")).cluster().unwrap();
    let height = |seal: &Vec<u8>| Some(StoredSeal::decode(seal)?.verify(&cluster)?.height());
    let seals = SEAL_FILES.map(|name| fs::read(machine.path(format!("{data}/{name}"))).unwrap());
    Report::History(seals.into_iter().max_by_key(height).unwrap())
}

/// The warden has a PID namespace of its own, in which the test chooses the next process id. No
/// other site runs, so an honest candidate asks for no ticket.
#[test]
fn the_pipe_of_a_dead_replica_does_not_speak_for_a_candidate_with_its_process_id() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    let lie = line_of(&ready_with_other_keys(&machine, &ports, 2));
    wait_for("both seals", || machine.path("c/site-1/data/1/seal-1").exists().then_some(()));
    up.stop(Signal::SIGTERM);
    let namespace = "env -u SEPTET_PARENT unshare --map-root-user --pid --kill-child --mount-proc";
    let running = machine.spawn_under(namespace, "site run --dir c/site-1 --refresh off");
    let inner_id = |pid| {
        let status = machine.read(&format!("/proc/{pid}/status"));
        let ids = status.lines().find(|line| line.starts_with("NSpid:")).unwrap();
        ids.split_whitespace().last().unwrap().parse::<i32>().unwrap()
    };
    let hostile = wait_for("its replica", || process_of(running.pid(), 1));
    let pipe = fs::File::options().write(true).open(format!("/proc/{hostile}/fd/1"));
    let (mut pipe, dead_id) = (pipe.unwrap(), inner_id(hostile));
    signal(hostile, Signal::SIGKILL);
    let next = wait_for("a restart", || process_of(running.pid(), 1).filter(|it| *it != hostile));
    crate::harness::stop_all_threads(next);
    // Threads take process ids too. The warden replies only when it has started those for `next`.
    machine.succeed("site start 1 --dir c");
    let lie = line_of(&seal_in(&machine, "c/site-1/data/1")) + &lie;
    machine.shell(&format!(
        "nsenter -t {next} --user --pid --preserve-credentials \
         sh -c 'echo {} > /proc/sys/kernel/ns_last_pid'",
        dead_id - 1
    ));
    let _recovery = machine.spawn("site recover 1 --dir c");
    let candidate = wait_for("the candidate", || process_of(running.pid(), 2));
    assert_eq!(inner_id(candidate), dead_id, "the scene is not set");

    wait_for("the warden to close the pipe", || {
        assert!(!machine.read("c/site-1/site.log").contains("ticket signed"));
        pipe.write_all(lie.as_bytes()).err()
    });
    take_over(candidate, &Report::Moved(Vec::new()));
    let log = || machine.read("c/site-1/site.log");
    wait_for("the candidate to be heard", || log().contains("a malformed roster").then_some(()));
    assert!(!log().contains("ticket signed"));
}

/// Begins a recovery of site 1 while no quorum is left. Returns it, and the process of its
/// candidate, which has a ticket and is stopped. The quorum is then back.
fn recover_until_ticket(machine: &Machine) -> (Running, i32) {
    let others =
        |verb| [5, 6, 7].map(|site| machine.succeed(&format!("site {verb} {site} --dir c")));
    others("stop");
    let recovery = machine.spawn("site recover 1 --dir c");
    let has_ticket = || machine.read("c/site-1/site.log").contains("recovery: ticket signed");
    wait_for("the ticket", || has_ticket().then_some(()));
    let candidate = machine.pid_in("c/site-1/candidate.pid").unwrap();
    signal(candidate, Signal::SIGSTOP);
    others("start");
    (recovery, candidate)
}

#[test]
fn a_candidate_that_claims_to_be_in_force_is_not_believed() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let _up = machine.up(&format!("--dir c --workers 1 --refresh off --port {}", ports.base));
    let serving = machine.pid_in("c/site-1/replica.pid");
    machine.shell(&format!("curl -s -o proof http://127.0.0.1:{}/roster", ports.base + 81));
    let proof = fs::read(machine.path("proof")).unwrap();
    let founder = machine.read("c/site-1/data/1/stamp");
    let founder = hex::decode(founder.split_whitespace().last().unwrap()).unwrap();

    let (_recovery, candidate) = recover_until_ticket(&machine);
    let stamp = machine.read("c/site-1/data/2/stamp");
    let own = hex::decode(stamp.split_whitespace().last().unwrap()).unwrap();
    let at = proof.windows(32).position(|bytes| bytes == founder).unwrap();
    let forged = [&proof[..at - 8], &2_u64.to_le_bytes(), &own, &proof[at + 32..]].concat();
    for (identity, proof) in [(own, forged), (founder, proof)] {
        take_over(candidate, &Report::Standing(identity.try_into().unwrap(), proof));
    }
    let refusals = || machine.read("c/site-1/site.log").matches("false proof").count();
    wait_for("both to be refused", || (refusals() == 2).then_some(()));
    assert_eq!(machine.pid_in("c/site-1/replica.pid"), serving);
    assert!(machine.path("c/site-1/secrets/1/identity").exists());
}

/// Both say that they have loaded the zone, and do nothing more. It takes 90 s, mostly idle.
#[test]
fn a_replica_and_its_candidate_that_are_broken_into_at_each_restart_are_both_replaced() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --workers 1 --refresh off --port {}", ports.base));
    up.stop(Signal::SIGTERM);
    // The period of site 1 says when its recovery is overdue. The others take no turns.
    let wardens = [1, 2, 3, 4, 5, 6, 7].map(|site| {
        let refresh = if site == 1 { "60s" } else { "off" };
        machine.spawn(&format!("site run --dir c/site-{site} --refresh {refresh}"))
    });
    for site in 1..=7 {
        wait_for_answer("127.0.0.1", ports.base + site, "quill. SOA", "NOERROR");
    }
    let (warden, (mut recovery, _)) = (wardens[0].pid(), recover_until_ticket(&machine));
    // Each later process of the two waits at these files until the test has taken it over.
    machine.shell("cd c/site-1/data; rm 1/stamp 2/stamp; mkfifo 1/stamp 2/stamp");
    let mut taken = Vec::new();
    for _ in 0..2000 {
        let running = [1, 2].into_iter().filter_map(|number| process_of(warden, number));
        for pid in running.filter(|pid| !taken.contains(pid)).collect::<Vec<_>>() {
            take_over(pid, &Report::Loaded);
            taken.push(pid);
        }
        if !machine.path("c/site-1/secrets/2").exists() {
            break;
        }
        thread::sleep(Duration::from_millis(100));
    }
    assert!(!machine.path("c/site-1/secrets/2").exists(), "the recovery is still held up");
    assert!(taken.len() >= 4 && recovery.wait().success());
    assert!(machine.read("c/site-1/site.log").contains("although the log moves"));
    assert!([1, 2].iter().all(|number| process_of(warden, *number).is_none()));
}

/// Begins a recovery of site 1 while no other site runs, and stops its warden before any ticket.
fn leave_a_candidate(machine: &Machine, ports: &Ports) {
    let mut up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    up.stop(Signal::SIGTERM);
    let mut warden = machine.spawn("site run --dir c/site-1 --refresh off");
    wait_for("its replica", || process_of(warden.pid(), 1));
    let _recovery = machine.spawn("site recover 1 --dir c");
    wait_for("the candidate", || machine.path("c/site-1/data/2/stamp").exists().then_some(()));
    warden.stop(Signal::SIGTERM);
}

/// The old folders are put back, as if the warden had ended between the handover and their deletion.
#[test]
fn a_forged_stamp_does_not_keep_a_replicas_folders_across_a_restart_of_its_warden() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    machine.succeed("site stop 1 --dir c");
    machine.shell("cp -a c/site-1/data/1 data; cp -a c/site-1/secrets/1 secrets");
    machine.succeed("site start 1 --dir c");
    machine.succeed("site recover 1 --dir c");
    up.stop(Signal::SIGTERM);
    machine.write("data/stamp", "a backup 9 it says\n");
    machine.shell("mv data c/site-1/data/1; mv secrets c/site-1/secrets/1");
    let _up = machine.up("--dir c --refresh off");
    machine.succeed("site recover 1 --dir c");
    assert!(!machine.path("c/site-1/secrets/1").exists());
    assert!(!machine.path("c/site-1/data/1").exists());
}

/// The test reports the ticket, as an honest replica does that finds it on the log.
#[test]
fn a_foreign_ticket_under_the_number_of_an_earlier_wardens_candidate_raises_the_alarm() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    leave_a_candidate(&machine, &ports);
    let warden = machine.spawn("site run --dir c/site-1 --refresh off");
    let replica = wait_for("its replica", || process_of(warden.pid(), 1));
    take_over(replica, &Report::Ticketed(Keys::new(1).member(2), Vec::new()));
    take_over(replica, &Report::Moved(Vec::new()));
    let log = || machine.read("c/site-1/site.log");
    wait_for("both to be heard", || log().contains("a malformed roster").then_some(()));
    assert!(log().contains("did not sign the ticket of incarnation 2"));
}

/// The loader holds the replica up before its first instruction, at a library that is a pipe.
#[test]
fn a_replica_that_has_not_begun_to_run_dies_with_its_warden() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    let mut up = machine.up(&format!("--dir c --sites 4 --refresh off --port {}", ports.base));
    up.stop(Signal::SIGTERM);
    let preload = format!("env LD_PRELOAD={}", machine.path("library").display());
    let warden = machine.spawn_under(&preload, "site run --dir c/site-1 --refresh off");
    let first = wait_for("its replica", || process_of(warden.pid(), 1));
    machine.shell("mkfifo library");
    signal(first, Signal::SIGKILL);
    let next = wait_for("a restart", || process_of(warden.pid(), 1).filter(|it| *it != first));
    signal(warden.pid(), Signal::SIGKILL);
    crate::harness::wait_until_dead(&[next]);
}

/// A file that is mounted over `/proc/vmstat` stands for the kernel's count of such kills.
#[test]
fn a_replica_that_is_killed_for_lack_of_memory_does_not_make_its_site_skip_its_turn() {
    let (ports, machine) = (Ports::claim(), Machine::new());
    machine.write("vmstat", "oom_kill 0\n");
    machine.write("mount.sh", "mount --bind vmstat /proc/vmstat; exec \"$@\"");
    let command = format!("up --dir c --sites 4 --no-restart --refresh 20s --port {}", ports.base);
    let up = machine.spawn_under("unshare --map-root-user --mount sh -e mount.sh", &command);
    wait_for("`ready`", || up.stdout().starts_with("ready").then_some(()));
    let killed = machine.pid_in("c/site-3/replica.pid").unwrap();
    machine.write("vmstat", "oom_kill 1\n");
    signal(killed, Signal::SIGKILL);
    wait_for("its turn", || {
        machine.read("c/site-3/site.log").contains("handed over").then_some(())
    });
}
