//! Survivors of a rescue that settle different sets of testimonies. Four sites, so two can sign.

use super::*;
use borsh::BorshDeserialize;
use septet_lab::{
    cluster::{PATIENCE, poll},
    outside::delv,
    zone::Zone,
};
use septet_ledger::{Block, Summary};
use septet_protocol::{outage::Seals, wire};
use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

/// Withdraws all sites. Only 3 and 4 hold the last update, since 1 and 2 were restored
/// together with their witnesses. So the testimonies of 1 and 2 give one estate, and those of 3 and 4
/// a later one.
fn survivors() -> (Cluster, Shell) {
    survivors_after(|_, _| {})
}

pub(super) fn run_script(shell: &Shell, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(&shell.folder).status();
    assert!(status.unwrap().success(), "{script}");
}

/// All sites are down during the `interlude`, which comes before the last update.
fn survivors_after(interlude: impl FnOnce(&mut Cluster, &Shell)) -> (Cluster, Shell) {
    survivors_with(interlude, 0)
}

/// Sites 1 and 2 also lack so many `further` updates, each of which has its own serial.
fn survivors_with(interlude: impl FnOnce(&mut Cluster, &Shell), further: u32) -> (Cluster, Shell) {
    let builder = Cluster::builder().zone(&Zone::new(20)).sites(4).no_restart();
    let mut cluster = builder.args(["--refresh", "off"]).start();
    let shell = Shell::of(&cluster);
    let run = |script| run_script(&shell, script);
    store_everywhere(&cluster, "first");
    cluster.kill_all();
    interlude(&mut cluster, &shell);
    run("mkdir old; cp -a --parents site-[12] witnesses/site-[12]-* old");
    cluster.up_again();
    (0..further).for_each(|number| cluster.save("r1", &add(&format!("further{number}"))));
    store_everywhere(&cluster, "last");
    cluster.kill_all();
    run("rm -r site-[12] witnesses/site-[12]-*; cp -a old/* .");
    for (site, lost) in [(1, "3,4"), (2, "3,4"), (3, "1,2"), (4, "1,2")] {
        let withdraw = "rescue withdraw --dir $DIR --out testimony-$N --for-good --lost";
        shell.at(site).succeed(&format!("{withdraw} {lost}"));
    }
    (cluster, shell)
}

/// A site may serve a version before it has stored it.
pub(super) fn store_everywhere(cluster: &Cluster, label: &str) {
    cluster.save("r1", &add(label));
    let seal = || cluster.sites().find_map(|site| rescue::standing(cluster.dns_address(site)));
    let (height, _) = poll(PATIENCE, seal).unwrap();
    wait_until("all have stored it", || {
        cluster.status().iter().all(|status| status.as_ref().is_some_and(|it| it.height >= height))
    });
    cluster.wait_until_witnesses_vouch(cluster.sites());
}

fn settle([first, second]: [Site; 2]) -> String {
    // 3 and 4 lack nothing, but may be killed before their witnesses have confirmed that.
    let flag =
        if [first, second] == [3, 4] { "--honest 3,4 --not-restored 3,4" } else { "--accept-loss" };
    format!("rescue settle --dir $DIR {flag} testimony-{first} testimony-{second}")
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
pub(super) fn renew(shell: &Shell, signers: [Site; 2], file: &str) -> u32 {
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
    let height = renewed_height(&cluster, 1);
    assert_eq!(renew(&shell, [1, 2], "second.json"), renewed);
    assert!(renewed_height(&cluster, 2) > height);
}

const VERSION_LINE: &[u8] = b"septet version 1\n";

/// That of the version which `site` has stored.
fn renewed_height(cluster: &Cluster, site: Site) -> u64 {
    let file = fs::read(cluster.site_dir(site).join("rescue/version")).unwrap();
    let seal = septet_zone::Seal::deserialize(&mut &file[VERSION_LINE.len()..]);
    seal.unwrap().claim.height
}

#[track_caller]
fn assert_shows_no_serial(cluster: &Cluster, site: Site) {
    wait_until("it serves", || cluster.ask(site, "first.quill.", Rtype::DS).is_ok());
    let denial = cluster.query(site, "no-such-name.quill.", Rtype::A);
    assert_eq!(denial.rcode, Rcode::NXDOMAIN);
    assert!(rescue::cannot_be_matched(cluster, site, &denial), "the serial has fallen");
    assert_eq!(cluster.serial(site), None, "the serial has fallen");
}

/// Has `signers` renew the estate of 3 and 4, and waits until they show its serial.
fn renew_and_show(cluster: &Cluster, shell: &Shell, signers: [Site; 2], file: &str) -> u32 {
    for site in signers {
        shell.at(site).succeed(&settle([3, 4]));
    }
    let renewed = renew(shell, signers, file);
    let standing = Some((renewed_height(cluster, signers[0]), renewed));
    let shows_it = |site: &Site| rescue::standing(cluster.dns_address(*site)) == standing;
    wait_until("they show it", || signers.iter().all(shows_it));
    renewed
}

#[test]
fn a_survivor_shows_no_serial_until_it_has_that_of_the_estate() {
    let (cluster, shell) = survivors();
    let _servers = [1, 2, 3].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    (1..=3).for_each(|site| assert_shows_no_serial(&cluster, site));
    let unbound = Unbound::start(&cluster.description().dnskey, &[cluster.dns_address(3)], "");
    assert_validates(&unbound, &["first", "last"]);

    (1..=3).for_each(|site| drop(shell.at(site).succeed(&settle([3, 4]))));
    wait_until("the one that lacks nothing shows its serial", || cluster.serial(3).is_some());
    let settled = cluster.serial(3);
    assert_bind_validates_no_data(&cluster, 3);
    assert_shows_no_serial(&cluster, 1);
    let renewed = renew_and_show(&cluster, &shell, [3, 1], "renewal.json");
    assert_eq!(Some(renewed), settled);
    assert_shows_no_serial(&cluster, 2);
    shell.copy("site-3/rescue/version", "copy");
    fs::rename(shell.folder.join("copy"), cluster.site_dir(2).join("rescue/version")).unwrap();
    wait_until("it shows the serial of the copy", || cluster.serial(2) == Some(renewed));
}

/// One signer cannot store the renewed version, which draws out the moment between the two.
#[test]
fn a_signer_whose_renewal_fails_at_its_last_step_shows_the_same_serial_as_the_others() {
    let (cluster, shell) = survivors();
    let serve = |site| shell.at(site).spawn("site run --dir $DIR");
    let mut servers = Vec::from([3, 4].map(serve));
    let serial = renew_and_show(&cluster, &shell, [3, 4], "first.json");
    let standing = |site| rescue::standing(cluster.dns_address(site));
    let old = standing(4);
    let sign = &approved(&shell, [3, 4], "second.json");
    let obstacle = cluster.site_dir(4).join("rescue/version.new");
    fs::create_dir(&obstacle).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| shell.at(4).fail(sign, "cannot write"));
        shell.at(3).succeed(sign);
    });
    wait_until("one serves the new version", || standing(3) > old);

    assert_eq!(
        [3, 4].map(|site| cluster.query(site, "quill.", Rtype::SOA).serial()),
        [Some(serial); 2]
    );
    servers.pop();
    servers.push(serve(4));
    assert_eq!(cluster.query(4, "quill.", Rtype::SOA).serial(), Some(serial));
    let unbound = Unbound::start(&cluster.description().dnskey, &[cluster.dns_address(4)], "");
    assert_validates(&unbound, &["first", "last"]);
    assert_bind_validates_no_data(&cluster, 4);

    fs::remove_dir(obstacle).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| shell.at(4).succeed(sign));
        shell.at(3).succeed(sign);
    });
    wait_until("both serve the new version", || standing(4) > old && standing(4) == standing(3));
}

#[test]
fn a_survivor_that_misses_a_second_renewal_shows_the_same_serial_as_the_others() {
    let (cluster, shell) = survivors();
    let _servers = [1, 3, 4].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    renew_and_show(&cluster, &shell, [3, 4], "first.json");
    let renewed = renew_and_show(&cluster, &shell, [3, 1], "second.json");
    assert_eq!(
        cluster.query(4, "quill.", Rtype::SOA).serial(),
        Some(renewed),
        "the serial has fallen"
    );
}

/// Has 1 and 2 renew their estate and serve it. Then `told` settle a later one, which 1 and 3 renew.
fn renew_a_later_estate(told: &[Site]) -> (Cluster, Shell, Vec<Running>) {
    let (cluster, shell) = survivors();
    let servers = [1, 2].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    [1, 2].iter().for_each(|site| drop(shell.at(*site).succeed(&settle([1, 2]))));
    let old = Some(renew(&shell, [1, 2], "first.json"));
    wait_until("they show it", || [1, 2].iter().all(|it| cluster.serial(*it) == old));
    told.iter().for_each(|site| drop(shell.at(*site).succeed(&(settle([1, 2]) + " testimony-3"))));
    let refuses = |site| cluster.first_reply(site, "quill.", Rtype::SOA).rcode == Rcode::SERVFAIL;
    wait_until("they stop showing it", || {
        [1, 2].into_iter().filter(|it| told.contains(it)).all(refuses)
    });
    renew(&shell, [1, 3], "second.json");
    wait_until("a signer shows the later serial", || cluster.serial(1) > old);
    (cluster, shell, servers.into())
}

#[test]
fn a_survivor_that_has_settled_a_later_estate_shows_no_serial_of_the_earlier_one() {
    let (cluster, shell, mut servers) = renew_a_later_estate(&[1, 2, 3]);
    assert_shows_no_serial(&cluster, 2);
    servers.pop();
    servers.push(shell.at(2).spawn("site run --dir $DIR"));
    assert_shows_no_serial(&cluster, 2);
}

#[test]
fn a_survivor_that_is_not_told_of_a_later_estate_does_not_show_the_earlier_serial() {
    let (cluster, shell, mut servers) = renew_a_later_estate(&[1, 3]);
    let serial = |site| cluster.first_reply(site, "quill.", Rtype::SOA).serial();
    let later = serial(1).unwrap();
    assert!(serial(2).is_none_or(|it| it >= later), "the serial has fallen");
    let rcode = |name| cluster.first_reply(2, name, Rtype::DS).rcode;
    assert_eq!(rcode("last.quill."), Rcode::SERVFAIL, "it denies a saved update");
    servers.pop();
    servers.push(shell.at(2).spawn("site run --dir $DIR"));
    assert_eq!(rcode("last.quill."), Rcode::SERVFAIL, "it denies it after a restart");

    shell.at(2).succeed(&(settle([1, 2]) + " testimony-3"));
    wait_until("it serves again", || rcode("first.quill.") == Rcode::NOERROR);
}

/// The later estate is renewed by a date from before the last seals of the cluster.
#[test]
fn a_survivor_learns_of_a_later_estate_whatever_the_date_of_its_seal() {
    let (cluster, shell) = survivors();
    let _servers = [1, 2].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    let rcode = || cluster.first_reply(2, "last.quill.", Rtype::DS).rcode;
    wait_until("it serves", || rescue::serves(cluster.dns_address(2)));
    assert_eq!(rcode(), Rcode::NXDOMAIN);
    [1, 3].iter().for_each(|site| drop(shell.at(*site).succeed(&settle([1, 3]))));
    let behind = shell.with("FAKETIME", "-600");
    let behind =
        dates::faketime().iter().fold(behind, |it, (name, value)| it.with(name, value.display()));
    let later = Some(renew(&behind, [1, 3], "renewal.json"));
    wait_until("a signer shows the later serial", || cluster.serial(1) == later);
    assert_eq!(rcode(), Rcode::SERVFAIL, "it denies a saved update");
}

/// Site 3 turns up too late, and its testimony has many serials that the estate lacks.
#[test]
fn a_survivor_that_is_ahead_of_the_estate_learns_of_the_new_cluster() {
    let ((cluster, shell), ports) = (survivors_with(|_, _| {}, 20), Ports::reserve().unwrap());
    for site in 1..=4 {
        let init = "site init $N --dir new-$N --host $HOST --administrator";
        shell.at(site).init(&format!("{init} administrators/site-$N.administrator"), site, &ports);
    }
    [1, 2].iter().for_each(|site| drop(shell.at(*site).succeed(&settle([1, 2]))));
    let propose =
        "rescue propose-founding --dir $DIR --first --cards new-*/card.json --out founding.json";
    shell.at(1).succeed(propose);
    let approve = "operator approve founding.json --key $KEY";
    ["o1", "o2"].iter().for_each(|operator| shell.approve(approve, operator));
    shell.approve_for_sites(approve, &[1, 2]);
    let deal = "rescue deal --dir $DIR founding.json --out dealing-$N.json";
    [1, 2].iter().for_each(|site| drop(shell.at(*site).succeed(deal)));
    shell.succeed("rescue found dealing-*.json --out new-genesis.json");
    let join = "rescue join --dir new-$N --genesis new-genesis.json --estate site-1/rescue/estate";
    let _wardens = [1, 2, 3, 4].map(|site| {
        shell.at(site).succeed(join);
        shell.at(site).spawn("site run --dir new-$N --refresh off")
    });
    shell.succeed("cluster-file --genesis new-genesis.json --out new-cluster.json");
    let _dealer = shell.at(1).spawn("site run --dir $DIR");
    shell.wait_until_all_serve("new-cluster.json");
    let (code, printed) = shell.update("new-cluster.json", &cluster.key_file("r1"), &add("new"));
    assert_eq!(code, Some(0), "{printed}");
    let rcode = |site| cluster.first_reply(site, "new.quill.", Rtype::DS).rcode;
    wait_until("the dealer has learned of the new cluster", || rcode(1) == Rcode::SERVFAIL);

    let _late = shell.at(3).spawn("site run --dir $DIR");
    assert_eq!(rcode(3), Rcode::SERVFAIL, "it denies a saved update");
}

/// No other survivor runs, which is all that one sees when it is cut off.
#[test]
fn a_survivor_that_is_cut_off_from_a_later_estate_does_not_show_the_earlier_serial() {
    let (cluster, shell, servers) = renew_a_later_estate(&[1, 3]);
    let serial = |site| cluster.first_reply(site, "quill.", Rtype::SOA).serial();
    let later = serial(1).unwrap();
    drop(servers);
    let _server = shell.at(2).spawn("site run --dir $DIR");
    assert!(serial(2).is_none_or(|it| it >= later), "the serial has fallen");
}

/// Bug 1070. In the end site 1 stands for a survivor that has missed the renewal too.
#[test]
fn a_restarted_survivor_still_knows_of_the_renewal_of_a_later_estate() {
    let (cluster, shell, servers) = renew_a_later_estate(&[1, 3]);
    wait_until("it has heard of it", || !rescue::serves(cluster.dns_address(2)));
    second_founding::give_time_to_store_a_seal(&cluster, 2);
    drop(servers);
    run_script(&shell, "cd site-2/rescue; cp estate version ../../site-1/rescue");
    run_script(&shell, "rm -f site-1/rescue/superseded");
    let _servers = [1, 2].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    assert!(!second_founding::denies(&cluster, 2, "last"), "it denies a saved name");
}

#[test]
fn a_survivor_believes_no_later_seal_that_the_zone_key_has_not_signed() {
    let (cluster, shell) = survivors();
    let _fellow = shell.at(4).spawn("site run --dir $DIR");
    let _server = shell.at(3).spawn("site run --dir $DIR");
    [3, 4].iter().for_each(|site| drop(shell.at(*site).succeed(&settle([3, 4]))));
    let serial = renew(&shell, [3, 4], "renewal.json");
    wait_until("it shows it", || cluster.serial(3) == Some(serial));
    let file = fs::read(cluster.site_dir(3).join("rescue/version")).unwrap();
    let mut seal = septet_zone::Seal::deserialize(&mut &file[VERSION_LINE.len()..]).unwrap();
    seal.claim.serial += septet_ledger::rescue::SUCCESSORS_LEAD;
    let forged = Seals { successor: Some(seal), ..Seals::default() };
    let forged = borsh::to_vec(&wire::Reply::Seals(forged.into())).unwrap();
    let hostile = TcpListener::bind(cluster.genesis().sites[0].transfer_address(1)).unwrap();
    for mut stream in hostile.incoming().flatten().filter(asks_for_seals).take(8) {
        stream.write_all(&[&(forged.len() as u32).to_be_bytes(), &forged[..]].concat()).unwrap();
        let _closed_by_the_asker = stream.read(&mut [0]);
    }
    assert_eq!(cluster.first_reply(3, "quill.", Rtype::SOA).serial(), Some(serial));
}

/// Site 2 hears no survivor that knows more, so only the copies tell it anything.
#[test]
fn a_copy_of_an_earlier_renewal_does_not_displace_a_later_one() {
    let (cluster, shell, servers) = renew_a_later_estate(&[1, 3]);
    drop(servers);
    shell.copy("site-2/rescue/version", "earlier");
    run_script(&shell, "rm site-1/rescue/estate site-1/rescue/version");
    run_script(&shell, "rm site-[12]/rescue/superseded");
    let _fellow = shell.at(1).spawn("site run --dir $DIR");
    let _server = shell.at(2).spawn("site run --dir $DIR 2>stderr");
    let give = |file| {
        shell.copy(file, "copy");
        fs::rename(shell.folder.join("copy"), cluster.site_dir(2).join("rescue/version")).unwrap();
    };
    let rcode = |name| cluster.first_reply(2, name, Rtype::DS).rcode;
    wait_until("it serves", || rescue::serves(cluster.dns_address(2)));
    assert_eq!(rcode("last.quill."), Rcode::NXDOMAIN);
    give("site-3/rescue/version");
    // The site refuses all for a second before it switches, which can begin between two queries.
    let is_later = || {
        ["first.quill.", "last.quill.", "first.quill."].map(rcode)
            == [Rcode::NOERROR, Rcode::SERVFAIL, Rcode::NOERROR]
    };
    wait_until("it has the later one", is_later);
    give("earlier");
    wait_until("it has read the earlier one", || {
        assert!(is_later(), "it has gone back");
        fs::read_to_string(shell.folder.join("stderr")).unwrap().contains("no newer")
    });
    assert_shows_no_serial(&cluster, 2);
}

#[test]
fn a_survivor_refuses_what_the_estate_has_changed_since_its_version() {
    let (cluster, shell) = survivors();
    let _fellow = shell.at(2).spawn("site run --dir $DIR");
    let server = shell.at(1).spawn("site run --dir $DIR");
    let rcode = |name| cluster.first_reply(1, name, Rtype::DS).rcode;
    wait_until("it serves", || rescue::serves(cluster.dns_address(1)));
    assert_eq!(rcode("last.quill."), Rcode::NXDOMAIN, "nothing on its own disk tells of this name");
    shell.at(1).succeed(&settle([1, 3]));
    wait_until("it stops denying a saved update", || rcode("last.quill.") == Rcode::SERVFAIL);
    drop(server);
    let _servers = [1, 3].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    assert_eq!(["first.quill.", "last.quill."].map(rcode), [Rcode::NOERROR, Rcode::SERVFAIL]);

    renew_and_show(&cluster, &shell, [1, 3], "renewal.json");
    assert_eq!(rcode("last.quill."), Rcode::NOERROR);
}

#[test]
fn a_survivor_that_is_given_the_renewal_of_a_later_estate_stops_showing_its_own() {
    let (cluster, shell, _servers) = renew_a_later_estate(&[1, 3]);
    shell.copy("site-3/rescue/version", "copy");
    fs::rename(shell.folder.join("copy"), cluster.site_dir(2).join("rescue/version")).unwrap();
    let rcode = |name, rtype| cluster.first_reply(2, name, rtype).rcode;
    wait_until("it stops denying a saved update", || {
        rcode("last.quill.", Rtype::DS) != Rcode::NXDOMAIN
    });
    assert_shows_no_serial(&cluster, 2);

    let later = cluster.first_reply(1, "quill.", Rtype::SOA).serial().unwrap();
    shell.at(2).succeed(&(settle([1, 2]) + " testimony-3"));
    wait_until("it shows the later serial", || {
        cluster.serial(2).inspect(|serial| assert_eq!(*serial, later)).is_some()
    });
    // It drops its doubts in the next view, which waits for nothing but its log.
    let deadline = Instant::now() + Duration::from_secs(1);
    let reply = rescue::answer_by(deadline, cluster.dns_address(2), "last.quill.", Rtype::DS);
    assert_eq!((reply.rcode, reply.records(Rtype::DS).count()), (Rcode::NOERROR, 1));
}

/// Site 1 has settled an estate with a name that its version lacks, and then its disk does `harm`.
fn a_damaged_estate_brings_no_denial_back(harm: impl Fn(&mut Vec<u8>, u32)) {
    let (cluster, shell) = survivors();
    let _fellow = shell.at(2).spawn("site run --dir $DIR");
    let printed = shell.at(2).succeed(&settle([1, 2]));
    let own = printed.split_once("serial ").unwrap().1.split(',').next().unwrap().parse().unwrap();
    shell.at(1).succeed(&settle([1, 3]));
    let file = cluster.site_dir(1).join("rescue/estate");
    let mut bytes = fs::read(&file).unwrap();
    harm(&mut bytes, own);
    fs::write(file, bytes).unwrap();

    let _server = shell.at(1).spawn("site run --dir $DIR");
    let rcode = |name, rtype| cluster.first_reply(1, name, rtype).rcode;
    assert_eq!(rcode("last.quill.", Rtype::DS), Rcode::SERVFAIL, "it denies a saved update");
    assert_eq!(rcode("quill.", Rtype::SOA), Rcode::SERVFAIL, "the serial has fallen");
    shell.at(1).succeed(&settle([1, 3]));
    wait_until("it serves again", || rcode("first.quill.", Rtype::DS) == Rcode::NOERROR);
    assert_eq!(rcode("last.quill.", Rtype::DS), Rcode::SERVFAIL);
}

#[test]
fn a_survivor_whose_estate_has_lost_its_end_denies_no_saved_update() {
    a_damaged_estate_brings_no_denial_back(|bytes, _| bytes.truncate(bytes.len() / 2));
}

#[test]
fn a_survivor_whose_estate_has_a_damaged_head_denies_no_saved_update() {
    let at = "septet estate 1\n".len() + 32;
    a_damaged_estate_brings_no_denial_back(|bytes, own| {
        bytes[at..at + 4].copy_from_slice(&own.to_le_bytes());
    });
}

/// BIND needs this of the DS of each unsigned delegation, before it takes any answer from below it.
#[track_caller]
fn assert_bind_validates_no_data(cluster: &Cluster, site: Site) {
    let (server, dnskey) = (cluster.dns_address(site), &cluster.description().dnskey);
    wait_until("it serves", || rescue::serves(server));
    assert_eq!(delv(server, dnskey, "first.quill. DS").0, Security::Secure);
    let zone = Zone::new(20);
    let has_no_ds = |name: &String| cluster.query(site, name, Rtype::DS).answer.is_empty();
    let unsigned = (0..zone.size).map(|index| zone.name(index)).find(has_no_ds).unwrap();
    let (security, printed) = delv(server, dnskey, &format!("{unsigned} DS"));
    assert_eq!(security, Security::Secure, "BIND takes no denial of a DS: {printed}");
}

#[test]
fn bind_resolves_an_unsigned_delegation_while_the_serial_is_in_doubt() {
    let (cluster, shell) = survivors();
    let _fellow = shell.at(4).spawn("site run --dir $DIR");
    let _server = shell.at(3).spawn("site run --dir $DIR");
    assert_bind_validates_no_data(&cluster, 3);
}

#[test]
fn bind_resolves_an_unsigned_delegation_from_a_survivor_that_is_told_to_serve() {
    let (cluster, shell) = survivors();
    let file = cluster.site_dir(3).join("site.toml");
    let settings = fs::read_to_string(&file).unwrap();
    fs::write(file, settings.replace("serve_stale = false", "serve_stale = true")).unwrap();
    let _server = shell.at(3).spawn("site run --dir $DIR");
    assert_bind_validates_no_data(&cluster, 3);
}

/// A hostile survivor hands `site` the version in a testimony, as if that were a renewal. Gives its serial.
fn give_version(cluster: &Cluster, testimony: &str, site: Site) -> u32 {
    let testimony = fs::read(cluster.dir().join(testimony)).unwrap();
    let mut rest = testimony.strip_prefix(b"septet testimony 1\n").unwrap();
    type Head = ([u8; 32], Site, Summary, Vec<Block>, Vec<Vec<u8>>);
    let (_, _, summary, ..) = Head::deserialize(&mut rest).unwrap();
    let gift = [VERSION_LINE, &borsh::to_vec(&summary.seal).unwrap(), rest].concat();
    fs::write(cluster.site_dir(site).join("rescue/version"), gift).unwrap();
    summary.seal.claim.serial
}

/// The cluster was rolled back, so a version that it has lost has the estate's serial.
#[test]
fn a_survivor_does_not_take_a_version_of_a_lost_history_for_its_estate() {
    let (cluster, shell) = survivors_after(|cluster, shell| {
        run_script(shell, "mkdir backup; cp -a site-[1-4] witnesses backup");
        cluster.up_again();
        store_everywhere(cluster, "lost");
        cluster.kill_all();
        shell.at(1).succeed("rescue withdraw --dir $DIR --out kept --for-good --lost 3,4");
        run_script(shell, "rm -r site-[1-4] witnesses; mv backup/* .");
    });
    let serial = give_version(&cluster, "kept", 3);
    let _fellow = shell.at(4).spawn("site run --dir $DIR");
    let refuses_both = |when| {
        cluster.first_reply(4, "quill.", Rtype::DNSKEY);
        let _server = shell.at(3).spawn("site run --dir $DIR");
        let rcode = |name| cluster.first_reply(3, name, Rtype::DS).rcode;
        assert_eq!(["last.quill.", "lost.quill."].map(rcode), [Rcode::SERVFAIL; 2], "{when}");
        assert_eq!(rcode("first.quill."), Rcode::NOERROR);
        assert_eq!(cluster.first_reply(3, "quill.", Rtype::SOA).rcode, Rcode::SERVFAIL);
    };
    let printed = shell.at(3).succeed(&settle([3, 4]));
    assert!(printed.contains(&format!("serial {serial},")), "{serial}: {printed}");
    refuses_both("with an estate");
    fs::remove_file(cluster.site_dir(3).join("rescue/estate")).unwrap();
    refuses_both("with only its testimony");
}

#[test]
fn a_survivor_that_is_given_an_old_version_does_not_serve_it_after_a_restart() {
    let (cluster, shell) = survivors();
    let _fellow = shell.at(4).spawn("site run --dir $DIR");
    let old = give_version(&cluster, "testimony-1", 3);

    let _server = shell.at(3).spawn("site run --dir $DIR");
    assert_eq!(cluster.query(3, "last.quill.", Rtype::DS).records(Rtype::DS).count(), 1);
    assert_shows_no_serial(&cluster, 3);
    shell.at(3).succeed(&settle([3, 4]));
    wait_until("it shows the estate's serial", || cluster.serial(3) > Some(old));
}

#[test]
fn a_late_survivor_gives_up_its_saved_updates_only_when_told_to() {
    let (cluster, shell) = survivors();
    [1, 2].iter().for_each(|site| drop(shell.at(*site).succeed(&settle([1, 2]))));
    let renewed = renew(&shell, [1, 2], "first.json");
    shell.at(3).fail(&settle([1, 2]), "saved updates may be lost");
    let printed = shell.at(3).succeed(&(settle([1, 2]) + " --drop-own"));
    assert!(printed.contains("saved updates may be lost"), "{printed}");
    assert_eq!(renew(&shell, [1, 3], "second.json"), renewed);
    assert!(renewed_height(&cluster, 3) > renewed_height(&cluster, 2));
}

/// Keeps saying at the port of `site` what that says before it has heard any other survivor.
fn play_a_fellow_that_learns_nothing(cluster: &Cluster, shell: &Shell, site: Site) {
    let address = cluster.genesis().sites[usize::from(site) - 1].transfer_address(1);
    let greeting = septet_ledger::Cluster::new(cluster.genesis()).unwrap().greeting();
    let blank = septet_zone::Seal { claim: Default::default(), signature: [0; 64] };
    let frame = |body: Vec<u8>| [(body.len() as u32).to_be_bytes().into(), body].concat();
    let server = shell.at(site).spawn("site run --dir $DIR");
    cluster.first_reply(site, "quill.", Rtype::DNSKEY);
    let (mut stream, request) =
        (TcpStream::connect(address).unwrap(), wire::Request::Seals(blank.into()));
    stream.write_all(&frame(borsh::to_vec(&(greeting, request)).unwrap())).unwrap();
    let (_, reply) = <([u8; 4], wire::Reply)>::deserialize_reader(&mut stream).unwrap();
    drop((stream, server));
    let (port, reply) =
        (TcpListener::bind(address).unwrap(), frame(borsh::to_vec(&reply).unwrap()));
    thread::spawn(move || {
        for mut stream in port.incoming().flatten().filter(asks_for_seals) {
            let _closed_by_the_asker = stream.write_all(&reply).and(stream.read(&mut [0]));
        }
    });
}

fn asks_for_seals(mut stream: &TcpStream) -> bool {
    let request = <([u8; 4], [u8; 32], wire::Request)>::deserialize_reader(&mut stream);
    matches!(request, Ok((.., wire::Request::Seals(_))))
}

/// Its testimony is higher than the renewal, and its signatures would run out.
#[test]
fn a_running_survivor_that_has_given_up_its_testimony_serves_the_renewal() {
    let (cluster, shell) = survivors();
    play_a_fellow_that_learns_nothing(&cluster, &shell, 2);
    let _server = shell.at(3).spawn("site run --dir $DIR");
    assert_shows_no_serial(&cluster, 3);
    [1, 3].iter().for_each(|it| drop(shell.at(*it).succeed(&(settle([1, 2]) + " --drop-own"))));
    let renewed = renew(&shell, [1, 3], "renewal.json");
    let standing = Some((renewed_height(&cluster, 3), renewed));
    wait_until("it serves the renewal", || rescue::standing(cluster.dns_address(3)) == standing);
}

/// The later estate's serial is not above that of the testimony which site 3 has given up.
#[test]
fn a_survivor_that_has_given_up_its_testimony_still_learns_of_a_later_estate() {
    let (cluster, shell) = survivors();
    play_a_fellow_that_learns_nothing(&cluster, &shell, 2);
    let _server = shell.at(3).spawn("site run --dir $DIR");
    [1, 3].iter().for_each(|it| drop(shell.at(*it).succeed(&(settle([1, 2]) + " --drop-own"))));
    let earlier = Some(renew(&shell, [1, 3], "renewal.json"));
    wait_until("it serves the renewal", || cluster.serial(3) == earlier);
    let _other = shell.at(4).spawn("site run --dir $DIR");
    assert_shows_no_serial(&cluster, 4);
    shell.at(4).succeed(&(settle([1, 2]) + " testimony-4"));
    wait_until("the other shows a later serial", || cluster.serial(4) > earlier);
    assert_eq!(
        cluster.first_reply(3, "quill.", Rtype::SOA).serial(),
        None,
        "the serial has fallen"
    );
    let rcode = cluster.first_reply(3, "last.quill.", Rtype::DS).rcode;
    assert_eq!(rcode, Rcode::SERVFAIL, "it denies a saved update");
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

    let _servers = [1, 3].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    let ask = || cluster.ask(1, "last.quill.", Rtype::NS);
    wait_until("it serves", || rescue::serves(cluster.dns_address(1)));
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
        let propose = "rescue propose-founding --dir $DIR --first --cards new-*/card.json --out";
        let mut propose = format!("{propose} {file}");
        if file == "second.json" {
            shell.at(1).fail(&propose, "may be running out of its reach");
            propose += " --never-served";
        }
        shell.at(1).succeed(&propose);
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
    let propose =
        "rescue propose-founding --dir $DIR --first --cards new-*/card.json --valid-for 7d";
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

#[test]
fn the_estate_of_a_survivor_that_has_not_dealt_names_the_sites_of_earlier_clusters() {
    let (cluster, shell) = survivors();
    let old =
        septet_ledger::SiteCard { site_key: [0xa7; 32], ..cluster.genesis().sites[0].clone() };
    let earlier = septet_ledger::rescue::Predecessors { sites: vec![old], expiry_s: u64::MAX };
    let file = shell.folder.join("site-1/predecessors.json");
    septet_warden::files::write_json(&file, &earlier).unwrap();
    shell.at(1).succeed(&settle([1, 2]));
    let estate = fs::read(shell.folder.join("site-1/rescue/estate")).unwrap();
    assert!(estate.windows(32).any(|part| part == [0xa7; 32]), "nobody would call them");
    fs::write(file, "{").unwrap();
    shell.at(1).fail(&settle([1, 2]), "predecessors.json");
}

#[test]
fn the_last_survivor_gives_its_sealed_version_and_its_estate_as_backups() {
    let (_cluster, shell) = survivors();
    shell.at(1).succeed(&settle([1, 3]));
    let _server = shell.at(1).spawn("site run --dir $DIR");
    wait_until("the zone can be read out", || {
        shell.run("export --cluster cluster.json --backup sealed").0 == Some(2)
    });
    shell.at(1).succeed("rescue export --dir $DIR --out whole");
    let has = |folder: &str, name: &str| {
        let read = |file| fs::read_to_string(shell.folder.join(folder).join(file)).unwrap();
        read("zone").contains(&format!("\n{name}"))
            && read("owners").contains(&format!("{name} r1"))
    };
    assert!(has("sealed.unproven", "first.quill.") && !has("sealed.unproven", "last.quill."));
    assert!(has("whole", "first.quill.") && has("whole", "last.quill."));

    // Bug 2223. The estate is later than the survivor's own seal.
    let [sealed_ms, whole_ms] = ["sealed.unproven", "whole"].map(|folder| {
        let text = fs::read_to_string(shell.folder.join(folder).join("owners")).unwrap();
        let digits = text.split_once("time_ms=").unwrap().1.split(|c: char| !c.is_ascii_digit());
        Vec::from_iter(digits)[0].parse::<u64>().unwrap()
    });
    assert!(sealed_ms < whole_ms, "{sealed_ms} and {whole_ms}");

    let read = |file| fs::read_to_string(shell.folder.join("whole").join(file)).unwrap();
    let builder =
        Cluster::builder().zone_text("quill.", &read("zone")).owners_text(&read("owners"));
    let restored = builder.registrars(Zone::new(20).registrars).sites(4).start();
    let unbound = Unbound::start(&restored.description().dnskey, &[restored.dns_address(1)], "");
    assert_validates(&unbound, &["first", "last"]);
}

#[test]
fn a_survivor_sends_no_expired_signature() {
    let (cluster, shell) = survivors();
    let late = shell.with("FAKETIME", "+15d");
    let late =
        dates::faketime().iter().fold(late, |it, (name, value)| it.with(name, value.display()));
    [3, 4].iter().for_each(|site| drop(shell.at(*site).succeed(&settle([3, 4]))));
    let _servers = [shell.at(3), late.at(4)].map(|it| it.spawn("site run --dir $DIR"));
    cluster.first_reply(4, "quill.", Rtype::DNSKEY);
    // By its clock it has been down for all those days.
    shell.at(4).succeed("site confirm-disk $N --dir $DIR");
    wait_until("the one with today's date serves", || rescue::serves(cluster.dns_address(3)));
    let serves = || rescue::serves(cluster.dns_address(4)).then_some(());
    assert!(poll(Duration::from_secs(2), serves).is_none(), "it sends expired signatures");
}

/// A renewal keeps the serial, so the secondary would keep its old signatures for good.
#[test]
fn a_survivor_tells_no_secondary_that_its_copy_is_current() {
    let (cluster, shell) = survivors();
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let to = socket.local_addr().unwrap();
    let secondary = format!(r#"\n[dns.secondaries]\nnotify = [{{ to = "{to}" }}]\n"#);
    run_script(&shell, &format!("printf '{secondary}' >> site-4/site.toml"));
    [3, 4].iter().for_each(|site| drop(shell.at(*site).succeed(&settle([3, 4]))));
    let _servers = [3, 4].map(|site| shell.at(site).spawn("site run --dir $DIR"));
    wait_until("both serve", || {
        cluster.serial(3).is_some() && rescue::serves(cluster.dns_address(4))
    });
    assert_eq!(cluster.first_reply(4, "quill.", Rtype::SOA).serial(), None);
}
