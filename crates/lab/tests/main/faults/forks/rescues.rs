//! A rescue after a rollback, whose survivors still have the lost history.

use super::*;
use septet_lab::Rcode;

/// Runs a step of the rescue at `site`. Gives whether it succeeded, and all that it printed.
fn rescue(cluster: &Cluster, site: Site, step: &str) -> (bool, String) {
    let (program, dir) = (cluster.site_command("run", site), cluster.site_dir(site));
    let mut command = Command::new(program.get_program());
    command.arg("rescue").args(step.split(' ')).arg("--dir").arg(&dir);
    let output = command.current_dir(dir.parent().unwrap()).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn a_rescue_never_takes_a_lost_history_for_being_higher() {
    let (mut cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        (0..80).for_each(|number| add(cluster, &format!("lost{number}.quill.")));
        cluster.sites().for_each(|site| cluster.stop(site));
    });
    shell(&cluster, 1, "mv data.aside/1 data/20270101");
    (1..=3).for_each(|site| cluster.start(site));
    add(&cluster, NEWER);
    wait_until("all have sealed it", || (1..=3).all(|site| holds(&cluster, site, b"\x05newer")));
    cluster.wait_until_witnesses_vouch(1..=3);
    cluster.kill_all();
    for (site, lost) in [(1, "3,4"), (2, "3,4"), (4, "1,3")] {
        let withdraw = format!("withdraw --out t{site} --lost {lost} --for-good");
        let (is_done, printed) = rescue(&cluster, site, &withdraw);
        assert!(is_done && printed.contains("20270101 is left out") == (site == 1), "{printed}");
    }
    let mut servers = [2, 4].map(|site| {
        let mut run = cluster.septet();
        run.args(["site", "run", "--dir"]).arg(cluster.site_dir(site));
        septet_warden::tether::tie(&mut run).spawn().unwrap()
    });
    let rcodes = || [2, 4].map(|site| cluster.first_reply(site, NEWER, Rtype::DS).rcode);
    rcodes();
    let denial = || rcodes().contains(&Rcode::NXDOMAIN).then_some(());
    let denial = septet_lab::cluster::poll(Duration::from_secs(3), denial);
    assert!(denial.is_none(), "the lost history denies a saved name");
    let expect_new_history = |site, settle| {
        let (is_done, printed) = rescue(&cluster, site, settle);
        assert!(is_done, "{printed}");
        let estate = fs::read(cluster.site_dir(site).join("rescue/estate")).unwrap();
        let has = |label: &[u8]| estate.windows(label.len()).any(|part| part == label);
        assert!(has(b"\x05newer") && !has(b"\x05saved"), "{printed}");
    };
    expect_new_history(1, "settle t1 t2 --honest 1,2");
    for (settle, why) in [("settle t2 t4", "two histories"), ("settle t1 t2", "another history")] {
        let (is_done, printed) = rescue(&cluster, 4, settle);
        assert!(!is_done && printed.contains(why), "{printed}");
    }
    expect_new_history(4, "settle t2 t4 --history-of 2");
    expect_new_history(2, "settle t2 t4 --history-of 2");
    wait_until("the sound one answers", || rcodes() == [Rcode::NOERROR, Rcode::SERVFAIL]);
    servers.iter_mut().for_each(|it| drop((it.kill(), it.wait())));
}

/// Bug 96. Site 4 has the lost history's vote journal, and so shows its certificates as a hostile site could.
#[test]
fn a_rescue_keeps_the_new_history_after_votes_of_the_lost_one_have_stopped_the_log() {
    let (mut cluster, _) = restore_after(&[1, 2, 3, 4], |cluster| {
        (0..200).for_each(|number| add(cluster, &format!("lost{number}.quill.")));
        // A new term skips more views than any history has blocks, and the new history may see a few.
        for term in 0..6 {
            let chair = status(cluster, 1).chair.unwrap();
            cluster.stop(chair);
            add(cluster, &format!("term{term}.quill."));
            cluster.start(chair);
            cluster.sites().for_each(|site| wait_until_serving(cluster, site));
        }
        cluster.sites().for_each(|site| cluster.stop(site));
    });
    (1..=3).for_each(|site| cluster.start(site));
    add(&cluster, NEWER);
    (1..=3).for_each(|site| cluster.stop(site));
    shell(&cluster, 4, "rm -r data/1/votes-*; cp -a data.aside/1/votes-* data/1");
    let votes = |site| status(&cluster, site).cannot_vote.is_none();
    [4, 1, 2].into_iter().for_each(|site| cluster.start(site));
    wait_until("two sites have heard site 4", || [1, 2].into_iter().all(votes));
    cluster.start(3);
    wait_until("the last site is up", || votes(3));
    let height = || (1..=3).map(|site| status(&cluster, site).height).max().unwrap();
    let before = height();
    let moved = poll(Duration::from_secs(8), || (height() > before + 40).then_some(()));
    assert!(moved.is_none(), "the scene needs a log that stands still");

    cluster.kill_all();
    for site in 1..=2 {
        let (is_done, printed) =
            rescue(&cluster, site, &format!("withdraw --out t{site} --lost 3,4 --for-good"));
        assert!(is_done, "{printed}");
    }
    let (is_done, printed) = rescue(&cluster, 1, "settle t1 t2 --honest 1,2 --accept-loss");
    assert!(is_done, "{printed}");
    let estate = fs::read(cluster.site_dir(1).join("rescue/estate")).unwrap();
    let has = |label: &[u8]| estate.windows(label.len()).any(|part| part == label);
    assert!(has(b"\x05newer") && !has(b"\x05saved"), "{printed}");
}

fn holds(cluster: &Cluster, site: Site, label: &[u8]) -> bool {
    let steps = fs::read_dir(cluster.site_dir(site).join("data/1/steps")).unwrap();
    let mut steps = steps.flatten().flat_map(|file| fs::read(file.path()));
    steps.any(|bytes| bytes.windows(label.len()).any(|part| part == label))
}
