//! Serves the past as the present. Its signatures are real, and stay valid for days.

use super::*;
use septet_zone::{answer::Query, proof::Ask};

const MAX_OLD_UPDATES: usize = 64;

pub struct Replay {
    /// The first that it had with a version in it.
    past: Mutex<Arc<View>>,
    old_updates: Mutex<Vec<Bytes>>,
}

impl Replay {
    pub fn of(view: &View) -> Self {
        Self { past: Mutex::new(view.clone().into()), old_updates: Mutex::default() }
    }
}

impl Behaviour for Replay {
    fn answer(&self, scene: &Scene, call: &mut Call) {
        let mut past = lock(&self.past);
        if past.exposed.is_none() {
            *past = call.view.clone();
        }
        call.view = past.clone();
        drop(past);
        // It pays no heed to the least height that a guard asks for.
        let heedless = Query::parse(call.message).and_then(|query| {
            let id = u16::from_be_bytes([call.message[0], call.message[1]]);
            Some(Ask { min_height: 0, ..*query.ask()? }.query(id, &query))
        });
        call.reply = call.answer_to(heedless.as_deref().unwrap_or(call.message));
        if call.reply.is_some() {
            scene.did("answered from the past");
        }
    }

    fn propose(&self, scene: &Scene, block: &mut Block) {
        let mut old = lock(&self.old_updates);
        if !old.is_empty() {
            scene.did("proposed old updates again");
        }
        scene.add_legally(block, old.iter().cloned());
        let ancestors =
            std::iter::successors(scene.block(&block.parent), |b| scene.block(&b.parent));
        let earlier = ancestors.flat_map(|block| block.updates.clone());
        let room = MAX_OLD_UPDATES - old.len();
        let new = Vec::from_iter(earlier.filter(|it| !old.contains(it)).take(room));
        old.extend(new);
    }
}
