//! The old versions that a site keeps for the peers at one address, while they fetch their parts.
//!
//! Rule: a peer cannot make it keep more than a few, however many connections it has, or any that is
//! [over the budget](septet_zone::trie::Reader::must_give_up).

use commonware_utils::sync::Mutex;
use septet_ledger::Version;
use septet_zone::trie::Reader;
use std::sync::{Arc, Weak};

/// One for each incarnation, and one for a fetch that has ended unnoticed.
pub const VERSIONS_PER_SITE: usize = 3;

/// Shared by the connections that fetch this version.
pub struct Pin(pub Arc<Version>, pub Reader);

pub struct Pins {
    most: usize,
    held: Mutex<Vec<Weak<Pin>>>,
}

impl Pins {
    pub fn for_sites(sites: usize) -> Self {
        Self { most: sites * VERSIONS_PER_SITE, held: Mutex::default() }
    }

    pub fn pin(&self, version: Arc<Version>) -> Option<Arc<Pin>> {
        let mut held = self.held.lock();
        held.retain(|it| it.strong_count() > 0);
        let known = held.iter().filter_map(Weak::upgrade).find(|it| Arc::ptr_eq(&it.0, &version));
        known.or_else(|| {
            let reader = version.state().zone.reader();
            let new = (held.len() < self.most).then(|| Arc::new(Pin(version, reader)));
            new.inspect(|pin| held.push(Arc::downgrade(pin)))
        })
    }
}
