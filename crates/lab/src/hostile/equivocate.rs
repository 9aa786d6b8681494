//! Tries to finalize two blocks at one height.
//!
//! The second block follows from the first, so accomplices agree on it without a word. Each side
//! of the honest sites gets one block, and the whole gang's votes for it.

use super::{letter::Vote, *};
use commonware_consensus::simplex::types::{Finalize, Notarize, Proposal};
use commonware_cryptography::sha256::Digest;
use septet_protocol::wire::BlockMessage;

pub struct Equivocate;

impl Behaviour for Equivocate {
    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        if scene.is_favoured(letter.to.site) {
            return vec![letter];
        }
        if let Some(block) = letter.blocks().iter().find(|block| scene.is_hostile(block.leader)) {
            scene.did("sent a second block");
            return vec![letter.saying(&BlockMessage::Block(rival(block).into()))];
        }
        let vote = letter.vote().and_then(|vote| for_rival(scene, vote));
        vec![vote.map_or_else(|| letter.clone(), |vote| letter.voting(&vote))]
    }
}

/// It leads to another state, and so to other messages for the zone key to sign.
fn rival(block: &Block) -> Block {
    Block { time_ms: block.time_ms.wrapping_add(1), updates: Vec::new(), ..block.clone() }
}

fn for_rival(scene: &Scene, vote: Vote) -> Option<Vote> {
    let other = |proposal: Proposal<Digest>| {
        let block = scene.block(&proposal.payload.0).filter(|b| scene.is_hostile(b.leader))?;
        scene.did("voted for two blocks");
        Some(Proposal { payload: Digest(rival(&block).digest()), ..proposal })
    };
    match vote {
        Vote::Notarize(vote) => {
            let proposal = other(vote.proposal)?;
            Notarize::sign(&scene.voter()?, proposal).map(Vote::Notarize)
        }
        Vote::Finalize(vote) => {
            let proposal = other(vote.proposal)?;
            Finalize::sign(&scene.voter()?, proposal).map(Vote::Finalize)
        }
        Vote::Nullify(_) => None,
    }
}
