//! Both ends of a mirror's link, joined in memory.

use ed25519_dalek::Signer;
use septet_ledger::{
    RosterProof, Warrant,
    operators::Action,
    testing::{Log, site_key},
};
use septet_protocol::{
    Peer, are_of_one_history,
    mirror::{
        Breach, Bulletin, Cover, Session, Stamp, Subscriber, ToMirror, ToReplica, Voices, best_view,
    },
    pauses::PauseWatch,
    served,
};
use septet_server::{Denials, Fences, Outage, Served, Unsealed, View, Wait};
use septet_zone::{Fact, Seal, Snapshot};
use std::{sync::Arc, time::Duration};

const MS: Duration = Duration::from_millis(1);

/// So many versions, each with another serial.
fn versions<const N: usize>() -> [Arc<Served>; N] {
    let mut log = Log::serving(1, 3);
    std::array::from_fn(|number| {
        let (name, rtype, data) = ("quill.".into(), "TXT".into(), vec![number.to_string()]);
        let mandate = log.mandate(Action::SetRecords { name, rtype, ttl: 60, data });
        log.append(|block| block.mandates.push(mandate));
        served(&log.cluster, &log.versions.last().unwrap().0).unwrap()
    })
}

fn without_seal(version: &Served) -> Arc<Served> {
    let old = &version.snapshot;
    let blank = Seal { signature: [0; 64], ..old.seal().clone() };
    let snapshot = Snapshot::new(old.origin().clone(), *old.key(), old.trie().clone(), blank);
    Arc::new(Served { snapshot, books_root: version.books_root, roster: vec![], pauses: None })
}

fn leased(version: &Arc<Served>, until_ms: u32) -> View {
    let (exposed, fenced) = (Some(version.clone()), version.height());
    View { exposed, fenced, lease_until: until_ms * MS, wait_limit: 500 * MS, ..View::default() }
}

/// The replica's clock is a second ahead of the mirror's.
struct Link(Subscriber, Session);

impl Link {
    fn new(first: &Arc<Served>) -> Self {
        Self(Subscriber::new(first.clone(), [0; 16]), Session::new(first.clone()))
    }

    fn ask(&mut self, at_ms: u32) -> &mut Self {
        let ToReplica::Ask(stamp) = self.1.ask(at_ms * MS) else { panic!("that is no ask") };
        self.0.hear(stamp, (at_ms + 1_000) * MS);
        self
    }

    fn tell(&mut self, view: &View) -> Result<View, Breach> {
        if let Some(news) = self.0.news(&Bulletin::of(view.clone().into(), &[])) {
            for message in news.deltas.iter().flat_map(|it| it.messages()).chain(news.view) {
                self.1.receive(borsh::from_slice(&message).unwrap())?;
            }
        }
        Ok(best_view([&self.1].into_iter(), Duration::ZERO))
    }
}

fn waits(view: &View, arrived_ms: u32) -> bool {
    !view.ends(&Wait::new(arrived_ms * MS), arrived_ms * MS)
}

#[test]
fn a_reply_covers_only_the_queries_that_came_before_its_ask() {
    let [version] = versions();
    let view = Link::new(&version).ask(10).tell(&leased(&version, 9_000)).unwrap();
    assert_eq!([9, 10, 11].map(|arrived_ms| waits(&view, arrived_ms)), [false, true, true]);
}

#[test]
fn only_the_queries_before_a_spared_ask_are_spared_an_early_fence() {
    let [version] = versions();
    let above = version.height();
    let undecided = Some(septet_server::Undecided { above, spared_until: 1_025 * MS });
    let early = View { fenced: above + 1, undecided, ..leased(&version, 9_000) };
    let view = Link::new(&version).ask(20).ask(30).tell(&early).unwrap();
    assert_eq!([19, 21].map(|ms| view.needed_by(ms * MS)), [above, above + 1].map(Some));
}

#[test]
fn only_the_queries_before_a_current_ask_pass_all_fences() {
    let [version] = versions();
    let (height, current_until) = (version.height(), 1_025 * MS);
    let behind = View { fenced: height + 1, current_until, ..leased(&version, 9_000) };
    let view = Link::new(&version).ask(20).ask(30).tell(&behind).unwrap();
    assert_eq!([19, 21].map(|ms| view.needed_by(ms * MS)), [height, height + 1].map(Some));
}

#[test]
fn a_sublease_counts_from_its_ask_if_it_is_offered_and_ends_with_the_replicas_lease() {
    let [version] = versions();
    let sublease = |view: View| {
        let view = Link::new(&version).ask(10).tell(&view).unwrap();
        assert!(waits(&view, 10) && view.granted_since < 10 * MS, "only a clock makes use of it");
        view.granted_until - view.granted_since
    };
    let offered = |until_ms| View { offers_sublease: true, ..leased(&version, until_ms) };
    assert_eq!(sublease(leased(&version, 9_000)), Duration::ZERO);
    assert_eq!(sublease(offered(9_000)), septet_protocol::leases::SUBLEASE);
    assert_eq!([1_012, 1_010, 1_009].map(offered).map(sublease), [2, 0, 0].map(|ms| ms * MS));
    let clocked = |read_ms: u32| View { clocked: read_ms * MS..1_013 * MS, ..offered(1_011) };
    assert_eq!([1_011, 1_009].map(clocked).map(sublease), [3, 1].map(|ms| ms * MS));
}

#[test]
fn its_replicas_replies_show_a_mirror_a_pause_and_no_delay_feigns_one() {
    let [version] = versions();
    let is_missed = |[paused_ms, delay_ms]: [u32; 2], seen| {
        let (mut link, mut watch) = (Link::new(&version), PauseWatch::new([0; 16], 0));
        for (at_ms, paused_ms, delay_ms) in [(10, 0, 0), (110, paused_ms, delay_ms)] {
            let ToReplica::Ask(stamp) = link.1.ask(at_ms * MS) else { panic!("that is no ask") };
            link.0.hear(stamp, (1_000 + at_ms + paused_ms + delay_ms) * MS);
            link.tell(&leased(&version, 9_000)).unwrap();
            let replica = Peer { site: 1, identity: [1; 32] };
            watch.hear_replica(replica, &link.1, (at_ms + delay_ms + 1) * MS);
        }
        watch.is_one_missed(|_, _| Some(seen), 1_000 * MS)
    };
    assert!(is_missed([50, 0], MS));
    assert!(!is_missed([50, 0], 50 * MS), "its clock saw it");
    assert!(!is_missed([0, 800], MS), "the ask was held up");
}

/// Bug 2242. In the second link the replica's uptime is ahead by half a minute.
#[test]
fn a_pause_that_breaks_the_link_shows_and_a_replica_that_has_moved_feigns_none() {
    let [version] = versions();
    let is_missed = |second_run| {
        let mut watch = PauseWatch::new([0; 16], 0);
        for (at_ms, ahead_ms, run) in [(10, 0, 1), (110, 30_000, second_run)] {
            let subscriber = Subscriber::new(version.clone(), [run; 16]);
            let mut link = Link(subscriber, Session::new(version.clone()));
            let ToReplica::Ask(stamp) = link.1.ask(at_ms * MS) else { panic!("that is no ask") };
            link.0.hear(stamp, (1_000 + at_ms + ahead_ms) * MS);
            link.tell(&leased(&version, 90_000)).unwrap();
            watch.hear_replica(Peer { site: 1, identity: [1; 32] }, &link.1, (at_ms + 1) * MS);
        }
        watch.is_one_missed(|_, _| Some(MS), 1_000 * MS)
    };
    assert_eq!([1, 2].map(is_missed), [true, false]);
}

#[test]
fn a_reply_to_an_ask_that_was_not_made_ends_the_link() {
    let [version] = versions();
    let mut link = Link::new(&version);
    link.ask(10).tell(&leased(&version, 9_000)).unwrap();
    let cover = Cover { leased: Stamp(10_000_001), ..Cover::default() };
    assert_eq!(link.1.receive(ToMirror::Cover(cover)), Err(Breach::Unasked));
}

/// On a slow network every lease has run out when it comes.
#[test]
fn an_ask_waits_for_a_lease_that_covers_its_arrival_whatever_is_asked_after_it() {
    let [version] = versions();
    let mut link = Link::new(&version);
    assert!(waits(&link.ask(10).tell(&leased(&version, 1_005)).unwrap(), 1));
    let view = link.ask(20).ask(30).tell(&leased(&version, 1_025)).unwrap();
    assert_eq!([19, 21].map(|arrived_ms| waits(&view, arrived_ms)), [false, true]);
    assert!(waits(&link.tell(&leased(&version, 0)).unwrap(), 1), "the lease was given back");
}

#[test]
fn an_outage_covers_asks_as_it_does_queries_and_keeps_its_doubts() {
    let [version] = versions();
    let (fact, denials) = (Fact::Records(Default::default()), Denials::Wait { then_refuse: true });
    let (until, doubts) = (1_015 * MS, Fences::of([&fact]));
    let outage = Outage {
        until,
        doubts,
        denials,
        is_serial_sure: false,
        ..Outage::lasting(version.clone())
    };
    let own = View { outage: Some(outage), cut_off: true, ..leased(&version, 0) };
    let mut link = Link::new(&version);
    let view = link.ask(10).tell(&own).unwrap();
    assert_eq!([9, 11].map(|arrived_ms| waits(&view, arrived_ms)), [false, true]);
    let view = link.ask(20).tell(&own).unwrap();
    assert!(!waits(&view, 11) && view.lease_until.is_zero(), "it is refused at once");
    let outage = view.outage.unwrap();
    assert!(outage.until < 10 * MS && outage.doubts.contains(&fact));
    assert_eq!((outage.is_serial_sure, outage.denials), (false, denials));
}

#[test]
fn a_mirror_serves_the_versions_that_are_named_and_not_its_newest() {
    let [old, middle, new] = versions();
    let [first, second] = [Fact::Records, Fact::Nsec3].map(|it| it(Default::default()));
    let own = View {
        unsealed: Some(Unsealed { served: without_seal(&middle), fences: Fences::of([&second]) }),
        fences: Fences::of([&first, &second]),
        fallback: Some(new.clone()),
        fenced: new.height(),
        ..leased(&old, 9_000)
    };
    let view = Link::new(&new).ask(10).tell(&own).unwrap();
    let unsealed = view.unsealed.unwrap();
    let root = |it: Arc<Served>| it.snapshot.trie().root();
    assert_eq!(view.fenced, new.height());
    assert_eq!(
        [view.exposed.unwrap(), unsealed.served, view.fallback.unwrap()].map(root),
        [old, middle, new].map(root)
    );
    let fenced = [view.fences, unsealed.fences].map(|it| [first, second].map(|f| it.contains(&f)));
    assert_eq!(fenced, [[true, true], [false, true]]);
}

#[test]
fn only_what_is_sealed_counts_as_sealed_or_outlasts_the_link() {
    let [old, new] = versions();
    let forged = leased(&without_seal(&new), 9_000);
    assert_eq!(Link::new(&old).ask(10).tell(&forged).err(), Some(Breach::FalseVersion));

    let unsealed = Some(Unsealed { served: without_seal(&new), fences: Fences::default() });
    let mut link = Link::new(&old);
    link.ask(10).tell(&View { unsealed, ..leased(&old, 9_000) }).unwrap();
    assert_eq!(link.1.sealed_leaves().unwrap().root(), old.snapshot.trie().root());
}

#[test]
fn neither_end_keeps_versions_that_are_past() {
    let [first, second, third] = versions();
    let mut link = Link::new(&first);
    for version in [&first, &second, &third] {
        link.ask(10).tell(&leased(version, 9_000)).unwrap();
    }
    assert_eq!([&first, &second].map(Arc::strong_count), [1, 1]);
}

#[test]
fn a_mirror_takes_the_view_that_vouches_and_gives_up_on_a_silent_replica() {
    let [old, new] = versions();
    let [mut one, mut other] = [Link::new(&old), Link::new(&old)];
    let best = |links: [&Link; 2], now_ms| {
        best_view(links.into_iter().map(|it| &it.1), now_ms * MS).exposed.map(|it| it.height())
    };
    one.ask(1_000).tell(&leased(&old, 9_000)).unwrap();
    other.ask(1_000).tell(&leased(&new, 0)).unwrap();
    assert_eq!(best([&one, &other], 1_001), Some(old.height()));
    other.tell(&leased(&new, 9_000)).unwrap();
    assert_eq!(best([&one, &other], 1_001), Some(new.height()));
    other.ask(1_010);
    one.ask(1_150).tell(&leased(&old, 9_000)).unwrap();
    assert_eq!(best([&one, &other], 1_151), Some(old.height()));
    assert_eq!(best([one.ask(1_200), &other], 1_700), None);
}

#[test]
fn a_mirror_heeds_its_own_site_and_drops_an_incarnation_for_good_when_its_successor_replies() {
    let mut log = Log::serving(1, 0);
    let proof = |log: &Log| RosterProof::of(&log.versions.last().unwrap().0);
    let [old, stranger] = [1, 2].map(|it| log.affairs().roster.card(it).unwrap().member.identity);
    let (before, new) = (proof(&log), log.open_refresh(1).identity);
    let mut voices = Voices::new(log.cluster.clone(), 1);
    let heeded = |voices: &Voices| [old, new, stranger].map(|it| voices.heeds(it));

    let mut forged = proof(&log);
    forged.summary.seal.claim.height += 1;
    assert!(!voices.see(forged, 0) && voices.see(before.clone(), 0));
    [old, new, stranger].into_iter().for_each(|it| voices.hear(it));
    assert_eq!(heeded(&voices), [true, false, false]);
    voices.see(proof(&log), 0);
    assert_eq!(heeded(&voices), [true, true, false]);
    log.finish_resharing();
    voices.see(proof(&log), 0);
    assert_eq!(heeded(&voices), [true, true, false]);
    voices.hear(new);
    voices.see(before, 0);
    voices.hear(old);
    assert_eq!(heeded(&voices), [false, true, false]);
}

#[test]
fn a_warrant_counts_only_under_the_sites_own_key_and_until_the_next_incarnation() {
    let mut log = Log::serving(1, 0);
    let proof = |log: &Log| RosterProof::of(&log.versions.last().unwrap().0);
    let warrant = |signer, site, key| {
        let sign = |it: &[u8; 32]| Ok::<_, ()>(site_key(signer).sign(it).to_bytes());
        Warrant::new((&log.cluster.id, site), [key; 32], 1, sign).unwrap()
    };
    let prolonged = Warrant { last_incarnation: 2, ..warrant(1, 1, 4) };
    let warrants = [warrant(1, 1, 1), warrant(2, 1, 2), warrant(2, 2, 3), prolonged];
    let mut voices = Voices::new(log.cluster.clone(), 1);
    let mut heeded = |log: &Log| {
        voices.see(proof(log), 0);
        assert!(!voices.heeds(warrants[0].key));
        let heeded = warrants.map(|it| {
            voices.see_warrant(usize::from(it != warrants[0]), it);
            voices.hear(it.key);
            voices.heeds(it.key)
        });
        assert_eq!(voices.heeds(warrants[0].key), heeded[0], "the other port has displaced it");
        heeded
    };
    assert_eq!(heeded(&log), [true, false, false, false]);
    log.open_refresh(1);
    log.finish_resharing();
    assert_eq!(heeded(&log), [false; 4]);
}

#[test]
fn a_roster_from_before_a_rollback_does_not_outrank_later_ones() {
    let [mut before, mut after] = [(); 2].map(|()| Log::serving(1, 0));
    (0..20).for_each(|_| drop(before.idle(5_000)));
    after.idle(200_000);
    let (new, mut voices) = (after.open_refresh(1).identity, Voices::new(after.cluster.clone(), 1));
    let [old, later] = [before, after].map(|log| RosterProof::of(&log.versions.last().unwrap().0));
    assert!(old.height() > later.height());
    assert!(voices.see(old, 0) && voices.see(later, 0) && voices.heeds(new));
}

#[test]
fn versions_on_both_sides_of_a_rollback_are_not_of_one_history() {
    let newest = |log: &Log| served(&log.cluster, &log.versions.last().unwrap().0).unwrap();
    let [mut lost, mut restored] = [(); 2].map(|()| Log::serving(1, 0));
    let snapshot = newest(&restored);
    lost.idle(5_000);
    (0..3).for_each(|_| drop(restored.idle(200_000)));
    let (lost, restored) = (newest(&lost), newest(&restored));
    assert!(are_of_one_history(&snapshot, &lost) && are_of_one_history(&snapshot, &restored));
    assert!(!are_of_one_history(&lost, &restored));
    let mut disguised = Arc::into_inner(lost).unwrap();
    for pauses in [restored.pauses.clone(), None] {
        disguised.pauses = pauses;
        assert!(!are_of_one_history(&disguised, &restored));
    }
}

#[test]
fn a_set_of_facts_is_sent_once_and_fenced_for_as_long_as_the_replica_does() {
    let [version] = versions();
    let facts = [1, 2, 3].map(|byte| Fact::Records([byte; _]));
    let many = |fact| (0..=255).map(|byte| Fact::Nsec3([byte; _])).chain([fact]).collect();
    let (sets, mut link) = (facts.map(many), Link::new(&version));
    let with = |fences| View { fences, ..leased(&version, 9_000) };
    let mut fenced = |fences: Fences| {
        let view = link.ask(10).tell(&with(fences)).unwrap();
        (facts.map(|it| view.fences.contains(&it)), view.fences.contains_serial())
    };
    assert_eq!(fenced(Fences::everything()), ([true; 3], true));
    assert_eq!(fenced(Fences::around(&sets[..2])), ([true, true, false], true));
    assert_eq!(fenced(Fences::around(&sets[1..])), ([false, true, true], true));
    assert_eq!(
        fenced(Fences::around(&sets[1..]).keeping_serial(true)),
        ([false, true, true], false)
    );
    let news = link.0.news(&Bulletin::of(with(Fences::around(&sets[2..])).into(), &[])).unwrap();
    assert!(news.view.concat().len() < 256);
}

#[test]
fn queries_wait_for_a_slow_incarnation_though_the_other_refuses_at_once() {
    let [version] = versions();
    let [mut slow, mut replaced] = [Link::new(&version), Link::new(&version)];
    slow.ask(1_000).tell(&leased(&version, 9_000)).unwrap();
    slow.ask(1_010);
    replaced
        .ask(1_000)
        .ask(1_150)
        .tell(&View { cut_off: true, ..leased(&version, 2_100) })
        .unwrap();
    assert!(waits(&best_view([&slow.1, &replaced.1].into_iter(), 1_151 * MS), 1_140));
}
