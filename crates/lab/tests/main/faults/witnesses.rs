//! Old disks that no peer can find out, and sound ones that look the same.

use super::{
    forks::{SAVED, add, has, shell, swap},
    *,
};
use septet_ledger::{CannotVote, ProblemKind};
use std::{
    fs::{self, File},
    path::PathBuf,
};

/// With `serve_stale` even one site would answer by itself.
#[test]
fn sites_that_are_all_restored_neither_vote_nor_answer_nor_testify() {
    let mut cluster = small_cluster().sites(4).args(["--serve-stale"]).start();
    for site in cluster.sites() {
        cluster.stop(site);
        shell(&cluster, site, "cp -a data data.aside; cp -a secrets secrets.aside");
    }
    cluster.sites().for_each(|site| cluster.start(site));
    add(&cluster, SAVED);
    let height = status(&cluster, 4).height;
    wait_until("all have stored an idle version", || {
        cluster.sites().all(|site| status(&cluster, site).height > height + 5)
    });
    let swap_all = |cluster: &Cluster| {
        cluster.sites().for_each(|site| cluster.stop(site));
        cluster.sites().for_each(|site| swap(cluster, site));
        cluster.sites().for_each(|site| cluster.start(site));
    };

    swap_all(&cluster);
    for site in cluster.sites() {
        wait_until("it knows of its loss, and the log stands still", || {
            assert_eq!(
                cluster.first_reply(site, SAVED, Rtype::NS).rcode,
                septet_lab::Rcode::SERVFAIL
            );
            let kinds = Vec::from_iter(status(&cluster, site).problems.iter().map(|it| it.kind));
            kinds.contains(&ProblemKind::Unfit) && kinds.contains(&ProblemKind::Stalled)
        });
    }
    let refusal = cluster.site_command("confirm-disk", 1).output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("known to be old"), "{refusal:?}");

    swap_all(&cluster);
    add(&cluster, "later.quill.");
    wait_until("all have the name", || cluster.sites().all(|site| has(&cluster, site, SAVED)));

    cluster.terminate();
    swap(&cluster, 1);
    let withdraw = |site| {
        let mut command = cluster.septet();
        command.args(["rescue", "withdraw", "--lost", "3,4", "--for-good", "--dir"]);
        let testimony = cluster.dir().join(format!("testimony-{site}"));
        command.arg(cluster.site_dir(site)).arg("--out").arg(testimony).output().unwrap()
    };
    let [old, sound] = [1, 2].map(withdraw);
    assert!(String::from_utf8_lossy(&old.stderr).contains("is an old copy"), "{old:?}");
    assert!(!old.status.success() && sound.status.success(), "{sound:?}");

    // As if its warden had noted the withdrawal before the replica had checked the disk.
    shell(&cluster, 1, "touch warden/withdrawn");
    let old = withdraw(1);
    assert!(String::from_utf8_lossy(&old.stderr).contains("is an old copy"), "{old:?}");

    // As a snapshot from just before the withdrawal, which lacks no vote.
    shell(&cluster, 2, "rm -rf rescue warden/withdrawn warden/rescue-steps ../testimony-2");
    let again = withdraw(2);
    assert!(String::from_utf8_lossy(&again.stderr).contains("a step of its rescue"), "{again:?}");
}

fn wait_until_all_find_their_witnesses_empty(cluster: &Cluster) {
    wait_until("none votes or answers, and the log stands still", || {
        cluster.sites().all(|site| {
            let rcode = cluster.first_reply(site, SAVED, Rtype::NS).rcode;
            assert_eq!(rcode, septet_lab::Rcode::SERVFAIL);
            let status = status(cluster, site);
            status.cannot_vote == Some(CannotVote::WitnessEmpty)
                && status.problems.iter().any(|it| it.kind == ProblemKind::Stalled)
        })
    });
}

/// A machine that is rebuilt from a snapshot gets a new volume, since the snapshot leaves that out.
#[test]
fn sites_that_are_restored_beside_empty_witnesses_go_on_only_on_their_administrators_word() {
    let mut cluster = small_cluster().sites(4).start();
    let run = |cluster: &Cluster, script| shell(cluster, 1, &format!("cd ..; {script}"));
    add(&cluster, "earlier.quill.");
    cluster.kill_all();
    run(&cluster, "mkdir old; cp -a site-? old");
    cluster.up_again();
    add(&cluster, SAVED);
    cluster.kill_all();
    run(&cluster, "mkdir own; mv site-? own; mv old/* .; rm witnesses/*");
    let start = |cluster: &Cluster| {
        Vec::from_iter(cluster.sites().map(|site| {
            let mut run = cluster.septet();
            run.args(["site", "run", "--quiet", "--dir"]).arg(cluster.site_dir(site));
            crate::operators::Running(septet_warden::tether::tie(&mut run).spawn().unwrap())
        }))
    };
    for _ in 0..2 {
        let _wardens = start(&cluster);
        wait_until_all_find_their_witnesses_empty(&cluster);
    }

    // Their own disks look no different.
    run(&cluster, "mv site-? old; mv own/* .");
    let _wardens = start(&cluster);
    wait_until_all_find_their_witnesses_empty(&cluster);
    for site in cluster.sites() {
        assert!(cluster.site_command("confirm-disk", site).output().unwrap().status.success());
    }
    add(&cluster, "later.quill.");
    wait_until("all have the name", || cluster.sites().all(|site| has(&cluster, site, SAVED)));
}

#[test]
fn one_site_that_gets_a_new_witness_is_recovered_unasked_and_then_votes() {
    let cluster = small_cluster().sites(4).start();
    add(&cluster, "earlier.quill.");
    cluster.stop(1);
    cluster.empty_witness(1);
    cluster.start(1);
    wait_until("a successor votes", || {
        let status = status(&cluster, 1);
        status.incarnation > 1 && status.cannot_vote.is_none()
    });
    assert!(cluster.log(1).contains("its witness has no record of incarnation 1"));
    cluster.stop(4);
    add(&cluster, SAVED);
}

#[test]
fn survivors_without_a_witness_serve_after_the_command_that_status_names() {
    let cluster = small_cluster().sites(4).start();
    let serves = |site| cluster.ask(site, "quill.", Rtype::DNSKEY).is_ok_and(|it| it.marked);
    cluster.sites().for_each(|site| cluster.stop(site));
    cluster.lose_witness(1);
    (1..=2).for_each(|site| cluster.start(site));
    wait_until("status names the command", || {
        assert!(!serves(1) && !serves(2));
        let output = cluster.septet().args(["status", "--cluster"]).arg(cluster.file()).output();
        let is_stalled =
            status(&cluster, 1).problems.iter().any(|it| it.kind == ProblemKind::Stalled);
        is_stalled && String::from_utf8_lossy(&output.unwrap().stdout).contains("confirm-disk")
    });
    for site in 1..=2 {
        assert!(cluster.site_command("confirm-disk", site).output().unwrap().status.success());
    }
    wait_until("both serve", || serves(1) && serves(2));
}

/// Bug 402. A snapshot from before a vote that the witness has missed would pass as current.
#[test]
fn a_witness_that_takes_no_writes_stops_only_its_sites_votes_and_they_resume_unaided() {
    let cluster = small_cluster().sites(4).start();
    add(&cluster, "earlier.quill.");
    // Unlike a mode, a folder in the file's place stops root too.
    let block = "f=$(ls -d ../witnesses/site-1-* | head -1); until mkdir $f; do rm -f $f; done";
    shell(&cluster, 1, block);
    let reports = |site, kind| status(&cluster, site).problems.iter().any(|it| it.kind == kind);
    wait_until("it reports its witness", || reports(1, ProblemKind::WitnessUnavailable));
    cluster.stop(4);
    wait_until("two sites alone seal nothing", || reports(2, ProblemKind::Stalled));
    let objection = status(&cluster, 1).cannot_vote.map(|it| it.to_string());
    assert_eq!(objection.as_deref(), Some("witness-late"));

    cluster.start(4);
    add(&cluster, SAVED);
    wait_until("it follows the zone without a vote", || has(&cluster, 1, SAVED));

    cluster.stop(4);
    shell(&cluster, 1, "rmdir ../witnesses/site-1-*/");
    add(&cluster, "later.quill.");
}

#[test]
fn recoveries_beside_a_witness_that_is_away_leave_no_data_behind() {
    let cluster = small_cluster().sites(4).start();
    add(&cluster, "earlier.quill.");
    let block = "f=$(ls -d ../witnesses/site-1-* | head -1); until mkdir $f; do rm -f $f; done";
    shell(&cluster, 1, block);
    for number in 1..=2 {
        let mut recover = cluster.site_command("recover", 1);
        let _request = crate::operators::Running(recover.spawn().unwrap());
        let old = cluster.site_dir(1).join(format!("data/{number}"));
        wait_until("the old data is deleted", || !old.exists());
    }
    add(&cluster, SAVED);
    wait_until("it follows the zone without a vote", || has(&cluster, 1, SAVED));

    cluster.stop(4);
    shell(&cluster, 1, "rmdir ../witnesses/site-1-*/");
    add(&cluster, "later.quill.");
}

/// The file of the witness of `site`.
fn witness_of(cluster: &Cluster, site: Site) -> PathBuf {
    let files = fs::read_dir(cluster.dir().join("witnesses")).unwrap().flatten();
    let mut paths = files.map(|it| it.path().with_extension(""));
    let is_own = |it: &PathBuf| it.to_string_lossy().contains(&format!("/site-{site}-"));
    paths.find(is_own).unwrap().canonicalize().unwrap()
}

/// Bug 692. A thread that is stuck on a frozen volume would keep a killed warden's lock and ports.
/// A lock on the file holds the write up here, since only root can freeze a volume.
#[test]
fn what_waits_for_a_hung_witness_holds_nothing_that_the_next_warden_needs() {
    let cluster = small_cluster().sites(4).start();
    add(&cluster, "earlier.quill.");
    cluster.wait_until_witnesses_vouch([1]);
    let path = witness_of(&cluster, 1);
    let hold = File::open(&path).unwrap();
    hold.lock().unwrap();
    let open_files = |pid| {
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten();
        Vec::from_iter(descriptors.flatten().filter_map(|it| fs::read_link(it.path()).ok()))
    };
    wait_until("a process waits for the witness", || {
        let mut all = cluster.processes().into_iter().map(|it| open_files(it.pid()));
        let Some(open) = all.find(|open| open.contains(&path)) else { return false };
        let is_needed = |it: &str| it.starts_with("socket:") || it.ends_with("/warden");
        assert!(!open.iter().any(|it| is_needed(&it.to_string_lossy())), "{open:?}");
        true
    });
    drop(hold);
    add(&cluster, SAVED);
}

/// Bugs 1215 and 1216. A process cannot end while a thread of it is stuck on a volume.
#[test]
fn neither_a_starting_warden_nor_a_withdrawal_reads_its_witness_itself() {
    let mut cluster = small_cluster().sites(4).start();
    cluster.wait_until_witnesses_vouch([1]);
    cluster.terminate();
    let commands = [
        ("run", &["site", "run"][..]),
        ("withdraw", &["rescue", "withdraw", "--lost", "3,4", "--for-good", "--out", "testimony"]),
    ];
    for (name, words) in commands {
        let mut command = septet_warden::tether::command("strace".as_ref());
        command
            .args(["-Df", "-s500", "--trace=%file", "-o", name])
            .arg(cluster.septet().get_program());
        command.args(words).arg("--dir").arg(cluster.site_dir(1)).current_dir(cluster.dir());
        let mut child = command.spawn().unwrap();
        let trace = || fs::read_to_string(cluster.dir().join(name)).unwrap_or_default();
        if name == "run" {
            wait_until("it polls its witness", || {
                trace().matches("/witnesses/site-1-").count() > 20
            });
            child.kill().unwrap();
        }
        assert_eq!(child.wait().unwrap().success(), name != "run");
        let (trace, mut helpers) = (trace(), Vec::new());
        for call in trace.lines().filter(|it| it.contains("/witnesses")) {
            let thread = call.split(' ').next();
            helpers.extend(call.contains("\"witness-helper\"").then_some(thread));
            assert!(helpers.contains(&thread), "{call}");
        }
        assert!(!helpers.is_empty());
    }
}

/// Bugs 1217 and 1317.
#[test]
fn votes_resume_when_an_empty_volume_is_mounted_in_place_of_a_hung_witness() {
    if !septet_lab::outside::is_in_own_network() {
        return;
    }
    let cluster = small_cluster().sites(4).start();
    cluster.wait_until_witnesses_vouch(cluster.sites());
    let helpers = || {
        let words = |pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let all = cluster.processes().into_iter().map(|it| it.pid());
        std::collections::BTreeSet::from_iter(
            all.filter(|it| words(*it).contains("witness-helper")),
        )
    };
    let (hold, first_helpers) = (File::open(witness_of(&cluster, 1)).unwrap(), helpers());
    hold.lock().unwrap();
    wait_until("it reports that its witness hangs", || {
        shell(&cluster, 1, "mkdir -p ../other; mount -t tmpfs none ../other; umount ../other");
        status(&cluster, 1).problems.iter().any(|it| it.kind == ProblemKind::WitnessUnavailable)
    });
    assert_eq!((helpers(), 4), (first_helpers.clone(), first_helpers.len()), "one was given up");
    shell(&cluster, 1, "mount -t tmpfs none ../witnesses");
    cluster.wait_until_witnesses_vouch(cluster.sites());
    cluster.stop(4);
    add(&cluster, SAVED);
    shell(&cluster, 1, "umount --lazy ../witnesses");
}

/// Copies of the paused sites go on with the same witnesses in another network, and save a name.
/// To wake the originals then is to restore the sites with their memory. Bug 2037.
#[test]
fn sites_restored_with_their_memory_deny_no_saved_name_while_their_witnesses_are_away() {
    use nix::sys::signal::Signal;
    let mut cluster = small_cluster().sites(4).start();
    let run = |cluster: &Cluster, script| shell(cluster, 1, &format!("cd ..; {script}"));
    cluster.terminate();
    run(&cluster, "sed -i '/^never_paused/d; 2i never_paused = false' site-?/site.toml");
    cluster.up_again();
    add(&cluster, "earlier.quill.");
    cluster.wait_until_witnesses_vouch(cluster.sites());

    // A paused helper could hold the lock on its file.
    let words = |pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let mut originals = cluster.processes();
    originals.retain(|it| !words(it.pid()).contains("witness-helper"));
    originals.retain(|it| it.signal(Signal::SIGSTOP).is_ok());
    wait_until("all have paused", || originals.iter().all(|it| it.is_paused() || !it.is_alive()));
    // A snapshot and a restore take longer than a read of the witness vouches for.
    let script = r#"sleep 2; ip link set lo up
        for it in 1 2 3 4; do cp -a site-$it copy-$it; "$0" site run --quiet --dir copy-$it & done
        for it in 1 2 3 4 5 6; do
            printf 'update add %s 60 NS ns.example.\nsend\n' "$3" |
                "$0" update --cluster "$1" --key "$2" --timeout 15s && exit
            sleep 1
        done
        exit 1"#;
    let mut copies = std::process::Command::new("unshare");
    copies.args(["-rnpf", "--mount-proc", "--kill-child", "sh", "-ec", script]);
    copies.arg(cluster.septet().get_program()).arg(cluster.file()).arg(cluster.key_file("r1"));
    copies.arg(SAVED).env("STATE_DIRECTORY", cluster.dir().join("copy-state"));
    let outcome = copies.current_dir(cluster.dir()).status().unwrap();
    run(&cluster, "mv witnesses away");
    originals.iter().for_each(|it| drop(it.signal(Signal::SIGCONT)));
    assert!(outcome.success(), "the copies have saved nothing");

    let (woken, mut refusals) = (std::time::Instant::now(), 0);
    wait_until("they have refused it for a while", || {
        for reply in cluster.sites().flat_map(|site| cluster.ask(site, SAVED, Rtype::NS)) {
            assert_eq!(reply.rcode, septet_lab::Rcode::SERVFAIL, "marked: {}", reply.marked);
            refusals += 1;
        }
        refusals >= 8 && woken.elapsed().as_secs() >= 5
    });
}
