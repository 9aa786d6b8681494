//! Which names are not changing, so that an answer about them has no update to wait for.
//!
//! A name's NSEC3 is part of the answer, and changes when the next name in the chain does.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::NEVER;
use super::fates::Fates;
use crate::dns::Name;
use crate::dns::dnssec::{Hash, hash};
use crate::dns::workload::Names;
use crate::history::{Header, Micros, Question, Round, SECOND};

#[derive(Clone, Copy)]
enum Link {
    /// A name that the recording did not make. It is taken to have always been there, which
    /// excuses nothing.
    Foreign,
    Receipt {
        sent_us: Micros,
        saved_us: Micros,
    },
    Hot,
}

pub struct Chain {
    names: Names,
    links: BTreeMap<Hash, Link>,
    /// When each update of a name was sent and decided, whatever its verdict.
    attempts: BTreeMap<Hash, Vec<(Micros, Micros)>>,
}

impl Chain {
    /// `signed` are both ends of every valid NSEC3. The audit reads that of each receipt, so they
    /// include each receipt's true neighbour, however large the zone.
    pub fn new(header: &Header, fates: &Fates, signed: impl Iterator<Item = Hash>) -> Self {
        let (names, mut links) = (Names::of(header), BTreeMap::new());
        links.extend(signed.map(|hash| (hash, Link::Foreign)));
        for fate in fates.values().filter(|fate| fate.refused_us == NEVER) {
            let link = Link::Receipt { sent_us: fate.update.sent_us, saved_us: fate.saved_us };
            links.insert(hash(&names.receipt(fate.update.id)), link);
            links.extend(fate.update.change.hot().map(|hot| (hash(&names.hot(hot)), Link::Hot)));
        }
        let mut attempts = BTreeMap::<_, Vec<_>>::new();
        for fate in fates.values() {
            let hot = fate.update.change.hot().map(|hot| names.hot(hot));
            for name in hot.into_iter().chain([names.receipt(fate.update.id)]) {
                let under_way = (fate.update.sent_us, fate.decided_us());
                attempts.entry(hash(&name)).or_default().push(under_way);
            }
        }
        Self { names, links, attempts }
    }

    /// Whether an update that was under way at one of these times can change the answer: its name,
    /// one of its NSEC3 records, or the serial that it shows.
    pub fn may_change(&self, round: &Round, times: &RangeInclusive<Micros>) -> bool {
        let is_under_way = |&(sent_us, decided_us): &(Micros, Micros)| {
            sent_us <= *times.end() && *times.start() <= decided_us
        };
        let stays = |link: &Link| match *link {
            Link::Foreign => true,
            Link::Receipt { saved_us, .. } => saved_us < *times.start(),
            Link::Hot => false,
        };
        let is_nsec3_changing = |name: &Name| {
            let own = hash(name);
            let before = self.links.range(..=own).rev().chain(self.links.iter().rev());
            let after = self.links.range(own..).filter(|it| *it.0 != own).chain(&self.links);
            let lasting = |(hash, link): (&Hash, &Link)| stays(link).then_some(*hash);
            let owner = before.into_iter().find_map(lasting).unwrap_or(own);
            let next = after.into_iter().find_map(lasting).unwrap_or(own);
            let onward = self.attempts.range(owner..).chain(self.attempts.range(..owner));
            let within = onward.take_while(|(hash, _)| match owner < next {
                true => (owner..next).contains(hash),
                false => !(next..owner).contains(hash),
            });
            within.flat_map(|it| it.1).any(is_under_way)
        };
        let name = match round.question {
            Question::Key if !round.zone_version => return false,
            Question::Hot(hot, _) if !round.zone_version => self.names.hot(hot),
            Question::Receipt(id, _) if !round.zone_version => self.names.receipt(id),
            _ => return self.attempts.values().flatten().any(is_under_way),
        };
        let origin = &self.names.origin;
        is_nsec3_changing(&name)
            || (!self.links.get(&hash(&name)).is_some_and(stays)
                && (is_nsec3_changing(origin) || is_nsec3_changing(&origin.child("*"))))
    }

    /// Whether it asks for a name that has long been as it is, as has the next one.
    pub fn is_still(&self, round: &Round) -> bool {
        let Question::Receipt(id, _) = round.question else { return false };
        let own = hash(&self.names.receipt(id));
        let is_old = |link: &Link| match *link {
            Link::Foreign => true,
            Link::Receipt { saved_us, .. } => saved_us < round.sent_us - SECOND,
            Link::Hot => false,
        };
        let to_come = |link: &&Link| matches!(link, Link::Receipt { sent_us, .. } if *sent_us >= round.sent_us);
        let onward = self.links.range(own..).chain(self.links.range(..own)).map(|(_, link)| link);
        let next = onward.skip(1).find(|link| !to_come(link));
        !round.zone_version && self.links.get(&own).is_some_and(is_old) && next.is_none_or(is_old)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Change, Form, Update};
    use crate::judge::fates::Fate;

    #[test]
    fn only_a_change_of_the_true_neighbour_is_an_excuse() {
        let (origin, dnskey, tag) = ("quill.".into(), String::new(), "t".into());
        let header = Header { unix_us: 0, origin, dnskey, other_keys: false, tag, servers: vec![] };
        let updates = [(0, 0), (1, 9 * SECOND)].map(|(id, sent_us)| {
            let (change, attempts) = (Change::Nothing, vec![]);
            Update { id, registrar: 0, change, tcp: false, sent_us, attempts }
        });
        let fates = updates.iter().map(|update| {
            let saved_us = update.sent_us + SECOND;
            let fate = Fate {
                update,
                saved_us,
                refused_us: NEVER,
                refusal: None,
                committed_us: saved_us,
                absent_at: 0,
                present_at: 1,
            };
            (update.id, fate)
        });
        let fates: Fates = fates.collect();
        let (question, sent_us) = (Question::Receipt(0, Form::Ds), 10 * SECOND);
        let round = Round {
            question,
            zone_version: false,
            audit: false,
            sent_us,
            replies: vec![],
            own_us: vec![],
        };
        let is_still_with_a_name_after = |id| {
            let mut foreign = hash(&Names::of(&header).receipt(id));
            foreign[18..].fill(0xff);
            Chain::new(&header, &fates, [foreign].into_iter()).is_still(&round)
        };
        assert!(is_still_with_a_name_after(0));
        assert!(!is_still_with_a_name_after(1));
    }
}
