//! Where a new incarnation's state comes from.

use super::*;
use std::time::Instant;

const LIMIT_BYTES_PER_S: u64 = 1_000_000;

/// The bytes of each transfer that site 1 has completed.
fn transfers(cluster: &Cluster) -> Vec<u64> {
    let bytes = |line: &str| line.split_once("bytes=")?.1.split(' ').next()?.parse().ok();
    cluster.log(1).lines().filter(|line| line.contains("complete=true")).filter_map(bytes).collect()
}

#[test]
fn warm_takes_nothing_and_cold_takes_all_within_its_limit_and_resumes() {
    let builder = Cluster::builder().zone(&Zone::new(40_000)).sites(4);
    let cluster = builder.args(["--refresh", "off"]).start();
    cluster.save("r1", "update add new.quill. 3600 NS ns.example.");
    cluster.recover(1);
    assert!(transfers(&cluster).is_empty());

    // Meanwhile the sources take in far more steps than they usually keep.
    configure(&cluster, 1, "transfer_mb_per_s = 1");
    let (began, heavy) = (Instant::now(), Load::start(&cluster, Weight::Heavy));
    Request::new(&cluster, 1, &["--cold"]).succeed();
    let [whole] = transfers(&cluster)[..] else { panic!("{:?}", transfers(&cluster)) };
    assert!(whole > 10 * LIMIT_BYTES_PER_S, "{whole}");
    // Each of its nine connections gets one chunk on credit.
    assert!(began.elapsed().as_secs() >= whole / LIMIT_BYTES_PER_S - 3);
    assert!(heavy.saved() * Load::HEAVY_BYTES > whole / 4);
    heavy.audit(&cluster);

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
}

#[test]
fn sources_that_stall_are_named_and_passed_over() {
    let builder = Cluster::builder().zone(&Zone::new(30_000));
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
