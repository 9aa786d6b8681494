//! Lets a voter put a large block together from the updates that it has, before the block arrives.
//!
//! A leader sends a whole round trip's updates at once, on links that have been nearly idle. TCP spreads
//! such a burst over up to another round trip. But registrars send their updates to every site. So the
//! leader first sends an *outline*, with a fingerprint for each update, which is a tenth as long.
//!
//! Rule: the whole block always follows, and a voter takes whichever it has first. So an outline that is
//! false, or an update that was kept from the voter, makes no view longer than it is without outlines.

use crate::mempool::{Fingerprint, Held};
use bytes::Bytes;
use commonware_runtime::Clock;
use septet_ledger::Block;
use septet_protocol::{Timing, wire::Outline};
use std::{sync::Arc, time::Duration};

/// TCP sends so much at once, also on a new connection.
const MIN_BLOCK_BYTES: usize = 16 << 10;
/// What a vote for such a block does not need waits for this long: sending the whole block, writing it,
/// and reviewing it. Each would keep the thread, the network or the disk from the vote.
pub const VOTE_FIRST: Duration = Duration::from_millis(5);
/// A voter looks for the updates that it lacks after this time, and then ever more rarely.
const FIRST_PAUSE: Duration = Duration::from_millis(3);
/// No more than these are in vain when one is lacking.
const LOOKUPS_AT_ONCE: usize = 128;

/// Whether the block is mostly updates, and TCP may take longer over them than timeouts allow.
pub fn is_large_and_far(held: &Held, timing: &Timing) -> bool {
    timing.is_far() && held.block.update_bytes() > MIN_BLOCK_BYTES.max(held.bytes / 2)
}

/// The outline of a leader's block, unless the block itself is as quick.
pub fn of(held: &Held, timing: &Timing) -> Option<Outline> {
    is_large_and_far(held, timing).then(|| Outline {
        digest: held.digest,
        rest: Block { updates: Vec::new(), ..Block::clone(&held.block) },
        updates: held.fingerprints.clone(),
    })
}

/// Waits until `find` has given all updates. Gives nothing if they do not make the block that it names.
pub async fn fill(
    clock: &impl Clock,
    outline: &Outline,
    find: impl Fn(&[Fingerprint]) -> Vec<Option<Bytes>>,
) -> Option<Arc<Held>> {
    let (mut updates, mut pause) = (Vec::new(), FIRST_PAUSE);
    loop {
        let wanted = outline.updates[updates.len()..].chunks(LOOKUPS_AT_ONCE);
        updates.extend(wanted.flat_map(&find).map_while(|found| found));
        if updates.len() == outline.updates.len() {
            break;
        }
        clock.sleep(pause).await;
        pause += pause / 4;
    }
    let block = Some(Block { updates, ..outline.rest.clone() }).filter(Block::is_within_limits)?;
    let held = Held::with_fingerprints(Arc::new(block), outline.updates.clone());
    (held.digest == outline.digest).then_some(held)
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, deterministic};
    use septet_ledger::{Delays, Settings};

    fn timing(delay_ms: u64) -> Timing {
        let delays = Delays::uniform(Duration::from_millis(delay_ms));
        Timing::new(&Settings { delays, ..Settings::default() })
    }

    fn block(updates: u8) -> Arc<Held> {
        let updates = (0..updates).map(|byte| vec![byte; 1_000].into()).collect();
        Held::new(Block { height: 7, updates, ..Block::default() }.into())
    }

    /// The voter gets the tenth update of `held` after 20 ms. Gives the block, and how long it took.
    fn fill_from(held: &Held, outline: &Outline) -> (Option<Arc<Held>>, Duration) {
        deterministic::Runner::default().start(|ctx| async move {
            let began = ctx.current();
            let elapsed = || ctx.current().duration_since(began).unwrap();
            let find = |name: &Fingerprint| {
                let at = held.fingerprints.iter().position(|it| it == name)?;
                (at != 9 || elapsed().as_millis() >= 20).then(|| held.block.updates[at].clone())
            };
            let find_all = |names: &[Fingerprint]| names.iter().map(find).collect();
            (fill(&ctx, outline, find_all).await, elapsed())
        })
    }

    #[test]
    fn only_a_large_block_between_far_sites_has_an_outline() {
        let has_one = |(updates, delay_ms)| of(&block(updates), &timing(delay_ms)).is_some();
        assert_eq!([(100, 100), (10, 100), (100, 25)].map(has_one), [true, false, false]);
    }

    #[test]
    fn a_voter_has_the_block_soon_after_the_last_of_its_updates() {
        let held = block(100);
        let (filled, after) = fill_from(&held, &of(&held, &timing(100)).unwrap());
        assert!(filled.unwrap().block.updates == held.block.updates);
        assert!((20..35).contains(&after.as_millis()), "{after:?}");
    }

    #[test]
    fn an_outline_of_another_block_or_of_an_oversized_one_gives_none() {
        let held = block(100);
        let mut outline = of(&held, &timing(100)).unwrap();
        outline.updates.swap(0, 1);
        assert!(fill_from(&held, &outline).0.is_none());

        let updates = vec![held.block.updates[0].clone(); 5_000];
        let oversized = Held::new(Block { updates, ..Block::default() }.into());
        assert!(fill_from(&held, &of(&oversized, &timing(100)).unwrap()).0.is_none());
    }
}
