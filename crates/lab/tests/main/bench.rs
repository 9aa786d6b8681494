//! `septet-lab bench`, from its command line to its last line.

use nix::sys::signal::Signal;
use septet_lab::{
    bench::UNSAVED_MS,
    cluster::{Cluster, Process, wait_until},
    zone::Zone,
};
use septet_warden::tether;
use serde_json::Value;
use std::{
    collections::HashSet,
    fs::{self, File},
    net::UdpSocket,
    process::{Command, Stdio},
    time::Duration,
};

fn bench(args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_septet-lab"));
    command.args(["bench", "--size", "100", "--sites", "4", "--workers", "1", "--registrars", "3"]);
    command.args(["--resolvers", "20", "--qps", "100"]).args(args.split(' '));
    command
}

fn report(args: &str) -> Value {
    let output = bench(args).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn a_short_run_with_delay_and_a_kill_is_clean() {
    let report = report("--seconds 3 --updates 10 --delay-ms 30 --kill-at 1");
    for field in ["wrong_answers", "missing_updates", "refused", "failed_queries"] {
        assert_eq!(report[field], 0, "{field} in {report}");
    }
    let promised =
        "saved_p50_ms saved_p99_ms saved_max_ms updates_per_s queries_per_s query_p99_ms";
    for field in promised.split(' ').chain(["saved", "checked_answers", "peak_rss_mb", "disk_mb"]) {
        assert!(report[field].as_f64() > Some(0.0), "{field} in {report}");
    }
    assert!(report["unsaved"].is_u64() && report["query_loss_percent"].is_f64(), "{report}");
    // No order is agreed in less than a proposal and two rounds of votes.
    assert!(report["saved_p50_ms"].as_f64() > Some(3.0 * 30.0), "{report}");
}

#[test]
fn the_registrars_can_be_far_from_the_sites_and_answers_can_wait_for_the_peers() {
    let table = tempfile::NamedTempFile::new().unwrap();
    // Site 4 is 300 ms from the others and back, and they are 40 ms from each other.
    fs::write(
        &table,
        "site,a,b,c,d\na,0,40,40,300\nb,40,0,40,300\nc,40,40,0,300\nd,300,300,300,0\n",
    )
    .unwrap();
    let load = format!("--seconds 2 --updates 10 --delays {}", table.path().display());
    let report = report(&format!("{load} --home 4 --clock peers"));
    assert!(report["wrong_answers"] == 0 && report["unsaved"] == 0, "{report}");
    // The way there and back, and a proposal and two rounds of votes.
    assert!(report["saved_p50_ms"].as_f64() > Some(300.0 + 3.0 * 20.0), "{report}");
    assert!(report["query_p50_ms"].as_f64() > Some(40.0), "{report}");

    let refused = bench(&format!("{load} --home 5")).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("one of the sites 1 to 4"));
}

#[test]
fn a_run_in_which_registrars_sign_as_nsupdate_does_is_clean() {
    let report = report("--seconds 2 --updates 20 --nsupdate-every 2");
    for field in ["wrong_answers", "missing_updates", "refused", "unsaved"] {
        assert_eq!(report[field], 0, "{field} in {report}");
    }
    assert!(report["saved"].as_u64() > Some(0), "{report}");
}

#[test]
fn a_run_through_a_guard_is_clean() {
    let report = report("--seconds 2 --updates 20 --guard fresh --guard-delay-ms 10");
    for field in ["wrong_answers", "stale_answers"] {
        assert_eq!(report[field], 0, "{field} in {report}");
    }
    assert!(report["checked_answers"].as_f64() > Some(0.0), "{report}");
    assert!(report["query_p50_ms"].as_f64() > Some(2.0 * 10.0), "{report}");
}

#[test]
fn runs_on_a_running_cluster_share_its_updates_and_still_find_other_data_wrong() {
    let zone = Zone { registrars: 3, ..Zone::new(100) };
    let cluster = Cluster::builder().sites(4).zone(&zone).start();
    for key in fs::read_dir(cluster.dir().join("registrars")).unwrap().flatten() {
        fs::copy(key.path(), cluster.dir().join(key.file_name())).unwrap();
    }
    let load = format!("--seconds 1 --updates 40 --cluster {}", cluster.dir().display());
    let saved = ["--part 1/2", "--part 2/2", "--after 40"].map(|args| {
        let report = report(&format!("{load} {args}"));
        assert!(report["unsaved"] == 0 && report["stale_answers"] == 0, "{report}");
        report["saved"].as_u64().unwrap()
    });
    assert!(saved[0] > 0 && saved[1] > 0, "{saved:?}");
    assert_eq!([saved[0] + saved[1], saved[2]], [40, 40]);
    let unaware = load.replace("--updates 40", "--updates 0");
    let report: Value = serde_json::from_slice(&bench(&unaware).output().unwrap().stdout).unwrap();
    assert_ne!(report["wrong_answers"], 0, "{report}");
}

#[test]
fn an_unsaved_update_is_infinitely_slow() {
    let report = report("--seconds 1 --updates 5 --dead 2");
    assert_eq!(report["unsaved"], 5, "{report}");
    assert_eq!(report["saved_p50_ms"], UNSAVED_MS, "{report}");
}

#[test]
fn data_that_the_load_never_sent_is_reported_and_an_interrupted_run_leaves_nothing() {
    let (scratch, log) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let mut command = bench("--seconds 600 --updates 0");
    tether::tie(&mut command).env("TMPDIR", scratch.path());
    let mut running = command.stderr(log.reopen().unwrap()).spawn().unwrap();
    let logged = |text| fs::read_to_string(log.path()).unwrap().contains(text);
    wait_until("the load has started", || logged("loading"));

    // The name that is asked for most gets another server, behind the benchmark's back.
    let zone = Zone { registrars: 3, ..Zone::new(100) };
    let dir = fs::read_dir(scratch.path()).unwrap().next().unwrap().unwrap().path();
    let cluster = septet_client::Cluster::load(dir.join("cluster.json")).unwrap();
    let key = cluster.registrars[zone.owner(0) as usize - 1].sig0_private_key_file.clone().unwrap();
    let script = format!("update add {} 86400 NS ns.thief.example.\nsend\n", zone.name(0));
    fs::write(dir.join("script"), script).unwrap();
    let mut update = Command::new(septet_lab::cluster::executable("septet").unwrap());
    update.current_dir(&dir).args(["update", "--cluster", "cluster.json", "--key"]).arg(key);
    let output = update.stdin(File::open(dir.join("script")).unwrap()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    wait_until("the benchmark has noticed", || logged("wrong answer from site"));

    let family = Process::find(running.id()).unwrap().family();
    family[0].signal(Signal::SIGTERM).unwrap();
    assert!(!running.wait().unwrap().success());
    assert!(family.len() > 8 && !family.iter().any(|process| process.is_alive()));
    assert!(!dir.exists());
}

#[test]
fn a_tiny_larkspur_run_says_that_it_is_scaled_down_and_marks_its_kill() {
    let out = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_septet-lab"));
    command.args(["larkspur", "--scale", "0.01", "--size", "200", "--seconds", "20"]);
    let output =
        command.args(["--resolver-processes", "3", "--out"]).arg(out.path()).output().unwrap();
    let progress = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{progress}");
    assert!(
        progress.contains("SCALED DOWN") && progress.contains("from 7 processes"),
        "{progress}"
    );

    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    for field in ["saved", "checked_answers", "still_query_p99_ms", "fenced_query_p99_ms"] {
        assert!(report[field].as_f64() > Some(0.0), "{field} in {report}");
    }
    let page = fs::read_to_string(out.path().join("report.html")).unwrap();
    assert!(page.contains("SCALED DOWN") && !page.contains("NaN"), "{page}");
    assert_eq!(page.matches("site 6 killed").count(), 5, "one in each plot");
}

#[test]
fn rivals_get_their_work_done_and_break_nothing() {
    let beside = |rival: &str| {
        let report = report(&format!("--seconds 2 --updates 10 {rival}"));
        for field in ["wrong_answers", "refused", "unsaved"] {
            assert_eq!(report[field], 0, "{field} in {report}");
        }
        ["sent", "saved", "refused"].map(|field| report["rivals"][field].as_u64().unwrap())
    };
    assert_eq!(beside("--bulk 50 --bulk-per-update 10"), [5, 5, 0]);
    assert_eq!(beside("--storm 100 --storm-registrars 10"), [200, 2, 198]);
    assert_eq!(beside("--forgeries 100"), [4 * 200, 0, 0]);
    assert!(beside("--idlers 100")[0] > 0);
}

/// How long the others wait is for the benchmark to say. Here nothing may be lost or wrong.
#[test]
fn hostile_registrars_get_their_updates_decided_and_lose_nothing_for_others() {
    let beside = |seconds: u32, kind: &str| {
        let rival = format!("--hostile-registrar {kind} --hostile-in-flight 4");
        let report = report(&format!("--seconds {seconds} --updates 10 {rival}"));
        for field in ["wrong_answers", "missing_updates", "refused"] {
            assert_eq!(report[field], 0, "{field} in {report}");
        }
        assert!(report["saved"].as_u64() > Some(0), "{report}");
        ["saved", "refused"].map(|field| report["rivals"][field].as_u64().unwrap())
    };
    assert!(matches!(beside(1, "padded"), [(1..), 0]));
    assert!(matches!(beside(1, "heavy"), [(1..), 0]));
    assert!(matches!(beside(1, "fat"), [0, (1..)]));
    for kind in ["fat-singly", "wide", "deep", "lookups"] {
        assert!(matches!(beside(1, kind), [(1..), 0]), "{kind}");
    }
    assert!(matches!(beside(1, "long-lived"), [0, (1..)]));
}

#[test]
fn ask_catches_replies_to_other_questions_and_no_two_runs_share_an_address() {
    let server = UdpSocket::bind("127.0.0.1:0").unwrap();
    server.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    let (port, pid) = (server.local_addr().unwrap().port(), std::process::id());
    let run = |alters_the_name: bool| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_septet-lab"));
        let args = format!("ask --port {port} --pid {pid} --size 9 --qps 50 --seconds 1");
        command.args(args.split(' ')).args(["--resolvers", "5"]);
        let mut asking = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let (mut sources, mut message) = (HashSet::new(), [0; 512]);
        while asking.try_wait().unwrap().is_none() {
            let Ok((length, from)) = server.recv_from(&mut message) else { continue };
            // SERVFAIL, which is wrong for no question.
            (message[2], message[3]) = (0x80, 2);
            message[13] ^= u8::from(alters_the_name);
            server.send_to(&message[..length], from).unwrap();
            sources.insert(from.ip());
        }
        let report: Value = serde_json::from_reader(asking.stdout.take().unwrap()).unwrap();
        (report["wrong_answers"].as_u64().unwrap(), sources)
    };
    let [(wrong_of_echo, first), (wrong_of_liar, second)] = [false, true].map(run);
    assert!(wrong_of_echo == 0 && wrong_of_liar > 0, "{wrong_of_echo} and {wrong_of_liar}");
    assert!(first.is_disjoint(&second), "late replies to one run would reach the next");
}
