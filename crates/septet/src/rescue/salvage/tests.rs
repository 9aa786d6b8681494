use super::*;
use septet_ledger::{Status, operators::Action, rescue::Unsealed, testing::Log};
use septet_zone::Claim;
use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
};

fn newest(log: &Log) -> Version {
    log.versions.last().unwrap().0.clone()
}

/// A successor that is founded after so many hours, and then seals so many versions.
fn founding(log: &mut Log, hours: u64, versions: usize) -> Version {
    log.time_ms += hours * 3_600_000;
    let mut heir = log.successor();
    heir.sign_zone();
    (0..versions).for_each(|_| drop(heir.idle(5_000)));
    newest(&heir)
}

/// The HTTP port of a site 3, which claims `height`, and hands over `version` under `summary`.
fn site(log: &Log, height: u64, summary: Summary, version: &Version) -> SiteCard {
    site_with(log, Status { height, ..Status::default() }, summary, version)
}

fn site_with(log: &Log, status: Status, summary: Summary, version: &Version) -> SiteCard {
    site_with_tail(log, status, summary, version, borsh::to_vec(&Unsealed::default()).unwrap())
}

fn site_with_tail(
    log: &Log,
    status: Status,
    summary: Summary,
    version: &Version,
    tail: Vec<u8>,
) -> SiteCard {
    let status = serde_json::to_vec(&Status { id: 3, ..status }).unwrap();
    let mut state = borsh::to_vec(&summary).unwrap();
    version.state().zone.write_to(&mut state).unwrap();
    version.state().books.write_to(&mut state).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let request = String::from_iter(lines.take_while(|line| !line.is_empty()));
            let body = match () {
                _ if request.contains("/state") => &state,
                _ if request.contains("/unsealed") => &tail,
                _ => &status,
            };
            let length = body.len();
            let head = format!("HTTP/1.0 200 OK\r\nContent-Length: {length}\r\n\r\n");
            let _may_have_hung_up = stream.write_all(&[head.as_bytes(), body].concat());
        }
    });
    let card = log.cluster.genesis.sites[2].clone();
    SiteCard { host: address.ip(), http_port: address.port(), ..card }
}

fn honest_site(log: &Log, version: &Version) -> SiteCard {
    site(log, version.height(), version.summary(), version)
}

/// The claim of the version that a survivor of `log` takes from these sites.
fn found(log: &Log, cards: &[SiteCard], without: &[SiteCard]) -> Result<Option<Claim>> {
    let estate = log.estate();
    let mut search = Search::new(&estate, None, PathBuf::new());
    search.add_cards(cards);
    search.ask_sites(&Vec::from_iter(
        without.iter().map(|card| (card.host, card.http_port).into()),
    ))?;
    Ok(search.newest.map(|it| it.0.seal.claim))
}

#[test]
fn a_liar_that_changes_the_charter_does_not_end_the_search() {
    let mut log = Log::serving(1, 0);
    let [other, version] = [0, 1].map(|hours| founding(&mut log, hours, 0));
    let changed = Summary { charter: other.summary().charter, ..version.summary() };
    let liar = [site(&log, u64::MAX, changed, &version)];
    let cards = [liar[0].clone(), honest_site(&log, &version)];
    let refusal = found(&log, &cards, &[]).unwrap_err().to_string();
    assert!(refusal.contains(&format!(":{}", liar[0].http_port)), "{refusal}");
    assert_eq!(found(&log, &cards, &liar).unwrap(), Some(version.seal().claim));
}

#[test]
fn giving_up_a_liar_gives_up_no_site_that_has_its_number_in_another_cluster() {
    let mut log = Log::serving(1, 0);
    let (old, version) = (newest(&log), founding(&mut log, 1, 0));
    let cards = [site(&log, u64::MAX, old.summary(), &old), honest_site(&log, &version)];
    assert_eq!(found(&log, &cards, &cards[..1]).unwrap(), Some(version.seal().claim));
}

#[test]
fn a_founding_that_was_given_up_does_not_win_by_its_height() {
    let mut log = Log::serving(1, 0);
    let [first, second] = [9, 0].map(|versions| founding(&mut log, 1, versions));
    let cards = [&first, &second].map(|version| honest_site(&log, version));
    assert!(found(&log, &cards, &[]).is_err_and(|it| it.is::<Rivals>()), "dates alone have chosen");
    assert_eq!(found(&log, &cards, &cards[..1]).unwrap(), Some(second.seal().claim));
}

#[test]
fn a_founding_that_was_given_up_is_no_successor_of_the_next() {
    let mut log = Log::serving(1, 0);
    let first = founding(&mut log, 1, 9);
    log.time_ms += 3_600_000;
    let mut second = log.successor();
    second.sign_zone();
    let cards = [honest_site(&log, &first)];
    assert!(found(&second, &cards, &[]).unwrap_err().is::<Rivals>());
    assert_eq!(found(&second, &cards, &cards).unwrap(), None);
}

#[test]
fn a_renewal_is_taken_only_if_it_has_further_updates() {
    let mut log = Log::serving(1, 0);
    let (estate, mut heir) = (log.estate(), log.successor());
    heir.sign_zone();
    let (stored, same) = (newest(&heir), heir.renewal());
    heir.idle(u64::from(Log::LIFETIME_S) * 1_000);
    heir.append(|block| block.sign_more = true);
    let later = heir.renewal();
    let mut search = Search::new(&estate, None, PathBuf::new());
    search.newest = Some((stored.summary(), stored.state().clone()));
    for (renewal, taken) in [(same, &stored), (later.clone(), &later)] {
        search.renewals.push(renewal);
        search.add_renewals().unwrap();
        assert_eq!(&search.newest.as_ref().unwrap().0.seal, taken.seal());
    }
}

/// Five sites of the first founding were only cut off, and kept sealing their idle zone.
#[test]
fn a_founding_that_was_given_up_does_not_win_by_idling_on() {
    for is_above_the_first in [false, true] {
        let mut log = Log::serving(1, 0);
        let mut first = log.successor();
        first.sign_zone();
        log.time_ms += 3_600_000;
        let named = newest(if is_above_the_first { &first } else { &log }).seal().claim.serial;
        let mut second = log.successor_above(named);
        second.sign_zone();
        (0..2).for_each(|_| drop(first.idle(3_600_000)));
        let cards = [&first, &second].map(|founding| honest_site(&log, &newest(founding)));
        assert!(found(&log, &cards, &[]).unwrap_err().is::<Rivals>());
        assert_eq!(found(&log, &cards, &cards[..1]).unwrap(), Some(newest(&second).seal().claim));
    }
}

/// The founding began above a serial that was named, so its own does not seem later than the estate's.
#[test]
fn a_site_that_hands_nothing_over_is_heeded_whichever_serial_was_named() {
    let mut log = Log::serving(1, 0);
    let mut heir = log.successor_above((1 << 31) - 1);
    heir.sign_zone();
    let (version, unusable) = (newest(&heir), newest(&log));
    let Claim { height, serial, .. } = version.seal().claim;
    let status = Status { height, serial: Some(serial), ..Status::default() };
    let card = site_with(&log, status, version.summary(), &unusable);
    assert!(found(&log, &[card], &[]).is_err(), "the first founding's updates are lost");
}

#[test]
fn a_founding_goes_back_from_an_active_key_only_once_the_parent_has_the_old_ds() {
    let mut log = Log::serving(1, 0);
    let (estate, mut heir) = (log.estate(), log.successor());
    let tag = estate.key().public().id().tag;
    let passes = |heir: &Log| {
        let salvaged = estate.with_data_of(heir.state().clone());
        [None, Some(!tag), Some(tag)].map(|said| check_ds(heir.state(), &salvaged, said).is_ok())
    };
    heir.sign_zone();
    let mandate = heir.mandate(Action::RollKey { algorithm: None });
    heir.append(|block| block.mandates.push(mandate));
    heir.idle(5_000);
    heir.finish_resharing();
    heir.idle(5_000);
    assert_eq!(passes(&heir), [true; 3], "the new key is only published");
    heir.idle(8 * 86_400_000);
    assert_eq!(passes(&heir), [false, false, true]);
    let new = heir.affairs().zone_keys().unwrap().signing[1].public;
    let mandate = heir.mandate(Action::RetireKey { tag: new.id().tag, ds_ttl_s: 60 });
    heir.append(|block| block.mandates.push(mandate));
    assert_eq!(passes(&heir), [false, false, true], "the key has only left the CDS");
}

/// Bug 366. So does a site of release 0.1.0, one that stands in, and one that has withdrawn.
#[test]
fn a_site_that_hands_over_only_what_it_has_sealed_must_be_stopped_or_given_up() {
    let mut log = Log::serving(1, 0);
    let version = founding(&mut log, 1, 0);
    let status = Status { height: version.height(), ..Status::default() };
    let cards = [site_with_tail(&log, status, version.summary(), &version, Vec::new())];
    assert!(found(&log, &cards, &[]).unwrap_err().to_string().contains("never sealed"));
    assert_eq!(found(&log, &cards, &cards).unwrap(), None);
}

/// Bug 1260. A testimony has no genesis file.
#[test]
fn blocks_that_cannot_be_verified_are_not_dropped_in_silence() {
    let mut log = Log::serving(1, 0);
    let (estate, mut heir) = (log.estate(), log.successor());
    heir.sign_zone();
    let (sealed, mut search) = (newest(&heir), Search::new(&estate, None, PathBuf::new()));
    assert!(search.state_after(&sealed.summary(), sealed.state()).is_ok());
    heir.append(|_| {});
    search.add_log([heir.blocks.last().unwrap().block().clone().into()], []);
    assert!(search.state_after(&sealed.summary(), sealed.state()).is_err());
}
