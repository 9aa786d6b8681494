//! A leader that also holds a registrar's key fills its blocks with real and costly updates.
//!
//! It leaves out all that was waiting, and takes the whole of the share that voters allow one signer.

use super::*;
use septet_ledger::update::{self, limits::MAX_NAMES};
use septet_zone::Validity;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Smaller updates than the largest fill the share to its brim.
const NAMES_PER_UPDATE: usize = MAX_NAMES / 4;

/// Adds its names in one block and deletes them in the next, so the zone does not grow.
#[derive(Default)]
pub struct Stuff {
    has_added: AtomicBool,
    /// Other registrars' updates stay, so that no site has a deadline for them.
    serves_others: bool,
}

impl Stuff {
    pub fn serving_others() -> Self {
        Self { serves_others: true, ..Self::default() }
    }
}

impl Behaviour for Stuff {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        let Some(registrar) = scene.registrar() else { return };
        let (deletes, now_s) = (self.has_added.fetch_not(Relaxed), scene.unix_time().as_secs());
        let deletes = deletes || !registrar.may_add_names;
        let validity = Validity { inception: now_s as u32, expiration: now_s as u32 + 60 };
        let update = |number| {
            let message = message(scene, block.height as u16, number, deletes);
            update::sign(message, &registrar.name, &registrar.key, validity).into()
        };
        let mut stuffed = Block { time_ms: block.time_ms, ..Block::default() };
        let is_of_another = |update: &Bytes| {
            let request = update::Request::parse(update.clone(), &scene.cluster().origin);
            self.serves_others && request.is_ok_and(|it| *it.signer() != registrar.name)
        };
        stuffed.updates.extend(block.updates.drain(..).filter(is_of_another));
        scene.add_legally(&mut stuffed, (0..).map(update));
        block.updates = stuffed.updates;
        scene.did("stuffed a block");
    }
}

/// An unsigned update that adds or deletes [`NAMES_PER_UPDATE`] delegations.
fn message(scene: &Scene, id: u16, number: usize, deletes: bool) -> Vec<u8> {
    /// What follows a record's first label: a pointer to the zone's name, and then its fields.
    const ADD_NS: &[u8] = b"\xc0\x0c\0\x02\0\x01\0\0\0\x3c\0\x0b\x01x\x07example\0";
    const DELETE_NAME: &[u8] = b"\xc0\x0c\0\xff\0\xff\0\0\0\0\0\0";
    let header = [id, 0x2800, 1, 0, NAMES_PER_UPDATE as u16, 0].map(u16::to_be_bytes);
    let zone = scene.cluster().origin.as_slice();
    let mut message = [header.as_flattened(), zone, &[0, 6, 0, 1]].concat();
    for name in 0..NAMES_PER_UPDATE {
        let label = format!("stuffed-{}-{number}-{name}", scene.me().site);
        message.push(label.len() as u8);
        message.extend(label.as_bytes());
        message.extend(if deletes { DELETE_NAME } else { ADD_NS });
    }
    message
}
