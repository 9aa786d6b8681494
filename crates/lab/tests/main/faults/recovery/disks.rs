//! A replica that comes back without its own, current disk finds that out, and is replaced. No
//! operator helps, and these clusters neither refresh nor restart.

use super::*;

const SITE: Site = 4;
const DAMAGED_JOURNAL: &str = "its vote journal is damaged";
/// Of each file that the runtime stores.
const HEADER_BYTES: usize = 4096;

/// Harms the folder of the stopped site, and expects a new incarnation that logs `finding`.
#[track_caller]
fn survive(cluster: &Cluster, load: &Load, finding: &str, harm: impl FnOnce(&Path)) {
    load.wait_for_rounds(2);
    cluster.stop(SITE);
    let (old, logged) = (incarnation(cluster, SITE), cluster.log(SITE).len());
    harm(&cluster.site_dir(SITE));
    cluster.start(SITE);
    wait_until_replaced(cluster, SITE, old);
    let log = cluster.log(SITE).split_off(logged);
    assert!(log.contains(finding), "no {finding:?} in:\n{log}");
    let has_voted = |line: &str| line.starts_with(&format!("[{old}]")) && line.contains("voting");
    assert!(!log.lines().any(has_voted), "it voted:\n{log}");
}

/// A copy of the site's folder, from a while before the site is next stopped.
fn back_up(cluster: &Cluster) -> PathBuf {
    let backup = cluster.dir().join("backup");
    cluster.stop(SITE);
    copy(&cluster.site_dir(SITE), &backup);
    cluster.start(SITE);
    let mark = cluster.site_dir(SITE).join(format!("secrets/{}/mark", incarnation(cluster, SITE)));
    // Its peers have heard of one mark by the time that it has made two more.
    for _ in 0..4 {
        let before = fs::read(&mark).unwrap();
        wait_until("it has voted further", || fs::read(&mark).unwrap() != before);
    }
    backup
}

fn restore(from: &Path, site: &Path, folders: &[&str]) {
    folders.iter().for_each(|folder| copy(&from.join(folder), &site.join(folder)));
}

fn scramble(folder: &Path) {
    scramble_after(folder, 0);
}

fn scramble_after(folder: &Path, kept_bytes: usize) {
    for (path, _) in files(folder) {
        match path.is_dir() {
            true => scramble_after(&path, kept_bytes),
            false => {
                let mut bytes = fs::read(&path).unwrap();
                bytes.iter_mut().skip(kept_bytes).for_each(|byte| *byte = 0xa5);
                fs::write(path, bytes).unwrap();
            }
        }
    }
}

fn vote_journals(site: &Path) -> Vec<PathBuf> {
    let (data, _) = files(&site.join("data")).remove(0);
    let is_journal =
        |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with("votes-");
    files(&data).into_iter().map(|(path, _)| path).filter(is_journal).collect()
}

#[test]
fn an_empty_or_corrupt_disk() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    let wipe = |folders: &'static [&str]| {
        move |site: &Path| folders.iter().for_each(|f| fs::remove_dir_all(site.join(f)).unwrap())
    };
    survive(&cluster, &load, "has lost the record of its votes", wipe(&["data"]));
    survive(&cluster, &load, "identity", wipe(&["secrets"]));
    survive(&cluster, &load, "identity", wipe(&["data", "secrets"]));
    survive(&cluster, &load, "is damaged", |site| scramble(&site.join("secrets")));
    survive(&cluster, &load, "not both this replica's own", |site| scramble(&site.join("data")));
    back_up(&cluster);
    survive(&cluster, &load, "its disk has gone back", |site| {
        vote_journals(site).iter().for_each(|journal| fs::remove_dir_all(journal).unwrap());
    });
    for kept_bytes in [0, HEADER_BYTES] {
        back_up(&cluster);
        survive(&cluster, &load, DAMAGED_JOURNAL, |site| {
            vote_journals(site).iter().for_each(|journal| scramble_after(journal, kept_bytes));
        });
    }
    prove_needed(&cluster, &load, SITE);
    load.audit(&cluster);
}

/// A broken-into replica renames its image, and leaves a segment with the last number there is.
#[test]
fn odd_file_names_do_no_harm_and_do_not_outlive_their_incarnation() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    cluster.stop(SITE);
    let [images, steps] = ["images", "steps"].map(|name| data_folder(&cluster, SITE, name));
    fs::rename(files(&images).remove(0).0, images.join("ffffffffffffffff")).unwrap();
    fs::rename(files(&steps).remove(0).0, steps.join("first.bak")).unwrap();
    fs::write(steps.join("ffffffffffffffff"), "").unwrap();
    cluster.start(SITE);
    wait_until_serving(&cluster, SITE);
    fs::write(steps.join("fffffffffffffffe"), "").unwrap();
    cluster.recover(SITE);
    let new = cluster.site_dir(SITE).join(format!("data/{}", incarnation(&cluster, SITE)));
    let inherited = [files(&new.join("images")), files(&new.join("steps"))].concat();
    assert!(inherited.iter().all(|file| !file.0.to_str().unwrap().contains("ffffffff")));
    assert!(!cluster.log(SITE).contains("fetching a version"));
    prove_needed(&cluster, &load, SITE);
    load.audit(&cluster);
}

/// Simplex panics on damage that passes its checksums.
#[test]
fn a_replica_that_panics_before_it_has_voted() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    // With no quorum it cannot get as far as a vote.
    (2..=4).for_each(|site| cluster.stop(site));
    cluster.start(SITE);
    cluster.replica(SITE).unwrap().signal(Signal::SIGABRT).unwrap();
    (2..=3).for_each(|site| cluster.start(site));
    wait_until_replaced(&cluster, SITE, 1);
    assert!(cluster.log(SITE).contains("panicked before it voted"));
    prove_needed(&cluster, &load, SITE);
    load.audit(&cluster);
}

#[test]
fn an_old_disk() {
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    let backup = back_up(&cluster);
    survive(&cluster, &load, "its secrets show", |site| restore(&backup, site, &["data"]));
    back_up(&cluster);
    survive(&cluster, &load, "a peer shows", |site| restore(&backup, site, &["data", "secrets"]));

    // Secrets from before a resharing lack the one-time key that the next will use.
    back_up(&cluster);
    let old = incarnation(&cluster, SITE);
    cluster.recover(1);
    cluster.recover(1);
    cluster.stop(SITE);
    restore(&backup, &cluster.site_dir(SITE), &["secrets"]);
    cluster.start(SITE);
    wait_until_replaced(&cluster, SITE, old);
    prove_needed(&cluster, &load, SITE);
    load.audit(&cluster);
}

/// The whole machine goes back, the warden's count with it.
#[test]
fn a_site_that_is_restored_to_a_superseded_incarnation() {
    let mut cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    let backup = back_up(&cluster);
    (0..3).for_each(|_| cluster.recover(SITE));
    cluster.kill_all();
    copy(&backup, &cluster.site_dir(SITE));
    cluster.up_again();
    wait_until_replaced(&cluster, SITE, 4);
    assert!(cluster.log(SITE).contains("the log already has incarnation 4"));
    prove_needed(&cluster, &load, SITE);
    load.audit(&cluster);
}

#[test]
fn another_clusters_disk() {
    let mut other = small_cluster().sites(4).start();
    other.terminate();
    let cluster = small_cluster().sites(4).start();
    let load = Load::start(&cluster, Weight::Light);
    for kinds in [&["data", "secrets"][..], &["data"], &["secrets"]] {
        let number = incarnation(&cluster, SITE).to_string();
        survive(&cluster, &load, "not both this replica's own", |site| {
            for kind in kinds {
                copy(&other.site_dir(SITE).join(kind).join("1"), &site.join(kind).join(&number));
            }
        });
    }
    prove_needed(&cluster, &load, SITE);
    load.audit(&cluster);
}
