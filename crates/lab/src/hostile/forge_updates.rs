//! Proposes updates in a registrar's name, signed with its own key.
//!
//! In turn it slips in one, as many as a registrar's share of a block, and as many as a block can
//! hold, since each costs a signature check.

use super::*;
use ed25519_dalek::SigningKey;
use septet_ledger::{Cluster, update};
use septet_zone::Validity;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The delegation that the forgeries would create, below the origin.
pub const FORGED_LABEL: &str = "forged";

#[derive(Default)]
pub struct ForgeUpdates {
    turns: AtomicUsize,
}

impl Behaviour for ForgeUpdates {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        let room = scene.capacity().updates - block.updates.len();
        match self.turns.fetch_add(1, Relaxed) % 3 {
            0 => drop(block.updates.splice(..0, forgeries(scene, room.min(1)))),
            1 => drop(scene.add_legally(block, forgeries(scene, room).into_iter())),
            _ => drop(block.updates.splice(..0, forgeries(scene, room))),
        }
        scene.did("proposed forged updates");
    }
}

/// All different, and with nothing wrong but their signatures.
pub(super) fn forgeries(scene: &Scene, count: usize) -> Vec<Bytes> {
    let model = forged_update(scene.cluster(), scene.unix_time());
    let numbered = |number: usize| [&(number as u16).to_be_bytes(), &model[2..]].concat().into();
    (0..count).map(numbered).collect()
}

/// An update that only a check of its signature can tell from one of the first registrar's.
pub fn forged_update(cluster: &Cluster, unix_time: Duration) -> Vec<u8> {
    const UPDATE_OF_ONE_RECORD: [u8; 12] = [0, 0, 0x28, 0, 0, 1, 0, 0, 0, 1, 0, 0];
    const NS_RECORD: &[u8] = b"\xc0\x0c\0\x02\0\x01\0\0\x0e\x10\0\x0c\x02ns\x07example\0";
    let zone = [cluster.origin.as_slice(), &[0, 6, 0, 1]].concat();
    let owner = [&[FORGED_LABEL.len() as u8], FORGED_LABEL.as_bytes()].concat();
    let message = [&UPDATE_OF_ONE_RECORD[..], &zone, &owner, NS_RECORD].concat();
    let signer = cluster.genesis.registrars[0].sig0_name.parse().expect("genesis is checked");
    let now_s = unix_time.as_secs() as u32;
    let validity = Validity { inception: now_s - 60, expiration: now_s + 3600 };
    update::sign(message, &signer, &SigningKey::from_bytes(&[66; 32]), validity)
}
