//! Holds up every release for as long as its leases allow.
//!
//! It asks for leases as usual, and never says that it has fenced or released anything.

use super::*;
use septet_replica::leases::Message;

pub struct SlowFence;

impl Behaviour for SlowFence {
    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let Some(message) = letter.read::<Message>(Lane::Leases) else { return vec![letter] };
        if message.fenced > 0 {
            scene.did("kept a fence back");
        }
        vec![letter.saying(&Message { fenced: 0, released: 0, conditional: None, ..message })]
    }
}
