//! `septet replica --scout --watch`: tells a warden whether the cluster can do without its replica,
//! and when the other sites seal nothing.

use super::kept_down::{KeptDown, Port};
use anyhow::Result;
use septet_ledger::{Cluster, handover::Report};
use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

/// Updates must be saved again within twice this time. A log that moves is sealed every 2 s even
/// without updates, and hostile leaders can delay that by less than 2 s.
const STANDSTILL: Duration = Duration::from_secs(5);
/// Five sound sites that reach each other seal something within this time, whatever came before.
const MISSED_AFTER: Duration = Duration::from_secs(10);
/// A site that fails its calls for no longer has only restarted its replica, and stands where it stood.
const MAX_BREAK: Duration = Duration::from_secs(3);
const INTERVAL: Duration = Duration::from_millis(500);

/// Reports until the warden is gone. Each port has a thread of its own, since a site that is down
/// answers late or never.
pub(super) fn report(
    cluster: &Cluster,
    sites: &[[SocketAddr; 2]],
    mut kept_down: KeptDown,
    sealed_height: impl Fn(&SocketAddr) -> Option<u64> + Sync,
    port_at: impl Fn(&SocketAddr) -> Port + Sync,
) -> Result<()> {
    let (began, seen) = (Instant::now(), Mutex::new(Seen::new(sites.len())));
    let seen = || seen.lock().expect("a panic ends the process");
    thread::scope(|scope| {
        for (index, port) in sites.as_flattened().iter().enumerate() {
            let (sealed_height, port_at) = (&sealed_height, &port_at);
            scope.spawn(move || {
                loop {
                    let height = sealed_height(port);
                    seen().note(began.elapsed(), index, height);
                    let found = port_at(port);
                    seen().ports[index] = found;
                    thread::sleep(INTERVAL);
                }
            });
        }
        loop {
            let now = began.elapsed();
            let finding = seen().finding(now, cluster.faults(), cluster.quorum());
            let finding = match finding {
                Some(found @ (Report::VoteIsSpare | Report::VoteIsNeeded)) => found,
                _ if super::is_obstructed() && !seen().is_outage(now, cluster.faults()) => {
                    Report::Obstructed
                }
                found => found.unwrap_or(Report::VoteIsUndecided),
            };
            kept_down.note(now, seen().ports.as_chunks().0);
            let has_room = match seen().is_outage(now, cluster.faults()) {
                true => kept_down.leaves_pledges(now),
                false => kept_down.leaves_votes(),
            };
            let may_rejoin = seen().may_rejoin(now, cluster.faults());
            let reports = [Report::MayRejoin(may_rejoin), finding, Report::Crowded(!has_room)];
            if reports.iter().try_for_each(super::report).is_err() {
                std::process::exit(0);
            }
            thread::sleep(INTERVAL / 2);
        }
    })
}

/// The heights of the seals that the other sites show, at two ports each.
struct Seen {
    /// What each port has shown at the last call.
    heights: Vec<Option<u64>>,
    /// What is at each. A candidate that stands in follows the log too, and has no vote.
    ports: Vec<Port>,
    /// The highest that each has shown, and when it has last risen.
    highest: Vec<(Option<u64>, Option<Duration>)>,
    /// For each port: its first and last answer since a long break, or since its own or the highest seal has risen.
    standing: Vec<Option<(Duration, Duration)>>,
    /// A seal is new only above this. A port's first seal may be of any age.
    old_height: u64,
    /// When the highest seal has risen within [`STANDSTILL`], and to what.
    rises: VecDeque<(Duration, u64)>,
}

impl Seen {
    fn new(sites: usize) -> Self {
        let (heights, highest) = (vec![None; 2 * sites], vec![(None, None); 2 * sites]);
        let (standing, rises) = (vec![None; 2 * sites], [(Duration::ZERO, 0)].into());
        Self {
            heights,
            ports: vec![Port::Voter; 2 * sites],
            highest,
            standing,
            old_height: 0,
            rises,
        }
    }

    fn note(&mut self, now: Duration, port: usize, height: Option<u64>) {
        let has_failed = std::mem::replace(&mut self.heights[port], height).is_none();
        let Some(height) = height else { return };
        let before =
            self.standing[port].filter(|(_, last)| !has_failed || now <= *last + MAX_BREAK);
        self.standing[port] = Some((before.map_or(now, |(first, _)| first), now));
        if height > self.rises.back().map_or(self.old_height, |(_, newest)| *newest) {
            self.rises.push_back((now, height));
            for (standing, height) in self.standing.iter_mut().zip(&self.heights) {
                *standing = height.map(|_| (now, now));
            }
        }
        let (highest, risen_at) = &mut self.highest[port];
        match *highest {
            None => (self.old_height, *risen_at) = (height.max(self.old_height), Some(now)),
            Some(before) if before < height => {
                (*risen_at, self.standing[port]) = (Some(now), Some((now, now)));
            }
            Some(_) => {}
        }
        *highest = Some(height).max(*highest);
    }

    /// The sites whose own seals have risen within [`STANDSTILL`], or are not yet known for so long.
    ///
    /// Rule: the log moves only if f + 1 do. The highest seals may be of a history that was rolled back.
    fn rising(&self, now: Duration) -> usize {
        let has_risen =
            |(_, at): &(_, Option<Duration>)| at.is_some_and(|at| now < at + STANDSTILL);
        self.highest.chunks(2).filter(|ports| ports.iter().any(has_risen)).count()
    }

    /// The sites that have answered for so long, and until just now, with no new seal.
    fn standing_for(&self, time: Duration, now: Duration) -> usize {
        self.sites_with(|port| self.stands(port, time, now))
    }

    fn stands(&self, port: usize, time: Duration, now: Duration) -> bool {
        self.heights[port].and(self.standing[port]).is_some_and(|(first, last)| {
            first + time <= last && now <= last + super::REPLY_TIMEOUT + INTERVAL
        })
    }

    fn sites_with(&self, port: impl Fn(usize) -> bool) -> usize {
        (0..self.ports.len() / 2).filter(|site| port(2 * site) || port(2 * site + 1)).count()
    }

    /// True if 2f voters have long stood still, as a rejoin needs. False if fewer answer, and f sites
    /// show only processes without a vote, which a thief cannot feign.
    fn may_rejoin(&self, now: Duration, faults: usize) -> Option<bool> {
        let votes = |port: usize| self.ports[port] == Port::Voter;
        if self.sites_with(|it| votes(it) && self.stands(it, MISSED_AFTER, now)) >= 2 * faults {
            return Some(true);
        }
        let voters = self.sites_with(votes);
        let is_voteless = |it: &&[Port]| {
            it.contains(&Port::Keyless)
                && !it.contains(&Port::Voter)
                && !it.contains(&Port::Unknown)
        };
        let voteless = self.ports.chunks(2).filter(is_voteless).count();
        (voters < 2 * faults && voteless >= faults).then_some(false)
    }

    /// Whether so many sites stand still as serve an outage together with this one. A thief that
    /// only hides sites cannot feign that.
    fn is_outage(&self, now: Duration, faults: usize) -> bool {
        self.standing_for(STANDSTILL, now) >= faults
    }

    /// Whether just one site is lacking for a quorum, and the log has stood still for long.
    ///
    /// Rule: if more sites answer, they stand still for a cause of their own. Each would take its own
    /// vote for the missing one, and their restarts would leave too few to pledge in the outage.
    fn is_missed(&self, now: Duration, quorum: usize) -> bool {
        [MISSED_AFTER, Duration::ZERO].iter().all(|it| self.standing_for(*it, now) + 1 == quorum)
    }

    fn finding(&mut self, now: Duration, faults: usize, quorum: usize) -> Option<Report> {
        while let Some(&(_, height)) = self.rises.front().filter(|it| it.0 + STANDSTILL <= now) {
            self.old_height = height.max(self.old_height);
            self.rises.pop_front();
        }
        let is_new = |height: &Option<u64>| *height > Some(self.old_height);
        let votes = |port: usize| is_new(&self.heights[port]) && self.ports[port] == Port::Voter;
        let voters = self.sites_with(votes);
        match self.heights.chunks(2).filter(|ports| ports.iter().any(is_new)).count() {
            _ if self.is_missed(now, quorum) => Some(Report::VoteIsMissed),
            _ if now >= STANDSTILL && self.rising(now) <= faults => Some(Report::LogStands),
            _ if voters >= quorum => Some(Report::VoteIsSpare),
            moving => (moving > faults).then_some(Report::VoteIsNeeded),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_is_spare_only_while_five_other_sites_show_new_seals() {
        let mut seen = Seen::new(6);
        let mut finding = |at_s, heights: [u64; 6]| {
            let now = Duration::from_secs(at_s);
            for (port, height) in (0..12).map(|port| (port, heights[port / 2])) {
                seen.note(now, port, (height > 0).then_some(height));
            }
            seen.finding(now, 2, 5)
        };
        assert_eq!(finding(0, [3, 9, 9, 9, 9, 9]), None);
        assert_eq!(finding(1, [8, 9, 9, 9, 9, 9]), None, "old seals show no move");
        assert_eq!(finding(2, [9, 10, 10, 10, 10, 10]), Some(Report::VoteIsSpare));
        assert_eq!(finding(3, [9, 0, 11, 11, 11, 11]), Some(Report::VoteIsNeeded));
        assert_eq!(finding(7, [9, 0, 11, 11, 11, 11]), Some(Report::VoteIsNeeded));
        assert_eq!(finding(8, [11; 6]), Some(Report::LogStands));
        assert_eq!(finding(9, [12; 6]), Some(Report::VoteIsSpare));
        seen.ports[..4].fill(Port::Keyless);
        let beside_stand_ins = seen.finding(Duration::from_secs(9), 2, 5);
        assert_eq!(beside_stand_ins, Some(Report::VoteIsNeeded));
    }

    /// A standstill would end each suspension of a thief, and a missed vote restarts the replica.
    #[test]
    fn one_sites_higher_seal_from_a_lost_history_makes_no_standstill() {
        let mut seen = Seen::new(6);
        for second in 0..30 {
            let now = Duration::from_secs(second);
            let height = |port| if port < 2 { 1000 } else { 10 + second / 2 };
            (0..12).for_each(|port| seen.note(now, port, Some(height(port))));
            let finding = seen.finding(now, 2, 5);
            assert!(!matches!(finding, Some(Report::LogStands | Report::VoteIsMissed)), "{second}");
            assert!(!seen.is_outage(now, 2));
        }
    }

    #[test]
    fn two_sites_that_show_old_seals_in_turn_hide_no_standstill() {
        let mut seen = Seen::new(6);
        let mut at = |second| {
            let now = Duration::from_secs(second);
            (0..8).for_each(|port| seen.note(now, port, Some(if port < 4 { 90 } else { second })));
            (seen.finding(now, 2, 5), seen.is_outage(now, 2))
        };
        assert_eq!(Vec::from_iter((0..=5).map(&mut at))[5], (Some(Report::LogStands), true));
    }

    #[test]
    fn sites_that_were_slow_to_answer_have_their_time_to_show_a_new_seal() {
        let mut seen = Seen::new(6);
        let second = Duration::from_secs(1);
        (0..12).for_each(|port| seen.note(4 * second, port, Some(9)));
        assert_eq!(seen.finding(8 * second, 2, 5), None);
        assert_eq!(seen.finding(9 * second, 2, 5), Some(Report::LogStands));
    }

    /// A sound replica whose vote is needed would stay suspended.
    #[test]
    fn rising_seals_of_a_lost_history_hide_no_standstill() {
        let mut seen = Seen::new(6);
        for second in 0..30 {
            let now = Duration::from_secs(second);
            let height = |port| if port < 4 { 1000 + second } else { 10 };
            (0..12).for_each(|port| seen.note(now, port, Some(height(port))));
            let finding = seen.finding(now, 2, 5);
            let stands = matches!(finding, Some(Report::LogStands | Report::VoteIsMissed));
            assert_eq!(stands, now >= STANDSTILL, "after {second} s");
        }
    }

    #[test]
    fn a_vote_is_missed_only_when_four_other_sites_have_stood_still_for_ten_seconds() {
        let mut seen = Seen::new(6);
        let mut after = |seconds: std::ops::Range<u64>, sites: usize, height| {
            let at = |now| {
                (0..12).for_each(|port| seen.note(now, port, (port < 2 * sites).then_some(height)));
                (seen.finding(now, 2, 5), seen.is_outage(now, 2))
            };
            seconds.map(Duration::from_secs).map(at).fold(None, |_, last| Some(last)).unwrap()
        };
        assert_eq!(after(0..30, 1, 9), (Some(Report::LogStands), false));
        assert_eq!(after(30..60, 3, 9), (Some(Report::LogStands), true));
        assert_eq!(
            after(60..70, 4, 9),
            (Some(Report::LogStands), true),
            "it has only just returned"
        );
        assert_eq!(after(70..71, 4, 9), (Some(Report::VoteIsMissed), true));
        assert_eq!(after(71..72, 4, 10), (Some(Report::VoteIsNeeded), false));
    }

    /// Bugs 1205 and 1207.
    #[test]
    fn a_rejoin_takes_four_voters_and_hidden_sites_do_not_rule_it_out() {
        let with = |other_port, voters: usize, voteless: usize, seconds| {
            let (mut seen, now) = (Seen::new(6), Duration::from_secs(seconds));
            seen.ports.fill(Port::Unknown);
            for site in 0..voters + voteless {
                seen.ports[2 * site + 1] = other_port;
                seen.ports[2 * site] = if site < voters { Port::Voter } else { Port::Keyless };
                [Duration::ZERO, now].into_iter().for_each(|at| seen.note(at, 2 * site, Some(9)));
            }
            seen.may_rejoin(now, 2)
        };
        let beside = |voters, voteless, seconds| with(Port::Closed, voters, voteless, seconds);
        assert_eq!(with(Port::Unknown, 0, 2, 10), None, "a thief has hidden two sites' voters");
        assert_eq!([beside(4, 2, 9), beside(4, 2, 10)], [None, Some(true)]);
        assert_eq!([beside(3, 3, 10), beside(0, 2, 10)], [Some(false); 2]);
        assert_eq!(beside(3, 1, 10), None);
    }

    #[test]
    fn four_voters_that_restart_in_turn_allow_a_rejoin() {
        let mut seen = Seen::new(6);
        seen.ports.fill(Port::Closed);
        (0..6).for_each(|at| seen.ports[2 * at] = if at < 4 { Port::Voter } else { Port::Keyless });
        let is_allowed = (0..120).any(|second| {
            let now = Duration::from_secs(second as u64);
            let restarting = (second % 10 == 0).then_some(second / 10 % 4);
            (0..6).for_each(|at| seen.note(now, 2 * at, (restarting != Some(at)).then_some(9)));
            seen.may_rejoin(now, 2) == Some(true)
        });
        assert!(is_allowed, "no rejoin in two minutes");
    }

    #[test]
    fn no_vote_is_missed_while_a_quorum_of_other_sites_stands_still() {
        let mut seen = Seen::new(6);
        for second in 0..30 {
            let now = Duration::from_secs(second);
            // Two of them begin to answer later.
            (0..12).for_each(|port| seen.note(now, port, (port < 8 || second > 2).then_some(9)));
            assert_ne!(seen.finding(now, 2, 5), Some(Report::VoteIsMissed), "after {second} s");
        }
    }
}
