//! Has an honest leader benched, and then hides the waiting updates from the other leaders.
//!
//! It is aimed from sites 1 and 4, where each hostile leader is followed by two honest ones.
//!
//! 1. *Framing.* The last hostile site keeps its block from two voters, and the gang does not vote
//!    in the next view. That honest view needs the two, who are still fetching, so its leader is
//!    charged for the delay until it is benched.
//! 2. *Hiding.* Each hostile block holds the waiting updates behind a forgery, where execution
//!    stops. The block is notarized but not finalized, so it is not executed in time for the next
//!    leaders to learn that. If they take its updates for proposed, nobody proposes them.
//!
//! Framing may never succeed, or may get the framers benched. So each site hides a few times first.

use super::{forge_updates::forgeries, letter::Vote, *};
use commonware_consensus::simplex::types::Nullify;
use commonware_cryptography::sha256::Digest;
use septet_protocol::wire::Gossip;
use std::collections::BTreeSet;

const MAX_HIDDEN_UPDATES: usize = 300;
/// How far back it looks for the gang's last block.
const MAX_ANCESTORS: usize = 8;
const HELLO_PERIOD: Duration = Duration::from_millis(20);
const HID: &str = "hid updates behind a forgery";
const HIDDEN_BEFORE_FRAMING: u64 = 8;

pub struct Starve;

impl Behaviour for Starve {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        scene.accuse_victims(block);
        match is_framing(scene) {
            true => misdirect_fetches(scene, block),
            false => hide_updates(scene, block),
        }
    }

    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        Vec::from_iter(match letter.lane {
            _ if scene.is_hostile(letter.to.site) => Some(letter),
            // The gang's own votes may have completed a certificate that it wants nobody to have.
            Lane::Certificates => letter.late_certificate(scene),
            _ if is_framing(scene) => (!spoils_framing(scene, &letter)).then_some(letter),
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

fn is_framing(scene: &Scene) -> bool {
    scene.times(HID) >= HIDDEN_BEFORE_FRAMING && scene.head().1.schedule.out().next().is_none()
}

/// A block's digest decides which peers are asked for it first. This one names the gang.
fn misdirect_fetches(scene: &Scene, block: &mut Block) {
    let peers = scene.members().len() - 1;
    block.hellos.push([0; 16]);
    for nonce in 0u128.. {
        *block.hellos.last_mut().expect("one was just added") = nonce.to_be_bytes();
        if usize::from(block.digest()[0]).is_multiple_of(peers) {
            return;
        }
    }
}

/// Whether the letter would give the framer's block to the two voters, or help the view after it.
fn spoils_framing(scene: &Scene, letter: &Letter) -> bool {
    let framer = scene.members().into_iter().map(|peer| peer.site).rfind(|s| scene.is_hostile(*s));
    let is_framers = |block: &Arc<Block>| Some(block.leader) == framer;
    let is_left_out = scene.victims().iter().take(2).any(|peer| peer.site == letter.to.site);
    if is_left_out && letter.blocks().iter().any(is_framers) {
        scene.did("kept a block from two voters");
        return true;
    }
    let Some(Vote::Notarize(vote)) = letter.vote() else { return false };
    scene.block(&vote.proposal.payload.0).is_some_and(|block| {
        let follows_framer = scene.block(&block.parent).as_ref().is_some_and(is_framers);
        (is_left_out && is_framers(&block)) || (follows_framer && !scene.is_hostile(block.leader))
    })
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
        scene.did(HID);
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
