//! Signs the zone for the first time, and then renews its signatures before they expire.
//!
//! Both are one walk through the trie. NSEC3 hashes are uniform, so a cursor that crosses the key
//! space at a steady pace renews signatures at a steady rate, with no index of expiry times.
//! A lap takes half a signature's lifetime: the other half is the operators' time to react.
//!
//! A renewal raises the serial, for which all denials wait. So the leaves that are due go along with
//! versions that change the zone anyway. Failing that, they are *gathered* for some seconds, and then
//! renewed in one version (`journal/bug-393-denials-wait.md`).
//!
//! After a short outage the walk catches up in small steps, which delay no update. After a long one
//! it is *urgent*: every version renews the apex, and leaders ask for large batches, as they do in
//! the first signing and in a rollover (`journal/signing-a-range.md`).

use crate::Settings;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{Draft, trie::Key};

/// Leaves in one batch of an urgent renewal or a rollover: about a fifth of a CPU-second.
pub(crate) const BATCH_LEAVES: usize = 2048;
/// No update waits behind a batch of the first signing. So that of a large zone has up to so many
/// leaves, and fifty blocks a second order more than eight cores can sign.
const MAX_FIRST_LEAVES: usize = 4 * BATCH_LEAVES;
/// A smaller zone still has so many batches, which keeps all stages busy.
const MIN_FIRST_BATCHES: usize = 32;
/// The most leaves renewed in a version whose block asks for no batch.
const STEP_LEAVES: usize = 256;
/// Such a version renews one leaf for each millisecond since the last, and may always renew so many.
/// That takes an eighth of a core. Full steps in quick blocks would outrun the signers.
const MIN_STEP_LEAVES: usize = 8;
/// Renewal becomes urgent when it is overdue by this part of a lap. A third of the oldest
/// signature's lifetime is then left.
const URGENT_AT_PART_OF_LAP: u64 = 3;
/// Leaves are gathered for so long. Between continents a new serial holds denials up for a hundredth of that.
const GATHERING_MS: u64 = 12_000;
/// With a very short lifetime they are gathered for less, so that expiries stay evenly spread.
const MIN_GATHERINGS_IN_LAP: u64 = 10;
/// The most that are then renewed at once. With the default lifetime that does for 250 million names.
const GATHERED_LEAVES: usize = 3 * BATCH_LEAVES;

/// What decides how much one version renews.
pub(crate) struct Turn {
    /// The date by which it signs.
    pub time_ms: u64,
    /// The steady time since the last version.
    pub gap_ms: u64,
    /// Its leader offers a batch.
    pub has_room: bool,
    /// It may leave what is due to a later version, which renews more at once.
    pub may_gather: bool,
}

/// Where the walk stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Renewal {
    /// Every leaf has been signed at least once.
    pub whole: bool,
    /// More leaves were due than the last version took.
    pub behind: bool,
    cursor: Key,
    /// The block time at which this lap was due to start.
    lap_ms: u64,
    /// How far outages have put the lap off since the walk was last on time.
    put_off_ms: u64,
    /// Present from when renewal becomes urgent until the walk is on time again.
    urgent: Option<Backlog>,
}

/// How far the cursor trails its schedule.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Backlog {
    at_worst_ms: u64,
    left_ms: u64,
}

impl Renewal {
    /// Whether it takes the batch that [`Block::sign_more`](crate::Block::sign_more) offers.
    pub fn wants_batches(&self) -> bool {
        !self.whole || self.urgent.is_some()
    }

    /// Marks the next batch of the first signing, for a zone of so many `delegations`.
    pub(crate) fn sign_first(&mut self, zone: &mut Draft, delegations: u64, time_ms: u64) {
        if self.lap_ms == 0 {
            self.lap_ms = time_ms;
        }
        let leaves =
            (delegations as usize / MIN_FIRST_BATCHES).clamp(BATCH_LEAVES, MAX_FIRST_LEAVES);
        let next = zone.renew(&self.cursor, None, leaves);
        self.whole = next.is_none();
        self.cursor = next.unwrap_or_default();
    }

    /// Makes every signature due at `time_ms`, so that the whole zone is renewed urgently.
    pub fn start_over(&mut self, settings: &Settings, time_ms: u64) {
        let into_lap_ms = self.cursor_due_ms(settings) - self.lap_ms;
        self.lap_ms = time_ms.saturating_sub(lap_length_ms(settings) + into_lap_ms);
        self.behind = true;
    }

    /// Marks the leaves that this version is to renew, after all its other changes.
    pub(crate) fn renew(&mut self, zone: &mut Draft, settings: &Settings, turn: Turn) {
        let Turn { time_ms, gap_ms, has_room, may_gather } = turn;
        let lap_length_ms = lap_length_ms(settings);
        // However long an outage was, one lap makes up for it.
        let excess_ms = self.overdue_ms(settings, time_ms).saturating_sub(lap_length_ms);
        self.lap_ms += excess_ms;

        let overdue_ms = self.overdue_ms(settings, time_ms);
        let is_urgent = self.urgent.is_some() || overdue_ms > lap_length_ms / URGENT_AT_PART_OF_LAP;
        if is_urgent {
            zone.renew_apex();
        }
        let gathering_ms = GATHERING_MS.min(lap_length_ms / MIN_GATHERINGS_IN_LAP);
        let is_gathering =
            may_gather && !(is_urgent || self.behind) && overdue_ms <= 2 * gathering_ms;
        let has_gathered = is_gathering && overdue_ms >= gathering_ms;
        if is_gathering && !has_gathered && !zone.is_changed() {
            return;
        }
        let elapsed_ms = time_ms.saturating_sub(self.lap_ms);
        let until = (elapsed_ms < lap_length_ms).then(|| {
            let position = (u128::from(elapsed_ms) << 64) / u128::from(lap_length_ms);
            let mut key = Key::default();
            key[..8].copy_from_slice(&(position as u64).to_be_bytes());
            key.max(self.cursor)
        });
        let max_leaves = match () {
            _ if has_gathered => GATHERED_LEAVES,
            _ if is_urgent && has_room => BATCH_LEAVES,
            _ => (gap_ms as usize).clamp(MIN_STEP_LEAVES, STEP_LEAVES),
        };
        let stopped_at = zone.renew(&self.cursor, until.as_ref(), max_leaves);
        self.behind = match is_gathering {
            true => has_gathered && stopped_at.is_some(),
            false => stopped_at.is_some() || until.is_none(),
        };
        self.put_off_ms = if self.behind { self.put_off_ms + excess_ms } else { 0 };
        self.cursor = stopped_at.or(until).unwrap_or_else(|| {
            self.lap_ms += lap_length_ms;
            Key::default()
        });
        self.urgent = (is_urgent && self.behind).then(|| Backlog {
            at_worst_ms: self.urgent.map_or(0, |backlog| backlog.at_worst_ms).max(overdue_ms),
            left_ms: self.overdue_ms(settings, time_ms),
        });
    }

    /// How much of this lap is done, from 0 to 1.
    pub fn fraction(&self) -> f64 {
        self.position() as f64 / u64::MAX as f64
    }

    /// How much of an urgent renewal is done, from 0 to 1, while there is one.
    pub fn urgent_fraction(&self) -> Option<f64> {
        self.urgent.map(|backlog| 1.0 - backlog.left_ms as f64 / backlog.at_worst_ms as f64)
    }

    /// No signature expires before this Unix time.
    pub fn earliest_expiry_s(&self, settings: &Settings) -> u64 {
        let age_ms = lap_length_ms(settings) + self.put_off_ms;
        let signed_ms = self.cursor_due_ms(settings).saturating_sub(age_ms);
        signed_ms / 1000 + u64::from(settings.signature_lifetime_s)
    }

    fn position(&self) -> u64 {
        u64::from_be_bytes(*self.cursor.first_chunk().expect("a key has 20 bytes"))
    }

    fn overdue_ms(&self, settings: &Settings, time_ms: u64) -> u64 {
        time_ms.saturating_sub(self.cursor_due_ms(settings))
    }

    fn cursor_due_ms(&self, settings: &Settings) -> u64 {
        let into_lap_ms = (u128::from(self.position()) * u128::from(lap_length_ms(settings))) >> 64;
        self.lap_ms + into_lap_ms as u64
    }
}

fn lap_length_ms(settings: &Settings) -> u64 {
    u64::from(settings.signature_lifetime_s) * 1000 / 2
}
