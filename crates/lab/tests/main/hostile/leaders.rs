//! Attacks on ordering.

use super::*;
use septet_lab::{Rcode, cluster::Ports, hostile::FORGED_LABEL};
use septet_ledger::MAX_CLOCK_SKEW_MS;
use std::{
    fs,
    process::{Command, Stdio},
    time::{SystemTime, UNIX_EPOCH},
};

#[test]
fn silent_sites_are_not_waited_for() {
    let siege = Siege::by(NEIGHBOURS, "silent");
    siege.has_done("kept silent", 64);
    assert!(siege.cluster.ask(6, "quill.", Rtype::SOA).is_err());
    siege.assert_withstood();
}

/// Each is a delay and most of the slack late. With less, a busy machine makes honest leaders as slow.
#[test]
fn slow_leaders_lose_their_turns_and_again_after_probation() {
    let builder = Cluster::builder().zone(&Zone::new(200)).args(["--delay-ms", "200"]);
    let siege = Siege::of(builder, CHAIRS, "slow-leader");
    siege.both_are_benched().has_led("delayed its proposal", 8);

    siege.cluster.attack("");
    let is_out = |site| siege.not_leading().contains(&site);
    wait_until("their time on the bench has ended", || !is_out(5) && !is_out(7));
    siege.cluster.attack("5=slow-leader 7=slow-leader");
    siege.both_are_benched();
    siege.assert_withstood();
}

#[test]
fn leaders_that_withhold_blocks_lose_their_turns() {
    let siege = Siege::by(CHAIRS, "withhold");
    siege.both_are_benched().has_led("withheld a block", 8);
    siege.assert_withstood();
}

/// Voters ignore a leader's vote to nullify, so it wastes no time. The tests of latency check that.
#[test]
fn leaders_that_revoke_their_blocks_achieve_nothing() {
    let siege = Siege::by(NEIGHBOURS, "revoke");
    siege.has_led("revoked its block", 16);
    siege.assert_withstood();
}

/// Votes must take time, or the next leader would have executed each hostile block already.
#[test]
fn updates_that_are_hidden_behind_a_forgery_are_saved() {
    let builder = Cluster::builder().zone(&Zone::new(200)).args(["--delay-ms", "25"]);
    let siege = Siege::of(builder, NEIGHBOURS, "starve");
    siege.has_led("hid updates behind a forgery", 4);
    siege.assert_withstood();
}

#[test]
fn leaders_that_drag_out_every_view_and_help_with_nothing_lose_nothing_for_others() {
    let siege = Siege::by(NEIGHBOURS, "grind");
    siege.has_led("wasted a view", 4);
    siege.assert_withstood();
}

#[test]
fn leaders_that_stuff_their_blocks_with_a_registrars_updates_lose_nothing_for_others() {
    let siege = Siege::by(CHAIRS, "stuff");
    let is_stuffed = |_| {
        let asked = siege.cluster.ask(1, "stuffed-7-0-0.quill.", Rtype::NS);
        asked.is_ok_and(|reply| reply.rcode == Rcode::NOERROR)
    };
    siege.lead_until("a stuffed name has been in the zone", is_stuffed, || {});
    siege.has_led("stuffed a block", 2);
    siege.assert_withstood();
}

#[test]
fn censors_lose_their_turns() {
    let siege = Siege::by(CHAIRS, "censor");
    siege.both_are_benched().has_led("left waiting updates out", 2);
    siege.assert_withstood();
}

#[test]
fn hasty_censors_keep_no_update_out() {
    let siege = Siege::by(CHAIRS, "hasty-censor");
    siege.both_are_benched().has_led("left waiting updates out", 2);
    siege.assert_withstood();
}

/// The timeouts are long, so that a busy machine cannot make an honest leader really slow.
#[test]
fn honest_leaders_cannot_be_framed() {
    let builder = Cluster::builder().zone(&Zone::new(200)).args(["--site-delay", "200ms"]);
    let siege = Siege::of(builder, APART, "frame");
    siege.has_done("complained of an honest leader", 32);
    siege.has_done("voted to nullify an honest leader's view", 256);
    let out = siege.not_leading();
    assert!(out.iter().all(|site| siege.gang.contains(site)), "{out:?} have lost their turns");
    siege.assert_withstood();
}

#[test]
fn two_blocks_for_one_height_make_one_history() {
    let siege = Siege::by(NEIGHBOURS, "equivocate");
    siege.has_led("sent a second block", 2).has_led("voted for two blocks", 4);
    siege.assert_withstood();
}

#[test]
fn forged_updates_take_no_effect_and_hide_no_real_one() {
    let siege = Siege::by(CHAIRS, "forge-updates");
    siege.has_led("proposed forged updates", 8);
    siege.load.wait_for_rounds(2);
    for site in siege.honest() {
        let reply = siege.cluster.query(site, &format!("{FORGED_LABEL}.quill."), Rtype::NS);
        assert_eq!(reply.rcode, Rcode::NXDOMAIN, "site {site}");
    }
    siege.assert_withstood();
}

#[test]
fn false_block_times_move_the_clock_by_seconds_at_most() {
    let siege = Siege::by(NEIGHBOURS, "false-time");
    // A signature ends a lifetime after the latest date that the log has had.
    let ahead_s = || {
        let reply = siege.cluster.query(1, "quill.", Rtype::SOA);
        let rdata = &reply.records(Rtype::RRSIG).next()?.rdata;
        let [expiration, inception] = [8, 12].map(|at| rdata[at..at + 4].try_into().unwrap());
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
        let lifetime_s = septet_ledger::Settings::default().signature_lifetime_s;
        let ahead_s = i64::from(u32::from_be_bytes(expiration) - lifetime_s) - now_s as i64;
        assert!((-1800..=1 + MAX_CLOCK_SKEW_MS as i64 / 1000).contains(&ahead_s), "{ahead_s} s");
        // That end never goes back. The start does, as it lies 25 hours before the log's date.
        let behind_s = now_s as i64 - i64::from(u32::from_be_bytes(inception)) - 25 * 3600;
        assert!(behind_s <= 1800, "the date is {behind_s} s behind");
        Some(ahead_s)
    };
    siege.lead_until("the clock has been pushed ahead", |_| ahead_s() > Some(2), || {});
    siege.has_led("proposed a false time", 2).has_done("reported a false uptime", 16);
    siege.load.wait_for_rounds(2);
    wait_until("the clock has been read again", || ahead_s().is_some());
    siege.assert_withstood();
}

/// Site 7 runs twice with one set of keys, each copy linked to some of its peers and unaware of
/// the other. With site 6 equivocating too, both copies vote, lead, sign and grant.
#[test]
fn twins_of_one_site_are_one_voice() {
    let siege = Siege::by(NEIGHBOURS, "equivocate");
    let (cluster, ports) = (&siege.cluster, Ports::reserve().unwrap());
    cluster.kill(7);
    let pid_file = cluster.site_dir(7).join("replica.pid");
    wait_until("the warden has removed the pid file", || !pid_file.exists());
    let twin = cluster.dir().join("twin");
    let mut copy = Command::new("cp");
    assert!(copy.arg("-a").arg(cluster.site_dir(7)).arg(&twin).status().unwrap().success());
    let (dns, http) = (ports.first(), ports.first() + 1);
    let config = format!(
        "id = 7\ndns_listen = [\"127.0.0.1:{dns}\"]\nhttp_listen = \"127.0.0.1:{http}\"\n\
         peer_listen = \"127.0.0.2\"\ndns_redirected = true\nworkers = 1\n"
    );
    fs::write(twin.join("site.toml"), config).unwrap();

    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).arg(cluster.septet().get_program());
    command.args(["site", "run", "--dir"]).arg(&twin).stdout(Stdio::null());
    let mut warden = command.stderr(Stdio::null()).spawn().unwrap();
    let votes = |log: &str| log.matches(" voting ").count();
    let before = votes(&cluster.log(7));
    wait_until("the twin votes", || {
        votes(&fs::read_to_string(twin.join("site.log")).unwrap()) > before
    });
    cluster.start(7);
    wait_until("the original votes too", || votes(&cluster.log(7)) > before);
    siege.assert_withstood();
    warden.kill().and_then(|()| warden.wait()).unwrap();
}
