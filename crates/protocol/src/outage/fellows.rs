//! What other sites say beside their seals, as far as it matters in a rescue.

use septet_ledger::Site;
use septet_zone::Revision;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// What another site that has withdrawn has last said.
#[derive(Clone, Copy)]
pub struct Fellow {
    /// Its [`super::Holding::covered`].
    pub revision: Revision,
    /// That counts until then.
    pub until: Duration,
}

/// What the other sites have said with their seals.
#[derive(Clone, Default)]
pub struct Fellows {
    /// Of those that have withdrawn.
    pub words: BTreeMap<Site, Fellow>,
    /// The sites, withdrawn or not, whose last seal was of this site's history, and of a roster that
    /// it knows to have this machine in force.
    pub of_one_history: BTreeSet<Site>,
}
