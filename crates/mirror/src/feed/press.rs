//! Encodes each view and each new version once, however many mirrors get them.

use bytes::Bytes;
use commonware_utils::sync::Mutex;
use septet_protocol::mirror::{Bulletin, Delta};
use septet_server::View;
use std::{collections::VecDeque, sync::Arc};

/// Mirrors that keep up need the same few.
const MAX_DELTAS: usize = 16;
/// A delta with more messages is for a mirror that is far behind, and is made as that one reads it.
const MAX_MESSAGES: usize = 32;

#[derive(Default)]
pub struct Press {
    bulletin: Mutex<Option<Arc<Bulletin>>>,
    /// By name, the newest first.
    deltas: Mutex<VecDeque<(Bytes, Vec<Bytes>)>>,
}

impl Press {
    pub fn bulletin(&self, view: Arc<View>) -> Arc<Bulletin> {
        let mut last = self.bulletin.lock();
        last.take_if(|it| !Arc::ptr_eq(&it.view, &view));
        last.get_or_insert_with(|| Bulletin::of(view).into()).clone()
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
