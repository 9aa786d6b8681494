//! Is an eager source of state, none of which is the sealed one.

use super::{letter::encode, *};
use septet_ledger::Step;
use septet_zone::trie::Changes;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// In a forged step. Only applying them all can show that the root is wrong.
const JUNK_LEAVES: u32 = 50_000;

#[derive(Default)]
pub struct BadChunks {
    turn: AtomicUsize,
}

impl Behaviour for BadChunks {
    fn transfer(&self, scene: &Scene, reply: Reply) -> Option<Reply> {
        let (salt, chunk) = match reply {
            Reply::Chunk(salt, chunk) => (salt, chunk.to_vec()),
            Reply::Patch(salt, stale, chunk) => (salt, encode(&(stale, chunk)).to_vec()),
            Reply::Outline(outline) => (None, encode(&outline).to_vec()),
            Reply::Steps(steps, _) => return Some(Reply::Steps(forge_steps(scene, steps)?, true)),
            other => return Some(other),
        };
        scene.did("spoiled a chunk");
        let (last, rest) = chunk.split_last()?;
        match self.turn.fetch_add(1, Relaxed) % 3 {
            0 => Some(Reply::Chunk(salt, [rest, &[last ^ 1]].concat().into())),
            1 => Some(Reply::Chunk(salt, rest[..rest.len() / 2].to_vec().into())),
            _ => None,
        }
    }
}

/// Stuffs a real step under its real seal, or makes one up if the asker lacks none.
fn forge_steps(scene: &Scene, real: Vec<Bytes>) -> Option<Vec<Bytes>> {
    let mut step: Step = match real.first() {
        Some(step) => borsh::from_slice(step).ok()?,
        None => {
            let mut seal = scene.sealed()?.seal().clone();
            let after = seal.claim.height;
            seal.claim.height += 1_000;
            Step { after, zone: Changes::new(), books: Changes::new(), seal }
        }
    };
    for number in 0..JUNK_LEAVES {
        let mut key = [0; 20];
        key[..4].copy_from_slice(&number.to_le_bytes());
        step.zone.insert(key, Some(Bytes::from_static(b"junk")));
    }
    scene.did("forged a step");
    Some(vec![encode(&step)])
}
