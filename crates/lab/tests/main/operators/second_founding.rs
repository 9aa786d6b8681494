//! The last section of docs/runbooks/refound.md. Four sites, so two can deal.

use super::*;
use septet_lab::{
    cluster::{PATIENCE, poll},
    zone::Zone,
};

const REFOUND: &str = include_str!("../../../../../docs/runbooks/refound.md");
/// Step 2, with nothing said of an earlier founding.
const PROPOSE: &str = "rescue propose-founding --dir $DIR --out founding.json --cards card-*.json";

/// A re-founded cluster, whose folders are `{name}-1` to `{name}-4`.
pub(super) struct Founding {
    name: &'static str,
    shell: Shell,
    _ports: Ports,
}

impl Founding {
    /// Step 1.
    pub(super) fn new(shell: &Shell, name: &'static str) -> Self {
        let ports = Ports::reserve().unwrap();
        for site in 1..=4 {
            let new = shell.at(site).with("NEW", format!("{name}-{site}"));
            let administrator = format!("administrators/site-{site}.administrator");
            new.with("ADMINISTRATOR", administrator).init(
                &step(REFOUND, "site init"),
                site,
                &ports,
            );
            shell.copy(&format!("{name}-{site}/card.json"), &format!("card-{site}.json"));
            let _absent = fs::remove_file(shell.folder.join(format!("dealing-{site}.json")));
        }
        Self { name, shell: shell.clone(), _ports: ports }
    }

    /// Step 2.
    pub(super) fn approve(&self, proposer: &Shell, propose: &str) {
        let _absent = fs::remove_file(self.shell.folder.join("founding.json"));
        proposer.succeed(propose);
        let approve = step(REFOUND, "operator approve");
        ["o1", "o2"].iter().for_each(|operator| self.shell.approve(&approve, operator));
        self.shell.approve_for_sites(&approve, &[1, 2]);
        self.shell.age("founding.json");
    }

    /// Steps 4 to 6, and one update, which delegates its name. Gives its wardens, and then its serial.
    pub(super) fn serve(&self, dealer: Site, key: &Path) -> (Vec<Running>, u32) {
        let Self { name, shell, .. } = self;
        let own = |start| step(REFOUND, start).replace("new-", &format!("{name}-"));
        shell.succeed(&own("rescue found"));
        shell.copy(&format!("site-{dealer}/rescue/estate"), "estate");
        let start = |site| {
            let new = shell.with("NEW", format!("{name}-{site}"));
            new.succeed(&own("rescue join"));
            new.spawn(&(own("site run") + " --refresh off"))
        };
        let wardens = (1..=4).map(start).collect();
        shell.succeed(&own("cluster-file"));
        let file = format!("{name}-cluster.json");
        let sites = shell.wait_until_all_serve(&file);
        let (code, printed) = shell.update(&file, key, &add(name));
        assert_eq!(code, Some(0), "{printed}");
        let shown = poll(PATIENCE, || rescue::standing(sites.replicas[1].dns_address()));
        let (height, serial) = shown.unwrap();
        wait_until("all have stored it", || {
            let reports = septet_client::status(&sites);
            reports.iter().all(|it| it.as_ref().is_some_and(|it| it.height >= height))
        });
        (wardens, serial)
    }

    /// Ends all but the first `left` of its sites.
    fn lose(&self, wardens: &mut Vec<Running>, left: usize) {
        wardens.truncate(left);
        let file = self.shell.folder.join(format!("{}-cluster.json", self.name));
        let sites = septet_client::Cluster::load(file).unwrap();
        wait_until("they have ended", || {
            septet_client::status(&sites).iter().flatten().count() == left
        });
    }

    #[track_caller]
    fn assert_has(&self, labels: &[&str]) {
        let zone = self.shell.succeed(&format!("export --cluster {}-cluster.json", self.name));
        for label in labels {
            assert!(zone.contains(&format!("\n{label}.quill.")), "the saved name {label} is lost");
        }
    }
}

/// Each half of the sites takes the other for lost.
fn withdraw_all(cluster: &mut Cluster) {
    let shell = Shell::of(cluster);
    cluster.wait_until_witnesses_vouch(cluster.sites());
    cluster.kill_all();
    for (site, lost) in [(1, "3,4"), (2, "3,4"), (3, "1,2"), (4, "1,2")] {
        let withdraw = "rescue withdraw --dir $DIR --out testimony-$N --for-good --lost";
        shell.at(site).succeed(&format!("{withdraw} {lost}"));
    }
    (1..=4).for_each(|site| drop(shell.at(site).succeed("rescue settle --dir $DIR testimony-*")));
}

#[test]
fn a_later_founding_keeps_what_one_site_or_one_folder_of_a_lost_one_has() {
    let mut cluster = Cluster::builder().zone(&Zone::new(20)).sites(4).no_restart().start();
    let (shell, key) = (Shell::of(&cluster), cluster.key_file("r1"));
    actions::order(&shell, "set-records kept.quill. NS ns.example.");
    actions::order(&shell, "set-records kept.quill. NS");
    withdraw_all(&mut cluster);
    let [propose, deal] = ["rescue propose-founding", "rescue deal"].map(|it| step(REFOUND, it));
    let deal_at = |sites: [Site; 2], deal: &str| sites.map(|site| shell.at(site).succeed(deal));

    let first = Founding::new(&shell, "first");
    first.approve(&shell.at(1), &propose);
    deal_at([1, 2], &deal);
    let (mut wardens, first_serial) = first.serve(1, &key);

    // One site is in reach. A survivor that missed the founding overlooks it, and a dealer does not.
    first.lose(&mut wardens, 1);
    let (second, abandon) = (Founding::new(&shell, "second"), deal + " --abandon");
    second.approve(&shell.at(3), &propose);
    let (code, refusal) = shell.at(2).run(&abandon);
    second.approve(&shell.at(1), &format!("{PROPOSE} --above-serial 1"));
    deal_at([1, 2], &abandon);
    first.lose(&mut wardens, 0);
    let (mut wardens, second_serial) = second.serve(2, &key);
    second.assert_has(&["first", "second"]);
    assert!(second_serial > first_serial);
    assert!(code == Some(1) && refusal.contains("other remains of an earlier"), "{refusal}");
    let erase = "rescue erase --for-good --dir";
    shell.fail(&format!("{erase} second-1 --genesis first-genesis.json"), "this one's estate");
    shell.succeed(&format!("{erase} first-1 --genesis second-genesis.json"));

    // Only folders are left, and these dealers have missed both foundings.
    second.lose(&mut wardens, 0);
    let (third, named) = (Founding::new(&shell, "third"), second_serial + 500_000_000);
    let proposer = shell.at(3).with("LEFT", "second-4").with("SERIAL", named);
    let propose = nth_step(REFOUND, "rescue propose-founding", 1);
    proposer.fail(&format!("{propose} --from site-1"), "not of a successor");
    third.approve(&proposer, &format!("{propose} --from first-2"));
    shell.at(4).fail(&abandon, "give it the proposer's rescue/salvage");
    shell.copy("site-3/rescue/salvage", "salvage");
    let unstated = nth_step(REFOUND, "rescue deal", 1).replace("--abandon", "");
    shell.at(4).fail(&unstated, "nothing shows that this one has all its saved updates");
    deal_at([3, 4], &nth_step(REFOUND, "rescue deal", 1));
    let (_wardens, third_serial) = third.serve(4, &key);
    third.assert_has(&["first", "second", "third"]);
    assert!(third_serial > named);
    let read = |file: &str| std::fs::read_to_string(shell.folder.join(file)).unwrap();
    let called = read("third-1/predecessors.json");
    for earlier in ["site-2", "first-2", "second-2"] {
        let card: serde_json::Value =
            serde_json::from_str(&read(&format!("{earlier}/card.json"))).unwrap();
        assert!(called.contains(card["site_key"].as_str().unwrap()), "nobody calls {earlier}");
    }
    let (_, printed) = shell.update("third-cluster.json", &key, &add("kept"));
    assert!(printed.contains("the registry's own"), "{printed}");
}

/// Sites 1 and 2 found a cluster, which saves an update and is lost. Sites 3 and 4 know nothing of it.
fn missed_founding() -> Cluster {
    let mut cluster = Cluster::builder().zone(&Zone::new(20)).sites(4).no_restart().start();
    withdraw_all(&mut cluster);
    let first = Founding::new(&Shell::of(&cluster), "first");
    first.approve(&first.shell.at(1), &step(REFOUND, "rescue propose-founding"));
    (1..=2).for_each(|site| drop(first.shell.at(site).succeed(&step(REFOUND, "rescue deal"))));
    let (mut wardens, _) = first.serve(1, &cluster.key_file("r1"));
    first.lose(&mut wardens, 0);
    cluster
}

/// Bug 366.
#[test]
fn survivors_that_have_missed_a_founding_propose_no_second_in_silence() {
    let cluster = missed_founding();
    let second = Founding::new(&Shell::of(&cluster), "second");
    fs::remove_file(second.shell.folder.join("founding.json")).unwrap();
    second.shell.at(3).fail(PROPOSE, "other survivors may have founded");
    second.shell.at(3).fail(&format!("{PROPOSE} --first --from first-1"), "--above-serial");
}

/// Bug 1316.
#[test]
fn a_founding_of_which_nothing_is_found_is_given_up_only_on_a_statement() {
    let cluster = missed_founding();
    let second = Founding::new(&Shell::of(&cluster), "second");
    for proposer in [1, 3].map(|site| second.shell.at(site)) {
        fs::remove_file(proposer.folder.join("founding.json")).unwrap();
        proposer
            .fail(&format!("{PROPOSE} --above-serial 1"), "all that it has saved would be lost");
        proposer.succeed(&format!("{PROPOSE} --above-serial 1 --nothing-left"));
    }
}

#[test]
#[should_panic(expected = "the saved name first is lost")]
fn known_bug_366_a_founding_that_is_wrongly_called_the_first_keeps_the_earlier_ones_updates() {
    let cluster = missed_founding();
    let second = Founding::new(&Shell::of(&cluster), "second");
    second.approve(&second.shell.at(3), &step(REFOUND, "rescue propose-founding"));
    (3..=4).for_each(|site| drop(second.shell.at(site).succeed(&step(REFOUND, "rescue deal"))));
    let _wardens = second.serve(3, &cluster.key_file("r1"));
    second.assert_has(&["second", "first"]);
}

/// Returns when the withdrawn `site` has stored one that supersedes it, or should long have.
pub(super) fn give_time_to_store_a_seal(cluster: &Cluster, site: Site) {
    let file = cluster.site_dir(site).join("rescue/superseded");
    poll(PATIENCE, || fs::read(&file).ok().filter(|it| it.iter().any(|byte| *byte != 0)));
}

/// Bug 1070.
#[test]
fn restarted_survivors_still_know_of_a_founding_that_they_have_seen() {
    let cluster = missed_founding();
    let shell = Shell::of(&cluster);
    let run = |dir: &str| shell.spawn(&format!("site run --dir {dir} --refresh off"));
    let running = ["site-3", "site-4", "first-1"].map(run);
    give_time_to_store_a_seal(&cluster, 3);
    wait_until("it refuses", || !rescue::serves(cluster.dns_address(3)));
    drop(running);
    let _running = ["site-3", "site-4"].map(run);
    assert!(!denies(&cluster, 3, "first"), "it denies a saved name");
    fs::remove_file(shell.folder.join("founding.json")).unwrap();
    shell.at(3).fail(&format!("{PROPOSE} --first"), "an earlier founding has served");
}

/// Bug 366. The last site's store is as if it had been too slow for `last.quill.`.
#[test]
fn a_later_founding_keeps_the_updates_that_a_running_site_has_not_sealed() {
    let (cluster, first, mut wardens) = founded_again();
    let (shell, key) = (first.shell.at(1), cluster.key_file("r1"));
    let run = |site| shell.spawn(&format!("site run --dir first-{site} --refresh off"));
    first.lose(&mut wardens, 0);
    estates::run_script(&shell, "cp -a first-1 old");
    wardens.extend((1..=4).map(run));
    let sites = shell.wait_until_all_serve("first-cluster.json");
    // So site 1 votes for the block.
    first.lose(&mut wardens, 3);
    assert_eq!(shell.update("first-cluster.json", &key, &add("last")).0, Some(0));
    first.lose(&mut wardens, 0);
    let script =
        "rm -r first-1/data/1/steps; cp -a old/data/1/steps old/data/1/seal-* first-1/data/1
        cp -a old/secrets/1/mark first-1/secrets/1";
    estates::run_script(&shell, script);

    let second = Founding::new(&first.shell, "second");
    let propose = format!("{PROPOSE} --above-serial 1");
    wardens.push(run(1));
    wait_until("it has loaded its zone", || {
        septet_client::status_of(&sites.replicas[0]).is_some_and(|it| it.height > 0)
    });
    second.approve(&shell, &propose);
    for site in [1, 2] {
        first.shell.at(site).succeed(&(step(REFOUND, "rescue deal") + " --abandon"));
    }
    first.lose(&mut wardens, 0);
    let _wardens = second.serve(2, &key);
    second.assert_has(&["first", "second", "last"]);
}

/// Sites 3 and 4 are lost, and sites 1 and 2 found a cluster that saves `first.quill.`. No old site runs.
fn founded_again() -> (Cluster, Founding, Vec<Running>) {
    founded_again_after(|_| {})
}

fn founded_again_after(before_dealing: fn(&Shell)) -> (Cluster, Founding, Vec<Running>) {
    let mut cluster = Cluster::builder().zone(&Zone::new(20)).sites(4).no_restart().start();
    let shell = Shell::of(&cluster);
    cluster.wait_until_witnesses_vouch(cluster.sites());
    cluster.kill_all();
    let at_both = |command: &str| [1, 2].map(|site| shell.at(site).succeed(command));
    at_both("rescue withdraw --dir $DIR --out testimony-$N --for-good --lost 3,4");
    at_both("rescue settle --dir $DIR --honest 1,2 testimony-*");
    let first = Founding::new(&shell, "first");
    first.approve(&shell.at(1), &step(REFOUND, "rescue propose-founding"));
    before_dealing(&shell);
    at_both(&step(REFOUND, "rescue deal"));
    let (wardens, _) = first.serve(1, &cluster.key_file("r1"));
    (cluster, first, wardens)
}

/// The first new site's DNS port is taken, as by a survivor on its machine.
#[test]
fn a_new_site_signs_the_zone_on_a_spare_port_and_then_takes_its_own() {
    let use_spare_port = |shell: &Shell| {
        let script = r#"cp first-1/site.toml own.toml
            sed -i '/^dns_listen/s/127.0.9.1:/127.0.9.101:/; /^dns_redirected/s/false/true/' first-1/site.toml"#;
        estates::run_script(shell, script);
    };
    let (_cluster, first, mut wardens) = founded_again_after(use_spare_port);
    let address = first.shell.wait_until_all_serve("first-cluster.json").replicas[0].dns_address();
    assert!(std::net::TcpStream::connect(address).is_err(), "it has taken the survivor's port");
    wardens.remove(0);
    first.shell.copy("own.toml", "first-1/site.toml");
    let _warden = first.shell.spawn("site run --dir first-1 --refresh off");
    wait_until("it answers at its card's address", || rescue::standing(address).is_some());
}

/// Has survivor 1 look for the new sites' `ports` where nothing listens, as if a firewall closed them.
fn close_ports(shell: &Shell, ports: &[&str]) {
    let path = shell.folder.join("site-1/rescue/used.json");
    let mut used: serde_json::Value = septet_warden::files::read_json(&path).unwrap();
    for (card, closed) in used["dealt_to"].as_array_mut().unwrap().iter_mut().zip(1..) {
        ports.iter().for_each(|port| *card.get_mut(port).unwrap() = closed.into());
    }
    septet_warden::files::write_json(&path, &used).unwrap();
}

#[test]
fn closed_ports_do_not_show_that_an_earlier_founding_is_lost() {
    let (_cluster, Founding { shell, _ports, .. }, _wardens) = founded_again();
    let propose = step(REFOUND, "rescue propose-founding").replace("founding.json", "second.json");
    close_ports(&shell, &["peer_port", "http_port"]);
    shell.at(1).fail(&format!("{propose} --above-serial 99"), "dealt to before is running");
    close_ports(&shell, &["dns_port"]);
    shell.at(1).fail(&propose, "may be running out of its reach");
}

#[test]
fn a_later_founding_waits_out_the_lost_one_and_takes_no_earlier_remains_for_its() {
    let (_cluster, first, mut wardens) = founded_again();
    first.lose(&mut wardens, 0);
    let (shell, second) = (first.shell.at(1), Founding::new(&first.shell, "second"));
    let propose = step(REFOUND, "rescue propose-founding");
    second.approve(&shell, &format!("{PROPOSE} --from first-1 --above-serial 1"));
    let began = std::time::Instant::now();
    estates::run_script(&shell, "touch -d '54 seconds ago' founding.json");
    shell.succeed(&(step(REFOUND, "rescue deal") + " --abandon"));
    let has_waited = began.elapsed().as_secs() >= 5;
    let (_, printed) = shell.run(&propose.replace("founding.json", "third.json"));
    assert_eq!([has_waited, printed.contains("--above-serial")], [true; 2], "{printed}");
}

#[test]
fn a_survivor_that_has_erased_its_share_stops_lost_sites_with_the_new_cluster_out_of_reach() {
    let (cluster, first, mut wardens) = founded_again();
    first.shell.at(1).succeed("rescue erase --for-good --dir $DIR --genesis first-genesis.json");
    first.lose(&mut wardens, 0);
    let _old =
        [1, 3, 4].map(|site| first.shell.at(site).spawn("site run --dir $DIR --refresh off"));
    assert!(!denies(&cluster, 3, "first"), "a lost site denies a saved name");
}

/// The operators lose no time, and no word of the new cluster reaches any old site.
#[test]
fn no_old_site_that_starts_after_a_founding_answers_without_its_administrators_word() {
    let in_haste = |shell: &Shell| estates::run_script(shell, "touch site-*/rescue/testimony");
    let (cluster, first, mut wardens) = founded_again_after(in_haste);
    first.lose(&mut wardens, 0);
    let run = |site| first.shell.at(site).spawn("site run --dir $DIR --refresh off");
    for (sites, who) in [([3, 4], "a lost site"), ([1, 2], "a dealer")] {
        let _running = sites.map(run);
        assert!(!denies(&cluster, sites[0], "first"), "{who} denies a saved name");
        cluster.first_reply(sites[1], "quill.", Rtype::DNSKEY);
        for site in sites {
            first.shell.at(site).succeed("site confirm-disk $N --dir $DIR");
        }
        wait_until("they serve", || rescue::serves(cluster.dns_address(sites[0])));
    }
}

/// Bug 1442. Sites 3 and 4 withdraw too, and are down while the other two wait for a minute and deal.
#[test]
fn nor_does_a_survivor_that_has_not_dealt() {
    let withdraw_the_others = |shell: &Shell| {
        for site in [3, 4] {
            shell
                .at(site)
                .succeed("rescue withdraw --dir $DIR --out late-$N --for-good --lost 1,2");
        }
        estates::run_script(shell, "touch site-*/rescue/testimony");
    };
    let (cluster, first, mut wardens) = founded_again_after(withdraw_the_others);
    first.lose(&mut wardens, 0);
    let run = |site| first.shell.at(site).spawn("site run --dir $DIR --refresh off");
    let running = [3, 4].map(run);
    cluster.first_reply(4, "quill.", Rtype::DNSKEY);
    assert!(!denies(&cluster, 3, "first"), "it denies a saved name");

    for site in [3, 4] {
        let noted = || fs::read(cluster.site_dir(site).join("rescue/present")).unwrap();
        let before = noted();
        first.shell.at(site).succeed("site confirm-disk $N --dir $DIR");
        wait_until("it notes that it runs", || noted() != before);
    }
    drop(running);
    let _restarted = [3, 4].map(run);
    wait_until("a restart needs no word", || rescue::serves(cluster.dns_address(3)));
}

/// Whether a new guard answers `within` that time, beside a survivor that has missed a key period and
/// what happens `meanwhile`.
fn does_a_new_guard_answer(meanwhile: fn(&Cluster), within: std::time::Duration) -> bool {
    let mut cluster =
        Cluster::builder().zone(&Zone::new(20)).sites(4).args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster);
    cluster.wait_until_witnesses_vouch(cluster.sites());
    wait_until("site 2 has logged its next keys", || {
        let roster = septet_client::operators::newest_roster(cluster.description());
        roster.is_some_and(|it| !it.key_queue(&it.card(2).unwrap().member).unused.is_empty())
    });
    cluster.stop(2);
    meanwhile(&cluster);
    shell.succeed("site recover 1 --dir .");
    cluster.kill_all();
    let at_both = |command: &str| [1, 2].map(|site| shell.at(site).succeed(command));
    at_both("rescue withdraw --dir $DIR --out testimony-$N --for-good --lost 3,4");
    at_both("rescue settle --dir $DIR --honest 1,2 --not-restored 1,2 testimony-*");
    let _survivors = [1, 2].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    wait_until("both serve", || [1, 2].iter().all(|it| rescue::serves(cluster.dns_address(*it))));
    let guard = septet_lab::cluster::Guard::start(&cluster, &["--workers", "1"]).unwrap();
    let answers = || guard.ask("quill.", Rtype::DNSKEY).is_ok_and(|it| it.rcode == Rcode::NOERROR);
    poll(within, || answers().then_some(())).is_some()
}

/// Bug 1443.
#[test]
fn guards_answer_beside_a_survivor_that_has_missed_a_key_period() {
    assert!(does_a_new_guard_answer(|_| {}, PATIENCE), "the guard refuses");
}

#[test]
#[should_panic(expected = "the guard refuses")]
fn known_bug_1443_so_they_do_if_it_has_missed_an_update_too() {
    let save = |cluster: &Cluster| cluster.save("r1", &add("missed"));
    assert!(does_a_new_guard_answer(save, std::time::Duration::from_secs(5)), "the guard refuses");
}

/// Bug 1533. Sites 3 and 4 have been down since before the other two waited for a minute and dealt.
#[test]
fn nor_does_one_that_withdraws_after_a_long_absence() {
    let wait_in_full = |shell: &Shell| {
        estates::run_script(shell, "touch site-*/rescue/testimony");
    };
    let (cluster, first, mut wardens) = founded_again_after(wait_in_full);
    first.lose(&mut wardens, 0);
    let withdraw = "rescue withdraw --dir $DIR --out late-$N --for-good --lost 1,2";
    let said = [3, 4].map(|site| first.shell.at(site).succeed(withdraw));
    let _late = [3, 4].map(|site| first.shell.at(site).spawn("site run --dir $DIR --refresh off"));
    cluster.first_reply(4, "quill.", Rtype::DNSKEY);
    assert!(!denies(&cluster, 3, "first"), "it denies a saved name");
    assert!(said[0].contains("confirm-disk"), "{said:?}");
}

/// Bug 1532.
#[test]
fn survivors_serve_after_a_withdrawal_that_had_to_be_repeated() {
    let mut cluster = Cluster::builder().zone(&Zone::new(20)).sites(4).no_restart().start();
    let shell = Shell::of(&cluster);
    cluster.wait_until_witnesses_vouch(cluster.sites());
    cluster.kill_all();
    let withdraw = "rescue withdraw --dir $DIR --for-good --lost 3,4 --out";
    assert_ne!(shell.at(1).run(&format!("{withdraw} /proc/testimony")).0, Some(0));
    assert!(cluster.site_dir(1).join("rescue/testimony").exists(), "it has failed too early");
    let _survivors = [1, 2].map(|site| {
        shell.at(site).succeed(&format!("{withdraw} testimony-$N"));
        shell.at(site).spawn("site run --dir $DIR --refresh off")
    });
    wait_until("they serve", || rescue::serves(cluster.dns_address(1)));
}

#[test]
#[should_panic(expected = "it takes itself for long absent")]
fn known_bug_1535_a_survivor_on_a_read_only_disk_is_present_after_a_quick_restart() {
    let mut cluster = Cluster::builder().zone(&Zone::new(20)).sites(4).no_restart().start();
    let shell = Shell::of(&cluster);
    cluster.wait_until_witnesses_vouch(cluster.sites());
    cluster.kill_all();
    shell.at(1).succeed("rescue withdraw --dir $DIR --out testimony --for-good --lost 3,4");
    let script = r#"mount --bind -o ro "$1/rescue" "$1/rescue" && exec "$0" site run --dir "$1""#;
    let (mut run, log) = (Command::new("unshare"), shell.folder.join("read-only.log"));
    run.args(["--map-root-user", "--mount", "sh", "-c", script]);
    run.arg(cluster.septet().get_program()).arg(cluster.site_dir(1));
    let _running = Running(run.stderr(fs::File::create(&log).unwrap()).spawn().unwrap());
    cluster.first_reply(1, "quill.", Rtype::DNSKEY);
    let said = fs::read_to_string(log).unwrap();
    assert!(!said.contains("and refuses all queries"), "it takes itself for long absent");
}

/// Bug 1440.
#[test]
fn a_survivor_that_turns_up_can_withdraw_beside_those_that_have() {
    let mut cluster = Cluster::builder().zone(&Zone::new(20)).sites(4).no_restart().start();
    let shell = Shell::of(&cluster);
    cluster.kill_all();
    let withdraw = "rescue withdraw --dir $DIR --out testimony-$N --for-good --lost";
    let _survivors = [1, 2].map(|site| {
        shell.at(site).succeed(&format!("{withdraw} 3,4"));
        let running = shell.at(site).spawn("site run --dir $DIR --refresh off");
        cluster.first_reply(site, "quill.", Rtype::DNSKEY);
        running
    });
    // On a busy machine a status can be too late.
    wait_until("it withdraws", || shell.at(3).run(&format!("{withdraw} 4")).0 == Some(0));
}

#[test]
fn a_share_is_erased_after_its_successor_has_been_rescued_too() {
    let (cluster, first, mut wardens) = founded_again();
    first.lose(&mut wardens, 0);
    let shell = &first.shell;
    let script = "rm testimony-*; cp first-genesis.json genesis.json
        for n in 1 2; do mv site-$n old-$n; mv first-$n site-$n; done";
    estates::run_script(shell, script);
    let at_both = |command: &str| [1, 2].map(|site| shell.at(site).succeed(command));
    for site in [1, 2] {
        let withdraw = "rescue withdraw --dir $DIR --out testimony-$N --for-good --lost 3,4";
        wait_until("all their ports are closed", || shell.at(site).run(withdraw).0 == Some(0));
    }
    at_both("rescue settle --dir $DIR testimony-* --honest 1,2 --not-restored 1,2");
    let second = Founding::new(shell, "second");
    second.approve(&shell.at(1), &step(REFOUND, "rescue propose-founding"));
    at_both(&step(REFOUND, "rescue deal"));
    let _wardens = second.serve(1, &cluster.key_file("r1"));
    shell.succeed("rescue erase --for-good --dir old-1 --genesis second-genesis.json");
}

/// Whether `site`, which has just been started, denies a name within five seconds of its first reply.
pub(super) fn denies(cluster: &Cluster, site: Site, label: &str) -> bool {
    let name = format!("{label}.quill.");
    cluster.first_reply(site, &name, Rtype::DS);
    let reply = || cluster.ask(site, &name, Rtype::DS).ok();
    let denial = || reply().filter(|it| it.rcode == Rcode::NXDOMAIN);
    poll(std::time::Duration::from_secs(5), denial).is_some()
}
