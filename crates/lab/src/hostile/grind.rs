//! Makes each of its views last as long as it can, and helps with nothing.
//!
//! It names an empty block at once, so that the voters wait out the longer timeout. The block's
//! digest then decides whether they get it never, or at the last moment, or only just enough of them
//! do. It casts no vote for an honest leader, signs nothing, and grants and releases nothing.
//! It sends only the certificates that keep it from being passed over as a leader.

use super::{letter::Vote, *};
use septet_protocol::leases::{Heights, Message};
use septet_zone::trie::Hash;

pub struct Grind;

/// Who is sent a block.
#[derive(PartialEq)]
enum Audience {
    Nobody,
    All,
    /// As few honest sites as make a quorum with the gang. Only the first of them hears the
    /// accomplice's vote.
    Few,
}

impl Audience {
    fn of(digest: &Hash) -> Self {
        match digest[0] % 3 {
            0 => Self::Nobody,
            1 => Self::All,
            _ => Self::Few,
        }
    }
}

impl Behaviour for Grind {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        block.updates.clear();
        scene.did("wasted a view");
    }

    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        Vec::from_iter(match letter.lane {
            _ if scene.is_hostile(letter.to.site) => Some(letter),
            Lane::Leases => letter.read::<Message>(Lane::Leases).map(|message| {
                letter.saying(&Message {
                    released: Heights::both(0),
                    conditional: None,
                    grant: None,
                    ..message
                })
            }),
            Lane::Votes => is_vote_cast(scene, &letter).then_some(letter),
            Lane::Certificates => letter.late_certificate(scene),
            Lane::Blocks => delay_own_block(scene, letter),
            _ => None,
        })
    }

    fn transfer(&self, _: &Scene, _: Reply) -> Option<Reply> {
        None
    }
}

/// The place of `site` in an order of the honest sites that changes with each block.
fn rank(scene: &Scene, site: Site, digest: &Hash) -> usize {
    let victims = scene.victims();
    let place = victims.iter().position(|victim| victim.site == site).unwrap_or(0);
    (place + usize::from(digest[2])) % victims.len()
}

fn is_vote_cast(scene: &Scene, letter: &Letter) -> bool {
    let Some(Vote::Notarize(vote)) = letter.vote() else { return false };
    let digest = &vote.proposal.payload.0;
    let is_heard =
        Audience::of(digest) != Audience::Few || rank(scene, letter.to.site, digest) == 0;
    scene.block(digest).is_some_and(|block| {
        block.leader == scene.me().site || (is_heard && scene.is_hostile(block.leader))
    })
}

fn delay_own_block(scene: &Scene, mut letter: Letter) -> Option<Letter> {
    let digest = match &letter.blocks()[..] {
        [block] if block.leader == scene.me().site => block.digest(),
        _ => return Some(letter),
    };
    let timing = scene.timing();
    let early = timing.delay * 2 * digest[1].into() / u8::MAX.into();
    let (me, to) = (scene.me().site, letter.to.site);
    let last_moment = timing.hops(2, me, to) + timing.slack;
    letter.delay += last_moment.saturating_sub(early);
    let is_sent = match Audience::of(&digest) {
        Audience::Nobody => false,
        Audience::All => true,
        Audience::Few => rank(scene, letter.to.site, &digest) < scene.honest_needed(),
    };
    is_sent.then_some(letter)
}
