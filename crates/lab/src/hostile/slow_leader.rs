//! Uses up nearly all of both timeouts, and still gets its blocks finalized.

use super::{letter::Vote, *};

/// For the time that the victims need to check a block and vote.
const MARGIN: Duration = Duration::from_millis(15);

#[derive(Default)]
pub struct SlowLeader(Mutex<Began>);

/// In Unix time.
#[derive(Default)]
struct Began {
    latest_view: Duration,
    own_view: Duration,
}

impl Behaviour for SlowLeader {
    fn propose(&self, _: &Scene, _: &mut Block) {
        let mut began = lock(&self.0);
        began.own_view = began.latest_view;
    }

    fn send(&self, scene: &Scene, mut letter: Letter) -> Vec<Letter> {
        let (timing, now) = (scene.timing(), scene.unix_time());
        let (me, to) = (scene.me().site, letter.to.site);
        let one_way = timing.delays.one_way(me, to);
        let is_mine = |block: Arc<Block>| block.leader == scene.me().site;
        let is_proposal = |vote| match vote {
            Vote::Notarize(vote) => scene.block(&vote.proposal.payload.0).is_some_and(is_mine),
            _ => false,
        };
        if letter.ends_view() {
            lock(&self.0).latest_view = now;
        }
        let allowed = match () {
            _ if letter.vote().is_some_and(is_proposal) => {
                timing.proposal_timeout(to, me) - one_way
            }
            _ if letter.blocks().into_iter().any(is_mine) => {
                timing.view_timeout(to, me) - one_way - timing.delay
            }
            _ => return vec![letter],
        };
        let delay = (lock(&self.0).own_view + timing.pace + allowed - MARGIN).saturating_sub(now);
        if !delay.is_zero() {
            scene.did("delayed its proposal");
        }
        letter.delay += delay;
        vec![letter]
    }
}
