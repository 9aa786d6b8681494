//! Proposes on time, and proposes nothing.

use super::*;
use septet_replica::wire::Gossip;

pub struct Censor;

impl Behaviour for Censor {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        if !block.updates.is_empty() {
            scene.did("left waiting updates out");
        }
        (block.updates, block.notices, block.hellos) = Default::default();
    }

    fn send(&self, _: &Scene, letter: Letter) -> Vec<Letter> {
        match letter.read(Lane::Gossip) {
            Some(Gossip::Updates(_)) => Vec::new(),
            _ => vec![letter],
        }
    }
}
