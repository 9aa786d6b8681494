//! What a warden starts replicas from, when a file is misspelt, damaged or not what it should be.

use super::*;
use septet_lab::cluster::executable;
use septet_ledger::ProblemKind;

fn pin(cluster: &Cluster, site: Site, path: &Path) {
    let sum = Command::new("sha256sum").arg(path).output().unwrap().stdout;
    let sum = str::from_utf8(&sum[..64]).unwrap();
    configure(cluster, site, &format!("binary = {{ path = {path:?}, sha256 = {sum:?} }}"));
}

#[track_caller]
fn wait_for_problem(cluster: &Cluster, site: Site, kind: ProblemKind, words: &str) {
    wait_until(&format!("site {site} reports {words:?}"), || {
        status(cluster, site).problems.iter().any(|it| it.kind == kind && it.text.contains(words))
    });
}

fn wait_until_proven(cluster: &Cluster) {
    let is_proven = |site| cluster.site_dir(site).join("warden/last-good-settings").exists();
    wait_until("every warden has seen its replica work", || cluster.sites().all(is_proven));
}

/// Kills the site's warden, and waits until `up` has started another whose replica serves.
fn restart_warden(cluster: &Cluster, site: Site) {
    let old = cluster.replica(site).unwrap();
    let is_parent = |process: &&Process| **process != old && process.family().contains(&old);
    cluster.processes().iter().rfind(is_parent).unwrap().signal(Signal::SIGKILL).unwrap();
    wait_until("a new replica runs", || cluster.replica(site).is_some_and(|new| new != old));
    wait_until_serving(cluster, site);
}

/// Compiles a C program whose `main` has this `body`.
fn program(cluster: &Cluster, name: &str, body: &str) -> PathBuf {
    let (source, path) = (cluster.dir().join(format!("{name}.c")), cluster.dir().join(name));
    fs::write(
        &source,
        format!("#include <signal.h>\n#include <unistd.h>\nint main() {{ {body} }}"),
    )
    .unwrap();
    assert!(Command::new("cc").arg(source).arg("-o").arg(&path).status().unwrap().success());
    path
}

fn restarting_cluster(refresh: &str) -> Cluster {
    Cluster::builder().zone(&Zone::new(200)).sites(4).args(["--refresh", refresh]).start()
}

#[test]
fn an_upgrade_is_a_new_pin_and_a_file_that_fails_its_check_is_never_run() {
    let cluster = restarting_cluster("off");
    let (path, old) =
        (cluster.dir().join("release"), fs::read(executable("septet").unwrap()).unwrap());
    let running = || fs::read(format!("/proc/{}/exe", cluster.replica(1).unwrap().pid())).unwrap();
    let (new, tampered) =
        ([&old[..], b"a new release"].concat(), [&old[..], b"a back door"].concat());
    fs::write(&path, &new).unwrap();
    pin(&cluster, 1, &path);

    fs::write(&path, &tampered).unwrap();
    assert!(refused_recovery(&cluster, 1).contains("not the one pinned"));
    assert!(running() == old);
    for file in [&new, &tampered] {
        fs::write(&path, file).unwrap();
        cluster.recover(1);
        assert!(running() == new);
    }
    // A release is proven once its replica has taken part in consensus, which `recover` does not wait for.
    let (settings, name) = (cluster.site_dir(1).join("warden/last-good-settings"), path.to_str());
    let names_it = |kept: Vec<u8>| String::from_utf8_lossy(&kept).contains(name.unwrap());
    wait_until("the new release is proven", || fs::read(&settings).is_ok_and(names_it));
    restart_warden(&cluster, 1);
    assert!(running() == new, "a new warden has no copy of the last good executable");
}

#[test]
fn a_release_that_fails_or_hangs_leaves_the_old_replica_serving() {
    let cluster = restarting_cluster("off");
    let (load, old) = (Load::start(&cluster, Weight::Light), cluster.replica(1).unwrap());
    wait_until_proven(&cluster);
    let hanging = program(&cluster, "hanging", "char c; while (read(0, &c, 1) > 0);");
    let out_of_memory = program(&cluster, "killed", "kill(getpid(), SIGKILL);");

    for release in [&hanging, &out_of_memory, Path::new("/bin/false")] {
        pin(&cluster, 1, release);
        assert!(refused_recovery(&cluster, 1).contains("the last executable that worked"));
        wait_for_problem(&cluster, 1, ProblemKind::ReleaseRejected, "has failed");
        assert_eq!(cluster.replica(1), Some(old));
    }
    restart_warden(&cluster, 1);
    prove_needed(&cluster, &load, 1);
    load.audit(&cluster);
}

#[test]
fn a_typo_in_the_settings_of_all_sites_raises_an_alert_and_stops_nothing() {
    let cluster = restarting_cluster("8s");
    let load = Load::start(&cluster, Weight::Light);
    wait_until_proven(&cluster);
    let file = |site| cluster.site_dir(site).join("site.toml");
    let sound: Vec<_> =
        cluster.sites().map(|site| fs::read_to_string(file(site)).unwrap()).collect();
    let before: Vec<_> = cluster.sites().map(|site| incarnation(&cluster, site)).collect();
    configure(&cluster, 1, "export_too = []");
    configure(&cluster, 2, "id = 3");
    configure(&cluster, 3, "peer_listen = \"192.0.2.1\"");
    fs::remove_file(file(4)).unwrap();
    for (site, old) in cluster.sites().zip(before) {
        wait_until("it is replaced twice", || status(&cluster, site).incarnation > old + 1);
        wait_for_problem(&cluster, site, ProblemKind::SettingsRejected, "site.toml");
    }
    load.wait_for_rounds(2);

    cluster.sites().zip(sound).for_each(|(site, text)| fs::write(file(site), text).unwrap());
    wait_until("the alerts end", || {
        cluster.sites().all(|site| status(&cluster, site).problems.is_empty())
    });
    load.audit(&cluster);
}

#[test]
fn a_new_warden_runs_on_the_last_settings_that_worked() {
    let cluster = restarting_cluster("off");
    wait_until_proven(&cluster);
    for (site, typo) in [(1, "export_too = []"), (2, "dns_listen = [\"192.0.2.1:53\"]")] {
        configure(&cluster, site, typo);
        restart_warden(&cluster, site);
        wait_for_problem(&cluster, site, ProblemKind::SettingsRejected, "site.toml");
    }
    assert!(refused_recovery(&cluster, 1).contains("export_too"));
}

/// A recovery opens no public socket, and so says nothing about whether a new address works.
#[test]
fn a_port_that_is_taken_does_not_become_the_last_that_worked() {
    let cluster = restarting_cluster("off");
    wait_until_proven(&cluster);
    let other_program = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = other_program.local_addr().unwrap();
    configure(&cluster, 1, "dns_redirected = true");
    configure(&cluster, 1, &format!("dns_listen = [\"{taken}\"]"));
    let mut check = cluster.septet();
    let warnings =
        check.args(["site", "check", "--dir"]).arg(cluster.site_dir(1)).output().unwrap();
    assert!(String::from_utf8_lossy(&warnings.stderr).contains("another program listens"));
    cluster.recover(1);
    restart_warden(&cluster, 1);
    wait_for_problem(&cluster, 1, ProblemKind::SettingsRejected, "cannot listen");
    assert_key_is_kept(&cluster, &[1]);
}

#[test]
fn a_flipped_bit_in_a_small_file_is_named_and_silences_nothing() {
    let cluster = restarting_cluster("off");
    let load = Load::start(&cluster, Weight::Light);
    wait_until_proven(&cluster);
    // One digit of the key, of a founding identity and of the site key, which all still parse.
    let flip = |site, name: &str, after: &str| {
        let path = cluster.site_dir(site).join(name);
        let mut bytes = fs::read(&path).unwrap();
        let start = String::from_utf8_lossy(&bytes).find(after).unwrap() + after.len();
        let place = (start..).find(|at| {
            after.is_empty() || bytes[*at].is_ascii_digit() || (b'B'..=b'Y').contains(&bytes[*at])
        });
        bytes[place.unwrap()] ^= 1;
        fs::write(path, bytes).unwrap();
    };
    let harm = [
        (1, "zone.key", " 3 15 "),
        (2, "genesis.json", "\"zone_digest\": \""),
        (3, "warden/site.key", ""),
    ];
    for (site, name, after) in harm {
        flip(site, name, after);
        restart_warden(&cluster, site);
        wait_for_problem(&cluster, site, ProblemKind::DamagedFile, name);
    }
    [1, 2].into_iter().for_each(|site| cluster.recover(site));
    assert!(refused_recovery(&cluster, 3).contains("site.key"));
    cluster.stop(4);
    load.wait_for_rounds(2);
    cluster.start(4);
    load.audit(&cluster);
}

/// Seen from a site that knows another key, the real cluster is the forger with all founding keys.
#[test]
fn a_site_keeps_the_zone_key_and_believes_no_charter_for_another() {
    let cluster = small_cluster().sites(4).start();
    wait_until_proven(&cluster);
    let (file, origin) = (cluster.site_dir(1).join("zone.key"), &cluster.description().origin);
    let known = fs::read_to_string(&file).unwrap();
    assert_eq!(known.lines().next().unwrap(), cluster.description().dnskey);

    // The warden knows the key from two files and from its memory, so all three have to change.
    let start_knowing = |key: &str| {
        let old = cluster.replica(1).unwrap();
        let is_parent = |process: &&Process| **process != old && process.family().contains(&old);
        let warden = *cluster.processes().iter().rfind(is_parent).unwrap();
        warden.signal(Signal::SIGSTOP).unwrap();
        let _ = fs::remove_file(cluster.site_dir(1).join("warden/last-good-settings"));
        fs::write(&file, key).unwrap();
        warden.signal(Signal::SIGKILL).unwrap();
        wait_until("the replica has ended", || !old.is_alive());
        Request::new(&cluster, 1, &["--cold"])
    };
    let other = septet_zone::ZoneKey([9; 32]).dnskey_text(origin);
    let request = start_knowing(&other);
    wait_until("the candidate refuses", || cluster.log(1).contains("is not this cluster's"));
    assert!(!cluster.log(1).contains("ticket signed") && incarnation(&cluster, 1) == 1);
    assert_eq!(fs::read_to_string(&file).unwrap(), other);

    drop(request);
    start_knowing(&known).succeed();
}
