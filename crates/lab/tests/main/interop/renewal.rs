//! With signatures that last a minute, an idle zone stays valid.

use super::{
    content, export, fields,
    validators::{Found, assert_secure},
    verified_export,
};
use septet_lab::{Rtype, cluster::Cluster, zone::Zone};
use std::{
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

const LIFETIME_S: u64 = 60;
/// Each signature is due when half its lifetime has passed.
const LAP_S: u64 = LIFETIME_S / 2;

fn unix_s(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap().as_secs()
}

/// When each signature expires, the earliest first.
fn expirations_s(zone: &str) -> Vec<u64> {
    let expiration = |fields: Vec<&str>| {
        let [year, month, day, hour, minute, second] =
            [0..4, 4..6, 6..8, 8..10, 10..12, 12..14].map(|range| &fields[8][range]);
        let time = format!("{year}-{month}-{day}T{hour}:{minute}:{second}Z");
        unix_s(humantime::parse_rfc3339(&time).unwrap())
    };
    let mut times: Vec<_> = fields(zone).filter(|f| f[3] == "RRSIG").map(expiration).collect();
    times.sort();
    times
}

#[test]
fn signatures_are_renewed_evenly_and_long_before_they_expire() {
    let (zone, lifetime) = (Zone::new(500), format!("{LIFETIME_S}s"));
    let cluster = Cluster::builder().zone(&zone).args(["--signature-lifetime", &lifetime]).start();
    let first = verified_export(&cluster);
    let last_of_first_s = *expirations_s(&first).last().unwrap();
    assert!(last_of_first_s <= unix_s(SystemTime::now()) + LIFETIME_S);

    loop {
        let now_s = unix_s(SystemTime::now());
        let left_s = expirations_s(&export(&cluster))[0].saturating_sub(now_s);
        assert!(left_s >= LIFETIME_S / 4, "a signature has only {left_s} s left");
        if now_s > last_of_first_s {
            break;
        }
        thread::sleep(Duration::from_secs(1));
    }

    let last = verified_export(&cluster);
    assert_eq!(content(&last), content(&first));
    let times = expirations_s(&last);
    // In an even spread, each quarter of the signatures takes up a quarter of a lap.
    let quartiles = [0, 1, 2, 3, 4].map(|quarter| times[quarter * (times.len() - 1) / 4]);
    let is_even = quartiles.windows(2).all(|q| (LAP_S / 10..=LAP_S / 2).contains(&(q[1] - q[0])));
    assert!(is_even, "the quartiles of expiry are {quartiles:?}");

    let name = |signed| (0..).map(|i| zone.delegation(i)).find(|d| d.ds.is_some() == signed);
    let cases = [
        (&*name(true).unwrap().name, Rtype::DS, Found::Data),
        (&*name(false).unwrap().name, Rtype::DS, Found::NoData),
        ("q.quill.", Rtype::DS, Found::NoName),
    ];
    assert_secure(&cluster, &cases);
}
