//! What one replica's [`Publication`] shows its queries and tells its peers, for blocks that are not final.

use septet_ledger::{Delays, OrderedDelays, Settings, Site, testing::Log};
use septet_protocol::{
    Peer, Timing,
    leases::{
        Ballot, Bystanders, ConditionalRelease, Fence, Grant, Heights, Leases, Message, Prospect,
        Tip,
    },
    publication::{Circumstances, Event, Progress, Publication, Touched},
};
use septet_server::View;
use septet_zone::{Fact, nsec3};
use std::{ops::RangeInclusive, sync::Arc, time::Duration};

const ME: Site = 2;
const RUN: [u8; 16] = [2; 16];
const MS: Duration = Duration::from_millis(1);

/// Blocks are numbered from the first above the exposed version, which is also their view.
struct Replica {
    log: Log,
    publication: Publication,
    base: Fence,
    now: Duration,
    /// All that it has sent to everybody, and the latest to each peer.
    broadcasts: Vec<Message>,
    renewals: Vec<(Site, Message)>,
}

fn map() -> Delays {
    include_str!("../../../../deploy/world.csv").parse().unwrap()
}

fn fact(block: u64) -> Fact {
    Fact::Records(nsec3::hash(&block.to_be_bytes()))
}

fn bystanders() -> Bystanders {
    Bystanders::all_but([6, 7])
}

fn digest(block: u64) -> [u8; 32] {
    [block as u8; 32]
}

impl Replica {
    fn new(delays: Delays, may_be_paused: bool) -> Self {
        let log = Log::serving(1, 200);
        let (version, base) = (log.versions.last().unwrap().0.clone(), Fence::fetched(log.state()));
        let me = Peer { site: ME, identity: base.roster[usize::from(ME) - 1] };
        let timing = Timing::new(&Settings { delays, ..Settings::default() });
        let mut leases = Leases::new(me, RUN, 5, timing, base.clone());
        leases.on_first_run();
        let publication = Publication::new(log.cluster.clone(), leases, may_be_paused);
        let (now, broadcasts, renewals) = (Duration::from_secs(100), vec![], vec![]);
        let mut replica = Self { log, publication, base, now, broadcasts, renewals };
        replica.take(Event::Executed(replica.tip(0), None));
        replica.take(Event::Stored(version.into()));
        replica.renew(false);
        replica.hear(1..=7, |_| {});
        replica.renew(false);
        replica.broadcasts.clear();
        replica
    }

    fn take(&mut self, event: Event) {
        let progress = Progress { keeps_up: true, is_start_confirmed: true, ..Progress::default() };
        self.publication.handle(event, self.now);
        self.publication.handle(Event::Progressed(progress), self.now);
        let step = self.publication.step(Circumstances::default(), |it| it, self.now);
        for (to, message) in step.messages {
            match self.base.roster.iter().position(|it| Some(*it) == to) {
                Some(index) => self.renewals.push((index as Site + 1, message)),
                None => self.broadcasts.push(message),
            }
        }
    }

    fn renew(&mut self, is_ordering_slow: bool) {
        self.renewals.clear();
        let linked = self.base.roster.clone();
        self.take(Event::Renewal { linked, is_saturated: false, is_ordering_slow });
    }

    /// Each of the other `sites` asks for a grant, and answers an ask of this very moment.
    fn hear(&mut self, sites: RangeInclusive<Site>, change: impl Fn(&mut Grant)) {
        let (floor, asked_at_us) = (Heights::both(self.base.height), self.now.as_micros() as u64);
        let mut grant =
            Grant { to: RUN, asked_at_us, length_us: 100_000, floor, ..Grant::default() };
        change(&mut grant);
        for site in sites.filter(|site| *site != ME) {
            let (ask, grant) = (Some(0), Some(grant));
            let message =
                Message { fenced: floor, released: floor, ask, grant, ..Message::default() };
            let from = Peer { site, identity: self.base.roster[usize::from(site) - 1] };
            self.take(Event::Received(from, message.into()));
        }
    }

    fn tip(&self, block: u64) -> Tip {
        Tip {
            digest: digest(block),
            round: Some(((0, block), bystanders())),
            version: self.base.height + block,
        }
    }

    fn fence(&self, block: u64) -> Fence {
        Fence { height: self.base.height + block, is_next: true, ..self.base.clone() }
    }

    fn touched(&self, facts: Vec<Fact>) -> Touched {
        Some((facts, self.log.versions.last().unwrap().0.seal().claim.serial))
    }

    /// The block is rehearsed and notarized, and this replica votes to finalize it.
    fn vote_for(&mut self, block: u64, facts: Vec<Fact>, change: impl Fn(&mut Prospect)) {
        let (round, parent, fence) = ((0, block), digest(block - 1), Some(self.fence(block)));
        let (digest, may_be_early, is_awaited) = (digest(block), true, true);
        let bystanders = bystanders();
        let mut prospect =
            Prospect { round, digest, parent, bystanders, fence, may_be_early, is_awaited };
        change(&mut prospect);
        self.take(Event::Rehearsed(prospect.into(), self.touched(facts)));
        self.take(Event::Ballot(Ballot::Certified(round, digest)));
        self.take(Event::Ballot(Ballot::Voted(round)));
    }

    fn execute(&mut self, block: u64, facts: Vec<Fact>) {
        let version = Some((self.fence(block).into(), self.touched(facts)));
        self.take(Event::Ballot(Ballot::Finalized((0, block))));
        self.take(Event::Executed(self.tip(block), version));
    }

    fn view(&self) -> &View {
        self.publication.view()
    }

    /// The views that it has said it has fenced, and released.
    fn told(&self) -> (u64, u64) {
        let released = |it: &Message| Some(it.conditional.as_ref()?.round.1);
        let fenced = self.broadcasts.iter().map(|it| it.early.round.1).max();
        (fenced.unwrap_or(0), self.broadcasts.iter().filter_map(released).max().unwrap_or(0))
    }

    /// How many blocks a query waits for that arrived at `time`.
    fn needs(&self, time: Duration) -> Option<u64> {
        self.view().needed_by(time).map(|height| height - self.base.height)
    }
}

#[test]
fn queries_see_an_early_fence_as_soon_as_peers_hear_of_it_and_until_its_view_is_nullified() {
    let mut replica = Replica::new(map(), false);
    replica.vote_for(1, vec![fact(1)], |_| {});
    assert_eq!((replica.told(), replica.needs(replica.now + MS)), ((1, 1), Some(1)));
    let fences = &replica.view().fences;
    assert!(fences.contains(&fact(1)) && !fences.contains(&fact(2)) && !fences.contains_serial());
    assert!(replica.publication.lease_of_executed_log().lease_until <= replica.now);

    replica.take(Event::Ballot(Ballot::Nullified((0, 1))));
    assert_eq!(replica.needs(replica.now + MS), Some(0));
    assert!(!replica.view().fences.contains(&fact(1)));
}

#[test]
fn some_blocks_and_all_after_them_are_fenced_only_once_they_are_final() {
    let served = Replica::new(map(), false).view().exposed.clone().unwrap();
    let [apex, wildcard] = [&b"\x05quill\0"[..], b"\x01*\x05quill\0"].map(nsec3::hash);
    let covering = *served.snapshot.trie().at_or_before(&wildcard).unwrap().0;
    let table = OrderedDelays { table: map(), height: 1, peak_round_trip_ms: 328 };
    let retime =
        |it: &mut Prospect| it.fence.as_mut().unwrap().delays = Some(Arc::new(table.clone()));
    type Change<'a> = &'a dyn Fn(&mut Prospect);
    let cases: [(Fact, Change); 9] = [
        (Fact::Nsec3(apex), &|_| {}),
        (Fact::Nsec3(covering), &|_| {}),
        (Fact::Records(wildcard), &|_| {}),
        (fact(1), &|it| it.may_be_early = false),
        (fact(1), &|it| it.fence.as_mut().unwrap().roster.reverse()),
        (fact(1), &retime),
        (fact(1), &|it| _ = it.fence.as_mut().unwrap().voting_keys.pop_first()),
        (fact(1), &|it| {
            it.fence.as_mut().unwrap().voting_keys.values_mut().for_each(|it| it[0] ^= 1)
        }),
        (fact(1), &|it| it.fence.as_mut().unwrap().moving = Some([[1; 32], [2; 32]])),
    ];
    for (case, (first, change)) in cases.into_iter().enumerate() {
        let mut replica = Replica::new(map(), false);
        replica.vote_for(1, vec![first], change);
        replica.vote_for(2, vec![fact(2)], |_| {});
        assert_eq!((replica.told(), replica.needs(replica.now + MS)), ((0, 0), Some(0)), "{case}");
        replica.execute(1, vec![first]);
        assert_eq!((replica.told(), replica.needs(replica.now + MS)), ((2, 2), Some(2)), "{case}");
    }
}

#[test]
fn a_block_with_a_ticket_is_fenced_and_released_early() {
    let mut replica = Replica::new(map(), false);
    let ticket =
        |it: &mut Prospect| _ = it.fence.as_mut().unwrap().voting_keys.insert([9; 32], [9; 32]);
    replica.vote_for(1, vec![fact(1)], ticket);
    assert_eq!((replica.told(), replica.needs(replica.now + MS)), ((1, 1), Some(1)));
}

/// A round stands for both heights of every version before it.
#[test]
fn nothing_is_fenced_early_beside_an_nsec3_record_whose_fence_is_deferred() {
    let mut replica = Replica::new(map(), false);
    let ground = vec![fact(0), Fact::Nsec3(*fact(0).key())];
    for block in 1..=5 {
        replica.vote_for(block, ground.clone(), |_| {});
        replica.execute(block, ground.clone());
    }
    replica.vote_for(6, vec![fact(6)], |_| {});
    let fenced = replica.publication.leases().fenced();
    assert_eq!((fenced.records - fenced.nsec3, replica.told()), (1, (4, 4)));
}

#[test]
fn a_block_is_not_released_early_while_timeouts_are_long_nor_fenced_early_among_equals() {
    let mut replica = Replica::new(map(), false);
    replica.renew(true);
    replica.vote_for(1, vec![fact(1)], |_| {});
    assert_eq!(replica.told(), (1, 0));

    let mut replica = Replica::new(Delays::uniform(50 * MS), false);
    replica.vote_for(1, vec![fact(1)], |_| {});
    assert_eq!(replica.told(), (0, 0));
}

/// How many blocks a query needs, with each clock, once these `sites` and this one have answered a later
/// ask. All have released the block early, or none has. The last may have executed it.
fn needs_after(
    sites: RangeInclusive<Site>,
    are_released: bool,
    is_executed: bool,
) -> [Option<u64>; 2] {
    [false, true].map(|may_be_paused| {
        let mut replica = Replica::new(map(), may_be_paused);
        replica.renew(!are_released);
        replica.vote_for(1, vec![fact(1)], |_| {});
        let (arrived, height) = (replica.now + MS, replica.base.height + 1);
        replica.now += 2 * MS;
        replica.renew(!are_released);
        let (released, last) = (if are_released { height } else { 0 }, *sites.end());
        replica.hear(*sites.start()..=last - 1, |it| it.released = released);
        let floor = Heights::both(height - u64::from(!is_executed));
        replica.hear(last..=last, |it| (it.released, it.floor) = (released, floor));
        assert_ne!(replica.needs(replica.now + MS), Some(0), "a later query is spared too");
        replica.needs(arrived)
    })
}

#[test]
fn a_query_is_spared_a_block_that_five_sites_have_not_released_or_that_no_bystander_has_executed() {
    assert_eq!(needs_after(3..=5, false, false), [Some(1), None]);
    assert_eq!(needs_after(3..=6, false, false), [Some(0); 2]);
    assert_eq!(needs_after(3..=7, true, false), [Some(1); 2]);
    assert_eq!(needs_after(1..=5, true, true), [Some(1), None]);
    assert_eq!(needs_after(1..=5, true, false), [Some(0); 2]);
}

/// The replica has fenced a final block that came after the query, and so had four peers by the time of
/// their grants, or not.
#[test]
fn a_query_waits_for_no_version_that_its_grantors_lacked_unless_the_roster_has_changed() {
    let needs = |is_handover: bool, floor: u64| {
        let mut replica = Replica::new(map(), true);
        let arrived = replica.now + MS;
        replica.now += 2 * MS;
        replica.renew(false);
        let mut fence = replica.fence(1);
        fence.roster[6][0] ^= u8::from(is_handover);
        let version = Some((fence.into(), replica.touched(vec![fact(1)])));
        replica.take(Event::Executed(replica.tip(1), version));
        let floor = Heights::both(replica.base.height + floor);
        replica.hear(1..=5, |it| it.floor = floor);
        replica.needs(arrived)
    };
    assert_eq!([needs(false, 0), needs(false, 1), needs(true, 0)], [0, 1, 1].map(Some));
}

#[test]
fn no_block_is_fenced_early_and_far_leases_are_longer_while_many_links_are_late() {
    // Sites 6 and 7 are late for all, and in each step so many others find this one late too.
    let told = |steps: &[usize]| {
        let mut replica = Replica::new(map(), false);
        for count in steps {
            for (index, site) in [1, 3, 4, 5].into_iter().enumerate() {
                let from = Peer { site, identity: replica.base.roster[usize::from(site) - 1] };
                let late = 1 << 6 | 1 << 7 | u16::from(index < *count) << ME;
                let message = Message { late, ..Message::default() };
                replica.take(Event::Received(from, message.into()));
            }
            replica.renew(false);
        }
        let lease_ms = |site| {
            let (_, message) = replica.renewals.iter().find(|it| it.0 == site).unwrap();
            message.grant.unwrap().length_us / 1000
        };
        let leases_ms = [1, 4, 6].map(lease_ms);
        replica.vote_for(1, vec![fact(1)], |_| {});
        (replica.told(), leases_ms)
    };
    let (prompt, lossy) = (((1, 1), [141, 185, 324]), ((0, 0), [141, 185 + 150, 324 + 340]));
    assert_eq!(
        [told(&[3]), told(&[4]), told(&[4, 2]), told(&[4, 1])],
        [prompt, lossy, lossy, prompt]
    );
}

#[test]
fn a_version_is_released_early_only_once_three_bystanders_have_executed_it_or_this_one() {
    assert_eq!(released_after_reports([ME, 6]), [0, 0, 0, 0, 0, 1]);
    assert_eq!(released_after_reports([6, 7]), [0, 0, 0, 0, 1, 1]);
}

/// One peer after the other releases a block of these `leaders` early. The last four have executed it.
fn released_after_reports(leaders: [Site; 2]) -> [u64; 6] {
    let (mut replica, bystanders) = (Replica::new(map(), false), Bystanders::all_but(leaders));
    replica.vote_for(1, vec![fact(1)], |it| it.bystanders = bystanders);
    let tip = Tip { round: Some(((0, 1), bystanders)), ..replica.tip(1) };
    let version = Some((replica.fence(1).into(), replica.touched(vec![fact(1)])));
    replica.take(Event::Ballot(Ballot::Finalized((0, 1))));
    replica.take(Event::Executed(tip, version));
    let (before, height) = (replica.base.height, replica.base.height + 1);
    let release =
        ConditionalRelease { height: Heights::both(before), round: (0, 1), holders: vec![] };
    let reports = [(1, before), (3, u64::MAX), (6, height), (7, height), (4, height), (5, height)];
    reports.map(|(site, fenced)| {
        let from = Peer { site, identity: replica.base.roster[usize::from(site) - 1] };
        let (fenced, conditional) = (Heights::both(fenced), Some(release.clone()));
        let message = Message { fenced, conditional, ..Message::default() };
        replica.take(Event::Received(from, message.into()));
        replica.publication.released() - before
    })
}

#[test]
fn a_failed_leader_and_the_next_have_no_lease_until_a_later_block_is_final() {
    let mut replica = Replica::new(map(), false);
    let without_lease = |replica: &mut Replica| {
        replica.hear(1..=7, |_| {});
        replica.renew(false);
        let has_none = |it: &&(Site, Message)| it.1.grant.unwrap().length_us == 0;
        Vec::from_iter(replica.renewals.iter().filter(has_none).map(|it| it.0))
    };
    replica.take(Event::Ballot(Ballot::Failed { round: (0, 2), leader: 4, next: Some(6) }));
    replica.take(Event::Executed(Tip { version: replica.base.height, ..replica.tip(1) }, None));
    assert_eq!(without_lease(&mut replica), [4, 6]);
    replica.take(Event::Executed(Tip { version: replica.base.height, ..replica.tip(3) }, None));
    assert_eq!(without_lease(&mut replica), []);

    replica.take(Event::Ballot(Ballot::Failed { round: (0, 4), leader: 5, next: None }));
    assert_eq!(without_lease(&mut replica), [4, 5, 6], "the first failure has only just been");
    replica.now += replica.publication.leases().timing().query_wait;
    assert_eq!(without_lease(&mut replica), []);

    let mut replica = Replica::new(map(), false);
    replica.vote_for(1, vec![fact(1)], |_| {});
    replica.take(Event::Ballot(Ballot::Failed { round: (0, 1), leader: 5, next: None }));
    assert_eq!(without_lease(&mut replica), [5]);
    replica.now += 2 * map().longest();
    assert_eq!(without_lease(&mut replica), [1, 3, 4, 5, 6, 7], "queries wait for its release");
}

#[test]
fn a_steady_flow_of_blocks_takes_two_messages_for_each() {
    let mut replica = Replica::new(map(), false);
    for block in 1..=60 {
        replica.now += 12 * MS;
        replica.vote_for(block, vec![fact(block)], |_| {});
        if let Some(earlier) = block.checked_sub(40).filter(|it| *it > 0) {
            let released = Heights::both(replica.base.height + earlier);
            for site in [1, 3, 4, 5, 6] {
                let from = Peer { site, identity: replica.base.roster[usize::from(site) - 1] };
                replica
                    .take(Event::Received(from, Message { released, ..Message::default() }.into()));
            }
            replica.execute(earlier, vec![fact(earlier)]);
        }
    }
    assert_eq!((replica.broadcasts.len(), replica.told()), (60 + 20, (60, 60)));
}
