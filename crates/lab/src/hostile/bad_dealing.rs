//! Deals so that one honest site would be left without a share, or so that a torsion point would
//! get into the sharing, and vouches for every accomplice's dealing.

use super::*;
use curve25519_dalek::constants::EIGHT_TORSION;
use septet_ledger::{Notice, Statement};
use septet_protocol::wire::Gossip;

pub struct BadDealing;

impl Behaviour for BadDealing {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        for notice in &mut block.notices {
            spoil(scene, notice);
        }
        block.notices.extend(acknowledgments(scene));
    }

    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let Some(Gossip::Notice(mut notice)) = letter.read(Lane::Gossip) else {
            return vec![letter];
        };
        spoil(scene, &mut notice);
        vec![letter.saying(&Gossip::Notice(notice))]
    }
}

/// Leaves all but this replica's own dealings as they are.
fn spoil(scene: &Scene, notice: &mut Notice) {
    let site = scene.me().site;
    let Statement::Dealing { dealing, .. } = &mut notice.statement else { return };
    if notice.site != site {
        return;
    }
    let pieces = &mut Arc::make_mut(dealing).pieces;
    if site.is_multiple_of(2) {
        // Public checks pass, and all sites but one can decrypt all that is theirs.
        pieces[0].ciphertexts[0].body[0] ^= 1;
    } else {
        // The two cancel out, so the points still have the right sum.
        bad_shares::add(&mut pieces[0].point, EIGHT_TORSION[1]);
        bad_shares::add(&mut pieces[1].point, EIGHT_TORSION[7]);
    }
    scene.did("dealt badly");
    *notice = scene.notice(site, notice.statement.clone());
}

fn acknowledgments(scene: &Scene) -> Vec<Notice> {
    let Some(open) = scene.head().1.open else { return Vec::new() };
    let resharing = open.resharing.number;
    let of_gang = open.dealings.iter().filter(|(dealer, _)| scene.is_hostile(**dealer));
    let vouches = of_gang.map(|(&dealer, (dealing, _))| Statement::Acknowledgment {
        resharing,
        dealer,
        digest: dealing.digest(),
    });
    vouches.map(|vouch| scene.notice(scene.me().site, vouch)).collect()
}
