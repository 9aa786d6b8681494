//! Tries to get a version exposed early and a lagging replica to answer unmarked: it has released
//! everything, its grants have no floor and no end, and it says all that under two names.

use super::*;
use septet_protocol::leases::{Grant, Heights, Message};

pub struct FalseLease;

impl Behaviour for FalseLease {
    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let Some(Message { run, ask, grant, .. }) = letter.read(Lane::Leases) else {
            return vec![letter];
        };
        let grant = grant.map(|grant| {
            scene.did("granted a lease without end");
            Grant { asked_at_us: u64::MAX, length_us: u64::MAX, floor: Heights::both(0), ..grant }
        });
        let tags = grant.map_or_else(Vec::new, |grant| scene.tag_grant(letter.to, &grant));
        let as_run = |run| Message {
            run,
            fenced: Heights::MAX,
            released: Heights::MAX,
            conditional: None,
            disk_is_slow: false,
            votes_late: false,
            ask,
            is_urgent: false,
            grant,
            tags: tags.clone(),
        };
        [run, run.map(|byte| !byte)].map(|run| letter.saying(&as_run(run))).into()
    }
}
