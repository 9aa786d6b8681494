//! The other sites and the log, as far as they concern one site.
//!
//! The log accepts more than the ledger does: any ticket whose number is in range, in any order
//! and however late. What is safe against this log is safe against the ledger.

use septet_warden::machine::{MAX_NUMBER_JUMP, Report};
use std::collections::BTreeSet;

/// One incarnation's keys. A warden that has lost its folders may use a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Identity {
    pub number: u64,
    pub serial: u8,
}

impl Identity {
    /// What a replica reports once it has flushed a roster that names `in_force`, as in
    /// `succession.rs`.
    pub fn standing(self, in_force: Self) -> [Option<Report>; 2] {
        let verdict = match self.number {
            _ if self == in_force => return [Some(Report::Active), None],
            _ if self.may_follow(in_force) => None,
            number if number <= in_force.number => Some(Report::Superseded(in_force.number)),
            _ => Some(Report::OutOfRange(in_force.number)),
        };
        [Some(Report::ActiveIs(in_force.number)), verdict]
    }

    fn may_follow(self, in_force: Self) -> bool {
        (in_force.number + 1..=in_force.number + MAX_NUMBER_JUMP).contains(&self.number)
    }
}

/// What the finalized blocks say of the site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Roster {
    pub in_force: Identity,
    /// The newest ticket on the log.
    pub waiting: Option<Identity>,
    /// The ticket that the open resharing will bring into force.
    pub pinned: Option<Identity>,
}

impl Roster {
    pub fn naming(in_force: Identity) -> Self {
        Self { in_force, waiting: None, pinned: None }
    }

    pub fn knows(&self, identity: Identity) -> bool {
        [Some(self.in_force), self.waiting, self.pinned].contains(&Some(identity))
    }
}

/// How many other sites are sound and in reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Peers {
    /// The log goes on without this site.
    Five,
    /// The log goes on only while this site votes.
    Four,
    /// The log stands still, but sealed versions can be fetched.
    Three,
    /// The site is cut off.
    None,
}

/// What the log does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogStep {
    /// A finalized change of the incarnation in force gets its seal. No report depends on other seals.
    Seal,
    /// A signed ticket is finalized.
    Accept(Identity),
    /// A resharing opens, and pins the waiting ticket.
    Open,
    /// The pinned incarnation sends the acknowledgments for which the resharing waits.
    Acknowledge,
    /// The resharing's last acknowledgment is finalized.
    Finish,
    /// The resharing times out.
    TimeOut,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Log {
    pub peers: Peers,
    pub finalized: Roster,
    /// The incarnation that the newest seal names.
    pub sealed: Identity,
    /// Tickets that are signed, and still on their way.
    pub tickets: BTreeSet<Identity>,
    is_acknowledged: bool,
}

impl Log {
    pub fn new(peers: Peers, in_force: Identity) -> Self {
        let roster = Roster::naming(in_force);
        let tickets = BTreeSet::new();
        Self { peers, finalized: roster, sealed: in_force, tickets, is_acknowledged: false }
    }

    /// Whether `identity` is in force, or can still come into force.
    pub fn may_need(&self, identity: Identity) -> bool {
        self.sealed == identity
            || self.finalized.knows(identity)
            || self.tickets.contains(&identity)
    }

    pub fn send_ticket(&mut self, identity: Identity) {
        if !self.finalized.knows(identity) && identity.may_follow(self.finalized.in_force) {
            self.tickets.insert(identity);
        }
    }

    pub fn has_quorum(&self, site_votes: bool) -> bool {
        self.peers == Peers::Five || (self.peers == Peers::Four && site_votes)
    }

    /// A change of roster is sealed by the old members, and later blocks are the new members' work.
    pub fn steps(
        &self,
        votes: impl Fn(Identity) -> bool,
        follows: impl Fn(Identity) -> bool,
        steps: &mut Vec<LogStep>,
    ) {
        let Roster { in_force, waiting, pinned } = self.finalized;
        if self.sealed != in_force && self.has_quorum(votes(self.sealed)) {
            steps.push(LogStep::Seal);
        }
        if in_force != self.sealed || !self.has_quorum(votes(in_force)) {
            return;
        }
        match pinned {
            None => steps.extend(waiting.map(|_| LogStep::Open)),
            Some(_) if self.is_acknowledged || self.peers == Peers::Five => {
                steps.push(LogStep::Finish);
            }
            Some(pinned) => steps.extend(follows(pinned).then_some(LogStep::Acknowledge)),
        }
        steps.extend(self.tickets.iter().copied().map(LogStep::Accept));
        // With the same ticket waiting, the next resharing would be the same as this one.
        if pinned.is_some() && pinned != waiting {
            steps.push(LogStep::TimeOut);
        }
    }

    pub fn take(&mut self, step: LogStep) {
        let roster = &mut self.finalized;
        match step {
            LogStep::Seal => self.sealed = roster.in_force,
            LogStep::Accept(identity) => {
                self.tickets.remove(&identity);
                roster.waiting = Some(identity);
            }
            LogStep::Open => roster.pinned = roster.waiting,
            LogStep::Acknowledge => self.is_acknowledged = true,
            LogStep::TimeOut => (roster.pinned, self.is_acknowledged) = (None, false),
            LogStep::Finish => {
                let next = Roster::naming(roster.pinned.expect("a resharing is open"));
                // A ticket that still waits is void, but it may be sent again.
                self.tickets.extend(roster.waiting);
                self.tickets.retain(|ticket| ticket.may_follow(next.in_force));
                (*roster, self.is_acknowledged) = (next, false);
            }
        }
    }
}
