//! A replica that was away gets what it missed, and then counts for the quorum again.

use super::*;

/// What a replica logs when it begins, and ends, the transfer of a whole version.
const TRANSFER: [&str; 2] = ["fetching a version", "complete=true"];

#[test]
fn a_replica_a_little_behind_follows_the_steps() {
    let cluster = small_cluster().start();
    let load = Load::start(&cluster, Weight::Light);
    load.wait_for_rounds(2);
    cluster.kill(7);
    // Its peers keep 64 blocks, so it cannot catch up by executing them.
    let height = status(&cluster, 1).height;
    wait_until("the blocks are pruned", || status(&cluster, 1).height > height + 100);

    cluster.start(7);
    prove_needed(&cluster, &load, 7);
    load.audit(&cluster);
    assert!(!cluster.log(7).contains(TRANSFER[0]), "it fetched a whole version");
}

#[test]
fn a_replica_far_behind_fetches_chunks_and_stores_them() {
    let cluster = small_cluster().start();
    let load = Load::start(&cluster, Weight::Heavy);
    load.wait_for_rounds(1);
    cluster.kill(7);
    // Its peers keep 2 MB of steps.
    let (height, saved) = (status(&cluster, 1).height, load.saved());
    wait_until("the steps and the blocks are pruned", || {
        (load.saved() - saved) * Load::HEAVY_BYTES > 3 << 20
            && status(&cluster, 1).height > height + 100
    });

    cluster.start(7);
    wait_until_serving(&cluster, 7);
    prove_needed(&cluster, &load, 7);
    let log = cluster.log(7);
    assert!(TRANSFER.iter().all(|words| log.contains(words)), "there was no transfer");

    let stored = status(&cluster, 7).height;
    cluster.kill(7);
    cluster.start(7);
    load.audit(&cluster);
    assert!(height_at_last_start(&cluster, 7) >= stored);
}

#[test]
fn a_paused_replica_catches_up_when_it_wakes() {
    let cluster = small_cluster().start();
    let load = Load::start(&cluster, Weight::Light);
    load.wait_for_rounds(2);
    cluster.pause(7);
    load.wait_for_rounds(40);
    cluster.resume(7);
    prove_needed(&cluster, &load, 7);
    load.audit(&cluster);
}

#[test]
fn a_site_that_missed_key_generation_joins_and_is_needed() {
    let cluster = small_cluster().unready().start();
    cluster.kill(7);
    assert!(!has_summands(&cluster, 7), "key generation was over before the kill");
    let load = Load::start(&cluster, Weight::Light);
    load.wait_for_rounds(20);

    cluster.start(7);
    prove_needed(&cluster, &load, 7);
    assert!(has_summands(&cluster, 7));
    load.audit(&cluster);
}

fn height_at_last_start(cluster: &Cluster, site: Site) -> u64 {
    let log = cluster.log(site);
    let (_, rest) = log.rsplit_once("loaded height=").expect("it has loaded a version");
    rest.split(' ').next().unwrap().parse().unwrap()
}
