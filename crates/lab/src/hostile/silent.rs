//! Worse than a crash: its connections stay open, so only timeouts tell.

use super::*;

pub struct Silent;

impl Behaviour for Silent {
    fn send(&self, scene: &Scene, _: Letter) -> Vec<Letter> {
        scene.did("kept silent");
        Vec::new()
    }

    fn transfer(&self, _: &Scene, _: Reply) -> Option<Reply> {
        None
    }

    fn answer(&self, _: &Scene, call: &mut Call) {
        call.reply = Some(Vec::new());
    }
}
