//! Sites are restored from snapshots, beside others that were not.

use super::*;

/// Sites 5 and 6 have missed the last update, and site 7 has lost it with its disk. It is up first.
#[test]
fn an_old_disk_that_is_up_first_after_a_power_cut_makes_no_third_survivor() {
    let cluster = small_cluster().start();
    wait_until("it has a mark", || cluster.site_dir(7).join("secrets/1/mark").exists());
    cluster.stop(7);
    shell(&cluster, 7, "cp -a data data.aside; cp -a secrets secrets.aside");
    cluster.start(7);
    // The file has its format, the site's own mark, and then each peer's number and mark.
    let marks = |site| fs::read(cluster.site_dir(site).join("secrets/1/mark")).unwrap_or_default();
    for _ in 0..3 {
        let round = marks(7)[1..17].to_vec();
        wait_until("it has marked a later view", || marks(7)[1..17] != round);
    }
    let mut later = Vec::new();
    wait_until("site 5 keeps a later mark of it", || {
        later.push([&[7], &marks(7)[1..25]].concat());
        marks(5).windows(25).skip(25).any(|part| later.iter().any(|entry| entry == part))
    });
    [5, 6].into_iter().for_each(|site| cluster.kill(site));
    add(&cluster, SAVED);
    [1, 2, 3, 4, 7].into_iter().for_each(|site| cluster.kill(site));
    swap_unseen(&cluster, 7);

    cluster.start(7);
    wait_until("it has loaded its version", || status(&cluster, 7).serial.is_some());
    thread::sleep(Duration::from_secs(1));
    [5, 6].into_iter().for_each(|site| cluster.start(site));
    let serves = || cluster.ask(5, "quill.", Rtype::DNSKEY).is_ok_and(|it| it.marked);
    let is_found_out = || cluster.log(7).contains("its disk has gone back");
    wait_until("the disk is found out, or the three serve", || is_found_out() || serves());
    let rcode = || cluster.first_reply(5, SAVED, Rtype::NS).rcode;
    assert_eq!(rcode(), septet_lab::Rcode::SERVFAIL);

    cluster.start(1);
    wait_until("three sound sites serve", serves);
    assert_ne!(rcode(), septet_lab::Rcode::NXDOMAIN);
}

#[test]
fn sites_can_go_back_to_the_earlier_history_one_at_a_time() {
    let cluster = roll_back(&[1, 2, 3, 4]);
    for site in cluster.sites() {
        cluster.stop(site);
        swap(&cluster, site);
        cluster.start(site);
        if site <= 2 {
            expect_forked(&cluster, site);
        }
    }
    add(&cluster, "last.quill.");
    for site in cluster.sites() {
        wait_until("it has the update", || has(&cluster, site, "last.quill."));
        wait_until("it votes", || status(&cluster, site).cannot_vote.is_none());
        assert!(has(&cluster, site, SAVED) && status(&cluster, site).lies.is_empty());
        assert!(status(&cluster, site).suspicions.is_empty());
    }
}

#[test]
fn a_site_that_was_not_restored_keeps_its_history_until_a_cold_recovery() {
    let cluster = roll_back(&[1, 2, 3]);
    let cold = |flags: &[&str]| cluster.site_command("recover", 4).args(flags).output().unwrap();
    let expect_refusal = || {
        let output = cold(&["--cold"]);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains("add --erase-fork"), "{output:?}");
    };
    // Its replica is stopped, and has never met the other history.
    expect_refusal();
    cluster.start(4);
    expect_forked(&cluster, 4);

    let mut warm = cluster.site_command("recover", 4).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the candidate finds the fork too", || {
        cluster.log(4).lines().any(|line| line.contains("[2]") && line.contains("another history"))
    });
    add(&cluster, "last.quill.");
    expect_forked(&cluster, 4);
    assert_eq!(status(&cluster, 1).cannot_vote, None);

    expect_refusal();
    expect_forked(&cluster, 4);
    assert!(cold(&["--cold", "--erase-fork"]).status.success());
    warm.wait().unwrap();
    wait_until("it has joined the new history", || has(&cluster, 4, NEWER));
    cluster.stop(1);
    add(&cluster, "needs-its-vote.quill.");
}

#[test]
fn a_cold_recovery_is_refused_while_no_peer_shows_that_it_has_the_sites_history() {
    let cluster = roll_back(&[1, 2, 3]);
    (1..=3).for_each(|site| cluster.stop(site));
    let mut command = cluster.site_command("recover", 4);
    let mut cold = command.arg("--cold").stderr(Stdio::piped()).spawn().unwrap();
    let has_begun = || cluster.log(4).contains("recovery: candidate");
    wait_until("it refuses or begins", || cold.try_wait().unwrap().is_some() || has_begun());
    (1..=3).for_each(|site| cluster.start(site));
    let output = cold.wait_with_output().unwrap();
    assert!(!output.status.success(), "the only copy of {SAVED} was erased");
    assert!(String::from_utf8_lossy(&output.stderr).contains("too few of its peers"), "{output:?}");
    cluster.start(4);
    expect_forked(&cluster, 4);
}

#[test]
fn a_sites_own_replica_is_not_one_of_the_peers_that_have_its_history() {
    let cluster = small_cluster().sites(4).start();
    (1..=2).for_each(|site| cluster.stop(site));
    wait_until("the others have no quorum", || {
        (3..=4).all(|site| status(&cluster, site).state != septet_ledger::Phase::Serving)
    });
    for site in 3..=4 {
        let mut compare = cluster.septet();
        let output = compare.args(["site", "compare", "--dir"]).arg(cluster.site_dir(site));
        let output = output.output().unwrap();
        assert!(output.status.success() && output.stdout.is_empty(), "{output:?}");
    }
}

/// All are stopped, so nobody remembers anything but what is on its disk. Three of four sites are
/// then restored, and they are a quorum.
fn restore_a_quorum(recovers: bool) {
    let cluster = small_cluster().sites(4).start();
    for site in cluster.sites() {
        cluster.stop(site);
        shell(&cluster, site, "cp -a data data.aside; cp -a secrets secrets.aside");
    }
    cluster.sites().for_each(|site| cluster.start(site));
    for site in cluster.sites().filter(|_| recovers) {
        assert!(cluster.site_command("recover", site).output().unwrap().status.success());
    }
    add(&cluster, SAVED);
    for _ in 0..2 {
        let height = status(&cluster, 4).height;
        wait_until("it has stored an idle version", || status(&cluster, 4).height > height + 5);
    }
    cluster.sites().for_each(|site| cluster.stop(site));
    (1..=3).for_each(|site| swap_unseen(&cluster, site));
    cluster.start(4);
    wait_until("it has loaded", || status(&cluster, 4).height > 0);
    let logged = Vec::from_iter((1..=3).map(|site| cluster.log(site).len()));
    thread::scope(|scope| {
        let cluster = &cluster;
        (1..=3).for_each(|site| drop(scope.spawn(move || cluster.start(site))));
    });
    for (site, logged) in (1..=3).zip(logged) {
        let log = || cluster.log(site).split_off(logged);
        let has_voted = || log().contains("voting");
        let has_stopped = || log().contains("has gone back") || log().contains("recovery: ");
        let is_out = || status(&cluster, site).cannot_vote == Some(CannotVote::NotInRoster);
        wait_until("it votes or knows better", || has_voted() || has_stopped() || is_out());
        assert!(!has_voted(), "site {site} votes in a history that lacks {SAVED}:\n{}", log());
    }
}

#[test]
fn a_restored_quorum_does_not_go_on_while_a_site_in_reach_has_what_it_has_lost() {
    restore_a_quorum(false);
}

#[test]
fn nor_does_one_from_an_earlier_key_period_whose_marks_nobody_keeps() {
    restore_a_quorum(true);
}

/// Of seven sites, three come back after `harm` to their folders. Says whether they get the
/// cluster going again, with the name that was saved after their snapshots and after `recoveries`.
fn three_sites_rejoin(harm: [&str; 3], recoveries: &[Site], patience: Duration) -> bool {
    let cluster = small_cluster().start();
    for site in 1..=3 {
        let last_key = cluster.site_dir(site).join("secrets/1/voting-key-3");
        wait_until("it has made its keys for the next periods", || last_key.exists());
        cluster.stop(site);
        shell(&cluster, site, "cp -a data data.aside; cp -a secrets secrets.aside");
        cluster.start(site);
    }
    for site in recoveries {
        assert!(cluster.site_command("recover", *site).output().unwrap().status.success());
    }
    add(&cluster, SAVED);
    for _ in 0..2 {
        let height = status(&cluster, 4).height;
        wait_until("all have stored idle versions", || {
            cluster.sites().all(|site| status(&cluster, site).height > height + 5)
        });
    }
    (1..=3).for_each(|site| cluster.stop(site));
    for (site, harm) in (1..).zip(harm) {
        shell(&cluster, site, harm);
        if recoveries.is_empty() {
            // As in a snapshot from just after a founding or a recovery.
            shell(&cluster, site, "rm -f secrets/1/*-key-3");
        }
        cluster.site_command("start", site).output().unwrap();
    }
    let began = std::time::Instant::now();
    while !cluster.update("r1", &format!("update add {NEWER} 3600 NS ns.example.")).status.success()
    {
        if began.elapsed() > patience {
            return false;
        }
    }
    for site in cluster.sites() {
        wait_until("it has both names", || {
            has(&cluster, site, SAVED) && has(&cluster, site, NEWER)
        });
    }
    wait_until("all three are replaced", || !status(&cluster, 4).roster[..3].contains(&1));
    true
}

#[test]
fn three_sites_with_old_or_empty_data_rejoin_four_sound_ones() {
    let old = "rm -r data secrets; mv data.aside data; mv secrets.aside secrets";
    let harm = [old, "rm -r data; mv data.aside data", "rm -r data/*"];
    assert!(three_sites_rejoin(harm, &[], PATIENCE.max(Duration::from_secs(90))));
}

/// A replica makes its keys three periods ahead.
#[test]
fn three_sites_with_snapshots_from_before_three_recoveries_of_others_rejoin_too() {
    let old = "rm -r data secrets; mv data.aside data; mv secrets.aside secrets";
    assert!(three_sites_rejoin([old; 3], &[4, 5, 6], PATIENCE.max(Duration::from_secs(90))));
}

#[test]
fn one_site_that_has_kept_its_keys_rejoins_beside_two_that_have_lost_theirs() {
    let harm = ["rm -r data; mv data.aside data", "rm -r data/* secrets/*", "rm -r secrets/*"];
    assert!(three_sites_rejoin(harm, &[], PATIENCE.max(Duration::from_secs(90))));
}

#[test]
#[should_panic(expected = "only a rescue helps")]
fn known_bug_24_three_sites_that_have_lost_their_keys_rejoin_four_sound_ones() {
    let harm = ["rm -r data/* secrets/*"; 3];
    assert!(three_sites_rejoin(harm, &[], Duration::from_secs(30)), "only a rescue helps");
}

/// Bug 511. One site is too few for an outage, and the three cannot tell whether it has missed updates.
#[test]
fn a_restored_quorum_refuses_beside_a_sound_site_which_serves_when_it_is_told_to() {
    let cluster = small_cluster().sites(4).start();
    for site in 1..=3 {
        cluster.stop(site);
        shell(&cluster, site, "cp -a data data.aside; cp -a secrets secrets.aside");
        cluster.start(site);
    }
    add(&cluster, SAVED);
    for _ in 0..3 {
        let height = status(&cluster, 4).height;
        wait_until("all have stored idle versions", || {
            cluster.sites().all(|site| status(&cluster, site).height > height + 5)
        });
    }
    (1..=3).for_each(|site| cluster.stop(site));
    (1..=3).for_each(|site| swap(&cluster, site));
    thread::scope(|scope| {
        for mut start in (1..=3).map(|site| cluster.site_command("start", site)) {
            scope.spawn(move || start.output().unwrap());
        }
    });
    wait_until("they know of their loss", || {
        (1..=3).all(|site| cluster.log(site).contains("its disk has gone back"))
    });
    let stands = |site| {
        status(&cluster, site)
            .problems
            .iter()
            .any(|it| it.kind == septet_ledger::ProblemKind::Stalled)
    };
    wait_until("the log has long stood still", || {
        assert!(!(1..=3).any(|site| has(&cluster, site, SAVED)), "old disks have made an outage");
        cluster.sites().all(stands)
    });
    shell(&cluster, 4, "sed -i 's/serve_stale = false/serve_stale = true/' site.toml");
    cluster.stop(4);
    cluster.start(4);
    wait_until("the sound site serves the zone", || has(&cluster, 4, SAVED));
}

/// Site 4's marks are as old as the snapshots, as after a restore of under a second. It is kept from
/// voting, or its certificates might win the race with the votes of the other three, which are a quorum.
#[test]
fn a_quorum_whose_restore_no_mark_shows_goes_on_from_what_a_site_in_reach_has() {
    let cluster = small_cluster().sites(4).start();
    for site in cluster.sites() {
        let last_key = cluster.site_dir(site).join("secrets/1/voting-key-3");
        wait_until("it has made its keys for the next periods", || last_key.exists());
    }
    cluster.sites().for_each(|site| cluster.stop(site));
    for site in cluster.sites() {
        shell(&cluster, site, "cp -a data data.aside; cp -a secrets secrets.aside");
    }
    cluster.sites().for_each(|site| cluster.start(site));
    add(&cluster, SAVED);
    let height = cluster.sites().map(|site| status(&cluster, site).height).max().unwrap();
    wait_until("it has stored the update", || status(&cluster, 4).height > height + 5);
    cluster.sites().for_each(|site| cluster.stop(site));
    (1..=3).for_each(|site| swap_unseen(&cluster, site));
    shell(&cluster, 4, "cp secrets.aside/1/mark secrets/1/; mkdir data/1/lost-votes");
    cluster.start(4);
    wait_until("it has loaded", || status(&cluster, 4).height > 0);
    (1..=3).for_each(|site| cluster.start(site));
    add(&cluster, NEWER);
    for site in cluster.sites() {
        wait_until("it has both names", || {
            has(&cluster, site, SAVED) && has(&cluster, site, NEWER)
        });
    }
}

/// The three are a quorum, and to them this looks just like a power cut that site 4 has not survived.
#[test]
#[should_panic(expected = "a saved name is missing")]
fn known_bug_23_a_restored_quorum_that_reaches_no_other_site_has_every_saved_update() {
    let cluster = roll_back(&[1, 2, 3]);
    assert!(has(&cluster, 1, SAVED), "a saved name is missing");
}
