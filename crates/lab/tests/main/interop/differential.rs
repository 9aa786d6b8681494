//! A differential test: rounds of random updates on awkward names. After each round the zone must
//! be the model's and pass three checkers, Knot and NSD must have followed it as secondaries, and
//! they and a guard must answer as the sites do.

use super::{
    history::{Lane, MAX_NAME_BYTES, is_within_hash, wire_bytes},
    knot::Question,
    random::{assert_is_as_modelled, carry_out, names_of, unbound_validates},
    secondaries::{configure, dig_key, serial, transfer},
    *,
};
use outside::Secondary;
use septet_lab::{
    cluster::Guard,
    zone::{Dice, dice},
};
use std::net::SocketAddr;

const LANES: u32 = 24;
/// The updates of each lane, in each round.
const STEPS: [usize; 5] = [12, 1, 12, 3, 12];
const QUESTIONS: usize = 400;

#[test]
fn knot_nsd_a_guard_and_unbound_agree_with_the_sites_after_each_round_of_awkward_updates() {
    let builder = Cluster::builder().sites(4).args(["--refresh", "off"]);
    let cluster = builder.zone_text(ORIGIN, ZONE).start();
    let primary = cluster.dns_address(1);
    let secondaries = [Secondary::knot(ORIGIN, &[primary]), Secondary::nsd(ORIGIN, &[primary])];
    configure(&cluster, &secondaries);
    let guard = Guard::start(&cluster, &["--mode", "fresh"]).unwrap();
    let [knot, nsd] = secondaries.each_ref().map(Secondary::address);
    let peers = [("Knot", knot), ("NSD", nsd), ("the guard", guard.address())];

    let (mut lanes, dice) = (Vec::from_iter((0..LANES).map(Lane::awkward)), &mut dice(1, b'd', 0));
    let (names, mut longest_bytes) = (names_of(&lanes), 0);
    for steps in STEPS {
        carry_out(&cluster, &Vec::from_iter(lanes.iter_mut().map(|lane| lane.plan(steps))));
        settle(&cluster);
        let zone = export(&cluster);
        let mut complaints = complaints(&cluster, &zone);
        complaints.retain(|complaint| !is_only_of_glue(complaint));
        assert!(complaints.is_empty(), "{}", complaints.join("\n"));
        assert_is_as_modelled(&zone, &lanes);
        // Renewal may make a new version at any time, which the secondaries must then fetch.
        while !agree_on_one_version(&cluster, &peers, &names, dice) {}
        assert_eq!(unbound_validates(&cluster, &content(&zone), &names).len(), 4);
        let glue = fields(&zone).filter(|fields| fields[3] == "A");
        longest_bytes = glue.map(|fields| wire_bytes(fields[0])).fold(longest_bytes, usize::max);
    }
    assert_eq!(longest_bytes, 253, "the longest legal name was never in the zone");
}

/// `kzonecheck` objects to a name server in the zone that has no address. Septet allows one.
fn is_only_of_glue(complaint: &str) -> bool {
    let is_harmless =
        |line: &str| line.ends_with("missing glue record") || line == "Error summary:";
    complaint.lines().filter(|line| !line.is_empty()).all(is_harmless)
}

/// False if the zone changed meanwhile. The first two `peers` are the secondaries.
fn agree_on_one_version(
    cluster: &Cluster,
    peers: &[(&str, SocketAddr); 3],
    names: &[String],
    dice: &mut Dice,
) -> bool {
    settle(cluster);
    let primary = cluster.dns_address(1);
    let at_first = serial(primary);
    let has_changed = || cluster.sites().any(|site| serial(cluster.dns_address(site)) != at_first);
    // The seal changes under one serial, and a secondary keeps the one that it was sent.
    let without_seal = |zone: String| {
        Vec::from_iter(zone.lines().filter(|line| !line.starts_with("_seal.")).map(String::from))
    };
    let zone = without_seal(transfer(primary, &[&dig_key()]));
    for &(peer, address) in &peers[..2] {
        wait_until(&format!("{peer} has caught up"), || serial(address) == serial(primary));
        let is_alike = without_seal(transfer(address, &[])) == zone;
        assert!(is_alike || has_changed(), "{peer} holds another zone");
    }
    for site in cluster.sites().cycle().take(QUESTIONS) {
        let mut question = Question::draw(names, dice);
        question.tcp = true;
        // A server may answer these two types with any of a name's RRsets (RFC 8482).
        if wire_bytes(&question.name) > MAX_NAME_BYTES
            || [Rtype::ANY, Rtype::RRSIG].contains(&question.rtype)
        {
            continue;
        }
        let ours = question.ask(cluster.dns_address(site)).0.substance();
        for &(peer, address) in peers {
            // NSD gives no proof for a name below the owner of an NSEC3 record.
            if peer == "NSD" && is_within_hash(&question.name) {
                continue;
            }
            let theirs = question.ask(address).0.substance();
            if ours != theirs && has_changed() {
                return false;
            }
            assert_eq!(ours, theirs, "site {site} (left) and {peer} (right) on {question:?}");
        }
    }
    !has_changed()
}
