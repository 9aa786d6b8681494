//! docs/runbooks/wrong-date.md, with libfaketime. Only the sites get a false date: clients and
//! validators keep the true one.

use super::*;
use septet_ledger::CannotVote;
use std::{
    ffi::OsString,
    time::{Duration, UNIX_EPOCH},
};

const RUNBOOK: &str = include_str!("../../../../../docs/runbooks/wrong-date.md");
const HOUR_S: i64 = 3_600;
const YEAR_S: i64 = 365 * 24 * HOUR_S;

/// The variables that make a process take its date from libfaketime, and leave its uptime alone.
pub(crate) fn faketime() -> [(&'static str, OsString); 2] {
    let folders = fs::read_dir("/usr/lib").unwrap().flatten();
    let mut libraries = folders.map(|folder| folder.path().join("faketime/libfaketimeMT.so.1"));
    let library = libraries.find(|path| path.exists()).expect("./test installs faketime");
    [("LD_PRELOAD", library.into()), ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into())]
}

/// A cluster that has been founded with the true date, and stopped.
fn stopped_cluster() -> Cluster {
    let mut cluster = Cluster::builder().args(["--refresh", "off"]).unready().start();
    cluster.description();
    Shell::of(&cluster).wait_until_all_serve("cluster.json");
    cluster.save("r1", &add("before"));
    cluster.terminate();
    cluster
}

/// A confined replica reads nothing outside its own folders.
fn clock_file(cluster: &Cluster, site: Site) -> PathBuf {
    cluster.site_dir(site).join("data/1/faketime")
}

fn set_clocks(cluster: &Cluster, sites: impl IntoIterator<Item = Site>, ahead_s: i64) {
    for file in sites.into_iter().map(|site| clock_file(cluster, site)) {
        fs::write(file.with_extension("new"), format!("{ahead_s:+}\n")).unwrap();
        fs::rename(file.with_extension("new"), file).unwrap();
    }
}

/// Runs a site whose date follows [`set_clocks`] within a second.
fn run_site(cluster: &Cluster, site: Site, command: &str) -> Running {
    run_in(Shell::of(cluster).at(site), cluster, site, command)
}

fn run_in(shell: Shell, cluster: &Cluster, site: Site, command: &str) -> Running {
    let mut command = shell.command(&format!("{command} --refresh off"));
    command.envs(faketime()).env("FAKETIME_TIMESTAMP_FILE", clock_file(cluster, site));
    command.env("FAKETIME_CACHE_DURATION", "1").stdout(Stdio::null()).stderr(Stdio::null());
    Running(command.spawn().unwrap())
}

fn run_all(cluster: &Cluster, ahead_s: i64) -> Vec<Running> {
    set_clocks(cluster, cluster.sites(), ahead_s);
    cluster.sites().map(|site| run_site(cluster, site, "site run --dir $DIR")).collect()
}

fn wait_for_objection(cluster: &Cluster, sites: &[Site], why: Option<CannotVote>) {
    wait_until(&format!("sites {sites:?} report {why:?}"), || {
        let reports = cluster.status();
        let report = |site: &Site| reports[usize::from(*site) - 1].as_ref();
        sites.iter().all(|site| report(site).is_some_and(|report| report.cannot_vote == why))
    });
}

/// How far the newest date in any site's log is ahead of the true one.
fn log_ahead_s(cluster: &Cluster) -> i64 {
    let dates = cluster.status().into_iter().filter_map(|report| report?.log_date_ms);
    (dates.max().unwrap_or(0) / 1000) as i64 - UNIX_EPOCH.elapsed().unwrap().as_secs() as i64
}

fn wait_for_log(cluster: &Cluster, ahead_s: i64) {
    let what = format!("the log is {ahead_s} s ahead");
    wait_until(&what, || log_ahead_s(cluster).abs_diff(ahead_s) <= 2);
    wait_for_objection(cluster, &ALL[..5], None);
}

/// Waits until the sites have sealed a version under the log's present date.
fn wait_for_seal(cluster: &Cluster) {
    let height = || cluster.status()[0].as_ref().map_or(0, |report| report.height);
    let before = height();
    wait_until("there is a new seal", || height() > before);
}

fn status(cluster: &Cluster) -> String {
    Shell::of(cluster).run(&step(RUNBOOK, "status")).1
}

const ALL: [Site; 7] = [1, 2, 3, 4, 5, 6, 7];

#[test]
fn steps_of_the_date_at_running_sites_spoil_no_signature_and_stop_updates_only_while_they_last() {
    let cluster = stopped_cluster();
    let _wardens = run_all(&cluster, 0);
    wait_for_seal(&cluster);
    for ahead_s in [20 * HOUR_S, -20 * HOUR_S] {
        set_clocks(&cluster, ALL, ahead_s);
        wait_for_log(&cluster, ahead_s);
        wait_for_seal(&cluster);
        assert!(status(&cluster).starts_with("WARNING"), "{}", status(&cluster));
        let (security, _) = Unbound::of(&cluster).resolve("_seal.quill.", Rtype::TXT);
        assert_eq!(security, Security::Secure);
    }
    // The first of these is less than a day from the log's date, but not from what uptime allows.
    for (ahead_s, why) in
        [(-40 * HOUR_S, CannotVote::DateBehindLog), (YEAR_S, CannotVote::DateUnconfirmed)]
    {
        set_clocks(&cluster, ALL, ahead_s);
        wait_for_objection(&cluster, &ALL, Some(why));
        assert!(status(&cluster).starts_with("CRITICAL"), "{}", status(&cluster));
    }
    // A restart neither makes the wrong date right, nor keeps the site from answering.
    ALL.into_iter().for_each(|site| cluster.kill(site));
    wait_for_objection(&cluster, &ALL, Some(CannotVote::DateUnconfirmed));
    wait_until("all answer", || cluster.sites().all(|site| cluster.serial(site).is_some()));
    assert!(status(&cluster).contains("confirm no date"), "{}", status(&cluster));
    assert!(log_ahead_s(&cluster) < 0);

    set_clocks(&cluster, ALL, 0);
    wait_for_log(&cluster, 0);
    cluster.save("r1", &add("after"));
    assert_validates(&Unbound::of(&cluster), &["before", "after"]);
}

/// The log stands still, so after 45 s these clocks are less than a day behind it.
#[test]
fn a_step_back_of_just_over_a_day_gives_no_effect_to_an_order_that_expires_meanwhile() {
    let cluster = stopped_cluster();
    let (_wardens, shell) = (run_all(&cluster, 0), Shell::of(&cluster));
    wait_for_seal(&cluster);
    set_clocks(&cluster, ALL, -24 * HOUR_S - 45);
    wait_for_objection(&cluster, &ALL, Some(CannotVote::DateBehindLog));
    shell.succeed("operator propose freeze --valid-for 20s");
    shell.approve(&step(RUNBOOK, "operator approve"), "o1");
    shell.approve(&step(RUNBOOK, "operator approve"), "o2");
    let (code, printed) = shell.run("operator submit proposal.json --timeout 50s");
    assert_eq!(code, Some(2), "an order has taken effect long after it expired: {printed}");

    set_clocks(&cluster, ALL, 0);
    wait_for_log(&cluster, 0);
    cluster.save("r1", &add("after"));
}

#[test]
fn a_site_with_a_wrong_clock_counts_as_a_fault_and_goes_on_answering() {
    let cluster = stopped_cluster();
    let _wardens = run_all(&cluster, 0);
    set_clocks(&cluster, [6], 15);
    set_clocks(&cluster, [7], -YEAR_S);
    wait_for_objection(&cluster, &[6, 7], Some(CannotVote::WrongDate));
    wait_until("status counts both", || status(&cluster).contains("can take no more faults"));
    let screen = status(&cluster);
    assert!(
        screen.contains("Site 6 cannot vote: its clock") && screen.contains("-365d"),
        "{screen}"
    );
    wait_until("its log says why", || cluster.log(6).contains("cannot vote: its clock"));

    // It makes new links under its wrong date, and so learns of new updates.
    cluster.kill(7);
    cluster.save("r1", &add("meanwhile"));
    wait_until("site 7 serves the update", || {
        cluster.ask(7, "meanwhile.quill.", Rtype::DS).is_ok_and(|it| it.rcode == Rcode::NOERROR)
    });
    set_clocks(&cluster, [6, 7], 0);
    wait_until("status is content", || status(&cluster).starts_with("OK"));
}

#[test]
fn sites_whose_dates_are_a_year_off_answer_unmarked_while_running_and_after_a_restart() {
    let cluster = stopped_cluster();
    let _wardens = run_all(&cluster, 0);
    wait_for_seal(&cluster);
    set_clocks(&cluster, [6], YEAR_S);
    set_clocks(&cluster, [7], -YEAR_S);
    wait_for_objection(&cluster, &[6, 7], Some(CannotVote::WrongDate));
    let serve_unmarked = |name: &str| {
        cluster.save("r1", &add(name));
        for site in [6, 7] {
            wait_until(&format!("site {site} serves {name} unmarked"), || {
                let reply = cluster.ask(site, &format!("{name}.quill."), Rtype::DS);
                reply.is_ok_and(|reply| reply.rcode == Rcode::NOERROR && !reply.marked)
            });
        }
    };
    serve_unmarked("running");
    [6, 7].into_iter().for_each(|site| cluster.kill(site));
    serve_unmarked("restarted");
}

#[test]
fn after_a_long_stop_five_administrators_confirm_one_date_and_an_order_takes_it_back() {
    let cluster = stopped_cluster();
    let (mut wardens, shell) = (run_all(&cluster, YEAR_S), Shell::of(&cluster));
    wait_for_objection(&cluster, &ALL, Some(CannotVote::DateUnconfirmed));
    assert!(status(&cluster).contains("septet site run --confirm-date"), "{}", status(&cluster));
    let confirm = step(RUNBOOK, "site run");
    let replica = cluster.replica(7).unwrap();
    drop(wardens.pop());
    wait_until("its replica has ended", || !replica.is_alive());
    wardens.push(run_in(shell.at(7).with("NOTIFY_SOCKET", "@systemd"), &cluster, 7, &confirm));
    wait_for_objection(&cluster, &[7], Some(CannotVote::DateUnconfirmed));

    let mut restart_confirming = |site: Site| {
        let (index, replica) = (usize::from(site) - 1, cluster.replica(site).unwrap());
        drop(wardens.remove(index));
        wait_until("its replica has ended", || !replica.is_alive());
        wardens.insert(index, run_site(&cluster, site, &confirm));
        wait_for_objection(&cluster, &[site], None);
    };
    (1..=4).for_each(&mut restart_confirming);
    // No view ends while no quorum shares a date, and an unconfirmed leader proposes nothing in it.
    let waits = |site: Site| cluster.log(site).contains("ordering waits until a quorum agrees");
    wait_until("the other three wait", || [5, 6, 7].into_iter().all(waits));
    wait_for_objection(&cluster, &[5, 6, 7], Some(CannotVote::DateUnconfirmed));
    // That was all so before the first confirmation too. Nothing marks the absence of a block.
    for _ in 0..10 {
        std::thread::sleep(Duration::from_millis(500));
        assert!(log_ahead_s(&cluster) <= 0, "four confirmations were enough");
    }
    restart_confirming(5);
    wait_for_log(&cluster, YEAR_S);
    wait_for_objection(&cluster, &ALL, None);
    let servers = ALL.map(|site| cluster.dns_address(site));
    wait_until("what is signed is bogus", || {
        // Unbound tries every site before it says so, and by default drops a reply after 1.9 s.
        let unbound = Unbound::start(&cluster.description().dnskey, &servers, "discard-timeout: 0");
        unbound.resolve("quill.", Rtype::SOA).0 == Security::Bogus
    });

    // The same wardens start new replicas, and the date of that moment is not confirmed.
    set_clocks(&cluster, ALL, 2 * YEAR_S);
    ALL.into_iter().for_each(|site| cluster.kill(site));
    wait_for_objection(&cluster, &ALL, Some(CannotVote::DateUnconfirmed));

    set_clocks(&cluster, ALL, 0);
    wait_for_objection(&cluster, &ALL, Some(CannotVote::DateBehindLog));
    let screen = status(&cluster);
    assert!(screen.starts_with("CRITICAL") && screen.contains("The log is 36"), "{screen}");
    shell.succeed(&step(RUNBOOK, "operator propose"));
    shell.approve(&step(RUNBOOK, "operator approve"), "o1");
    shell.approve(&step(RUNBOOK, "operator approve"), "o2");
    shell.succeed(&step(RUNBOOK, "operator submit"));
    cluster.save("r1", &add("after"));
    wait_until("status is content", || status(&cluster).starts_with("OK"));
    assert_validates(&Unbound::of(&cluster), &["before", "after"]);

    // The confirmations are used up, so the same wrong date does not get in again.
    set_clocks(&cluster, ALL, YEAR_S);
    ALL.into_iter().for_each(|site| cluster.kill(site));
    wait_for_objection(&cluster, &ALL, Some(CannotVote::DateUnconfirmed));
}

#[test]
fn up_resumes_after_a_short_stop_and_asks_after_a_long_one() {
    let mut cluster = stopped_cluster();
    let mut resume = |ahead_s: i64, args: &[&str], why| {
        cluster.up_again_with(|up| {
            up.args(args).envs(faketime()).env("FAKETIME", format!("{ahead_s:+}"));
        });
        wait_for_objection(&cluster, &ALL, why);
        if why.is_none() {
            wait_for_log(&cluster, ahead_s);
            wait_for_seal(&cluster);
        } else {
            let said = || fs::read_to_string(cluster.dir().join("up.log")).unwrap();
            wait_until("`up` says what to do", || said().contains("up --confirm-date"));
        }
        cluster.terminate();
    };
    resume(20 * HOUR_S, &[], None);
    resume(72 * HOUR_S, &[], Some(CannotVote::DateUnconfirmed));
    resume(72 * HOUR_S, &["--confirm-date"], None);
    resume(72 * HOUR_S, &[], None);
}

#[test]
fn a_cluster_that_is_founded_again_does_not_inherit_a_wrong_date() {
    let mut cluster = stopped_cluster();
    cluster.up_again_with(|up| {
        up.arg("--confirm-date").envs(faketime()).env("FAKETIME", format!("{YEAR_S:+}"));
    });
    wait_for_log(&cluster, YEAR_S);
    wait_for_seal(&cluster);
    cluster.kill_all();

    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    let _survivors = rescue::settle(&shell);
    rescue::approve_renewal(&shell);
    let _wardens = rescue::refound(&shell, &ports);
    let new = shell.wait_until_all_serve("new-cluster.json");
    let (code, printed) = shell.update("new-cluster.json", &cluster.key_file("r1"), &add("after"));
    assert_eq!(code, Some(0), "{printed}");
    let servers: Vec<_> = new.replicas.iter().map(|replica| replica.dns_address()).collect();
    assert_validates(&Unbound::start(&new.dnskey, &servers, ""), &["before", "after"]);
}
