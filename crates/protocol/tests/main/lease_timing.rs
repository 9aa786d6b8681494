//! What leases cost in time: what a hostile holder adds to an update, and when queries wait.

use septet_ledger::{Delays, OrderedDelays, Settings, Site, handover::retirement_limit};
use septet_protocol::{
    Peer, Timing,
    leases::{Fence, Grant, Heights, Leases, Message},
};
use std::{collections::BTreeMap, time::Duration};

const MS: Duration = Duration::from_millis(1);
const START: Duration = Duration::from_secs(10);

fn peer(site: Site) -> Peer {
    Peer { site, identity: [site; 32] }
}

fn fence(height: u64) -> Fence {
    Fence {
        height,
        roster: (1..=7).map(|site| peer(site).identity).collect(),
        is_next: true,
        ..Fence::default()
    }
}

/// A replica that has been running for a while by [`START`].
fn running(site: Site, timing: Timing) -> Leases {
    let mut leases = Leases::new(peer(site), [site; 16], 5, timing, fence(0));
    leases.on_alone(Duration::ZERO);
    leases.on_start_confirmed();
    leases.begin_asking();
    leases
}

fn settings() -> [Settings; 4] {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let [near, usual, far] = [0, 25, 100].map(|ms| Delays::uniform(MS * ms));
    [near, usual, far, map].map(|delays| Settings { delays, ..Default::default() })
}

/// Five honest sites at exactly their delays, each of which fences a version every millisecond.
/// After a second each also hears `hostile` from sites 6 and 7 that often. Returns the longest time
/// from a fence to its publication, and the least that was left of any lease.
fn play(timing: Timing, hostile: fn(u64) -> Message) -> (Duration, Duration) {
    play_with(timing, hostile, false)
}

/// The time is that to the acknowledgment. A contended version is signed one delay after its fence.
fn play_with(
    timing: Timing,
    hostile: fn(u64) -> Message,
    is_contended: bool,
) -> (Duration, Duration) {
    let mut sites = [1, 2, 3, 4, 5].map(|site| (site, running(site, timing)));
    let mut in_flight: BTreeMap<(Duration, Site), Vec<(Site, Message)>> = BTreeMap::new();
    let (mut slowest, mut least_left) = (Duration::ZERO, Duration::MAX);
    for height in 1..3_000 {
        let now = START + MS * height as u32;
        for (site, leases) in &mut sites {
            for (_, messages) in in_flight.extract_if(.., |(at, to), _| *at <= now && to == site) {
                messages.into_iter().for_each(|(from, it)| leases.receive(peer(from), it, now));
            }
            for liar in [6, 7].into_iter().filter(|_| height > 1_000) {
                leases.receive(peer(liar), hostile(height), now);
            }
            leases.fence(Fence { is_contended, ..fence(height) }, now);
            leases.settle(now);
            let signed = height.saturating_sub(timing.delay.as_millis() as u64);
            leases.on_published(leases.agreed().records.min(signed));
            leases.settle(now);
            if height > 1_000 {
                slowest = slowest.max(MS * (height - leases.agreed().nsec3) as u32);
                least_left = least_left.min(leases.lease_until().saturating_sub(now));
            }
            if (height + 7 * u64::from(*site)) % timing.renewal.as_millis() as u64 == 0 {
                leases.renew((1..=7).map(|site| peer(site).identity), now);
            }
            for (addressee, message) in leases.take_messages() {
                let is_for = |to: &Site| addressee.map_or(to != site, |it| it[0] == *to);
                for to in (1..=5).filter(is_for) {
                    let at = now + timing.delays.one_way(*site, to);
                    in_flight.entry((at, to)).or_default().push((*site, message.clone()));
                }
            }
        }
    }
    (slowest, least_left)
}

#[test]
fn a_hostile_holder_keeps_a_version_for_one_lease_however_it_asks() {
    let never_fences = |_| Message { ask: Some(0), ..Message::default() };
    let changes_its_run = |height: u64| {
        let run = u128::from(height).to_le_bytes();
        Message { run, fenced: Heights::both(height), ask: Some(0), ..Message::default() }
    };
    for timing in settings().iter().map(Timing::new) {
        for hostile in [never_fences, changes_its_run] {
            let (slowest, _) = play(timing, hostile);
            let bound = timing.longest_lease() * 103 / 100 + timing.delay + 2 * MS;
            assert!((bound / 2..=bound).contains(&slowest), "{slowest:?} of {bound:?}");
        }
    }
}

/// Its lease is never nearer to its end than the slack, less the allowance for drifting clocks.
/// And a version is released one delay after it is fenced.
#[test]
fn a_far_site_keeps_its_lease_while_two_sites_grant_nothing() {
    for timing in settings().iter().map(Timing::new) {
        let (slowest, least_left) = play(timing, |_| Message::default());
        assert!(least_left + 4 * MS >= timing.slack, "{least_left:?} with {:?}", timing.delays);
        assert!(slowest <= timing.delay + 2 * MS, "{slowest:?}");
    }
}

#[test]
fn a_contended_version_takes_one_delay_more_and_no_longer_beside_a_hostile_holder() {
    for timing in settings().iter().map(Timing::new) {
        let (slowest, _) = play_with(timing, |_| Message::default(), true);
        assert!(
            (timing.delay * 3 / 2..=2 * timing.delay + 4 * MS).contains(&slowest),
            "{slowest:?}"
        );
        let never_fences = |_| Message { ask: Some(0), ..Message::default() };
        let (slowest, least_left) = play_with(timing, never_fences, true);
        assert!(
            slowest <= timing.longest_lease() * 103 / 100 + timing.delay + 2 * MS,
            "{slowest:?}"
        );
        assert!(least_left + 4 * MS >= timing.slack / 2, "{least_left:?} with {:?}", timing.delays);
    }
}

/// P5 allows 400 ms and eight delays, which includes the way to the server and back.
#[test]
fn no_query_waits_for_as_long_as_is_promised_or_as_a_retiring_replica_has() {
    for settings in settings() {
        let timing = Timing::new(&settings);
        assert!(timing.query_wait + 100 * MS <= 400 * MS + 8 * timing.delay);
        assert_eq!(timing.query_wait + 100 * MS, retirement_limit(&settings));
    }
}

fn grant(asked_at: Duration, length: Duration, floor: u64) -> Message {
    let [asked_at_us, length_us] = [asked_at, length].map(|time| time.as_micros() as u64);
    let floor = Heights::both(floor);
    let grant = Some(Grant { to: [1; 16], asked_at_us, length_us, floor, ..Grant::default() });
    Message { fenced: floor, released: floor, grant, ..Message::default() }
}

#[test]
fn two_sites_cannot_feign_a_slow_network() {
    let timing = Timing::new(&Default::default());
    let mut holder = running(1, timing);
    let mut is_slow_after = |site, round_trip| {
        holder.receive(peer(site), grant(Duration::ZERO, MS, 0), round_trip);
        holder.is_network_slow()
    };
    let slow = timing.slow_round_trip * 2;
    assert_eq!([6, 7, 5].map(|site| is_slow_after(site, slow)), [false, false, true]);
    assert!(!is_slow_after(5, timing.delay * 2));
}

#[test]
fn a_holder_fences_what_the_fifth_grant_needs_and_no_more() {
    let mut holder = running(1, Timing::new(&Default::default()));
    let mut needed_after = |(site, floor)| {
        holder.receive(peer(site), grant(START, MS, floor), START);
        holder.needed_fence(START)
    };
    let grants = [(1, 0), (2, 3), (3, 3), (4, 3), (5, 9), (6, u64::MAX), (7, 4)];
    assert_eq!(grants.map(&mut needed_after)[4..], [9, 9, 4]);
}

/// For a second a holder is punctual and hears all sites. Then it hears only so many `grantors`,
/// and fences `lag` after them. Returns how long after that it takes itself for cut off.
fn cut_off_after(lag: Duration, grantors: usize) -> Option<Duration> {
    let (timing, late_at) = (Timing::new(&Default::default()), START + 1_000 * MS);
    let height_at = |time: Duration| time.as_millis() as u64;
    let mut holder = running(1, timing);
    let is_cut_off_at = |now: &Duration| {
        let (lag, grantors) = if *now >= late_at { (lag, grantors) } else { (Duration::ZERO, 6) };
        let fenced = height_at(*now - lag).max(height_at(late_at.min(*now)) - 1);
        holder.fence(fence(fenced), *now);
        holder.renew([], *now);
        for site in (2..=7).take(grantors) {
            let floor = height_at(*now) - u64::from(lag.is_zero());
            holder.receive(peer(site), grant(*now, timing.lease(site, 1), floor), *now);
        }
        holder.settle(*now);
        let newest_covered = height_at(holder.lease_until() - timing.longest_lease());
        assert!(newest_covered <= height_at(*now - lag).max(fenced + 1), "a floor was not reached");
        assert!(grantors < 4 || holder.lease_until() + lag >= *now, "the lease does not keep pace");
        holder.is_cut_off()
    };
    let mut renewals = (1..100).map(|renewal| START + timing.renewal * renewal);
    renewals.find(is_cut_off_at).map(|now| now - late_at)
}

#[test]
fn a_holder_is_cut_off_only_when_its_lease_has_stood_still_for_as_long_as_a_query_may_wait() {
    let wait = Timing::new(&Default::default()).query_wait;
    assert_eq!([0, 150, 450].map(|lag| cut_off_after(lag * MS, 4)), [None; 3]);
    assert_eq!(cut_off_after(Duration::ZERO, 3), Some(wait));
    assert_eq!(cut_off_after(5_000 * MS, 6), Some(wait));
}

/// Site 7 reports its fences 50 ms after a quorum, or 100 ms at the renewals that `is_late` chooses.
/// Returns at which renewals it is granted a lease.
fn granted(renewals: u64, is_late: impl Fn(u64) -> bool) -> Vec<bool> {
    let timing = Timing::new(&Default::default());
    let mut grantor = running(1, timing);
    let renew = |count: u64| {
        let (now, height) = (START + timing.renewal * count as u32, 100 + count);
        let report =
            |fenced| Message { fenced: Heights::both(fenced), ask: Some(0), ..Message::default() };
        grantor.fence(fence(height), now);
        (2..=5).for_each(|site| grantor.receive(peer(site), report(height), now));
        grantor.receive(peer(7), report(height - if is_late(count) { 3 } else { 2 }), now);
        grantor.settle(now);
        grantor.renew([peer(7).identity], now);
        grantor.take_messages().iter().any(|(_, it)| it.grant.is_some_and(|it| it.length_us > 0))
    };
    (0..renewals).map(renew).collect()
}

#[test]
fn a_holder_has_no_lease_while_it_is_mostly_late_and_keeps_it_if_it_is_so_now_and_then() {
    assert!(!granted(400, |count| count % 50 < 8).contains(&false));
    assert!(!granted(400, |count| count % 10 < 5)[50..].contains(&true));
    let once = granted(200, |count| count < 100);
    assert_eq!([5, 20, 130, 145].map(|count| once[count]), [true, false, false, true]);
}

/// Site 7 takes leases and never reports a fence, as a new incarnation in each second.
#[test]
fn a_site_does_not_shed_its_lateness_with_its_identity() {
    let timing = Timing::new(&Default::default());
    let mut grantor = running(1, timing);
    let renew = |count: u64| {
        let (now, height) = (START + timing.renewal * count as u32, 100 + count);
        let report =
            |fenced| Message { fenced: Heights::both(fenced), ask: Some(0), ..Message::default() };
        let successor = Peer { site: 7, identity: [100 + (count / 20) as u8; 32] };
        grantor.fence(fence(height), now);
        (2..=5).for_each(|site| grantor.receive(peer(site), report(height), now));
        grantor.receive(successor, report(0), now);
        grantor.settle(now);
        grantor.renew([successor.identity], now);
        grantor.take_messages().iter().any(|(_, it)| it.grant.is_some_and(|it| it.length_us > 0))
    };
    let granted = Vec::from_iter((0..100).map(renew));
    assert!(granted[0] && !granted[20..].contains(&true), "{granted:?}");
}

/// An earlier run may have released all before the block that confirms this one's start.
#[test]
fn a_restarted_replica_defers_no_fence_beyond_its_first_grant() {
    let mut leases = Leases::new(peer(1), [1; 16], 5, Timing::new(&Default::default()), fence(0));
    leases.fence(Fence { is_contended: true, ..fence(1) }, START);
    assert_eq!(leases.fenced(), Heights { records: 1, nsec3: 0 });
    leases.on_start_confirmed();
    assert_eq!(leases.fenced(), Heights::both(1));
}

fn ordered(height: u64, one_way_ms: u32, peak_round_trip_ms: u16) -> OrderedDelays {
    OrderedDelays { table: Delays::uniform(one_way_ms * MS), height, peak_round_trip_ms }
}

/// Its earlier run may have granted for 2.11 s under a table that was lowered again since.
#[test]
fn a_restarted_replica_outwaits_the_grants_of_a_table_that_it_has_forgotten() {
    let mut leases = Leases::new(peer(1), [1; 16], 5, Timing::new(&Default::default()), fence(0));
    leases.on_restart(START);
    leases.on_alone(START);
    leases.fence(Fence { delays: Some(ordered(8, 25, 2_000).into()), ..fence(9) }, START);
    let releases = [2_110, 2_600].map(|ms| {
        leases.settle(START + ms * MS);
        leases.take_messages().iter().any(|(_, it)| it.released.records == 9)
    });
    assert_eq!(releases, [false, true]);
}

#[test]
fn a_grant_under_a_new_table_has_that_version_in_both_floors() {
    let mut grantor = running(1, Timing::new(&Default::default()));
    let delays = Some(ordered(2, 500, 1_000).into());
    grantor.fence(Fence { is_contended: true, ..fence(1) }, START);
    grantor.fence(Fence { is_contended: true, delays, ..fence(2) }, START);
    grantor.receive(peer(2), Message { ask: Some(0), ..Message::default() }, START);
    grantor.renew([peer(2).identity], START);
    let grant = grantor.take_messages().iter().find_map(|(_, it)| it.grant).unwrap();
    assert_eq!((grant.length_us, grant.floor), (1_110_000, Heights::both(2)));
}

#[test]
fn no_holder_counts_a_pledge_for_longer_than_its_giver_whichever_tables_they_know() {
    let orders = [ordered(2, 10, 50), ordered(4, 500, 1_000), ordered(6, 5, 1_000)];
    let founded = Timing::new(&Default::default());
    let at = |height| founded.under(orders.iter().rfind(|it| it.height <= height));
    for (giver, holder) in (0..8).flat_map(|giver| (0..8).map(move |holder| (giver, holder))) {
        let kept = at(giver).pledge_kept();
        assert!(at(holder).pledge_counted(giver, holder) <= kept, "{giver} {holder}");
        assert!(kept < at(giver).query_wait);
    }
    assert_eq!(at(5).pledge_counted(4, 5), at(4).longest_lease());
}

/// Five sites with no delay between them fence a version at once. Site 1 has offered subleases in the
/// first of two views, or in both. Gives how long until any site, itself included, may publish it.
fn time_to_release(offers: [bool; 2]) -> Duration {
    let timing = Timing::new(&Settings::default());
    let mut sites = [1, 2, 3, 4, 5].map(|site| running(site, timing));
    let (step, fenced_at) = (Duration::from_micros(100), START + 200 * MS);
    for now in (0..4_000).map(|count| START + step * count) {
        for at in (0..5).cycle().take(15) {
            let leases = &mut sites[at];
            if now == fenced_at {
                leases.fence(fence(1), now);
            } else if (now - START).as_micros().is_multiple_of(50_000) {
                leases.renew((1..=5).map(|site| peer(site).identity), now);
            }
            leases.settle(now);
            leases.on_shown(at == 0 && offers[usize::from(now >= fenced_at)], now);
            if leases.agreed().records == 1 {
                return now - fenced_at;
            }
            for (to, message) in leases.take_messages() {
                let is_for = |it: &&mut Leases| to.is_none_or(|to| to == peer(it.site()).identity);
                for other in sites.iter_mut().filter(is_for) {
                    other.receive(peer(at as Site + 1), message.clone(), now);
                }
            }
        }
    }
    Duration::MAX
}

#[test]
fn a_version_waits_for_the_subleases_under_the_view_before_it_and_for_no_mirror() {
    use septet_protocol::leases::SUBLEASE;
    for offers in [[false, false], [false, true]] {
        assert!(time_to_release(offers) < MS / 2, "{offers:?}");
    }
    for offers in [[true, true], [true, false]] {
        let time = time_to_release(offers);
        assert!((SUBLEASE * 102 / 100..=4 * MS).contains(&time), "{offers:?}: {time:?}");
    }
}

/// An outside clock vouches only for the time since then, and a lease needs both machines' grants.
#[test]
fn a_lease_dates_from_the_older_ask_that_either_machine_of_a_moving_site_has_answered() {
    let successor = Peer { site: 5, identity: [55; 32] };
    for (first, second) in [(successor, peer(5)), (peer(5), successor)] {
        let mut holder = running(1, Timing::new(&Default::default()));
        let moving = Some([peer(5).identity, successor.identity]);
        holder.fence(Fence { moving, ..fence(1) }, START);
        let later = START + 10 * MS;
        holder.receive(first, grant(START, 100 * MS, 1), later);
        for from in [peer(1), peer(2), peer(3), peer(4), second] {
            holder.receive(from, grant(later, 80 * MS, 1), later);
        }
        holder.settle(later);
        assert_eq!((holder.lease_since(), holder.lease_until()), (START, later + 80 * MS));
    }
}

/// Bug 2085. It serves its site's queries if its predecessor is unfit.
#[test]
fn a_candidate_whose_links_are_coming_up_lets_queries_wait_and_one_without_links_does_not() {
    let timing = Timing::new(&settings()[3]);
    let renewals = timing.query_wait.div_duration_f64(timing.renewal) as u32;
    let cut_off_after = |first_heard: Option<u32>| {
        let mut leases = Leases::new(peer(8), [8; 16], 5, timing, fence(0));
        (1..).find(|count| {
            let now = START + *count * timing.renewal;
            if first_heard.is_some_and(|first| first <= *count) {
                leases.receive(peer(2), Message::default(), now);
            }
            leases.renew([], now);
            leases.settle(now);
            leases.is_cut_off()
        })
    };
    assert_eq!([None, Some(20)].map(cut_off_after), [Some(renewals + 2), Some(renewals + 21)]);
}

/// Bug 22.
#[test]
fn renewals_are_copied_only_to_far_sites_and_while_every_grant_is_needed() {
    let copied = |granting: Site, is_stalling| {
        let mut leases = running(3, Timing::new(&settings()[3]));
        leases.copy_renewals(is_stalling);
        for site in 1..=granting {
            let grant = Some(Grant { to: [3; 16], ..Grant::default() });
            leases.receive(peer(site), Message { grant, ..Message::default() }, START);
        }
        leases.renew((1..=7).map(|site| peer(site).identity), START);
        let copies = leases.take_messages().into_iter().filter(|(_, it)| it.is_copy);
        Vec::from_iter(copies.map(|(to, _)| to.unwrap()[0]))
    };
    assert_eq!(
        [copied(5, true), copied(5, false), copied(6, true)],
        [vec![1, 2, 5], vec![], vec![]]
    );
}

#[test]
fn a_copy_counts_only_if_it_is_ahead_of_its_original() {
    let ask = |run, at_us, is_copy| Message {
        run: [run; 16],
        ask: Some(at_us),
        is_copy,
        ..Message::default()
    };
    let granted =
        [ask(2, 11, true), ask(2, 9, true), ask(9, 11, true), ask(2, 9, false)].map(|later| {
            let mut leases = running(1, Timing::new(&Settings::default()));
            [ask(2, 10, false), later]
                .into_iter()
                .for_each(|it| leases.receive(peer(2), it, START));
            leases.renew([peer(2).identity], START);
            leases.take_messages()[0].1.grant.map(|it| (it.to[0], it.asked_at_us))
        });
    assert_eq!(granted, [11, 10, 10, 9].map(|at_us| Some((2, at_us))));
}
