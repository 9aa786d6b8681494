//! Tries to have honest leaders put out, which would leave the gang more of the turns.
//!
//! Its own accusations are one too few. So it also keeps its proposals from the next honest
//! leader, who must fetch them before it can go on, and is then slow in honest eyes.

use super::{letter::Vote, *};

pub struct Frame;

impl Behaviour for Frame {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        scene.accuse_victims(block);
        scene.did("accused honest leaders");
    }

    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let named = || match letter.vote()? {
            Vote::Notarize(vote) => {
                scene.block(&vote.proposal.payload.0).filter(|b| b.leader == scene.me().site)
            }
            _ => None,
        };
        let sites = scene.cluster().genesis.sites.len() as Site;
        let is_for_next = |block: Arc<Block>| {
            scene.is_hostile(block.leader) && letter.to.site == block.leader % sites + 1
        };
        if !scene.is_hostile(letter.to.site)
            && letter.blocks().into_iter().chain(named()).any(is_for_next)
        {
            scene.did("kept a block from the next leader");
            return Vec::new();
        }
        vec![letter]
    }
}
