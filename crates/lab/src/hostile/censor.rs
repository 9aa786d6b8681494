//! Acts as a leader that has been sent nothing: it idles for a while, and proposes an empty block.

use super::{letter::Vote, *};
use septet_protocol::wire::Gossip;

pub struct Censor {
    /// One that does not idle delays no update by more than its own short turn.
    pub idles: bool,
}

impl Behaviour for Censor {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        if !block.updates.is_empty() {
            scene.did("left waiting updates out");
        }
        (block.updates, block.notices, block.hellos) = Default::default();
    }

    fn send(&self, scene: &Scene, mut letter: Letter) -> Vec<Letter> {
        if self.idles
            && let Some(Vote::Notarize(vote)) = letter.vote()
            && scene.block(&vote.proposal.payload.0).is_some_and(|b| b.leader == scene.me().site)
        {
            letter.delay += scene.timing().idle;
        }
        match letter.read(Lane::Gossip) {
            Some(Gossip::Updates(_)) => Vec::new(),
            _ => vec![letter],
        }
    }
}
