//! Tells whether the cluster has room for one more replica to be restarted or suspended.
//!
//! A site counts as *away* if it has shown a process without a vote, and now shows no voter. It is
//! *down* if both its ports have replied or refused, and neither has a voter. One that is both is *kept down*.
//!
//! Rule: silence counts only in an outage, since a thief can hide sites from its scout. Its own site
//! is one of the f faults, so it can neither have f others count as down, nor feign an outage.

use anyhow::Result;
use septet_protocol::wire::Reply;
use septet_warden::machine::NOTICE;
use std::{
    io::{self, ErrorKind},
    time::Duration,
};

/// What is at one of a site's two transfer ports.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Port {
    Voter,
    /// A process without a vote, such as a candidate, or one that is about to depart.
    Keyless,
    /// The machine has refused the connection.
    Closed,
    Unknown,
}

impl Port {
    /// By its `reply` to a request for the zone's size, which only a voter can sign.
    pub fn of(reply: &Result<Reply>) -> Self {
        let is_refusal = |error: &io::Error| error.kind() == ErrorKind::ConnectionRefused;
        match reply {
            Ok(Reply::Size(_)) => Self::Voter,
            Ok(Reply::Lacking) => Self::Keyless,
            Err(error) if error.downcast_ref().is_some_and(is_refusal) => Self::Closed,
            _ => Self::Unknown,
        }
    }
}

pub(super) struct KeptDown {
    sites: Vec<Peer>,
    faults: usize,
    /// After this long, a site that gives no pledge counts as absent.
    absence: Duration,
}

#[derive(Clone, Copy)]
struct Peer {
    ports: [Port; 2],
    /// It has shown a process without a vote, and no lone voter since.
    recovers: bool,
    away_since: Option<Duration>,
}

impl KeptDown {
    pub fn new(sites: usize, faults: usize, absence: Duration) -> Self {
        let peer = Peer { ports: [Port::Unknown; 2], recovers: false, away_since: None };
        Self { sites: vec![peer; sites], faults, absence }
    }

    /// Notes what the other `sites` show `now`.
    pub fn note(&mut self, now: Duration, sites: &[[Port; 2]]) {
        for (peer, &ports) in self.sites.iter_mut().zip(sites) {
            let has_voter = ports.contains(&Port::Voter);
            let recovers = ports.contains(&Port::Keyless) || (peer.recovers && !has_voter);
            let away_since = (recovers && !has_voter).then(|| peer.away_since.unwrap_or(now));
            *peer = Peer { ports, recovers, away_since };
        }
    }

    /// Whether fewer than f are down, so that the wardens leave a quorum between them. It is also true
    /// if none of those is kept down, since there is then no turn to wait for.
    pub fn leaves_votes(&self) -> bool {
        let is_down =
            |it: &&Peer| it.ports.iter().all(|it| matches!(it, Port::Keyless | Port::Closed));
        let down = || self.sites.iter().filter(is_down);
        down().count() < self.faults.max(1) || down().all(|it| it.away_since.is_none())
    }

    /// The same for an outage, which needs the pledges of f + 1 sites, and of all but f of those
    /// that are not absent yet. It is also true if no wait would bring f + 1 others together.
    pub fn leaves_pledges(&self, now: Duration) -> bool {
        let voters = self.sites.iter().filter(|it| it.ports.contains(&Port::Voter)).count();
        let away = || self.sites.iter().filter_map(|it| it.away_since);
        let not_absent = away().filter(|since| now < *since + NOTICE + self.absence).count();
        not_absent < self.faults.max(1)
            && (voters > self.faults || voters + away().count() <= self.faults)
    }
}

#[cfg(test)]
mod together;

#[cfg(test)]
mod tests {
    use super::{Port::*, *};

    const SOUND: [Port; 2] = [Voter, Closed];

    /// After each of the `looks` at two sites, beside four sound ones.
    fn leaves_votes(looks: &[[[Port; 2]; 2]]) -> bool {
        let mut seen = KeptDown::new(6, 2, Duration::ZERO);
        looks.iter().for_each(|it| seen.note(Duration::ZERO, &[&it[..], &[SOUND; 4]].concat()));
        seen.leaves_votes()
    }

    /// Bug 1015.
    #[test]
    fn no_third_replica_is_suspended() {
        let recovering = [[Voter, Keyless]; 2];
        assert!(leaves_votes(&[recovering]));
        assert!(!leaves_votes(&[recovering, [[Closed, Keyless], [Closed; 2]]]));
        assert!(leaves_votes(&[recovering, [[Closed, Keyless], [Voter, Keyless]]]));
    }

    fn expect_no_second_restart_beside(dead: [Port; 2]) {
        let looks = [[[Voter, Keyless], dead], [[Closed, Keyless], dead]];
        assert!(!leaves_votes(&looks), "a third replica goes");
    }

    /// Bug 1331.
    #[test]
    fn no_second_replica_is_restarted_beside_a_dead_site() {
        expect_no_second_restart_beside([Closed; 2]);
    }

    #[test]
    #[should_panic(expected = "a third replica goes")]
    fn known_bug_1331_nor_beside_a_silent_one() {
        expect_no_second_restart_beside([Unknown; 2]);
    }

    /// The one other fault may show anything. The thief hides a sound site, or its voter.
    #[test]
    fn no_accomplice_and_no_crashed_sites_keep_a_thief_in_place() {
        let any = [Voter, Keyless, Closed, Unknown];
        for faulty in any.into_iter().flat_map(|first| any.map(|second| [first, second])) {
            for hidden in [[Unknown; 2], [Unknown, Keyless], [Unknown, Closed]] {
                assert!(leaves_votes(&[[faulty, hidden]]));
                assert!(leaves_votes(&[[[Voter, Keyless]; 2], [faulty, hidden]]));
            }
        }
        assert!(leaves_votes(&[[[Closed; 2]; 2]]));
    }
}
