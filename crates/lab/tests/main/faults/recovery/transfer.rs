//! Where a new incarnation's state comes from.

use super::*;
use septet_lab::cluster::{PATIENCE, poll};
use std::{
    io::{self, Read, Write},
    net::TcpStream,
    time::Instant,
};

const LIMIT_BYTES_PER_S: u64 = 1_000_000;

/// The bytes of each transfer that site 1 has completed.
fn transfers(cluster: &Cluster) -> Vec<u64> {
    let bytes = |line: &str| line.split_once("bytes=")?.1.split(' ').next()?.parse().ok();
    cluster.log(1).lines().filter(|line| line.contains("complete=true")).filter_map(bytes).collect()
}

#[test]
fn warm_takes_nothing_and_cold_takes_all_within_its_limit_and_resumes() {
    let builder = Cluster::builder().zone(&Zone::new(68_000)).sites(4);
    let cluster = builder.args(["--refresh", "off"]).start();
    cluster.save("r1", "update add new.quill. 3600 NS ns.example.");
    cluster.recover(1);
    assert!(transfers(&cluster).is_empty());

    Request::new(&cluster, 1, &["--cold"]).succeed();
    let [whole] = transfers(&cluster)[..] else { panic!("{:?}", transfers(&cluster)) };
    configure(&cluster, 1, "transfer_mb_per_s = 1");
    let request = Request::new(&cluster, 1, &["--cold"]);
    let image = cluster.site_dir(1).join("data/4/images/0000000000000000");
    let mut sizes = Vec::new();
    wait_until("half of the zone is on disk", || {
        sizes.push(fs::metadata(&image).map_or(0, |about| about.len()));
        sizes.last() > Some(&(whole / 2)) && sizes.ends_with(&[*sizes.last().unwrap(); 3])
    });
    candidate(&cluster, 1).unwrap().signal(Signal::SIGKILL).unwrap();
    request.succeed();
    let [_, rest] = transfers(&cluster)[..] else { panic!("{:?}", transfers(&cluster)) };
    assert!(rest < whole * 9 / 10, "{rest} of {whole}");

    // Meanwhile the sources take in far more steps than they usually keep. That makes the state larger,
    // so it comes last.
    let (began, heavy) = (Instant::now(), Load::start(&cluster, Weight::Heavy));
    Request::new(&cluster, 1, &["--cold"]).succeed();
    let [_, _, whole] = transfers(&cluster)[..] else { panic!("{:?}", transfers(&cluster)) };
    assert!(whole > 10 * LIMIT_BYTES_PER_S, "{whole}");
    // Each of its nine connections gets one chunk on credit.
    assert!(began.elapsed().as_secs() >= whole / LIMIT_BYTES_PER_S - 3);
    assert!(heavy.saved() * Load::HEAVY_BYTES > whole / 4);
    heavy.audit(&cluster);
}

/// It takes 100 s, mostly idle. At this period a small zone's recovery is overdue after 60 s.
#[test]
fn a_slow_transfer_of_a_large_zone_restarts_no_replica_and_fetches_nothing_twice() {
    let builder = Cluster::builder().zone(&Zone::new(430_000)).sites(4);
    let mut cluster = builder.args(["--refresh", "off"]).start();
    cluster.terminate();
    configure(&cluster, 1, "transfer_mb_per_s = 1");
    let _wardens = [1, 2, 3, 4].map(|site| {
        let mut command = cluster.septet();
        command.args(["site", "run", "--quiet", "--dir"]).arg(cluster.site_dir(site));
        Request(command.args(["--refresh", if site == 1 { "60s" } else { "off" }]).spawn().unwrap())
    });
    wait_until("site 1 serves", || cluster.serial(1).is_some());
    let (mut request, began) = (Request::new(&cluster, 1, &["--cold"]), Instant::now());
    let outcome = septet_lab::cluster::poll(Duration::from_secs(400), || {
        assert!(!cluster.log(1).contains("held up"), "{}", cluster.log(1));
        request.0.try_wait().unwrap()
    });
    assert!(outcome.unwrap().success());
    let [whole] = transfers(&cluster)[..] else { panic!("{:?}", transfers(&cluster)) };
    println!("{whole} bytes in {:?}", began.elapsed());
    assert!(whole > 70 * LIMIT_BYTES_PER_S, "{whole}");
}

/// Whether an AXFR from site 1 reaches its end, if the secondary reads nothing during `pause`.
fn axfr_outlasts(cluster: &Cluster, pause: impl FnOnce()) -> bool {
    let sent = || cluster.log(1).matches("AXFR sent").count();
    let begin = || {
        let (mut stream, mut head) = (TcpStream::connect(cluster.dns_address(1)).unwrap(), [0; 6]);
        stream.write_all(b"\0\x17\0\x01\0\0\0\x01\0\0\0\0\0\0\x05quill\0\0\xfc\0\x01").unwrap();
        stream.read_exact(&mut head).unwrap();
        let rcode = head[5] & 15;
        (rcode == 0).then_some(stream)
    };
    let (before, mut stream) = (sent(), poll(PATIENCE, begin).unwrap());
    pause();
    let reading = thread::spawn(move || io::copy(&mut stream, &mut io::sink()));
    wait_until("the transfer ends", || reading.is_finished() || sent() > before);
    sent() > before
}

/// This zone does not fit into the sockets' buffers.
#[test]
#[should_panic(expected = "the transfer is cut off")]
fn known_bug_774_an_axfr_outlasts_a_recovery() {
    let builder = Cluster::builder().zone(&Zone::new(40_000)).sites(4);
    let cluster = builder.args(["--refresh", "off"]).start();
    assert!(axfr_outlasts(&cluster, || thread::sleep(Duration::from_secs(2))));
    assert!(axfr_outlasts(&cluster, || cluster.recover(1)), "the transfer is cut off");
}

#[test]
fn sources_that_stall_are_named_and_passed_over() {
    // The transfer must outlast the 5 s that a source has for a part.
    let builder = Cluster::builder().zone(&Zone::new(51_000));
    let cluster = builder.args(["--refresh", "off"]).start();
    configure(&cluster, 1, "transfer_mb_per_s = 1");
    cluster.pause(7);
    let request = Request::new(&cluster, 1, &["--cold"]);
    wait_until("the transfer has begun", || cluster.log(1).contains("fetching a version"));
    cluster.pause(6);
    request.succeed();
    let passed_over = status(&cluster, 1).passed_over;
    assert!(passed_over.contains_key(&6) && passed_over.contains_key(&7), "{passed_over:?}");
}

#[test]
fn a_replica_that_is_suspended_for_a_slow_candidate_returns_when_its_vote_is_needed() {
    let builder = Cluster::builder().zone(&Zone::new(30_000)).sites(4);
    let cluster = builder.args(["--refresh", "off"]).start();
    configure(&cluster, 1, "transfer_mb_per_s = 1");
    cluster.recover(1);
    let (replica, _request) = (cluster.replica(1).unwrap(), Request::new(&cluster, 1, &["--cold"]));
    let mut last = None;
    for signal in [Signal::SIGABRT, Signal::SIGABRT, Signal::SIGABRT, Signal::SIGSTOP] {
        last = poll(PATIENCE, || candidate(&cluster, 1).filter(|new| Some(*new) != last));
        last.unwrap().signal(signal).unwrap();
    }
    let log_date_ms = || status(&cluster, 2).log_date_ms.unwrap_or(0);
    let later_ms = log_date_ms() + 7_000;
    wait_until("the log has moved for longer than a scout waits", || log_date_ms() > later_ms);
    let was_called_back = || cluster.log(1).contains("the log stands still");
    assert!(!replica.is_alive() && !was_called_back());

    let height = status(&cluster, 2).height;
    cluster.stop(4);
    wait_until("site 1 has caught up", || status(&cluster, 1).height > height);
    assert!(was_called_back(), "it came back only when its suspension ran out");
    cluster.save("r1", "update add new.quill. 3600 NS ns.example.");
}
