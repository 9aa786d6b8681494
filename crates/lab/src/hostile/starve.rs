//! Hides the waiting updates from the leaders that follow it.
//!
//! Each hostile block holds them behind a forgery, in the hope that execution stops there. The gang tries to
//! have the block notarized but not finalized, so that it is not executed in time for the next leaders
//! to learn that. If they take its updates for proposed, nobody proposes them.

use super::{forge_updates::forgeries, letter::Vote, *};
use commonware_consensus::simplex::types::Nullify;
use commonware_cryptography::sha256::Digest;
use septet_protocol::wire::Gossip;
use std::collections::BTreeSet;

const MAX_HIDDEN_UPDATES: usize = 300;
/// How far back it looks for the gang's last block.
const MAX_ANCESTORS: usize = 8;
const HELLO_PERIOD: Duration = Duration::from_millis(20);

pub struct Starve;

impl Behaviour for Starve {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        hide_updates(scene, block);
    }

    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        Vec::from_iter(match letter.lane {
            _ if scene.is_hostile(letter.to.site) => Some(letter),
            // The gang's own votes may have completed a certificate that it wants nobody to have.
            Lane::Certificates => letter.late_certificate(scene),
            _ => prevent_finalization(scene, letter),
        })
    }

    /// Keeps every leader supplied with a hello, so that none waits for updates to propose.
    fn run<'a>(&'a self, scene: &'a Scene) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            for count in 0u64.. {
                let mut hello = [scene.me().site; 16];
                hello[..8].copy_from_slice(&count.to_be_bytes());
                let bytes = letter::encode(&Gossip::Hello(hello));
                let others =
                    scene.members().into_iter().filter(|peer| peer.site != scene.me().site);
                others.for_each(|peer| scene.send(Lane::Gossip, peer, bytes.clone()));
                scene.sleep(HELLO_PERIOD).await;
            }
        })
    }
}

/// Puts a forgery first, and behind it what the gang has hidden so far and what is waiting now.
fn hide_updates(scene: &Scene, block: &mut Block) {
    let ancestors = std::iter::successors(scene.block(&block.parent), |it| scene.block(&it.parent));
    let (mut seen, mut hidden) = (BTreeSet::new(), Vec::new());
    for ancestor in ancestors.take(MAX_ANCESTORS) {
        if scene.is_hostile(ancestor.leader) {
            hidden.extend(ancestor.updates.iter().skip(1).cloned());
            break;
        }
        seen.extend(ancestor.updates.iter().cloned());
    }
    hidden.append(&mut block.updates);
    hidden.retain(|update| seen.insert(update.clone()));
    hidden.truncate(MAX_HIDDEN_UPDATES);
    if !hidden.is_empty() {
        scene.did("hid updates behind a forgery");
    }
    block.updates = [forgeries(scene, 1), hidden].concat();
}

/// The gang never votes to finalize. One honest site is told that the gang's own view is off, so
/// it does not either, and the other four are too few.
fn prevent_finalization(scene: &Scene, letter: Letter) -> Option<Letter> {
    let is_mine =
        |digest: Digest| scene.block(&digest.0).is_some_and(|it| it.leader == scene.me().site);
    let is_for_last = || scene.victims().last().is_some_and(|last| last.site == letter.to.site);
    match letter.vote() {
        Some(Vote::Finalize(_)) => None,
        Some(Vote::Notarize(vote)) if is_mine(vote.proposal.payload) && is_for_last() => {
            let nullify = Nullify::sign::<Digest>(&scene.voter()?, vote.proposal.round)?;
            Some(letter.voting(&Vote::Nullify(nullify)))
        }
        _ => Some(letter),
    }
}
