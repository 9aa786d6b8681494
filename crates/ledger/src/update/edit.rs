//! What an update does to one delegation.

use super::{Refusal, limits::MAX_GLUE, records::Records};
use crate::chain::Parts;
use domain::base::iana::Rtype;
use septet_zone::{
    Neighbour, Owner,
    marks::{Holder, Holds, Marks},
};
use std::rc::Rc;

/// Empty records mean that the delegation does not exist.
pub(super) struct Edit<'a> {
    pub cut: &'a [u8],
    pub before: Rc<Records<'a>>,
    pub after: Records<'a>,
    /// The name has an owner and no NS records, not even on hold. `before` is then its orphan glue.
    pub is_undelegated: bool,
    /// The name has no owner yet.
    pub is_new: bool,
    /// A back end asks that the name is to have an owner and no NS records.
    pub undelegates: bool,
    /// It asks that such a name is to be free if it has no records.
    pub disowns: bool,
    /// For a new name, the sender.
    pub owner_before: Owner,
    pub owner: Owner,
    /// As the update has found them.
    pub marks: Marks,
    pub holds: Holds,
    /// Once it has been looked for.
    pub neighbour: Option<Neighbour>,
    /// See [`Entry::asked`](crate::chain::Entry::asked).
    pub asked: Parts,
}

impl Edit<'_> {
    pub fn changes_anything(&self) -> bool {
        self.after != *self.before
            || (self.owner, self.holds) != (self.owner_before, self.marks.holds)
            || self.undelegates && !self.is_undelegated
            || self.deletes()
    }

    /// Whether it leaves the name free.
    pub fn deletes(&self) -> bool {
        self.after.is_empty() && (!self.before.is_empty() || self.disowns) && !self.undelegates
    }

    /// Whether the name has NS records, before and after.
    pub fn has_ns(&self) -> [bool; 2] {
        [&*self.before, &self.after].map(|records| !records.rrset(self.cut, Rtype::NS).is_empty())
    }

    /// How many addresses the name has had.
    pub fn glue_before(&self) -> usize {
        self.before.iter().filter(|it| matches!(it.rtype, Rtype::A | Rtype::AAAA)).count()
    }

    /// Whether it has had more of them than a registrar can give an ordinary delegation.
    pub fn is_of_provider(&self) -> bool {
        self.glue_before() > MAX_GLUE
    }

    /// Whether it only deletes records, and so brings no glue into the zone.
    pub fn only_shrinks(&self) -> bool {
        self.holds == self.marks.holds
            && !self.undelegates
            && self.after.iter().all(|it| self.before.contains(it))
    }

    /// The name servers that it begins or ceases to use.
    pub fn changed_servers(&self) -> impl Iterator<Item = &[u8]> {
        let sides = [(&*self.before, self.marks.holds), (&self.after, self.holds)];
        let [before, after] =
            sides.map(
                |(records, holds)| {
                    if holds.any() { &[] } else { records.rrset(self.cut, Rtype::NS) }
                },
            );
        [(before, after), (after, before)].into_iter().flat_map(|(these, those)| {
            let hosts = these.iter().map(|record| record.rdata);
            hosts.filter(|host| those.binary_search_by_key(host, |record| record.rdata).is_err())
        })
    }

    /// Whether the zone's records of `host` change, given that it is served while the name is held.
    pub fn changes_held_host(&self, host: &[u8]) -> bool {
        let differs = |rtype| self.before.rrset(host, rtype) != self.after.rrset(host, rtype);
        self.marks.holds.any() != self.holds.any() || differs(Rtype::A) || differs(Rtype::AAAA)
    }

    /// 1 if a delegation leaves the DNS, and -1 if one enters it.
    pub fn net_deletions(&self) -> i64 {
        let [before, after] = self.has_ns();
        i64::from(before && !self.marks.holds.any()) - i64::from(after && !self.holds.any())
    }

    /// See [`Plan::redirections`](super::Plan::redirections).
    pub fn redirects(&self) -> bool {
        let Self { cut, before, after, .. } = self;
        let mut ways = after.iter().filter(|it| it.rtype != Rtype::DS);
        let old_ds = || before.rrset(cut, Rtype::DS);
        !before.is_empty()
            && (ways.any(|it| !before.contains(it))
                || after.is_empty()
                || self.has_ns() == [true, false]
                || !old_ds().is_empty() && !old_ds().iter().any(|it| after.contains(it)))
    }

    /// Adds the hold of `holder`, for a sender of this `rank`.
    pub fn hold(&mut self, holder: Holder, rank: Holder) -> Result<(), Refusal> {
        self.holds = self.holds.with(holder);
        Refusal::HeldByOthers.unless(holder <= rank)
    }

    /// Lifts the hold of `holder`, or with none all holds.
    pub fn release(&mut self, holder: Option<Holder>, rank: Holder) -> Result<(), Refusal> {
        let lifted = holder.map_or(self.holds, |holder| Holds::NONE.with(holder));
        self.holds = lifted.iter().fold(self.holds, Holds::without);
        Refusal::HeldByOthers.unless(!lifted.outrank(rank))
    }
}
