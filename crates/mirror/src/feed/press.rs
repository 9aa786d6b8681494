//! Encodes each view and each new version once, however many mirrors get them.

use bytes::Bytes;
use commonware_utils::sync::Mutex;
use septet_follower::sync::History;
use septet_ledger::Cluster;
use septet_protocol::{
    mirror::{Bulletin, Delta},
    served,
};
use septet_server::{Served, View};
use std::{collections::VecDeque, sync::Arc};

/// Mirrors that keep up need the same few.
const MAX_DELTAS: usize = 16;
/// A delta with more messages is for a mirror that is far behind, and is made as that one reads it.
const MAX_MESSAGES: usize = 32;
/// A replica may pass over a version that another exposes. So that a secondary can change its primary,
/// a mirror gets all sealed versions, unless it falls behind by so many blocks.
const RECENT_BLOCKS: u64 = 24;

pub struct Press {
    cluster: Arc<Cluster>,
    history: Arc<History>,
    /// Sealed versions up to this height, the oldest first.
    recent: Mutex<(u64, Vec<Arc<Served>>)>,
    bulletin: Mutex<Option<Arc<Bulletin>>>,
    /// By name, the newest first.
    deltas: Mutex<VecDeque<(Bytes, Vec<Bytes>)>>,
}

impl Press {
    pub fn new(cluster: Arc<Cluster>, history: Arc<History>) -> Self {
        let (recent, bulletin, deltas) = Default::default();
        Self { cluster, history, recent, bulletin, deltas }
    }

    pub fn bulletin(&self, view: Arc<View>) -> Arc<Bulletin> {
        let mut last = self.bulletin.lock();
        last.take_if(|it| !Arc::ptr_eq(&it.view, &view));
        last.get_or_insert_with(|| self.prepare(view).into()).clone()
    }

    fn prepare(&self, view: Arc<View>) -> Bulletin {
        let (seen, recent) = &mut *self.recent.lock();
        if let Some(exposed) = view.exposed.as_ref().filter(|it| it.height() > *seen) {
            let lowest = exposed.height().saturating_sub(RECENT_BLOCKS);
            let passed_over =
                (lowest.max(*seen + 1)..exposed.height()).filter_map(|it| self.history.version(it));
            recent.retain(|it| it.height() >= lowest);
            recent.extend(passed_over.filter_map(|it| served(&self.cluster, &it)));
            recent.push(exposed.clone());
            *seen = exposed.height();
        }
        Bulletin::of(view, recent)
    }

    /// Lets go of the last view, which would otherwise keep its versions while no mirror asks.
    pub fn forget_view(&self) {
        self.bulletin.lock().take();
    }

    /// The messages of `delta`, unless they are too many to keep.
    pub fn messages(&self, delta: &Delta) -> Option<Vec<Bytes>> {
        let (mut kept, name) = (self.deltas.lock(), delta.name());
        if let Some((_, messages)) = kept.iter().find(|it| it.0 == name) {
            return Some(messages.clone());
        }
        let messages = Vec::from_iter(delta.messages().take(MAX_MESSAGES));
        (messages.len() < MAX_MESSAGES).then_some(())?;
        kept.truncate(MAX_DELTAS - 1);
        kept.push_front((name, messages.clone()));
        Some(messages)
    }
}
