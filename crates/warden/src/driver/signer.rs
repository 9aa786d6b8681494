//! Uses the site key on a thread of its own, since a token may be slow, hung or gone.
//!
//! A ticket is signed before the machine hears that its candidate is ready, and leaves the warden
//! only when the machine grants it. So to the machine a token that does not sign is a candidate that
//! is still catching up: the active replica is not restarted for a handover that cannot begin.

use super::{Message, Warden};
use crate::machine::{self, Event};
use anyhow::Result;
use septet_ledger::{
    Attestation, Candidacy, Notice, Problem, ProblemKind, RosterProof, Statement, Warrant,
    handover::Order,
};
use std::{
    thread,
    time::{Duration, Instant},
};
use tracing::{info, warn};

/// How often the key is tested, so that a token's failure shows before a recovery needs it.
const TEST_INTERVAL: Duration = Duration::from_secs(30);
/// The pause after a failure.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// A process that keeps asking for warrants causes a use no more often than this.
const WARRANT_GAP: Duration = Duration::from_millis(250);
/// No token's `timeout_s` is shorter.
const SLOW_USE: Duration = Duration::from_secs(1);

/// One use of the site key is under way at most.
pub(super) struct Signer {
    /// When the next use begins. `None` while one is under way.
    due_at: Option<Instant>,
    problem: Option<Problem>,
    /// When the last use began.
    began_at: Instant,
    /// A use has failed slowly since the last one that worked.
    was_slow: bool,
}

pub(super) type Signed = Result<Use>;

/// What one use of the site key has made.
#[allow(clippy::large_enum_variant, reason = "it travels in a box")]
pub(super) enum Use {
    Test,
    Ticket(Candidacy, [u8; 64]),
    ForMirrors(ForMirrors, Order),
}

/// What a process that answers for the site wants signed, so that the site's mirrors heed it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ForMirrors {
    Warrant { key: [u8; 32], last_incarnation: u64 },
    Attestation { subject: [u8; 32] },
}

impl Signer {
    pub fn new() -> Self {
        Self {
            due_at: Some(Instant::now()),
            problem: None,
            began_at: Instant::now(),
            was_slow: false,
        }
    }

    pub fn due_at(&self) -> Option<Instant> {
        self.due_at
    }

    pub fn problem(&self) -> Option<Problem> {
        self.problem.clone()
    }

    /// Rule: a token that only times out is no excuse, since a replica that takes all cores does that.
    pub fn is_to_blame(&self) -> bool {
        self.problem.is_some() && !self.was_slow
    }

    fn set_problem(&mut self, problem: Option<Problem>) {
        self.was_slow = problem.is_some() && (self.was_slow || self.began_at.elapsed() >= SLOW_USE);
        match &problem {
            _ if problem == self.problem => {}
            Some(problem) => warn!(problem = %problem.kind, "{}", problem.text),
            None => info!("the token signs again"),
        }
        self.problem = problem;
    }
}

impl Warden {
    /// Incarnation `number` asks for a ticket. Only a candidate gets one.
    pub(super) fn on_ready(&mut self, number: u64, keys: Candidacy) {
        let is_candidate = number != self.machine.active();
        let Some(child) = self.children.get_mut(&number).filter(|_| is_candidate) else { return };
        let (cluster, site) = (self.releases.cluster().id, self.releases.site());
        if keys.member.incarnation != number || !keys.is_valid(&cluster, site) {
            warn!("incarnation {number} has asked for a ticket with invalid keys, and is ended");
            return child.kill();
        }
        child.keys = Some(keys);
        if self.signer.problem.is_none() {
            self.signer.due_at = self.signer.due_at.map(|_| Instant::now());
        }
    }

    /// Incarnation `number` asks for a warrant, so that the site's mirrors heed `key`.
    pub(super) fn on_unnamed(&mut self, number: u64, key: [u8; 32], proof: &[u8]) {
        self.ask(number, proof, |last_incarnation| ForMirrors::Warrant { key, last_incarnation });
    }

    /// Incarnation `number` asks for an attestation of its mirrors' challenges.
    pub(super) fn on_challenged(&mut self, number: u64, subject: [u8; 32], proof: &[u8]) {
        self.ask(number, proof, |_| ForMirrors::Attestation { subject });
    }

    /// Rule: no process gets a warrant that outlasts its replacement. Without its folders the warden does not
    /// know its number, and replaces nobody. The warrant then ends with an incarnation that a seal shows.
    fn ask(&mut self, number: u64, proof: &[u8], wanted: impl FnOnce(u64) -> ForMirrors) {
        let (cluster, site) = (self.releases.cluster(), self.releases.site());
        let in_force = |it: RosterProof| Some(it.verify(cluster)?.card(site)?.member.incarnation);
        let Some(in_force) = borsh::from_slice(proof).ok().and_then(in_force) else { return };
        let last = if self.mounts.has_stand_in { in_force } else { number };
        let child = self.children.get_mut(&number).filter(|it| it.serves && last >= in_force);
        let Some(child) = child else { return };
        child.for_mirrors = Some(wanted(last));
        if self.signer.problem.is_none() {
            let soon = self.signer.began_at + WARRANT_GAP;
            self.signer.due_at = self.signer.due_at.map(|due| due.min(soon));
        }
    }

    /// Begins to sign the ticket for which a candidate waits, or else for mirrors, or else to test the key.
    pub(super) fn use_site_key_if_due(&mut self) {
        if self.signer.due_at.is_none_or(|due| due > Instant::now()) {
            return;
        }
        self.signer.due_at = Some(Instant::now() + RETRY_PAUSE);
        let Some(key) = self.releases.site_key(&self.folder) else { return };
        let keys = self.children.values().rev().find_map(|child| child.keys.clone());
        let (cluster, site) = (self.releases.cluster().id, self.releases.site());
        let for_mirrors = self.children.values().rev().find_map(|child| child.for_mirrors);
        let work = move || match (keys, for_mirrors) {
            (Some(keys), _) => {
                let digest = Statement::Ticket(keys.clone()).signed_bytes(&cluster, site);
                Ok(Use::Ticket(keys, key.sign(&digest)?))
            }
            (None, Some(wanted)) => {
                let (site, sign) = ((&cluster, site), |it: &[u8; 32]| key.sign(it));
                let order = match wanted {
                    ForMirrors::Warrant { key, last_incarnation } => {
                        Order::Warrant(Warrant::new(site, key, last_incarnation, sign)?)
                    }
                    ForMirrors::Attestation { subject } => {
                        Order::Attestation(Attestation::new(site, subject, sign)?)
                    }
                };
                Ok(Use::ForMirrors(wanted, order))
            }
            (None, None) => key.test().map(|_| Use::Test),
        };
        let messages = self.messages.clone();
        let report = move || drop(messages.send(Message::Signed(work().into())));
        if thread::Builder::new().spawn(report).is_ok() {
            (self.signer.due_at, self.signer.began_at) = (None, Instant::now());
        }
    }

    pub(super) fn on_signed(&mut self, signed: Signed) {
        self.signer.set_problem(signed.as_ref().err().map(|error| Problem {
            kind: ProblemKind::TokenUnavailable,
            text: format!("{error:#}; no recovery can end until the token signs"),
        }));
        match signed {
            Ok(Use::Ticket(keys, signature)) => self.on_ticket_signed(keys, signature),
            Ok(Use::ForMirrors(wanted, order)) => self.on_signed_for_mirrors(wanted, &order),
            Ok(Use::Test) | Err(_) => {}
        }
        let is_awaited = self.children.values().any(|child| child.keys.is_some());
        let pause = match self.signer.problem() {
            Some(problem) if is_awaited => {
                self.fail_calls(&problem.text);
                RETRY_PAUSE
            }
            Some(_) => RETRY_PAUSE,
            None if is_awaited => Duration::ZERO,
            None if self.children.values().any(|it| it.for_mirrors.is_some()) => WARRANT_GAP,
            None => TEST_INTERVAL,
        };
        self.signer.due_at = Some(Instant::now() + pause);
    }

    fn on_signed_for_mirrors(&mut self, wanted: ForMirrors, order: &Order) {
        for child in self.children.values_mut() {
            if child.for_mirrors.take_if(|it| *it == wanted).is_some() {
                child.order(order);
            }
        }
    }

    /// The ticket is dropped if its candidate has ended meanwhile, or has asked for another.
    fn on_ticket_signed(&mut self, keys: Candidacy, signature: [u8; 64]) {
        let (member, number) = (keys.member, keys.member.incarnation);
        let Some(child) = self.children.get_mut(&number) else { return };
        let Some(keys) = child.keys.take_if(|asked| *asked == keys) else { return };
        let (site, statement) = (self.releases.site(), Statement::Ticket(keys));
        let ticket = borsh::to_vec(&Notice { site, statement, signature });
        child.ticket = Some((member, ticket.expect("a vector takes any input")));
        self.step(Event::Report(number, machine::Report::Ready));
    }

    pub(super) fn give_ticket(&mut self, number: u64) {
        let Some(child) = self.children.get_mut(&number) else { return };
        let Some((member, ticket)) = child.ticket.take() else { return };
        self.folder.note_ticket(number, &member.identity);
        self.tickets.on_signed(&member, self.machine.active());
        info!(incarnation = number, "recovery: ticket signed");
        child.order(&Order::Ticket(ticket));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_times_out_keeps_no_replica_in_place() {
        let mut signer = Signer::new();
        let mut is_to_blame_after = |fails: bool, is_slow: bool| {
            let second = Duration::from_secs(1);
            signer.began_at =
                if is_slow { Instant::now() - second } else { Instant::now() + 60 * second };
            let problem = Problem { kind: ProblemKind::TokenUnavailable, text: String::new() };
            signer.set_problem(fails.then_some(problem));
            signer.is_to_blame()
        };
        assert!(!is_to_blame_after(true, true) && !is_to_blame_after(true, false));
        assert!(!is_to_blame_after(false, false) && is_to_blame_after(true, false));
    }
}
