//! What a batch thinks of the other sites, and in which order it tries their rows.

use crate::group::{Group, Sites};

#[derive(Default)]
pub struct Peers {
    pub(crate) liars: Sites,
    pub(crate) suspects: Sites,
}

impl Peers {
    /// The order in which to try these sites' rows: as given, but suspects last and liars never.
    pub fn rank(&self, sites: impl Iterator<Item = u8>) -> Vec<u8> {
        let mut ranked: Vec<u8> = sites.filter(|site| !self.liars.contains(*site)).collect();
        ranked.sort_by_key(|site| self.suspects.contains(*site));
        ranked
    }
}

/// Every quorum of `me`, who comes first, and 2f of the candidates. Each choice among the earlier
/// candidates comes before a later one joins.
pub(crate) fn quorums(group: Group, me: u8, candidates: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let needed = u32::from(group.quorum()) - 1;
    (0..1u16 << candidates.len()).filter(move |mask| mask.count_ones() == needed).map(move |mask| {
        let chosen = (0..).zip(candidates).filter(|(bit, _)| mask >> bit & 1 == 1);
        [me].into_iter().chain(chosen.map(|(_, site)| *site)).collect()
    })
}
