//! Bounds what blocks can change, without executing them.
//!
//! A site that cannot execute a block must doubt all that the block may have changed elsewhere.
//!
//! **Rule:** execution writes only these leaves, and those of their ancestors below the apex:
//!
//! - the names that an update or an order mentions,
//! - the glue of the registrations that those lie in,
//! - the name servers of either, if they lie in a held name,
//! - the hosts in the [queue of glue](crate::glue_queue),
//! - the same for each [look-alike](crate::look_alikes) of the hash of any of these,
//! - in a rollover, the apex and the seal's name.

use crate::{
    Block, Cluster, State, books, census, glue_queue, legacy,
    operators::{Action, Rrset},
    undelegated::{self, Entry},
    update::Request,
};
use domain::base::iana::Rtype;
use septet_zone::{
    Fact, Leaf, Name,
    answer::is_within,
    names::{look_alike, suffixes},
    nsec3,
    seal::SEAL_LABEL,
    trie::{Overlay, Trie},
};
use std::collections::BTreeSet;

/// Names in wire form and lower case.
type Names = BTreeSet<Vec<u8>>;

impl State {
    /// A superset of the facts that any of `blocks` change after this state, in any order. None if
    /// only execution can tell.
    pub fn reach_of<'a>(
        &self,
        cluster: &Cluster,
        blocks: impl IntoIterator<Item = &'a Block>,
    ) -> Option<Vec<Fact>> {
        self.progress.renewal.whole.then_some(())?;
        let (origin, roster) = (&cluster.origin, &self.affairs.roster);
        let (books, (mentioned, leaves)) = (Overlay::new(self.books.clone()), Default::default());
        let servers = glue_queue::hosts(&books).collect();
        // What is unpacked for it goes with this clone.
        let zone = self.zone.clone();
        let mut reach = Reach { origin, zone: &zone, books, mentioned, servers, leaves };
        if self.affairs.keys.as_ref().is_some_and(|keys| keys.is_rolling()) {
            reach.add_keys();
        }
        for block in blocks {
            cluster.knows_raise_in(block).ok()?;
            (!legacy::raise::may_mend(self.progress.level, block)).then_some(())?;
            // A site that moves changes whose pledges count, and who approves orders.
            (roster.pending.is_none() || block.notices.iter().all(crate::Notice::is_uptime))
                .then_some(())?;
            for order in &block.mandates {
                if order.check_approvals(cluster, roster).is_ok() {
                    reach.add_order(&order.proposal.action)?;
                }
            }
            for update in block.updates.iter().flat_map(|it| Request::parse(it.clone(), origin)) {
                update.for_each_change(|name, rtype, rdata| reach.add_record(name, rtype, rdata));
            }
        }
        Some(reach.into_facts())
    }
}

struct Reach<'a> {
    origin: &'a Name,
    zone: &'a Trie,
    books: Overlay,
    /// With their ancestors below the apex.
    mentioned: Names,
    /// Those that may get their first user, or lose their last.
    servers: Names,
    /// The names whose leaves may change, come or go.
    leaves: Names,
}

impl Reach<'_> {
    fn add_order(&mut self, action: &Action) -> Option<()> {
        match action {
            Action::IfUnchanged { order, .. } => self.add_order(order)?,
            Action::Move { delegation: name, .. } | Action::Disown { name } => self.add_text(name),
            Action::ForNames { names, .. } => names.iter().for_each(|name| self.add_text(name)),
            Action::SetRecords { name, rtype, ttl, data } => {
                self.add_text(name);
                let new = Rrset::read(self.origin, name, rtype, *ttl, data);
                for record in new.iter().flat_map(|new| &new.records) {
                    self.add_record(record.name.as_slice(), record.rtype, &record.rdata);
                }
                if new.is_ok_and(|new| new.name == *self.origin) {
                    self.add_registration(self.origin.as_slice());
                }
            }
            Action::RollKey { .. } | Action::RetireKey { .. } | Action::SetForeignKeys { .. } => {
                self.add_keys();
            }
            // A raise mends the whole zone, and the others change which later orders are approved.
            Action::RaiseLevel { .. }
            | Action::ReplaceSite(_)
            | Action::ChangeOperator(_)
            | Action::ChangeAdministrator { .. } => return None,
            Action::AddRegistrar(_)
            | Action::ChangeKey(_)
            | Action::Suspend { .. }
            | Action::Reinstate { .. }
            | Action::Freeze
            | Action::Thaw
            | Action::CancelReplacement { .. }
            | Action::Renew { .. }
            | Action::Refound { .. }
            | Action::RefoundAbove { .. }
            | Action::TakeDateBack { .. }
            | Action::SetQuota { .. }
            | Action::SetDelays(_)
            | Action::SetSerialPeriod { .. }
            | Action::SetRole { .. }
            | Action::SetBrake { .. }
            | Action::LimitRedirections { .. }
            | Action::RaiseSerial { .. } => {}
        }
        Some(())
    }

    fn add_keys(&mut self) {
        let origin = self.origin.as_slice();
        self.leaves.extend([origin.to_vec(), [SEAL_LABEL, origin].concat()]);
    }

    fn add_text(&mut self, name: &str) {
        books::parse_name(name).inspect(|name| self.mention(name.as_slice()));
    }

    fn add_record(&mut self, name: &[u8], rtype: Rtype, rdata: &[u8]) {
        self.mention(name);
        if rtype == Rtype::NS && !rdata.is_empty() {
            self.servers.insert(rdata.to_ascii_lowercase());
        }
    }

    fn mention(&mut self, name: &[u8]) {
        for name in upwards(&name.to_ascii_lowercase(), self.origin) {
            if self.mentioned.insert(name.to_vec()) {
                self.add_registration(name);
            }
        }
    }

    /// Adds `name` with its glue and its name servers, whether those are in the DNS or on hold.
    fn add_registration(&mut self, name: &[u8]) {
        let mut hosts = Entry::read(&self.books, name).hosts;
        let leaves = [self.zone.get(&nsec3::hash(name)), undelegated::held(&self.books, name)];
        for leaf in leaves.into_iter().flatten().map(Leaf::new) {
            hosts.extend(leaf.glue().map(|glue| glue.name.to_vec()));
            self.servers.extend(census::servers(leaf).map(Vec::from));
        }
        let below = hosts.iter().flat_map(|host| upwards(host, self.origin));
        self.leaves.extend(below.chain([name]).map(Vec::from));
    }

    fn add_held_servers(&mut self) {
        for server in &self.servers {
            // Of a name that these blocks put on hold, this adds the hosts that its list has overlooked.
            let has_leaf = self.zone.contains(&nsec3::hash(server));
            let may_be_held = |name: &[u8]| {
                undelegated::held(&self.books, name).is_some()
                    || (has_leaf && self.mentioned.contains(name))
            };
            if upwards(server, self.origin).any(may_be_held) {
                self.leaves.extend(upwards(server, self.origin).map(Vec::from));
            }
        }
    }

    /// Those of the leaves' hashes that are in the zone, and have not been mentioned.
    fn further_look_alikes(&self) -> Vec<Vec<u8>> {
        let all = self.leaves.iter().map(|it| look_alike(&nsec3::hash(it), self.origin.as_slice()));
        all.filter(|it| self.zone.contains(&nsec3::hash(it)) && !self.mentioned.contains(it))
            .collect()
    }

    fn into_facts(mut self) -> Vec<Fact> {
        loop {
            self.add_held_servers();
            let further = self.further_look_alikes();
            if further.is_empty() {
                break;
            }
            further.iter().for_each(|name| self.mention(name));
        }
        let mut facts = BTreeSet::new();
        for key in self.leaves.iter().map(|name| nsec3::hash(name)) {
            // A neighbour that goes too is among the leaves, so its own neighbour is added as well.
            let neighbour = self.zone.key_before(Some(&key)).or_else(|| self.zone.key_before(None));
            facts.extend([Fact::Records(key), Fact::Nsec3(key)]);
            facts.extend(neighbour.map(Fact::Nsec3));
        }
        facts.into_iter().collect()
    }
}

/// `name` and its ancestors below the apex. None if it lies outside the zone.
fn upwards<'a>(name: &'a [u8], origin: &'a Name) -> impl Iterator<Item = &'a [u8]> {
    let is_inside = is_within(name, origin.as_slice());
    suffixes(name).take_while(move |it| is_inside && it.len() > origin.len())
}
