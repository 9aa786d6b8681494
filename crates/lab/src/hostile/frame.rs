//! Tries to have an honest chair deposed, which would bring the gang nearer to the chair.
//!
//! It complains of the chair, and votes to nullify each of its views. Both are one voice too few. So it
//! also keeps updates and certificates from the chair, to make that one late in honest eyes.

use super::{letter::Vote, *};
use commonware_consensus::{Viewable, simplex::types::Nullify};
use commonware_cryptography::sha256::Digest;

const PERIOD: Duration = Duration::from_millis(100);

pub struct Frame;

impl Behaviour for Frame {
    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let schedule = scene.head().1.schedule;
        let leader =
            schedule.leader(letter.vote().map_or(scene.finalized_view(), |it| it.view().get()));
        Vec::from_iter(match letter.vote() {
            _ if scene.is_hostile(leader) || scene.is_hostile(letter.to.site) => Some(letter),
            Some(Vote::Notarize(vote)) => {
                scene.did("voted to nullify an honest leader's view");
                let nullify = |voter| Nullify::sign::<Digest>(&voter, vote.proposal.round);
                scene.voter().and_then(nullify).map(|it| letter.voting(&Vote::Nullify(it)))
            }
            // With both, it would be caught and cut off.
            Some(Vote::Finalize(_)) => None,
            _ => {
                let helps = matches!(letter.lane, Lane::Gossip | Lane::Certificates);
                (!helps || letter.to.site != leader).then_some(letter)
            }
        })
    }

    fn run<'a>(&'a self, scene: &'a Scene) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            loop {
                if let Some(complaint) = scene.complaint() {
                    scene.tell_victims(Lane::Gossip, &complaint);
                    scene.did("complained of an honest leader");
                }
                scene.sleep(PERIOD).await;
            }
        })
    }
}
