//! Who gets a transfer, and of which version. The lab has Knot and NSD judge TSIG and NOTIFY.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use domain::base::iana::{Rcode, Rtype};
use domain::base::{Message, MessageBuilder, ParsedName};
use domain::rdata::{AllRecordData, tsig::Time48};
use domain::tsig::{Algorithm, ClientTransaction, Key};
use septet_server::settings::{Allow, Notify, Secondaries, Secret, TsigKey};
use septet_server::{Exposed, Journal, Options, Serials, Served, Settings, View, uptime};
use septet_zone::proof::{ProvenLeaf, Wants};
use septet_zone::testing::LocalSigner;
use septet_zone::trie::{Prefix, Segment};
use septet_zone::{Name, Pending, Snapshot, Validity};

use crate::{fixture::*, views};

const EXTENDED_ERROR: u16 = 15;

/// The delegations numbered from `serial`, sealed at `height`.
fn version(serial: u32, height: u64) -> View {
    version_with(serial, height, None)
}

fn version_with(serial: u32, height: u64, pending: Option<Pending>) -> View {
    version_in(0, serial, height, pending)
}

/// Each `history` has other delegations. The key of the pauses stands for it.
fn version_in(history: u8, serial: u32, height: u64, pending: Option<Pending>) -> View {
    let first = serial + 100 * u32::from(history);
    let lines = (first..first + 2000).map(|i| format!("d{i} NS ns.d{i}\nns.d{i} A 192.0.2.1\n"));
    version_of(&String::from_iter(lines), history, serial, height, pending)
}

fn version_of(
    lines: &str,
    history: u8,
    serial: u32,
    height: u64,
    pending: Option<Pending>,
) -> View {
    let signer = LocalSigner::new(Validity { inception: 1000, expiration: 2000 });
    let origin: Name = "quill.".parse().unwrap();
    let text = format!("$TTL 60\n@ SOA ns.example. x {serial} 1 1 1 1\n@ NS ns.example.\n{lines}");
    let trie = signer.sign_zone(&origin, &text);
    let mut seal = signer.seal(&origin, &trie, height);
    seal.claim.pending = pending;
    let any = ProvenLeaf::of(&trie, trie.last().unwrap().0).unwrap();
    let pauses = Some(ProvenLeaf { key: [history; _], value: Vec::new(), ..any });
    let snapshot = Snapshot::new(origin, signer.key(), trie, seal);
    View::settled(Served { snapshot, books_root: [0; 32], roster: vec![], pauses })
}

fn serving(secondaries: Secondaries) -> Fixture {
    let fixture = Fixture::set(Settings { secondaries, ..Settings::default() });
    fixture.exposed.publish(version(1, 1));
    fixture
}

fn axfr() -> Vec<u8> {
    message(1, 0, Rtype::AXFR.to_int() as u8)
}

fn ixfr(serial: u32) -> Vec<u8> {
    let mut query = message(1, 0, Rtype::IXFR.to_int() as u8);
    query[9] = 1;
    let soa = [0xc0, 12, 0, 6, 0, 1, 0, 0, 0, 0, 0, 22, 0, 0];
    [&query, &soa[..], &serial.to_be_bytes(), &[0; 16]].concat()
}

fn records(reply: &[u8]) -> Vec<String> {
    let answer = Message::from_slice(reply).unwrap().answer().unwrap();
    let records = answer.into_records::<AllRecordData<_, ParsedName<_>>>();
    records.map(|record| record.unwrap().to_string()).collect()
}

/// The runs of records between the SOAs of a transfer that has this many of them.
fn runs(tcp: &Tcp, mut received: Vec<String>, soas: usize) -> Vec<BTreeSet<String>> {
    let is_soa = |record: &String| record.contains(" IN SOA ");
    while received.iter().filter(|record| is_soa(record)).count() < soas {
        received.extend(records(&tcp.receive()));
    }
    assert_eq!(received.first(), received.last());
    let runs = received.split(is_soa).filter(|run| !run.is_empty());
    runs.map(|run| run.iter().cloned().collect()).collect()
}

fn whole(tcp: &Tcp, query: &[u8]) -> BTreeSet<String> {
    runs(tcp, records(&tcp.ask(query)), 2).remove(0)
}

#[test]
fn a_transfer_keeps_its_version_and_an_ixfr_leads_from_there_to_the_next() {
    let fixture = serving(Secondaries::default());
    let tcp = Tcp::to(fixture.address);
    let first = whole(&tcp, &axfr());
    assert!(first.len() > 4 * 2000);

    // A new seal under the same serial.
    fixture.exposed.publish(version(1, 2));
    let begun = records(&tcp.ask(&axfr()));
    fixture.exposed.publish(version(5, 3));
    assert_eq!(runs(&tcp, begun, 2), std::slice::from_ref(&first));

    let [deleted, added] = runs(&tcp, records(&tcp.ask(&ixfr(1))), 4).try_into().unwrap();
    assert!(deleted.is_subset(&first) && added.is_disjoint(&first) && added.len() < 100);
    let second = whole(&tcp, &axfr());
    assert_eq!(&(&first - &deleted) | &added, second);

    assert_eq!(whole(&tcp, &ixfr(3)), second, "no secondary was given that serial");
    assert_eq!(records(&tcp.ask(&ixfr(5))).len(), 1);
    assert_eq!(records(&Udp::to(fixture.address).ask(&ixfr(1))).len(), 1);
}

#[test]
fn a_transfer_counts_as_running_until_a_stop_can_no_longer_cut_it_off() {
    let fixture = serving(Secondaries::default());
    let tcp = Tcp::to(fixture.address);
    socket2::SockRef::from(&tcp.0).set_recv_buffer_size(64 << 10).unwrap();
    let mut received = records(&tcp.ask(&axfr()));
    assert!(septet_server::is_transferring());
    while septet_server::is_transferring() && received.first() != received.last() {
        received.extend(records(&tcp.receive()));
        std::thread::sleep(Duration::from_millis(20));
    }
    wait_until("it has ended", || !septet_server::is_transferring());
    drop(fixture);
    assert!(runs(&tcp, received, 2)[0].len() > 4 * 2000);
}

#[test]
fn between_two_ticks_a_transfer_waits_for_the_next_although_no_view_exposes_just_that() {
    let after_tick = |serial, since_height| {
        let pending = Pending { versions: 1.try_into().unwrap(), since_height };
        let last_exact = version(serial, since_height).exposed;
        View { last_exact, ..version_with(serial, since_height + 1, Some(pending)) }
    };
    let fixture = serving(Secondaries { max_transfers: 1, ..Secondaries::default() });
    let start_waiting = || {
        let tcps = [(); 2].map(|()| Tcp::to(fixture.address));
        tcps.iter().for_each(|tcp| tcp.send(&axfr()));
        let is_refused = |tcp: &Tcp| {
            tcp.0.set_nonblocking(true).unwrap();
            (tcp.0.peek(&mut [0]).is_ok(), tcp.0.set_nonblocking(false).unwrap()).0
        };
        wait_until("one finds the only place taken", || tcps.iter().any(is_refused));
        tcps.into_iter().find(|tcp| !is_refused(tcp)).expect("the other waits")
    };
    fixture.exposed.publish(after_tick(1, 1));
    let tcp = start_waiting();
    fixture.exposed.publish(View { cut_off: true, ..after_tick(1, 1) });
    assert_eq!(id_and_rcode(&tcp.receive()).1, Rcode::SERVFAIL);

    fixture.exposed.publish(after_tick(1, 1));
    let tcp = start_waiting();
    fixture.exposed.publish(after_tick(2, 7));
    let zone = runs(&tcp, Vec::new(), 2).remove(0);
    assert!(zone.iter().any(|it| it.contains("height=7") && !it.contains("pending")));
}

#[test]
fn no_ixfr_starts_from_a_version_between_two_ticks_to_which_the_site_has_leapt() {
    let secondary = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let notify = vec![Notify { to: secondary.local_addr().unwrap(), from: None, key: None }];
    let serials = Serials::new(&Secondaries { notify, ..Secondaries::default() });
    let pending = Pending { versions: 1.try_into().unwrap(), since_height: 1 };
    serials.push(version_with(1, 2, Some(pending)).exposed.unwrap(), 1);
    let options = Options { serials: serials.into(), ..Options::default() };
    let fixture = Fixture::with(options, bind_in_order());
    fixture.exposed.publish(version(2, 3));
    assert!(whole(&Tcp::to(fixture.address), &ixfr(1)).len() > 4 * 2000);
}

#[test]
fn a_version_that_is_too_far_behind_is_forgotten() {
    let fixture = serving(Secondaries { ixfr_leaves: 10, ..Secondaries::default() });
    whole(&Tcp::to(fixture.address), &axfr());
    let first = std::sync::Arc::downgrade(&fixture.exposed.current().unwrap());
    fixture.exposed.publish(version(20, 2));
    wait_until("it is freed", || first.strong_count() == 0);
    assert!(whole(&Tcp::to(fixture.address), &ixfr(1)).len() > 4 * 2000);
}

/// Bug 2210. One leaf changes, and it has 40 kB.
#[test]
fn a_large_leaf_counts_as_many_towards_what_is_kept() {
    let provider = |serial: u32| {
        let hosts =
            (0..1500).map(|k| format!("ns{k}.p A 192.0.2.{}\n", if k == 0 { serial } else { 0 }));
        version_of(
            &format!("p NS a.\n{}", String::from_iter(hosts)),
            0,
            serial,
            serial.into(),
            None,
        )
    };
    let notify = vec![Notify { to: ([127, 0, 0, 1], 9).into(), from: None, key: None }];
    let secondaries = Secondaries { ixfr_leaves: 20, ..Secondaries::default() };
    let serials = Serials::new(&Secondaries { notify, ..secondaries.clone() });
    let [old, new] = [2, 3].map(|serial| provider(serial).exposed.unwrap());
    let changed = old.snapshot.trie().diff(new.snapshot.trie());
    let changes = changed.map(|(key, [_, new])| (key, new.as_deref().map(Bytes::copy_from_slice)));
    let (leaves, kept) = (Serials::leaves_in(&changes.collect()), Arc::downgrade(&old));
    serials.push(old, 0);
    serials.push(new, leaves);
    assert_eq!(kept.strong_count(), 0, "it is kept for notified secondaries");

    let fixture = serving(secondaries);
    fixture.exposed.publish(provider(2));
    whole(&Tcp::to(fixture.address), &axfr());
    fixture.exposed.publish(provider(3));
    assert!(whole(&Tcp::to(fixture.address), &ixfr(2)).len() > 1500, "it is kept for an IXFR");
}

#[test]
fn each_refusal_gives_its_reason() {
    let refusal = |client: &dyn Client| {
        let reply = client.ask(&with_edns(axfr()));
        assert!(records(&reply).is_empty());
        (id_and_rcode(&reply).1, option(&reply, EXTENDED_ERROR).unwrap()[1])
    };
    let secret = Secret("c2l4dGVlbiBieXRlcywgb3IgbW9yZQ==".into());
    let keys = vec![TsigKey { name: "k".into(), algorithm: "hmac-sha256".into(), secret }];
    for (from, key) in [("192.0.2.0/24", None), ("127.0.0.1/32", Some("k".into()))] {
        let allow = vec![Allow { from: from.parse().unwrap(), key }];
        let fixture = serving(Secondaries { allow, keys: keys.clone(), ..Secondaries::default() });
        assert_eq!(refusal(&Tcp::to(fixture.address)), (Rcode::REFUSED, 18));
    }
    let fixture = serving(Secondaries { max_transfers: 0, ..Secondaries::default() });
    assert_eq!(refusal(&Tcp::to(fixture.address)), (Rcode::SERVFAIL, 0));
    assert_eq!(refusal(&Udp::to(fixture.address)), (Rcode::NOTIMP, 21));
    fixture.exposed.publish(View { cut_off: true, ..version(1, 1) });
    assert_eq!(refusal(&Tcp::to(fixture.address)), (Rcode::SERVFAIL, 14));
}

/// Its id was changed after it was signed.
fn signed_soa_query() -> (Secondaries, Vec<u8>, ClientTransaction<Key>) {
    let secret = Secret("AAAAAAAAAAAAAAAAAAAAAA==".into());
    let keys = vec![TsigKey { name: "k".into(), algorithm: "hmac-sha256".into(), secret }];
    let key = Key::new(Algorithm::Sha256, &[0; 16], "k".parse().unwrap(), None, None).unwrap();
    let mut query = MessageBuilder::new_vec().question();
    query.push(("quill.".parse::<Name>().unwrap(), Rtype::SOA)).unwrap();
    let mut query = query.additional();
    let signed = ClientTransaction::request(key, &mut query, Time48::now()).unwrap();
    query.header_mut().set_id(7);
    (Secondaries { keys, ..Secondaries::default() }, query.finish(), signed)
}

#[test]
fn a_signed_query_whose_id_a_forwarder_changed_is_answered_under_the_new_id() {
    let (secondaries, query, signed) = signed_soa_query();
    let fixture = serving(secondaries);
    let reply = Tcp::to(fixture.address).ask(&query);
    assert_eq!(id_and_rcode(&reply), (7, Rcode::NOERROR));
    signed.answer(&mut Message::from_octets(reply).unwrap(), Time48::now()).unwrap();
}

fn journal_of(versions: &[View], max_bytes: usize) -> Arc<Journal> {
    let journal = Arc::new(Journal::new(max_bytes, |one, other| {
        one.pauses.as_ref().map(|it| it.key) == other.pauses.as_ref().map(|it| it.key)
    }));
    versions.iter().for_each(|it| journal.record(it.exposed.as_ref().unwrap()));
    journal
}

/// All records of a server that has this `journal` and `view`, and what it makes of the `copy` of a serial.
/// None if it sends the whole zone instead.
fn patched(
    journal: Option<Arc<Journal>>,
    view: &View,
    copy: Option<(u32, &BTreeSet<String>)>,
) -> Option<BTreeSet<String>> {
    let options = Options { serials: Serials::of(journal).into(), ..Options::default() };
    let fixture = Fixture::with(options, bind_in_order());
    fixture.exposed.publish(view.clone());
    let tcp = Tcp::to(fixture.address);
    let Some((serial, copy)) = copy else { return Some(whole(&tcp, &axfr())) };
    let first = Some(records(&tcp.ask(&ixfr(serial)))).filter(|it| it[1].contains(" IN SOA "))?;
    let [deleted, added] = &runs(&tcp, first, 4)[..] else { panic!("it has one step") };
    assert!(deleted.is_subset(copy));
    Some(&(copy - deleted) | added)
}

#[test]
fn a_journal_gives_an_ixfr_from_what_another_primary_sent_also_after_it_was_handed_over() {
    let versions = [(1, 1), (2, 2), (2, 3), (3, 4), (3, 5), (4, 6)].map(|it| version(it.0, it.1));
    let copy = |at: usize| patched(None, &versions[at], None).unwrap();
    let (old, new) = (journal_of(&versions[..5], 1 << 20), journal_of(&[], 1 << 20));
    // The entries come before the successor has a version of its own.
    let mut bytes = vec![0; old.extent().0];
    old.hand_over(None, &mut bytes[..]).unwrap_err();
    new.take_over(&bytes[..]).unwrap_err();
    versions[4..].iter().for_each(|it| new.record(it.exposed.as_ref().unwrap()));
    for (serial, at) in [(1, 0), (2, 1), (3, 3)] {
        assert!(
            patched(Some(new.clone()), &versions[5], Some((serial, &copy(at)))) == Some(copy(5))
        );
    }
}

/// Bug 687. The site fails after serial 3, and the successor has got either no version or serial 4.
#[test]
fn a_successor_knows_the_serials_that_its_predecessor_got_while_it_started() {
    let versions = [1, 2, 3, 4, 5].map(|it| version(it, it.into()));
    let copy = |at: usize| patched(None, &versions[at], None).unwrap();
    for own in [&[], &versions[3..4]] {
        let (old, new) = (journal_of(&versions[..3], 1 << 20), journal_of(own, 1 << 20));
        let (head, (reader, writer)) = (versions[0].exposed.clone(), std::io::pipe().unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| old.hand_over(head.clone(), writer));
            new.take_over_until(reader, head.clone(), || true).unwrap();
        });
        new.record(versions[4].exposed.as_ref().unwrap());
        for (serial, at) in [(1, 0), (2, 1), (3, 2)] {
            let patched = patched(Some(new.clone()), &versions[4], Some((serial, &copy(at))));
            assert!(patched == Some(copy(4)), "serial {serial} is forgotten");
        }
    }
}

#[test]
fn a_journal_that_is_full_or_was_handed_a_forgery_gives_the_whole_zone() {
    let versions = [1, 2, 3].map(|it| version(it, it.into()));
    let copy = patched(None, &versions[0], None).unwrap();
    let is_incremental = |journal| patched(Some(journal), &versions[2], Some((1, &copy))).is_some();
    let full = journal_of(&versions, 1 << 20);
    assert!(!is_incremental(journal_of(&versions, full.extent().0 - 1)));

    let mut bytes = vec![0; full.extent().0];
    full.hand_over(None, &mut bytes[..]).unwrap_err();
    for flipped in [0, 1] {
        let address = bytes.windows(4).position(|it| it[..3] == [192, 0, 2]).unwrap();
        bytes[address + 3] ^= flipped;
        let new = journal_of(&versions[2..], 1 << 20);
        new.take_over(&bytes[..]).unwrap();
        assert_eq!(is_incremental(new), flipped == 0);
    }
}

#[test]
fn a_predecessor_cannot_pass_off_a_version_of_a_lost_history() {
    let own = [2, 3, 4].map(|it| version_in(1, it, it.into(), None));
    let copy = |at: usize| patched(None, &own[at], None).unwrap();
    // The second also tries to hide the successor's own entries behind a higher serial.
    for lost_serial in [2, 9] {
        let hostile = Journal::new(1 << 20, |_, _| true);
        for view in [&version(lost_serial, 2), &own[1]] {
            hostile.record(view.exposed.as_ref().unwrap());
        }
        let (mut bytes, new) = (vec![0; hostile.extent().0], journal_of(&own[1..], 1 << 20));
        hostile.hand_over(None, &mut bytes[..]).unwrap_err();
        new.take_over(&bytes[..]).unwrap();
        assert!(patched(Some(new.clone()), &own[2], Some((2, &copy(0)))).is_none());
        assert!(patched(Some(new), &own[2], Some((3, &copy(1)))) == Some(copy(2)));
    }
}

#[test]
fn recording_a_version_does_none_of_the_journals_work_and_readers_miss_nothing() {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    static COMPARED: AtomicUsize = AtomicUsize::new(0);
    let journal = Arc::new(Journal::new(1 << 20, |_, _| {
        COMPARED.fetch_add(1, Relaxed);
        true
    }));
    let views = [1, 2, 3].map(|it| version(it, it.into()));
    let record = |at: usize| journal.record(views[at].exposed.as_ref().unwrap());
    (0..2).for_each(record);
    assert_eq!(COMPARED.load(Relaxed), 0, "the thread that queries wait for has made an entry");
    journal.catch_up();
    assert_eq!(COMPARED.load(Relaxed), 1);
    record(2);
    let copy = |at: usize| patched(None, &views[at], None).unwrap();
    assert_eq!(journal.extent(), journal_of(&views, 1 << 20).extent());
    assert!(patched(Some(journal), &views[2], Some((2, &copy(1)))) == Some(copy(2)));
}

#[test]
fn a_process_that_outlives_a_rollback_transfers_only_the_new_history() {
    let lost = [1, 2].map(|it| version(it, it.into()));
    let new = [2, 3].map(|it| version_in(1, it, (it + 1).into(), None));
    let journal = journal_of(&lost, 1 << 20);
    let serials = Serials::of(Some(journal.clone())).into();
    let fixture = Fixture::with(Options { serials, ..Options::default() }, bind_in_order());
    let transfer = |view: &View| {
        journal.record(view.exposed.as_ref().unwrap());
        fixture.exposed.publish(view.clone());
        whole(&Tcp::to(fixture.address), &axfr())
    };
    let [before, copy, last] = [&lost[1], &new[0], &new[1]].map(transfer);
    assert!(before != copy && Some(&copy) == patched(None, &new[0], None).as_ref());
    assert!(patched(Some(journal), &new[1], Some((2, &copy))) == Some(last));
}

#[test]
fn no_ixfr_comes_in_the_second_of_the_transfer_before_it_even_from_another_primary() {
    let primaries = [(); 2].map(|()| serving(Secondaries::default()));
    let connections = primaries.each_ref().map(|it| Tcp::to(it.address));
    connections.iter().for_each(|tcp| drop(whole(tcp, &axfr())));
    primaries.iter().for_each(|it| it.exposed.publish(version(2, 2)));
    let second = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for tcp in connections {
        let before = second();
        runs(&tcp, records(&tcp.ask(&ixfr(1))), 4);
        assert!(second() > before);
    }
}

/// An AXFR, an IXFR from the serial that is served and from an older one, and a signed query for the SOA.
fn all_requests() -> (Secondaries, [Vec<u8>; 4]) {
    let (secondaries, query, _) = signed_soa_query();
    (secondaries, [axfr(), ixfr(1), ixfr(0), query])
}

#[test]
fn a_secondary_gets_nothing_from_a_view_whose_lease_ran_out_before_it_asked() {
    let (secondaries, requests) = all_requests();
    let fixture = serving(secondaries);
    let (lease_until, wait_limit) = (uptime(), Duration::from_millis(50));
    fixture.exposed.publish(View { lease_until, wait_limit, ..version(1, 1) });
    for request in &requests {
        assert_eq!(id_and_rcode(&Tcp::to(fixture.address).ask(request)).1, Rcode::SERVFAIL);
    }
    for request in &requests[1..] {
        assert_eq!(id_and_rcode(&Udp::to(fixture.address).ask(request)).1, Rcode::SERVFAIL);
    }
}

#[test]
fn a_mirror_asks_its_replica_and_gives_a_secondary_all_that_was_fenced_by_then() {
    let (secondaries, requests) = all_requests();
    let settings = Settings { secondaries, ..Settings::default() };
    let options = Options { settings, limits: patient(), ..Options::default() };
    let fixture = Fixture::showing(Exposed::on_demand(), options, bind_in_order());
    let [old, new] = [1, 2].map(|it| View { wait_limit: PATIENCE, ..version(it, it.into()) });
    for request in requests {
        let (tcp, lease_until) = (Tcp::to(fixture.address), uptime());
        fixture.exposed.publish(View { lease_until, ..old.clone() });
        tcp.send(&request);
        wait_until("it asks", || fixture.exposed.demand().latest() > lease_until);
        fixture.exposed.publish(View { fenced: 2, ..old.clone() });
        std::thread::sleep(Duration::from_millis(50));
        fixture.exposed.publish(new.clone());
        let soa = records(&tcp.receive()).remove(0);
        assert!(soa.ends_with(" 2 1 1 1 1"), "{soa}");
    }
}

fn between_ticks(serial: u32, height: u64) -> View {
    let pending = Pending { versions: 1.try_into().unwrap(), since_height: height - 1 };
    version_with(serial, height, Some(pending))
}

#[test]
fn an_ixfr_is_refused_in_time_by_a_site_that_has_not_seen_the_last_tick() {
    let fixture = serving(Secondaries::default());
    fixture.exposed.publish(between_ticks(2, 3));
    assert_eq!(id_and_rcode(&Tcp::to(fixture.address).ask(&ixfr(1))).1, Rcode::SERVFAIL);
}

#[test]
fn an_axfr_asks_for_a_tick_and_an_ixfr_takes_the_last() {
    let fixture = serving(Secondaries::default());
    fixture.exposed.publish(View { last_exact: version(2, 2).exposed, ..between_ticks(2, 3) });
    let tcp = Tcp::to(fixture.address);
    assert!(whole(&tcp, &ixfr(1)).iter().any(|it| it.contains("height=2")));
    assert_eq!(fixture.exposed.take_wanted_tick(), None);

    tcp.send(&axfr());
    wait_until("it asks", || fixture.exposed.take_wanted_tick() == Some(2));
    fixture.exposed.publish(version(3, 4));
    assert!(runs(&tcp, Vec::new(), 2)[0].iter().any(|it| it.contains("height=4")));
}

#[test]
fn an_ixfr_that_finds_no_place_is_refused_in_time() {
    let fixture = serving(Secondaries { max_transfers: 0, ..Secondaries::default() });
    assert_eq!(id_and_rcode(&Tcp::to(fixture.address).ask(&ixfr(0))).1, Rcode::SERVFAIL);
}

#[test]
fn an_axfr_that_waits_for_the_tick_takes_no_place_from_an_ixfr() {
    let fixture = serving(Secondaries { max_transfers: 1, ..Secondaries::default() });
    fixture.exposed.publish(View { last_exact: version(2, 2).exposed, ..between_ticks(2, 3) });
    let waiting = Tcp::to(fixture.address);
    waiting.send(&axfr());
    std::thread::sleep(Duration::from_millis(200));
    assert_eq!(id_and_rcode(&Tcp::to(fixture.address).ask(&ixfr(1))).1, Rcode::NOERROR);
}

/// `next` as a version of the same trie as `before`, and the bytes of the new segment that it lies in.
fn rewritten(before: &View, next: &View) -> (View, Bytes) {
    let [before, next] = [before, next].map(|it| &it.exposed.as_ref().unwrap().snapshot);
    let changes = before.trie().diff(next.trie());
    let changes = changes.map(|(key, [_, new])| (key, new.as_deref().map(Bytes::copy_from_slice)));
    let (zone, mut bytes) = (before.trie().apply(&changes.collect()), Vec::new());
    zone.write_segment(Prefix::ALL, &mut bytes);
    let bytes = Bytes::from(bytes);
    zone.add_segment(Segment::decode(0, Prefix::ALL, bytes.clone(), zone.salt()).unwrap().into());
    let (origin, seal) = (next.origin().clone(), next.seal().clone());
    let snapshot = Snapshot::new(origin, *next.key(), zone.moved().unwrap(), seal);
    (View::settled(Served { snapshot, books_root: [0; 32], roster: vec![], pauses: None }), bytes)
}

#[test]
fn the_versions_that_secondaries_were_given_keep_no_replaced_segment() {
    let fixture = serving(Secondaries::default());
    let (tcp, mut view) = (Tcp::to(fixture.address), version(1, 1));
    let [first, second, last] = [2, 3, 4].map(|serial| {
        let segment;
        (view, segment) = rewritten(&view, &version(serial, serial.into()));
        fixture.exposed.publish(view.clone());
        (whole(&tcp, &axfr()), segment)
    });
    wait_until("they are freed", || first.1.is_unique() && second.1.is_unique());
    let [deleted, added] = runs(&tcp, records(&tcp.ask(&ixfr(2))), 4).try_into().unwrap();
    assert!(deleted.is_subset(&first.0) && &(&first.0 - &deleted) | &added == last.0);
}

#[test]
fn of_two_readers_that_each_keep_a_whole_replaced_zone_the_older_must_give_up() {
    let mut views = vec![version(1, 1)];
    let mut over_budget = |serial: u32| {
        views.push(rewritten(views.last().unwrap(), &version(serial, serial.into())).0);
        let zones = views[1..].iter().map(|it| it.exposed.as_ref().unwrap().snapshot.trie());
        Vec::from_iter(zones.map(|it| it.is_over_budget()))
    };
    assert_eq!(over_budget(2), [false]);
    assert_eq!(over_budget(3), [false, false]);
    assert_eq!(over_budget(4), [true, false, false]);
}

/// The pauses of both histories are the same, as after a rollback to a young snapshot.
#[test]
fn a_serial_that_has_come_to_name_another_zone_is_transferred_anew() {
    let (fixture, new) = (serving(Secondaries::default()), version_in(1, 1, 2, None));
    whole(&Tcp::to(fixture.address), &axfr());
    fixture.exposed.publish(new.clone());
    assert!(Some(whole(&Tcp::to(fixture.address), &axfr())) == patched(None, &new, None));
}

/// Bug 651.
#[test]
fn a_process_that_misses_a_rollback_still_transfers_the_present_zone() {
    let journal = Arc::new(Journal::new(1 << 20, |_, _| true));
    let serials = Serials::of(Some(journal.clone())).into();
    let fixture = Fixture::with(Options { serials, ..Options::default() }, bind_in_order());
    let [lost, present] = [version(2, 2), version_in(1, 2, 3, None)].map(|view| {
        journal.record(view.exposed.as_ref().unwrap());
        fixture.exposed.publish(view.clone());
        (whole(&Tcp::to(fixture.address), &axfr()), patched(None, &view, None).unwrap())
    });
    assert!(lost.0 == lost.1 && present.0 == present.1);
}

/// Bug 1094.
#[test]
fn in_an_outage_a_secondary_is_refused_the_soa_and_a_guard_at_its_address_is_not() {
    let secondary = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let notify = vec![Notify { to: secondary.local_addr().unwrap(), from: None, key: None }];
    let fixture = serving(Secondaries { notify, ..Secondaries::default() });
    fixture.exposed.publish(views::in_outage());
    let (tcp, soa) = (Tcp::to(fixture.address), views::query(1, "quill.", Rtype::SOA));
    tcp.send(&soa);
    assert_eq!(id_and_rcode(&tcp.receive()).1, Rcode::SERVFAIL);
    for wants in [Wants::Digest, Wants::Proof] {
        tcp.send(&views::asking(wants, 0, &soa));
        assert!(views::is_marked(&tcp.receive()), "{wants:?}");
    }
}

#[test]
fn a_secondary_is_notified_when_the_lease_is_back_and_reminded_after_its_reply() {
    let secondary = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let notify = vec![Notify { to: secondary.local_addr().unwrap(), from: None, key: None }];
    let fixture = serving(Secondaries { notify, ..Secondaries::default() });
    let is_notified_within = |seconds| {
        let mut buffer = [0; 512];
        secondary.set_read_timeout(Some(Duration::from_secs(seconds))).unwrap();
        let Ok((length, site)) = secondary.recv_from(&mut buffer) else { return false };
        buffer[2] |= 0x80;
        secondary.send_to(&buffer[..length], site).is_ok()
    };
    assert!(is_notified_within(60));
    assert!(is_notified_within(60), "it has not fetched the zone, and is not reminded");
    let lapsed = View { lease_until: Duration::ZERO, ..version(2, 2) };
    for unvouched in [View { cut_off: true, ..version(2, 2) }, lapsed] {
        fixture.exposed.publish(unvouched);
        assert!(!is_notified_within(2), "its refresh would be refused");
        fixture.exposed.publish(version(2, 2));
        assert!(is_notified_within(60));
    }
}
