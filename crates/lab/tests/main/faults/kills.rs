//! SIGKILL, at any moment, loses no saved update and never the key.

use super::*;

#[test]
fn killing_random_replicas_loses_no_saved_update() {
    let (cluster, mut fate) = (small_cluster().start(), Fate::new(1));
    let load = Load::start(&cluster, Weight::Light);
    for count in [1, 2, 3, 2, 5, 1, 4, 2, 6, 3, 7, 2] {
        let victims = fate.sites(count);
        for site in &victims {
            fate.dawdle(100);
            cluster.kill(*site);
        }
        if count <= 2 {
            load.wait_for_rounds(2);
        }
        // The next blows fall while these are still reading their disks or catching up.
        victims.iter().for_each(|site| cluster.start(*site));
        if count > 2 {
            load.wait_for_rounds(1);
        }
    }
    load.audit(&cluster);
}

/// The load is heavy, so that images are written and journals dropped between the kills.
#[test]
fn killing_all_seven_loses_no_saved_update() {
    let (mut cluster, mut fate) = (small_cluster().start(), Fate::new(2));
    let load = Load::start(&cluster, Weight::Heavy);
    for _ in 0..8 {
        load.wait_for_rounds(4);
        fate.dawdle(200);
        cluster.kill_all();
        cluster.up_again();
    }
    load.audit(&cluster);
    let images = files(&data_folder(&cluster, 1, "images"));
    assert!(!images.last().unwrap().0.ends_with("0000000000000000"), "no image was written");
}

/// Those that acknowledged are down, and the rest know only what they had voted for.
#[test]
fn any_five_that_return_from_a_total_crash_hold_every_saved_update() {
    let (cluster, mut fate) = (small_cluster().start(), Fate::new(3));
    let load = Load::start(&cluster, Weight::Light);
    load.wait_for_rounds(2);
    for _ in 0..6 {
        let order = fate.sites(7);
        let running: Vec<_> = order.iter().filter_map(|site| cluster.replica(*site)).collect();
        fate.dawdle(200);
        running.iter().for_each(|one| one.signal(nix::sys::signal::SIGKILL).unwrap());
        wait_until("all have ended", || running.iter().all(|one| !one.is_alive()));
        order[..5].iter().for_each(|site| cluster.start(*site));
        load.wait_for_rounds(3);
        order[5..].iter().for_each(|site| cluster.start(*site));
    }
    load.audit(&cluster);
}

#[test]
fn founding_survives_kills_during_key_generation_and_the_first_signing() {
    let mut cluster = Cluster::builder().zone(&Zone::new(20_000)).unready().start();
    let mut fate = Fate::new(4);
    let crash = |cluster: &mut Cluster| {
        cluster.kill_all();
        cluster.up_again();
    };
    for _ in 0..3 {
        let runs = cluster.log(7).matches("voting").count();
        wait_until("site 7 votes", || cluster.log(7).matches("voting").count() > runs);
        fate.dawdle(100);
        cluster.kill(fate.sites(1)[0]);
        fate.dawdle(100);
        crash(&mut cluster);
    }
    wait_until("a site has its share", || (1..=7).any(|site| has_summands(&cluster, site)));
    crash(&mut cluster);

    let load = Load::start(&cluster, Weight::Light);
    let mut kills_while_signing = 0;
    for fraction in [0.1, 0.4, 0.7] {
        let mut state = Phase::Starting;
        wait_until("the first signing has got further", || {
            let status = status(&cluster, 1);
            state = status.state;
            state == Phase::Serving || state == Phase::Signing && status.progress > Some(fraction)
        });
        kills_while_signing += u32::from(state == Phase::Signing);
        cluster.kill(fate.sites(1)[0]);
        fate.dawdle(200);
        crash(&mut cluster);
    }
    assert!(kills_while_signing > 0, "the zone is too small for this machine");
    load.audit(&cluster);

    // No batch was skipped.
    let mut export = cluster.septet();
    let export = export.args(["export", "--cluster"]).arg(cluster.file()).output().unwrap();
    assert!(export.status.success(), "{}", String::from_utf8_lossy(&export.stderr));
    let signed = cluster.dir().join("signed.zone");
    fs::write(&signed, export.stdout).unwrap();
    let verdict = std::process::Command::new("ldns-verify-zone").arg(signed).output().unwrap();
    assert!(verdict.status.success(), "{verdict:?}");
}
