//! An operator's order to erase a history erases no other.

use super::*;

/// An operator orders a cold recovery of site 4 while its peers still have all that it has. The
/// candidate's program is this C `statement`, and the order comes to nothing by the `end`.
fn expect_history_kept_after_order(statement: &str, end: impl FnOnce(&Cluster)) {
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        let pin = format!(
            r#"echo 'int main() {{ {statement} }}' | cc -include unistd.h -x c -o ../release -
            sum=$(sha256sum ../release | cut -c-64); cp site.toml toml.aside
            echo "binary = {{ path = '$PWD/../release', sha256 = '$sum' }}" > site.toml
            cat toml.aside >> site.toml"#
        );
        shell(cluster, 4, &pin);
        let mut command = cluster.site_command("recover", 4);
        let mut cold =
            command.args(["--cold", "--erase-fork"]).stderr(Stdio::null()).spawn().unwrap();
        wait_until("the order is taken", || cluster.log(4).contains("cold=true"));
        end(cluster);
        assert!(!cold.wait().unwrap().success());
        shell(cluster, 4, "mv toml.aside site.toml");
        cluster.sites().for_each(|site| cluster.stop(site));
    });
    shell(&cluster, 4, ": > site.log");
    force_a_cold_candidate(&cluster);
    (1..=3).for_each(|site| cluster.start(site));
    expect_history_kept(&cluster);
}

#[test]
fn a_cold_recovery_that_was_called_off_does_not_cost_the_history_later() {
    expect_history_kept_after_order("return 1;", |cluster| {
        wait_until("it is called off", || cluster.log(4).contains("recovery is called off"));
    });
}

#[test]
fn a_cold_recovery_that_was_stopped_does_not_cost_the_history_later() {
    expect_history_kept_after_order("char c; while (read(0, &c, 1) > 0);", |it| it.stop(4));
}

/// Its candidates are held up, as by a large zone, since their port is taken.
#[test]
fn a_cold_recovery_that_a_rollback_overtakes_does_not_cost_the_history() {
    let mut order = None;
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        cluster.stop(4);
        add(cluster, "last.quill.");
        let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(2));
        let mut command = cluster.site_command("recover", 4);
        order =
            Some((port.unwrap(), command.arg("--cold").stderr(Stdio::piped()).spawn().unwrap()));
        wait_until("the order is taken", || cluster.log(4).contains("cold=true"));
        (1..=3).for_each(|site| cluster.stop(site));
    });
    let (port, cold) = order.unwrap();
    drop(port);
    (1..=3).for_each(|site| cluster.start(site));
    let output = cold.wait_with_output().unwrap();
    assert!(cluster.site_dir(4).join("data/1").exists(), "the only copy of a history is erased");
    assert!(String::from_utf8_lossy(&output.stderr).contains("add --erase-fork"), "{output:?}");
    expect_cold_recovery(&cluster);
}

/// Another recovery is asked for before the operator's has ended. Its candidates find their port taken.
#[test]
fn an_order_to_erase_a_fork_does_not_pass_to_the_next_recovery() {
    let mut next = None;
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        [4, 3].into_iter().for_each(|site| cluster.stop(site));
        let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(3));
        let order = |flags: &[&str]| {
            cluster.site_command("recover", 4).args(flags).stderr(Stdio::piped()).spawn().unwrap()
        };
        let mut cold = order(&["--cold", "--erase-fork"]);
        wait_until("it has a ticket", || cluster.log(4).contains("ticket signed"));
        let mut warm = order(&[]);
        // It shows progress once the warden has taken the order.
        std::io::Read::read_exact(warm.stderr.as_mut().unwrap(), &mut [0]).unwrap();
        cluster.start(3);
        assert!(cold.wait().unwrap().success());
        add(cluster, "last.quill.");
        wait_until("it has stored that", || has(cluster, 4, "last.quill."));
        let height = status(cluster, 4).height;
        wait_until("it has stored idle versions", || status(cluster, 4).height > height + 5);
        (1..=3).for_each(|site| cluster.stop(site));
        // So no replica is left that could stop the restored sites.
        kill_for_good(cluster, 2);
        next = Some((port.unwrap(), warm));
    });
    let (port, mut warm) = next.unwrap();
    drop(port);
    shell(&cluster, 4, ": > site.log");
    kill_warm_candidates(&cluster);
    (1..=3).for_each(|site| cluster.start(site));
    let [history, forked] = ["data/2", "warden/forked"].map(|it| cluster.site_dir(4).join(it));
    wait_until("it is erased or kept", || !history.exists() || forked.exists());
    warm.kill().and_then(|()| warm.wait()).unwrap();
    assert!(history.exists(), "the only copy of a history is erased");
}

/// The warden of a `replica` or of a candidate.
fn warden_of(replica: &Process) -> Process {
    let about = fs::read_to_string(format!("/proc/{}/status", replica.pid())).unwrap();
    let parent = about.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap();
    Process::find(parent.trim().parse().unwrap()).unwrap()
}

fn order_to_erase(cluster: &Cluster, site: Site) -> std::process::Child {
    let mut command = cluster.site_command("recover", site);
    command.args(["--cold", "--erase-fork"]).stderr(Stdio::piped()).spawn().unwrap()
}

/// Waits until `folder` of site 4 has the seals of versions well after all that is saved by now.
fn wait_for_later_seals(cluster: &Cluster, folder: &str) {
    use septet_ledger::handover::StoredSeal;
    let seal = cluster.site_dir(4).join(folder).join("seal-0");
    let noted = || StoredSeal::decode(&fs::read(&seal).ok()?).map(|it| it.proof.claimed_height());
    let height = (1..=3).map(|site| status(cluster, site).height).max().unwrap();
    wait_until("it has stored idle versions", || noted() > Some(height + 5));
}

/// The warden is paused, and hears of the handover only when no quorum is left to establish the successor.
#[test]
fn an_order_to_erase_a_fork_spares_a_successor_that_is_never_established() {
    use nix::sys::signal::{SIGCONT, SIGSTOP};
    let mut next = None;
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        [4, 3].into_iter().for_each(|site| cluster.stop(site));
        let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(3));
        let cold = order_to_erase(cluster, 4);
        wait_until("it has a ticket", || cluster.log(4).contains("ticket signed"));
        // The warden does one thing at a time, so it has sent the ticket when it shows progress on this.
        let mut warm = cluster.site_command("recover", 4).stderr(Stdio::piped()).spawn().unwrap();
        std::io::Read::read_exact(warm.stderr.as_mut().unwrap(), &mut [0]).unwrap();
        let warden = warden_of(&process_of(cluster, "2").0);
        warden.signal(SIGSTOP).unwrap();
        cluster.start(3);
        wait_until("the successor is in force", || status(cluster, 1).roster[3] == 2);
        add(cluster, "last.quill.");
        wait_for_later_seals(cluster, "data/2");
        (1..=3).for_each(|site| cluster.stop(site));
        warden.signal(SIGCONT).unwrap();
        wait_until("it has taken over", || cluster.log(4).contains("recovery: handed over"));
        // So no replica is left that could stop the restored sites.
        kill_for_good(cluster, 2);
        assert!(cluster.site_dir(4).join("data/1").exists(), "it was established");
        next = Some((port.unwrap(), [cold, warm]));
    });
    let (port, orders) = next.unwrap();
    drop(port);
    shell(&cluster, 4, ": > site.log");
    kill_warm_candidates(&cluster);
    (1..=3).for_each(|site| cluster.start(site));
    expect_folder_kept(&cluster, "data/2");
    orders.into_iter().for_each(|mut it| drop(it.kill().and_then(|()| it.wait())));
}

/// The candidates find their port taken, and an operator starts the old replica again meanwhile.
#[test]
fn an_order_to_erase_a_fork_spares_what_the_old_replica_stores_after_it() {
    let mut order = None;
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(2));
        let old = cluster.replica(4).unwrap().pid();
        order = Some((port.unwrap(), order_to_erase(cluster, 4)));
        wait_until("the order is taken", || cluster.log(4).contains("cold=true"));
        wait_until("the old replica has ended", || {
            cluster.replica(4).is_none_or(|it| it.pid() != old)
        });
        let seal = || fs::read(cluster.site_dir(4).join("data/1/seal-0")).unwrap();
        let (given_up, height) = (seal(), status(cluster, 1).height);
        wait_until("the others go on", || status(cluster, 1).height > height + 20);
        assert!(seal() == given_up, "it stores versions in a folder that is given up");
        cluster.start(4);
        add(cluster, "last.quill.");
        wait_for_later_seals(cluster, "data/1");
        (1..=3).for_each(|site| cluster.stop(site));
        // It cannot start again, and so does not stop the restored sites.
        kill_for_good(cluster, 1);
    });
    let (port, cold) = order.unwrap();
    (1..=3).for_each(|site| cluster.start(site));
    add(&cluster, NEWER);
    drop(port);
    let output = cold.wait_with_output().unwrap();
    assert!(cluster.site_dir(4).join("data/1").exists(), "the only copy of a history is erased");
    assert!(String::from_utf8_lossy(&output.stderr).contains("add --erase-fork"), "{output:?}");
    expect_cold_recovery(&cluster);
}

/// The thief shows its seals of the lost history only once the order has been given.
#[test]
fn a_seal_that_is_planted_after_an_order_to_erase_a_fork_does_not_undo_it() {
    let cluster = roll_back(&[1, 2, 3]);
    shell(&cluster, 4, "mv data/1/seal-* .");
    let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(2));
    let cold = order_to_erase(&cluster, 4);
    wait_until("the order is taken", || cluster.log(4).contains("cold=true"));
    shell(&cluster, 4, "mv seal-* data/1");
    drop(port.unwrap());
    let output = cold.wait_with_output().unwrap();
    assert!(output.status.success() && !cluster.site_dir(4).join("data/1").exists(), "{output:?}");
}

/// The thief's seals are those of site 1, from a history that is lost after the order.
#[test]
fn a_planted_seal_that_is_dated_after_an_order_to_erase_a_fork_does_not_undo_it() {
    let mut order = None;
    let (cluster, _) = restore_after(&[1, 2, 3], |cluster| {
        cluster.stop(4);
        let port = std::net::TcpListener::bind(cluster.genesis().sites[3].transfer_address(2));
        let cold = order_to_erase(cluster, 4);
        wait_until("the order is taken", || cluster.log(4).contains("cold=true"));
        add(cluster, "last.quill.");
        let height = status(cluster, 1).height;
        wait_until("it has stored idle versions", || status(cluster, 1).height > height + 5);
        (1..=3).for_each(|site| cluster.stop(site));
        let seal = fs::read(cluster.site_dir(1).join("data/1/seal-0")).unwrap();
        order = Some((port.unwrap(), cold, seal));
    });
    let (port, cold, seal) = order.unwrap();
    fs::write(cluster.site_dir(4).join("data/1/seal-0"), seal).unwrap();
    (1..=3).for_each(|site| cluster.start(site));
    add(&cluster, NEWER);
    drop(port);
    let output = cold.wait_with_output().unwrap();
    assert!(output.status.success() && !cluster.site_dir(4).join("data/1").exists(), "{output:?}");
}
