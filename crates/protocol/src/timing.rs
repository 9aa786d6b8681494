//! Every time that an update's 2 s depend on, derived from two settings: the table of delays and
//! the slack. docs/latency.md has the argument that leads from them to [`Timing::bound`].

use septet_ledger::{
    Cluster, Delays, OrderedDelays, Settings, Site, Terms, Version,
    handover::{SERVING_LIMIT, retirement_limit},
};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// The most that one term's overrun counts for. The back-off adds twice that to a deadline.
pub const MAX_OVERRUN: Duration = Duration::from_secs(6);
/// The same while terms fail because the sites' dates differ, which more time would not cure.
pub const MAX_OVERRUN_IF_DATES_DIFFER: Duration = Duration::from_secs(1);
/// The most that the back-off adds to the wait for a leader that is silent or behind. The slowness
/// that raised it may be over, and two such leaders in a row must cost less than 10 s.
pub const MAX_EXTRA_SILENCE: Duration = Duration::from_secs(4);

/// The most by which a lease is stretched for routes that have outgrown the table of delays. With
/// the default table that covers a round trip of 390 ms.
pub const MAX_STRETCH: Duration = Duration::from_millis(340);

/// Tables whose one-way delays differ by less than this count as even.
const MIN_UNEVENNESS: Duration = Duration::from_millis(5);

/// The least gap between blocks where a round trip is longer than the slack, from 100 updates a second.
/// An update waits for half of it. At half the gap it would gain 4 ms of at least 120, for twice the blocks.
const FAR_GAP: Duration = Duration::from_millis(20);

/// Updates are passed on to peers in batches, this often.
pub const GOSSIP_PERIOD: Duration = Duration::from_millis(10);
/// A registrar's oldest updates are passed on again after this long.
pub const GOSSIP_AGAIN_MS: u64 = 500;
/// An update is passed on so long before it is due, so a registrar's backlog takes no more of the
/// links than its share of the blocks does.
pub const GOSSIP_AHEAD: Duration = Duration::from_millis(100);
/// The size of a registrar's token bucket: an idle one saves up its rate for this long.
pub const BURST: Duration = Duration::from_millis(25);
/// What a registrar may owe for updates that a leader took before they were due here. That may be
/// a hostile leader's doing, so it is little.
pub const MAX_DEBT: Duration = Duration::from_millis(100);
/// After this a sender is told that the outcome is unknown. The update stays pending.
pub const OUTCOME_WAIT_MS: u64 = 4_000;

/// The timeouts of one cluster.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The table itself.
    pub delays: Delays,
    /// Its longest one-way delay.
    pub delay: Duration,
    /// What a timeout allows for all that is not distance: flushes, computing and jitter.
    pub slack: Duration,
    /// How often a replica looks again at something that it waits for.
    pub pace: Duration,
    /// How long a chair waits for something to propose, before it proposes an empty block.
    pub idle: Duration,
    /// How long after a quorum's votes another vote may come, before its site is sent the block.
    pub straggler: Duration,
    /// A generous time for an exchange of several messages that no update waits for.
    pub exchange: Duration,
    /// How long an answer from a peer may take before the question is asked again.
    pub retry: Duration,
    /// The signers are behind when a block that was final this long ago is not yet sealed.
    pub backlog: Duration,
    /// How often leases are renewed. It adds to what a hostile holder can cost, and each renewal
    /// is a message to every peer, which is most of an idle replica's work.
    pub renewal: Duration,
    /// One place in the NSEC3 chain is fenced ahead of publication once in this time, at most. The
    /// answers that show it then wait for a delay, which is under a quarter of a percent of the time.
    pub nsec3_fence_period: Duration,
    /// How long a query may wait in all, and a lease or publication stand still before none waits.
    pub query_wait: Duration,
    /// For this long after an outage a replica is busy with all that was held up, and may be late
    /// to notice that a query's time is up.
    pub unsteady: Duration,
    /// So it gives up on queries after this long meanwhile.
    pub unsteady_query_wait: Duration,
    /// With longer round trips than this, the network is far slower than its setting.
    pub slow_round_trip: Duration,
    /// Queries then wait this long, or no answer would be fresh. Resolvers would give up on more.
    pub slow_query_wait: Duration,
    /// A peer that has sent nothing for this long is reported as silent.
    pub silence: Duration,
    /// A site that has been asked for a pledge for this long in vain counts as one of the faults.
    /// That leaves room for a lost packet, for a second connection, and for a busy machine.
    pub absence: Duration,
    /// A peer that has no link is dialled after at most twice this.
    pub redial: Duration,
    /// From when one site has a newcomer's ticket until all have links to it, and grants both ways:
    /// a delay for the ticket, four for a call that came too early, five for the next, and two.
    pub linking: Duration,
    /// How long a replaced incarnation keeps its links: until its successor has fetched the
    /// handover and has begun to serve, and then until its warden ends it.
    pub farewell: Duration,
    /// The height of the version that put the table in force. Zero for that of the genesis.
    pub table_height: u64,
    /// The longest lease under the table of the genesis.
    first_lease: Duration,
    /// The longest lease under this table or any earlier one.
    peak_lease: Duration,
}

impl Timing {
    /// Derives them.
    pub fn new(settings: &Settings) -> Self {
        let longest = settings.delays.longest();
        let of = |fixed_ms: u64, delays: u32| Duration::from_millis(fixed_ms) + delays * longest;
        // A hostile holder keeps a version fenced for a lease and a delay. Hostile voters can make
        // sites finalize it three delays apart, and a replica that does not sign must fetch it.
        let query_wait = of(180 + 2 * u64::from(settings.slack_ms), 8);
        let (renewal, slack) = (of(50, 0), of(settings.slack_ms.into(), 0));
        let lease = of(0, 2) + renewal + slack;
        Self {
            delays: settings.delays,
            delay: of(0, 1),
            slack,
            pace: of(25, 0),
            idle: of(100, 0),
            straggler: of(10, 0),
            exchange: of(200, 8),
            retry: of(50, 3),
            backlog: of(50, 7),
            renewal,
            nsec3_fence_period: of(2_000, 400),
            query_wait,
            unsteady: of(4_000, 0),
            unsteady_query_wait: query_wait * 9 / 10,
            slow_round_trip: of(200, 8),
            slow_query_wait: (3 * of(200, 8)).min(query_wait.max(of(1_200, 0))),
            silence: 2 * query_wait,
            absence: of(1_800, 8),
            redial: of(50, 0),
            linking: of(200, 12),
            farewell: of(50, 3) + SERVING_LIMIT + retirement_limit(settings),
            table_height: 0,
            first_lease: lease,
            peak_lease: lease,
        }
    }

    /// Those of the same cluster under an `ordered` table, if there is one.
    pub fn under(self, ordered: Option<&OrderedDelays>) -> Self {
        let Some(ordered) = ordered else { return self };
        let slack_ms = self.slack.as_millis() as u16;
        let peak_round_trip = Duration::from_millis(ordered.peak_round_trip_ms.into());
        Self {
            table_height: ordered.height,
            first_lease: self.first_lease,
            peak_lease: peak_round_trip + self.renewal + self.slack,
            ..Self::new(&Settings { delays: ordered.table, slack_ms, ..Settings::default() })
        }
    }

    /// Those in force at `version`.
    pub fn at(cluster: &Cluster, version: &Version) -> Self {
        Self::new(&cluster.genesis.settings).under(version.state().affairs.delays.as_deref())
    }

    /// Whether some round trip is longer than the slack, so that distance takes more time than all else.
    pub fn is_far(&self) -> bool {
        2 * self.delay > self.slack
    }

    /// The least time from one block to the next, since Simplex has no pace of its own.
    ///
    /// Between near sites a block's `turnaround` shows whether the cores are short. Between far ones
    /// it is mostly distance. The gap then spreads Simplex's window over a round trip, and becomes [`FAR_GAP`]
    /// with the rate of all updates, `all_per_s`. Beyond that only `updates_per_s` counts, which no one registrar can raise.
    pub fn block_gap(
        &self,
        [updates_per_s, all_per_s]: [u32; 2],
        turnaround: Duration,
    ) -> Duration {
        let spread = 2 * self.delay / Terms::STABLE.window as u32;
        let far = if all_per_s < 100 { Duration::ZERO } else { FAR_GAP };
        let shortest = if self.is_far() { spread.max(far) } else { turnaround };
        let (shortest, longest) =
            (shortest.clamp(Duration::from_millis(8), self.pace), self.longest_gap());
        // From some hundred updates a second every gap ends in a block, so the gap sets the cost.
        let steady = (updates_per_s * Duration::from_micros(60)).min(Duration::from_millis(12));
        (updates_per_s * Duration::from_micros(20)).max(steady).clamp(shortest, longest)
    }

    /// The most that [`Self::block_gap`] gives.
    pub fn longest_gap(&self) -> Duration {
        (2 * self.pace).min(self.pace + self.delays.shortest_round_trip())
    }

    /// How long a grant between two sites lasts. The holder counts it from one delay before it is
    /// given, and the next one reaches the holder a renewal and a delay later.
    pub fn lease(&self, grantor: Site, holder: Site) -> Duration {
        self.delays.round_trip(grantor, holder) + self.renewal + self.slack
    }

    /// How long after a quorum a holder may report a fence before it is late. A finalization that
    /// its grantor has heard of reaches it within one delay, so distance alone never makes it late.
    pub fn fence_allowance(&self, grantor: Site, holder: Site) -> Duration {
        self.delays.round_trip(grantor, holder) + self.slack / 2
    }

    /// A lease between the two farthest sites. It is the longest that a dead or hostile holder
    /// can put off a site's release of a version, from when that site has fenced it.
    pub fn longest_lease(&self) -> Duration {
        2 * self.delay + self.renewal + self.slack
    }

    /// Whether blocks are fenced before they are final. Between sites at even distances the fences
    /// arrive with the signature shares anyway, and queries would wait longer for nothing.
    pub fn fences_early(&self) -> bool {
        self.delay >= self.delays.shortest_round_trip() / 2 + MIN_UNEVENNESS
    }

    /// Whether blocks may be released before they are final. A query for one of their names then
    /// waits for ordering, and hostile leaders must not be able to make that outlast [`Self::query_wait`].
    ///
    /// Such a query may come one hop before the release. Giving the leader up takes five hops, an honest
    /// leader's block three, and signing one. Only among ten sites does another hostile leader
    /// [matter](crate::leases::Bystanders). Each hop ends when a site has heard the one farthest from it.
    pub fn releases_early(&self) -> bool {
        let Some(sites) = self.delays.sites().filter(|_| self.fences_early()) else { return false };
        let reach = |site| (1..=sites).map(|other| self.delays.one_way(other, site)).max();
        let hop = (1..=sites).filter_map(reach).sum::<Duration>() / u32::from(sites);
        let hops = if sites > 7 { 15 } else { 10 };
        hops * hop + 2 * self.renewal + self.pace + 2 * self.slack <= self.query_wait
    }

    /// Whether site `me` fences a block of `leader` as soon as it has accepted it. It does if a
    /// `quorum` is nearer to that leader, since the block is then notarized without it.
    pub fn fences_on_accepting(&self, me: Site, leader: Site, quorum: usize) -> bool {
        let is_nearer =
            |site: &Site| self.delays.one_way(leader, *site) < self.delays.one_way(leader, me);
        let nearer = self.delays.sites().map_or(0, |sites| (1..=sites).filter(is_nearer).count());
        self.fences_early() && nearer >= quorum
    }

    /// How long a giver keeps to a pledge, if its sealed version has this table.
    ///
    /// Rule: that is less than it takes to count as stalled, or each pledge would cause the next.
    pub fn pledge_kept(&self) -> Duration {
        self.longest_lease().max(self.shortest_pledge())
    }

    /// How long a holder counts on a pledge whose giver has sealed the version at `height`. Its own
    /// version, at `own_height`, has this table.
    ///
    /// Rule: no holder counts on more than the giver keeps to, whichever table that one has.
    pub fn pledge_counted(&self, height: u64, own_height: u64) -> Duration {
        match (self.table_height..=own_height).contains(&height) {
            true => self.pledge_kept(),
            false => self.shortest_pledge(),
        }
    }

    /// The same under all tables, and below the [`Self::query_wait`] of each.
    fn shortest_pledge(&self) -> Duration {
        self.first_lease.min(3 * self.renewal + self.slack)
    }

    /// No grant or pledge under this table or an earlier one lasts longer, however it was stretched.
    /// A restarted replica waits for so long.
    pub fn longest_grant(&self) -> Duration {
        self.peak_lease + MAX_STRETCH
    }

    /// The slowest route of so many hops, at least one, between two sites.
    pub fn hops(&self, count: u32, from: Site, to: Site) -> Duration {
        let via = |site| self.hops(count - 1, from, site) + self.delays.one_way(site, to);
        match self.delays.sites() {
            _ if count <= 1 => self.delays.one_way(from, to),
            Some(sites) => (1..=sites).map(via).max().unwrap_or_default(),
            None => count * self.delay,
        }
    }

    /// How long after site `me` has passed an update on it usually has an honest `chair`'s proposal of it,
    /// at this `gap` between blocks.
    pub fn turnaround(&self, me: Site, chair: Site, gap: Duration) -> Duration {
        self.delays.round_trip(me, chair) + gap + self.slack / 2
    }

    /// [`Self::exchange`] and [`Self::retry`] for what concerns only these two sites. Neither is shorter than under the default table,
    /// unless this table is.
    pub fn exchange_and_retry(&self, me: Site, peer: Site) -> [Duration; 2] {
        let delay = self.delays.one_way(me, peer).max(Delays::default().longest());
        let nearer = self.delay.saturating_sub(delay);
        [self.exchange - 8 * nearer, self.retry - 3 * nearer]
    }

    /// How long a live peer can seem silent: from one renewal of leases to the next, and a round
    /// trip more if TCP has to send a packet again.
    pub fn longest_silence(&self, me: Site, peer: Site) -> Duration {
        self.renewal + self.delays.round_trip(me, peer) + self.slack
    }

    /// After so long a silence a spare connection is dialled.
    pub fn quiet_link(&self) -> Duration {
        self.renewal + self.slack
    }

    /// After so long a silence a spare takes over. TCP has made up for a lost packet by then.
    pub fn stalled_link(&self, me: Site, peer: Site) -> Duration {
        let round_trip = self.delays.round_trip(me, peer);
        self.renewal + (2 * round_trip + self.slack).max(Duration::from_millis(200))
    }

    /// How long a link may be silent before it is made anew, which takes three round trips. Waiting
    /// for as long costs at most twice the better choice. Linux may resend a packet only after 200 ms.
    pub fn dead_link(&self, me: Site, peer: Site) -> Duration {
        let round_trip = self.delays.round_trip(me, peer);
        self.renewal + (3 * round_trip + self.slack).max(Duration::from_millis(200))
    }

    /// The most that earlier overruns count for once a block is on time. That covers lost
    /// packets, and lets no hostile leader use the long deadlines that a partition called for.
    pub fn overrun_once_on_time(&self) -> Duration {
        6 * self.delay + self.slack
    }

    /// The longest time from an update's arrival to its third acknowledgment between handovers,
    /// whatever `faults` hostile sites do.
    pub fn bound(&self, faults: usize) -> Duration {
        // Each hostile leader gets its deadline, a delay to bring the sites into one view, and one to quit.
        let chair = GOSSIP_PERIOD + self.longest_gap() + 6 * self.delay + self.slack;
        let deputy = 5 * self.delay + self.slack;
        let hostile: Duration = [chair, deputy].into_iter().cycle().take(faults).sum();
        // Failed leaders hold no leases, and a quiet holder costs less than a hostile leader.
        hostile + 4 * self.delay + 2 * self.slack
    }

    /// When something was sent that came at `came_at`. Its date is of another site's clock, so it
    /// only places that within one delay.
    pub fn sent_at(&self, by_date: Duration, came_at: Duration) -> Duration {
        by_date.clamp(came_at.saturating_sub(self.delay), came_at)
    }
}

/// Milliseconds since 1970.
pub fn as_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_two_sites_farthest_from_the_leader_fence_on_accepting_and_none_among_equals() {
        let remote = |delays| {
            let timing = Timing::new(&Settings { delays, ..Settings::default() });
            let sites = Vec::from_iter((1..=7).filter(|me| timing.fences_on_accepting(*me, 2, 5)));
            (timing.fences_early(), sites)
        };
        let map = include_str!("../../../deploy/world.csv").parse().unwrap();
        assert_eq!(remote(map), (true, vec![5, 6]));
        assert_eq!(remote(Delays::from_fn(7, |_, _| 200)), (false, vec![]));
    }

    #[test]
    fn blocks_are_released_early_only_where_no_attack_outlasts_a_querys_wait() {
        let map = include_str!("../../../deploy/world.csv").parse().unwrap();
        let nearly_even = Delays::from_fn(7, |from, to| if from + to == 3 { 100 } else { 328 });
        let timings = [map, nearly_even]
            .map(|delays| Timing::new(&Settings { delays, ..Settings::default() }));
        assert_eq!(
            timings.map(|it| [it.fences_early(), it.releases_early()]),
            [[true, true], [true, false]]
        );
    }

    #[test]
    fn two_sites_wait_for_each_other_by_their_own_distance_and_at_least_as_by_default() {
        let map = include_str!("../../../deploy/world.csv").parse().unwrap();
        let times_ms = |delays, me, peer| {
            let timing = Timing::new(&Settings { delays, ..Settings::default() });
            timing.exchange_and_retry(me, peer).map(|it| it.as_millis())
        };
        assert_eq!(
            [(6, 7), (1, 6), (3, 4)].map(|(a, b)| times_ms(map, a, b)),
            [[1_512, 542], [944, 329], [400, 125]]
        );
        assert_eq!(times_ms(Delays::uniform(Duration::ZERO), 1, 2), [200, 50]);
    }

    #[test]
    fn a_peers_wrong_clock_moves_the_age_of_its_block_by_one_delay_at_most() {
        let (timing, ms) = (Timing::new(&Default::default()), Duration::from_millis);
        let sent_at = [5_000, 8_990, 13_000].map(|by_date| timing.sent_at(ms(by_date), ms(9_000)));
        assert_eq!(sent_at, [8_975, 8_990, 9_000].map(ms));
    }
}
