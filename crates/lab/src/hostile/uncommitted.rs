//! Tries to get the zone key's signature, or a second answer for one nonce, by mixing a message
//! of its own into each batch and asking the honest sites to repeat their rounds for it.

use super::{letter::encode, *};
use septet_protocol::wire::SigningMessage;
use septet_threshold::{Round, any::Batch};

pub struct Uncommitted;

impl Behaviour for Uncommitted {
    fn sign(&self, scene: &Scene, real: BatchId, share: &Arc<Share>, messages: &[Vec<u8>]) {
        let mut messages = messages.to_vec();
        messages[0] = b"a record that is in no block".to_vec();
        let mut dice = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(real.height);
        let forged = Batch::start(share.clone(), messages.clone(), &mut dice);
        for victim in scene.victims() {
            let row = vec![[1; 32]; messages.len() * share.words()];
            let shares = share.packet(&messages, Round::Shares, row, victim.site);
            for packet in forged.packets_for(victim.site).into_iter().chain(shares) {
                for batch in [real, BatchId { height: real.height + 1, ..real }] {
                    let message = SigningMessage { batch, packet: packet.clone(), again: true };
                    scene.send(Lane::Signing, victim, encode(&message));
                }
            }
        }
        scene.did("asked for shares of uncommitted data");
    }
}
