//! Raises an alarm when the log takes a ticket for this site that this warden did not sign.

use septet_ledger::{Member, Problem, ProblemKind};
use std::collections::BTreeMap;
use tracing::error;

/// What one run of the warden knows of its site's tickets.
pub(super) struct TicketWatch {
    /// By number: the identity for which it signed. An earlier run may have signed for any.
    signed: BTreeMap<u64, Option<[u8; 32]>>,
    /// The number in the first foreign ticket. Only a restart of the warden clears it.
    foreign: Option<u64>,
}

impl TicketWatch {
    /// `found` are the incarnations that had secrets when the warden started.
    pub fn new(found: impl Iterator<Item = u64>) -> Self {
        Self { signed: found.map(|number| (number, None)).collect(), foreign: None }
    }

    pub fn on_signed(&mut self, member: &Member, active: u64) {
        self.signed.retain(|number, _| *number > active);
        self.signed.insert(member.incarnation, Some(member.identity));
    }

    /// A replica has seen `member` on the log. One that is behind also reports predecessors.
    pub fn on_logged(&mut self, member: &Member, active: u64) {
        let (number, signed) = (member.incarnation, self.signed.get(&member.incarnation));
        let is_own = signed.is_some_and(|identity| identity.is_none_or(|it| it == member.identity));
        if number > active && !is_own && self.foreign.is_none() {
            self.foreign = Some(number);
            self.problem().inspect(|problem| error!("{}", problem.text));
        }
    }

    pub fn problem(&self) -> Option<Problem> {
        let text = format!("this warden did not sign the ticket of incarnation {}", self.foreign?);
        Some(Problem { kind: ProblemKind::ForeignTicket, text })
    }
}
