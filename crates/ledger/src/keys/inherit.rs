//! Which keys sign after a rescue whose survivors have shares of an earlier time than their zone.
//!
//! Rule: the keys stand where the later zone has them, since the parent and the caches have followed
//! that. Only a key of which the survivors have no shares is given up.

use super::{CLUSTER_KEY, Key, LaterKey, Stage, ZoneKeys};

impl ZoneKeys {
    /// These keys, for survivors who have the cluster key and the `shared` ones, and last knew of
    /// the `earlier` ones. A rollover to any other key is cancelled.
    pub(crate) fn with_only(mut self, shared: &[LaterKey], earlier: &Self) -> Self {
        // Two successors may each have made a key of one number.
        let is_held = |key: &Key| {
            key.number == CLUSTER_KEY || shared.iter().any(|it| it.public() == key.public)
        };
        self.signing.retain(is_held);
        if self.active().is_none() {
            let last = self.signing.pop().or(earlier.active().copied());
            self.signing.extend(last.map(|key| Key { stage: Stage::Active, ..key }));
        }
        Self { made: self.made.max(earlier.made), ..self }
    }
}
