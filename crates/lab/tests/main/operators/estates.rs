//! Survivors of a rescue that settle different sets of testimonies. Four sites, so two can sign.

use super::*;
use septet_lab::zone::Zone;
use std::{net::TcpStream, thread};

/// Withdraws all sites. Only 3 and 4 hold the last update, since 1 and 2 have lost it from their
/// disks. So the testimonies of 1 and 2 give one estate, and those of 3 and 4 a later one.
fn survivors() -> (Cluster, Shell) {
    let builder = Cluster::builder().zone(&Zone::new(20)).sites(4).no_restart();
    let mut cluster = builder.args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster);
    let run = |script: &str| {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&shell.folder).status();
        assert!(status.unwrap().success(), "{script}");
    };
    cluster.save("r1", &add("first"));
    cluster.kill_all();
    run("for n in 1 2; do cp -a site-$n/data old-$n; done");
    cluster.up_again();
    cluster.save("r1", &add("last"));
    let is_stored = |site| cluster.query(site, "last.quill.", Rtype::DS).rcode == Rcode::NOERROR;
    let serial = cluster.sites().filter_map(|site| cluster.serial(site)).max();
    wait_until("all have it", || {
        cluster.sites().all(|it| is_stored(it) && cluster.serial(it) >= serial)
    });
    cluster.kill_all();
    run("for n in 1 2; do rm -r site-$n/data; mv old-$n site-$n/data; done");
    for (site, lost) in [(1, "3,4"), (2, "3,4"), (3, "1,2"), (4, "1,2")] {
        let withdraw = "rescue withdraw --dir $DIR --out testimony-$N --for-good --lost";
        shell.at(site).succeed(&format!("{withdraw} {lost}"));
    }
    (cluster, shell)
}

fn settle([first, second]: [Site; 2]) -> String {
    format!("rescue settle --dir $DIR testimony-{first} testimony-{second}")
}

/// Has a renewal of the first signer's estate approved, and gives the command that signs it.
fn approved(shell: &Shell, [first, second]: [Site; 2], file: &str) -> String {
    let propose =
        format!("rescue propose-renewal --dir $DIR --signers {first},{second} --out {file}");
    shell.at(first).succeed(&propose);
    let approve = format!("operator approve {file} --key $KEY");
    ["o1", "o2"].iter().for_each(|operator| shell.approve(&approve, operator));
    format!("rescue renew --dir $DIR {file}")
}

/// Gives the serial that the signers have signed.
fn renew(shell: &Shell, signers: [Site; 2], file: &str) -> u32 {
    let sign = &approved(shell, signers, file);
    let [printed, _] = thread::scope(|scope| {
        let signers = signers.map(|site| scope.spawn(move || shell.at(site).succeed(sign)));
        signers.map(|signer| signer.join().unwrap())
    });
    printed.split_once("serial ").unwrap().1.split(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_signer_that_met_no_other_can_still_settle_anew_and_a_late_one_can_stand_in() {
    let (cluster, shell) = survivors();
    shell.at(1).succeed(&settle([1, 2]));
    let alone = shell.at(1).spawn(&approved(&shell, [1, 3], "unmet.json"));
    let address = cluster.genesis().sites[0].link_address(0);
    wait_until("it waits for the other signer", || TcpStream::connect(address).is_ok());
    drop(alone);

    let [first, _] = [1, 3].map(|site| shell.at(site).succeed(&settle([1, 3])));
    let renewed = renew(&shell, [1, 3], "first.json");
    shell.at(1).fail(&settle([1, 2]), "already signed another estate");
    fs::remove_file(cluster.site_dir(1).join("rescue/estate")).unwrap();
    shell.at(1).fail(&settle([1, 2]), "already signed another estate");
    assert_eq!(shell.at(1).succeed(&settle([1, 3])), first);

    assert!(shell.at(2).succeed(&settle([1, 3])).contains("no saved update"));
    assert!(renew(&shell, [1, 2], "second.json") > renewed);
}

#[track_caller]
fn assert_shows_no_serial(cluster: &Cluster, site: Site) {
    wait_until("it serves", || cluster.ask(site, "first.quill.", Rtype::DS).is_ok());
    let denial = cluster.query(site, "no-such-name.quill.", Rtype::A);
    assert_eq!(denial.rcode, Rcode::NXDOMAIN);
    assert_eq!((denial.serial(), cluster.serial(site)), (None, None), "the serial has fallen");
}

/// Has `signers` renew the estate of 3 and 4, and waits until they show its serial.
fn renew_and_show(cluster: &Cluster, shell: &Shell, signers: [Site; 2], file: &str) -> u32 {
    for site in signers {
        shell.at(site).succeed(&settle([3, 4]));
    }
    let renewed = renew(shell, signers, file);
    wait_until("they show it", || signers.iter().all(|it| cluster.serial(*it) == Some(renewed)));
    renewed
}

#[test]
fn a_survivor_shows_no_serial_until_it_has_a_renewed_version() {
    let (cluster, shell) = survivors();
    let _servers = [1, 2, 3].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    (1..=3).for_each(|site| assert_shows_no_serial(&cluster, site));
    let unbound = Unbound::start(&cluster.description().dnskey, &[cluster.dns_address(3)], "");
    assert_validates(&unbound, &["first", "last"]);

    let renewed = renew_and_show(&cluster, &shell, [3, 1], "renewal.json");
    assert_shows_no_serial(&cluster, 2);
    shell.copy("site-3/rescue/version", "copy");
    fs::rename(shell.folder.join("copy"), cluster.site_dir(2).join("rescue/version")).unwrap();
    wait_until("it shows the serial of the copy", || cluster.serial(2) == Some(renewed));
}

/// One signer cannot store the renewed version, which draws out the moment between the two.
#[test]
fn no_signer_shows_the_old_serial_once_another_has_shown_the_renewed_one() {
    let (cluster, shell) = survivors();
    let serve = |site| shell.at(site).spawn("site run --dir $DIR");
    let mut servers = Vec::from([3, 4].map(serve));
    let old = Some(renew_and_show(&cluster, &shell, [3, 4], "first.json"));
    let sign = &approved(&shell, [3, 4], "second.json");
    let obstacle = cluster.site_dir(4).join("rescue/version.new");
    fs::create_dir(&obstacle).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| shell.at(4).fail(sign, "cannot write"));
        shell.at(3).succeed(sign);
    });
    wait_until("one shows the new serial", || cluster.serial(3) > old);

    assert_shows_no_serial(&cluster, 4);
    servers.pop();
    servers.push(serve(4));
    assert_shows_no_serial(&cluster, 4);
    let unbound = Unbound::start(&cluster.description().dnskey, &[cluster.dns_address(4)], "");
    assert_validates(&unbound, &["first", "last"]);

    fs::remove_dir(obstacle).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| shell.at(4).succeed(sign));
        shell.at(3).succeed(sign);
    });
    wait_until("both show the new serial", || cluster.serial(4) > old);
    assert_eq!(cluster.serial(4), cluster.serial(3));
}

#[test]
#[should_panic(expected = "the serial has fallen")]
fn known_bug_127_a_survivor_that_misses_a_second_renewal_goes_on_showing_the_first() {
    let (cluster, shell) = survivors();
    let _servers = [1, 3, 4].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    renew_and_show(&cluster, &shell, [3, 4], "first.json");
    let renewed = renew_and_show(&cluster, &shell, [3, 1], "second.json");
    assert!(cluster.serial(4).is_none_or(|it| it >= renewed), "the serial has fallen");
}

#[test]
fn a_late_survivor_gives_up_its_saved_updates_only_when_told_to() {
    let (_cluster, shell) = survivors();
    [1, 2].iter().for_each(|site| drop(shell.at(*site).succeed(&settle([1, 2]))));
    let renewed = renew(&shell, [1, 2], "first.json");
    shell.at(3).fail(&settle([1, 2]), "saved updates may be lost");
    let printed = shell.at(3).succeed(&(settle([1, 2]) + " --drop-own"));
    assert!(printed.contains("saved updates may be lost"), "{printed}");
    assert!(renew(&shell, [1, 3], "second.json") > renewed);
}

#[test]
fn survivors_that_have_signed_take_in_a_late_survivors_saved_updates() {
    let (cluster, shell) = survivors();
    [1, 2].iter().for_each(|site| drop(shell.at(*site).succeed(&settle([1, 2]))));
    let renewed = renew(&shell, [1, 2], "first.json");
    let all = settle([1, 2]) + " testimony-3";
    [1, 3].iter().for_each(|site| drop(shell.at(*site).succeed(&all)));
    assert!(renew(&shell, [1, 3], "second.json") > renewed);
    shell.at(1).fail(&settle([1, 2]), "already signed another estate");

    let _server = shell.at(1).spawn("site run --dir $DIR");
    let ask = || cluster.ask(1, "last.quill.", Rtype::NS);
    wait_until("it serves", || ask().is_ok());
    assert_eq!(ask().unwrap().records(Rtype::NS).count(), 1);
}

#[test]
fn a_site_that_has_only_dealt_can_deal_another_estate_by_abandoning_the_first() {
    let ((_cluster, shell), ports) = (survivors(), Ports::reserve().unwrap());
    for site in 1..=4 {
        let init = "site init $N --dir new-$N --host $HOST --administrator";
        shell.at(site).init(&format!("{init} administrators/site-$N.administrator"), site, &ports);
    }
    let deal = |testimonies, file: &str| {
        shell.at(1).succeed(&settle(testimonies));
        let propose = "rescue propose-founding --dir $DIR --cards new-*/card.json --out";
        shell.at(1).succeed(&format!("{propose} {file}"));
        let approve = format!("operator approve {file} --key $KEY");
        ["o1", "o2"].iter().for_each(|operator| shell.approve(&approve, operator));
        shell.approve_for_sites(&approve, &[1, 2]);
        format!("rescue deal --dir $DIR {file} --out dealt-{file}")
    };
    shell.at(1).succeed(&deal([1, 2], "first.json"));
    let again = deal([1, 3], "second.json");
    shell.at(1).fail(&again, "give it up with --abandon");
    shell.at(1).succeed(&(again + " --abandon"));
}

/// The first dealer signs no more, so a refusal to deal before a renewal would last until the expiry.
#[test]
fn a_survivor_follows_anothers_dealing_even_just_before_the_signatures_expire() {
    let ((cluster, shell), ports) = (survivors(), Ports::reserve().unwrap());
    for site in 1..=4 {
        let init = "site init $N --dir new-$N --host $HOST --administrator";
        shell.at(site).init(&format!("{init} administrators/site-$N.administrator"), site, &ports);
    }
    [3, 4].iter().for_each(|site| drop(shell.at(*site).succeed(&settle([3, 4]))));
    let propose = "rescue propose-founding --dir $DIR --cards new-*/card.json --valid-for 7d";
    shell.at(3).succeed(&format!("{propose} --out founding.json"));
    let approve = "operator approve founding.json --key $KEY";
    ["o1", "o2"].iter().for_each(|operator| shell.approve(approve, operator));
    shell.approve_for_sites(approve, &[1, 2]);
    let deal = "rescue deal --dir $DIR founding.json --out dealing-$N.json";
    shell.at(3).succeed(deal);

    // The first signatures expire after half of their lifetime.
    let later_s = cluster.genesis().settings.signature_lifetime_s / 16 * 7;
    let late = shell.at(4).with("FAKETIME", format!("+{later_s}"));
    let late =
        dates::faketime().iter().fold(late, |it, (name, value)| it.with(name, value.display()));
    late.fail(deal, "--after");
    late.fail(&format!("{deal} --after genesis.json"), "is no dealing");
    late.succeed(&format!("{deal} --after dealing-3.json"));
    shell.succeed("rescue found dealing-*.json --out new-genesis.json");
}
