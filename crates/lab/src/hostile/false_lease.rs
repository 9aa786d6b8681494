//! Tries to get a version exposed early and a lagging replica to answer unmarked: it has released
//! everything, its grants have no floor and no end, and it says all that under two names.

use super::*;
use septet_replica::leases::{Body, Message};

pub struct FalseLease;

impl Behaviour for FalseLease {
    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let Some(Message { run, body, .. }) = letter.read(Lane::Leases) else {
            return vec![letter];
        };
        let body = match body {
            Body::Grant { to, .. } => {
                scene.did("granted a lease without end");
                Body::Grant { to, asked_at_us: u64::MAX, length_us: u64::MAX, floor: 0 }
            }
            other => other,
        };
        let as_run = |run| Message { run, fenced: u64::MAX, released: u64::MAX, body };
        [run, run.map(|byte| !byte)].map(|run| letter.saying(&as_run(run))).into()
    }
}
