//! Tries to move the log's date, by which signatures and updates expire, and its steady time.

use super::*;
use septet_ledger::{MAX_CLOCK_SKEW_MS, Site, Statement};
use septet_protocol::wire::Gossip;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const YEAR_MS: u64 = 365 * 86_400_000;

#[derive(Default)]
pub struct FalseTime {
    turn: AtomicUsize,
}

impl Behaviour for FalseTime {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        let now_ms = scene.unix_time().as_millis() as u64;
        let as_far_as_allowed = block.time_ms.max(now_ms + MAX_CLOCK_SKEW_MS - 500);
        let times = [as_far_as_allowed, now_ms + YEAR_MS, u64::MAX, now_ms - 3_600_000, 0];
        // Accomplices start at different places, as neither will have many turns.
        let turn = self.turn.fetch_add(1, Relaxed) + usize::from(block.leader % 2) * 2;
        block.time_ms = times[turn % times.len()];
        block.uptime_ms = false_uptime_ms(block.leader, block.height);
        scene.did("proposed a false time");
    }

    fn send(&self, scene: &Scene, letter: Letter) -> Vec<Letter> {
        let Some(Gossip::Uptime(notice)) = letter.read(Lane::Gossip) else { return vec![letter] };
        let Statement::Uptime(mut report) = notice.statement else { return vec![letter] };
        report.uptime_ms = false_uptime_ms(notice.site, scene.head().0.height);
        scene.did("reported a false uptime");
        let notice = scene.notice(notice.site, Statement::Uptime(report));
        vec![letter.saying(&Gossip::Uptime(notice.into()))]
    }
}

/// One hurries the steady time, and the other holds it up.
fn false_uptime_ms(site: Site, height: u64) -> u64 {
    if site % 2 == 1 { height * YEAR_MS } else { 0 }
}
