//! Rescues by survivors that have lost a part of their folders. Four sites, so two can sign.

use super::{
    estates::{renew, run_script, store_everywhere},
    *,
};
use septet_lab::zone::Zone;

const WITHDRAW: &str = "rescue withdraw --dir $DIR --out testimony-$N --for-good --lost 3,4";
const SETTLE: &str = "rescue settle --dir $DIR testimony-1 testimony-2 --honest 1,2";

fn cluster() -> (Cluster, Shell) {
    let builder = Cluster::builder().zone(&Zone::new(20)).sites(4);
    let cluster = builder.args(["--refresh", "off"]).start();
    store_everywhere(&cluster, "first");
    let shell = Shell::of(&cluster);
    (cluster, shell)
}

fn at_both(shell: &Shell, command: &str) -> [String; 2] {
    [1, 2].map(|site| shell.at(site).succeed(command))
}

#[track_caller]
fn assert_renewal_has(cluster: &Cluster, shell: &Shell, name: &str) {
    assert_renewal_has_after(cluster, shell, name, |_| {});
}

/// A site's record of its presence goes with its data, so it cannot tell that it has missed no founding.
#[track_caller]
fn assert_renewal_has_on_a_word(cluster: &Cluster, shell: &Shell, name: &str) {
    assert_renewal_has_after(cluster, shell, name, |site| {
        cluster.first_reply(site, "quill.", Rtype::DNSKEY);
        assert!(!rescue::serves(cluster.dns_address(site)), "it serves without a word");
        shell.at(site).succeed("site confirm-disk $N --dir $DIR");
    });
}

#[track_caller]
fn assert_renewal_has_after(cluster: &Cluster, shell: &Shell, name: &str, step: impl Fn(Site)) {
    renew(shell, [1, 2], "renewal.json");
    let _servers = [1, 2].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    [1, 2].into_iter().for_each(step);
    wait_until("it serves", || rescue::serves(cluster.dns_address(1)));
    assert_eq!(cluster.query(1, name, Rtype::DS).records(Rtype::DS).count(), 1, "{name} is lost");
}

/// Site 1 gets `parts` of its folder back as they were before `last.quill.` was saved.
fn restored(parts: &str) -> (Cluster, Shell) {
    let (mut cluster, shell) = cluster();
    cluster.kill_all();
    run_script(&shell, "cp -a site-1 old");
    cluster.up_again();
    store_everywhere(&cluster, "last");
    // The mark beside the secrets is written twice a second.
    let mark = || fs::read(cluster.site_dir(1).join("secrets/1/mark")).unwrap();
    for label in ["later", "latest"] {
        let before = mark();
        cluster.save("r1", &add(label));
        wait_until("it has noted its votes", || mark() != before);
    }
    cluster.kill_all();
    run_script(&shell, &format!("for it in {parts}; do rm -r site-1/$it; mv old/$it site-1; done"));
    (cluster, shell)
}

#[test]
fn sites_with_witnesses_are_rescued_after_all_data_folders_were_deleted() {
    let (mut cluster, shell) = cluster();
    cluster.save("r1", &add("last"));
    cluster.sites().for_each(|site| cluster.pause(site));
    run_script(&shell, "rm -r site-*/data/*");
    cluster.sites().for_each(|site| cluster.resume(site));
    for site in cluster.sites() {
        wait_until("a candidate has a ticket", || cluster.log(site).contains("ticket signed"));
    }
    cluster.kill_all();
    at_both(&shell, WITHDRAW);
    let printed = at_both(&shell, SETTLE);
    assert!(!printed[0].contains("may lack"), "{printed:?}");
    assert_renewal_has_on_a_word(&cluster, &shell, "last.quill.");
}

/// Bug 1206.
#[test]
fn a_second_deletion_after_a_restart_costs_a_rescue_nothing() {
    let (mut cluster, shell) = cluster();
    cluster.save("r1", &add("last"));
    let all_log = |cluster: &Cluster, text: &str| {
        wait_until(text, || cluster.sites().all(|site| cluster.log(site).contains(text)));
    };
    let delete = |cluster: &Cluster| {
        cluster.sites().for_each(|site| cluster.pause(site));
        run_script(&shell, "until rm -rf site-*/data/[12]; do :; done");
        cluster.sites().for_each(|site| cluster.resume(site));
    };
    delete(&cluster);
    all_log(&cluster, "ticket signed");
    cluster.kill_all();
    let wardens =
        Vec::from_iter(cluster.sites().map(|it| shell.at(it).spawn("site run --dir $DIR")));
    all_log(&cluster, "it waits to hear whether the others need its vote");
    // Its warden ends the candidate then, which would otherwise race with the deletion.
    for site in cluster.sites() {
        let starts = || cluster.log(site).matches("started incarnation=2").count();
        wait_until("the old replica has the sockets", || starts() >= 3);
    }
    delete(&cluster);
    for site in cluster.sites() {
        let is_new = |line: &str| line.contains("ticket signed") && !line.ends_with("=2");
        wait_until("another candidate has a ticket", || cluster.log(site).lines().any(is_new));
    }
    drop(wardens);
    at_both(&shell, WITHDRAW);
    // The witnesses found the disks old at the restart, and have vouched for none since.
    let printed = at_both(&shell, &format!("{SETTLE} --not-restored 1,2"));
    assert!(!printed[0].contains("may lack"), "{printed:?}");
    assert_renewal_has_on_a_word(&cluster, &shell, "last.quill.");
}

#[test]
fn a_survivor_that_has_lost_its_site_key_takes_part_in_a_rescue() {
    let (mut cluster, shell) = cluster();
    cluster.recover(1);
    store_everywhere(&cluster, "last");
    cluster.kill_all();
    fs::remove_file(cluster.site_dir(1).join("warden/site.key")).unwrap();
    at_both(&shell, WITHDRAW);
    let mut changed = fs::read(shell.folder.join("testimony-1")).unwrap();
    let caveats = changed.windows(7).rposition(|it| it == b"caveats").unwrap();
    changed[caveats] ^= 1;
    fs::write(shell.folder.join("changed"), changed).unwrap();
    shell.at(2).fail("rescue settle --dir $DIR changed testimony-2", "not by its site's warden");
    at_both(&shell, SETTLE);
    assert_renewal_has(&cluster, &shell, "last.quill.");
}

#[test]
fn a_restored_site_adds_its_share_to_the_data_of_a_sound_one() {
    let (cluster, shell) = restored("data secrets warden");
    shell.at(1).fail(WITHDRAW, "is an old copy");
    at_both(&shell, &format!("{WITHDRAW} --old-disk"));
    shell.at(2).fail(&format!("{SETTLE} --not-restored 1"), "old or damaged disks: 1.");
    at_both(&shell, &format!("{SETTLE} --accept-loss"));
    assert_renewal_has(&cluster, &shell, "last.quill.");
}

/// Site 2 is sound, and was down when `last.quill.` was saved.
#[test]
fn a_restored_site_neither_answers_nor_backs_another_until_it_has_settled() {
    let (mut cluster, shell) = cluster();
    cluster.kill_all();
    run_script(&shell, "cp -a site-1 old");
    cluster.up_again();
    cluster.stop(2);
    cluster.save("r1", &add("last"));
    cluster.kill_all();
    run_script(&shell, "rm -r site-1; mv old site-1");
    run_script(&shell, "sed -i 's/^#*serve_stale = .*/serve_stale = true/' site-1/site.toml");
    at_both(&shell, &format!("{WITHDRAW} --old-disk"));
    let _servers = [1, 2].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    for site in [1, 2] {
        assert!(
            !second_founding::denies(&cluster, site, "last"),
            "site {site} denies a saved name"
        );
    }
    at_both(&shell, &format!("{SETTLE} --accept-loss"));
    wait_until("it serves", || rescue::serves(cluster.dns_address(1)));
}

#[test]
fn no_estate_is_settled_in_silence_with_a_survivor_that_has_lost_votes() {
    let (_cluster, shell) = restored("data");
    run_script(&shell, "rm witnesses/site-1-*");
    at_both(&shell, WITHDRAW);
    shell.at(2).fail(SETTLE, "old or damaged disks: 1.");
    assert!(!shell.folder.join("site-2/rescue/estate").exists());
}

#[test]
fn no_estate_is_settled_in_silence_with_a_survivor_whose_blocks_are_damaged() {
    let (mut cluster, shell) = cluster();
    cluster.kill_all();
    let mut files = fs::read_dir(cluster.site_dir(1).join("data/1/blocks")).unwrap();
    let file = files.next().unwrap().unwrap().path();
    let mut bytes = fs::read(&file).unwrap();
    let middle = bytes.iter().rposition(|byte| *byte != 0).unwrap() * 3 / 4;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
    at_both(&shell, WITHDRAW);
    shell.at(2).fail(SETTLE, "old or damaged disks: 1.");
}

#[test]
fn a_survivor_without_a_witness_counts_only_on_its_administrators_word() {
    let (mut cluster, shell) = cluster();
    cluster.kill_all();
    run_script(&shell, "rm witnesses/site-1-*");
    at_both(&shell, WITHDRAW);
    let _servers = [1, 2].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    assert!(!second_founding::denies(&cluster, 1, "any"), "a disk that may be old answers");
    shell.at(1).succeed("site confirm-disk $N --dir $DIR");
    wait_until("it serves", || rescue::serves(cluster.dns_address(1)));
    shell.at(2).fail(SETTLE, "--not-restored: 1.");
    assert!(!shell.at(2).succeed(&format!("{SETTLE} --not-restored 1")).contains("may lack"));
}

/// Bug 1219.
#[test]
fn a_survivor_that_is_only_told_to_serve_backs_no_other() {
    let (mut cluster, shell) = cluster();
    cluster.kill_all();
    run_script(&shell, "rm witnesses/site-1-*");
    run_script(&shell, "sed -i 's/^#*serve_stale = .*/serve_stale = true/' site-1/site.toml");
    at_both(&shell, WITHDRAW);
    let _servers = [1, 2].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    wait_until("it serves", || rescue::serves(cluster.dns_address(1)));
    assert!(!second_founding::denies(&cluster, 2, "any"), "a disk that may be old backs another");
    shell.at(1).succeed("site confirm-disk $N --dir $DIR");
    wait_until("the other serves", || rescue::serves(cluster.dns_address(2)));
}

/// Site 2 is honest, and was down. Site 1 testifies from a copy of its folder and its witness.
fn with_a_liar() -> (Cluster, Shell) {
    let (mut cluster, shell) = cluster();
    cluster.kill_all();
    run_script(&shell, "mkdir old; cp -a --parents site-1 witnesses/site-1-* old");
    cluster.up_again();
    cluster.stop(2);
    cluster.save("r1", &add("last"));
    cluster.kill_all();
    run_script(&shell, "rm -r site-1; cp -a old/* .");
    at_both(&shell, WITHDRAW);
    (cluster, shell)
}

/// Bug 755.
#[test]
fn no_estate_is_settled_in_silence_with_a_survivor_that_may_hide_saved_updates() {
    let (_cluster, shell) = with_a_liar();
    let settle = "rescue settle --dir $DIR testimony-1 testimony-2 --not-restored 1,2";
    for statement in ["", "--honest 2"] {
        shell.at(2).fail(&format!("{settle} {statement}"), "the estate may lack saved updates");
    }
    assert!(!shell.folder.join("site-2/rescue/estate").exists());
}

#[test]
#[should_panic(expected = "last.quill. is lost")]
fn known_bug_755_a_rescue_notices_a_liar_that_the_operators_call_honest() {
    let (cluster, shell) = with_a_liar();
    at_both(&shell, &format!("{SETTLE} --not-restored 1,2"));
    assert_renewal_has(&cluster, &shell, "last.quill.");
}
