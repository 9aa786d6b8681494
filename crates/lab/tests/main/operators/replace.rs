//! docs/runbooks/replace-a-site.md, and the mistakes that can be made in following it.

use super::*;
use septet_ledger::ProblemKind;

const RUNBOOK: &str = include_str!("../../../../../docs/runbooks/replace-a-site.md");
const REACHED: &str = "peer_listen = \"127.0.9.1\"";
const UNREACHED: &str = "peer_listen = \"127.0.9.99\"";

/// Steps 1 and 2 as far as the proposal. Gives the new machine's shell, and its DNS address.
fn propose(shell: &Shell, site: Site, ports: &Ports) -> (Shell, SocketAddr) {
    let new = shell.with("N", site).with("DIR", format!("new-{site}"));
    let new = new.with("ADMINISTRATOR", format!("administrators/site-{site}.administrator"));
    let address = new.init(&step(RUNBOOK, "site init"), site, ports);
    shell.copy(&format!("new-{site}/card.json"), "card.json");
    new.succeed(&step(RUNBOOK, "operator propose"));
    (new, address)
}

/// Steps 1 and 2, with all approvals. Gives the new machine's shell.
pub fn approved(shell: &Shell, site: Site, ports: &Ports) -> Shell {
    let (new, approve) = (propose(shell, site, ports).0, step(RUNBOOK, "operator approve"));
    ["o1", "o2"].iter().for_each(|operator| new.approve(&approve, operator));
    new.approve_for_sites(&approve, &[1, 2, 3]);
    new
}

pub fn submit() -> String {
    step(RUNBOOK, "operator submit")
}

/// Step 4. Gives the new warden, once its replica is in force.
pub fn move_in(new: &Shell, site: Site) -> Running {
    new.succeed(&step(RUNBOOK, "site replace"));
    let warden = new.spawn(&(step(RUNBOOK, "site run") + " --refresh off"));
    wait_until("the new machine is in force", || log_of_new(new, site).contains("recovery: done"));
    warden
}

fn log_of_new(new: &Shell, site: Site) -> String {
    fs::read_to_string(new.folder.join(format!("new-{site}/site.log"))).unwrap_or_default()
}

/// Steps 3 and 4 for site 1, on a machine that can dial out and that nobody reaches. It stays a candidate.
fn start_behind_a_firewall(new: &Shell) -> Running {
    new.succeed(&submit());
    new.succeed(&step(RUNBOOK, "site replace"));
    move_peer_ports(new, REACHED, UNREACHED);
    new.spawn(&(step(RUNBOOK, "site run") + " --refresh off"))
}

fn move_peer_ports(new: &Shell, from: &str, to: &str) {
    let file = new.folder.join("new-1/site.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(from, to)).unwrap();
}

#[test]
fn a_lost_site_is_replaced_by_a_machine_with_another_key_and_address() {
    let cluster = Cluster::builder().no_restart().args(["--refresh", "off"]).start();
    let (shell, ports, anchor) =
        (Shell::of(&cluster), Ports::reserve().unwrap(), &cluster.description().dnskey);
    shell.succeed("site recover 7 --dir .");
    cluster.save("r1", &add("before"));
    cluster.stop(7);

    let ((new, address), approve) = (propose(&shell, 7, &ports), step(RUNBOOK, "operator approve"));
    new.approve(&approve, "o1");
    new.approve(&approve, "o1");
    new.fail(&submit(), "2 different operators");
    new.approve(&approve, "o3");
    new.approve_for_sites(&approve, &[6, 7, 7]);
    new.fail(&submit(), "administrators of 3 different sites");
    let ds = "cluster-file --genesis genesis.json --out early.json --ds replace-7.json";
    new.fail(ds, "administrators of 3 different sites");
    new.approve_for_sites(&approve, &[2]);
    assert!(new.succeed(ds).contains(" IN DS "));
    new.fail(&step(RUNBOOK, "site replace"), "does not have this machine's card");
    new.succeed(&submit());

    let warden = move_in(&new, 7);
    let has_noted = |site| cluster.site_dir(site).join("roster.sealed").exists();
    wait_until("the other sites have noted the move", || (1..=6).all(has_noted));
    shell.at(1).succeed(&nth_step(RUNBOOK, "site replace", 1));
    shell.succeed(&(step(RUNBOOK, "cluster-file") + " --out clients.json"));
    drop(warden);
    let _warden = new.spawn(&(step(RUNBOOK, "site run") + " --refresh off"));
    let sites = shell.wait_until_all_serve("clients.json");
    assert_eq!(sites.replicas[6].dns_address(), address);

    // With two others down, neither a recovery nor an update gets through without it.
    cluster.stop(1);
    cluster.stop(2);
    shell.succeed("site recover 3 --dir . --cold");
    let (code, printed) = shell.update("clients.json", &cluster.key_file("r1"), &add("after"));
    assert_eq!(code, Some(0), "{printed}");
    assert_validates(&Unbound::start(anchor, &[address], ""), &["before", "after"]);
}

#[test]
fn a_machine_that_was_replaced_is_no_survivor() {
    let mut cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    let new = approved(&shell, 1, &ports);
    new.succeed(&submit());
    let _warden = move_in(&new, 1);
    wait_until("the old machine knows", || cluster.log(1).contains("another machine has taken"));
    cluster.terminate();
    let withdraw = "rescue withdraw --dir site-1 --out testimony --for-good --lost 3,4";
    shell.fail(withdraw, "another machine has this site's place");
}

#[test]
fn a_machine_that_has_missed_its_replacement_answers_nothing_once_withdrawn() {
    let mut cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    let new = approved(&shell, 1, &ports);
    cluster.wait_until_witnesses_vouch([1, 2]);
    cluster.stop(1);
    new.succeed(&submit());
    let warden = move_in(&new, 1);
    wait_until("site 2 has noted the move", || cluster.site_dir(2).join("roster.sealed").exists());
    cluster.terminate();
    drop(warden);
    let _servers = [1, 2].map(|site| {
        shell.at(site).succeed("rescue withdraw --dir $DIR --out t$N --for-good --lost 3,4");
        shell.at(site).spawn("site run --dir $DIR")
    });
    assert!(!second_founding::denies(&cluster, 1, "any"), "a replaced machine answers");
}

#[test]
fn a_machine_that_has_not_taken_over_is_no_survivor() {
    let mut cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    let new = approved(&shell, 1, &ports);
    let warden = start_behind_a_firewall(&new);
    wait_until("it has caught up", || log_of_new(&new, 1).contains("too few sites reach"));
    cluster.terminate();
    drop(warden);
    let withdraw = "rescue withdraw --dir new-1 --out testimony --for-good --lost 3,4 --old-disk";
    assert!(shell.succeed(withdraw).contains("no seal shows that this machine has taken over"));
    shell.succeed("rescue withdraw --dir site-2 --out second --for-good --lost 3,4");
    let _servers = ["new-1", "site-2"].map(|dir| shell.spawn(&format!("site run --dir {dir}")));
    for (site, dir) in [(1, "new-1"), (2, "site-2")] {
        let confirm = format!("site confirm-disk {site} --dir {dir}");
        wait_until("it runs", || shell.folder.join(dir).join("rescue/superseded").exists());
        shell.succeed(&confirm);
    }
    assert!(!second_founding::denies(&cluster, 2, "any"), "it backs another site");
    shell.fail("rescue settle --dir site-2 --accept-loss testimony second", "not by its site's");
}

/// Bug 1218. Its store is as if the handover had never been sealed.
#[test]
fn a_new_machine_takes_part_in_a_rescue_before_it_has_a_seal_of_its_handover() {
    let mut cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    let new = approved(&shell, 1, &ports);
    let warden = start_behind_a_firewall(&new);
    wait_until("it has caught up", || log_of_new(&new, 1).contains("too few sites reach"));
    drop(warden);
    estates::run_script(&shell, "cp -a new-1/data early");
    move_peer_ports(&new, UNREACHED, REACHED);
    let warden = new.spawn(&(step(RUNBOOK, "site run") + " --refresh off"));
    wait_until("it is in force", || log_of_new(&new, 1).contains("recovery: done"));
    wait_until("site 2 has noted the move", || cluster.site_dir(2).join("roster.sealed").exists());
    cluster.terminate();
    drop(warden);
    estates::run_script(&shell, "rm -r site-1 new-1/data; mv early new-1/data; mv new-1 site-1");
    let at_both = |command| [1, 2].map(|site| shell.at(site).succeed(command));
    at_both("rescue withdraw --dir $DIR --out testimony-$N --for-good --lost 3,4");
    at_both("rescue settle --dir $DIR --accept-loss testimony-*");
    estates::renew(&shell, [1, 2], "renewal.json");
}

#[test]
fn a_new_machine_that_restarts_while_f_sites_are_down_holds_up_no_update() {
    let cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    let new = approved(&shell, 1, &ports);
    new.succeed(&submit());
    let warden = move_in(&new, 1);
    cluster.stop(1);
    cluster.stop(4);
    drop(warden);
    let _warden = new.spawn(&(step(RUNBOOK, "site run") + " --refresh off"));
    cluster.save("r1", &add("after"));
}

#[test]
fn a_new_machine_that_crashes_before_its_handover_holds_up_no_update_when_it_returns() {
    let cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    let new = approved(&shell, 1, &ports);
    new.succeed(&submit());
    new.succeed(&step(RUNBOOK, "site replace"));
    let run = || new.spawn(&(step(RUNBOOK, "site run") + " --refresh off"));
    let (warden, seen) = (run(), || cluster.status().swap_remove(1));
    let has_moved = || seen().is_some_and(|it| it.replacing.is_none() && it.key_period > 1);
    let has_ticket = || seen().is_some_and(|it| it.waiting == [1]);
    wait_until("its ticket is on the log", || has_ticket() || has_moved());
    drop(warden);
    wait_until("the others have completed the move", has_moved);
    cluster.stop(1);
    cluster.stop(4);
    let _warden = run();
    cluster.save("r1", &add("after"));
}

#[test]
fn orders_for_all_sites_at_once_or_for_the_wrong_one_stop_nothing() {
    let cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    // From here on the cluster needs every other site.
    cluster.stop(4);
    let new = [1, 2, 3, 4].map(|site| approved(&shell, site, &ports));
    new[0].succeed(&submit());
    new[2..].iter().for_each(|new| new.fail(&submit(), "a replacement is pending"));
    shell.succeed("site recover 1 --dir .");
    cluster.save("r1", &add("while-pending"));
    assert!(shell.run("status --cluster cluster.json").1.contains("Site 1 is being replaced"));

    new[0].succeed(&nth_step(RUNBOOK, "operator propose", 1));
    for operator in ["o2", "o3"] {
        shell.approve("operator approve cancel-1.json --key $KEY", operator);
    }
    shell.succeed("operator submit cancel-1.json");
    new[0].fail(&step(RUNBOOK, "site replace"), "does not have this machine's card");

    // The machine that was meant for site 4 was given the number of a sound site.
    new[1].succeed(&submit());
    let _warden = move_in(&new[1], 2);
    wait_until("the old machine knows that it has been replaced", || {
        let problems = cluster.status().swap_remove(1).map(|status| status.problems);
        problems.iter().flatten().any(|problem| problem.kind == ProblemKind::Replaced)
    });
    shell.at(2).fail(&nth_step(RUNBOOK, "site replace", 1), "given to another machine");
    cluster.stop(2);
    cluster.save("r1", &add("after"));
}

#[test]
fn a_machine_takes_over_only_once_its_peers_reach_it_and_status_then_follows_it() {
    let cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    let new = approved(&shell, 1, &ports);
    let warden = start_behind_a_firewall(&new);
    let log = || log_of_new(&new, 1);
    wait_until("it has decided", || {
        log().contains("too few sites reach") || log().contains("ticket signed")
    });
    assert!(!log().contains("ticket signed"), "{}", log());

    drop(warden);
    move_peer_ports(&new, UNREACHED, REACHED);
    let _warden = move_in(&new, 1);
    let follows = || {
        let screen = shell.run("status --cluster cluster.json").1;
        screen.contains("4 of 4 sites serving") && screen.contains("sites 1 have moved")
    };
    wait_until("status follows the old machine's word", follows);
    cluster.stop(1);
    wait_until("status follows without the old machine", follows);
}

/// No successor would ever erase them, and they open whatever was dealt to the machine.
#[test]
fn a_running_machine_erases_its_period_keys_when_its_order_is_cancelled() {
    let cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    let new = approved(&shell, 1, &ports);
    let _warden = start_behind_a_firewall(&new);
    let log = || log_of_new(&new, 1);
    wait_until("it follows the log", || log().contains("too few sites reach"));
    let list = |folder| fs::read_dir(folder).into_iter().flatten().flatten();
    let has_keys = || {
        let mut files = list(new.folder.join("new-1/secrets")).flat_map(|it| list(it.path()));
        files.any(|file| file.file_name().to_string_lossy().starts_with("one-time-key"))
    };
    assert!(has_keys());

    new.succeed(&nth_step(RUNBOOK, "operator propose", 1));
    for operator in ["o2", "o3"] {
        shell.approve("operator approve cancel-1.json --key $KEY", operator);
    }
    shell.succeed("operator submit cancel-1.json");
    wait_until("it has erased its one-time keys", || !has_keys());
}

/// Site 1 is down while site 2 moves and `first.quill.` is saved. Then sites 3 and 4 are lost.
fn after_a_missed_move() -> (Cluster, Shell, Running, Ports) {
    let cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let ports = Ports::reserve().unwrap();
    let new = approved(&Shell::of(&cluster), 2, &ports);
    cluster.stop(1);
    new.succeed(&submit());
    let warden = move_in(&new, 2);
    cluster.stop(2);
    new.succeed(&(step(RUNBOOK, "cluster-file") + " --out clients.json"));
    let (code, printed) = new.update("clients.json", &cluster.key_file("r1"), &add("first"));
    assert_eq!(code, Some(0), "{printed}");
    let sites = septet_client::Cluster::load(cluster.dir().join("clients.json")).unwrap();
    wait_until("it is sealed", || rescue::standing(sites.replicas[1].dns_address()).is_some());
    [3, 4].into_iter().for_each(|site| cluster.stop(site));
    (cluster, new, warden, ports)
}

#[test]
fn a_site_finds_a_peer_that_moved_while_it_was_down_once_it_is_told() {
    let (cluster, new, _warden, _ports) = after_a_missed_move();
    new.succeed("site replace --dir site-1 --cluster clients.json");
    cluster.start(1);
    wait_until("it has the saved name", || {
        cluster.ask(1, "first.quill.", Rtype::DS).is_ok_and(|it| !it.answer.is_empty())
    });
}

#[test]
fn a_survivor_that_missed_a_move_denies_no_saved_name() {
    let (mut cluster, new, warden, _ports) = after_a_missed_move();
    let withdraw = "rescue withdraw --dir $DIR --out testimony-$N --for-good --lost 3,4";
    new.succeed(withdraw);
    drop(warden);
    cluster.kill_all();
    new.at(1).succeed(withdraw);
    let _servers = [new.at(1), new].map(|it| it.spawn("site run --dir $DIR"));
    assert!(!second_founding::denies(&cluster, 1, "first"), "it denies a saved name");
}

/// Bug H47. The old machine's silent DNS port keeps the first round of questions open for 3 s.
#[test]
fn a_status_with_the_old_cluster_file_shows_no_skew() {
    let cluster = Cluster::builder().sites(4).no_restart().args(["--refresh", "off"]).start();
    let (shell, ports) = (Shell::of(&cluster), Ports::reserve().unwrap());
    let new = approved(&shell, 1, &ports);
    new.succeed(&submit());
    cluster.pause(1);
    let _warden = move_in(&new, 1);
    wait_until("a site's date is that of this machine", || {
        let printed = shell.run("status --cluster cluster.json").1;
        printed.contains("have moved") && [" +0s", " +1s"].iter().any(|it| printed.contains(it))
    });
}
