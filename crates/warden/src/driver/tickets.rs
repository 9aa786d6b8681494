//! Raises an alarm when the log takes a ticket for this site that this warden did not sign.

use septet_ledger::{Member, Problem, ProblemKind};
use std::collections::BTreeMap;
use tracing::error;

/// What one run of the warden knows of its site's tickets.
pub(super) struct TicketWatch {
    /// By number: the identity for which it signed. Where an earlier run has left no note, it may
    /// have signed for any.
    signed: BTreeMap<u64, Option<[u8; 32]>>,
    /// The number in the first ticket of this run.
    first_signed: Option<u64>,
    /// The highest number that it saw on the log while it knew of no incarnation of its own.
    forgotten: u64,
    /// The number in the first foreign ticket. Only a restart of the warden clears it.
    foreign: Option<u64>,
    /// One of its own incarnations has been in force in this run, so its disk has not gone back.
    is_current: bool,
    /// The highest number in a ticket that it did not know before that. It may have signed that one
    /// itself, on a disk that was since lost or restored.
    unknown: Option<u64>,
    /// One for which no sealed roster was shown. Rule: a lie does not outlast its incarnation.
    alleged: Option<u64>,
}

impl TicketWatch {
    /// `found` are the incarnations that had secrets when the warden started, each with its
    /// [`crate::Folder::noted_ticket`].
    pub fn new(found: impl Iterator<Item = (u64, Option<Vec<u8>>)>) -> Self {
        let ticketed = found.filter(|(_, note)| note.as_ref().is_none_or(|it| !it.is_empty()));
        Self {
            signed: ticketed.map(|(n, note)| (n, note.and_then(|it| it.try_into().ok()))).collect(),
            first_signed: None,
            forgotten: 0,
            foreign: None,
            is_current: false,
            unknown: None,
            alleged: None,
        }
    }

    pub fn on_signed(&mut self, member: &Member, active: u64) {
        self.first_signed.get_or_insert(member.incarnation);
        self.signed.retain(|number, _| *number > active);
        self.signed.insert(member.incarnation, Some(member.identity));
    }

    /// Whether the ticket that it signed under `number` was for another identity.
    pub fn has_signed_for_another(&self, number: u64, identity: &[u8; 32]) -> bool {
        self.signed.get(&number).copied().flatten().is_some_and(|signed| signed != *identity)
    }

    /// A replica has seen `member` on the log. One that is behind also reports predecessors.
    pub fn on_logged(&mut self, member: &Member, is_proven: bool, active: u64) {
        let (number, signed) = (member.incarnation, self.signed.get(&member.incarnation));
        let is_own = signed.is_some_and(|identity| identity.is_none_or(|it| it == member.identity));
        if self.signed.is_empty() {
            // It has lost all its secrets, and so cannot know what it signed before.
            self.forgotten = self.forgotten.max(number);
        } else if number > active.max(self.forgotten) && !is_own && self.foreign.is_none() {
            match (is_proven, self.is_current) {
                (true, true) => self.foreign = Some(number),
                (true, false) => (self.unknown, self.forgotten) = (Some(number), number),
                (false, _) => self.alleged = Some(number),
            }
            self.problem().inspect(|problem| error!("{}", problem.text));
        }
    }

    pub fn on_established(&mut self) {
        self.is_current = true;
    }

    /// An incarnation from before this run may have shown the roster of a restored disk.
    pub fn on_handover(&mut self, number: u64) {
        self.alleged = None;
        self.is_current |= self.first_signed.is_some_and(|first| first <= number);
    }

    pub fn problem(&self) -> Option<Problem> {
        let (kind, relation, number) = match self.foreign.or(self.alleged) {
            Some(number) => (ProblemKind::ForeignTicket, "did not sign", number),
            None => (ProblemKind::UnknownTicket, "has no record of", self.unknown?),
        };
        let text = format!("this warden {relation} the ticket of incarnation {number}");
        Some(Problem { kind, text })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(incarnation: u64, identity: u8) -> Member {
        Member { incarnation, identity: [identity; 32], one_time_key: [0; 32], voting_key: [0; 32] }
    }

    #[test]
    fn a_warden_that_has_lost_its_secrets_suspects_only_later_tickets() {
        let mut watch = TicketWatch::new([].into_iter());
        watch.on_logged(&member(7, 1), true, 1);
        watch.on_signed(&member(8, 2), 1);
        [member(7, 1), member(8, 2)].iter().for_each(|logged| watch.on_logged(logged, true, 1));
        assert_eq!(watch.problem(), None);
        watch.on_logged(&member(8, 3), true, 1);
        watch.on_handover(8);
        assert!(watch.problem().is_some());
    }

    #[test]
    fn a_disk_that_has_gone_back_is_not_called_a_theft_and_hides_no_later_one() {
        let mut watch = TicketWatch::new([(1, None)].into_iter());
        let kind = |watch: &TicketWatch| watch.problem().map(|problem| problem.kind);
        watch.on_handover(1);
        watch.on_logged(&member(2, 1), true, 1);
        watch.on_established();
        watch.on_logged(&member(2, 1), true, 1);
        assert_eq!(kind(&watch), Some(ProblemKind::UnknownTicket));
        watch.on_logged(&member(4, 2), true, 3);
        assert_eq!(kind(&watch), Some(ProblemKind::ForeignTicket));
    }
}
