//! Keeps the wardens of overdue recoveries from suspending more than f replicas between them.
//!
//! A site counts as *kept down* if it has shown a process without a vote, and now shows no voter.
//!
//! Rule: silence never counts, since a thief can hide sites from its scout. Its own site is one of
//! the f faults, so it cannot have f others count.

use anyhow::Result;
use septet_protocol::wire::Reply;
use std::io::{self, ErrorKind};

/// What is at one of a site's two transfer ports.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Port {
    Voter,
    /// A process without a vote, such as a candidate.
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
    /// The sites that have shown a process without a vote, and no lone voter since.
    recovering: Vec<bool>,
    faults: usize,
}

impl KeptDown {
    pub fn new(sites: usize, faults: usize) -> Self {
        Self { recovering: vec![false; sites], faults }
    }

    /// Notes what the other `sites` show now. True if fewer than f are kept down.
    pub fn leaves_room(&mut self, sites: &[[Port; 2]]) -> bool {
        let mut count = 0;
        for (recovers, ports) in self.recovering.iter_mut().zip(sites) {
            *recovers =
                ports.contains(&Port::Keyless) || (*recovers && !ports.contains(&Port::Voter));
            let has_no_voter = ports.iter().all(|it| matches!(it, Port::Keyless | Port::Closed));
            count += usize::from(*recovers && has_no_voter);
        }
        count < self.faults.max(1)
    }

    /// A standstill brings all scouts into step. So if f other sites may be about to suspend their
    /// replicas, this one waits for its `lag`, and takes another `look`.
    pub fn leaves_room_after(
        &mut self,
        lag: impl FnOnce(),
        look: impl FnOnce() -> Vec<[Port; 2]>,
    ) -> bool {
        if self.recovering.iter().filter(|it| **it).count() < self.faults {
            return true;
        }
        lag();
        self.leaves_room(&look())
    }
}

#[cfg(test)]
mod tests {
    use super::{Port::*, *};

    const SOUND: [Port; 2] = [Voter, Closed];

    fn sites(first: [Port; 2], second: [Port; 2]) -> Vec<[Port; 2]> {
        vec![first, second, SOUND, SOUND, SOUND, SOUND]
    }

    /// Bug 1015.
    #[test]
    fn no_third_replica_is_suspended_even_if_the_scouts_are_in_step() {
        let mut seen = KeptDown::new(6, 2);
        assert!(seen.leaves_room(&[[Voter, Keyless]; 6]));
        assert!(!seen.leaves_room_after(|| (), || sites([Closed, Keyless], [Closed; 2])));
        assert!(seen.leaves_room(&sites([Closed, Keyless], [Voter, Keyless])));
    }

    #[test]
    fn sites_that_are_hidden_or_have_crashed_keep_no_thief_in_place() {
        for other in [[Unknown; 2], [Unknown, Keyless], [Closed; 2]] {
            assert!(KeptDown::new(6, 2).leaves_room(&sites([Closed, Keyless], other)));
        }
    }
}
