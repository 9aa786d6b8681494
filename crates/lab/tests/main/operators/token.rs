//! docs/runbooks/token.md, with SoftHSM2 for a token.

use super::*;
use nix::sys::signal::Signal;
use septet_lab::cluster::{PATIENCE, Process, poll};
use septet_ledger::{ProblemKind, Status};
use septet_warden::{Folder, Gap};
use std::{thread, time::Duration};

const RUNBOOK: &str = include_str!("../../../../../docs/runbooks/token.md");
const REPLACE: &str = include_str!("../../../../../docs/runbooks/replace-a-site.md");
const RENEW: &str = include_str!("../../../../../docs/runbooks/renew-signatures.md");
const MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";

/// The files of one token.
struct SoftHsm(PathBuf);

impl SoftHsm {
    fn new(cluster: &Cluster) -> Self {
        let token = Self(cluster.dir().join("hsm"));
        fs::create_dir_all(token.path("tokens")).unwrap();
        token.plug_in("tokens");
        token.run("softhsm2-util --init-token --free --label septet --so-pin 87654321 --pin 4711");
        token.run("umask 077; echo 4711 > pin; mkdir none");
        token
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    fn run(&self, script: &str) {
        let mut command = Command::new("sh");
        command.args(["-ec", script]).current_dir(&self.0).env("SOFTHSM2_CONF", self.path("conf"));
        let output = command.output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
    }

    /// The library finds the tokens that are in this folder.
    fn plug_in(&self, folder: &str) {
        let text = format!("directories.tokendir = {}\n", self.path(folder).display());
        septet_warden::files::write(&self.path("conf"), text).unwrap();
    }

    /// The library blocks when it opens its settings.
    fn hang(&self) {
        self.run("mkfifo pipe; mv pipe conf");
    }

    fn shell(&self, shell: &Shell) -> Shell {
        let shell = shell.with("LABEL", "septet").with("MODULE", MODULE);
        shell.with("PIN_FILE", self.path("pin").display())
    }

    /// The runbook's command, for this token.
    fn step(&self, start: &str) -> String {
        format!(
            "{} --token-env SOFTHSM2_CONF={}",
            step(RUNBOOK, start),
            self.path("conf").display()
        )
    }
}

/// Four sites, of which the first has moved its key into the token. Gives that site's shell.
fn cluster_with_token(refresh: &str) -> (Cluster, SoftHsm, Shell) {
    let cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", refresh]).start();
    let token = SoftHsm::new(&cluster);
    let shell = token.shell(&Shell::of(&cluster).at(1));
    let key_file = cluster.site_dir(1).join("warden/site.key");
    shell.with("LABEL", "another").fail(&token.step("site move-key"), "is not present");
    assert!(key_file.exists());
    shell.succeed(&token.step("site move-key"));
    assert!(!key_file.exists());
    assert!(!shell.succeed(&step(RUNBOOK, "site check")).contains("token"));
    (cluster, token, shell)
}

fn status(cluster: &Cluster) -> Status {
    cluster.status().remove(0).unwrap_or_default()
}

fn wait_for_problem(cluster: &Cluster, words: &str) {
    wait_until(&format!("site 1 reports {words:?}"), || {
        let mut problems = status(cluster).problems.into_iter();
        problems.any(|it| it.kind == ProblemKind::TokenUnavailable && it.text.contains(words))
    });
}

fn wait_until_recovered(cluster: &Cluster, incarnation: u64) {
    wait_until("the recovery has gone on by itself", || {
        let status = status(cluster);
        status.incarnation == incarnation && status.has_lease && status.problems.is_empty()
    });
}

fn set_timeout(cluster: &Cluster, seconds: u32) {
    let path = cluster.site_dir(1).join("warden/token.toml");
    let edit = |line: &str| match line.starts_with("timeout_s") {
        true => format!("timeout_s = {seconds}\n"),
        false => format!("{line}\n"),
    };
    let text: String = fs::read_to_string(&path).unwrap().lines().map(edit).collect();
    septet_warden::files::write(&path, text).unwrap();
}

fn about(process: Process, name: &str) -> String {
    let bytes = fs::read(format!("/proc/{}/{name}", process.pid())).unwrap_or_default();
    String::from_utf8_lossy(&bytes).into()
}

fn helper(cluster: &Cluster) -> Option<Process> {
    let is_helper = |process: &Process| about(*process, "cmdline").contains("token-helper");
    cluster.processes().into_iter().find(is_helper)
}

#[test]
fn a_site_serves_while_its_token_is_gone_or_hangs_and_recovers_when_it_is_back() {
    let (cluster, token, shell) = cluster_with_token("off");
    let (check, recover) = (step(RUNBOOK, "site check"), step(RUNBOOK, "site recover"));
    shell.succeed(&recover);

    token.plug_in("none");
    let replica = cluster.replica(1).unwrap();
    shell.fail(&check, "is not present");
    shell.fail(&recover, "is not present");
    wait_for_problem(&cluster, "is not present");
    cluster.stop(4);
    cluster.save("r1", &add("gone"));
    assert!(replica.is_alive());
    cluster.start(4);
    token.plug_in("tokens");
    wait_until_recovered(&cluster, 3);

    set_timeout(&cluster, 1);
    token.hang();
    shell.fail(&check, "has not answered within 1 s");
    shell.fail(&recover, "has not answered within 1 s");
    wait_for_problem(&cluster, "has not answered");
    // The warden goes on with all else while one and the same helper hangs.
    set_timeout(&cluster, 3_600);
    let hung = poll(PATIENCE, || {
        let hung = helper(&cluster)?;
        cluster.kill(1);
        cluster.start(1);
        cluster.stop(4);
        cluster.save("r1", &add("hung"));
        cluster.start(4);
        Some(hung).filter(|hung| hung.is_alive())
    });
    assert_no_process_has_the_token(&cluster, &token);
    assert!(hung.is_some(), "the warden waits for its helper");
    token.plug_in("tokens");
    helper(&cluster).into_iter().for_each(|hung| drop(hung.signal(Signal::SIGKILL)));
    wait_until_recovered(&cluster, 4);
}

/// Apart from a helper.
fn assert_no_process_has_the_token(cluster: &Cluster, token: &SoftHsm) {
    let helper = helper(cluster);
    for process in cluster.processes().into_iter().filter(|it| Some(*it) != helper) {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", process.pid())).into_iter().flatten();
        let mut open = descriptors.flatten().filter_map(|it| fs::read_link(it.path()).ok());
        assert!(!open.any(|path| path.starts_with(&token.0)));
        assert!(!about(process, "maps").contains("softhsm"));
        assert!(!about(process, "environ").contains(token.0.to_str().unwrap()));
    }
}

/// Bugs 49 and 1402. The restart is due after 60 s, and the site's vote is needed.
#[test]
fn an_overdue_replica_is_followed_by_a_process_that_has_loaded_the_zone_beside_it() {
    let (cluster, token, _) = cluster_with_token("60s");
    token.plug_in("none");
    cluster.stop(4);
    cluster.site_command("recover", 1).output().unwrap();
    let (old, incarnation) = (cluster.replica(1).unwrap(), status(&cluster).incarnation);
    let is_logged = |words| {
        poll(Duration::from_secs(400), || cluster.log(1).contains(words).then_some(())).is_some()
    };
    assert!(is_logged("an understudy loads the zone"));
    cluster.save("r1", &add("before"));
    assert!(is_logged("the understudy takes over"));
    assert!(!old.is_alive());
    cluster.save("r1", &add("after"));
    assert!(about(cluster.replica(1).unwrap(), "cmdline").contains("--understudy"));
    assert_eq!(status(&cluster).incarnation, incarnation);
}

/// The replica is restarted, suspended for over 5 s, and restarted again in the next period.
#[test]
#[should_panic(expected = "the site refuses")]
fn known_bug_1402_a_site_whose_token_hangs_answers_when_its_recovery_is_overdue() {
    let (cluster, token, _) = cluster_with_token("60s");
    set_timeout(&cluster, 1);
    token.hang();
    cluster.site_command("recover", 1).output().unwrap();
    let has_ended = poll(Duration::from_secs(400), || {
        let restarts = cluster.log(1).matches("recovery is held up").count();
        let rcode = cluster.ask(1, "quill.", Rtype::NS).ok().map(|it| it.rcode);
        assert!(restarts == 0 || rcode != Some(Rcode::SERVFAIL), "the site refuses");
        (restarts >= 3).then_some(())
    });
    assert!(has_ended.is_some());
}

#[test]
fn a_refused_pin_is_not_presented_again_and_no_replica_can_read_the_token() {
    let (cluster, token, shell) = cluster_with_token("off");
    let (check, recover) = (step(RUNBOOK, "site check"), step(RUNBOOK, "site recover"));
    // Another token with that label, and with another PIN.
    token.run("mkdir other; echo directories.tokendir = $PWD/other > other.conf");
    token.run(
        "SOFTHSM2_CONF=other.conf softhsm2-util --init-token --free --label septet \
         --so-pin 87654321 --pin 0815",
    );
    token.plug_in("other");
    shell.fail(&recover, "has refused the PIN");
    // The right token would take the PIN, from the warden or from a new process.
    token.plug_in("tokens");
    shell.fail(&check, "has refused the PIN");
    for _ in 0..2 {
        shell.fail(&recover, "has refused the PIN");
    }
    assert_eq!(status(&cluster).incarnation, 1);
    token.run("touch pin");
    wait_until("the site has recovered", || status(&cluster).incarnation > 1);
    shell.succeed(&check);

    let (site, mut paths) = (cluster.site_dir(1), vec![token.path("pin"), token.path("tokens")]);
    paths.extend([site.join("warden/token.toml"), MODULE.into(), "/dev/null".into()]);
    let readable = || paths.iter().filter(|path| fs::File::open(path).is_ok()).count();
    assert_eq!(readable(), paths.len());
    let as_replica = || {
        let gaps = septet_warden::confine(&Folder::new(&site), 2, &[], &[]).unwrap();
        assert!(readable() == 0 || gaps.contains(&Gap::Files));
    };
    thread::scope(|scope| scope.spawn(as_replica).join()).unwrap();
    token.run("mv pin ../site-1/secrets/pin; ln -s ../site-1/secrets/pin pin");
    shell.fail(&check, "a replica could reach");
}

#[test]
fn a_key_that_was_made_in_a_token_takes_a_site_over_and_signs_its_testimony() {
    let mut cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (token, ports) = (SoftHsm::new(&cluster), Ports::reserve().unwrap());
    let shell = token.shell(&Shell::of(&cluster));
    let new = shell.with("N", 1).with("DIR", "new-1");
    let new = new.with("ADMINISTRATOR", "administrators/site-1.administrator");
    let init = token.step("site init");
    new.with("HOST", "127.0.9.1").with("MODULE", "/dev/null").fail(&init, "cannot load");
    new.init(&init, 1, &ports);
    assert!(!cluster.dir().join("new-1/warden/site.key").exists());

    shell.copy("new-1/card.json", "card.json");
    new.succeed(&step(REPLACE, "operator propose"));
    let approve = step(REPLACE, "operator approve");
    ["o1", "o2"].iter().for_each(|operator| new.approve(&approve, operator));
    new.approve_for_sites(&approve, &[1, 2, 3]);
    new.succeed(&replace::submit());
    let warden = replace::move_in(&new, 1);
    new.succeed(&step(RUNBOOK, "site recover"));
    assert!(!new.succeed(&step(RUNBOOK, "site check")).contains("token"));

    drop(warden);
    cluster.kill_all();
    let survivors = [new, shell.at(2)].map(|shell| shell.with("LOST", "3,4"));
    let withdraw = step(RENEW, "rescue withdraw");
    token.plug_in("none");
    let [secrets, aside] = ["new-1/secrets", "aside"].map(|it| cluster.dir().join(it));
    fs::rename(&secrets, &aside).unwrap();
    survivors[0].fail(&withdraw, "is not present");
    assert!(!Folder::new(cluster.dir().join("new-1")).has_withdrawn().unwrap());
    fs::rename(aside, secrets).unwrap();
    token.plug_in("tokens");
    for survivor in &survivors {
        assert!(!survivor.succeed(&withdraw).contains("the replica's key"));
    }
    survivors[1]
        .with("HONEST", "1,2")
        .succeed(&(step(RENEW, "rescue settle") + " --not-restored 1"));
}

/// Site 2 moves to a machine with other ports, and site 1 must then reach it.
#[test]
fn a_site_with_a_token_lets_its_replica_call_only_peers_and_follows_one_that_moves() {
    let (cluster, _token, first) = cluster_with_token("off");
    first.succeed(&step(RUNBOOK, "site recover"));
    let calls = || {
        let pid = fs::read_to_string(cluster.site_dir(1).join("replica.pid")).ok()?;
        let line = fs::read_to_string(format!("/proc/{}/cmdline", pid.split_whitespace().next()?));
        let line = line.ok()?;
        Some(line.split('\0').skip_while(|it| *it != "--calls").nth(1)?.split(',').count())
    };
    let before = calls().expect("its calls are not limited");

    let (shell, ports) = (first.at(2), Ports::reserve().unwrap());
    let new = shell.with("N", 2).with("DIR", "new-2");
    let new = new.with("ADMINISTRATOR", "administrators/site-2.administrator");
    new.init(&step(REPLACE, "site init"), 2, &ports);
    shell.copy("new-2/card.json", "card.json");
    new.succeed(&step(REPLACE, "operator propose"));
    let approve = step(REPLACE, "operator approve");
    ["o1", "o2"].iter().for_each(|operator| new.approve(&approve, operator));
    new.approve_for_sites(&approve, &[1, 2, 3]);
    new.succeed(&replace::submit());
    // Its four peer ports, and its DNS port.
    wait_until("its replica may call the new machine", || calls() == Some(before + 5));
    let _warden = replace::move_in(&new, 2);
    cluster.stop(4);
    first.succeed(&step(RUNBOOK, "site recover"));
}

#[test]
fn another_sites_token_file_costs_no_key_and_no_withdrawal() {
    let (mut cluster, token, first) = cluster_with_token("off");
    let second = first.at(2).with("LOST", "3,4");
    second.copy("site-1/warden/token.toml", "site-2/warden/token.toml");
    second.fail(&token.step("site move-key"), "names another key");

    cluster.kill_all();
    second.fail(&step(RENEW, "rescue withdraw"), "does not name this site's key");
    assert!(!Folder::new(cluster.site_dir(2)).has_withdrawn().unwrap());
    fs::remove_file(cluster.site_dir(2).join("warden/token.toml")).unwrap();
    second.succeed(&step(RENEW, "rescue withdraw"));
}
