//! Names a block in time, so that the voters wait out the longer timeout for it.
//!
//! Every other block goes to just enough sites to be finalized, and the rest must fetch it.

use super::*;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Default)]
pub struct Withhold {
    from_all: AtomicBool,
}

impl Behaviour for Withhold {
    fn propose(&self, _: &Scene, _: &mut Block) {
        self.from_all.fetch_not(Relaxed);
    }

    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let blocks = letter.blocks();
        if blocks.is_empty() {
            return Vec::from_iter((letter.lane != Lane::Signing).then_some(letter));
        }
        let is_shown = blocks.iter().all(|block| block.leader == scene.me().site)
            && !self.from_all.load(Relaxed);
        if is_shown && scene.is_favoured(letter.to.site) {
            return vec![letter];
        }
        scene.did("withheld a block");
        Vec::new()
    }
}
