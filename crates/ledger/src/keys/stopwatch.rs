//! Times a rollover's wait, which must never end early.
//!
//! The steady time will not do. It takes in a stall only once f + 1 sites have shown it, which may
//! be after a wait has begun, and it leaps with a confirmed date.
//!
//! Rule: a wait ends only when f + 1 sites have each measured all of it, by uptimes from after its start.

use super::{KeyNumber, ZoneKeys};
use crate::{Block, Roster, Site, State, UptimeReport, books, reckoning::MAX_JITTER_MS};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::trie::Overlay;
use std::{collections::BTreeMap, sync::Arc};

/// For so many blocks the step that began the wait may lack its seal, so that the sites serve the
/// zone from before it. A stall among them does not count.
const UNSEALED_BLOCKS: u64 = 256;
/// The end that the status shows is corrected when it is early by more than this.
const SLACK_MS: u64 = 10_000;

/// Only one key waits at a time.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Stopwatch {
    /// The key, and the end that its stage shows.
    wait: (KeyNumber, u64),
    since_height: u64,
    length_ms: u64,
    /// What f + 1 sites have measured.
    passed_ms: u64,
    readings: BTreeMap<Site, Reading>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Reading {
    identity: [u8; 32],
    boot_id: u32,
    uptime_ms: u64,
    passed_ms: u64,
}

/// The stopwatch in a site's newest sealed version, when that site signed an [`UptimeReport`]. A
/// report without it may be from before the wait.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct WaitSeen {
    since_height: u64,
    passed_ms: u64,
}

impl Stopwatch {
    pub fn seen_in(state: &State) -> Option<WaitSeen> {
        let Self { since_height, passed_ms, .. } =
            books::decode(state.books.get(&books::STOPWATCH)?);
        Some(WaitSeen { since_height, passed_ms })
    }

    /// Reads `block`, whose steady time is `now_ms`, and those of its `reports` that have counted.
    /// Puts off the end of a wait that has not passed.
    pub fn run(
        books: &mut Overlay,
        keys: &mut Arc<ZoneKeys>,
        (block, now_ms): (&Block, u64),
        reports: &[(Site, &UptimeReport)],
        sites: (&Roster, usize),
    ) {
        let Some(mut watch) = Self::of(books, keys) else { return };
        let said = (block.leader, block.boot_id, block.uptime_ms);
        watch.read(said, watch.passed_ms, block.height, sites);
        for &(site, report) in reports {
            if let Some(seen) = report.wait.filter(|it| it.since_height == watch.since_height) {
                let said = (site, report.boot_id, report.uptime_ms);
                watch.read(said, seen.passed_ms.min(watch.passed_ms), block.height, sites);
            }
        }
        let left_ms = watch.length_ms.saturating_sub(watch.passed_ms);
        let until_ms = &mut watch.wait.1;
        if left_ms > 0 && (*until_ms <= now_ms || *until_ms + SLACK_MS < now_ms + left_ms) {
            *until_ms = now_ms + left_ms;
            Arc::make_mut(keys).put_off(*until_ms);
        }
        books.put(books::STOPWATCH, Some(books::encode(&watch)));
    }

    /// Starts one for a wait that has none, and drops one whose wait is over.
    pub fn start(books: &mut Overlay, keys: &ZoneKeys, (block, now_ms): (&Block, u64)) {
        let new = keys.wait().map(|wait| Self {
            wait,
            since_height: block.height,
            length_ms: wait.1.saturating_sub(now_ms),
            passed_ms: 0,
            readings: BTreeMap::new(),
        });
        let has_any = new.is_some() || books.get(&books::STOPWATCH).is_some();
        if has_any && Self::of(books, keys).is_none() {
            books.put(books::STOPWATCH, new.as_ref().map(books::encode));
        }
    }

    fn of(books: &Overlay, keys: &ZoneKeys) -> Option<Self> {
        let watch: Self = books::decode(books.get(&books::STOPWATCH)?);
        (keys.wait() == Some(watch.wait)).then_some(watch)
    }

    /// At least `least_ms` had passed when `site` read its uptime.
    fn read(
        &mut self,
        (site, boot_id, uptime_ms): (Site, u32, u64),
        least_ms: u64,
        height: u64,
        (roster, faults): (&Roster, usize),
    ) {
        // Otherwise an attacker who moves from site to site could collect f + 1 false readings.
        let identity_of = |site| roster.card(site).map(|card| card.member.identity);
        self.readings.retain(|site, it| identity_of(*site) == Some(it.identity));
        let Some(identity) = identity_of(site) else { return };
        let is_sealed = height > self.since_height + UNSEALED_BLOCKS;
        let most_ms = if is_sealed { u64::MAX } else { MAX_JITTER_MS };
        let last = self.readings.get(&site).filter(|last| last.boot_id == boot_id);
        let own_ms = last.map_or(0, |last| {
            last.passed_ms.saturating_add(uptime_ms.saturating_sub(last.uptime_ms).min(most_ms))
        });
        let passed_ms = own_ms.max(least_ms);
        self.readings.insert(site, Reading { identity, boot_id, uptime_ms, passed_ms });
        let mut measured = Vec::from_iter(self.readings.values().map(|it| it.passed_ms));
        measured.sort_unstable();
        self.passed_ms = self.passed_ms.max(measured.into_iter().nth_back(faults).unwrap_or(0));
    }
}
