//! Brings the state of an old level to the live one.
//!
//! A leader puts the [raise](crate::Notice::raise) into its block, and the votes for that block decide
//! it. It comes before the block's orders and updates, so those are executed at the live level. A
//! stored block may have the raise to level 9. Still earlier releases raised the level by an order, at the
//! end of a block, and their stored blocks still do.
//!
//! Each level has one step here. What a change of execution needs in old data goes into [`to_level_10`].

use super::{bar::Bar, keys, mend, names};
use crate::{
    Block, Ledger, Level, Quota, State, books, census,
    chain::{Author, Change},
    history,
    keys::Caches,
    operators::{Action, Decision, Mandate, Objection, Office},
    quota::Pool,
    salt, undelegated,
};
use septet_zone::{
    Name, Owner, ZoneKey,
    trie::Overlay,
    undelegated::{above_orphan_glue, own_leaves},
};

impl Author {
    /// For what the cluster does by itself, as when the raise deletes a name.
    pub(crate) const NO_ORDER: Self = Self::Operators([0; _]);
}

impl State {
    /// Whether a block with the raise would now change the level, or find out what bars that.
    pub fn awaits_raise(&self) -> bool {
        self.progress.level.is_old()
            && self.progress.renewal.whole
            && self.nested_names().is_empty()
    }
}

/// Whether `block`, after a state at `level`, may repair names anywhere in the zone.
pub(crate) fn may_mend(level: Level, block: &Block) -> bool {
    level < Level::V8 && block.raise().is_some()
}

/// Carries out the raise, if `block` has it. The zone must be signed. True if the books have changed.
pub(crate) fn run(ledger: &mut Ledger, block: &Block, key: &ZoneKey) -> bool {
    let Ledger { books, zone, progress, .. } = &*ledger;
    let is_barred = Bar::read(progress.level, |key| books.get(key)).is_some_and(|bar| {
        bar.standing(|name| zone.leaf(name), |key| books.get(key)).next().is_some()
    });
    let is_a_rise = |level: &Level| *level >= Level::V9 && *level > progress.level && !is_barred;
    let Some(level) = block.raise().filter(is_a_rise) else { return false };
    if progress.level < Level::V9 {
        to_level_7(ledger);
        if let Err(bar) = to_level_8(ledger, key, Some(Author::NO_ORDER)) {
            ledger.books.put(books::BAR, Some(books::encode(&bar)));
            return true;
        }
        to_level_9(ledger, block);
    }
    if level >= Level::V10 {
        to_level_10(ledger);
    }
    true
}

/// Ends a version below level 9, whose orders have raised that to `ordered`.
pub(crate) fn run_ordered(ledger: &mut Ledger, block: &Block, key: &ZoneKey, ordered: Level) {
    if ledger.progress.level >= Level::V9 {
        return;
    }
    // These also run in the first version of a cluster that begins at their level.
    if ordered >= Level::V7 {
        to_level_7(ledger);
    }
    let is_raise = |it: &&Mandate| matches!(it.proposal.action, Action::RaiseLevel { .. });
    let author = block.mandates.iter().rfind(is_raise).map(Office::author);
    if ordered >= Level::V8 && to_level_8(ledger, key, author).is_err() {
        refuse_orders(&mut ledger.books, &block.mandates);
    }
}

/// Stands for [`take`](crate::import::take) in the first version of a cluster that begins below level 9, and leaves
/// the rest to [`run_ordered`]. True if it does.
///
/// Below level 8 the longest TTL stays unknown, and that of the keys stays as it is.
pub(crate) fn take_import(ledger: &mut Ledger, key: &ZoneKey) -> bool {
    let Ledger { cluster, zone, books, progress, affairs, .. } = ledger;
    if progress.level >= Level::V9 {
        return false;
    }
    let held_ttl_s = undelegated::take_from_import(books, zone, usize::MAX);
    if progress.level >= Level::V8 && cluster.genesis.heritage.is_none() {
        affairs.zone_keys().expect("the key is made").publish(zone, key);
        Caches::begin(zone, books, &cluster.genesis.settings, held_ttl_s);
    }
    true
}

/// Reads the whole zone, unless that has been done in this cluster or in a predecessor.
fn to_level_7(Ledger { zone, books, progress, .. }: &mut Ledger) {
    if progress.level < Level::V7 {
        // Orphan glue has been the registry's, so the names above it are too.
        let adopted = above_orphan_glue(zone, &own_leaves(zone), Owner::REGISTRY, |_| false);
        undelegated::add(books, zone.origin(), adopted);
        progress.level = Level::V7;
    }
    Quota::write_default(books);
    if books.get(&books::DELEGATIONS).is_none() {
        census::take(books, zone);
    }
}

/// As [`to_level_7`], it reads the zone once in a cluster's life. There is no `author` in the first version of a cluster that begins at level 8.
fn to_level_8(ledger: &mut Ledger, key: &ZoneKey, author: Option<Author>) -> Result<(), Bar> {
    let Ledger { zone, books, progress, affairs, .. } = ledger;
    if names::is_unmended(books) {
        let deleted: Vec<Name> = mend::run(books, zone)?;
        if let Some(author) = author {
            // Lower levels do not note whether the cluster began with a backup.
            history::note_earlier_life(books);
            let until_s = progress.latest_date_s() + Mandate::MAX_LIFETIME_S;
            books.put(books::LEFT_OVERS_UNTIL, Some(books::encode(&until_s)));
            for name in &deleted {
                super::history::note(books, progress.time_ms, author, name, Change::Deleted);
            }
        }
        // At level 7 an order can delete the record that names the cluster key.
        affairs.zone_keys().expect("the key is made").publish(zone, key);
    }
    progress.level = Level::V8;
    Ok(())
}

/// It does not read the zone. Whoever makes its version hashes all leaves anew, under the salt.
fn to_level_9(Ledger { zone, books, progress, affairs, .. }: &mut Ledger, block: &Block) {
    salt::choose(books, affairs.period.as_ref().expect("the key is made"), block);
    // Rule: a revision names one root of the zone. So the new root gets a new one.
    zone.renew_apex();
    [books::BAR, books::LEFT_OVERS_UNTIL].into_iter().for_each(|key| books.put(key, None));
    affairs.keys.iter_mut().for_each(keys::convert);
    progress.level = Level::V9;
}

/// It does not read the zone.
fn to_level_10(ledger: &mut Ledger) {
    // Simplex's terms can change only where an epoch begins.
    ledger.seat_anew();
    if super::orders::may_have_thawed(&ledger.books) {
        ledger.books.put(books::LAST_THAW, Some(books::encode(&ledger.progress.latest_date_s())));
    }
    Pool::count_members(&mut ledger.books, Level::V10);
    ledger.progress.level = Level::V10;
}

/// Overrules the orders for level 8 among the `mandates` of a block whose repair is refused. They are
/// decided before its updates, which can still hide a name.
fn refuse_orders(books: &mut Overlay, mandates: &[Mandate]) {
    for Mandate { proposal, .. } in mandates {
        let key = books::decision_key(proposal);
        let decision: Option<Decision> = books.get(&key).map(books::decode);
        if matches!(proposal.action, Action::RaiseLevel { level, .. } if level >= Level::V8)
            && matches!(decision, Some(Ok(()) | Err(Objection::LevelReached)))
        {
            books.put(key, Some(books::encode(&Decision::Err(Objection::NotDelegable))));
        }
    }
}
