//! Tries to get a version exposed early and a lagging replica to answer unmarked: it has released
//! everything, its grants have no floor and no end, and it says all that under two names.

use super::*;
use septet_protocol::leases::{Ceiling, ConditionalRelease, EarlyReport, Grant, Heights, Message};

pub struct FalseLease;

impl Behaviour for FalseLease {
    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let Some(Message { run, ask, grant, .. }) = letter.read(Lane::Leases) else {
            return vec![letter];
        };
        let grant = grant.map(|grant| {
            scene.did("granted a lease without end");
            let Grant { to, held_us, .. } = grant;
            Grant { to, asked_at_us: u64::MAX, held_us, length_us: u64::MAX, ..Grant::default() }
        });
        let tags = grant.map_or_else(Vec::new, |grant| scene.tag_grant(letter.to, &grant));
        let as_run = |run| Message {
            is_copy: false,
            run,
            fenced: Heights::MAX,
            released: Heights::MAX,
            early: EarlyReport { round: Ceiling::MAX.round, accepted: None },
            conditional: Some(ConditionalRelease {
                height: Heights::MAX,
                round: Ceiling::MAX.round,
                holders: Vec::new(),
            }),
            disk_is_slow: false,
            is_starting: false,
            flush_ms: u16::MAX,
            late: u16::MAX,
            stalls: septet_protocol::leases::RecentStalls([u8::MAX; 10]),
            ask,
            is_urgent: false,
            grant,
            tags: tags.clone(),
        };
        [run, run.map(|byte| !byte)].map(|run| letter.saying(&as_run(run))).into()
    }
}
