//! Proposes a block, and then votes to nullify its own turn.
//!
//! By turns it does so at once, or while the votes for the block are on their way, and to all
//! sites or to some. Voters who took that for a timeout, as Simplex can, would drop its blocks.

use super::{letter::Vote, *};
use commonware_consensus::simplex::types::Nullify;
use commonware_cryptography::sha256::Digest;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

#[derive(Default)]
pub struct Revoke {
    turns: AtomicU32,
}

impl Behaviour for Revoke {
    fn propose(&self, _: &Scene, _: &mut Block) {
        self.turns.fetch_add(1, Relaxed);
    }

    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let is_mine =
            |digest: Digest| scene.block(&digest.0).is_some_and(|b| b.leader == scene.me().site);
        let round = match letter.vote() {
            Some(Vote::Notarize(vote)) if is_mine(vote.proposal.payload) => vote.proposal.round,
            // With both, it would be caught and cut off.
            Some(Vote::Finalize(vote)) if is_mine(vote.proposal.payload) => return Vec::new(),
            _ => return vec![letter],
        };
        let turn = self.turns.load(Relaxed);
        let is_told = turn % 4 < 2 || scene.is_favoured(letter.to.site);
        let vote = scene.voter().and_then(|voter| Nullify::sign::<Digest>(&voter, round));
        let Some(vote) = vote.filter(|_| is_told) else { return vec![letter] };
        let mut revocation = letter.voting(&Vote::Nullify(vote));
        revocation.delay += scene.timing().delay / 2 * (turn % 2);
        scene.did("revoked its block");
        vec![letter, revocation]
    }
}
