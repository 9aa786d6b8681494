//! Lies in the two rounds of signing, in packets that are authentic.

use super::*;
use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
    edwards::CompressedEdwardsY,
};
use septet_protocol::wire::SigningMessage;
use septet_threshold::Round;
use std::collections::BTreeMap;

const MAX_BATCHES: usize = 256;

#[derive(Clone, Copy)]
pub enum Lie {
    /// Wrong points everywhere, and others for each recipient.
    AllNonces,
    AllShares,
    OneNonce,
    OneShare,
    /// Points that are right but for a part of small order.
    Torsion,
    /// Bytes that are no point and no scalar.
    Garbage,
}

impl Lie {
    pub const ALL: [Self; 6] = {
        use Lie::*;
        [AllNonces, AllShares, OneNonce, OneShare, Torsion, Garbage]
    };

    fn tell(self, round: Round, row: &mut [[u8; 32]], position: usize, to: Site) {
        let shift = ED25519_BASEPOINT_POINT * Scalar::from(to);
        let torsion = EIGHT_TORSION[1 + usize::from(to) % 7];
        let raise =
            |z: &mut [u8; 32]| *z = (Scalar::from_bytes_mod_order(*z) + Scalar::ONE).to_bytes();
        match (self, round) {
            (Self::AllNonces, Round::Nonces) => row.iter_mut().for_each(|r| add(r, shift)),
            (Self::OneNonce, Round::Nonces) => add(&mut row[position], shift),
            (Self::Torsion, Round::Nonces) => row.iter_mut().for_each(|r| add(r, torsion)),
            (Self::AllShares, Round::Shares) => row.iter_mut().for_each(raise),
            (Self::OneShare, Round::Shares) => raise(&mut row[position]),
            (Self::Garbage, _) => row.fill([0xff; 32]),
            _ => {}
        }
    }
}

pub fn add(point: &mut [u8; 32], other: EdwardsPoint) {
    *point = (CompressedEdwardsY(*point).decompress().unwrap_or_default() + other).compress().0;
}

type Signed = (Arc<Share>, Arc<[Vec<u8>]>);

pub struct BadShares {
    /// One for each version, in turn.
    lies: &'static [Lie],
    batches: Mutex<BTreeMap<BatchId, Signed>>,
}

impl BadShares {
    pub fn telling(lies: &'static [Lie]) -> Self {
        Self { lies, batches: Mutex::default() }
    }

    fn falsify(&self, scene: &Scene, letter: &Letter) -> Option<Letter> {
        let message: SigningMessage = letter.read(Lane::Signing)?;
        let (share, messages) = lock(&self.batches).get(&message.batch)?.clone();
        let round = if message.packet.round() == 1 { Round::Nonces } else { Round::Shares };
        let (turn, mut row) = (message.batch.height as usize, message.packet.row().to_vec());
        let position = turn.checked_rem(row.len())?;
        self.lies[turn % self.lies.len()].tell(round, &mut row, position, letter.to.site);
        if row == message.packet.row() {
            return None;
        }
        scene.did("lied in signing");
        let packet = share.packet(&messages, round, row, letter.to.site)?;
        Some(letter.saying(&SigningMessage { packet, ..message }))
    }
}

impl Behaviour for BadShares {
    fn sign(&self, _: &Scene, batch: BatchId, share: &Arc<Share>, messages: &[Vec<u8>]) {
        let mut batches = lock(&self.batches);
        batches.insert(batch, (share.clone(), messages.into()));
        if batches.len() > MAX_BATCHES {
            batches.pop_first();
        }
    }

    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let lie = (!scene.is_hostile(letter.to.site)).then(|| self.falsify(scene, &letter));
        vec![lie.flatten().unwrap_or(letter)]
    }
}
