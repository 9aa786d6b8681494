//! A warden cannot read the seal of its site's history.

use super::*;

/// A file that cannot be read until this is dropped. The first page of a process's memory gives EIO.
struct Unreadable(PathBuf);

impl Unreadable {
    /// None for a user who may not mount, who then skips the test.
    fn make(file: PathBuf) -> Option<Self> {
        let memory = format!("/proc/{}/mem", std::process::id());
        let mounted = Command::new("mount").args(["--bind", &memory]).arg(&file).output();
        needs("root, to mount a file", mounted.unwrap().status.success()).then(|| Self(file))
    }
}

impl Drop for Unreadable {
    fn drop(&mut self) {
        let _gone = Command::new("umount").arg("--lazy").arg(&self.0).output();
    }
}

/// The two restored sites have yet to fork, so their seal is lower and agrees.
#[test]
fn a_seal_that_cannot_be_read_as_a_candidate_starts_gets_it_no_ticket_for_a_lower_one() {
    let (cluster, _) = restore(&[1, 2, 3]);
    let Some(error) = Unreadable::make(cluster.site_dir(4).join("data/1/seal-0")) else { return };
    force_a_cold_candidate(&cluster);
    drop(error);
    (1..=2).for_each(|site| cluster.start(site));
    wait_until("it has asked for a ticket", || {
        ["ticket signed", "history, and waits"].iter().any(|it| cluster.log(4).contains(it))
    });
    assert!(!cluster.log(4).contains("ticket signed"), "it lacks a part of the site's history");
    cluster.start(3);
    expect_history_kept(&cluster);
}

#[test]
fn a_warm_recovery_says_that_it_waits_for_a_seal_that_cannot_be_read() {
    let cluster = small_cluster().sites(4).start();
    let seal = cluster.site_dir(4).join("data/1/seal-0");
    wait_until("it has a seal", || seal.exists());
    cluster.stop(4);
    let Some(error) = Unreadable::make(seal) else { return };
    let mut warm = cluster.site_command("recover", 4).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the command has ended", || warm.try_wait().unwrap().is_some());
    let said = String::from_utf8(warm.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("seal-0") && said.contains("add --erase-fork"), "{said}");

    drop(error);
    add(&cluster, NEWER);
    wait_until("the recovery has gone on", || has(&cluster, 4, NEWER));
}

#[test]
fn a_cold_recovery_says_what_to_do_about_a_seal_that_cannot_be_read() {
    let cluster = small_cluster().sites(4).start();
    add(&cluster, SAVED);
    let seal = cluster.site_dir(4).join("data/1/seal-0");
    wait_until("it has a seal", || seal.exists());
    cluster.stop(4);
    let Some(mount) = Unreadable::make(seal) else { return };
    add(&cluster, NEWER);
    let order = |flags: &[&str]| {
        cluster.site_command("recover", 4).args(flags).stderr(Stdio::piped()).spawn().unwrap()
    };
    let mut cold = order(&["--cold"]);
    wait_until("the command has ended", || cold.try_wait().unwrap().is_some());
    let said = String::from_utf8(cold.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("seal-0") && said.contains("add --erase-fork"), "{said}");

    let mut cold = order(&["--cold", "--erase-fork"]);
    wait_until("the site is healed", || has(&cluster, 4, NEWER));
    drop(mount);
    cold.wait().unwrap();
}
