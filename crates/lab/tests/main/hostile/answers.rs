//! Attacks on what clients are told.

use super::*;
use septet_client::{Client, DEFAULT_LIFETIME, Outcome, RegistrarKey, script};
use septet_lab::{
    Rcode,
    cluster::{PATIENCE, executable},
    dns::{self, Reply},
    hostile::FORGED_ADDRESS,
    outside::Unbound,
};
use std::{
    net::UdpSocket,
    process::Command,
    time::{Duration, Instant, SystemTime},
};

/// The demonstration checks each of its own claims.
#[test]
fn unbound_is_misled_directly_and_never_behind_a_guard() {
    let output = Command::new(executable("septet-lab").unwrap()).arg("demo").output().unwrap();
    let [told, error] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{told}{error}");
    let claims = ["THE WITHDRAWN ONE", "THE ATTACKER'S", "the new one", "the bank's server"];
    assert_eq!(claims.map(|claim| told.matches(claim).count()), [1, 1, 2, 2], "{told}");
}

#[test]
fn forged_referrals_and_replays_never_match_three_sites() {
    let siege = Siege::by(NEIGHBOURS, "replay,forge-referral");
    let (cluster, name) = (&siege.cluster, Zone::new(200).name(0));
    // The load's updates would be refused, or counted twice, if old ones took effect again.
    siege.has_led("proposed old updates again", 4);
    cluster.save("r1", "update add new.quill. 60 NS ns.example.");
    for site in cluster.sites() {
        let reply = cluster.query(site, &name, Rtype::NS);
        let is_forged = reply.records(Rtype::A).any(|glue| glue.rdata == FORGED_ADDRESS.octets());
        let reply = cluster.query(site, "new.quill.", Rtype::NS);
        let is_replayed = reply.rcode == Rcode::NXDOMAIN && !reply.marked;
        assert_eq!([is_forged, is_replayed], [siege.gang.contains(&site); 2], "site {site}");
    }
    siege.assert_withstood();
}

#[test]
fn two_false_acknowledgments_save_nothing() {
    let siege = Siege::by(NEIGHBOURS, "false-ack");
    let (cluster, runtime) = (&siege.cluster, tokio::runtime::Runtime::new().unwrap());
    siege.has_done("acknowledged falsely", 8);
    let key = RegistrarKey::load(cluster.key_file("r1")).unwrap();
    let lines = "update add new.quill. 60 NS ns.example.\nsend\n";
    let update = script::parse(lines, &cluster.description().origin).unwrap().remove(0);
    let update = update.sign(&key, SystemTime::now(), DEFAULT_LIFETIME);
    let submit = |patience| {
        let client = async { Client::new(cluster.description()) };
        runtime.block_on(async { client.await.submit(&update, Instant::now() + patience).await })
    };

    // With too few sites left to commit anything, only liars can say yes.
    (1..=3).for_each(|site| cluster.pause(site));
    for site in siege.gang {
        let reply = dns::over_tcp(cluster.dns_address(site), update.bytes(), PATIENCE).unwrap();
        assert_eq!(Reply::parse(&reply).unwrap().rcode, Rcode::NOERROR);
    }
    let outcome = submit(Duration::from_secs(2));
    assert!(matches!(outcome, Outcome::Unknown { .. }), "{outcome:?}");
    (1..=3).for_each(|site| cluster.resume(site));
    assert!(matches!(submit(PATIENCE), Outcome::Saved { .. }));
    siege.assert_withstood();
}

#[test]
fn sites_that_fence_late_lose_their_leases() {
    let siege = Siege::by(NEIGHBOURS, "slow-fence");
    siege.has_done("kept a fence back", 256);
    wait_until("the honest sites have leases, and the hostile ones none", || {
        let has_lease =
            |sites: &[Site]| siege.statuses(sites).iter().filter(|s| s.has_lease).count();
        (has_lease(&siege.honest()), has_lease(&siege.gang)) == (5, 0)
    });
    siege.assert_withstood();
}

#[test]
fn false_grants_do_not_make_a_cut_off_site_answer_unmarked() {
    let builder = Cluster::builder().zone(&Zone::new(200)).args(["--partitions"]);
    let siege = Siege::of(builder, NEIGHBOURS, "false-lease,bad-chunks");
    let cluster = &siege.cluster;
    siege.has_done("granted a lease without end", 16);
    // Sites 1 and 2 hear only each other and the liars: one grant short, unless a liar counts twice.
    let across = |near| (3..=5).flat_map(move |far| [(near, far), (far, near)]);
    cluster.cut([1, 2].into_iter().flat_map(across));
    for number in 0..5 {
        let name = format!("new-{number}.quill.");
        cluster.save("r1", &format!("update add {name} 60 NS ns.example."));
        siege.honest().into_iter().for_each(|site| assert_not_stale(cluster, site, &name));
    }
    assert_eq!(cluster.first_reply(1, "quill.", Rtype::SOA).rcode, Rcode::SERVFAIL);
    let export =
        cluster.septet().args(["export", "--cluster"]).arg(cluster.file()).output().unwrap();
    let [zone, warnings] = [&export.stdout, &export.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(zone.contains("new-4.quill.") && !warnings.contains("may lack"), "{warnings}");
    cluster.heal();
    siege.assert_withstood();
}

/// The check above can fail: with no fences the site that is cut off denies a saved update.
#[test]
fn without_fences_a_cut_off_site_is_stale_and_unmarked() {
    let args = ["--partitions", "--no-fences"];
    let cluster = Cluster::builder().lab().sites(4).args(args).start();
    cluster.isolate(&[1]);
    cluster.save("r1", "update add new.quill. 60 NS ns.example.");
    let reply = cluster.query(1, "new.quill.", Rtype::NS);
    assert_eq!((reply.rcode, reply.marked), (Rcode::NXDOMAIN, false));
}

/// One hostile site of four, and a stock Unbound that has happened to pick it.
fn unbound_at_a_site_that_does(attack: &str) -> (Cluster, Unbound) {
    let zone = format!(
        "quill. 3600 SOA ns.quill. hostmaster.quill. 1 1800 900 604800 3600\n\
         quill. 3600 NS ns.quill.\nns.quill. 3600 A 127.0.0.1\n\
         bank.quill. 3600 NS ns.bank.quill.\nns.bank.quill. 3600 A 127.0.0.53\n\
         old.quill. 3600 NS ns.example.\nold.quill. 3600 DS 1 15 2 {}\n",
        "ab".repeat(32)
    );
    let hostile = format!("--hostile=4={attack}");
    let builder = Cluster::builder().lab().sites(4).zone_text("quill.", &zone);
    let cluster = builder.args([&hostile, "--refresh", "off"]).start();
    let begun = format!("attacks are now: [{attack}]");
    wait_until("the attack has begun", || cluster.log(4).contains(&begun));
    let servers = [cluster.dns_address(4)];
    let unbound = Unbound::start(&cluster.description().dnskey, &servers, "  verbosity: 3");
    (cluster, unbound)
}

/// No server can prevent this: see `journal/bug-40-forged-referrals-and-replays.md`.
#[test]
#[should_panic(expected = "a stock resolver validated a DS that was withdrawn")]
fn known_bug_40_a_hostile_site_replays_a_withdrawn_ds_to_a_stock_resolver() {
    let (cluster, unbound) = unbound_at_a_site_that_does("replay");
    // The site keeps the first version from which it answers.
    wait_until("it has a version", || {
        cluster.query(4, "old.quill.", Rtype::DS).records(Rtype::DS).count() == 1
    });
    cluster.save("r1", "update delete old.quill. DS");
    let (security, reply) = unbound.resolve("old.quill.", Rtype::DS);
    let is_misled = security == Security::Secure && reply.records(Rtype::DS).count() > 0;
    assert!(!is_misled, "a stock resolver validated a DS that was withdrawn");
}

/// Nor this.
#[test]
#[should_panic(expected = "a stock resolver followed glue that nobody registered")]
fn known_bug_40_a_hostile_site_sends_a_stock_resolver_to_forged_glue() {
    const SENT: &str = "sending to target: <bank.quill.> ";
    let (cluster, unbound) = unbound_at_a_site_that_does("forge-referral");
    wait_until("it has a version", || {
        cluster.query(4, "bank.quill.", Rtype::NS).records(Rtype::NS).count() == 1
    });
    let mut query = Vec::new();
    dns::push_query(&mut query, 0, "www.bank.quill.", Rtype::A, false);
    query[2] |= 1; // Recursion desired.
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    // Nothing listens at either address, so Unbound's log tells where it went.
    wait_until("Unbound has followed the referral", || {
        socket.send_to(&query, unbound.address()).unwrap();
        unbound.log().contains(SENT)
    });
    let is_misled = unbound.log().contains(&format!("{SENT}{FORGED_ADDRESS}#"));
    assert!(!is_misled, "a stock resolver followed glue that nobody registered");
}
