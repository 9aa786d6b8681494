//! Under steady updates, a replica's disk and memory stop growing.

use super::*;

const FOLDERS: [&str; 4] = ["steps", "images", "blocks", "votes-0"];
/// Several times what the journals hold, and longer than an outcome is remembered.
const LAP_BYTES: u64 = 20 << 20;
const LIFETIME: Duration = Duration::from_secs(8);

/// The most that each folder of site 1 holds while [`LAP_BYTES`] of updates go through.
fn lap(cluster: &Cluster, load: &Load) -> [u64; 4] {
    let (start, started, mut peaks) = (load.saved(), std::time::Instant::now(), [0; 4]);
    wait_until("a lap is done", || {
        for (peak, folder) in peaks.iter_mut().zip(FOLDERS) {
            let sizes = files(&data_folder(cluster, 1, folder)).into_iter().map(|file| file.1);
            *peak = sizes.sum::<u64>().max(*peak);
        }
        (load.saved() - start) * Load::HEAVY_BYTES > LAP_BYTES && started.elapsed() > LIFETIME
    });
    peaks
}

#[test]
fn disk_and_memory_stay_flat() {
    let cluster = small_cluster().sites(4).args(["--signature-lifetime", "30s"]).start();
    let load = Load::with_lifetime(&cluster, Weight::Heavy, LIFETIME);
    let memory = || cluster.replica(1).unwrap().peak_rss_bytes().unwrap();

    let first = lap(&cluster, &load);
    lap(&cluster, &load);
    let warm = memory();
    lap(&cluster, &load);
    let last = lap(&cluster, &load);
    println!("{FOLDERS:?}: {first:?}, then {last:?}; memory: {warm}, then {}", memory());

    // What is never pruned would have grown fourfold.
    for ((folder, first), last) in FOLDERS.iter().zip(first).zip(last) {
        assert!(last < first * 5 / 2, "{folder} grew from {first} to {last} bytes");
    }
    // One copy of each update would have added two laps.
    assert!(memory() < warm + LAP_BYTES, "memory grew from {warm} to {} bytes", memory());
    load.audit(&cluster);
}
