//! The proof that a name has not changed since some point.

use crate::{
    State, Version, books,
    chain::{
        Archive, Chain, Moment, NO_ARCHIVE, NameKey, Part,
        idle_deletions::{IdleDeletions, short_key},
        name_key,
    },
    legacy::history::Pages,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Claim, Name, Owner, Seal, ZoneKey, seal,
    stamp::Stamp,
    trie::{Excerpt, Hash, Prefix, Trie},
};
use std::{
    collections::{BTreeMap, HashMap},
    io::{self, Read},
};

/// The end of a sealed version's chain, and the hashes of all volumes before that. Nothing can be left out.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LastChangesProof {
    seal: Seal,
    roots: [Hash; 2],
    /// The totals and the pages.
    excerpts: [Excerpt; 2],
    /// The volumes, the accounts, and the links of the open volume. A site of release 0.2.0 ends before
    /// these, which will do only if the books have no chain.
    #[borsh(deserialize_with = "if_whole")]
    end: Option<([Excerpt; 2], Vec<u8>)>,
}

fn if_whole<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Option<T>> {
    Ok(BorshDeserialize::deserialize_reader(reader).unwrap_or(None))
}

fn prefixes() -> [Prefix; 4] {
    [(books::HISTORY, 8), (books::HISTORY_PAGES, 8), (books::CHAIN_HEAD, 7), (books::REGISTRARS, 8)]
        .map(|(key, bits)| Prefix::new(&key, bits))
}

impl LastChangesProof {
    /// That of `version`.
    pub fn of(version: &Version) -> Self {
        let State { zone, books, .. } = version.state();
        let [totals, pages, head, accounts] = prefixes().map(|it| Excerpt::of(books, it));
        let chain = Chain::of(books);
        let open = chain.part(chain.open_volume(), Part::Links, NO_ARCHIVE);
        let end = Some(([head, accounts], open.unwrap_or_default().into()));
        let (seal, roots) = (version.seal().clone(), [zone.root(), books.root()]);
        Self { seal, roots, excerpts: [totals, pages], end }
    }

    /// None if it is false.
    pub fn verify(&self, origin: &Name, key: &ZoneKey) -> Option<LastChanges> {
        let (Self { seal, roots: [zone, root], excerpts, end }, claim) = (self, self.seal.claim);
        (seal.verify(origin, key) && seal::root(zone, root) == claim.root).then_some(())?;
        let [totals, pages] = [0, 1].map(|at| excerpts[at].verify(root, prefixes()[at]));
        let ([head, accounts], open_links) = match end {
            Some((parts, links)) => {
                ([0, 1].map(|at| parts[at].verify(root, prefixes()[2 + at])), &links[..])
            }
            None => {
                let has_no_chain = excerpts[0].rules_out(root, prefixes()[0], prefixes()[2]);
                ([has_no_chain.then(Trie::default), Some(Trie::default())], &[][..])
            }
        };
        let totals = totals?;
        let chain = Chain::with_links([&head?, &totals], open_links)?;
        let (mut idle_deletions, mut dropped_deletions) =
            (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for by in books::owners_with(&totals, books::HISTORY) {
            let IdleDeletions { names, dropped } = IdleDeletions::of(|key| totals.get(key), by);
            for (name, at) in names {
                idle_deletions.entry(name).or_default().push((by, at));
            }
            dropped_deletions.extend(dropped.map(|at| (by, at)));
        }
        let mut changes = LastChanges {
            claim,
            has_earlier_life: totals.get(&books::EARLIER_LIFE).is_some(),
            registrars: super::Registrars::of(&accounts?),
            steps: super::Steps::of(|key| totals.get(key)),
            cluster: Stamp::cluster_of(key),
            chain,
            read_volumes: 0,
            last: HashMap::new(),
            unread: None,
            pages: Pages::new(&totals, &pages?),
            idle_deletions,
            dropped_deletions,
        };
        changes.reach_back(Since::default(), NO_ARCHIVE);
        Some(changes)
    }
}

/// When each name was last changed, as a seal proves it.
pub struct LastChanges {
    /// That of the seal.
    pub claim: Claim,
    /// The cluster may have begun with a backup, and then lacks the changes that led to it.
    pub has_earlier_life: bool,
    /// The chain as far as that seal.
    pub chain: Chain,
    /// Their names at that seal.
    pub registrars: super::Registrars,
    /// None are known from below level 10.
    pub steps: super::Steps,
    cluster: [u8; 8],
    /// How many volumes, from the open one back, have gone into `last`.
    read_volumes: usize,
    last: HashMap<NameKey, Moment>,
    /// The end and the latest time of the volume before those, if there is one.
    unread: Option<Moment>,
    pages: Pages,
    /// The [`IdleDeletions`] of all registrars.
    idle_deletions: BTreeMap<[u8; 8], Vec<(Owner, Moment)>>,
    dropped_deletions: Vec<(Owner, Moment)>,
}

impl LastChanges {
    /// The point that the history has reached.
    pub fn stamp(&self) -> Stamp {
        let (changes, chain) = (self.chain.head.changes, Some(self.chain.mark()));
        Stamp { cluster: self.cluster, changes, time_ms: self.claim.time_ms, chain }
    }

    /// That of `name`, in the zone of `origin`. It reads as many volumes as that takes.
    pub fn history(&self, origin: &Name, name: &Name, archive: Archive) -> super::History {
        super::History::read((&self.chain, &self.pages, &self.registrars), origin, name, archive)
    }

    /// Reads the volumes that may have changes `since` then, up to the first that `archive` lacks.
    pub fn reach_back(&mut self, since: Since, archive: Archive) {
        for volume in self.chain.volumes().skip(self.read_volumes) {
            let end = (volume.changes.end, volume.latest_s);
            self.unread = Some(end);
            let is_needed = self.read_volumes == 0 || since.begins_before(end);
            let rows = is_needed.then(|| self.chain.last_changes(&volume, archive));
            let Some(rows) = rows.flatten() else { return };
            rows.into_iter().for_each(|(name, at)| _ = self.last.entry(name).or_insert(at));
            self.read_volumes += 1;
        }
        self.unread = self.chain.head.forgotten;
    }

    /// Whether `name` has changed `since` then. None if what has been [read](Self::reach_back) does not
    /// reach so far.
    pub fn has_changed(&self, name: &Name, since: Since) -> Option<bool> {
        if let Some(last) = self.last.get(&name_key(name.as_slice())) {
            return Some(since.covers(*last));
        }
        match self.unread {
            Some(end) => (!since.begins_before(end)).then_some(false),
            None => self.pages.has_changed(name, since),
        }
    }

    /// The same for a deletion that has found `name` free. Of the deletions that are forgotten, only
    /// those count whose registrar `may_own` the name. So no registrar can put others' names in doubt.
    pub fn was_deleted_while_free(
        &self,
        name: &Name,
        may_own: impl Fn(Owner) -> bool,
        since: Since,
    ) -> Option<bool> {
        self.find_idle_deletion(name, |_| true, may_own, since)
    }

    /// The same for the deletions of just one `registrar`.
    pub fn has_deleted_while_free(
        &self,
        registrar: Owner,
        name: &Name,
        since: Since,
    ) -> Option<bool> {
        self.find_idle_deletion(name, |it| it == registrar, |it| it == registrar, since)
    }

    fn find_idle_deletion(
        &self,
        name: &Name,
        counts: impl Fn(Owner) -> bool,
        may_own: impl Fn(Owner) -> bool,
        since: Since,
    ) -> Option<bool> {
        let is_known = self
            .idle_deletions
            .get(&short_key(name.as_slice()))
            .is_some_and(|it| it.iter().any(|(by, at)| since.covers(*at) && counts(*by)));
        let is_in_doubt =
            self.dropped_deletions.iter().any(|(by, at)| since.covers(*at) && may_own(*by));
        (is_known || !is_in_doubt).then_some(is_known)
    }
}

/// The later part of a history.
///
/// Rule: the count decides, since the log's dates need not rise. A date only adds changes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Since {
    /// It has all changes after so many.
    pub changes: u64,
    /// It also has those that are dated at or after this Unix time.
    pub time_s: u64,
}

impl Since {
    pub(crate) fn covers(self, (number, at_s): Moment) -> bool {
        number >= self.changes || u64::from(at_s) >= self.time_s
    }

    /// Whether it may have a change of a volume that has this end and this latest time.
    fn begins_before(self, (end, latest_s): Moment) -> bool {
        self.covers((end - 1, latest_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Level, testing::Log};

    #[test]
    fn the_proof_of_a_site_of_0_2_0_is_taken_and_hides_no_chain() {
        let mut log = Log::serving_at(Level(8), 1, 3);
        let stamp_by_old_form = |log: &Log| {
            let version = &log.versions.last().unwrap().0;
            let LastChangesProof { seal, roots, excerpts, .. } = LastChangesProof::of(version);
            let old: LastChangesProof = books::decode(&books::encode(&(seal, roots, excerpts)));
            old.verify(&log.cluster.origin, &version.key()).map(|it| it.stamp().changes)
        };
        assert_eq!(stamp_by_old_form(&log), Some(0));
        log.raise();
        assert_eq!(stamp_by_old_form(&log), None);
    }
}
