//! Proposes as late as its deadlines allow, and still gets its blocks finalized.

use super::{letter::Vote, *};

/// For the time that the victims need to check a block and vote.
const MARGIN: Duration = Duration::from_millis(15);

#[derive(Default)]
pub struct SlowLeader;

impl Behaviour for SlowLeader {
    fn send(&self, scene: &Scene, mut letter: Letter) -> Vec<Letter> {
        let timing = scene.timing();
        let (me, to) = (scene.me().site, letter.to.site);
        let is_mine = |block: Arc<Block>| block.leader == scene.me().site;
        let is_proposal = |vote| match vote {
            Vote::Notarize(vote) => scene.block(&vote.proposal.payload.0).is_some_and(is_mine),
            _ => false,
        };
        if letter.vote().is_some_and(is_proposal) || letter.blocks().into_iter().any(is_mine) {
            letter.delay += timing.delays.one_way(me, to) + timing.longest_gap() - timing.pace
                + timing.slack
                + scene.deadline_allowance()
                - MARGIN;
            scene.did("delayed its proposal");
        }
        vec![letter]
    }
}
